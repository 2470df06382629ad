//! How much longer than it should this node's work is taking, because it shares its processors.
//!
//! A busy machine's fellows are as a rule busy too, with the same job. Fixed timeouts would then have members take each
//! other for stallers and do everything twice, which makes them busier. A node measures only itself, so no liar has a say.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::lock;

/// How soon a measure counts for half.
const HALF_LIFE: Duration = Duration::from_secs(4);
/// The seconds of work at full speed that are always counted, so that a few short pieces decide nothing.
const PRIOR: f64 = 0.02;
/// Work takes this many times its processor time while the usual timeouts still do.
const USUAL: f64 = 3.0;
/// The most by which they grow. A pause of the whole process counts for no more.
const MOST: f64 = 8.0;

pub(crate) struct Strain(Mutex<Account>);

/// In seconds, as of some moment.
struct Account {
    at: Instant,
    taken: f64,
    worked: f64,
}

impl Default for Strain {
    fn default() -> Self {
        Self(Mutex::new(Account { at: Instant::now(), taken: 0.0, worked: 0.0 }))
    }
}

impl Strain {
    /// Does some work on this thread, and takes its measure.
    pub fn measure<T>(&self, work: impl FnOnce() -> T) -> T {
        let worked = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (began, before) = (Instant::now(), worked());
        let done = work();
        lock(&self.0).add(Instant::now(), began.elapsed(), worked().saturating_sub(before));
        done
    }

    /// What a timeout comes to at present, if so much of it is for computing.
    pub fn stretch(&self, timeout: Duration, computing: Duration) -> Duration {
        timeout.max(computing.mul_f64(lock(&self.0).factor(Instant::now())))
    }
}

impl Account {
    fn add(&mut self, now: Instant, taken: Duration, worked: Duration) {
        let (kept, worked) = (self.kept(now), worked.as_secs_f64());
        let taken = taken.as_secs_f64().min(worked * USUAL * MOST);
        *self = Self { at: now, taken: self.taken * kept + taken, worked: self.worked * kept + worked };
    }

    fn factor(&self, now: Instant) -> f64 {
        let kept = self.kept(now);
        ((self.taken * kept + PRIOR) / (self.worked * kept + PRIOR) / USUAL).max(1.0)
    }

    fn kept(&self, now: Instant) -> f64 {
        0.5f64.powf((now - self.at).div_duration_f64(HALF_LIFE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_for_computing_is_stretched() {
        let strain = Strain(Mutex::new(Account { at: Instant::now(), taken: 4e12 * USUAL, worked: 1e12 }));
        let stretch = |computing| strain.stretch(Duration::from_secs(6), Duration::from_secs(computing));
        assert_eq!([1, 2, 6].map(|computing| stretch(computing).as_secs_f64().round()), [6.0, 8.0, 24.0]);
    }

    #[test]
    fn timeouts_grow_while_work_is_crowded_out_and_not_for_a_pause_or_for_long() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let after = |taken: u32, worked| {
            let mut account = Account { at: start, taken: 0.0, worked: 0.0 };
            account.add(start, second * taken, worked);
            [start, start + 60 * second].map(|now| account.factor(now).round())
        };
        assert_eq!(after(2, second), [1.0, 1.0]);
        assert_eq!(after(12, second), [4.0, 1.0]);
        assert_eq!(after(1000, second), [MOST, 1.0]);
        assert_eq!(after(1000, second / 1000), [1.0, 1.0]);
    }
}
