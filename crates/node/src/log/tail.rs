//! The end of the log, in memory, for those who follow this node.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_client::wire::{Follow, Update};
use ledgerline_council::CertifiedBlock;
use ledgerline_ledger::{CertifiedSnapshot, Era};

/// How much is kept from before the snapshot, so that a follower that is a little late need not jump.
const SPARE_BYTES: usize = 1 << 20;
const SPARE_BLOCKS: usize = 256;

/// An update ends with the block that takes it past this.
const UPDATE_BYTES: usize = 1 << 20;

/// The last certified snapshot, every block since, and a few before.
#[derive(Default)]
pub struct Tail {
    snapshot: Option<Arc<CertifiedSnapshot>>,
    /// Consecutive.
    blocks: VecDeque<CertifiedBlock>,
}

fn height(certified: &CertifiedBlock) -> u64 {
    certified.block.header.height
}

/// Takes blocks until they have reached `limit` bytes, certificates and all.
fn within<'a>(
    limit: usize,
    blocks: impl Iterator<Item = &'a CertifiedBlock>,
) -> impl Iterator<Item = &'a CertifiedBlock> {
    blocks.scan(0, move |bytes, certified| {
        let room = *bytes < limit;
        *bytes += borsh::object_length(certified).unwrap_or(limit);
        room.then_some(certified)
    })
}

impl Tail {
    pub fn push(&mut self, block: CertifiedBlock) {
        self.blocks.push_back(block);
    }

    /// Takes a newer snapshot, which is under the same decree as the last unless it has its own.
    pub fn rest_on(&mut self, mut snapshot: CertifiedSnapshot) {
        snapshot.decreed = snapshot.decreed.or_else(|| self.snapshot.as_ref()?.decreed.clone());
        if snapshot.era() != self.era() || self.blocks.back().is_some_and(|last| height(last) < snapshot.height) {
            self.blocks.clear();
        }
        let covered = self.blocks.partition_point(|block| height(block) <= snapshot.height);
        let spare = within(SPARE_BYTES, self.blocks.range(..covered).rev()).take(SPARE_BLOCKS).count();
        self.blocks.drain(..covered - spare);
        self.snapshot = Some(Arc::new(snapshot));
    }

    fn era(&self) -> Era {
        self.snapshot.as_ref().map_or(Era::default(), |snapshot| snapshot.era())
    }

    pub fn snapshot(&self) -> Option<Arc<CertifiedSnapshot>> {
        self.snapshot.clone()
    }

    pub fn after(&self, after: u64) -> impl Iterator<Item = &CertifiedBlock> {
        self.blocks.range(self.blocks.partition_point(|block| height(block) <= after)..)
    }

    /// Whether it has every block after a height.
    pub fn reaches_back_to(&self, after: u64) -> bool {
        self.blocks.front().map(|first| height(first) - 1).or(self.snapshot.as_ref().map(|it| it.height)) <= Some(after)
    }

    pub fn update(&self, Follow { after, era, starting }: Follow) -> Update {
        if era > self.era() {
            return Update::default();
        }
        // Heights of an earlier era mean nothing in this one.
        let (after, starting) = if era < self.era() { (0, true) } else { (after, starting) };
        // No node takes a long certificate, so it has to jump over that block.
        let can_replay = self.blocks.front().is_some_and(|first| height(first) - 1 <= after)
            && self.after(after).all(|certified| certified.certificate.is_short());
        let snapshot = self.snapshot.as_deref().filter(|snapshot| snapshot.height > after && (starting || !can_replay));
        let after = snapshot.map_or(after, |snapshot| snapshot.height);
        Update {
            height: self.blocks.back().map(height).or(self.snapshot.as_ref().map(|it| it.height)).unwrap_or(0),
            snapshot: snapshot.cloned(),
            blocks: within(UPDATE_BYTES, self.after(after)).cloned().collect(),
        }
    }
}
