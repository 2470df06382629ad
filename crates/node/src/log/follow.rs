//! Where a node's blocks come from: its own seat on the council, or else relays.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::age;
use ledgerline_council::Blocks;
use ledgerline_ledger::{Entry, History, Item, Reveal, Signed, Snapshot};
use ledgerline_net::Peer;

use crate::{Node, NodeError, blocking};

/// Each relay has about this many nodes that may pick it, for each of their two upstreams.
const FAN_OUT: usize = 16;

/// A member that is catching up does not endorse snapshots older than this, which nobody is waiting for.
const WORTH_ENDORSING: Duration = Duration::from_secs(30);

/// How many records are asked for at once.
const PAGE: u32 = 1024;

/// Applies blocks for as long as they come.
pub async fn follow(node: Arc<Node>, council: Option<Blocks>) -> Result<(), NodeError> {
    let Some(blocks) = council else {
        let take = |update| {
            let node = node.clone();
            blocking(move || node.log.take(node.replica(), update))
        };
        node.follower.run(|current| relays(&node, current), take, false).await;
        return Ok(());
    };
    sit(&node, blocks).await;
    Err(ledgerline_council::Error::Crashed.into())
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

/// A council member's duties beyond voting: it endorses snapshots, and reveals the beacon for a draw.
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
        if let Some(round) = current.state.draw().awaited_round(current.tip.moment.round)
            && let Some(proof) = node.council.as_ref().and_then(|council| council.beacon(round))
        {
            node.offer(Item::Entry(Entry::Draw(Reveal { round, proof })));
        }
    }
}

/// Fetches the records that this node missed, by jumping to a snapshot or through its disk.
pub async fn repair_histories(node: Arc<Node>) -> Result<(), NodeError> {
    let mut states = node.replica().watch();
    loop {
        let kept = node.log.kept(node.network(), &node.replica().current().state);
        for history in kept {
            while repair(&node, history).await {}
        }
        states.changed().await.expect("the node holds the sender");
    }
}

/// Fetches one page if any is missing, and says whether that helped.
async fn repair(node: &Arc<Node>, history: History) -> bool {
    let current = node.replica().current();
    let missing =
        current.state.history(history).ok().and_then(|wanted| node.log.histories.first_missing(history, wanted));
    let Some(from) = missing else { return false };
    let (records, node) = (node.follower.records(history, from, PAGE).await, node.clone());
    tracing::info!(%history, from, count = records.len(), "fetched missing records");
    blocking(move || {
        records.iter().zip(from..).all(|(record, index)| node.log.histories.append(history, index, record))
    })
    .await
}
