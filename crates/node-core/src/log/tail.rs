//! The end of the log, in memory, for those who follow this node.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_council::CertifiedBlock;
use ledgerline_ledger::{CertifiedSnapshot, Era};
use ledgerline_messages::wire::{Follow, Update};

use super::loans::Loans;

/// How much is kept from before the snapshot, so that a follower that is a little late need not jump.
const SPARE_BYTES: usize = 1 << 20;
const SPARE_BLOCKS: usize = 256;
/// The same for one that is fetching an earlier snapshot.
const LENT_BYTES: usize = 32 << 20;

/// An update ends with the block that takes it past this.
const UPDATE_BYTES: usize = 1 << 20;

/// The last certified snapshot, every block since, and a few before.
#[derive(Default)]
pub struct Tail {
    snapshot: Option<Arc<CertifiedSnapshot>>,
    /// Consecutive.
    blocks: VecDeque<CertifiedBlock>,
    pub(crate) loans: Loans,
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
        let lent = self.loans.tidy().unwrap_or(u64::MAX);
        let owed = within(LENT_BYTES, self.blocks.range(..covered).rev().take_while(|it| height(it) > lent)).count();
        self.blocks.drain(..covered - spare.max(owed));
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

    pub fn update(&mut self, Follow { after, era, starting }: Follow) -> Update {
        if era > self.era() {
            return Update::default();
        }
        // Heights of an earlier era mean nothing in this one.
        let (after, starting) = if era < self.era() { (0, true) } else { (after, starting) };
        // No node takes a long certificate, so it has to jump over that block.
        let can_replay = self.blocks.front().is_some_and(|first| height(first) - 1 <= after)
            && self.after(after).all(|certified| certified.certificate.is_short());
        let snapshot = self.snapshot.as_ref().filter(|snapshot| snapshot.height > after && (starting || !can_replay));
        let after = snapshot.map_or(after, |snapshot| snapshot.height);
        let is_long = |it: &&Arc<CertifiedSnapshot>| it.bytes.len() > CertifiedSnapshot::PIECE_BYTES;
        let pieces = snapshot.filter(is_long).map(|it| self.loans.lend(it)).unwrap_or_default();
        let snapshot = snapshot.map(|it| {
            let bytes = if pieces.is_empty() { it.bytes.clone() } else { Vec::new() };
            CertifiedSnapshot { bytes, decreed: it.decreed.clone(), ..**it }
        });
        Update {
            height: self.blocks.back().map(height).or(self.snapshot.as_ref().map(|it| it.height)).unwrap_or(0),
            snapshot,
            pieces,
            blocks: within(UPDATE_BYTES, self.after(after)).cloned().collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ledgerline_council::{Block, Header, Notary, Opening};
    use ledgerline_sharing::Digest;

    use super::*;

    fn long_snapshot(height: u64) -> CertifiedSnapshot {
        let bytes = vec![height as u8; CertifiedSnapshot::PIECE_BYTES + 1];
        CertifiedSnapshot {
            height,
            bytes,
            bulletin: Digest::default(),
            deeds: Digest::default(),
            endorsement: None,
            decreed: None,
        }
    }

    #[test]
    fn a_snapshot_and_the_blocks_after_it_are_kept_for_as_long_as_somebody_is_fetching_it() {
        let (mut tail, notary) = (Tail::default(), Notary::fresh());
        let header = Header { round: 1, ..Opening::genesis(&notary.group_key()).stand_in() };
        let block = notary.certify(Block { header, entries: Vec::new() });
        let grow = |tail: &mut Tail, from: u64| {
            let at = |height| Block { header: Header { height, ..header }, entries: Vec::new() };
            (from + 1..=from + 300).for_each(|height| tail.push(CertifiedBlock { block: at(height), ..block.clone() }));
            tail.rest_on(long_snapshot(from + 300));
        };
        grow(&mut tail, 0);
        let pieces = tail.update(Follow::AFRESH).pieces;
        let mut bytes = Vec::new();
        for (piece, height) in pieces.iter().zip([300, 600]) {
            tail.loans.age(Duration::from_secs(21));
            grow(&mut tail, height);
            bytes.extend(tail.loans.piece(piece).unwrap());
        }
        assert!(bytes == long_snapshot(300).bytes && tail.reaches_back_to(300));
        tail.loans.age(Duration::from_secs(60));
        grow(&mut tail, 900);
        assert!(tail.loans.piece(&pieces[0]).is_none() && !tail.reaches_back_to(300));
    }
}
