//! Carrying an analyst's signed question or cancellation, or a driver's signed withdrawal, to the log.

use std::future::ready;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Member, PublicKey};
use ledgerline_ledger::archive::{ArchivedWithdrawal, Proof};
use ledgerline_ledger::{
    Cancellation, Entry, Exclusion, History, JobRequest, PartitionId, Rejection, Signed, Snapshot, Withdrawal,
};
use ledgerline_messages::directory::{DirectoryPart, FetchDirectory};
use serde_json::{Value, json};

use crate::Gateway;
use crate::http::Problem;
use crate::relay::PATIENCE;

/// A page that was away sends its request again, and the log may have a reason against it by now. That counts only if the log cannot
/// have taken it. If its job may have been forgotten, the reply says so: only the history could tell, and strangers get no search of that.
pub async fn ask(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let request: Signed<JobRequest> = borsh::from_slice(&body).map_err(Problem::malformed)?;
    let replica = gateway.host.follower().replica();
    let (job, settled) = (request.id(replica.network()), settle(&gateway, Entry::Job(request.clone())).await);
    let current = replica.current();
    let jobs = current.state.jobs();
    let is_known = settled.is_ok() || jobs.get(&job).is_some() || jobs.finished(&job).is_some();
    if !is_known && !jobs.may_have_forgotten(&request) {
        settled.map_err(problem)?;
    }
    Ok(Json(json!({"job": job.to_string(), "is_forgotten": !is_known})))
}

pub async fn cancel(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let cancellation: Signed<Cancellation> = borsh::from_slice(&body).map_err(Problem::malformed)?;
    match settle(&gateway, Entry::Cancel(cancellation)).await {
        Err(Rejection::NotRunning) => Ok(Json(json!({"is_forgotten": true}))),
        settled => settled.map(|()| Json(json!({}))).map_err(problem),
    }
}

/// A batch's record with its proof, which a withdrawal must carry.
pub async fn receipt(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Vec<u8>, Problem> {
    let (partition, batch): (PartitionId, u64) = borsh::from_slice(&body).map_err(Problem::malformed)?;
    let (follower, history) = (gateway.host.follower(), History::Partition(partition));
    let replica = follower.replica();
    if !replica.current().state.history(history).is_ok_and(|it| batch < it.count()) {
        return Err(Problem::unavailable("this gateway knows of no such batch"));
    }
    let against = || replica.until(|current| current.state.history(history).ok().cloned());
    let is_retired =
        |now: &Arc<Snapshot>| (batch < now.state.partition(partition).ok()?.boundary().batches()).then_some(());
    tokio::select! {
        biased;
        () = replica.until(is_retired) => Err(Problem::unavailable("that batch is retired")),
        proofs = follower.proofs(history, batch, 1, against) => borsh::to_vec(&proofs[0]).map_err(Problem::unavailable),
    }
}

/// The proof of a driver's account in the archive, which a withdrawal must carry if its first upload has been given a key.
pub async fn account(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Vec<u8>, Problem> {
    let driver: PublicKey = borsh::from_slice(&body).map_err(Problem::malformed)?;
    let current = gateway.host.follower().replica().current();
    let partition = current.state.partition_of(&driver).map_err(Problem::unavailable)?;
    let table = partition.archive().kept().next().ok_or_else(|| Problem::unavailable("nothing is archived"))?;
    let fetch = FetchDirectory { partition: partition.id, table: table.number(), part: DirectoryPart::Account(driver) };
    let ask = async |member: &Member| {
        let bytes = gateway.call(&member.id, fetch, PATIENCE).await.ok()??;
        borsh::from_slice::<Proof>(&bytes).ok()?.account(&table.directory, &driver).map(|_| bytes)
    };
    let mut answers = FuturesUnordered::from_iter(partition.committee.members.iter().map(ask)).filter_map(ready);
    answers.next().await.ok_or_else(|| Problem::unavailable("no member gave the account"))
}

pub async fn withdraw_archived(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let withdrawal: Signed<ArchivedWithdrawal> = borsh::from_slice(&body).map_err(Problem::malformed)?;
    settle(&gateway, Entry::Exclusion(Exclusion::OfArchived(withdrawal))).await.map_err(problem)?;
    Ok(Json(json!({})))
}

pub async fn withdraw(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let withdrawal: Signed<Withdrawal> = borsh::from_slice(&body).map_err(Problem::malformed)?;
    settle(&gateway, Entry::Exclusion(Exclusion::ByDriver(withdrawal))).await.map_err(problem)?;
    Ok(Json(json!({})))
}

async fn settle(gateway: &Gateway, entry: Entry) -> Result<(), Rejection> {
    let follower = gateway.host.follower();
    match follower.settle(&entry, |again| follower.post(&entry, again)).await {
        Ok(_) | Err(Rejection::Repeated) => Ok(()),
        Err(rejection) => Err(rejection),
    }
}

fn problem(rejection: Rejection) -> Problem {
    match rejection {
        Rejection::Outdated | Rejection::BeingOpened => Problem::unavailable(rejection),
        _ => Problem::refused(rejection),
    }
}
