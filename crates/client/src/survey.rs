//! Finding the end of a log that has stopped, by asking every node, and having them pledge that it is the end.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{Decreed, Network, Pledge, Snapshot, State, Statement};
use ledgerline_net::{Endpoint, Peer};
use tokio::task::JoinSet;

use crate::wire::{self, Follow, Summon};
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
    let follower = Arc::new(Follower::new(Replica::new(network), endpoint, hints));
    loop {
        let follow = Follow::beyond(&follower.replica().current(), true);
        let (mut calls, mut answered) = (JoinSet::new(), HashSet::new());
        for peer in follower.everybody() {
            let follower = follower.clone();
            calls.spawn(async move { (peer, follower.ask(peer, follow, PATIENCE).await) });
        }
        while let Some(Ok((peer, reply))) = calls.join_next().await {
            if reply.is_ok_and(|update| follower.replica().take(update).is_ok()) {
                answered.insert(peer);
            }
        }
        let highest = follower.replica().current();
        if (highest.state.era(), highest.tip.height) == (follow.era, follow.after) || crate::is_fresh(highest.tip) {
            return Survey { highest, answered };
        }
    }
}

/// Asks every node that has not yet pledged itself to a decree, which a majority of the groups has signed, to do so.
pub async fn gather_pledges(network: &Network, endpoint: Endpoint, from: &State, decreed: &mut Decreed) {
    let (summon, mut calls) =
        (Summon { decree: decreed.decree.clone(), signatures: decreed.signatures.clone() }, JoinSet::new());
    for node in from.roster().nodes().filter(|node| !decreed.pledges.contains_key(&node.id)) {
        let (endpoint, summon, peer) =
            (endpoint.clone(), summon.clone(), Peer { key: node.id, address: node.contact.address });
        calls.spawn(async move { Some((peer.key, wire::call(&endpoint, peer, summon, PATIENCE).await.ok()??)) });
    }
    let digest = Pledge(&summon.decree).digest(network);
    decreed
        .pledges
        .extend(calls.join_all().await.into_iter().flatten().filter(|(id, pledge)| id.signed(&digest, pledge)));
}
