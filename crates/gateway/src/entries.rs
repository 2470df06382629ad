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

pub async fn ask(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let request: Signed<JobRequest> = borsh::from_slice(&body).map_err(Problem::malformed)?;
    let job = request.id(gateway.host.follower().replica().network());
    settle(&gateway, Entry::Job(request)).await?;
    Ok(Json(json!({"job": job.to_string()})))
}

pub async fn cancel(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let cancellation: Signed<Cancellation> = borsh::from_slice(&body).map_err(Problem::malformed)?;
    settle(&gateway, Entry::Cancel(cancellation)).await?;
    Ok(Json(json!({})))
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
    settle(&gateway, Entry::Exclusion(Exclusion::OfArchived(withdrawal))).await?;
    Ok(Json(json!({})))
}

pub async fn withdraw(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let withdrawal: Signed<Withdrawal> = borsh::from_slice(&body).map_err(Problem::malformed)?;
    settle(&gateway, Entry::Exclusion(Exclusion::ByDriver(withdrawal))).await?;
    Ok(Json(json!({})))
}

async fn settle(gateway: &Gateway, entry: Entry) -> Result<(), Problem> {
    let follower = gateway.host.follower();
    match follower.settle(&entry, |again| follower.post(&entry, again)).await {
        Ok(_) | Err(Rejection::Repeated) => Ok(()),
        Err(rejection @ (Rejection::Outdated | Rejection::BeingOpened)) => Err(Problem::unavailable(rejection)),
        Err(rejection) => Err(Problem::refused(rejection)),
    }
}
