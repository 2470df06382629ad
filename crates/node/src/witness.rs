//! Giving [testimony](ledgerline_messages::testimony). All that it says is public, so anybody may ask.

mod series;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledgerline_client::{
    Brief, Caveats, Earlier, Futile, Precedents, Refused, Weighed, explanation, framed, held_because, is_interim,
    named_version, offered_version, spending, weigh,
};
use ledgerline_committee::PublicKey;
use ledgerline_gateway::Lanes;
use ledgerline_intake::Intake;
use ledgerline_ledger::{
    Abort, Event, JobId, JobRequest, Outcome, Position, Record, Rejection, Snapshot, Stage, Statement, Volumes,
};
use ledgerline_messages::testimony::{Account, Matter, Selection, Testify, Testimony};
use ledgerline_messages::wire;
use ledgerline_node_core::Node;
use ledgerline_query::budget::metered;
use ledgerline_query::{Analysis, Answer, Plan, Question, Refusal, StudyFile};
use ledgerline_seat::Seating;
use ledgerline_sharing::Digest;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::{blocking, uploads};

/// How many questions are listed.
const LISTED: usize = 20;
/// How far back in the public history one call looks.
const SEARCHED: usize = 1024;
/// How long the keepers of an old volume have to hand a record over. A gateway waits a little longer.
const FETCHING: Duration = Duration::from_secs(8);
/// With how many others a held question is compared.
const COMPARED: usize = 32;

/// The steps that a stranger may have spent on solving a regression, or on filling a table in.
const FINISHING: u64 = 1 << 27;

/// One caller at a time has a question planned, the history read or an answer finished, so strangers get one core.
static TURN: Semaphore = Semaphore::const_new(1);
/// So many records are fetched for strangers at once. It is apart from the turn, which must not wait for other nodes.
static FETCHES: Semaphore = Semaphore::const_new(2);
/// One request of each gateway's at a time waits for that, and one of all the callers who are not nodes.
static CALLERS: Lanes<Option<PublicKey>> = Lanes::new(1, usize::MAX);

pub async fn testify(
    node: &Arc<Node>,
    (intake, seating): (&Intake, &Seating),
    gateway: Option<PublicKey>,
    asked: Testify,
) -> Option<Testimony> {
    if asked.matter.is_too_long() {
        return None;
    } else if let Matter::Held | Matter::Brief { .. } | Matter::Jobs(Selection { stage: Some(_), .. }) = asked.matter {
        // "None is held" is a final word too. A page that is told of no such job asks again.
        node.follower().catch_up().await;
    }
    let _place = if asked.matter.takes_turns() { CALLERS.enter(gateway).await } else { None };
    let found = match asked.matter.clone() {
        Matter::Uploads { driver, from } => uploads::account(node, intake, seating, PublicKey(driver), from).await?,
        Matter::Cost { question, heading, version } => {
            cost(node.clone(), StudyFile { heading, study: question }, version.map(Position)).await
        }
        Matter::Questions => questions(node, |_| true).await?,
        Matter::Search { text } => questions(node, |question| mentions(question, &text)).await?,
        Matter::Jobs(selection) => jobs(node, &selection).await?,
        Matter::Held => held(node),
        Matter::Standing => series::standing(node).await?,
        Matter::Series { job } => series::runs(node, JobId(Digest(job))),
        Matter::Brief { job } => brief(node, JobId(Digest(job))).await?,
        Matter::Earlier { job } => earlier(node, JobId(Digest(job))).await?,
        Matter::Job { job } => {
            // A page takes the word of 2t+1 to show that no decree can drop what they say. An answer needs no such word.
            let found = self::job(node, JobId(Digest(job))).await?;
            (found["stage"] == "done" || node.log.can_vouch_for(&node.replica().current().state).await)
                .then_some(found)?
        }
    };
    let account = Account(json!({"asked": asked, "found": found}).to_string());
    Some(Testimony { signature: node.keys().signing.sign(&account.digest(node.network())), account })
}

