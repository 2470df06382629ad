//! What the network does to messages, until it heals.

use std::ops::Range;
use std::time::Duration;

use ledgerline_committee::Place;
use ledgerline_sharing::Prg;

use super::TIMEOUT;

/// Delays, loss, copies and cuts. Messages overtake each other in any weather.
#[derive(Clone, Debug, Default)]
pub struct Weather {
    /// From then on, every message sent arrives once, within `lag`.
    pub heals_at: Duration,
    /// The longest ordinary delay.
    pub lag: Duration,
    /// Of a thousand messages, how many are lost.
    pub lost: u64,
    /// Of a thousand, how many arrive twice.
    pub copied: u64,
    /// Of a thousand, how many take up to eight timeouts.
    pub straggling: u64,
    /// Stretches of time in which some places' messages to some others are lost, or held until the stretch ends.
    pub cuts: Vec<Cut>,
    /// Places whose messages always arrive at once, so that they are heard first and hear first.
    pub rushing: Vec<Place>,
}

/// A one-way break in the network.
#[derive(Clone, Debug)]
pub struct Cut {
    during: Range<Duration>,
    from: Vec<Place>,
    to: Vec<Place>,
    holds: bool,
}

impl Weather {
    /// A fast network that loses nothing.
    pub fn calm() -> Self {
        Self { lag: Duration::from_millis(2), ..Self::default() }
    }

    /// Anything from a slight drizzle to a storm.
    pub fn random(places: usize, coins: &mut Prg) -> Self {
        let heals_at = TIMEOUT * [0, 2, 10, 30][coins.below(4) as usize];
        let mut rate = || [0, 0, 2, 20, 200][coins.below(5) as usize];
        let (lost, copied, straggling) = (rate(), rate(), rate());
        let cuts = (0..coins.below(4)).map(|_| {
            let mut some = |one_in| (0..places).filter(|_| coins.below(one_in) == 0).collect();
            let (from, to) = (some(3), some(2));
            let start = up_to(heals_at, coins);
            Cut { during: start..start + up_to(heals_at - start, coins), from, to, holds: coins.below(2) == 0 }
        });
        let cuts = cuts.collect();
        Self {
            heals_at,
            lag: TIMEOUT / [4, 10, 100][coins.below(3) as usize],
            lost,
            copied,
            straggling,
            cuts,
            rushing: Vec::new(),
        }
    }

    /// A moment before the network heals.
    pub fn stormy_moment(&self, coins: &mut Prg) -> Duration {
        up_to(self.heals_at, coins)
    }

    /// How long each copy of a message takes.
    pub(super) fn delays(&self, now: Duration, from: Place, to: Place, coins: &mut Prg) -> Vec<Duration> {
        if self.rushing.contains(&from) || self.rushing.contains(&to) {
            return vec![Duration::from_micros(1)];
        }
        if now >= self.heals_at {
            return vec![up_to(self.lag, coins)];
        }
        if let Some(cut) =
            self.cuts.iter().find(|c| c.during.contains(&now) && c.from.contains(&from) && c.to.contains(&to))
        {
            return Vec::from_iter(cut.holds.then(|| cut.during.end - now + up_to(self.lag, coins)));
        }
        let copies = if coins.below(1000) < self.lost { 0 } else { 1 + usize::from(coins.below(1000) < self.copied) };
        let delay = |_| up_to(if coins.below(1000) < self.straggling { TIMEOUT * 8 } else { self.lag }, coins);
        (0..copies).map(delay).collect()
    }
}

fn up_to(most: Duration, coins: &mut Prg) -> Duration {
    Duration::from_micros(coins.below(most.as_micros() as u64 + 1))
}
