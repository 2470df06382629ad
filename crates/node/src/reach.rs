//! Whether others can reach this node, and telling them whether it can reach them.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::Backoff;
use ledgerline_client::now_ms;
use ledgerline_client::reach::{self, DialBack, Reachability};
use ledgerline_client::wire::{self, Probe};
use ledgerline_committee::{PublicKey, Signature};
use ledgerline_ledger::{Reached, Role, Signed, Statement, Vouch};
use ledgerline_net::Peer;
use tokio::time::sleep;

use crate::{Address, Node, NodeError, blocking};

/// How often a node that has been reached asks again. Several tries may fail before the last signatures are too old.
const RENEWAL: Duration = Duration::from_millis(Reached::LIFE_MS / 5);
/// The pause after a try that has failed.
const RETRY: Backoff = Backoff::from_millis(250, 8000);

/// Keeps [`Node::reachability`] true. Others' silence changes nothing, since it may be this node that is slow.
pub(crate) async fn watch(node: Arc<Node>, vouch: Signed<Vouch>) -> Result<(), NodeError> {
    let mut failures = 0;
    loop {
        node.caught_up().await;
        let found = search(&node, &vouch).await;
        failures = if matches!(found, Reachability::Reached(..)) { 0 } else { failures + 1 };
        if matches!(found, Reachability::Unreachable(_)) && *node.reachability.borrow() != found {
            let address = &node.config.address;
            tracing::error!(%address, "other nodes cannot reach this node, so it gets no seats; check the router");
        }
        if found != Reachability::Unknown {
            node.reachability.send_replace(found);
        }
        sleep(if failures == 0 { RENEWAL } else { RETRY.after(failures - 1) }).await;
    }
}

/// A name is looked up each time. While that fails, the roster's address stands in for it.
async fn search(node: &Node, vouch: &Signed<Vouch>) -> Reachability {
    let configured = match node.config.address.clone() {
        Address::Ip(address) => Some(address),
        name => blocking(move || name.resolve()).await.inspect_err(|error| tracing::warn!(%error)).ok(),
    };
    let Some(address) = configured.or_else(|| Some(node.follower.peer(&node.id())?.address)) else {
        return Reachability::Unknown;
    };
    reach::check(&node.follower, vouch, address).await
}

/// Dials a caller where it says, or else says where it has called from.
pub(crate) async fn dial_back(node: &Node, from: PublicKey, call: DialBack) -> Result<Signature, Option<IpAddr>> {
    let source = node.follower.endpoint().source_of(&from).map(|ip| ip.to_canonical());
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
    wire::call(node.follower.endpoint(), peer, Probe, DialBack::PATIENCE).await.ok()?;
    Some(node.keys.signing.sign(&dialled.digest(network)))
}
