//! The public record of questions. Anybody who has the charter can read it, and all of it is proved against the log.

use std::collections::HashMap;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Answer, Event, History, JobId, Position, Record, Stage};
use ledgerline_query::Question;

use crate::Client;

/// How many records are asked for at a time.
pub(super) const PAGE: u64 = 64;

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
    /// Its analyst gave it up.
    Cancelled,
}

impl Client {
    /// The latest `limit` jobs that are `wanted`, newest first, however old.
    pub async fn jobs(&self, limit: usize, wanted: impl Fn(&Listed) -> bool) -> Vec<Listed> {
        let current = self.replica().current();
        let open = current.state.jobs().open().iter();
        let mut standings: HashMap<_, _> = open.map(|job| (job.id, Standing::Open(job.stage))).collect();
        let (mut end, mut listed) = (current.state.history(History::Public).map_or(0, |it| it.count()), Vec::new());
        while end > 0 && listed.len() < limit {
            let start = end.saturating_sub(PAGE);
            for Record { time_ms, event, .. } in self.public_records(start, end).await.into_iter().rev() {
                match event {
                    Event::Answered(it) => {
                        standings.insert(
                            it.job,
                            Standing::Answered { version: it.version, answer: it.answer, at_ms: time_ms },
                        );
                    }
                    Event::Cancelled(job) => drop(standings.insert(job, Standing::Cancelled)),
                    Event::Asked(request) => {
                        let (id, analyst) = (request.id(self.network()), request.signer);
                        let Some(standing) = standings.remove(&id) else { continue };
                        let job =
                            Listed { id, analyst, question: request.statement.question, asked_ms: time_ms, standing };
                        listed.extend(Some(job).filter(&wanted));
                    }
                    _ => {}
                }
            }
            end = start;
        }
        listed.truncate(limit);
        listed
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

    pub(super) async fn public_records(&self, start: u64, end: u64) -> Vec<Record> {
        let mut records = Vec::new();
        while let Some(next) = Some(start + records.len() as u64).filter(|&next| next < end) {
            records.extend(self.follower().records(History::Public, next, (end - next) as u32).await);
        }
        records
    }
}
