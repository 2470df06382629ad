//! What a reviewer needs in order to judge a held job. All of it is public.

use std::collections::{BTreeSet, HashSet};

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{
    self as ledger, Answer, Approval, Declaration, Event, JobId, JobRequest, Network, Snapshot, Stage,
};
use ledgerline_query::{Analysis, Class, Plan, Question, Schema};
use serde::Serialize;

use super::backwards::Backwards;
use crate::{Client, Futile, Replica, blocking, held_because, spending};

/// How many similar questions a brief shows.
const SHOWN: usize = 8;

/// What a question asks and would publish, and how it would come to run on this network, a sentence a line.
pub fn explanation(network: &Network, plan: &Plan) -> Vec<String> {
    let parameters = network.parameters();
    let class = match plan.class() {
        _ if parameters.reviewers == 0 => "This network runs every question without review.".into(),
        Class::Sums(_) if parameters.version_gap == 0 => {
            "It is a standard question about sums, and needs no review.".into()
        }
        class => class.to_string(),
    };
    let enough = parameters.has_editions().then(|| {
        let whose = match plan.analysis() {
            _ if plan.revision().is_some() => "by the uploads that its study counted",
            _ if plan.frame().is_some_and(|it| it.sample.is_some()) => "by uploads that no earlier sample has had",
            Analysis::Study(_) => "who have uploaded since the last study or other approved job",
            _ => "who have uploaded since the last edition",
        };
        format!("Enough drivers means {} new ones, {whose}.", parameters.min_drivers)
    });
    plan.description().into_iter().chain(enough).chain([class]).collect()
}

/// A held job, as a reviewer should see it.
#[derive(Clone, Debug, Serialize)]
pub struct Brief {
    /// Its name.
    pub job: String,
    /// Who asked.
    pub analyst: String,
    /// In the analyst's words.
    pub question: Question,
    /// The version that it names, if any.
    pub version: Option<u64>,
    /// Why it is held.
    pub reason: Option<String>,
    /// What it asks and would publish, in plain words.
    pub description: Vec<String>,
    /// Whether its request tells the truth about its class. If not, its home will refuse it.
    pub is_truthful: bool,
    /// Why it cannot run, as may befall a question that an earlier release took, or whose meaning an added city has changed.
    /// It then has no class to tell the truth about. Or else why it is [futile](Futile).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
    /// The member groups that have signed for it.
    pub approvers: Vec<String>,
    /// How many must.
    pub needed: u32,
    /// The other questions from which it differs least: those that have run, and among them the approved ones, first.
    pub similar: Vec<Similar>,
    /// How many more are like it.
    pub more_similar: usize,
}

/// A question whose answer could perhaps be subtracted from a held one's.
#[derive(Clone, Debug, Serialize)]
pub struct Similar {
    /// The latest job that asked it.
    pub job: String,
    /// In its analyst's words.
    pub question: Question,
    /// How it differs.
    pub difference: String,
}

/// The questions that a held one is compared with.
#[derive(Clone, Default)]
pub struct Precedents {
    requests: Vec<(JobId, JobRequest)>,
    answered: HashSet<JobId>,
}

impl Precedents {
    /// Takes the next event of the public history, which is read from its end.
    pub fn note(&mut self, network: &Network, event: Event) {
        match event {
            Event::Asked(request) => self.requests.push((request.id(network), request.statement)),
            Event::Answered(outcome) if matches!(outcome.answer, Answer::Published(_)) => {
                self.answered.insert(outcome.job);
            }
            _ => {}
        }
    }

    /// The requests, each with its rank, lowest first. An analyst can multiply all but those of rank 0 at will, as decoys.
    fn ranked(self, jobs: &ledger::Jobs) -> Vec<(u8, JobId, JobRequest)> {
        let ranked = |(id, request): (JobId, JobRequest)| {
            let is_released = jobs.get(&id).is_some_and(|job| job.stage != Stage::Held);
            let is_standard = request.declaration.is_standard();
            (if is_released || self.answered.contains(&id) { is_standard.into() } else { 2 }, id, request)
        };
        let mut requests = Vec::from_iter(self.requests.into_iter().map(ranked));
        requests.sort_by_key(|request| request.0);
        requests
    }
}

