//! An analyst's calls.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use ledgerline_client::blocking;
use ledgerline_engine::{Job, Terms};
use ledgerline_ledger::{Entry, JobRequest, Network, Rejection, Signed};
use ledgerline_query::{Format, Plan, Question, Refusal};
use ledgerline_sharing::Digest;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use crate::Gateway;
use crate::http::{Problem, parse};

/// Anybody may have a question planned, and gets one core at most for it.
static PLANNER: Semaphore = Semaphore::const_new(1);

pub async fn ask(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let request: Signed<JobRequest> = borsh::from_slice(&body).map_err(Problem::malformed)?;
    let follower = gateway.host.follower();
    let (job, entry) = (request.id(follower.replica().network()), Entry::Job(request));
    match follower.settle(&entry, |again| follower.post(&entry, again)).await {
        Ok(_) | Err(Rejection::Repeated) => Ok(Json(json!({"job": job.to_string()}))),
        Err(rejection) => Err(Problem::refused(rejection)),
    }
}

pub async fn explain(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Json<Value>, Problem> {
    let (question, replica) = (parse(&body)?, gateway.host.follower().replica());
    let (network, rows) = (replica.network().clone(), replica.current().state.extent().rows);
    let turn = PLANNER.acquire().await;
    blocking(move || (cost(&network, &question, rows), turn).0).await.map(Json).map_err(Problem::refused)
}

fn cost(network: &Network, question: &Question, rows: u64) -> Result<Value, Refusal> {
    let (schema, min_drivers) = (&network.charter().schema, network.parameters().min_drivers as usize);
    let terms = Terms { min_drivers, rows, seed: Digest::default() };
    let job = Job::new(Arc::new(Format::new(schema)), Plan::new(schema, question)?, terms)?;
    let (plan, cost) = (job.plan().explain(), job.cost());
    Ok(json!({"plan": plan, "padded_rows": rows, "rounds": cost.rounds, "products_per_row": cost.products_per_row}))
}
