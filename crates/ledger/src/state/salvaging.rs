//! Batches that an amendment has left to be salvaged.
//!
//! A stand-in names no sharing, so members with sound shares then say that they lack the current one. That is no loss.

use std::sync::Arc;

use super::State;
use crate::{Outage, Partition, PartitionId, Ranges};

impl State {
    /// The batches that had enough holders when an amendment may have taken their sharings' names, and have not been shared anew.
    pub fn salvaging(&self, id: PartitionId) -> Ranges {
        self.extension.salvaging.get(&id).cloned().unwrap_or_default()
    }

    /// The batches that the groups may give up for an outage. For those that await a salvage or an heir, or that the
    /// archive can stand for, they must say that rescues keep failing.
    pub fn lost_throughout(&self, partition: &Partition, outage: Outage) -> Ranges {
        let scarce = partition.scarce_throughout(outage, &self.roster);
        if (outage.needed as usize) < partition.committee.quorum() {
            let unsalvaged = scarce.without(&self.salvaging(partition.id)).without(&self.awaiting_heirs(partition));
            unsalvaged.without(&partition.restorable(&self.roster))
        } else if outage.position < self.extension.third.last_bequest {
            // Its signers did not know of that heir.
            scarce.without(&self.awaiting_heirs(partition))
        } else {
            scarce
        }
    }

    /// Follows an amendment that bears on some batches. Those that were beyond rescue already stay so.
    pub(super) fn begin_salvage(&mut self, id: PartitionId, batches: &Ranges) {
        let Ok(partition) = self.partition(id) else { return };
        let gone = partition.scarce(partition.committee.t() + 1, |committee| (0..committee.n()).collect());
        let sound = batches.below(partition.extent.batches).without(&gone).without(&partition.lost);
        self.change_salvaging(id, |salvaging| salvaging.add(&sound));
    }

    pub(super) fn end_salvage(&mut self, id: PartitionId, batches: &Ranges) {
        self.change_salvaging(id, |salvaging| *salvaging = salvaging.without(batches));
    }

    pub(super) fn fork_salvage(&mut self, whole: PartitionId, upper: PartitionId) {
        let batches = self.salvaging(whole);
        self.change_salvaging(upper, |salvaging| *salvaging = batches);
    }

    fn change_salvaging(&mut self, id: PartitionId, change: impl FnOnce(&mut Ranges)) {
        let all = Arc::make_mut(&mut self.extension.salvaging);
        change(all.entry(id).or_default());
        all.retain(|_, batches| !batches.is_empty());
    }
}
