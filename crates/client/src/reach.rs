//! Finding out whether others can reach a node, by asking them to dial it.

use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, stream};
use ledgerline_ledger::{Dialled, Reached, Signed, Statement, Vouch};
use ledgerline_net::Peer;

use crate::follower::shuffled;
use crate::{Follower, wire};

/// So many nodes are asked at most, and so many at once.
const ASKED: usize = 12;
const AT_ONCE: usize = 3;

/// Asks a node to dial the caller, and to sign if it is answered.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DialBack {
    /// Shows that the caller is a node, though it may not be on the roster yet.
    pub vouch: Signed<Vouch>,
    /// What is to be signed.
    pub dialled: Dialled,
}

impl DialBack {
    /// How long the dialling may take.
    pub const PATIENCE: Duration = Duration::from_secs(4);
}

/// What came of asking.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Reachability {
    /// Enough have reached the node.
    Reached(Reached),
    /// Most of those who were asked tried, and could not.
    Unreachable,
    /// Too few replied to tell.
    #[default]
    Unknown,
}

/// Asks nodes at random to dial `address`. The follower must have the key that the vouch is for, and a fresh state.
pub async fn check(follower: &Follower, vouch: &Signed<Vouch>, address: SocketAddr) -> Reachability {
    let (current, node) = (follower.replica().current(), vouch.statement.key);
    let dialled = Dialled { node, address, made_ms: current.tip.moment.time_ms };
    let (roster, digest) = (current.state.roster(), dialled.digest(follower.replica().network()));
    // Before the founders have joined, they are all that there is.
    let is_there = |peer: &Peer| match roster.node(&peer.key) {
        Some(_) => !roster.is_absent(&peer.key),
        None => follower.replica().network().is_founder(&peer.key),
    };
    let mut peers = shuffled(follower.everybody());
    peers.retain(|peer| peer.key != node && is_there(peer));
    peers.truncate(ASKED);

    let ask = |peer: Peer| {
        let call = DialBack { vouch: vouch.clone(), dialled };
        async move { (peer.key, wire::call(follower.endpoint(), peer, call, 2 * DialBack::PATIENCE).await) }
    };
    let (asked, mut replies) = (peers.len(), stream::iter(peers).map(ask).buffer_unordered(AT_ONCE));
    let (mut reached, mut failed) = (Reached { made_ms: dialled.made_ms, ..Reached::default() }, 0);
    while let Some((signer, reply)) = replies.next().await {
        match reply {
            Ok(Some(signature)) if signer.signed(&digest, &signature) => {
                _ = reached.signatures.insert(signer, signature)
            }
            Ok(_) => failed += 1,
            Err(_) => {}
        }
        if reached.signatures.len() == Reached::SIGNERS {
            return Reachability::Reached(reached);
        }
    }
    if 2 * failed > asked { Reachability::Unreachable } else { Reachability::Unknown }
}
