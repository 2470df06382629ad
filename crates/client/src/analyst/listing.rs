//! The public record of questions. Anybody who has the charter can read it, and all of it is proved against the log.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{
    Abort, Answer, Era, Event, History, JobId, JobRequest, Outcome, Position, Record, Snapshot, Stage,
};
use ledgerline_query::budget::metered;
use ledgerline_query::{Plan, Question, Refusal};

use super::backwards::{Backwards, PATIENCE};
use super::{check_whole, is_interim};
use crate::{Client, Refused, blocking, lock};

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
    /// The earlier version that it was asked of, if any.
    pub named: Option<Position>,
    /// Whether it was asked only to give another job its interim answer.
    pub is_interim: bool,
    /// What has become of it.
    pub standing: Standing,
}

impl Listed {
    fn new(id: JobId, analyst: PublicKey, request: JobRequest, asked_ms: u64, standing: Standing) -> Self {
        let is_interim = is_interim(&request);
        Self { id, analyst, question: request.question, asked_ms, named: request.version, is_interim, standing }
    }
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
        /// Where the log has it.
        position: Position,
    },
    /// Its analyst gave it up, after its admission at this version or else before any.
    Cancelled(Option<Position>),
    /// The log refused it, likewise.
    Aborted(Option<Position>, Abort),
}

impl Standing {
    pub(super) fn is_published(&self) -> bool {
        matches!(self, Self::Answered { answer: Answer::Published(_), .. })
    }
}

