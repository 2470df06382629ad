//! Getting a damaged record back when nobody can prove it.
//!
//! A proof needs every leaf. So if each copy of a book has another hole, every record is there and none can be proved. A node then
//! takes a record that has the checksum of the one that it lost, or else one on which t+1 members of a committee agree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use ledgerline_client::Backoff;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{Partition, Record};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Unproved;
use ledgerline_net::Peer;
use ledgerline_sharing::Digest;
use tokio::time::sleep;

use super::histories::Title;
use crate::{Node, blocking};

/// Proofs come a page at a time, and so have this long to themselves. It doubles with each try.
const PAUSE: Backoff = Backoff::from_millis(250, 16_000);
const PATIENCE: Duration = Duration::from_secs(20);
/// How many nodes are asked at once.
const CALLS: usize = 8;

/// Returns a record that a book has lost, once others have shown what it was. For a partition's that it never had, it never returns.
pub async fn find(node: &Arc<Node>, title: Title, index: u64) -> Record {
    let mut backoff = PAUSE;
    loop {
        let pause = backoff.advance();
        sleep(pause).await;
        let own = node.clone();
        // A batch's record can be made again, and a public one cannot.
        let is_last_resort = pause == PAUSE.longest() && title.history().partition().is_none();
        if (is_last_resort || blocking(move || own.log.histories.has_lost(title, index)).await)
            && let Some(record) = search(node, title, index).await
        {
            return record;
        }
    }
}

async fn search(node: &Arc<Node>, title: Title, index: u64) -> Option<Record> {
    let own = node.clone();
    if let Some(record) = blocking(move || own.log.histories.recover(title, index)).await {
        return Some(record);
    }
    let (history, endpoint) = (title.history(), node.follower.endpoint());
    let ask =
        |peer: Peer| async move { (peer.key, wire::call(endpoint, peer, Unproved { history, index }, PATIENCE).await) };
    let mut replies = stream::iter(node.follower.keepers(history, index)).map(ask).buffer_unordered(CALLS);
    let mut witnesses = BTreeMap::<Digest, BTreeSet<PublicKey>>::new();
    while let Some((witness, reply)) = replies.next().await {
        let Ok(Some(record)) = reply else { continue };
        let agreeing = witnesses.entry(record.leaf()).or_default();
        agreeing.insert(witness);
        let (current, own, copy) = (node.replica().current(), node.clone(), record.clone());
        let vouches =
            |committee: &Committee| agreeing.iter().filter_map(|it| committee.seat_of(it)).count() > committee.t();
        let is_vouched = current.state.partitions().flat_map(Partition::custodies).any(|it| vouches(&it.committee));
        if is_vouched || blocking(move || own.log.histories.recognises(title, index, &copy)).await {
            return Some(record);
        }
    }
    None
}
