//! Counts how long a node has computed and sent for jobs. The rest of a job's time is waiting.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;

use crate::lock;

/// What a node is doing for all its jobs together. No moment counts twice, and computing comes first.
pub struct Activity(Mutex<Account>);

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spent {
    /// While some step was running, or was waiting for a processor or the disk.
    pub computing: Duration,
    /// While none was, and some message had yet to leave.
    pub sending: Duration,
    /// The steps' calls to the disk, added up.
    pub disk: Duration,
}

struct Account {
    as_of: Instant,
    spent: Spent,
    /// How many of each [`Kind`] there are.
    under_way: [usize; 2],
}

#[derive(Clone, Copy)]
enum Kind {
    Computing,
    Sending,
}

/// Counts until it is dropped.
pub struct Busy(Arc<Activity>, Kind);

impl Default for Activity {
    fn default() -> Self {
        Self(Mutex::new(Account { as_of: Instant::now(), spent: Spent::default(), under_way: [0; 2] }))
    }
}

impl Activity {
    /// Notes that a step has begun.
    pub fn computing(self: &Arc<Self>) -> Busy {
        self.begin(Kind::Computing)
    }

    pub(crate) fn sending(self: &Arc<Self>) -> Busy {
        self.begin(Kind::Sending)
    }

    /// Notes that so much of a step went to the disk.
    pub fn note_disk(&self, taken: Duration) {
        lock(&self.0).spent.disk += taken;
    }

    /// The totals so far.
    pub fn spent(&self) -> Spent {
        lock(&self.0).up_to_date().spent
    }

    fn begin(self: &Arc<Self>, kind: Kind) -> Busy {
        lock(&self.0).up_to_date().under_way[kind as usize] += 1;
        Busy(self.clone(), kind)
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        lock(&self.0.0).up_to_date().under_way[self.1 as usize] -= 1;
    }
}

impl Account {
    fn up_to_date(&mut self) -> &mut Self {
        let now = Instant::now();
        let passed = now.saturating_duration_since(std::mem::replace(&mut self.as_of, now));
        match self.under_way {
            [0, 0] => {}
            [0, _] => self.spent.sending += passed,
            _ => self.spent.computing += passed,
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_moment_counts_twice_and_an_idle_one_not_at_all() {
        let (activity, seconds) = (Arc::<Activity>::default(), Duration::from_secs);
        sleep(seconds(1)).await;
        let message = activity.sending();
        sleep(seconds(2)).await;
        let steps = [activity.computing(), activity.computing()];
        sleep(seconds(4)).await;
        drop(steps);
        sleep(seconds(8)).await;
        drop(message);
        sleep(seconds(16)).await;
        assert_eq!(activity.spent(), Spent { computing: seconds(4), sending: seconds(10), disk: seconds(0) });
    }
}
