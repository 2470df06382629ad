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

use crate::rest::Rest;
use crate::scheme::Scheme;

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

impl View {
    fn outlasted(&self, length: Duration) -> bool {
        self.began.is_some_and(|began| self.ended > began + length)
    }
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
            let took_long = |view: &View| view.outlasted(self.usual * view.factor);
            self.overruns.extend(self.latest.filter(|latest| !latest.is_final && took_long(latest)));
            self.overruns.retain(|view| number - view.number <= 3 * self.faults as u64 + 1);
            self.latest = Some(View { number, began, ended: now, factor: self.factor, is_final: false });
            // More time would not have helped a view that was given up early.
            if self.failures > self.faults && began.is_some_and(|began| since(began) > self.usual * self.factor) {
                self.grow();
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
                self.grow();
            }
            self.shrink();
        }
    }

    /// Doubles them at least. With slow disks a view takes long to fail, however short its timeouts, and would take as long to pass.
    fn grow(&mut self) {
        let outlasting = |factor: u32| self.overruns.iter().filter(|it| it.outlasted(2 * self.usual * factor)).count();
        let mut factor = 2 * self.factor;
        while factor < MAX_STRETCH && outlasting(factor) > self.faults {
            factor *= 2;
        }
        self.factor = MAX_STRETCH.min(factor);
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

    /// The factors after views of a council of four that fail in so many seconds.
    fn after_failures<const N: usize>(seconds: [u32; N]) -> [u32; N] {
        let (mut stretch, mut now) = (Stretch::new(1, SECOND * 3 / 2), SystemTime::UNIX_EPOCH);
        stretch.note(0, true, now);
        std::array::from_fn(|index| {
            now += SECOND * seconds[index];
            stretch.note(index as u64 + 1, false, now);
            stretch.factor
        })
    }

    #[test]
    fn they_grow_at_once_to_what_failing_views_take_but_not_for_one_outage() {
        assert_eq!(after_failures([25, 25, 25]), [1, 1, 16]);
        assert_eq!(after_failures([600, 3, 3]), [1, 1, 2]);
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
