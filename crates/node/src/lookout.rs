//! The council's watch over the committees. Members miss their own fellows, but a committee that vanishes whole has nobody
//! left to do so.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{PartitionId, State};
use tokio::time::sleep;

use ledgerline_node_core::{Node, NodeError};
use ledgerline_tasks::detector::Detector;
use ledgerline_tasks::siren::Siren;

/// While this node is on the council, it looks at one partition in each grace period. Each councillor starts at another.
pub(crate) async fn run(node: Arc<Node>, detector: Arc<Detector>) -> Result<(), NodeError> {
    let grace = Duration::from_millis(node.network().parameters().grace_ms);
    let mut turn = u32::from(node.id().0[0]);
    let mut siren = Siren::default();
    loop {
        sleep(grace).await;
        let current = node.caught_up().await;
        if !current.state.council().has(node.network(), &node.id()) {
            continue;
        }
        turn = turn.wrapping_add(1);
        let Some(id) = turn.checked_rem(current.state.partitions().len() as u32).map(PartitionId) else { continue };
        if is_deserted(&detector, &current.state, id).await {
            sleep(grace).await;
            let current = node.caught_up().await;
            if is_deserted(&detector, &current.state, id).await {
                // Only a committee's own members can hasten its registration.
                siren.sound(&node, &current, false).await;
            }
        }
    }
}

/// Whether some members of one of a partition's committees are silent or adrift, unknown to the log, and those who answer
/// may all be liars.
async fn is_deserted(detector: &Arc<Detector>, state: &State, id: PartitionId) -> bool {
    let Ok(partition) = state.partition(id) else { return false };
    for custody in partition.custodies() {
        let (committee, serving) = (&custody.committee, state.roster().serving(&custody.committee));
        let answered = detector.of(committee).await.among(serving).without(detector.adrift(committee)).count();
        if answered <= committee.t() && answered < serving.count() {
            return true;
        }
    }
    false
}
