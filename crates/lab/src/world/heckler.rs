//! Calls that are nearly right, of every kind, from a stranger, a driver, an analyst or a node.
//!
//! Some are real calls with a few fields changed. Others are read from noise, so no kind is left out for want of a model.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::lock;
use ledgerline_committee::SigningKey;
use ledgerline_ledger::Enrolment;
use ledgerline_messages::saving::Introduce;
use ledgerline_messages::wire;
use ledgerline_net::{Endpoint, Peer};
use ledgerline_sharing::{Prg, Seed};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::tap::Sightings;

/// Some calls wait for what never comes.
const PATIENCE: Duration = Duration::from_millis(500);
const AT_ONCE: usize = 8;

/// Makes so many calls of each kind, each to any of the nodes.
pub async fn heckle(
    key: SigningKey,
    enrolment: Option<Enrolment>,
    nodes: Vec<Peer>,
    seen: Arc<Mutex<Sightings>>,
    each: usize,
) {
    let (endpoint, mut coins, mut calls) = (Endpoint::client(&key), Prg::new(&Seed::fresh()), JoinSet::new());
    if let Some(enrolment) = enrolment {
        for &node in &nodes {
            _ = wire::call(&endpoint, node, Introduce(enrolment), PATIENCE).await;
        }
    }
    let forge = |kind, coins: &mut Prg| (0..100).find_map(|_| lock(&seen).calls.forge(kind, coins));
    let kinds = Vec::from_iter((0..=u8::MAX).filter(|&kind| forge(kind, &mut coins).is_some()));
    assert!(kinds.len() >= 24 && kinds.last() == Some(&(kinds.len() as u8 - 1)), "some kind is left out: {kinds:?}");
    for kind in kinds.repeat(each) {
        let Some(call) = forge(kind, &mut coins) else { continue };
        let (endpoint, node) = (endpoint.clone(), nodes[coins.below(nodes.len() as u64) as usize]);
        calls.spawn(async move { drop(timeout(PATIENCE, endpoint.call(node, call)).await) });
        if calls.len() == AT_ONCE {
            calls.join_next().await;
        }
    }
    calls.join_all().await;
}
