//! The promises of `docs/reference/promises.md`, as far as the clients' record and the log can show them.

use std::collections::HashSet;

use ledgerline_client::lock;
use ledgerline_committee::budget::{self, Use};
use ledgerline_ledger::{Derived, Position, State};
use ledgerline_query::{Answer, Trip, Value};

use super::clients::{Job, Record};
use super::nodes::Nodes;

/// How a run failed.
#[derive(Debug, thiserror::Error)]
pub enum Violation {
    #[error("job {job}, at version {version}, answered {got:?} where the receipts give {wanted:?}")]
    WrongAnswer { job: usize, version: Position, got: Vec<Vec<Value>>, wanted: Vec<Vec<Value>> },
    #[error("job {job} has version {version}, but {wanted} was asked for or already acknowledged")]
    WrongVersion { job: usize, version: Position, wanted: Position },
    #[error("the log has {logged} uploads in partition {partition}, whose drivers have {receipts} receipts")]
    WrongSize { partition: u32, logged: u64, receipts: usize },
    #[error("the disks' sharing of {0:?} does not follow from their trips")]
    WrongDerivedBatch(Derived),
    #[error("the disks have {found} trips where the receipts have {wanted}, or have others")]
    WrongDisks { found: usize, wanted: usize },
    #[error("on a sound network, a driver was told that {0}")]
    FalseReason(String),
    #[error("{0} was refused: {1}")]
    Refused(String, String),
    #[error("node {0} is honest, and was named")]
    HonestNamed(usize),
    #[error("node {0} was caught lying, or lied provably on a calm network, and was never named")]
    NotNamed(usize),
    #[error("seats were given unfairly: {0}")]
    Unfair(&'static str),
    #[error("node {0} held more memory than its budget: {1:?}")]
    Memory(usize, Vec<(Use, usize)>),
    #[error("no progress on a healed network: {0}")]
    Stuck(String),
    #[error("{0}")]
    Crashed(String),
}

/// The most bytes that an honest node has had on its books, if that is within the budget. The rest of a gigabyte is for what they leave out.
pub fn check_memory(nodes: &Nodes) -> Result<usize, Violation> {
    let peaks = Vec::from_iter(lock(&nodes.sightings).schedulers.iter().map(|(node, books)| (*node, books.peak())));
    let total = |peak: &[(Use, usize)]| peak.iter().map(|held| held.1).sum::<usize>();
    let (node, peak) = peaks.into_iter().max_by_key(|(_, peak)| total(peak)).unwrap_or_default();
    tracing::info!(node, ?peak, "the most memory that a node has counted");
    Some(total(&peak)).filter(|&most| most <= budget::TOTAL).ok_or(Violation::Memory(node, peak))
}

/// Checks a record in which everything has ended: nothing was refused, each version has all that was acknowledged before its
/// job was asked, and each answer is exactly that of the receipts up to its version.
pub fn check_record(record: &Record) -> Result<(), Violation> {
    for (index, contribution) in record.contributions.iter().enumerate() {
        if let Some((_, Err(why))) = &contribution.outcome {
            return Err(Violation::Refused(format!("contribution {index}"), why.clone()));
        }
    }
    if let Some(blame) = record.blames.first() {
        return Err(Violation::FalseReason(blame.clone()));
    }
    for (index, withdrawal) in record.withdrawals.iter().enumerate() {
        if let Some((_, Err(why))) = &withdrawal.outcome {
            return Err(Violation::Refused(format!("withdrawal {index}"), why.clone()));
        }
    }
    record.jobs.iter().enumerate().try_for_each(|(index, job)| check_job(record, index, job))
}

/// The trips that a version must have, each with its driver.
pub fn counted(record: &Record, version: Position) -> HashSet<(usize, &Trip)> {
    let is_withdrawn = |driver, saved| record.withdrawn().any(|it| it.0 == driver && (saved..=version).contains(&it.2));
    let saved = record.receipts().filter(|receipt| receipt.2 <= version && !is_withdrawn(receipt.0.driver, receipt.2));
    let saved = saved.filter(|receipt| record.lost.iter().all(|&(batch, at)| batch != receipt.2 || version < at));
    saved.flat_map(|(it, ..)| it.trips.iter().map(|trip| (it.driver, trip))).collect()
}

fn check_job(record: &Record, index: usize, job: &Job) -> Result<(), Violation> {
    let (version, answer) = match &job.outcome {
        Some((_, Ok((version, answer)))) => (*version, answer),
        Some((_, Err(why))) => return Err(Violation::Refused(format!("job {index}"), why.clone())),
        None => return Ok(()),
    };
    let told = record.receipts().map(|it| (it.1, it.2)).chain(record.withdrawn().map(|it| (it.1, it.2)));
    let acknowledged = told.filter(|it| it.0 <= job.asked).map(|it| it.1).max();
    if let Some(wanted) =
        job.named.map_or(acknowledged.filter(|&it| it > version), |it| Some(it).filter(|&it| it != version))
    {
        return Err(Violation::WrongVersion { job: index, version, wanted });
    }
    let wanted = job.query.rows(&Vec::from_iter(counted(record, version)));
    let mut got = match answer {
        Answer::Rows(table) => table.rows.clone(),
        Answer::Study(_) => unreachable!("no study is asked"),
        Answer::Fit(fit) => match &fit.coef[..] {
            [(_, Value::Fraction(slope))] => vec![vec![Value::Text(slope.to_string())]],
            _ => Vec::new(),
        },
    };
    got.sort();
    if got == wanted { Ok(()) } else { Err(Violation::WrongAnswer { job: index, version, got, wanted }) }
}

/// The nodes that the log has named, which must all be liars.
pub fn check_verdicts(nodes: &Nodes, state: &State) -> Result<Vec<usize>, Violation> {
    let named = Vec::from_iter(
        (0..nodes.all.len()).filter(|&index| state.verdicts().iter().any(|it| it.node == nodes.all[index].id)),
    );
    named
        .iter()
        .find(|&&index| nodes.all[index].lies.is_none())
        .map_or(Ok(named.clone()), |&index| Err(Violation::HonestNamed(index)))
}

/// The first partition whose sitting committee has no quorum of serving members who hold everything, if there is one.
pub fn short_of_holders(state: &State) -> Option<u32> {
    let mut partitions = state.partitions();
    let short =
        partitions.find(|it| it.holders().among(state.roster().serving(&it.committee)).count() < it.committee.quorum());
    short.map(|partition| partition.id.0)
}
