//! `ledgerline jobs` and `ledgerline cancel`

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use clap::Args;
use ledgerline_client::{Listed, Listing, Refused, Standing};
use ledgerline_ledger::{Abort, JobId, Position, Rejection, Routine, Stage};
use ledgerline_query::{NamedQuestion, Question, Refusal};
use serde_json::json;
use tokio::time::{Instant, timeout, timeout_at};

use crate::analysis::{date, kind_of, parse_job, rejoin};
use crate::home::anonymous;
use crate::output::plain;
use crate::{Failure, Options, Output};

const PATIENCE: Duration = Duration::from_secs(60);
/// How long a list waits for a committee to confirm it.
const SECURING: Duration = Duration::from_secs(2);
const AWAITED: &str = "the log could not be reached; is the network running?";
/// The steps that each job gets, to learn whether its outputs make an answer. Most need far fewer.
const GLANCE: u64 = 1 << 18;
/// How long all the others get together, so that nobody's jobs hold up the list.
const FINISHING: Duration = Duration::from_secs(2);
const UNSOLVED: &str =
    "it takes too long to work out for a list; `ledgerline result` shows its answer, or why it has none";

#[derive(Args)]
pub struct List {
    /// Only the jobs that you asked for, and how much of your budget is left
    #[arg(long)]
    mine: bool,
    /// Only the jobs that have not ended
    #[arg(long)]
    open: bool,
    /// How many, from the newest back
    #[arg(long, default_value_t = 20)]
    limit: usize,
}

#[derive(Args)]
pub struct Cancel {
    /// The job, as it was printed at admission
    #[arg(value_parser = parse_job)]
    job: JobId,
}

impl List {
    /// Needs no key but for `--mine`, so any driver can read what has been asked.
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, output) = (options.home()?, options.output());
        let me = self.mine.then(|| home.key("analyst")).transpose()?.map(|key| key.public());
        let is_mine = |analyst| me.is_none_or(|me| me == analyst);
        let client = home.client(&anonymous());
        let (mut listing, began) = (Listing::default(), Instant::now());
        let walk = async {
            let current = client.ready().await;
            let open = current.state.jobs().open().iter().filter(|job| is_mine(job.analyst)).count();
            let wanted =
                |job: &Listed| is_mine(job.analyst) && (!self.open || matches!(job.standing, Standing::Open(_)));
            client.list(if self.open { self.limit.min(open) } else { self.limit }, wanted, &mut listing).await;
            current
        };
        let walked = options.within(PATIENCE, AWAITED, walk).await;
        // That no job is open can be undone too.
        let says_nothing = listing.jobs.is_empty() && (!self.open || walked.is_err());
        let is_secured = says_nothing || timeout(SECURING, client.secure(listing.as_of)).await == Ok(true);
        let deadline = began + options.timeout.unwrap_or(PATIENCE).min(began.elapsed() + FINISHING);
        for job in &listing.jobs {
            let mut refusal = client.refusal(job, Some(GLANCE)).await;
            if matches!(refusal, Some(Refused::Planned(Refusal::TooIntricate))) && Instant::now() < deadline {
                refusal = timeout_at(deadline, client.refusal(job, None)).await.unwrap_or(refusal);
            }
            show(job, refusal, listing.as_of, is_secured, output);
        }
        if !is_secured {
            output.say("No committee has confirmed the log so far, so a decree could still undo the latest of this.");
        }
        let current = walked.map_err(|failure| match holes(&listing) {
            Some(holes) => anyhow::Error::from(failure).context(holes),
            None => failure.into(),
        })?;
        home.remember(&client);
        if listing.jobs.is_empty() {
            output.say("There are no such jobs.");
        }
        if let Some(me) = me {
            let left = current.state.jobs().accounts().left(&me, current.tip.moment.time_ms);
            output.say(format!("You have {:.1}% of your budget left. It fills up again in a day.", left * 100.0));
        }
        Ok(())
    }
}

/// What a list that ran out of time is without.
fn holes(listing: &Listing) -> Option<String> {
    let missed = listing.missed.iter().map(|volume| format!("lacks the jobs that began or ended in volume {volume}"));
    let holes = Vec::from_iter(missed.chain(listing.volume.map(|volume| format!("stops at volume {volume}"))));
    (!holes.is_empty()).then(|| format!("the list {} of the public history", holes.join(", and ")))
}

