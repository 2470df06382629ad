//! Answers on earlier editions: for an analyst who waits for the next, or whose figures the latest withholds.

use std::cmp::Reverse;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, stream};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Event, Finished, JobId, Position, Record, Snapshot, Stage, Version};
use ledgerline_query::{Answer, Class, Plan, Question, Rows, Value};
use serde::Serialize;
use tokio::time::timeout;

use super::caveats::INTERIM_MARK;
use super::{Caveats, Scope, offered_version};
use crate::{Client, Replica, blocking};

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
    pub caveats: Caveats,
    /// It counts the trips that were saved by this Unix time.
    pub saved_by_ms: u64,
    /// In the waiting question's own terms.
    pub answer: Answer,
}

/// What earlier editions have shown, where an answer withholds cells.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Earlier {
    /// If every cell is withheld: the last common edition on which this question had figures, if it can still be named.
    pub last_version_with_figures: Option<u64>,
    /// If a small city's rates are withheld: the last weekly edition, if it can still be named.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub weekly_version: Option<u64>,
    /// The last row that was published for each withheld city.
    pub last_published: Vec<LastPublished>,
}

/// A row of an earlier answer to the same question.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct LastPublished {
    pub version: u64,
    pub row: Vec<Value>,
    /// The columns whose values were withheld alone.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withheld_values: Vec<usize>,
}

/// A recent job's outputs, as the answer to a question that would open the same.
struct Found {
    job: JobId,
    caveats: Caveats,
    answer: Answer,
    /// Whether the job's own answer, and so its exhibit, shows all of that.
    is_in_exhibit: bool,
}

/// Fetches a record of the public history, unless it is out of reach.
type Fetch<'a> = dyn Fn(u64) -> BoxFuture<'a, Option<Record>> + Send + Sync + 'a;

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
        let saved_by_ms = current.state.last_edition_date_ms(now)?;
        let question = &open.request.question;
        // A reprint has its edition's trips, at another position.
        let alike = recent(&current).filter(|(_, version)| version.since == last.since);
        let fetch = |record| self.public_record(record).map(Some).boxed();
        let mut logged = pin!(answers(self.replica(), &fetch, alike.collect(), question));
        while let Some(Found { job, caveats, answer, is_in_exhibit }) = logged.next().await {
            if is_in_exhibit {
                return Some(Interim { job, caveats: caveats.interim(true), saved_by_ms, answer });
            }
        }
        let analyst = analyst.filter(|_| wait.lacking > 0 || wait.due_ms > now.time_ms + IMMINENT_MS)?;
        let scope = Scope { version: Some(last.position), without_lost: open.request.without_lost };
        let request = self.request(analyst, question.clone(), scope, &INTERIM_MARK).await.ok()?;
        let job = self.send_request(request).await.ok()?;
        let answer = self.answer(job, question, drop).await.ok()?;
        Some(Interim { job, caveats: self.caveats(job, last.position).interim(true), saved_by_ms, answer })
    }

    /// Looks through recent jobs for what an answer on some version withholds.
    pub async fn earlier(&self, question: &Question, version: Position, answer: &Answer) -> Earlier {
        let fetch = |record| self.public_record(record).map(Some).boxed();
        timeout(LOOK_BACK, Earlier::find(self.replica(), &fetch, question, version, answer)).await.unwrap_or_default()
    }
}

