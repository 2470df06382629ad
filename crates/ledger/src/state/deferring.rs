//! Taking a [`Deferral`], and ending it.

use std::sync::Arc;

use super::State;
use crate::{Deferral, Moment, Network, PartitionId, Rejection, Signed};

impl State {
    pub(super) fn defer(&mut self, network: &Network, now: Moment, word: &Signed<Deferral>) -> Result<(), Rejection> {
        let partition = self.partition(word.statement.partition)?;
        let seat = partition.committee.seat_of(&word.signer).ok_or(Rejection::NotAMember)?;
        let index = self.jobs.check_deferral(word.statement, partition, seat)?;
        word.verify(network)?;
        let (t, present) = (partition.committee.t(), self.present(network, now));
        Arc::make_mut(&mut self.jobs).defer(index, word.statement, (seat, t), present);
        Ok(())
    }

    /// Follows every entry.
    pub(super) fn resume_deferred(&mut self, network: &Network, now: Moment) {
        let partition = |id: PartitionId| &*self.partitions[id.0 as usize];
        if self.jobs.has_stale_deferrals(partition) {
            let present = self.present(network, now);
            Arc::make_mut(&mut self.jobs).resume(partition, present);
        }
    }
}
