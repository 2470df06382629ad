//! Letting go of a term's oldest blocks. Most terms end long before that, but one cannot while no node will take a dead member's seat.
//!
//! A member that has been away may then lack blocks that nobody has. Its node gets past them by a snapshot, and the member follows.

use std::sync::Arc;

use commonware_consensus::Epochable;
use commonware_consensus::types::{Epoch, Height};
use tokio::sync::watch;

use crate::CertifiedBlock;
use crate::chain::Marshal;

/// How far a member's node has come.
#[derive(Clone, Default)]
pub struct Footing {
    /// The height of the state on its disk.
    pub secured: u64,
    /// A block that it has verified and applied, and that is on its disk too. Earlier ones may be deleted here.
    pub applied: Option<Arc<CertifiedBlock>>,
}

pub struct Pruner {
    pub marshal: Marshal,
    pub settled: watch::Receiver<u64>,
    /// The height below which the marshal may have skipped blocks.
    pub skipped: watch::Sender<u64>,
    pub base: u64,
    pub epoch: Epoch,
    pub kept: u64,
}

impl Pruner {
    pub async fn run(self, mut footing: watch::Receiver<Footing>) {
        while footing.changed().await.is_ok() {
            let (Footing { secured, applied }, settled) = (footing.borrow_and_update().clone(), *self.settled.borrow());
            if let Some(height) = secured.min(settled).checked_sub(self.base + self.kept) {
                self.marshal.prune(Height::new(height));
            }
            if let Some(applied) = applied
                && let header = applied.block.header
                && header.height > settled.max(*self.skipped.borrow()) + self.kept / 2
                && let Ok(finalization) = applied.certificate.finalization(&header)
                && (finalization.epoch(), finalization.proposal.payload.0) == (self.epoch, header.digest().0)
            {
                self.skipped.send_modify(|skipped| *skipped = header.height.max(*skipped));
                self.marshal.set_floor(finalization);
            }
        }
        std::future::pending().await
    }
}