impl Earlier {
    /// Looks through recent jobs for what an answer on some version withholds.
    pub async fn find(
        replica: &Replica,
        fetch: &Fetch<'_>,
        question: &Question,
        version: Position,
        answer: &Answer,
    ) -> Self {
        let mut earlier = Self::default();
        let Answer::Rows(rows) = answer else { return earlier };
        let current = replica.current();
        let since = current.state.jobs().version(version).and_then(|own| own.since);
        if rows.withheld == rows.withheld_unasked || since.is_none() {
            return earlier;
        }
        let (format, asked) = (replica.format(Some(version)), question.clone());
        let is_of_rates =
            blocking(move || Plan::new(format.schema(), &asked).is_ok_and(|it| *it.class() == Class::Rates)).await;
        let can_be_named = |version: &u64| current.state.exclusions().bars(Position(*version), true).is_none();
        if is_of_rates && !rows.withheld_small.is_empty() {
            earlier.weekly_version = current.state.jobs().last_weekly().map(|it| it.0).filter(can_be_named);
        }
        // A city's name tells its row from all others. No other key is sure to.
        let asked = rows.withheld.iter().filter(|it| is_of_rates && !rows.withheld_unasked.contains(it));
        let mut cities = Vec::from_iter(asked.filter(|it| matches!(it[..], [Value::Text(_)])));
        let mut wants_a_version = rows.is_all_withheld;
        let mut before = Vec::from_iter(recent(&current).filter(|(_, it)| it.position < version && it.since != since));
        before.sort_by_key(|(_, it)| Reverse(it.position));
        before.truncate(SEARCHED);
        let mut answers = pin!(answers(replica, fetch, before, question));
        while (wants_a_version || !cities.is_empty())
            && let Some(Found { caveats, answer: Answer::Rows(old), .. }) = answers.next().await
        {
            if wants_a_version && !old.is_all_withheld {
                earlier.last_version_with_figures = Some(caveats.version).filter(can_be_named);
                wants_a_version = false;
            }
            // A city that was published has superseded its earlier figures, even if HAVING or LIMIT leaves its row out.
            let published = cities.extract_if(.., |keys| !old.withheld.contains(keys));
            earlier
                .last_published
                .extend(published.filter_map(|keys| LastPublished::of(&keys[0], &old, caveats.version)));
        }
        earlier
    }
}

impl LastPublished {
    fn of(city: &Value, old: &Rows, version: u64) -> Option<Self> {
        let [(at, row)] = Vec::from_iter(old.rows.iter().enumerate().filter(|(_, row)| row.contains(city)))[..] else {
            return None;
        };
        let withheld_values = old.withheld_values.iter().filter(|it| it[0] == at).map(|it| it[1]).collect();
        Some(Self { version, row: row.clone(), withheld_values })
    }
}

/// The answers to a question from those of some jobs that opened just what it would, in their order.
fn answers(
    replica: &Replica,
    fetch: &Fetch<'_>,
    jobs: Vec<(Finished, Version)>,
    question: &Question,
) -> impl Stream<Item = Found> {
    let found =
        jobs.into_iter().map(|(job, version)| answer_of(replica, fetch, job, version.position, question.clone()));
    stream::iter(Vec::from_iter(found)).buffered(AT_ONCE).filter_map(std::future::ready)
}

async fn answer_of(
    replica: &Replica,
    fetch: &Fetch<'_>,
    job: Finished,
    version: Position,
    question: Question,
) -> Option<Found> {
    let Event::Asked(request) = fetch(job.request_record).await?.event else { return None };
    let request = Some(request.statement).filter(|it| it.declaration.is_standard())?;
    let format = replica.format(Some(version));
    let plans = blocking(move || {
        let [ours, theirs] = [question, request.question].map(|it| Plan::new(format.schema(), &it).ok());
        ours.zip(theirs).filter(|(ours, theirs)| ours.opens_the_same(theirs))
    });
    let (ours, theirs) = plans.await?;
    let Event::Answered(outcome) = fetch(job.record).await?.event else { return None };
    let caveats = Caveats::of(replica.network(), &replica.current().state, job.id, version);
    let finishing = move || {
        let answer = caveats.finish(ours.in_full(), outcome.answer.clone()).ok()?;
        let is_in_exhibit = caveats.finish(theirs, outcome.answer).is_ok_and(|own| shows_all(&own, &answer));
        Some(Found { job: job.id, caveats, answer, is_in_exhibit })
    };
    blocking(finishing).await
}

/// Whether one answer has all the rows of another to the same outputs, with their columns in any order.
fn shows_all(own: &Answer, other: &Answer) -> bool {
    let (Answer::Rows(own), Answer::Rows(other)) = (own, other) else { return true };
    other.rows.iter().all(|row| own.rows.iter().any(|own| row.iter().all(|value| own.contains(value))))
}

/// The finished jobs that the state remembers, and whose versions can be named.
fn recent(current: &Arc<Snapshot>) -> impl Iterator<Item = (Finished, Version)> {
    let jobs = current.state.jobs();
    jobs.recent().iter().filter_map(|job| Some((*job, jobs.version(job.version?)?)))
}
