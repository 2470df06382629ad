//! Coming back from a state that differs from the one which the council has certified for the same block.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::{Backoff, Replica};
use ledgerline_ledger::{CertifiedSnapshot, Snapshot};
use ledgerline_messages::wire::Follow;

use super::Log;
use super::snapshots::Candidates;
use crate::{Node, blocking, lock};

const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Backoff = Backoff::from_millis(200, 10_000);

/// Fetches the certified state whenever this node's own has turned out to differ.
pub async fn come_back(node: &Arc<Node>) -> Infallible {
    loop {
        node.log.strayed.notified().await;
        let mut pause = PAUSE;
        let mut peers = Vec::new();
        while is_astray(node).await {
            pause.wait().await;
            if peers.is_empty() {
                peers = node.follower.everybody();
            }
            if let Some(peer) = peers.pop().filter(|peer| peer.key != node.id())
                && let Ok(update) = node.follower.ask(peer, Follow::AFRESH, PATIENCE).await
                && let Some(snapshot) = update.snapshot
            {
                let node = node.clone();
                blocking(move || node.log.come_back(node.replica(), snapshot)).await;
            }
        }
    }
}

async fn is_astray(node: &Arc<Node>) -> bool {
    let node = node.clone();
    blocking(move || lock(&node.log.writer).candidates.is_astray()).await
}

impl Log {
    /// Takes a snapshot if it is one that the council has endorsed in place of this node's, and applies the blocks since to it.
    pub(super) fn come_back(&self, replica: &Replica, snapshot: CertifiedSnapshot) {
        let mut writer = lock(&self.writer);
        let Some(mut certified) = writer.candidates.certify_rival(snapshot) else { return };
        let Ok(mut reached) = borsh::from_slice::<Snapshot>(&certified.bytes) else { return };
        let blocks = {
            let tail = lock(&self.tail);
            tail.reaches_back_to(certified.height).then(|| Vec::from_iter(tail.after(certified.height).cloned()))
        };
        writer.candidates = Candidates::default();
        // Without them it has jumped meanwhile, and so has a certified state.
        let Some(blocks) = blocks else { return };
        for block in blocks {
            let step = replica.step_from(&reached, &block.block);
            certified = writer.candidates.endorse(replica, &step.endorsements).unwrap_or(certified);
            if step.reached.is_due(reached.tip) {
                writer.candidates.add(&step.reached);
            }
            reached = Arc::unwrap_or_clone(step.reached);
        }
        tracing::warn!(height = certified.height, "this node has taken the certified state in place of its own");
        self.rest_on(certified);
        replica.publish(reached.into());
    }
}
