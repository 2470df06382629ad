//! Carrying an analyst's signed question, or a driver's signed withdrawal, to the log.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use ledgerline_ledger::{Entry, Exclusion, JobRequest, Rejection, Signed, Withdrawal};
use serde_json::{Value, json};

use crate::Gateway;
use crate::http::Problem;

pub async fn ask(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let request: Signed<JobRequest> = borsh::from_slice(&body).map_err(Problem::malformed)?;
    let job = request.id(gateway.host.follower().replica().network());
    settle(&gateway, Entry::Job(request)).await?;
    Ok(Json(json!({"job": job.to_string()})))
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
        Err(rejection) => Err(Problem::refused(rejection)),
    }
}
