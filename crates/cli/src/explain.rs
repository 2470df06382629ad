//! `--explain`: what a job would do, publish and cost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::OptionFuture;
use indicatif::{DecimalBytes, HumanCount, HumanDuration};
use ledgerline_client::{
    ArchiveRead, Client, Listed, Outlook, Refused, Sampled, Standing, UsesUp, explanation, named_version, spending,
};
use ledgerline_committee::PublicKey;
use ledgerline_engine::{Estimate, Job, Link, Pool, Terms};
use ledgerline_ledger::{Answer, Extent, Partition, Position, Rejection, Roster, State};
use ledgerline_query::{Plan, Question, Refusal, date_of};
use ledgerline_sharing::Digest;
use serde_json::json;

use crate::output::plain;
use crate::{Output, status};

/// What a volunteer's machine is taken to have.
const CORES_A_NODE: usize = 1;
/// How many of the latest jobs tell how fast the network really is, and how far they may move an estimate.
const PRECEDENTS: usize = 3;
const CORRECTION: [f64; 2] = [0.3, 10.0];

pub(crate) async fn explain(
    client: &Client,
    analyst: PublicKey,
    question: &Question,
    version: Option<Position>,
    output: Output,
) -> Result<(), Refused> {
    let current = client.ready().await;
    let (state, intake) = (&current.state, current.state.jobs().intake());
    let declaration =
        ledgerline_client::weigh(client.network(), client.replica().format(version), question)?.declaration;
    let named = named_version(state, question, version)?;
    let extent = intake.read(declaration, named.map_or(state.extent(), |it| it.extent));
    let widest = intake.widest(declaration, state.widest_read(), state.partitions().len());
    let fullest = state.partitions().max_by_key(|partition| partition.extent.logbooks);
    let stock = OptionFuture::from(fullest.map(|partition| status::stock(client, partition, state.roster()))).await;
    let (job, pool, estimate, unpacking) =
        estimate(client, state, question, version, extent, stock.flatten().map_or(0, |stock| stock.masks))?;
    let archive = ArchiveRead::check(&current, &job, named)?;
    let restoring = job.estimate_restoring(pool, archive.rows);
    let estimate = estimate + restoring;
    job.fits(widest.rows.min(extent.rows), widest.logbooks.min(extent.logbooks))?;
    let (lines, cost, pace) = (explanation(client.network(), job.plan()), job.cost(), pace(client, state).await);
    let (seconds, [products, masks, bytes]) = (
        estimate.seconds * pace.unwrap_or(1.0),
        [estimate.products, estimate.masks, estimate.bytes].map(|it| it as u64),
    );
    let (outlook, uses_up) =
        (Outlook::of(client.network(), &current, job.plan()), UsesUp::of(client.network(), state, job.plan()));
    let unvouched = (!state.roster().is_analyst(&analyst)).then_some(Rejection::UnknownAnalyst);
    let futile = client.check_futility(&current, job.plan()).await.err().map(|why| why.to_string());
    let [unpacking, restoring] = [unpacking, restoring].map(|it| it.seconds * pace.unwrap_or(1.0));
    let since = job.plan().first_day_saved().filter(|&day| day > job.plan().days().first);
    let (since, bound) =
        since.and_then(|day| Some((date_of(day).to_string(), job.plan().how_to_begin_on(day)?))).unzip();
    output.record(&json!({
        "event": "explained",
        "plan": lines,
        "class": job.plan().class().name(),
        "template": job.plan().template(),
        "padded_rows": extent.rows,
        "packed_rows": packed_rows(state, extent),
        "unpacking_seconds": unpacking,
        "archived_rows": archive.rows,
        "restoring_seconds": restoring,
        "allowed_in_seconds": archive.allowed_in.as_secs(),
        "rounds": cost.rounds,
        "products_per_row": cost.products_per_row,
        "products_per_logbook": cost.products_per_run,
        "comparisons": cost.comparisons,
        "products": products,
        "bytes": bytes,
        "stock": {"masks": masks},
        "wait_seconds": seconds,
        "uses_up": uses_up,
        "frame": question.trips_frame(),
        "sampled": question.frame().and_then(|frame| Sampled::of(client.network(), &current, frame)),
        "questions": outlook,
        "futile": futile,
        "vouched": unvouched.is_none(),
        "implied_saved_at": since,
    }));
    lines.iter().for_each(|line| output.say(plain(line)));
    spending(client.network(), &current, job.plan(), true).iter().for_each(|it| output.say(it));
    output.say(format!(
        "It makes {} over {} rows, with about {} products and {} of traffic. It uses {} masks; \
         what the stock lacks is made on the way.",
        if cost.rounds == 1 { "one pass".into() } else { format!("{} passes", cost.rounds) },
        HumanCount(extent.rows),
        HumanCount(products),
        DecimalBytes(bytes),
        HumanCount(masks),
    ));
    if packed_rows(state, extent) > 0 {
        output.say(format!(
            "{} of the rows are packed. Unpacking them is about {} of the wait.",
            HumanCount(packed_rows(state, extent)),
            humantime::format_duration(Duration::from_secs(unpacking.ceil() as u64)),
        ));
    }
    if archive.rows > 0 {
        output.say(format!(
            "About {} of the rows are archived, and it is charged for restoring them. That is about {} of the wait, and far less if \
             a job has read the same rows within the hour.",
            HumanCount(archive.rows),
            humantime::format_duration(Duration::from_secs(restoring.ceil() as u64)),
        ));
    }
    if !archive.allowed_in.is_zero() {
        let wait = HumanDuration(archive.allowed_in);
        output.say(format!(
            "The network's daily allowance of archived rows is spent, so it would first queue for {wait}."
        ));
    }
    output.say(format!(
        "Expect to wait about {}, {}, once it is admitted.",
        humantime::format_duration(Duration::from_secs(seconds.ceil() as u64)),
        match pace {
            Some(_) => "going by the latest jobs",
            None if is_local(client) => "if this machine is idle",
            None => "on home links of 50 Mbit/s",
        },
    ));
    if let Some(mut bound) = bound {
        bound[..1].make_ascii_uppercase();
        output.say(format!(
            "A trip's date is secret, so it reads the earlier ones too. {bound}, to read and pay for only what was saved since. \
             That leaves out no trip, unless one was saved before it began."
        ));
    }
    match futile {
        Some(why) => output.say(format!("\nIt would be refused now, since {why}.")),
        None => show_outlook(&outlook, output),
    }
    if let Some(why) = unvouched {
        output.say(format!("\nYou cannot ask it yet, since {why}. Have one vouch for: {analyst}"));
    }
    Ok(())
}

