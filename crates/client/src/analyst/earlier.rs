//! Answers on earlier editions: for an analyst who waits for the next, or whose figures the latest withholds.

use std::cmp::Reverse;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Event, Finished, JobId, Position, Snapshot, Stage, Version};
use ledgerline_query::{Answer, Class, Plan, Question, Value};
use serde::Serialize;
use tokio::time::timeout;

use super::{Scope, finish, offered_version};
use crate::{Client, blocking};

/// An edition that is due as soon as this is not worth a second job.
const IMMINENT_MS: u64 = 1_000;
/// How many jobs' records are fetched at once.
const AT_ONCE: usize = 16;
/// How many jobs are searched for the figures that an answer withholds.
const SEARCHED: usize = 64;
/// How long the answer waits for that, should an old volume be out of reach.
const LOOK_BACK: Duration = Duration::from_secs(10);

/// The answer to a waiting job's question on the last common edition.
#[derive(Clone, Debug)]
pub struct Interim {
    /// The job that published it, which may have worded the question otherwise.
    pub job: JobId,
    /// What that ran on.
    pub version: Version,
    /// It counts the trips that were saved by this Unix time.
    pub saved_by_ms: u64,
    /// In the waiting question's own terms.
    pub answer: Answer,
}

/// What earlier editions have shown, where an answer withholds cells.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Earlier {
    /// If every cell is withheld: the last common edition on which a query had figures.
    pub last_version_with_figures: Option<u64>,
    /// The last row that was published for each withheld city.
    pub last_published: Vec<LastPublished>,
}

/// A row of an earlier answer to the same question.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct LastPublished {
    pub version: u64,
    pub row: Vec<Value>,
}

/// A recent job's answer.
struct Found {
    job: JobId,
    version: Version,
    answer: Answer,
}

impl Client {
    /// The interim answer for a job that waits for the next edition. It is taken from the log if that has it. Otherwise the
    /// `analyst`, if there is one, asks for it in a second job. `None` if the job does not wait so, or that one is refused.
    pub async fn interim(&self, analyst: Option<&SigningKey>, job: JobId) -> Option<Interim> {
        self.hear_of(job).await;
        let current = self.replica().current();
        let (jobs, now) = (current.state.jobs(), current.tip.moment);
        let open = jobs.get(&job).filter(|open| open.stage == Stage::Waiting)?;
        let wait = jobs.wait(open, self.network().parameters(), now.time_ms)?;
        let last = jobs.version(offered_version(self.network(), &current.state, open)?)?;
        let saved_by_ms = jobs.last_edition_ms()?.saturating_sub(now.ahead_ms);
        let question = &open.request.question;
        // A reprint has its edition's trips, at another position.
        let alike = recent(&current).filter(|(_, version)| version.since == last.since);
        if let Some(Found { job, version, answer }) = pin!(self.answers(alike.collect(), Some(question))).next().await {
            return Some(Interim { job, version, saved_by_ms, answer });
        }
        let analyst = analyst.filter(|_| wait.lacking > 0 || wait.due_ms > now.time_ms + IMMINENT_MS)?;
        let scope = Scope { version: Some(last.position), without_lost: open.request.without_lost };
        let job = self.ask(analyst, question.clone(), scope).await.ok()?;
        let answer = self.answer(job, question, drop).await.ok()?;
        Some(Interim { job, version: last, saved_by_ms, answer })
    }

    /// Looks through recent jobs for what an answer on some version withholds.
    pub async fn earlier(&self, question: &Question, version: Position, answer: &Answer) -> Earlier {
        timeout(LOOK_BACK, self.look_back(question, version, answer)).await.unwrap_or_default()
    }

    async fn look_back(&self, question: &Question, version: Position, answer: &Answer) -> Earlier {
        let mut earlier = Earlier::default();
        let Answer::Rows(rows) = answer else { return earlier };
        if rows.withheld.is_empty() || !self.network().parameters().has_editions() {
            return earlier;
        }
        let current = self.replica().current();
        let since = current.state.jobs().version(version).and_then(|own| own.since);
        let mut before = Vec::from_iter(recent(&current).filter(|(_, it)| it.position < version && it.since != since));
        before.sort_by_key(|(_, it)| Reverse(it.position));
        if rows.rows.is_empty() {
            let has_figures = |found: &Found| matches!(&found.answer, Answer::Rows(it) if !it.rows.is_empty());
            let found = self.answers(before.clone(), None).filter(|found| std::future::ready(has_figures(found)));
            earlier.last_version_with_figures = pin!(found).next().await.map(|found| found.version.position.0);
        }
        let (format, asked) = (self.replica().format(Some(version)), question.clone());
        if blocking(move || Plan::new(format.schema(), &asked).is_ok_and(|it| *it.class() == Class::Rates)).await {
            before.truncate(SEARCHED);
            // A city's name tells its row from all others. No other key is sure to.
            let mut cities = Vec::from_iter(rows.withheld.iter().filter_map(|keys| match &keys[..] {
                [city @ Value::Text(_)] => Some(city),
                _ => None,
            }));
            let mut answers = pin!(self.answers(before, Some(question)));
            while let Some(Found { version, answer: Answer::Rows(old), .. }) = answers.next().await {
                cities.retain(|city| {
                    let [row] = Vec::from_iter(old.rows.iter().filter(|row| row.contains(city)))[..] else {
                        return true;
                    };
                    earlier.last_published.push(LastPublished { version: version.position.0, row: row.clone() });
                    false
                });
            }
        }
        earlier
    }

    /// The answers of some jobs, in their order: to a `question` if they opened just what it would, or else each to its own.
    fn answers(&self, jobs: Vec<(Finished, Version)>, question: Option<&Question>) -> impl Stream<Item = Found> {
        let found =
            Vec::from_iter(jobs.into_iter().map(|(job, version)| self.answer_of(job, version, question.cloned())));
        stream::iter(found).buffered(AT_ONCE).filter_map(std::future::ready)
    }

    async fn answer_of(&self, job: Finished, version: Version, question: Option<Question>) -> Option<Found> {
        let Event::Asked(request) = self.public_record(job.request_record).await.event else { return None };
        let format = self.replica().format(Some(version.position));
        let plan = blocking(move || {
            let theirs = Plan::new(format.schema(), &request.statement.question).ok()?;
            let Some(question) = question else { return Some(theirs).filter(|it| !it.is_regression()) };
            Plan::new(format.schema(), &question).ok().filter(|ours| ours.opens_the_same(&theirs))
        });
        let plan = plan.await?;
        let Event::Answered(outcome) = self.public_record(job.record).await.event else { return None };
        let answer = blocking(move || finish(&plan, outcome.answer)).await.ok()?;
        Some(Found { job: job.id, version, answer })
    }
}

/// The finished jobs that the state remembers, and whose versions can be named.
fn recent(current: &Arc<Snapshot>) -> impl Iterator<Item = (Finished, Version)> {
    let jobs = current.state.jobs();
    jobs.recent().iter().filter_map(|job| Some((*job, jobs.version(job.version?)?)))
}