async fn cost(node: Arc<Node>, asked: StudyFile, version: Option<Position>) -> Value {
    // A page sends no study that is futile, so the uploads of a moment ago must be known. So must a version.
    let must_be_fresh = asked.study.is_study() || version.is_some();
    let current = if must_be_fresh { node.follower().catch_up().await } else { node.replica().current() };
    let (own, known) = (node.clone(), current.clone());
    let describe = move || {
        let (network, jobs) = (node.network(), current.state.jobs());
        let question = framed(network, &current, asked)?;
        let (named, format) = (named_version(&current.state, &question, version)?, node.replica().format(version));
        Plan::proofread(node.replica().format(None).schema(), &question)?;
        let plan = Plan::to_run(format.schema(), &question, network.parameters().reviewers)?;
        let Weighed { weight, rounds, declaration } = weigh(network, format, &question)?;
        // Members must say the same, while uploads come in.
        let lines = explanation(network, &plan).into_iter().chain(spending(network, &current, &plan, false));
        let futile = match version.is_some() && network.parameters().has_editions() && !declaration.is_standard() {
            true => Some(Rejection::NotStandard.to_string()),
            false => Futile::check(network, &current, &plan).err().map(|why| why.to_string()),
        };
        let found = json!({
            "plan": Vec::from_iter(lines), "weight": weight, "rounds": rounds, "futile": futile,
            "declaration": hex::encode(wire::encode(&declaration)), "frame": question.frame(),
            "rows": named.map(|named| jobs.intake().read(declaration, named.extent).rows),
        });
        Ok::<_, Refused>((found, question.frame()))
    };
    let turn = TURN.acquire().await;
    let (mut found, frame) = match blocking(move || (describe(), turn).0).await {
        Ok(described) => described,
        Err(refusal) => return json!({"refused": refusal.to_string()}),
    };
    if found["futile"].is_null() && frame.is_some() {
        let _place = FETCHES.acquire().await;
        found["futile"] =
            Futile::check_turnout(own.follower(), &known, frame).await.err().map(|why| why.to_string()).into();
    }
    found
}

fn mentions(question: &Question, text: &str) -> bool {
    matches!(question, Question::Sql(sql) if sql.to_lowercase().replace(char::is_whitespace, "").contains(text))
}

async fn questions(node: &Arc<Node>, wanted: impl Fn(&Question) -> bool) -> Option<Value> {
    let _turn = TURN.acquire().await;
    let end = node.replica().current().state.public().count();
    let mut found = Vec::new();
    for index in (0..end).rev().take(SEARCHED) {
        let Some(Record { event, time_ms, .. }) = recent(node, index).await else { break };
        if let Event::Asked(request) = event
            && wanted(&request.statement.question)
        {
            found.push(listed(request.id(node.network()), request.signer, time_ms, &request.statement));
        }
        if found.len() == LISTED {
            break;
        }
    }
    Some(found.into())
}

fn listed(job: JobId, analyst: PublicKey, time_ms: u64, request: &JobRequest) -> Value {
    json!({
        "job": job.to_string(), "analyst": analyst.to_string(), "time_ms": time_ms, "question": request.question,
        "named": request.version.map(|it| it.0), "interim": is_interim(request),
    })
}