/// How many of the latest rows, which a job will `read`, are packed. The oldest are packed first.
fn packed_rows(state: &State, read: Extent) -> u64 {
    let packed: u64 = state.partitions().map(|partition| partition.packed_rows()).sum();
    packed.saturating_sub(state.extent().rows.saturating_sub(read.rows)).min(read.rows)
}

/// A job, what it runs on, all that it takes but for restoring, and the part of that which is unpacking.
fn estimate(
    client: &Client,
    state: &State,
    question: &Question,
    version: Option<Position>,
    extent: Extent,
    stock: u64,
) -> Result<(Job, Pool, Estimate, Estimate), Refusal> {
    let (format, min_drivers) = (client.replica().format(version), client.network().parameters().min_drivers as usize);
    let terms = Terms { min_drivers, rows: extent.rows, seed: Digest::default() };
    let plan = Plan::to_run(format.schema(), question, client.network().parameters().reviewers)?;
    let job = Job::new(format, plan, terms)?;
    let committee = state.partitions().next().map_or(4, |partition| partition.committee.n());
    let partitions = state.partitions().filter(|partition| partition.first_saved.is_some()).count();
    let link = if is_local(client) { Link::LOOPBACK } else { Link::HOME };
    let own = std::thread::available_parallelism().ok().filter(|_| is_local(client));
    let cores = own.map_or(CORES_A_NODE * committee * partitions.max(1), usize::from);
    let has_totals = |it: &Partition| it.summary(state.roster()).is_some_and(|it| it.has_totals(job.schema()));
    let totalled = if state.partitions().all(has_totals) && job.reads_totals() { summarised(state) } else { 0.0 };
    let pool = Pool {
        logbooks: extent.logbooks,
        partitions,
        committee,
        cores,
        link,
        stock,
        derived: having(state, &job.derived_sets(), status::derived_record),
        figured: having(state, &job.reads_figures().into_iter().collect(), status::figures_record).max(totalled),
        summarised: summarised(state),
    };
    let unpacking = job.estimate_unpacking(pool, packed_rows(state, extent));
    let near = state.guess(question, extent.rows).and_then(|guess| job.near(borsh::from_slice(&guess).ok()?));
    let estimate = near.as_ref().unwrap_or(&job).estimate(pool) + unpacking;
    Ok((job, pool, estimate, unpacking))
}

