//! What anybody may know of the network. Each answer is worked out once, however many ask for it.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use futures::future::join_all;
use ledgerline_client::wire::{self, Inventory, Probe};
use ledgerline_client::{age, lock};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{CertifiedBulletin, Partition};
use serde_json::{Value, json};

use crate::Gateway;
use crate::http::Problem;

/// How long a node has to answer a probe, and how long the answers are then served.
const PATIENCE: Duration = Duration::from_secs(2);
const SERVED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Remembered {
    /// With its height.
    bulletin: Mutex<Option<(u64, Bytes)>>,
    health: tokio::sync::Mutex<Option<(Instant, Value)>>,
}

pub async fn bulletin(gateway: State<Arc<Gateway>>) -> Result<Bytes, Problem> {
    let mut known = lock(&gateway.remembered.bulletin);
    if let Some(latest) = gateway.host.certified().filter(|it| known.as_ref().is_none_or(|known| known.0 < it.height)) {
        *known = CertifiedBulletin::of(&latest).map(|bulletin| (latest.height, wire::encode(&bulletin)));
    }
    known.clone().map(|(_, bytes)| bytes).ok_or_else(|| Problem::unavailable("no checkpoint has been endorsed yet"))
}

/// Each node's own word on how it is doing, or null if it gave none, and one member's word on each partition's stock.
pub async fn health(gateway: State<Arc<Gateway>>) -> Json<Value> {
    let mut known = gateway.remembered.health.lock().await;
    if let Some((_, health)) = known.as_ref().filter(|(at, _)| at.elapsed() < SERVED) {
        return Json(health.clone());
    }
    let current = gateway.host.follower().replica().current();
    let probe = async |node: PublicKey| {
        let health = gateway.call(&node, Probe, PATIENCE).await.ok();
        (node.to_string(), json!(health.map(|health| json!({"behind_ms": age(health.tip).as_millis() as u64}))))
    };
    let nodes = Value::from_iter(join_all(current.state.roster().nodes().map(|node| probe(node.id))).await);
    let count = async |partition: &Partition| {
        let member = partition.committee.members.iter().find(|member| !nodes[member.id.to_string()].is_null())?;
        let stocked = gateway.call(&member.id, Inventory(partition.id), PATIENCE).await.ok()?;
        Some((partition.id.to_string(), stocked.masks))
    };
    let stock = Value::from_iter(join_all(current.state.partitions().map(count)).await.into_iter().flatten());
    let health = json!({"nodes": nodes, "stock": stock});
    Json(known.insert((Instant::now(), health)).1.clone())
}
