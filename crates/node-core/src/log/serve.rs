//! Answers to those who follow this node. They check everything, so it answers anybody.

use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{History, Position, Proved, Record};
use ledgerline_messages::amending::{Glean, Remains};
use ledgerline_messages::wire::{Follow, Records, Secured, Unproved, Update};

use super::histories::{Histories, Title};
use crate::{Node, blocking, lock};

/// Gives a follower what it lacks of the log. If that is nothing, it waits a little for the next block.
pub async fn serve_update(node: &Node, follow: Follow) -> Update {
    if !follow.starting && follow.era == node.replica().current().state.era() {
        let news = node.replica().until(|current| (current.tip.height > follow.after).then_some(()));
        _ = tokio::time::timeout(Follow::WAIT, news).await;
    }
    lock(&node.log.tail).update(follow)
}

/// Whether this node is in an era, and has the log on disk up to a position. It waits a little to get there.
pub async fn serve_secured(node: &Node, Secured { era, position }: Secured) -> bool {
    let reached = node.replica().until(|now| (now.state.position() >= position).then_some(()));
    node.replica().current().state.era() == era
        && tokio::time::timeout(Follow::WAIT, reached).await.is_ok()
        && node.log.can_vouch_for(&node.replica().current().state).await
}

/// Consecutive records of a history, with their proofs.
pub async fn serve_records(node: Arc<Node>, request: Records) -> Vec<Proved> {
    let prove = move |histories: &Histories, title| Some(histories.prove(title, request)).filter(|it| !it.is_empty());
    look_up(node, request.history, prove).await.unwrap_or_default()
}

/// One record, without its proof.
pub async fn serve_unproved(node: Arc<Node>, Unproved { history, index }: Unproved) -> Option<Record> {
    look_up(node, history, move |histories, title| histories.record(title, index)).await
}

/// What is left of this node's copy of a finished volume.
pub async fn serve_remains(node: Arc<Node>, Glean(volume): Glean) -> Option<Remains> {
    let (history, current) = (History::Public(volume), node.replica().current());
    let read = move |histories: &Histories, title| {
        Some(Remains { gaps: histories.gaps(history, &current.state)?, leaves: histories.kept_leaves(title)? })
    };
    look_up(node, history, read).await
}

/// What `read` finds in the first of the node's books of a history that has it.
async fn look_up<T: Send + 'static>(
    node: Arc<Node>,
    history: History,
    read: impl Fn(&Histories, Title) -> Option<T> + Send + 'static,
) -> Option<T> {
    let mut titles = Title::kept_by(&node.id(), &node.replica().current().state);
    titles.extend(Some(Title::Whole(history)).filter(|&it| !titles.contains(&it) && node.log.histories.has(it)));
    titles.retain(|title| title.history() == history);
    if titles.is_empty() {
        return None;
    }
    let turn = node.log.readers.clone().acquire_owned().await;
    blocking(move || turn.ok().and_then(|_turn| titles.into_iter().find_map(|it| read(&node.log.histories, it)))).await
}

/// Whether a node, which may be this one, has the log on disk up to a position.
pub async fn has_secured(own: &Node, node: PublicKey, position: Position) -> bool {
    let wanted = Secured { era: own.replica().current().state.era(), position };
    match node == own.id() {
        true => serve_secured(own, wanted).await,
        false => own.follower.has_secured(node, wanted).await,
    }
}
