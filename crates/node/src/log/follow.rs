//! Where a node's blocks come from: its own seat on the council, or else relays.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::age;
use ledgerline_council::Blocks;
use ledgerline_ledger::{Entry, Item, Reveal, Signed, Snapshot};
use ledgerline_net::Peer;

use crate::{Node, blocking};

/// Each relay has about this many nodes that may pick it, for each of their two upstreams.
const FAN_OUT: usize = 16;

/// A member that is catching up does not endorse snapshots older than this, which nobody is waiting for.
const WORTH_ENDORSING: Duration = Duration::from_secs(30);

/// Applies blocks for as long as they come. From relays, that is for ever.
pub async fn follow(node: &Arc<Node>, council: Option<Blocks>) {
    let take = |update| {
        let node = node.clone();
        blocking(move || node.log.take(node.replica(), update))
    };
    match council {
        Some(blocks) => sit(node, blocks).await,
        None => node.follower.run(|current| relays(node, current), take, false).await,
    }
}

/// The nodes that this one may follow. With the council first and the rest in order of joining, they are the first
/// sixteenth of those before it, or the council if that is more. So there are no cycles, and few hops.
fn relays(node: &Node, current: &Snapshot) -> Vec<Peer> {
    let roster = current.state.roster();
    let joined = roster.node(&node.id()).map(|me| me.joined);
    let mut earlier: Vec<_> =
        roster.nodes().filter(|other| Some(other.joined) < joined && !node.network().in_council(&other.id)).collect();
    earlier.sort_by_key(|other| other.joined);

    let mut relays = node.follower.council();
    let beyond_council = ((relays.len() + earlier.len()) / FAN_OUT).saturating_sub(relays.len());
    relays.extend(earlier[..beyond_council].iter().map(|other| Peer { key: other.id, address: other.contact.address }));
    relays
}

/// A council member's duties beyond voting: it endorses snapshots, keeps the time for musters, and reveals the beacon for a draw.
async fn sit(node: &Arc<Node>, mut blocks: Blocks) {
    while let Some(block) = blocks.next().await {
        let applier = node.clone();
        let due = blocking(move || applier.log.take_final(applier.replica(), block)).await;
        let current = node.replica().current();
        if age(current.tip) > WORTH_ENDORSING {
            continue;
        }
        if let Some(checkpoint) = due {
            node.offer(Item::Endorsement(Signed::new(node.network(), &node.keys.signing, checkpoint)));
        }
        if let Some(chime) = current.state.chime(node.network(), current.tip.moment) {
            node.offer(Item::Entry(Entry::Chime(chime)));
        }
        if let Some(round) = current.state.draw().awaited_round(current.tip.moment.round)
            && let Some(proof) = node.council.as_ref().and_then(|council| council.beacon(round))
        {
            node.offer(Item::Entry(Entry::Draw(Reveal { round, proof })));
        }
    }
}
