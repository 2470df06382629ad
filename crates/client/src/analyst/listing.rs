//! The public record of questions. Anybody who has the charter can read it, and all of it is proved against the log.

use std::collections::HashMap;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Abort, Answer, Event, JobId, Outcome, Position, Record, Stage};
use ledgerline_query::Question;

use super::backwards::Backwards;
use crate::Client;

/// A job, as the log has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Its name.
    pub id: JobId,
    /// Who asked.
    pub analyst: PublicKey,
    /// What was asked.
    pub question: Question,
    /// When, in Unix time.
    pub asked_ms: u64,
    /// What has become of it.
    pub standing: Standing,
}

/// What has become of a job.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has not ended.
    Open(Stage),
    /// Its home has published its outputs, or refused it.
    Answered {
        /// What it ran on.
        version: Position,
        /// What came out.
        answer: Answer,
        /// When, in Unix time.
        at_ms: u64,
    },
    /// Its analyst gave it up, after its admission at this version or else before any.
    Cancelled(Option<Position>),
    /// The log refused it, likewise.
    Aborted(Option<Position>, Abort),
}

/// How far a walk back through the public history has come.
#[derive(Debug, Default)]
pub struct Listing {
    /// The jobs so far.
    pub jobs: Vec<Listed>,
    /// The volume that it is reading, once it has begun.
    pub volume: Option<u64>,
    /// The position of the log at which they stood so.
    pub as_of: Position,
}

impl Client {
    /// The latest `limit` jobs that are `wanted`, newest first, however old.
    pub async fn jobs(&self, limit: usize, wanted: impl Fn(&Listed) -> bool) -> Vec<Listed> {
        let mut listing = Listing::default();
        self.list(limit, wanted, &mut listing).await;
        listing.jobs
    }

    /// The same for a caller that may give up waiting for some volume, and wants what there is by then.
    pub async fn list(&self, limit: usize, wanted: impl Fn(&Listed) -> bool, listing: &mut Listing) {
        let current = self.replica().current();
        listing.as_of = current.state.position();
        let open = current.state.jobs().open().iter();
        let mut standings: HashMap<_, _> = open.map(|job| (job.id, Standing::Open(job.stage))).collect();
        let mut records = Backwards::new(self.follower(), &current.state);
        while listing.jobs.len() < limit {
            listing.volume = Some(records.volume());
            let Some((_, Record { time_ms, event, .. })) = records.next().await else { break };
            match event {
                Event::Answered(Outcome { job, version, answer }) => {
                    standings.insert(job, Standing::Answered { version, answer, at_ms: time_ms });
                }
                Event::Cancelled { job, version, .. } => drop(standings.insert(job, Standing::Cancelled(version))),
                Event::Aborted { job, version, why, .. } => {
                    drop(standings.insert(job, Standing::Aborted(version, why)))
                }
                Event::Asked(request) => {
                    let (id, analyst) = (request.id(self.network()), request.signer);
                    let Some(standing) = standings.remove(&id) else { continue };
                    let job = Listed { id, analyst, question: request.statement.question, asked_ms: time_ms, standing };
                    listing.jobs.extend(Some(job).filter(&wanted));
                }
                _ => {}
            }
        }
    }

    /// The question of a job that is open, or finished recently.
    pub async fn question(&self, job: JobId) -> Option<Question> {
        let current = self.replica().current();
        if let Some(open) = current.state.jobs().get(&job) {
            return Some(open.request.question.clone());
        }
        current.state.jobs().finished(&job)?;
        self.jobs(1, |listed| listed.id == job).await.pop().map(|listed| listed.question)
    }
}
