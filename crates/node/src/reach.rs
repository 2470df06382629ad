//! Whether others can reach this node, and telling them whether it can reach them.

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

use crate::{Node, NodeError};

/// How often a node that has been reached asks again. Several tries may fail before the last signatures are too old.
const RENEWAL: Duration = Duration::from_millis(Reached::LIFE_MS / 5);
/// The pause after a try that has failed.
const RETRY: Backoff = Backoff::from_millis(250, 8000);

/// Keeps [`Node::reachability`] true. Others' silence changes nothing, since it may be this node that is slow.
pub(crate) async fn watch(node: Arc<Node>, vouch: Signed<Vouch>) -> Result<(), NodeError> {
    let (address, mut failures) = (node.config.address, 0);
    loop {
        node.caught_up().await;
        let found = reach::check(&node.follower, &vouch, address).await;
        failures = if matches!(found, Reachability::Reached(_)) { 0 } else { failures + 1 };
        if found == Reachability::Unreachable && *node.reachability.borrow() != found {
            tracing::error!(%address, "other nodes cannot reach this node, so it gets no seats; check the router");
        }
        if found != Reachability::Unknown {
            node.reachability.send_replace(found);
        }
        sleep(if failures == 0 { RENEWAL } else { RETRY.after(failures - 1) }).await;
    }
}

/// Dials a caller where it says. Only a node may ask, and only about itself, or anybody could aim the roster at any address.
pub(crate) async fn dial_back(
    node: &Node,
    from: PublicKey,
    DialBack { vouch, dialled }: DialBack,
) -> Option<Signature> {
    let (network, current) = (node.network(), node.replica().current());
    let groups = current.state.roster().groups();
    let is_timely = dialled.made_ms <= (now_ms() + current.tip.moment.ahead_ms).saturating_add(Reached::LIFE_MS);
    (dialled.node == from && is_timely && groups.knows(network, &vouch.signer)).then_some(())?;
    vouch.is_for(network, from, Role::Node).ok()?;
    let peer = Peer { key: from, address: dialled.address };
    wire::call(node.follower.endpoint(), peer, Probe, DialBack::PATIENCE).await.ok()?;
    Some(node.keys.signing.sign(&dialled.digest(network)))
}