/// About what share of the saved batches have all of some derived columns, or running figures.
fn having<K: Ord>(state: &State, sets: &BTreeSet<K>, record: fn(&Partition, &Roster) -> BTreeMap<K, u64>) -> f64 {
    let having = state.partitions().filter_map(|partition| {
        let held = record(partition, state.roster());
        sets.iter().map(|set| held.get(set).copied().unwrap_or(0)).min()
    });
    let all: u64 = state.partitions().map(|partition| partition.extent.batches).sum();
    having.sum::<u64>() as f64 / all.max(1) as f64
}

/// About what share of them a summary counts.
fn summarised(state: &State) -> f64 {
    let counted: u64 = state.partitions().filter_map(|it| Some(it.summary(state.roster())?.batches.count())).sum();
    counted as f64 / state.partitions().map(|it| it.extent.batches).sum::<u64>().max(1) as f64
}

fn is_local(client: &Client) -> bool {
    client.follower().everybody().iter().all(|peer| peer.address.ip().is_loopback())
}

/// How many times longer than estimated the latest jobs took.
async fn pace(client: &Client, state: &State) -> Option<f64> {
    let took = |Listed { question, asked_ms, standing, .. }: Listed| match standing {
        Standing::Answered { version, answer: Answer::Published(_), at_ms, .. } => {
            let (job, _, estimate, _) =
                estimate(client, state, &question, Some(version), state.jobs().version(version)?.extent, 0).ok()?;
            // Nothing says what stock or derived columns it found, and those can change a wait a hundredfold.
            let cost = job.cost();
            let is_plain = cost.masks_per_row + cost.masks_per_run == 0.0 && job.derived_sets().is_empty();
            let restores = state.partitions().any(|it| it.archived_rows() > 0) && job.scans();
            (is_plain && !restores).then_some((at_ms.saturating_sub(asked_ms) as f64 / 1000.0, estimate.seconds))
        }
        _ => None,
    };
    let precedents = client.jobs(PRECEDENTS, |_| true).await.into_iter().filter_map(took);
    let (real, estimated) = precedents.reduce(|a, b| (a.0 + b.0, a.1 + b.1))?;
    Some((real / estimated).clamp(CORRECTION[0], CORRECTION[1]))
}

fn show_outlook(outlook: &[Outlook], output: Output) {
    if outlook.is_empty() {
        return;
    }
    let row = |Outlook { name, cells, likely_shown, likely_thin, .. }: &Outlook| {
        let shown = likely_shown.map(|it| it.to_string()).unwrap_or_default();
        vec![name.clone(), cells.to_string(), shown, if *likely_thin { "likely to be thin" } else { "" }.into()]
    };
    output.say("\nA guess at what it would show. The log tells only how many uploads there are, and how long. So it takes them to be \
         spread over the cities, platforms and services that the study allows. A pool that has only a few of those shows more, and one \
         that is mostly elsewhere shows less:\n");
    output.table(&["question", "cells", "shown whole", ""], &Vec::from_iter(outlook.iter().map(row)));
    for Outlook { name, advice, .. } in outlook {
        advice.iter().for_each(|line| output.say(plain(&format!("For {name:?}: {line}"))));
    }
    if outlook.iter().any(|it| it.likely_thin && it.advice.is_empty()) {
        output.say(
            "\nEach key and condition thins the questions after it. To show more, put first what matters most, use fewer \
             keys, and give all the questions the same WHERE.",
        );
    }
}
