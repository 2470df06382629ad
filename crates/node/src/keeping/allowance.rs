//! How much work one member can have its committee do.
//!
//! Nobody can check a member's word that it lacks a batch. So each may have every batch re-shared once, at full speed.
//! Asking for one again begins a new *pass*, and must follow a pause that doubles with each.

use std::time::Duration;

use ledgerline_ledger::Ranges;
use tokio::time::Instant;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// Makes the longest pause nearly an hour.
const MOST_PASSES: u32 = 16;
/// A member makes no pass for the sake of others once it has made so many.
const SPARE_PASSES: u32 = 6;
/// One pass is forgiven for each of these, in which the member asks for nothing.
pub const FORGIVENESS: Duration = Duration::from_secs(60);

/// What one leader has had.
#[derive(Default)]
pub struct Allowance {
    served: Ranges,
    passes: u32,
    last: Option<Instant>,
}

impl Allowance {
    /// Whether the leader may have these batches re-shared now.
    pub fn admits(&self, batches: &Ranges, now: Instant) -> bool {
        !self.repeats(batches) || self.last.is_none_or(|last| now >= last + self.pause())
    }

    /// Notes that it has.
    pub fn charge(&mut self, batches: &Ranges, now: Instant) {
        self.passes = self.unforgiven(now);
        if self.repeats(batches) {
            (self.served, self.passes) = (Ranges::default(), MOST_PASSES.min(self.passes + 1));
        }
        self.served.add(batches);
        self.last = Some(now);
    }

    /// Whether one more pass would still leave it a short pause.
    pub fn can_spare(&self, now: Instant) -> bool {
        self.unforgiven(now) < SPARE_PASSES
    }

    fn unforgiven(&self, now: Instant) -> u32 {
        // Only quiet beyond the pause counts, or the pause would stop growing at a minute.
        let quiet = self.last.map_or(Duration::ZERO, |last| (now - last).saturating_sub(self.pause()));
        self.passes.saturating_sub(quiet.div_duration_f32(FORGIVENESS.max(self.pause())) as u32)
    }

    fn repeats(&self, batches: &Ranges) -> bool {
        batches.meets(&self.served)
    }

    fn pause(&self) -> Duration {
        FIRST_PAUSE * (1 << self.passes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_lost_its_disk_is_served_at_once_and_one_that_always_lacks_is_served_rarely() {
        let (mut allowance, start) = (Allowance::default(), Instant::now());
        for batch in 0..1000 {
            assert!(allowance.admits(&(batch..batch + 1).into(), start));
            allowance.charge(&(batch..batch + 1).into(), start);
        }
        let (again, mut served) = (Ranges::from(0..1), 0);
        for now in (0..86_400).map(|second| start + Duration::from_secs(second)) {
            if allowance.admits(&again, now) {
                allowance.charge(&again, now);
                served += 1;
            }
        }
        assert!((24..48).contains(&served), "{served} times in a day");
    }

    #[test]
    fn a_member_that_stands_in_whenever_it_can_spare_a_pass_is_never_kept_waiting_long() {
        let (mut allowance, start, batch) = (Allowance::default(), Instant::now(), Ranges::from(0..1));
        for now in (0..86_400).map(|second| start + Duration::from_secs(second)) {
            if allowance.can_spare(now) && allowance.admits(&batch, now) {
                allowance.charge(&batch, now);
            }
            assert!(allowance.admits(&batch, now + Duration::from_secs(4)));
        }
    }
}
