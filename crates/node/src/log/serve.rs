//! Answers to those who follow this node. They check everything, so it answers anybody.

use std::sync::Arc;

use ledgerline_client::wire::{Follow, Records, Secured, Update};
use ledgerline_ledger::Proved;

use super::histories::Title;
use crate::{Node, blocking, lock};

pub async fn serve_update(node: &Node, follow: Follow) -> Update {
    if !follow.starting && follow.era == node.replica().current().state.era() {
        let news = node.replica().until(|current| (current.tip.height > follow.after).then_some(()));
        _ = tokio::time::timeout(Follow::WAIT, news).await;
    }
    lock(&node.log.tail).update(follow)
}

pub async fn serve_secured(node: &Node, Secured { era, position }: Secured) -> bool {
    let reached = node.replica().until(|now| (now.state.position() >= position).then_some(()));
    node.replica().current().state.era() == era
        && tokio::time::timeout(Follow::WAIT, reached).await.is_ok()
        && node.log.can_vouch_for(&node.replica().current().state)
}

pub async fn serve_records(node: Arc<Node>, request: Records) -> Vec<Proved> {
    let mut kept = Title::kept_by(&node.id(), &node.replica().current().state);
    kept.extend(Some(Title::Whole(request.history)).filter(|&it| !kept.contains(&it) && node.log.histories.has(it)));
    let titles = Vec::from_iter(kept.into_iter().filter(|title| title.history() == request.history));
    if titles.is_empty() {
        return Vec::new();
    }
    let turn = node.log.readers.clone().acquire_owned().await;
    let prove = move |title| Some(node.log.histories.prove(title, request)).filter(|proofs| !proofs.is_empty());
    blocking(move || turn.ok().and_then(|_turn| titles.into_iter().find_map(prove)).unwrap_or_default()).await
}
