//! Giving jobs up before they have the node killed for its memory.
//!
//! What a job takes is bounded where it is planned, but for a node of 4 GB, and by a count that may be wrong. So the node also
//! looks. One step may outrun that, and so it first writes down what it is running: if it dies then, it does not take those up again.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::{files, wire};
use ledgerline_ledger::{Hindrance, JobId};
use tokio::time::{Instant, sleep};

use super::Jobs;
use crate::{blocking, lock, memory};

const LOOK: Duration = Duration::from_millis(25);
/// By then the workers of a job that was given up have ended.
const SETTLING: Duration = Duration::from_secs(8);

/// The jobs that the node gives up at once if it starts again.
pub(super) struct Suspects {
    path: PathBuf,
    jobs: BTreeSet<JobId>,
}

impl Suspects {
    pub async fn recall(path: PathBuf) -> Self {
        let file = path.clone();
        Self { path, jobs: blocking(move || files::read(&file).unwrap_or_default()).await }
    }

    pub fn jobs(&self) -> BTreeSet<JobId> {
        self.jobs.clone()
    }

    /// It is the process that dies, so the disk is not waited for.
    async fn note(&mut self, jobs: BTreeSet<JobId>) {
        if jobs != self.jobs {
            let (path, bytes) = (self.path.clone(), wire::encode(&jobs));
            _ = blocking(move || files::replace(&path, &bytes)).await;
            self.jobs = jobs;
        }
    }
}

/// Gives up the heaviest job for as long as the node is short of memory.
pub(super) async fn watch(jobs: Arc<Jobs>, mut suspects: Suspects) {
    // Simulated nodes share a process.
    if ledgerline_net::simulator::installed().is_some() {
        return;
    }
    let mut next = Instant::now();
    loop {
        let works = || Vec::from_iter(lock(&jobs.works).values().cloned());
        if works().is_empty() {
            jobs.begun.notified().await;
        }
        let is_short = memory::is_short(jobs.memory);
        let is_suspect = |given_up| is_short || given_up == Some(Hindrance::Memory);
        suspects.note(works().iter().filter(|it| is_suspect(it.hindrance())).map(|it| it.id).collect()).await;
        let heaviest = works().into_iter().filter(|it| it.hindrance().is_none()).max_by_key(|it| it.request.weight);
        if let Some(work) = heaviest.filter(|_| is_short && Instant::now() >= next) {
            blocking(memory::give_back).await;
            if memory::is_short(jobs.memory) {
                work.give_up(Hindrance::Memory);
                next = Instant::now() + SETTLING;
            }
        }
        sleep(LOOK).await;
    }
}