impl Cancel {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, output, job) = (options.home()?, options.output(), self.job);
        let key = home.key("analyst")?;
        let (client, unsecured) = (home.client(&key), AtomicBool::new(false));
        let cancelling = async {
            client.ready().await;
            // Its request may still be on its way, and would run if that were not settled first.
            rejoin(&client, &home, job, output).await?;
            let cancelled = client.cancel_telling(&key, job, |is| unsecured.store(is, Relaxed)).await;
            cancelled.map_err(|rejection| match rejection {
                Rejection::Repeated | Rejection::NotRunning => Failure::Refused(format!("job {job} has already ended")),
                other => Failure::Refused(other.to_string()),
            })
        };
        options.within_for_good(PATIENCE, AWAITED, &unsecured, cancelling).await??;
        output.record(&json!({"event": "cancelled", "job": job.to_string()}));
        output.say(format!("Job {job} is cancelled."));
        Ok(())
    }
}

/// The job stood so at position `as_of` of the log.
fn show(job: &Listed, refusal: Option<Refused>, as_of: Position, is_secured: bool, output: Output) {
    let (state, version, reason) = describe(&job.standing, refusal);
    let asked = date(job.asked_ms);
    let by = if job.analyst == Routine::analyst() { "routine".into() } else { format!("by {:?}", job.analyst) };
    output.record(&json!({
        "job": job.id.to_string(),
        "analyst": job.analyst.to_string(),
        "question": job.question,
        "asked": asked,
        "state": state,
        "as_of": as_of.0,
        "secured": is_secured,
        "version": version.map(|version| version.0),
        "interim": job.is_interim,
        "reason": reason,
    }));
    let version = version.map(|version| format!(" at version {version}")).unwrap_or_default();
    let purpose = if job.is_interim { ", as another job's interim answer" } else { "" };
    let reason = reason.map(|reason| format!(": {reason}")).unwrap_or_default();
    output.say(format!(
        "{}\n  {asked}, {by}: {state}{version}{purpose}{}\n  {}\n",
        job.id,
        plain(&reason),
        words(&job.question)
    ));
}

/// A question on one line, or a study on one for each of its questions.
pub(crate) fn words(question: &Question) -> String {
    match question {
        Question::Sql(text) => plain(text),
        Question::Regression { formula, filter, errors } => {
            let filter = filter.as_ref().map(|filter| format!(", where {filter}")).unwrap_or_default();
            format!("{}, with {}", plain(&format!("{formula}{filter}")), kind_of(*errors))
        }
        Question::Study(questions) | Question::Framed(questions, _) | Question::Revised(questions, _) => {
            let line = |it: &NamedQuestion| format!("\n    {}: {}", plain(&it.name), words(&it.question));
            let revision = question.revision().map(|it| it.description());
            let frame = question.trips_frame().into_iter().flat_map(|it| it.description());
            let frame = revision.into_iter().chain(frame).map(|line| format!("\n    {line}"));
            format!("A study:{}{}", String::from_iter(frame), String::from_iter(questions.iter().map(line)))
        }
    }
}

fn describe(standing: &Standing, refusal: Option<Refused>) -> (&'static str, Option<Position>, Option<String>) {
    match standing {
        Standing::Open(Stage::Held) => ("held", None, Some("it waits for review".into())),
        Standing::Open(Stage::Waiting) => ("waiting", None, Some("it waits for new trips, or for an edition".into())),
        Standing::Open(Stage::Standing) => ("standing", None, Some("`ledgerline series` shows its runs".into())),
        Standing::Aborted(_, Abort::LastRun) => ("done", None, Some("`ledgerline series` shows its runs".into())),
        Standing::Open(Stage::Queued(version)) => ("queued", Some(version.position), None),
        Standing::Open(Stage::Running { version, .. }) => ("running", Some(version.position), None),
        Standing::Answered { version, .. } => match refusal {
            None => ("done", Some(*version), None),
            Some(Refused::Planned(Refusal::TooIntricate)) => ("published", Some(*version), Some(UNSOLVED.into())),
            Some(why @ Refused::InPart(_)) => ("done", Some(*version), Some(why.to_string())),
            Some(why) => ("refused", Some(*version), Some(why.to_string())),
        },
        Standing::Aborted(version, why) => ("refused", *version, Some(why.to_string())),
        Standing::Cancelled(version) => ("cancelled", *version, None),
    }
}
