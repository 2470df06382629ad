//! A clock that runs slowly while the links that some work needs are backed up.
//!
//! A timeout that runs out adds traffic: parcels are asked for again, and attempts made anew. So on narrow links fixed
//! timeouts end in no progress at all. But longer ones would reward stallers. This clock goes by the [lag](ledgerline_net::Endpoint::lags)
//! of a committee's links once the t worst are set aside, so liars cannot make it slower than an honest member's link does.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::{Bench, Committee, PublicKey, Task};
use ledgerline_ledger::{PartitionId, Seats, Snapshot};
use tokio::time::{Instant, sleep, timeout};

use crate::{Node, lock};

/// A timeout lasts for so many lags: the speaker may have waited for one before it spoke.
const LAGS: u32 = 2;
/// While members are away, fewer than t can be set aside, and a liar may have the say. Its word counts for no more than this.
const UNVOUCHED: Duration = Duration::from_secs(10);
/// A wait takes the lag anew at least this often, and no more often than the other.
const LONGEST_NAP: Duration = Duration::from_secs(1);
const SHORTEST_NAP: Duration = Duration::from_millis(20);

pub(crate) struct Clock {
    node: Arc<Node>,
    bench: Bench,
    scope: Scope,
    /// The timeout for which it is made. It keeps true time while that is long enough.
    timeout: Duration,
    /// The true time when it was last read, and what it showed.
    last: Mutex<(Instant, Instant)>,
}

/// Whose links count.
pub(crate) enum Scope {
    Task(Arc<Task>),
    /// All of its committees.
    Partition(PartitionId),
}

impl Clock {
    pub fn new(node: Arc<Node>, bench: Bench, scope: Scope, timeout: Duration) -> Self {
        Self { node, bench, scope, timeout, last: Mutex::new((Instant::now(), Instant::now())) }
    }

    /// It cannot be compared with any other clock's.
    pub fn now(&self) -> Instant {
        self.read().0
    }

    pub async fn sleep_until(&self, moment: Instant) {
        loop {
            let (now, slowness) = self.read();
            if now >= moment {
                return;
            }
            let left = moment - now;
            sleep(if slowness > 1.0 { left.mul_f64(slowness).clamp(SHORTEST_NAP, LONGEST_NAP) } else { left }).await;
        }
    }

    pub async fn sleep(&self, pause: Duration) {
        self.sleep_until(self.now() + pause).await;
    }

    pub async fn timeout_at<T>(&self, moment: Instant, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            let (now, slowness) = self.read();
            match timeout((moment - now).mul_f64(slowness).min(LONGEST_NAP), &mut work).await {
                Ok(done) => return Some(done),
                Err(_) if now >= moment => return None,
                Err(_) => {}
            }
        }
    }

    pub async fn timeout<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.timeout_at(self.now() + patience, work).await
    }

    /// The time, and how many times as long as it shows a wait now takes.
    fn read(&self) -> (Instant, f64) {
        let slowness = (LAGS * self.lag()).div_duration_f64(self.timeout).max(1.0);
        let (mut last, now) = (lock(&self.last), Instant::now());
        let passed = now - last.0;
        *last = (now, last.1 + if slowness > 1.0 { passed.div_f64(slowness) } else { passed });
        (last.1, slowness)
    }

    fn lag(&self) -> Duration {
        let lags = self.node.follower().endpoint().lags();
        if lags.is_empty() {
            return Duration::ZERO;
        }
        let current = self.node.replica().current();
        let of = |committee: &Committee| common_lag(committee, self.present(committee, &current), &lags);
        match &self.scope {
            Scope::Task(task) => of(&task.committee).max(of(task.source())),
            Scope::Partition(id) => {
                let custodies = current.state.partition(*id).into_iter().flat_map(|it| it.custodies());
                custodies.map(|custody| of(&custody.committee)).max().unwrap_or_default()
            }
        }
    }

    fn present(&self, committee: &Committee, current: &Snapshot) -> Seats {
        let serving = current.state.roster().serving(committee);
        serving.iter().filter(|&seat| self.bench.is_expected(&committee.members[seat].id)).collect()
    }
}

/// The worst lag that a committee cannot work around.
pub(crate) fn common_lag(committee: &Committee, present: Seats, lags: &BTreeMap<PublicKey, Duration>) -> Duration {
    let worst_but = |seats: Seats, spare: usize| {
        let mut lags = Vec::from_iter(seats.iter().filter_map(|seat| lags.get(&committee.members[seat].id)));
        lags.sort();
        lags.into_iter().nth_back(spare).copied().unwrap_or_default()
    };
    let vouched = worst_but((0..committee.n()).collect(), committee.t());
    vouched.max(worst_but(present, present.count().saturating_sub(committee.quorum())).min(UNVOUCHED))
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::{EpochKey, Member};

    use super::*;

    fn lag(seconds: &[u64], present: usize) -> u64 {
        let member = |index| Member { id: PublicKey([index; 32]), epoch_key: EpochKey([0; 32]) };
        let lags = seconds.iter().zip(0..).map(|(&lag, seat)| (member(seat).id, Duration::from_secs(lag))).collect();
        common_lag(&Committee { members: (0..7).map(member).collect() }, (0..present).collect(), &lags).as_secs()
    }

    #[test]
    fn t_liars_lengthen_no_timeout_unless_they_cannot_be_done_without_and_then_not_by_much() {
        assert_eq!([lag(&[300, 300], 7), lag(&[300, 300, 2], 7), lag(&[40, 50, 60, 70], 7)], [0, 2, 50]);
        assert_eq!([lag(&[300], 6), lag(&[3], 5), lag(&[300], 5)], [0, 3, UNVOUCHED.as_secs()]);
    }
}
