//! Who answers. Like the bench, this decides whom to wait for and never what is true.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::wire::{self, Call, Probe};
use ledgerline_committee::{Bench, Committee, PublicKey};
use ledgerline_ledger::Seats;
use tokio::time::Instant;

use crate::clock::{Lags, Scope};
use crate::{Node, lock};

const PATIENCE: Duration = Duration::from_secs(2);

/// A node's own experience of the others.
pub struct Presence {
    node: Arc<Node>,
    bench: Bench,
    lags: Arc<Lags>,
    /// Since when each node has failed every probe.
    silent: Mutex<HashMap<PublicKey, Instant>>,
}

impl Presence {
    pub fn new(node: Arc<Node>, bench: Bench, lags: Arc<Lags>) -> Self {
        Self { node, bench, lags, silent: Mutex::default() }
    }

    /// The seats whose members answer. One that was named may have been mended, and needed.
    pub async fn of(self: &Arc<Self>, committee: &Committee) -> Seats {
        let answers = join_all(committee.members.iter().map(|member| self.answers(member.id, committee))).await;
        (0..committee.n()).filter(|&seat| answers[seat]).collect()
    }

    /// For how long a node has failed every probe.
    pub fn silence(&self, id: &PublicKey) -> Duration {
        lock(&self.silent).get(id).filter(|_| !self.bench.is_expected(id)).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Makes a call to a node on the roster, and waits for as long as the link lives.
    pub async fn ask<C: Call>(&self, id: &PublicKey, call: C) -> Option<C::Reply> {
        let follower = self.node.follower();
        wire::call(follower.endpoint(), follower.peer(id)?, call, Duration::MAX).await.ok()
    }

    /// Probes a node. One that was silent before is not waited for, but its answer counts for next time.
    async fn answers(self: &Arc<Self>, id: PublicKey, committee: &Committee) -> bool {
        let was_silent = lock(&self.silent).contains_key(&id) && !self.bench.is_expected(&id);
        let (presence, clock) = (self.clone(), self.lags.clock(Scope::Committees(vec![committee.clone()]), PATIENCE));
        let probe = tokio::spawn(async move {
            let answered = clock.timeout(PATIENCE, presence.ask(&id, Probe)).await.flatten().is_some();
            if answered {
                lock(&presence.silent).remove(&id);
                presence.bench.hear(&id);
            } else {
                lock(&presence.silent).entry(id).or_insert_with(Instant::now);
                presence.bench.miss(id);
            }
            answered
        });
        !was_silent && probe.await.unwrap_or(false)
    }
}
