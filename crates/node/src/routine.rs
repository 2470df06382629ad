//! Asking the [routine questions](Routine) of each common edition.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{Entry, PartitionId, Routine, Snapshot};
use tokio::time::{sleep, timeout};

use ledgerline_node_core::{Node, NodeError};

/// How long each member leaves it to the one before it.
const TURN: Duration = Duration::from_secs(1);

/// The members of the first partition ask, one question at a time. Analysts' own jobs go first, for up to a twelfth of an edition.
pub(crate) async fn run(node: Arc<Node>) -> Result<(), NodeError> {
    let (network, replica) = (node.network(), node.replica());
    let patience = Duration::from_millis(network.parameters().edition_ms / 12);
    let seat = |now: &Arc<Snapshot>| {
        let seat = now.state.partition(PartitionId(0)).ok()?.committee.seat_of(&node.id())?;
        Routine::is_due(network, &now.state).then_some(seat as u32)
    };
    loop {
        let seat = replica.until(seat).await;
        let asked = replica.current().state.routine().clone();
        _ = timeout(patience, replica.until(|now| now.state.jobs().under_way().next().is_none().then_some(()))).await;
        sleep(TURN * (seat + 1)).await;
        let current = node.caught_up().await;
        if *current.state.routine() == asked
            && let Some(request) = Routine::next(network, &current.state, current.tip.moment.unix_ms())
        {
            _ = node.submit(&Entry::Job(request)).await;
        }
    }
}