/// Some of the selected jobs, the latest first, and how many earlier ones there are.
async fn jobs(node: &Arc<Node>, selection: &Selection) -> Option<Value> {
    let current = node.replica().current();
    let jobs = current.state.jobs();
    let name = |stage| match stage {
        Stage::Held => "held",
        Stage::Waiting => "waiting",
        Stage::Queued(_) | Stage::Running { .. } => "admitted",
        Stage::Standing => "standing",
    };
    let open = jobs.open().iter().filter(|job| !job.is_test);
    let mut all = Vec::from_iter(open.map(|job| (job.request_record, job.id, job.analyst, name(job.stage))));
    all.extend(jobs.all_finished().map(|job| (job.request_record, job.id, job.analyst(), "finished")));
    all.retain(|(record, _, analyst, stage)| {
        selection.before.is_none_or(|before| *record < before)
            && selection.stage.as_ref().is_none_or(|it| it == stage)
            && selection.analyst.as_ref().is_none_or(|it| *it == analyst.to_string())
    });
    all.sort_by_key(|job| Reverse(job.0));
    let earlier = all.len().saturating_sub(LISTED);
    let mut found = Vec::new();
    for (record, job, analyst, stage) in all.into_iter().take(LISTED) {
        // A job may be held for a month, and listing it must not wait for the keepers of an old volume.
        let request = match jobs.get(&job) {
            Some(open) => open.request.clone(),
            None => match anywhere(node, record).await?.event {
                Event::Asked(request) if request.id(node.network()) == job => request.statement,
                _ => continue,
            },
        };
        let mut one = listed(job, analyst, request.made_ms, &request);
        (one["stage"], one["record"]) = (stage.into(), record.into());
        one["needs_review"] = (!request.declaration.is_standard()).into();
        if let Some(finished) = jobs.finished(&job) {
            one["end"] = how_it_ended(&anywhere(node, finished.record).await?.event).into();
        }
        found.push(one);
    }
    Some(json!({"jobs": found, "earlier": earlier}))
}

fn how_it_ended(end: &Event) -> &'static str {
    match end {
        Event::Answered(Outcome { answer: ledgerline_ledger::Answer::Published(_), .. }) => "ran",
        Event::Aborted { why: Abort::LastRun, .. } => "ran",
        Event::Cancelled { .. } => "cancelled",
        _ => "refused",
    }
}

/// The oldest jobs that wait for review.
fn held(node: &Node) -> Value {
    let current = node.replica().current();
    let held = current.state.jobs().open().iter().filter(|job| job.stage == Stage::Held);
    held.take(LISTED).map(|job| json!({"job": job.id.to_string(), "question": job.request.question})).collect()
}

/// A stranger gets only the recent history searched, and a few of its questions planned.
async fn brief(node: &Arc<Node>, id: JobId) -> Option<Value> {
    let _turn = TURN.acquire().await;
    let current = node.replica().current();
    let mut others = Precedents::default();
    for index in (0..current.state.public().count()).rev().take(SEARCHED) {
        let Some(record) = recent(node, index).await else { break };
        others.note(node.network(), record.event);
    }
    Some(json!(Brief::new(node.replica(), &current, id, others, COMPARED).await))
}

async fn job(node: &Arc<Node>, id: JobId) -> Option<Value> {
    let current = node.replica().current();
    let (jobs, standing) = (current.state.jobs(), json!({"stage": "standing"}));
    if let Some(open) = jobs.get(&id) {
        return Some(match open.stage {
            Stage::Running { version, .. } => {
                json!({"stage": "running", "version": version.position.0, "rounds_done": open.milestones})
            }
            Stage::Held => {
                let _turn = TURN.acquire().await;
                json!({"stage": "held", "reason": held_because(node.replica(), &current, open).await})
            }
            Stage::Queued(_) => json!({"stage": "queued"}),
            Stage::Standing => standing,
            Stage::Waiting => {
                let wait = jobs.wait(open, node.network().parameters(), current.tip.moment.time_ms);
                let (lacking, due_ms) = wait
                    .map(|wait| (wait.lacking, wait.due_ms.saturating_sub(current.tip.moment.ahead_ms)))
                    .unwrap_or_default();
                let last = offered_version(node.network(), &current.state, open).map(|last| last.0);
                json!({"stage": "waiting", "lacking": lacking, "due_ms": due_ms, "last_version": last})
            }
        });
    } else if current.state.series(&id).is_some() {
        return Some(standing);
    }
    let recent = jobs.finished(&id).map(|finished| [finished.request_record, finished.record]);
    let Some(records) = recent.or_else(|| series::records_of_run(&current.state, id)) else {
        return Some(json!({"stage": "unknown"}));
    };
    let refused = |reason: &str| json!({"stage": "refused", "reason": reason});
    let (caveats, answer) = match ending(node, records).await? {
        Ok((_, caveats, answer)) => (caveats, answer),
        Err(Refused::Planned(Refusal::TooIntricate)) => {
            return Some(refused("it takes too long to work out for a page; `ledgerline result` shows it"));
        }
        Err(why) => return Some(refused(&why.to_string())),
    };
    let Ok(mut shown) = serde_json::to_value(&answer) else {
        return Some(refused("it has a number too long for a page; `ledgerline result` shows it"));
    };
    list_terms(&answer, &mut shown);
    let mut found = json!(caveats);
    (found["stage"], found["answer"]) = ("done".into(), shown);
    Some(found)
}

