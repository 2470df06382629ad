//! A job stays in the log until it ends. So one that has a node killed [with no warning](super::pressure) would do that again at every
//! start, to every node, and the log could never take its cancellation.
//!
//! A node cannot tell why it was killed. It counts on disk how often it has taken up the same round of a job, and from the third
//! time on it first stays out of that job for a while, which doubles.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_disk::Dir;
use ledgerline_ledger::JobId;
use tokio::time::{Instant, sleep_until};

use super::memo::Memo;

/// Short, since a node may as well have been restarted by chance.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
/// Time enough for the log to take a cancellation.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// A job, and how many of its rounds are done.
type Stage = (JobId, usize);

pub(super) struct Wariness {
    memo: Memo,
    started: Instant,
    /// How many of the node's earlier lives have ended in each.
    deaths: BTreeMap<Stage, u32>,
    /// What the file says, and when that was last worked out.
    noted: Option<BTreeMap<Stage, u32>>,
    looked: Instant,
}

impl Wariness {
    /// A file that is lost or damaged only makes the node less wary.
    pub(crate) async fn recall(data: &Dir) -> Self {
        let memo = Memo::new(data, "jobs");
        let deaths = memo.read().await;
        Self { memo, started: Instant::now(), deaths, noted: None, looked: Instant::now() }
    }

    /// Notes what the node works on.
    pub(crate) async fn note(&mut self, stages: Vec<Stage>) {
        self.looked = Instant::now();
        // A death while it stays out of a job is not that job's doing.
        let is_in = |stage: &Stage| self.stays_out(stage).is_none_or(|until| until <= self.looked);
        let life = |stage: Stage| (stage, self.deaths(&stage).saturating_add(is_in(&stage).into()));
        let lives = BTreeMap::from_iter(stages.into_iter().map(life));
        if self.noted.as_ref() == Some(&lives) {
            return;
        }
        self.memo.write(self.noted.insert(lives)).await;
    }

    /// Waits until the node takes up a job that it has stayed out of, which may be never.
    pub(crate) async fn a_pause_ends(&self) {
        let ends = self.deaths.keys().filter_map(|stage| self.stays_out(stage));
        match ends.filter(|end| *end > self.looked).min() {
            Some(end) => sleep_until(end).await,
            None => std::future::pending().await,
        }
    }

    /// Until when the node stays out of a job, if it does.
    pub(crate) fn stays_out(&self, stage: &Stage) -> Option<Instant> {
        let pause = FIRST_PAUSE * 2u32.pow(self.deaths(stage).checked_sub(2)?.min(16));
        Some(self.started + pause.min(LONGEST_PAUSE))
    }

    fn deaths(&self, stage: &Stage) -> u32 {
        self.deaths.get(stage).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::Digest;

    use super::*;

    /// How many seconds a node stays out of a job, in each of some lives. Each has a round, and may outlast its pause.
    async fn pauses(lives: &[(usize, bool)]) -> Vec<u64> {
        let (folder, job) = (tempfile::tempdir().unwrap(), JobId(Digest::default()));
        let mut pauses = Vec::new();
        for &(round, outlasts) in lives {
            let mut wariness = Wariness::recall(&Dir::open(folder.path()).unwrap()).await;
            pauses.push(wariness.stays_out(&(job, round)).map_or(0, |until| (until - wariness.started).as_secs()));
            assert_eq!(wariness.stays_out(&(JobId(Digest([1; 32])), round)), None);
            let hour = Duration::from_secs(3600);
            wariness.started += hour;
            wariness.note(vec![(job, round)]).await;
            if outlasts && pauses.last() > Some(&0) {
                (wariness.started, wariness.looked) = (wariness.started - 2 * hour, wariness.looked - 2 * hour);
                wariness.a_pause_ends().await;
                wariness.note(vec![(job, round)]).await;
            }
        }
        pauses
    }

    #[tokio::test]
    async fn a_node_stays_out_ever_longer_of_a_round_that_it_has_died_in_twice_and_of_no_other() {
        assert_eq!(pauses(&[0, 0, 0, 0, 1, 1, 1].map(|round| (round, true))).await, [0, 0, 2, 4, 0, 0, 2]);
        assert_eq!(pauses(&[(0, true); 9]).await[5..], [16, 32, 60, 60]);
    }

    #[tokio::test]
    async fn a_death_while_a_node_stays_out_of_a_job_is_not_that_jobs_doing() {
        assert_eq!(pauses(&[(0, false); 6]).await, [0, 0, 2, 2, 2, 2]);
    }
}
