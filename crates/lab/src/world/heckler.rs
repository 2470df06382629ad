//! Calls that are nearly right, of every kind, from a stranger, a driver, an analyst or a node.
//!
//! Some are real calls with a few bytes changed. Others are read from noise, so no kind is left out for want of a model.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use ledgerline_client::saving::Introduce;
use ledgerline_client::wire::{self, Request};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::Enrolment;
use ledgerline_net::{Endpoint, Peer};
use ledgerline_sharing::{Prg, Seed};
use tokio::task::JoinSet;
use tokio::time::timeout;

/// Some calls wait for what never comes.
const PATIENCE: Duration = Duration::from_millis(500);
const AT_ONCE: usize = 8;
/// The real calls that are kept of each kind.
const MODELS: usize = 16;
const EDGES: [u64; 8] = [0, 1, 255, 1 << 20, i32::MAX as u64, u32::MAX as u64, 1 << 63, u64::MAX];

/// The latest calls that nodes have answered, by kind.
#[derive(Clone, Default)]
pub struct Models(BTreeMap<u8, Vec<Bytes>>);

impl Models {
    pub fn note(&mut self, call: &[u8]) {
        let Some(&kind) = call.first().filter(|_| call.len() < 1 << 16) else { return };
        let known = self.0.entry(kind).or_default();
        known.truncate(MODELS - 1);
        known.insert(0, Bytes::copy_from_slice(call));
    }

    /// A call of some kind, unless there is no such kind, or the bytes have been spoilt.
    fn forge(&self, kind: u8, coins: &mut Prg) -> Option<Bytes> {
        let models = self.0.get(&kind).filter(|_| coins.below(4) > 0);
        let mut start = models.map_or(vec![kind], |models| models[coins.below(models.len() as u64) as usize].to_vec());
        for _ in 0..coins.below(3) {
            // Most of the numbers are near one end.
            let near = 1 + coins.below(start.len().min(160) as u64) as usize;
            let at = if coins.below(2) == 0 { near } else { 1 + start.len() - near };
            let edge = number(coins).to_le_bytes().into_iter().take([1, 4, 8][coins.below(3) as usize]);
            start[at..].iter_mut().zip(edge).for_each(|(byte, edge)| *byte = edge);
        }
        Request::deserialize_reader(&mut start.chain(Noise(coins).take(1 << 16))).ok().map(|call| wire::encode(&call))
    }
}

fn number(coins: &mut Prg) -> u64 {
    if coins.below(2) == 0 { coins.below(6) } else { EDGES[coins.below(EDGES.len() as u64) as usize] }
}

/// Gives each field a small number, or one at the edge of its range.
struct Noise<'a>(&'a mut Prg);

impl Read for Noise<'_> {
    fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
        // A tag or a length that is not small spoils the whole call.
        let number = if field.len() < 8 && self.0.below(8) > 0 { self.0.below(2) } else { number(self.0) };
        field.fill(0);
        field.iter_mut().zip(number.to_le_bytes()).for_each(|(byte, it)| *byte = it);
        Ok(field.len())
    }
}

/// Makes so many calls of each kind, each to any of the nodes.
pub async fn heckle(key: SigningKey, enrolment: Option<Enrolment>, nodes: Vec<Peer>, models: Models, each: usize) {
    let (endpoint, mut coins, mut calls) = (Endpoint::client(&key), Prg::new(&Seed::fresh()), JoinSet::new());
    if let Some(enrolment) = enrolment {
        for &node in &nodes {
            _ = wire::call(&endpoint, node, Introduce(enrolment), PATIENCE).await;
        }
    }
    let mut forge = |kind| (0..100).find_map(|_| models.forge(kind, &mut coins));
    let kinds = Vec::from_iter((0..=u8::MAX).filter(|&kind| forge(kind).is_some()));
    assert!(kinds.len() >= 24 && kinds.last() == Some(&(kinds.len() as u8 - 1)), "some kind is left out: {kinds:?}");
    let forged = Vec::from_iter((0..each).flat_map(|_| &kinds).filter_map(|&kind| forge(kind)));
    for call in forged {
        let (endpoint, node) = (endpoint.clone(), nodes[coins.below(nodes.len() as u64) as usize]);
        calls.spawn(async move { drop(timeout(PATIENCE, endpoint.call(node, call)).await) });
        if calls.len() == AT_ONCE {
            calls.join_next().await;
        }
    }
    calls.join_all().await;
}
