//! A job stays in the log until it ends. So one that has a node killed, as for its memory, would do that again at every start, to
//! every node, and the log could never take its cancellation.
//!
//! A node cannot tell why it was killed. It counts on disk how often it has taken up the same round of a job, and from the third
//! time on it first stays out of that job for a while, which doubles.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use ledgerline_client::{files, wire};
use ledgerline_ledger::JobId;
use tokio::time::Instant;

use crate::blocking;

/// Short, since a node may as well have been restarted by chance.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// A job, and how many of its rounds are done.
type Stage = (JobId, usize);

pub(super) struct Wariness {
    path: PathBuf,
    started: Instant,
    /// How many of the node's earlier lives have ended in each.
    deaths: BTreeMap<Stage, u32>,
    noted: Option<Vec<Stage>>,
}

impl Wariness {
    /// A file that is lost or damaged only makes the node less wary.
    pub async fn recall(path: PathBuf) -> Self {
        let file = path.clone();
        let deaths = blocking(move || files::read(&file).unwrap_or_default()).await;
        Self { path, started: Instant::now(), deaths, noted: None }
    }

    /// Notes what the node works on. It is the process that dies, so the disk is not waited for.
    pub async fn note(&mut self, stages: Vec<Stage>) {
        if self.noted.as_ref() == Some(&stages) {
            return;
        }
        let lives = stages.iter().map(|stage| (*stage, self.deaths(stage).saturating_add(1)));
        let (path, bytes) = (self.path.clone(), wire::encode(&BTreeMap::from_iter(lives)));
        self.noted = Some(stages);
        _ = blocking(move || files::replace(&path, &bytes)).await;
    }

    /// Until when the node stays out of a job, if it does.
    pub fn stays_out(&self, stage: &Stage) -> Option<Instant> {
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

    #[tokio::test]
    async fn a_node_stays_out_ever_longer_of_a_round_that_it_has_died_in_twice_and_of_no_other() {
        let (folder, job) = (tempfile::tempdir().unwrap(), JobId(Digest::default()));
        let mut pauses = Vec::new();
        for round in [0, 0, 0, 0, 1, 1, 1] {
            let mut wariness = Wariness::recall(folder.path().join("jobs")).await;
            pauses.push(wariness.stays_out(&(job, round)).map_or(0, |until| (until - wariness.started).as_secs()));
            assert_eq!(wariness.stays_out(&(JobId(Digest([1; 32])), round)), None);
            wariness.note(vec![(job, round)]).await;
        }
        assert_eq!(pauses, [0, 0, 2, 4, 0, 0, 2]);
    }

    mod open_bugs {
        use super::*;

        /// E2. A node that is killed for its memory leaves no sign of that.
        #[tokio::test]
        #[should_panic(expected = "the job may end it again")]
        async fn no_job_ends_a_node_twice() {
            let (folder, stage) = (tempfile::tempdir().unwrap(), (JobId(Digest::default()), 0));
            Wariness::recall(folder.path().join("jobs")).await.note(vec![stage]).await;
            let restarted = Wariness::recall(folder.path().join("jobs")).await;
            assert!(restarted.stays_out(&stage).is_some(), "the job may end it again");
        }
    }
}
