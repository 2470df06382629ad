//! Giving jobs up before they have the node killed for its memory.
//!
//! What a job takes is bounded where it is planned, but for a node of 4 GB, and by a count that may be wrong. So the node also
//! looks. One step may outrun that, and so it first writes down what it is running: if it dies then, it does not take those up again.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_disk::Dir;
use ledgerline_ledger::{Hindrance, JobId};
use tokio::time::{Instant, sleep};

use super::Jobs;
use super::memo::Memo;
use crate::{blocking, lock};
use ledgerline_node_core::memory;

const LOOK: Duration = Duration::from_millis(25);
/// By then the workers of a job that was given up have ended.
const SETTLING: Duration = Duration::from_secs(8);

/// The jobs that the node gives up at once if it starts again.
pub(super) struct Suspects {
    memo: Memo,
    jobs: BTreeSet<JobId>,
}

impl Suspects {
    pub(crate) async fn recall(data: &Dir) -> Self {
        let memo = Memo::new(data, "suspects");
        Self { jobs: memo.read().await, memo }
    }

    pub(crate) fn jobs(&self) -> BTreeSet<JobId> {
        self.jobs.clone()
    }

    async fn note(&mut self, jobs: BTreeSet<JobId>) {
        if jobs != self.jobs {
            self.memo.write(&jobs).await;
            self.jobs = jobs;
        }
    }
}

/// The memory that uploads explain. No job is given up for that, or a driver could have any job refused.
#[derive(Default)]
struct Uploads(VecDeque<(Instant, u64)>);

impl Uploads {
    /// An upload is copied as its pieces are joined, and its batch's attempt outlasts its time in the pool.
    fn explain(&mut self, pooled: u64, now: Instant) -> u64 {
        self.0.retain(|&(at, bytes)| bytes > pooled && now < at + SETTLING);
        self.0.push_back((now, pooled));
        2 * self.0[0].1
    }
}

/// Gives up the heaviest job for as long as jobs leave the node short of memory, or their results overflow for want of room on the disk.
pub(super) async fn watch(jobs: Arc<Jobs>, pooled_bytes: impl Fn() -> u64, mut suspects: Suspects) {
    // Simulated nodes share a process.
    if ledgerline_net::simulator::installed().is_some() {
        return;
    }
    let (mut next, mut uploads) = (Instant::now(), Uploads::default());
    loop {
        let works = || Vec::from_iter(lock(&jobs.works).values().cloned());
        if works().is_empty() {
            jobs.begun.notified().await;
        }
        let is_short = memory::is_short(jobs.memory, 0);
        let is_suspect = |given_up| is_short || given_up == Some(Hindrance::Memory);
        suspects.note(works().iter().filter(|it| is_suspect(it.hindrance())).map(|it| it.id).collect()).await;
        let pooled = uploads.explain(pooled_bytes(), Instant::now());
        let is_for_jobs = || jobs.spill_store.overflows() || (is_short && memory::is_short(jobs.memory, pooled));
        let heaviest = works().into_iter().filter(|it| it.hindrance().is_none()).max_by_key(|it| it.request.weight);
        if let Some(work) = heaviest.filter(|_| Instant::now() >= next && is_for_jobs()) {
            blocking(memory::give_back).await;
            if is_for_jobs() {
                work.give_up(Hindrance::Memory);
                next = Instant::now() + SETTLING;
            }
        }
        sleep(LOOK).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_explains_twice_its_size_until_some_time_after_it_has_left_the_pool() {
        let (mut uploads, start) = (Uploads::default(), Instant::now());
        let looks = [(0, 10), (1, 300), (2, 40), (8, 0), (9, 0), (10, 0)];
        let explained = looks.map(|(second, pooled)| uploads.explain(pooled, start + Duration::from_secs(second)));
        assert_eq!(explained, [20, 600, 600, 600, 80, 0]);
    }
}
