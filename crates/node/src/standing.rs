//! Asking for the runs of [standing studies](ledgerline_ledger::Series).

use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{Entry, PartitionId, Snapshot};
use ledgerline_node_core::{Node, NodeError};
use tokio::time::sleep;

/// How long each member leaves it to the one before it.
const TURN: Duration = Duration::from_secs(1);

/// The members of the first partition ask, each in its turn. A run that the log refuses, as for want of room, is asked again.
pub(crate) async fn run(node: Arc<Node>) -> Result<(), NodeError> {
    let seat = |now: &Arc<Snapshot>| {
        now.state.runs_due(now.tip.moment).next()?;
        Some(now.state.partition(PartitionId(0)).ok()?.committee.seat_of(&node.id())? as u32)
    };
    loop {
        sleep(TURN * (node.replica().until(seat).await + 1)).await;
        let current = node.caught_up().await;
        if let Some(request) = current.state.next_run(node.network(), current.tip.moment) {
            _ = node.submit(&Entry::Job(request)).await;
        }
    }
}
