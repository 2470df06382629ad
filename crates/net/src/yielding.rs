//! Holds back the bulk of repairs and background work while a job is sending. It touches no socket or clock.
//!
//! Weights share only a backlog, and most of a job's steps are short. Between them a repair would fill the line, and each of the
//! job's hundreds of hops would wait for the longest queue in its crew. See journal/repairs-that-give-way.md.

use std::time::Duration;

use ledgerline_committee::{Class, Yielding};
use tokio::time::Instant;

/// For how long after its last frame a class counts as sending. That spans a proof, or a trip through the log.
const LINGER: Duration = Duration::from_millis(1500);

/// The part of the line that is left to [those who yield](crate::frame::Lane::yields).
pub(crate) struct Throttle {
    job_until: Instant,
    repair_until: Instant,
    /// For how much longer repairs will make do with the least share, as of `reckoned`.
    allowance: Duration,
    reckoned: Instant,
}

impl Throttle {
    pub fn new(now: Instant) -> Self {
        Self { job_until: now, repair_until: now, allowance: Yielding::ALLOWANCE, reckoned: now }
    }

    pub fn note_turn(&mut self, now: Instant, class: Class) {
        self.reckon(now);
        match class {
            Class::Job => self.job_until = now + LINGER,
            Class::Repair => self.repair_until = now + LINGER,
            _ => {}
        }
    }

    /// Of a line of so many bytes a second. `None` if they may have it all.
    pub fn share(&mut self, now: Instant, rate: f64) -> Option<f64> {
        self.reckon(now);
        (now < self.job_until).then_some(if self.allowance.is_zero() {
            Yielding::SHARE
        } else {
            Yielding::least_share(rate)
        })
    }

    fn reckon(&mut self, now: Instant) {
        let busy = self.job_until.min(self.repair_until).min(now) - self.reckoned;
        let earned = (now - self.reckoned - busy).mul_f64(Yielding::EARNED);
        self.allowance = (self.allowance.saturating_sub(busy) + earned).min(Yielding::ALLOWANCE);
        self.reckoned = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOME: f64 = ledgerline_committee::USUAL_RATE as f64;

    /// The mean share over a day in which a job sends for the first so many seconds of every 300.
    fn mean_share(busy: u32) -> f64 {
        let start = Instant::now();
        let mut throttle = Throttle::new(start);
        let shares = (0..864_000).map(|tenth| {
            let now = start + Duration::from_millis(100) * tenth;
            if tenth % 3000 < 10 * busy {
                throttle.note_turn(now, Class::Job);
            }
            throttle.note_turn(now, Class::Repair);
            throttle.share(now, HOME).unwrap_or(1.0)
        });
        shares.sum::<f64>() / 864_000.0
    }

    #[test]
    fn repairs_get_what_the_forecast_counts_on_however_much_jobs_send() {
        for busy in [0, 10, 45, 75, 150, 290, 300] {
            let expected: f64 =
                Yielding::shares(HOME, f64::from(busy) / 300.0).iter().map(|(time, share)| time * share).sum();
            assert!((mean_share(busy) - expected).abs() < 0.01, "{busy}: {}, not {expected}", mean_share(busy));
        }
        assert!(mean_share(300) > 0.33);
    }

    #[test]
    fn jobs_that_meet_no_repair_spend_no_allowance() {
        let start = Instant::now();
        let (mut throttle, later) = (Throttle::new(start), |seconds| start + Duration::from_secs(seconds));
        (0..1000).for_each(|second| throttle.note_turn(later(second), Class::Job));
        assert_eq!(throttle.share(later(1000), HOME), Some(0.1));
    }

    #[test]
    fn a_job_has_most_of_the_line_until_soon_after_its_last_frame() {
        let start = Instant::now();
        let mut throttle = Throttle::new(start);
        assert_eq!(throttle.share(start, HOME), None);
        throttle.note_turn(start, Class::Job);
        assert_eq!([LINGER / 2, LINGER].map(|later| throttle.share(start + later, HOME)), [Some(0.1), None]);
    }

    #[test]
    fn a_repair_keeps_more_of_a_narrow_line() {
        assert_eq!([20.0, 0.5, 0.01].map(|it| Yielding::least_share(it * HOME)), [0.1, 0.2, Yielding::SHARE]);
    }
}
