//! Asking a question, and getting its answer from the log.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_committee::{Member, SigningKey};
use ledgerline_ledger::{
    self as ledger, Entry, Event, History, JobId, JobRequest, PartitionId, Position, Rejection, Signed, Snapshot, Stage,
};
use ledgerline_query::{Answer, Plan, Question, Refusal};
use ledgerline_sharing::{Prg, Seed};

use crate::wire::{self, Probe};
use crate::{Client, is_fresh, now_ms};

/// Why a job has no answer.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    /// The log did not admit it.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// Its plan, or what the plan opened, does not allow one.
    #[error(transparent)]
    Planned(#[from] Refusal),
    /// Its home committee gave this reason.
    #[error("{0}")]
    AtHome(String),
}

/// What an unfinished job or contribution seems to be waiting for.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Holdup {
    #[error("the log is not moving: too few of the council are running, or none can be reached")]
    Council,
    #[error(
        "only {contributed} of the {needed} drivers needed for a new version have contributed since version {last}; wait, or pass --version {last}"
    )]
    Gap { contributed: usize, needed: usize, last: Position },
    #[error("only {answering} members of partition {partition} answer, and {needed} must")]
    Quorum { partition: PartitionId, answering: usize, needed: usize },
    #[error(
        "only {holding} members of partition {partition} both answer and hold all of its shares, and {needed} must; \
         the others are catching up, or their disks are full"
    )]
    Holders { partition: PartitionId, holding: usize, needed: usize },
    #[error("it is still being worked on")]
    Working,
}

impl Client {
    /// Puts a question in the log, about an earlier job's `version` or else about all that has been acknowledged.
    pub async fn ask(
        &self,
        analyst: &SigningKey,
        question: Question,
        version: Option<Position>,
    ) -> Result<JobId, Refused> {
        let nonce = u64::from_le_bytes(Prg::new(&Seed::fresh()).bytes());
        let request = Signed::new(self.network(), analyst, JobRequest { question, version, made_ms: now_ms(), nonce });
        let id = request.id(self.network());
        match self.submit(&Entry::Job(request)).await {
            Ok(_) | Err(Rejection::Repeated) => Ok(id),
            Err(rejection) => Err(rejection.into()),
        }
    }

    /// Waits for a job's admission, and returns its version.
    pub async fn admission(&self, job: JobId) -> Position {
        let version = |current: &Arc<Snapshot>| match current.state.jobs().get(&job).map(|open| open.stage) {
            Some(Stage::Running { version, .. }) => Some(version.position),
            _ => current.state.jobs().finished(&job).map(|finished| finished.version),
        };
        self.replica().until(version).await
    }

    /// Waits for a job's outcome, which is proved against the log, and finishes it. `plan` is that of its question.
    pub async fn answer(&self, job: JobId, plan: &Plan) -> Result<Answer, Refused> {
        let record =
            self.replica().until(|current| current.state.jobs().finished(&job).map(|finished| finished.record)).await;
        match self.record(History::Public, record).await.event {
            Event::Answered(outcome) if outcome.job == job => match outcome.answer {
                ledger::Answer::Published(outputs) => {
                    Ok(plan.finish(&borsh::from_slice(&outputs).map_err(|_| Refusal::ForeignOutputs)?)?)
                }
                ledger::Answer::Refused(reason) => Err(Refused::AtHome(reason)),
            },
            _ => Err(Refusal::ForeignOutputs.into()),
        }
    }

    /// The question of a job that is open, or finished recently.
    pub async fn question(&self, job: JobId) -> Option<Question> {
        let current = self.replica().current();
        if let Some(open) = current.state.jobs().get(&job) {
            return Some(open.request.question.clone());
        }
        for index in (0..current.state.jobs().finished(&job)?.record).rev() {
            if let Event::Asked(request) = self.record(History::Public, index).await.event
                && request.id(self.network()) == job
            {
                return Some(request.statement.question);
            }
        }
        None
    }

    /// Looks for the reason why a job is late, or else a contribution or a request that has not yet become a job.
    pub async fn holdup(&self, job: Option<JobId>) -> Holdup {
        const PATIENCE: Duration = Duration::from_millis(500);
        let current = self.replica().current();
        let jobs = current.state.jobs();
        if !is_fresh(current.tip) {
            return Holdup::Council;
        } else if let (Some(Stage::Waiting), Some(last)) =
            (job.and_then(|job| Some(jobs.get(&job)?.stage)), jobs.last_version())
        {
            let needed = self.network().parameters().version_gap as usize;
            return Holdup::Gap { contributed: jobs.contributors(), needed, last: last.position };
        }
        let answers = async |member: &Member| match self.follower().peer(&member.id) {
            Some(peer) => wire::call(self.follower().endpoint(), peer, Probe, PATIENCE).await.ok(),
            None => None,
        };
        let short = current.state.partitions().map(async |partition| {
            let healths = join_all(partition.committee.members.iter().map(answers)).await;
            let (answering, needed) = (healths.iter().flatten().count(), partition.committee.quorum());
            let keeps_up = |&seat: &usize| healths[seat].is_some_and(|health| is_fresh(health.tip));
            let (holding, partition) = (partition.holders().iter().filter(keeps_up).count(), partition.id);
            let unheld = (holding < needed).then_some(Holdup::Holders { partition, holding, needed });
            (answering < needed).then_some(Holdup::Quorum { partition, answering, needed }).or(unheld)
        });
        join_all(short).await.into_iter().flatten().next().unwrap_or(Holdup::Working)
    }
}
