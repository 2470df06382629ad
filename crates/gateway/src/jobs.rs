//! Carrying an analyst's signed question to the log.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use ledgerline_ledger::{Entry, JobRequest, Rejection, Signed};
use serde_json::{Value, json};

use crate::Gateway;
use crate::http::Problem;

pub async fn ask(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let request: Signed<JobRequest> = borsh::from_slice(&body).map_err(Problem::malformed)?;
    let follower = gateway.host.follower();
    let (job, entry) = (request.id(follower.replica().network()), Entry::Job(request));
    match follower.settle(&entry, |again| follower.post(&entry, again)).await {
        Ok(_) | Err(Rejection::Repeated) => Ok(Json(json!({"job": job.to_string()}))),
        Err(rejection) => Err(Problem::refused(rejection)),
    }
}