impl Brief {
    /// That of a held job. Only so many of the other questions are `compared`.
    pub async fn new(
        replica: &Replica,
        current: &Snapshot,
        id: JobId,
        others: Precedents,
        compared: usize,
    ) -> Option<Self> {
        let (jobs, network) = (current.state.jobs(), replica.network());
        let job = jobs.get(&id).filter(|job| job.stage == Stage::Held)?;
        let (format, question) = (replica.format(job.request.version), job.request.question.clone());
        let others = others.ranked(jobs);
        let own = network.clone();
        let as_asked = replica.format(Some(job.reviewed_at()));
        let (plan, mut similar) = blocking(move || {
            let plan = super::as_at_home(&own, format.clone(), &question).and_then(|job| {
                Plan::check_meaning(as_asked.schema(), format.schema(), &question).map(|()| job.plan().clone())
            });
            let others = others.into_iter().filter(|(_, other, _)| *other != id);
            let similar = plan.as_ref().map(|plan| similar(format.schema(), (&question, plan), others, compared));
            let similar = similar.unwrap_or_default();
            (plan, similar)
        })
        .await;
        let (refusal, plan) = (plan.as_ref().err().map(ToString::to_string), plan.ok());
        let futile = plan.as_ref().and_then(|plan| Futile::check(network, current, plan).err());
        let refusal = refusal.or(futile.map(|why| why.to_string()));
        let approvers = job.approvers(&current.state.roster().groups().members(network));
        let uses_up = plan.as_ref().and_then(|plan| spending(network, current, plan, true));
        let description = plan.iter().flat_map(Plan::description);
        Some(Self {
            job: id.to_string(),
            analyst: job.analyst.to_string(),
            question: job.request.question.clone(),
            version: job.request.version.map(|version| version.0),
            reason: held_because(replica, current, job).await,
            description: description.chain(uses_up).collect(),
            is_truthful: plan.is_some_and(|plan| Declaration::of(&plan) == job.request.declaration),
            refusal,
            approvers: approvers.iter().map(ToString::to_string).collect(),
            needed: network.parameters().reviewers,
            more_similar: similar.drain(similar.len().min(SHOWN)..).count(),
            similar,
        })
    }

    /// Why it would have no answer, once it had been approved.
    pub fn objection(&self) -> Option<&str> {
        self.refusal.as_deref().or((!self.is_truthful).then_some("its request is false"))
    }
}

/// Templates are compared, and not the analysts' own words, so that aliases, case and spacing hide nothing.
fn similar(
    schema: &Schema,
    (question, plan): (&Question, &Plan),
    others: impl Iterator<Item = (u8, JobId, JobRequest)>,
    compared: usize,
) -> Vec<Similar> {
    let (mut seen, mut found) = (HashSet::new(), Vec::new());
    let distinct = others.filter(|(.., request)| seen.insert(request.question.clone()));
    for (rank, job, JobRequest { question: other, .. }) in distinct.take(compared) {
        let Ok(planned) = Plan::new(schema, &other) else { continue };
        let template = planned.template();
        let distance = distance(plan.template(), template);
        if distance <= 0.5 {
            let difference = if other == *question {
                "It is the same question, perhaps on another version.".into()
            } else {
                difference(plan.template(), template)
            };
            found.push((rank, distance, Similar { job: job.to_string(), question: other, difference }));
        }
    }
    found.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    found.into_iter().map(|(.., similar)| similar).collect()
}

/// From 0 to 1: the mean of how much of the smaller template's words the other lacks, and how much of all their words either does.
/// So a question is near any other that is it with conditions added.
fn distance(one: &str, other: &str) -> f64 {
    let words = |template: &'_ str| -> BTreeSet<String> {
        let words = template.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        words.filter(|word| !word.is_empty()).map(String::from).collect()
    };
    let (one, other) = (words(one), words(other));
    let lacking = |of: usize| 1.0 - one.intersection(&other).count() as f64 / of.max(1) as f64;
    (lacking(one.len().min(other.len())) + lacking(one.union(&other).count())) / 2.0
}

fn difference(own: &str, other: &str) -> String {
    let only_in = |one: &str, other: &str| {
        let lines = one.lines().filter(|line| !other.lines().any(|it| it == *line));
        Vec::from_iter(lines.map(str::trim)).join("; ")
    };
    match (only_in(own, other).as_str(), only_in(other, own).as_str()) {
        ("", "") => "It differs only in its constants.".into(),
        (own, "") => format!("It lacks: {own}"),
        ("", other) => format!("It adds: {other}"),
        (own, other) => format!("It has: {other}. In place of: {own}"),
    }
}

impl Client {
    /// Whether the public history has a group's signature for a job. The state forgets that soon after the job's end.
    pub async fn has_approval(&self, job: JobId, group: PublicKey) -> bool {
        let mut records = Backwards::new(self.follower(), &self.replica().current().state);
        while let Some((_, record)) = records.next().await {
            match record.event {
                Event::Approved(it) if (it.statement, it.signer) == (Approval(job), group) => return true,
                Event::Asked(request) if request.id(self.network()) == job => break,
                _ => {}
            }
        }
        false
    }

    /// The briefs of those of some jobs that are held. Each is compared with the latest `searched` questions.
    pub async fn briefs(&self, jobs: &[JobId], searched: usize) -> Vec<Brief> {
        let current = self.replica().current();
        let (mut records, mut asked) = (Backwards::new(self.follower(), &current.state), Precedents::default());
        while !jobs.is_empty()
            && asked.requests.len() < searched
            && let Some((_, record)) = records.next().await
        {
            asked.note(self.network(), record.event);
        }
        let mut briefs = Vec::new();
        for &job in jobs {
            let Some(mut brief) = Brief::new(self.replica(), &current, job, asked.clone(), searched).await else {
                continue;
            };
            if brief.refusal.is_none() {
                let turnout = Futile::check_turnout(self.follower(), &current, brief.question.frame()).await;
                brief.refusal = turnout.err().map(|why| why.to_string());
            }
            briefs.push(brief);
        }
        briefs
    }
}
