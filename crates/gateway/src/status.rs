//! What anybody may know of the network. Each answer is worked out once, however many ask for it.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use borsh::BorshDeserialize;
use futures::future::join_all;
use ledgerline_client::{
    RollCall, Upgrade, age, alarms, archive_summary, has_left, lock, may_have_fragments, notices, tallies,
};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{CertifiedBulletin, Partition, Trail};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Inventory, Probe};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::Gateway;
use crate::http::Problem;

/// How long a node has to answer a probe, and how long the answers are then served.
const PATIENCE: Duration = Duration::from_secs(2);
const SERVED: Duration = Duration::from_secs(10);
/// A snapshot is certified just after the step that endorses it, so that is looked for between steps too.
const LOOK: Duration = Duration::from_millis(50);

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

/// A trail from the caller's mark to a bulletin, and then that bulletin. It waits for the next checkpoint.
pub async fn bulletin_after(gateway: State<Arc<Gateway>>, body: Bytes) -> Result<Vec<u8>, Problem> {
    let (mark, follower) = (borsh::from_slice(&body).map_err(Problem::malformed)?, gateway.host.follower());
    let mut steps = follower.replica().subscribe();
    let (trail, step) = follower.mark(mark).await;
    // From each height on, how the trail goes on.
    let (mut end, mut height, mut legs) = (trail.follow(mark), step.reached.tip.height, Vec::new());
    let mut next = Some(step);
    loop {
        if let Some(step) = next.filter(|step| !step.marks.is_empty()) {
            let place = step.marks.iter().position(|&it| it == end).ok_or_else(missed)?;
            legs.push((height, Trail::gather(&step.marks).1.swap_remove(place)));
            end = step.reached.state.marked();
        }
        if gateway.host.certified().is_some_and(|it| (legs[0].0..=height).contains(&it.height)) {
            let certified = bulletin(gateway.clone()).await?;
            let made_at = u64::deserialize(&mut &certified[..]).map_err(Problem::unavailable)?;
            if (legs[0].0..=height).contains(&made_at) {
                let trail = legs.iter().filter(|leg| leg.0 <= made_at).fold(trail, |trail, leg| trail.then(&leg.1));
                return Ok([wire::encode(&trail), certified].concat());
            }
        }
        next = timeout(LOOK, steps.recv()).await.ok().and_then(Result::ok).filter(|it| it.reached.tip.height > height);
        match next.as_ref().map(|step| step.reached.tip.height) {
            Some(reached) if reached == height + 1 => height = reached,
            Some(_) => return Err(missed()),
            None => {}
        }
    }
}

fn missed() -> Problem {
    Problem::unavailable("this gateway has missed some blocks")
}

/// Each node's own word on how it is doing, or null if it gave none, one member's word on each partition's stock, and the alarms.
pub async fn health(gateway: State<Arc<Gateway>>) -> Json<Value> {
    let mut known = gateway.remembered.health.lock().await;
    if let Some((_, health)) = known.as_ref().filter(|(at, _)| at.elapsed() < SERVED) {
        return Json(health.clone());
    }
    let current = gateway.host.follower().replica().current();
    let (network, state) = (gateway.host.follower().replica().network(), &current.state);
    let probe = async |node: PublicKey| {
        let health = gateway.call(&node, Probe, PATIENCE).await.ok();
        let word = json!(health.map(|health| json!({"behind_ms": age(health.tip).as_millis() as u64})));
        (health.is_some() || !has_left(network, state, &node)).then(|| (node.to_string(), word))
    };
    let nodes =
        Value::from_iter(join_all(state.roster().nodes().map(|node| probe(node.id))).await.into_iter().flatten());
    let answers = |node: &PublicKey| !nodes[node.to_string()].is_null();
    let count = async |partition: &Partition| {
        let member = partition.committee.members.iter().find(|member| answers(&member.id))?;
        let stocked = gateway.call(&member.id, Inventory(partition.id), PATIENCE).await.ok()?;
        Some((partition.id.to_string(), stocked.masks))
    };
    let stock = Value::from_iter(join_all(current.state.partitions().map(count)).await.into_iter().flatten());
    let partitions = |node| json!(BTreeSet::from_iter(state.custodies_of(node).map(|(partition, ..)| partition.id.0)));
    let silent = || state.roster().nodes().map(|node| node.id).filter(|node| !answers(node));
    let (follower, answered) = (gateway.host.follower(), state.roster().nodes().map(|it| (it.id, answers(&it.id))));
    let roll = RollCall::complete(follower, &current, answered.collect(), PATIENCE);
    let (roll, tallies) = tokio::join!(roll, tallies(follower, state, PATIENCE));
    let health = json!({
        "nodes": nodes,
        "stock": stock,
        "upgrade": Upgrade::of(state),
        "alarms": alarms(network, &current, &roll, &tallies),
        "notices": notices(network, state),
        "archive": archive_summary(state, &tallies),
        "shares": Value::from_iter(silent().map(|node| (node.to_string(), partitions(node)))),
        "fragments": Value::from_iter(silent().filter(|it| may_have_fragments(state, it)).map(|it| it.to_string())),
        "emptied": Value::from_iter(roll.emptied.iter().map(PublicKey::to_string)),
    });
    Json(known.insert((Instant::now(), health)).1.clone())
}
