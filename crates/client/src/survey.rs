//! Finding the end of a log that has stopped, by asking every node.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{Network, Snapshot};
use ledgerline_net::{Endpoint, Peer};
use tokio::task::JoinSet;

use crate::wire::{self, Follow};
use crate::{Follower, Replica};

const PATIENCE: Duration = Duration::from_secs(5);

/// The highest certified state that any node showed.
pub struct Survey {
    /// That state.
    pub highest: Arc<Snapshot>,
    /// The nodes that answered. Any of the others may hold a later block.
    pub answered: HashSet<Peer>,
}

/// Asks the `hints`, and all the nodes that their answers name, again and again until none has anything new.
pub async fn survey(network: Arc<Network>, endpoint: Endpoint, hints: Vec<Peer>) -> Survey {
    let follower = Follower::new(Replica::new(network), endpoint, hints);
    loop {
        let follow = Follow { after: follower.replica().current().tip.height, starting: true };
        let (mut calls, mut answered) = (JoinSet::new(), HashSet::new());
        for peer in follower.everybody() {
            let endpoint = follower.endpoint().clone();
            calls.spawn(async move { (peer, wire::call(&endpoint, peer, follow, PATIENCE).await) });
        }
        while let Some(Ok((peer, reply))) = calls.join_next().await {
            if reply.is_ok_and(|update| follower.replica().take(update).is_ok()) {
                answered.insert(peer);
            }
        }
        let highest = follower.replica().current();
        if highest.tip.height == follow.after || crate::is_fresh(highest.tip) {
            return Survey { highest, answered };
        }
    }
}
