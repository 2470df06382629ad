//! How far a job has come. One member of its home says so, which proves nothing and only moves a progress bar.

use std::convert::Infallible;
use std::fmt;
use std::time::Duration;

use ledgerline_ledger::{Job, JobId, Partition, PartitionId, Snapshot, Stage};
use ledgerline_messages::rounds::{News, Watch};
use ledgerline_messages::wire;
use ledgerline_sharing::{Prg, Seed};
use tokio::time::{Instant, sleep, timeout};

use crate::{ArchiveRead, Client};

/// The pause after a member has failed to answer.
const PAUSE: Duration = Duration::from_millis(20);

/// What to tell somebody who waits for a job.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Headway {
    /// It has not begun.
    Queued {
        /// How many older jobs of its lane are running or queued.
        ahead: usize,
        /// What it reads of the archive, once the log knows.
        archive: Option<ArchiveRead>,
    },
    /// It waits for another try. [`crate::Holdup::Postponed`] says why.
    Postponed,
    /// It has begun, and cannot go on until some trips have reached their committee.
    Waiting(Backlog),
    /// It is being worked on.
    Running {
        /// How much is done, from 0 to 1.
        done: f64,
        /// How long the rest will take at the pace so far, once there is a pace.
        left: Option<Duration>,
        /// What it reads of the archive.
        archive: Option<ArchiveRead>,
    },
}

/// How much of a partition has yet to reach the committee that has taken it over, as in a rescue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backlog {
    /// Which partition.
    pub partition: PartitionId,
    /// Its batches that are still to come.
    pub to_come: u64,
    /// All its batches.
    pub batches: u64,
}

impl Backlog {
    /// That of one partition, if it has any.
    pub fn of(partition: &Partition) -> Option<Self> {
        let to_come = partition.custody(partition.tenure)?.unshared().count();
        (to_come > 0).then_some(Self { partition: partition.id, to_come, batches: partition.extent.batches })
    }

    /// The one that jobs will wait for longest.
    pub(super) fn longest(current: &Snapshot) -> Option<Self> {
        current.state.partitions().filter_map(Self::of).max_by_key(|backlog| backlog.to_come)
    }
}

impl fmt::Display for Backlog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { partition, to_come, batches } = self;
        write!(f, "partition {partition} is being rescued, and {to_come} of its {batches} batches are still to come")
    }
}

impl Client {
    /// Reports on a job for as long as it is waited for.
    pub(super) async fn watch(&self, id: JobId, mut report: impl FnMut(Headway)) -> Infallible {
        let (mut seat, mut first) = (usize::from(Prg::new(&Seed::fresh()).bytes::<1>()[0]), None);
        loop {
            let current = self.replica().current();
            let job = current.state.jobs().get(&id);
            let archive = job.and_then(|job| ArchiveRead::of_open(&current, job));
            let Some(Stage::Running { home, .. }) = job.map(|job| job.stage) else {
                let runs = |it: &Job| matches!(it.stage, Stage::Running { .. });
                let begun =
                    self.replica().until(|current| current.state.jobs().get(&id).is_some_and(runs).then_some(()));
                if let (Err(_), Some(job)) = (timeout(Watch::WAIT, begun).await, job) {
                    let queued = Headway::Queued { ahead: ahead_of(&current, job), archive };
                    let queued =
                        Backlog::longest(&current).filter(|_| job.is_deferred()).map_or(queued, Headway::Waiting);
                    report(job.postponed_until_ms().map_or(queued, |_| Headway::Postponed));
                }
                continue;
            };
            let members = &current.state.partition(home).expect("a home is a partition").committee.members;
            let (asked, peer) = (Instant::now(), self.follower().peer(&members[seat % members.len()].id));
            let news = match peer {
                Some(peer) => wire::call(self.follower().endpoint(), peer, Watch(id), Watch::WAIT * 3).await.ok(),
                None => None,
            };
            match news {
                Some(News { thousandths }) if asked.elapsed() >= Watch::WAIT / 2 => {
                    let done = f64::from(thousandths.min(999)) / 1000.0;
                    let running = Headway::Running {
                        done,
                        left: left(*first.get_or_insert((Instant::now(), done)), done),
                        archive,
                    };
                    let backlog = Backlog::longest(&current);
                    // The wait says nothing of the pace.
                    first = first.filter(|_| backlog.is_none());
                    report(backlog.map_or(running, Headway::Waiting));
                }
                _ => {
                    seat += 1;
                    sleep(PAUSE).await;
                }
            }
        }
    }
}

fn ahead_of(current: &Snapshot, job: &Job) -> usize {
    let older = current.state.jobs().open().iter().take_while(|other| other.id != job.id);
    older.filter(|other| other.lane() == job.lane() && other.stage.version().is_some()).count()
}

fn left((since, at_first): (Instant, f64), done: f64) -> Option<Duration> {
    (done > at_first).then(|| since.elapsed().mul_f64((1.0 - done) / (done - at_first)))
}
