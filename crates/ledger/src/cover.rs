//! Which waiting exclusions are sure to leave out some trip. Only those hide each other, where no editions do.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::uploaders::MOST;
use crate::{Partition, Position, Ranges, Span};

/// For each exclusion, a batch with trips that it leaves out. It is cover for as long as that batch is not lost.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cover {
    /// The batch that each waiting withdrawal names, if that has trips of its driver's, by the driver and the batch's position.
    named: BTreeMap<(PublicKey, Position), Option<u64>>,
    /// A revocation names none. So a small pool keeps each driver's last, by its [place](Span::locate). `None` once there are too many.
    last: Option<BTreeMap<u64, u64>>,
    /// The most batches that a partition had when this began. Anybody may have trips in those.
    earlier: u64,
}

impl Default for Cover {
    fn default() -> Self {
        Self::after(0)
    }
}

impl Cover {
    /// For a pool whose partitions have up to so many batches already.
    pub fn after(batches: u64) -> Self {
        Self { named: BTreeMap::new(), last: Some(BTreeMap::new()), earlier: batches }
    }

    pub fn note_upload(&mut self, driver: &PublicKey, batch: u64) {
        self.last.take_if(|last| last.insert(Span::locate(driver), batch).is_none() && last.len() > MOST);
    }

    pub fn note_withdrawal(&mut self, driver: PublicKey, first: Position, batch: Option<u64>) {
        self.named.insert((driver, first), batch);
    }

    /// Forgets the withdrawals that wait no longer.
    pub fn retain(&mut self, is_pending: impl Fn(&PublicKey) -> bool) {
        self.named.retain(|(driver, _), _| is_pending(driver));
    }

    /// Whether a withdrawal from some position on is cover, if that is known. One of archived uploads names no batch, and begins with
    /// trips. Of one from before rules 4 it is known only that its batch was saved.
    pub fn has_withdrawal(&self, partition: &Partition, driver: PublicKey, first: Position) -> Option<bool> {
        match self.named.get(&(driver, first)) {
            Some(batch) => Some(batch.is_some_and(|batch| !partition.lost.contains(batch))),
            None if !partition.lost.is_empty() => Some(false),
            None => (Some(first) <= partition.keyed_until()).then_some(true),
        }
    }

    /// Whether a driver's revocation is, likewise. Where nothing says whose the batches are, it is not once none is left.
    pub fn has_revocation(&self, partition: &Partition, driver: &PublicKey) -> Option<bool> {
        let batches = match self.last.as_ref().map(|last| last.get(&Span::locate(driver))) {
            Some(Some(&batch)) => return Some(!partition.lost.contains(batch)),
            Some(None) => 0..self.earlier.min(partition.extent.batches),
            None => 0..partition.extent.batches,
        };
        Ranges::from(batches).without(&partition.lost).is_empty().then_some(false)
    }
}
