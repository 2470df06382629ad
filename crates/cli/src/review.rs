//! `ledgerline review`, and a member group's `approve`

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use clap::Args;
use ledgerline_client::{Brief, Standing};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Approval, Entry, JobId, Rejection, Signed, Stage};
use serde_json::json;

use crate::analysis::parse_job;
use crate::home::anonymous;
use crate::jobs::words;
use crate::output::plain;
use crate::poster::Poster;
use crate::{Failure, Options, Output};

const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Args)]
pub struct Show {
    /// A held job [default: all that wait for review, oldest first]
    #[arg(value_parser = parse_job)]
    job: Option<JobId>,
    /// How many of the latest questions to compare with
    #[arg(long, default_value_t = 10_000)]
    search: usize,
}

impl Show {
    /// Needs no key, so any driver can see what is up for review.
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, output) = (options.home()?, options.output());
        let client = home.client(&anonymous());
        let reading = async {
            let current = client.catch_up().await;
            let waiting = current.state.jobs().open().iter().filter(|job| job.stage == Stage::Held);
            let jobs = self.job.map_or_else(|| waiting.map(|job| job.id).collect(), |job| vec![job]);
            client.briefs(&jobs, self.search).await
        };
        let briefs = options.within(PATIENCE, "the log could not be read; is the network running?", reading).await?;
        home.remember(&client);
        match (self.job, &briefs[..]) {
            (Some(job), []) => return Err(not_held(job).into()),
            (None, []) => output.say("No question waits for review."),
            _ => briefs.iter().for_each(|brief| show(brief, output)),
        }
        Ok(())
    }
}

fn show(brief: &Brief, output: Output) {
    let Brief { job, analyst, needed, .. } = brief;
    let item = |line: &str| output.say(format!("  {}", plain(line)));
    output.record(&json!(brief));
    output.say(format!("Job {job}\nAsked by {analyst}:\n  {}", words(&brief.question)));
    brief.version.iter().for_each(|version| output.say(format!("It names version {version}.")));
    brief.reason.iter().for_each(|reason| output.say(format!("It is held: {}.", plain(reason))));
    if let Some(why) = brief.objection() {
        return output.say(format!("Do not approve it. It would be refused: {}.\n", plain(why)));
    }
    output.say("\nWhat it asks, and would publish for good:");
    brief.description.iter().for_each(|line| item(line));
    output.say(match brief.similar.len() {
        0 => "\nNo other question that was searched is much like it.",
        _ => "\nQuestions from which it differs little. Could two answers differ by a few drivers' trips?",
    });
    for similar in &brief.similar {
        output.say(format!(
            "  {}\n    {}\n    Job {}",
            words(&similar.question),
            plain(&similar.difference),
            similar.job
        ));
    }
    if brief.more_similar > 0 {
        item(&format!("And {} more.", brief.more_similar));
    }
    output.say(format!("\nApprovals: {} of {needed}.", brief.approvers.len()));
    output.say(format!("To add yours: ledgerline group --key FILE approve {job}\n"));
}

fn not_held(job: JobId) -> Failure {
    Failure::BadInput(format!("{job} is not a held job; `ledgerline review` lists those"))
}

pub(crate) async fn approve(
    poster: &Poster,
    group: &SigningKey,
    job: JobId,
    output: Output,
) -> Result<String, Failure> {
    let client = &poster.client;
    if !client.hear_of(job).await && !client.has_approval(job, group.public()).await {
        return Err(not_held(job));
    }
    // It would be admitted, and use up the drivers who are new, before its home refused it.
    if let Some(why) = client.briefs(&[job], 0).await.first().and_then(Brief::objection) {
        return Err(Failure::Refused(format!("the job cannot run, so nothing was signed: {why}")));
    }
    // A client that was away may have missed the block that took it, and the log may have a reason against it by now.
    if let Err(refusal) = poster.post(&Entry::Approval(Signed::new(client.network(), group, Approval(job)))).await
        && !client.has_approval(job, group.public()).await
    {
        return Err(refusal);
    }

    let standing = client.job(job).await.map(|it| it.standing);
    let (current, needed) = (client.replica().current(), client.network().parameters().reviewers as usize);
    let (jobs, groups) = (current.state.jobs(), current.state.roster().groups().members(client.network()));
    if matches!(standing, Some(Standing::Cancelled(None) | Standing::Aborted(None, _)))
        && current.state.series(&job).is_none()
    {
        return Err(Failure::Refused(format!("the job has ended without running; `ledgerline result {job}` says why")));
    }
    let held = jobs.get(&job).filter(|job| job.stage == Stage::Held);
    let signatures = held.map_or(needed, |job| job.approvers(&groups).len());
    output.record(&json!({"job": job.to_string(), "signatures": signatures, "needed": needed, "held": held.is_some()}));
    Ok(match held {
        Some(_) => format!("Signatures: {signatures}, of the {needed} that are needed."),
        None => "The job needs no more signatures.".into(),
    })
}

pub(crate) async fn stop(poster: &Poster, group: &SigningKey, job: JobId) -> Result<String, Failure> {
    let client = &poster.client;
    client.ready().await;
    if client.catch_up().await.state.series(&job).is_none() {
        return Err(Failure::BadInput(format!("{job} is no standing study that has been approved")));
    }
    match client.cancel_telling(group, job, |is| poster.unsecured.store(is, Relaxed)).await {
        Ok(()) => Ok("It is stopped, and no further run will begin.".into()),
        Err(Rejection::Repeated | Rejection::NotRunning) => Ok("It has ended already, so this changed nothing.".into()),
        Err(Rejection::NotTheAnalyst) => Err(Failure::Refused("only a group that signed for it may stop it".into())),
        Err(other) => Err(Failure::Refused(other.to_string())),
    }
}
