//! Answers to those who follow this node. They check everything, so it answers anybody.

use std::sync::Arc;

use ledgerline_client::wire::{Follow, Records, Update};
use ledgerline_ledger::Proved;

use crate::{Node, blocking, lock};

pub async fn serve_update(node: &Node, follow: Follow) -> Update {
    if !follow.starting {
        let news = node.replica().until(|current| (current.tip.height > follow.after).then_some(()));
        _ = tokio::time::timeout(Follow::WAIT, news).await;
    }
    lock(&node.log.tail).update(follow)
}

pub async fn serve_records(node: Arc<Node>, request: Records) -> Vec<Proved> {
    if !node.log.kept(node.network(), &node.replica().current().state).contains(&request.history) {
        return Vec::new();
    }
    let turn = node.log.readers.clone().acquire_owned().await;
    blocking(move || turn.map(|_turn| node.log.histories.prove(request)).unwrap_or_default()).await
}
