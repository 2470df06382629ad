//! Finding out whether others can reach a node, by asking them to dial it.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, stream};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Dialled, Reached, Signed, Statement, Vouch};
use ledgerline_net::Peer;

use crate::follower::shuffled;
use crate::{Follower, wire};

/// So many of the nodes that are present are asked at most, and so many at once.
const ASKED: usize = 12;
const AT_ONCE: usize = 3;

/// Asks a node to dial the caller, and to sign if it is answered. Otherwise it says where the call came from.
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
    /// Enough have reached the node there.
    Reached(SocketAddr, Reached),
    /// Most of those who were asked tried, and could not. They may agree on where its calls come from.
    Unreachable(Option<IpAddr>),
    /// Too few replied to tell.
    #[default]
    Unknown,
}

/// Asks nodes at random to dial `address`, and failing that its port where this node's calls come from, since a home's address may
/// change. The follower must have the key that the vouch is for, and a fresh state.
pub async fn check(follower: &Follower, vouch: &Signed<Vouch>, address: SocketAddr) -> Reachability {
    match check_at(follower, vouch, address).await {
        Reachability::Unreachable(Some(source)) if source != address.ip() => {
            check_at(follower, vouch, SocketAddr::new(source, address.port())).await
        }
        found => found,
    }
}

async fn check_at(follower: &Follower, vouch: &Signed<Vouch>, address: SocketAddr) -> Reachability {
    let (current, node) = (follower.replica().current(), vouch.statement.key);
    let dialled = Dialled { node, address, made_ms: current.tip.moment.time_ms };
    let (roster, digest) = (current.state.roster(), dialled.digest(follower.replica().network()));
    let may_sign = |key: &PublicKey| roster.node(key).is_some() || follower.replica().network().is_founder(key);
    let mut peers = shuffled(follower.everybody());
    peers.retain(|peer| peer.key != node && may_sign(&peer.key));
    let [present, absent] = Reached::whom_to_ask(roster, &Vec::from_iter(peers.iter().map(|peer| peer.key)), ASKED);
    let peer = |key: &PublicKey| peers.iter().find(|peer| peer.key == *key).copied();
    let peers = Vec::from_iter(present.iter().chain(&absent).filter_map(peer));

    let ask = |peer: Peer| {
        let call = DialBack { vouch: vouch.clone(), dialled };
        async move { (peer.key, wire::call(follower.endpoint(), peer, call, 2 * DialBack::PATIENCE).await) }
    };
    let mut replies = stream::iter(peers).map(ask).buffer_unordered(AT_ONCE);
    let (mut reached, mut failed) = (Reached { made_ms: dialled.made_ms, ..Reached::default() }, Vec::new());
    while let Some((signer, reply)) = replies.next().await {
        match reply {
            Ok(Ok(signature)) if signer.signed(&digest, &signature) => _ = reached.signatures.insert(signer, signature),
            Ok(reply) if present.contains(&signer) => failed.push(reply.err().flatten()),
            _ => {}
        }
        if reached.signatures.len() == Reached::SIGNERS {
            return Reachability::Reached(address, reached);
        }
    }
    let is_agreed = |source: &&Option<IpAddr>| 2 * failed.iter().filter(|it| it == source).count() > present.len();
    if 2 * failed.len() > present.len() {
        Reachability::Unreachable(failed.iter().find(is_agreed).copied().flatten())
    } else {
        Reachability::Unknown
    }
}
