//! Whether others can reach this node, and telling them whether it can reach them.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::reach::Reachability;
use ledgerline_client::{Backoff, Follower, files, now_ms, reach};
use ledgerline_committee::{PublicKey, Signature};
use ledgerline_ledger::{Reached, Role, Signed, Statement, Vouch};
use ledgerline_messages::addresses::{DialBack, Knock};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Probe;
use ledgerline_net::Peer;
use ledgerline_node_core::{Address, Node, NodeError};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::blocking;

/// How often a node that has been reached asks again. Several tries may fail before the last signatures are too old.
const RENEWAL_MS: u64 = Reached::LIFE_MS / 5;
/// The same while the log stands still.
const SIGHTING: Duration = Duration::from_secs(30);
/// The pause after a try that has failed.
const RETRY: Backoff = Backoff::from_millis(250, 8000);

/// Keeps track of where others can reach this node.
pub(crate) async fn watch(node: Arc<Node>, vouch: Signed<Vouch>) -> Result<(), NodeError> {
    let doubt = Notify::new();
    tokio::select! {
        never = renew(&node, &vouch, &doubt) => match never {},
        never = regroup(&node, &vouch, &doubt) => match never {},
        never = heed_registrations(&node, &doubt) => match never {},
    }
}

/// A registration may have been called because this very node is missed.
async fn heed_registrations(node: &Node, doubt: &Notify) -> Infallible {
    loop {
        let before = node.caught_up().await.state.registration();
        sleep(SIGHTING).await;
        node.replica().until(|current| (current.state.registration() > before).then_some(())).await;
        doubt.notify_one();
    }
}

/// Keeps [`Node::reachability`] true while the log grows. Others' silence changes nothing, since it may be this node that is slow.
async fn renew(node: &Node, vouch: &Signed<Vouch>, doubt: &Notify) -> Infallible {
    let mut failures = 0;
    loop {
        let due_ms = node.caught_up().await.tip.moment.time_ms + RENEWAL_MS;
        let found = match configured(node).await {
            Some(address) => reach::check(node.follower(), vouch, address).await,
            None => Reachability::Unknown,
        };
        failures = if matches!(found, Reachability::Reached(..)) { 0 } else { failures + 1 };
        if matches!(found, Reachability::Unreachable(_)) && *node.reachability.borrow() != found {
            let address = &node.config.address;
            tracing::error!(%address, "other nodes cannot reach this node, so it gets no seats; check the router");
        }
        if found != Reachability::Unknown {
            node.reachability.send_replace(found);
        }
        // The signatures age by the log's clock, which can leap past this machine's timers.
        tokio::select! {
            biased;
            () = doubt.notified() => {}
            () = node.replica().until(|now| (now.tip.moment.time_ms >= due_ms).then_some(())) => {}
            () = sleep(RETRY.after(failures.max(1) - 1)), if failures > 0 => {}
        }
    }
}

/// While the log stands still, or seems to, tells others where this node is and learns where they are.
async fn regroup(node: &Node, vouch: &Signed<Vouch>, doubt: &Notify) -> Infallible {
    let (follower, mut due, mut noted) = (node.follower(), Instant::now(), Vec::new());
    loop {
        follower.await_standstill().await;
        let witnesses = follower.ask_around(Follower::FEW).await;
        if due <= Instant::now() {
            let sighted = sight(node, vouch, &witnesses).await;
            if !matches!(*node.reachability.borrow(), Reachability::Reached(at, _) if Some(at) == sighted) {
                doubt.notify_one();
            }
            if let Some(address) = sighted {
                follower.give_notice(&node.keys().signing, address);
                due = Instant::now() + SIGHTING;
            }
        }
        let moved = follower.moved();
        if moved != noted && !moved.is_empty() {
            noted.clone_from(&moved);
            note_moves(node, moved).await;
        }
    }
}

/// A few witnesses can confirm the address that this node is known by, or its volunteer's. For another it asks as many as it can find, since they may lie.
async fn sight(node: &Node, vouch: &Signed<Vouch>, few: &[Peer]) -> Option<SocketAddr> {
    let (follower, address) = (node.follower(), configured(node).await?);
    let sighted = reach::sight(follower, vouch, address, few).await?;
    if sighted == address || follower.locate(&node.id())?.address == sighted {
        return Some(sighted);
    }
    reach::sight(follower, vouch, address, &follower.ask_around(reach::ASKED).await).await
}

/// Adds to the hints on disk. Or nodes that moved and restarted in turn would in the end know nobody.
async fn note_moves(node: &Node, mut moved: Vec<Peer>) {
    let path = node.folder().hints();
    moved.retain(|peer| peer.key != node.id());
    let write = move || {
        let mut hints = files::read_hints(&path);
        hints.retain(|hint| moved.iter().all(|peer| peer.key != hint.key));
        files::write_hints(&path, &[hints, moved].concat())
    };
    if let Err(error) = blocking(write).await {
        tracing::warn!(%error, "cannot note where other nodes have moved");
    }
}

/// A name is looked up each time. While that fails, the roster's address stands in for it.
async fn configured(node: &Node) -> Option<SocketAddr> {
    let configured = match node.config.address.clone() {
        Address::Ip(address) => Some(address),
        name => blocking(move || name.resolve()).await.inspect_err(|error| tracing::warn!(%error)).ok(),
    };
    configured.or_else(|| Some(node.follower().peer(&node.id())?.address))
}

/// Connects to a caller's port. It goes by the roster's address alone, where others have signed that the caller is.
pub(crate) async fn knock(node: &Node, from: PublicKey, Knock(port): Knock) -> Option<bool> {
    let listed = node.replica().current().state.roster().node(&from)?.contact.address;
    (node.follower().peer(&from)?.address == listed).then_some(())?;
    Some(matches!(timeout(DialBack::PATIENCE, TcpStream::connect((listed.ip(), port))).await, Ok(Ok(_))))
}

/// Dials a caller where it says, or else says where it has called from.
pub(crate) async fn dial_back(node: &Node, from: PublicKey, call: DialBack) -> Result<Signature, Option<IpAddr>> {
    let source = node.follower().endpoint().source_of(&from).map(|ip| ip.to_canonical());
    dial(node, from, call).await.ok_or(source)
}

/// Only a node may ask, and only about itself, or anybody could aim the roster at any address.
async fn dial(node: &Node, from: PublicKey, DialBack { vouch, dialled }: DialBack) -> Option<Signature> {
    let (network, current) = (node.network(), node.replica().current());
    let groups = current.state.roster().groups();
    let is_timely = dialled.made_ms <= (now_ms() + current.tip.moment.ahead_ms).saturating_add(Reached::LIFE_MS);
    (dialled.node == from && is_timely && groups.knows(network, &vouch.signer)).then_some(())?;
    vouch.is_for(network, from, Role::Node).ok()?;
    let peer = Peer { key: from, address: dialled.address };
    wire::call(node.follower().endpoint(), peer, Probe, DialBack::PATIENCE).await.ok()?;
    Some(node.keys().signing.sign(&dialled.digest(network)))
}
