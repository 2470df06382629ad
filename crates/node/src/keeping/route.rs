//! Choosing what the next errand carries, from whom, and how.

use futures::future::join_all;
use ledgerline_client::errands::Errand;
use ledgerline_ledger::{Custody, Ranges, Resharing, Seats, Snapshot};
use ledgerline_sharing::{Prg, Seed};

use super::cargo::{PART, fewest_senders};
use super::{Keeper, custody_of};

/// An errand, and who seems able to take part.
pub struct Route {
    pub errand: Errand,
    pub senders: Seats,
    pub receivers: Seats,
}

impl Keeper {
    /// The next errand for the first of `wanted` that enough members are there to send. It is a rescue if it must be.
    pub(super) async fn route(
        &self,
        current: &Snapshot,
        wanted: impl Iterator<Item = u64>,
        rescue: bool,
    ) -> Option<Route> {
        self.seat.reach(current).await;
        let (partition, own) = custody_of(&self.seat, current)?;
        let probed = partition.custodies().map(async |custody| (custody, self.presence.of(&custody.committee).await));
        let sources = join_all(probed).await;
        let receivers = sources.iter().find(|source| source.0.tenure == own.tenure)?.1;
        if receivers.count() < own.committee.quorum() {
            return None;
        }
        let mut wanted = wanted.filter(|&batch| !receivers.without(own.holders_of(batch)).is_empty());
        let (first, (source, senders)) = wanted.find_map(|batch| Some((batch, best_source(&sources, batch)?)))?;
        let holders = source.holders_of(first).among(senders);
        let rescue = rescue || holders.count() < source.committee.quorum();

        // A rescue can spare no holder, for it is not known which of them are honest.
        let (needed, mut common) = (if rescue { holders.count() } else { source.committee.quorum() }, holders);
        let (index, mut batches) = (self.seat.index(), Ranges::from(first..first + 1));
        let size = |batch: u64| self.seat.shape(&index.borrow().batches[batch as usize]).flat_len();
        let mut elements = size(first);
        for batch in wanted.take(Resharing::MAX_BATCHES - 1) {
            let also = common.among(source.holders_of(batch));
            if also.count() >= needed && elements + size(batch) <= PART {
                (common, elements) = (also, elements + size(batch));
                batches.insert(batch..batch + 1);
            }
        }
        let (from, to, nonce) = (source.tenure, own.tenure, u64::from_le_bytes(Prg::new(&Seed::fresh()).bytes()));
        let errand = Errand { partition: partition.id, from, to, previous: own.reshared, batches, rescue, nonce };
        Some(Route { errand, senders, receivers })
    }
}

/// The committee with the most holders present, if they are enough for a rescue.
fn best_source<'a>(sources: &[(&'a Custody, Seats)], batch: u64) -> Option<(&'a Custody, Seats)> {
    let holders = |&(custody, present): &(&Custody, Seats)| custody.holders_of(batch).among(present).count();
    sources.iter().copied().max_by_key(holders).filter(|best| holders(best) >= fewest_senders(&best.0.committee, true))
}
