//! Carrying an analyst's signed question or cancellation, or a driver's signed withdrawal, to the log.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use ledgerline_ledger::{
    Cancellation, Entry, Exclusion, History, JobRequest, PartitionId, Rejection, Signed, Withdrawal,
};
use serde_json::{Value, json};

use crate::Gateway;
use crate::http::Problem;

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
    borsh::to_vec(&follower.proofs(history, batch, 1, against).await[0]).map_err(Problem::unavailable)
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
