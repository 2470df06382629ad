//! Waiting until no decree can drop a block, before doing anything for its sake that cannot be undone.
//!
//! A block is final for the council, but a decree goes on from what the committees have. It needs the pledges of 2t+1 members, so it
//! keeps every block that 2t+1 have on disk. Up to t honest members may have seen one that it drops.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::securing::await_quorum;
use ledgerline_ledger::Position;

use super::Seat;
use super::commit::forget_spent;
use crate::blocking;
use ledgerline_node_core::log;

/// How soon a sharing that could not be spared is looked at again.
const RETRY: Duration = Duration::from_secs(5);

impl Seat {
    /// Has the store forget each spent sharing, once no decree can make it the current one again.
    pub(super) async fn forget(self: Arc<Self>) {
        let mut index = self.index();
        loop {
            let last =
                index.wait_for(|index| !index.spent.is_empty()).await.ok().and_then(|it| it.spent.back().copied());
            let Some((position, _)) = last else { return };
            // What replaced it must be in the store first.
            self.reach(&self.node.replica().current()).await;
            self.secure(position).await;
            let seat = self.clone();
            let is_done = blocking(move || forget_spent(&seat.index, &seat.store, position)).await;
            self.tidy();
            if !is_done {
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    /// Waits until 2t+1 members of this seat's committee have the log on disk up to a position. That may be for ever.
    pub(super) async fn secure(&self, position: Position) {
        if *self.secured.borrow() < position {
            await_quorum(&self.committee, |member| log::has_secured(&self.node, member, position)).await;
            self.secured.send_modify(|secured| *secured = position.max(*secured));
        }
    }
}
