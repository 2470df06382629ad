//! Finding a node that answers, among many that may be silent.

use std::collections::HashSet;
use std::time::Duration;

use ledgerline_messages::wire;
use ledgerline_messages::wire::{NoReply, Probe};
use ledgerline_net::{Endpoint, Peer};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// How long one node is waited for before the next is called too.
const HEAD_START: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(30);

/// Probes that are under way. They outlast a search, so one who is quick to answer cannot keep a slower from its turn.
#[derive(Default)]
pub(super) struct Search {
    probes: JoinSet<(Peer, bool)>,
    called: HashSet<Peer>,
    /// What is left of the last round.
    uncalled: Vec<Peer>,
}

impl Search {
    /// The first node to answer, of those in round after round that are free.
    pub async fn find(
        &mut self,
        endpoint: &Endpoint,
        mut next_round: impl FnMut() -> Vec<Peer>,
        is_free: impl Fn(Peer) -> bool,
    ) -> Peer {
        let mut due = Instant::now();
        loop {
            tokio::select! {
                biased;
                Some(Ok((peer, has_answered))) = self.probes.join_next() => {
                    self.called.remove(&peer);
                    if has_answered {
                        return peer;
                    }
                }
                () = sleep_until(due) => {
                    due = Instant::now() + HEAD_START;
                    if self.uncalled.is_empty() {
                        self.uncalled = next_round();
                    }
                    if let Some(peer) = self.uncalled.pop().filter(|&peer| is_free(peer) && self.called.insert(peer)) {
                        self.probes.spawn(probe(endpoint.clone(), peer));
                    }
                }
            }
        }
    }
}

async fn probe(endpoint: Endpoint, peer: Peer) -> (Peer, bool) {
    (peer, matches!(wire::call(&endpoint, peer, Probe, PATIENCE).await, Ok(_) | Err(NoReply::Malformed)))
}
