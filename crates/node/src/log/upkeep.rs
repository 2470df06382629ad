//! Keeping the disk in step with the state, in the background.

use std::convert::Infallible;
use std::fs::read_dir;
use std::sync::Arc;

use ledgerline_client::is_fresh;
use ledgerline_ledger::History;

use crate::council::terms_path;
use crate::{Node, blocking};

/// How many records are asked for at once.
const PAGE: u32 = 1024;

pub async fn save_snapshots(node: &Arc<Node>) -> Infallible {
    loop {
        node.log.unsaved.notified().await;
        let node = node.clone();
        // Whoever has sat on the council is about to prune the blocks that the snapshot stands in for.
        let has_sat = |node: &Node| read_dir(terms_path(&node.folder)).is_ok_and(|mut terms| terms.next().is_some());
        if let Err(error) = blocking(move || node.log.save_snapshot(has_sat(&node))).await {
            tracing::warn!(%error, "cannot write a snapshot");
        }
    }
}

/// Fetches the records that this node has missed, by jumping to a snapshot or through its disk.
pub async fn repair_histories(node: &Arc<Node>) -> Infallible {
    let mut states = node.replica().watch();
    loop {
        let (inspector, mut helped) = (node.clone(), false);
        for (history, from) in blocking(move || gaps(&inspector)).await {
            helped |= fetch(node.clone(), history, from).await;
        }
        if !helped {
            states.changed().await.expect("the node holds the sender");
        }
    }
}

/// The histories that are shorter on disk than in the state, each with its length on disk. Those of partitions
/// that the node has left are dropped.
fn gaps(node: &Node) -> Vec<(History, u64)> {
    let current = node.replica().current();
    let (state, kept) = (&current.state, node.log.kept(node.network(), &current.state));
    kept.iter().for_each(|&history| node.log.inherit(state, history));
    if is_fresh(current.tip) {
        node.log.histories.keep_only(&kept);
    }
    let gap = |history| Some((history, node.log.histories.first_missing(history, state.history(history).ok()?)?));
    kept.into_iter().filter_map(gap).collect()
}

/// Fetches one page, and says whether the disk took it.
async fn fetch(node: Arc<Node>, history: History, from: u64) -> bool {
    let records = node.follower.records(history, from, PAGE).await;
    tracing::info!(%history, from, count = records.len(), "fetched missing records");
    let append = move |(record, index)| node.log.histories.append(history, index, &record);
    blocking(move || records.into_iter().zip(from..).all(append)).await
}
