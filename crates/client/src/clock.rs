//! How old a block is, on a machine whose clock may be a little fast.
//!
//! A follower that is behind gains on the log, and while it is, it asks every node for more. So if the youngest block that
//! anybody has stays the same age for a while, that age is this clock's error. Liars who are a follower's only links could
//! fake it, so no more than a minute is ever put down to the clock.
//!
//! A date that is still to come says nothing. Such a block is as old as the time since it arrived.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use ledgerline_ledger::{SIGNATURE_LIFE_MS, Snapshot, Tip};

use crate::lock;

/// A council that is not resting makes a block a second, so a tip that is older than this is behind, or the council is in trouble.
pub(crate) const FRESH: Duration = Duration::from_secs(3);
/// An overloaded node works on a state that is up to so old. What it signs then still has time to reach the log.
pub const RECENT: Duration = Duration::from_secs(30);
const _: () = assert!(3 * RECENT.as_secs() * 1000 < 2 * SIGNATURE_LIFE_MS);
/// The youngest blocks of two such spells in a row are compared.
const SPELL_MS: u64 = 5_000;
/// Ages that differ by less are the same.
const JITTER_MS: u64 = 1_000;
/// A smaller error leaves every block fresh for a heartbeat anyway.
const LEAST_LEAD_MS: u64 = 2_000;
const MOST_LEAD_MS: u64 = 60_000;

/// There is one clock, whatever the number of replicas.
static LEAD: Mutex<Lead> = Mutex::new(Lead::NONE);
/// When the last few blocks first came to any of them. Those from before this clock was put back are among them.
static ARRIVALS: Mutex<VecDeque<(Tip, Instant)>> = Mutex::new(VecDeque::new());
const MOST_ARRIVALS: usize = 16;

/// This machine's clock, in Unix time.
pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

/// How old a block is, by this machine's clock less its known error.
pub fn age(tip: Tip) -> Duration {
    if is_ahead(tip) {
        return lock(&ARRIVALS).iter().find(|it| it.0 == tip).map_or(Duration::ZERO, |it| it.1.elapsed());
    }
    Duration::from_millis(now_ms().saturating_sub(tip.moment.unix_ms()).saturating_sub(lock(&LEAD).ms))
}

/// An age as people read it, in whole seconds.
pub fn roughly(age: Duration) -> impl std::fmt::Display {
    humantime::format_duration(Duration::from_secs(age.as_secs()))
}

/// Whether a block's date is still to come.
pub(crate) fn is_ahead(tip: Tip) -> bool {
    tip.moment.unix_ms() > now_ms()
}

/// Whether a block was made within the last few heartbeats.
pub fn is_fresh(tip: Tip) -> bool {
    age(tip) < FRESH
}

/// Whether the block after a state's is not overdue. That is later if the log is idle, since the council then rests.
pub fn is_current(snapshot: &Snapshot) -> bool {
    age(snapshot.tip) < FRESH + snapshot.rest()
}

/// Whether a state is young enough to work on, though later blocks may be on their way.
pub fn is_recent(snapshot: &Snapshot) -> bool {
    age(snapshot.tip) < RECENT
}

/// Whether a block was fresh at a time, or has been made since.
pub fn was_fresh(tip: Tip, then: Instant) -> bool {
    age(tip) < FRESH + then.elapsed()
}

/// Learns from a block that has just arrived.
pub(crate) fn note(tip: Tip) {
    note_arrival(tip);
    let mut lead = lock(&LEAD);
    let before = lead.ms;
    lead.note(now_ms(), tip.moment.unix_ms());
    if before == 0 && lead.ms > 0 {
        tracing::warn!(
            ms = lead.ms,
            "blocks arrive late by a steady amount; this machine is overloaded, or its clock is fast"
        );
    }
}

fn note_arrival(tip: Tip) {
    let mut arrivals = lock(&ARRIVALS);
    if arrivals.iter().all(|it| it.0 != tip) {
        arrivals.push_front((tip, Instant::now()));
        arrivals.truncate(MOST_ARRIVALS);
    }
}

/// How far this clock is ahead of the council's.
struct Lead {
    ms: u64,
    /// When the present spell began.
    since_ms: u64,
    /// The least age at which a block arrived, in the last spell and in the present one.
    youngest_ms: [u64; 2],
}

impl Lead {
    const NONE: Self = Self { ms: 0, since_ms: 0, youngest_ms: [u64::MAX; 2] };

    fn note(&mut self, now_ms: u64, made_ms: u64) {
        let (age, [last, present]) = (now_ms.saturating_sub(made_ms), self.youngest_ms);
        if now_ms.abs_diff(self.since_ms) >= SPELL_MS {
            if last.abs_diff(present) < JITTER_MS && present <= MOST_LEAD_MS {
                self.ms = present.min(last);
            }
            (self.since_ms, self.youngest_ms) = (now_ms, [present, age]);
        }
        self.youngest_ms[1] = self.youngest_ms[1].min(age);
        self.ms = Some(self.ms.min(age)).filter(|&ms| ms >= LEAST_LEAD_MS).unwrap_or(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lead after a block has arrived each second, at these ages.
    fn after(ages_ms: impl IntoIterator<Item = u64>) -> u64 {
        let mut lead = Lead::NONE;
        (1_000_000..).step_by(1000).zip(ages_ms).for_each(|(now_ms, age)| lead.note(now_ms, now_ms - age));
        lead.ms
    }

    #[test]
    fn a_steady_lateness_is_put_down_to_the_clock_until_a_younger_block_comes() {
        let fast = || (0..12).map(|second| 8_000 + second % 3 * 700);
        assert_eq!(after(fast()), 8_000);
        assert_eq!(after(fast().chain([40])), 0);
    }

    #[test]
    fn catching_up_falling_behind_and_a_log_of_long_ago_are_not() {
        assert_eq!(after((0..30).map(|second| 50_000 - second * 500)), 0);
        assert_eq!(after((0..30).map(|second| 5_000 + second * 500)), 0);
        assert_eq!(after([MOST_LEAD_MS + 1; 30]), 0);
    }

    mod open_bugs {
        use super::*;

        /// LG9.
        #[test]
        #[should_panic(expected = "no block looks fresh")]
        fn blocks_that_are_all_very_late_but_unevenly_are_fresh_enough_to_work_on() {
            let mut lead = Lead::NONE;
            (10..40).for_each(|block| lead.note(block * 30_000, block * 30_000 - 40_000 - block % 2 * 6_000));
            assert!(lead.ms > 0, "no block looks fresh");
        }
    }
}
