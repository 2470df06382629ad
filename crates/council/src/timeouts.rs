//! Timeouts that grow while views fail, and shrink again when they are quick.
//!
//! The engine's timeouts are fixed, so it is [its clock](crate::rest) that is slowed. That takes more than f views without a
//! final block, in a row or in one turn of the leaders, and so an honest leader's failure: liars can fail only their own.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use commonware_actor::Feedback;
use commonware_consensus::simplex::types::Activity;
use commonware_consensus::{Reporter, Viewable};
use commonware_cryptography::blake3;

use crate::keys::Scheme;
use crate::rest::Rest;

/// Timeouts are at most so many times their least.
const MAX_STRETCH: u32 = 32;
/// They shrink to what the slowest of so many final views took.
const SAMPLE: usize = 4;

/// Hears how each view ends, and sets the engine's clock by that.
#[derive(Clone)]
pub struct Timeouts {
    clock: Rest,
    stretch: Arc<Mutex<Stretch>>,
}

impl Timeouts {
    /// A view that is over within `usual` is well clear of the least timeouts.
    pub fn new(clock: Rest, faults: usize, usual: Duration) -> Self {
        Self { clock, stretch: Arc::new(Mutex::new(Stretch::new(faults, usual))) }
    }
}

impl Reporter for Timeouts {
    type Activity = Activity<Scheme, blake3::Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let is_final = match activity {
            Activity::Finalization(_) => true,
            Activity::Notarization(_) | Activity::Nullification(_) => false,
            _ => return Feedback::Ok,
        };
        let mut stretch = self.stretch.lock().expect("nothing panics while it holds the stretch");
        let before = stretch.factor;
        stretch.note(activity.view().get(), is_final, self.clock.awake());
        if stretch.factor != before {
            tracing::info!(times = stretch.factor, "the council's timeouts have changed");
            self.clock.slow_by(stretch.factor);
        }
        Feedback::Ok
    }
}

struct Stretch {
    faults: usize,
    usual: Duration,
    factor: u32,
    latest: Option<View>,
    /// How many views before that one have ended since the last final block.
    failures: usize,
    /// The views of the last turn that ran out of time.
    overruns: Vec<View>,
    /// How long the last final views took.
    sample: VecDeque<Duration>,
}

/// A view that has a certificate.
#[derive(Clone, Copy)]
struct View {
    number: u64,
    /// Unknown if this member did not see the one before it end.
    began: Option<SystemTime>,
    ended: SystemTime,
    /// What it ran under.
    factor: u32,
    is_final: bool,
}

impl Stretch {
    fn new(faults: usize, usual: Duration) -> Self {
        Self { faults, usual, factor: 1, latest: None, failures: 0, overruns: Vec::new(), sample: VecDeque::new() }
    }

    /// Takes note of a certificate.
    fn note(&mut self, number: u64, is_final: bool, now: SystemTime) {
        let since = |began| now.duration_since(began).unwrap_or_default();
        if self.latest.is_none_or(|latest| latest.number < number) {
            let began = self.latest.filter(|latest| latest.number + 1 == number).map(|latest| latest.ended);
            self.failures += usize::from(self.latest.is_some_and(|latest| !latest.is_final));
            let took_long = |view: &View| view.began.is_some_and(|began| view.ended > began + self.usual * view.factor);
            self.overruns.extend(self.latest.filter(|latest| !latest.is_final && took_long(latest)));
            self.overruns.retain(|view| number - view.number <= 3 * self.faults as u64 + 1);
            self.latest = Some(View { number, began, ended: now, factor: self.factor, is_final: false });
            // More time would not have helped a view that was given up early.
            if self.failures > self.faults && began.is_some_and(|began| since(began) > self.usual * self.factor) {
                self.double();
            }
        }
        if !is_final {
            return;
        }
        self.failures = 0;
        self.overruns.retain(|view| view.number != number);
        if let Some(view) = self.latest.as_mut().filter(|latest| latest.number == number && !latest.is_final) {
            // It has had time enough after all.
            self.factor = view.factor;
            view.is_final = true;
            self.sample.extend(view.began.map(since));
            // The log's clock stands unless more than f leaders get their blocks through.
            if self.overruns.iter().filter(|overrun| overrun.factor >= self.factor).count() > self.faults {
                self.double();
            }
            self.shrink();
        }
    }

    fn double(&mut self) {
        self.factor = MAX_STRETCH.min(2 * self.factor);
        self.sample.clear();
    }

    fn shrink(&mut self) {
        if self.sample.len() == SAMPLE {
            while self.factor > 1 && self.sample.iter().all(|&took| took < self.usual * (self.factor / 2)) {
                self.factor /= 2;
            }
            self.sample.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Runs views of a council of 31, each of which needs so long or fails after three stretched seconds. Gives each one's factor.
    fn run(needs: impl IntoIterator<Item = Duration>) -> Vec<u32> {
        let (mut stretch, mut now) = (Stretch::new(10, SECOND * 3 / 2), SystemTime::UNIX_EPOCH);
        let view = |(number, need): (u64, Duration)| {
            let timeout = SECOND * 3 * stretch.factor;
            now += need.min(timeout);
            stretch.note(number, false, now);
            stretch.note(number, need < timeout, now);
            stretch.factor
        };
        (1..).zip(needs).map(view).collect()
    }

    #[test]
    fn timeouts_grow_until_views_pass_and_shrink_when_those_are_quick_again() {
        let factors = run([[SECOND * 20; 50], [SECOND; 50]].concat());
        assert_eq!(factors[15..50], [8; 35]);
        assert_eq!(factors[50 + SAMPLE..], [1; 50 - SAMPLE]);
    }

    #[test]
    fn a_few_leaders_whose_views_pass_do_not_keep_them_too_short_for_the_rest() {
        let turns = (0..310).map(|view| SECOND * if view % 8 == 0 { 2 } else { 10 });
        assert_eq!(run(turns)[62..], [4; 248]);
    }

    #[test]
    fn liars_in_neighbouring_seats_cannot_make_them_grow() {
        let turns = (0..310).map(|view| if view % 31 < 10 { Duration::MAX } else { SECOND });
        assert_eq!(run(turns), [1; 310]);
    }

    #[test]
    fn nothing_makes_them_grow_without_bound() {
        assert_eq!(run([Duration::MAX; 100]).into_iter().max(), Some(MAX_STRETCH));
    }
}