/// A job's question and answer, or why it has none, given where the public history has its request and its end.
async fn ending(node: &Arc<Node>, [asked, ended]: [u64; 2]) -> Option<Result<(Question, Caveats, Answer), Refused>> {
    let end = anywhere(node, ended).await?;
    let outcome = match end.event {
        Event::Answered(outcome) => outcome,
        Event::Aborted { why, .. } => return Some(Err(Refused::Aborted(why))),
        _ => return Some(Err(Refused::Cancelled)),
    };
    let Event::Asked(request) = anywhere(node, asked).await?.event else { return None };
    let turn = TURN.acquire().await;
    let current = node.replica().current();
    let schema = current.state.cities().schema(node.network(), outcome.version);
    let caveats = Caveats::of(node.network(), &current.state, outcome.job, outcome.version);
    let finish = move || {
        let plan = Plan::new(&schema, &request.statement.question)?;
        let caveats = caveats.interim(is_interim(&request.statement)).answered(&current.state, &plan, end.position);
        let finish = |plan| metered(FINISHING, || Ok::<_, Refusal>(caveats.finish(plan, outcome.answer.clone())))?;
        let answer = match finish(plan.clone().with_covariance()) {
            Err(Refused::Planned(Refusal::TooIntricate)) if !matches!(plan.analysis(), Analysis::Table(_)) => {
                finish(plan)
            }
            finished => finished,
        }?;
        Ok((request.statement.question, caveats, answer))
    };
    Some(blocking(move || (finish(), turn).0).await)
}

/// Gives each fit its `terms`, since the keys of an object lose their order.
fn list_terms(answer: &Answer, shown: &mut Value) {
    match answer {
        Answer::Rows(_) => {}
        Answer::Fit(fit) => shown["terms"] = fit.coef.iter().map(|(term, _)| term.as_str()).collect(),
        Answer::Study(study) => {
            for (at, named) in study.questions.iter().enumerate() {
                named.answer.iter().for_each(|own| list_terms(own, &mut shown["questions"][at]));
            }
        }
    }
}

/// A stranger gets only the recent history searched.
async fn earlier(node: &Arc<Node>, id: JobId) -> Option<Value> {
    let finished = node.replica().current().state.jobs().finished(&id).copied();
    let mut earlier = Earlier::default();
    if let Some(finished) = finished
        && let Ok((question, caveats, answer)) = ending(node, [finished.request_record, finished.record]).await?
    {
        let _turn = TURN.acquire().await;
        let fetch = |record| recent(node, record).boxed();
        earlier = Earlier::find(node.replica(), &fetch, &question, Position(caveats.version), &answer).await;
    }
    serde_json::to_value(earlier).ok()
}

/// A record of the public history, unless its volume is old, or becomes so before the disk has it.
async fn recent(node: &Arc<Node>, record: u64) -> Option<Record> {
    let (volume, index) = Volumes::locate(record);
    let is_old = |now: &Arc<Snapshot>| (record / Volumes::RECORDS < now.state.public().recent().start).then_some(None);
    tokio::select! {
        biased;
        none = node.replica().until(is_old) => none,
        record = node.record(volume, index) => Some(record),
    }
}

/// The same in any volume, unless its keepers are slow. A job may wait for a month, so its request may be in an old one.
async fn anywhere(node: &Arc<Node>, record: u64) -> Option<Record> {
    let _place = FETCHES.acquire().await;
    let (volume, index) = Volumes::locate(record);
    match recent(node, record).await {
        None => timeout(FETCHING, node.follower().records(volume, index, 1)).await.ok()?.pop(),
        found => found,
    }
}
