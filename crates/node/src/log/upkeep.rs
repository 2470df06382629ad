//! Keeping the disk in step with the state, in the background.

use std::convert::Infallible;
use std::sync::Arc;

use ledgerline_client::is_fresh;
use ledgerline_ledger::{History, Snapshot};

use super::histories::Title;
use crate::{Node, blocking, council};

/// How many records are asked for at once.
const PAGE: u32 = 1024;

pub async fn save_snapshots(node: &Arc<Node>) -> Infallible {
    loop {
        node.log.unsaved.notified().await;
        let node = node.clone();
        // Whoever has sat on the council is about to prune the blocks that the snapshot stands in for.
        if let Err(error) = blocking(move || node.log.save_snapshot(council::is_on_disk(&node.folder))).await {
            tracing::warn!(%error, "cannot write a snapshot");
        }
    }
}

/// Fetches the records that this node has missed, by jumping to a snapshot or through its disk.
pub async fn repair_histories(node: &Arc<Node>) -> Infallible {
    let mut states = node.replica().watch();
    loop {
        let (inspector, mut helped) = (node.clone(), false);
        for (title, from) in blocking(move || gaps(&inspector)).await {
            helped |= fetch(node.clone(), title, from).await;
        }
        if !helped {
            states.changed().await.expect("the node holds the sender");
        }
    }
}

/// The books that are shorter on disk than in the state, each with its length. Those that the node has done with are dropped.
fn gaps(node: &Node) -> Vec<(Title, u64)> {
    let (current, histories) = (node.replica().current(), &node.log.histories);
    let kept = Title::kept_by(&node.id(), node.network(), &current.state);
    kept.iter().for_each(|&title| histories.prepare(title, &current.state));
    if is_fresh(current.tip) {
        histories.keep_only(&kept, &current.state);
    }
    kept.into_iter().filter_map(|title| Some((title, histories.first_missing(title, &current.state)?))).collect()
}

/// Fetches one page, and says whether the disk took it. Nobody has the records of a committee that has been released, nor
/// those that are forgotten.
pub async fn fetch(node: Arc<Node>, title: Title, from: u64) -> bool {
    let history = title.history();
    let is_dropped = |current: &Arc<Snapshot>| match history {
        History::Partition(id) => (from < current.state.partition(id).ok()?.forgotten.count()).then_some(()),
        _ => current.state.history(history).err().map(drop),
    };
    let records = tokio::select! {
        records = node.follower.records(history, from, PAGE) => records,
        _ = node.replica().until(is_dropped) => return false,
    };
    tracing::info!(%history, from, count = records.len(), "fetched missing records");
    let append = move |(record, index)| node.log.histories.append(title, index, &record);
    blocking(move || records.into_iter().zip(from..).all(append)).await
}