/// How far a walk back through the public history has come.
#[derive(Debug, Default)]
pub struct Listing {
    /// The jobs so far.
    pub jobs: Vec<Listed>,
    /// The volume that it is reading, from when it has begun until it has ended.
    pub volume: Option<u64>,
    /// The old volumes that it has passed over. It lacks the jobs that were asked or ended in those.
    pub missed: Vec<u64>,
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
        self.walk_until(|it| it.missed.is_empty(), limit, wanted, listing).await;
    }

    /// Reads the history again and again, with ever more patience, until a walk has brought enough.
    async fn walk_until(
        &self,
        is_enough: impl Fn(&Listing) -> bool,
        limit: usize,
        wanted: impl Fn(&Listed) -> bool,
        listing: &mut Listing,
    ) {
        let mut patience = PATIENCE;
        self.walk(limit, &wanted, patience, listing).await;
        while !is_enough(listing) {
            let mut again = Listing::default();
            patience *= 2;
            self.walk(limit, &wanted, patience, &mut again).await;
            *listing = again;
        }
    }

    async fn walk(&self, limit: usize, wanted: impl Fn(&Listed) -> bool, patience: Duration, listing: &mut Listing) {
        let current = self.replica().current();
        listing.as_of = current.state.position();
        let open = current.state.jobs().open().iter();
        let mut standings: HashMap<_, _> = open.map(|job| (job.id, Standing::Open(job.stage))).collect();
        let mut records = Backwards::passing_over(self.follower(), &current.state, patience);
        while listing.jobs.len() < limit {
            listing.volume = Some(records.volume());
            let next = records.next().await;
            listing.missed.clone_from(&records.missed);
            let Some((_, record)) = next else { break };
            match record.event {
                Event::Asked(request) => {
                    let (id, analyst) = (request.id(self.network()), request.signer);
                    // A blank ends no job by name, and so stands for the end of any that has none in all that follows.
                    let blank =
                        standings.get(&JobId(Default::default())).filter(|_| listing.missed.is_empty()).cloned();
                    let Some(standing) = standings.remove(&id).or(blank) else { continue };
                    let listed = Listed::new(id, analyst, request.statement, record.time_ms, standing);
                    listing.jobs.extend(Some(listed).filter(&wanted));
                }
                _ => standings.extend(end_in(record)),
            }
        }
        listing.volume = None;
    }

    /// Why a job that its home has answered is refused, if it is. Outputs that were published may still make no answer,
    /// which only finishing them shows. If that takes more than `steps`, the reason is [`Refusal::TooIntricate`].
    pub async fn refusal(&self, job: &Listed, steps: Option<u64>) -> Option<Refused> {
        let (version, answer) = match job.standing.clone() {
            Standing::Answered { answer: Answer::Refused(reason), .. } => return Some(Refused::AtHome(reason)),
            Standing::Answered { version, answer, .. } => (version, answer),
            _ => return None,
        };
        let (schema, question) =
            (self.replica().current().state.cities().schema(self.network(), version), job.question.clone());
        let caveats = self.caveats(job.id, version);
        let work = move || {
            let plan = Plan::new(&schema, &question)?;
            let solve = || Ok::<_, Refusal>(caveats.finish(plan, answer).and_then(|it| check_whole(&it)).err());
            if let Some(steps) = steps { metered(steps, solve) } else { solve() }
        };
        blocking(work).await.unwrap_or_else(|refusal| Some(refusal.into()))
    }

    /// Whether a job is open or among the recent ones. It may have been asked a moment ago, and elsewhere.
    pub async fn hear_of(&self, job: JobId) -> bool {
        knows(&self.replica().current(), job) || knows(&*self.catch_up().await, job)
    }

    /// One job, however old.
    pub async fn job(&self, job: JobId) -> Option<Listed> {
        self.hear_of(job).await;
        match self.replica().current().state.jobs().get(&job) {
            Some(open) => {
                let standing = Standing::Open(open.stage);
                Some(Listed::new(job, open.analyst, open.request.clone(), open.request.made_ms, standing))
            }
            None => self.look_back_for(job).await,
        }
    }

    /// Waits until a job has ended for good, and says how, however long ago that was. One whose answer a decree drops runs again on
    /// the same version, but one whose cancellation or refusal it drops could be answered.
    pub(super) async fn ending(&self, job: JobId) -> Standing {
        loop {
            let era = self.replica().current().state.era();
            let ended = self.ending_so_far(job).await;
            if ended.is_published() || self.secure_since(era).await {
                return ended;
            }
        }
    }

    /// The same by the council's word alone.
    pub(super) async fn ending_so_far(&self, job: JobId) -> Standing {
        loop {
            let closed = |current: &Arc<Snapshot>| current.state.jobs().get(&job).is_none().then(|| current.clone());
            let mut seen = None;
            let current = tokio::select! {
                biased;
                never = self.note_ending(job, &mut seen) => match never {},
                current = self.replica().until(closed) => current,
            };
            let seen = seen.filter(|(era, _)| *era == current.state.era());
            let standing = match current.state.jobs().finished(&job) {
                Some(_) if let Some((_, standing)) = seen => Some(standing),
                Some(finished) => end_in(self.public_record(finished.record).await).map(|(_, standing)| standing),
                None => self.look_back_for(job).await.map(|listed| listed.standing),
            };
            match standing {
                None | Some(Standing::Open(_)) => self.replica().until(|now| knows(now, job).then_some(())).await,
                Some(ended) => return ended,
            }
        }
    }

    /// Notes how a job ends, and in which era, if this client applies that block itself. It then need ask no node for the record.
    async fn note_ending(&self, job: JobId, seen: &mut Option<(Era, Standing)>) -> Infallible {
        let mut steps = self.replica().subscribe();
        loop {
            let Ok(step) = steps.recv().await else { continue };
            let filed = step.applied.iter().filter_map(|it| it.outcome.as_ref().ok()?.filed.as_ref());
            let public = filed.filter(|it| matches!(it.history, History::Public(_)));
            if let Some((_, standing)) = public.filter_map(|it| end_in(it.record.clone())).find(|it| it.0 == job) {
                *seen = Some((step.reached.state.era(), standing));
            }
        }
    }

    /// Who asked a job that the state remembers as finished, and how it ended, by the council's word and unless some era ends.
    pub(super) async fn recent_ending(&self, job: JobId, era: Era) -> Option<(PublicKey, Standing)> {
        let finished = *self.replica().current().state.jobs().finished(&job)?;
        let records =
            async { tokio::join!(self.public_record(finished.request_record), self.public_record(finished.record)) };
        let (asked, ended) = tokio::select! {
            records = records => records,
            () = self.replica().until(|now| (now.state.era() != era).then_some(())) => return None,
        };
        let Event::Asked(request) = asked.event else { return None };
        end_in(ended).filter(|(id, _)| *id == job).map(|(_, standing)| (request.signer, standing))
    }

    async fn look_back_for(&self, job: JobId) -> Option<Listed> {
        let era = self.replica().current().state.era();
        let known = lock(&self.old_job).clone().filter(|it| it.0 == era).map(|it| it.1);
        let known = known.filter(|it| it.id == job && !matches!(it.standing, Standing::Open(_)));
        let mut listing = Listing { jobs: Vec::from_iter(known), ..Listing::default() };
        if listing.jobs.is_empty() {
            let is_enough = |it: &Listing| !it.jobs.is_empty() || it.missed.is_empty();
            self.walk_until(is_enough, 1, |listed| listed.id == job, &mut listing).await;
        }
        let found = listing.jobs.pop();
        *lock(&self.old_job) = found.clone().map(|listed| (era, listed));
        found
    }
}

pub(super) fn knows(current: &Snapshot, job: JobId) -> bool {
    current.state.jobs().get(&job).is_some() || current.state.jobs().finished(&job).is_some()
}

/// The job that a record ends, if any, and how.
pub(super) fn end_in(record: Record) -> Option<(JobId, Standing)> {
    Some(match record.event {
        Event::Answered(Outcome { job, version, answer }) => {
            (job, Standing::Answered { version, answer, at_ms: record.time_ms, position: record.position })
        }
        Event::Cancelled { job, version, .. } => (job, Standing::Cancelled(version)),
        Event::Aborted { job, version, why, .. } => (job, Standing::Aborted(version, why)),
        _ => return None,
    })
}
