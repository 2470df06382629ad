//! Choosing what the next errand carries, from whom, and how.

use std::collections::BTreeSet;
use std::ops::Range;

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
    /// The next errand for some of `wanted` that enough members are there to send. It is a rescue if it must be. Batches
    /// closest to loss go first, except that those which have `failed` must not keep the member from the others.
    pub(super) async fn route(
        &self,
        current: &Snapshot,
        wanted: &Ranges,
        failed: &Ranges,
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
        let mut stretches = stretches(wanted, failed, &sources);
        stretches.retain(|stretch| !receivers.without(own.holders_of(stretch.start)).is_empty());
        stretches.retain(|stretch| best_source(&sources, stretch.start).is_some());
        stretches.sort_by_cached_key(|Range { start, .. }| {
            (failed.contains(*start), best_source(&sources, *start).map(|source| holders(source, *start)))
        });
        let has_failed = failed.contains(stretches.first()?.start);
        let mut wanted = stretches.into_iter().filter(|stretch| failed.contains(stretch.start) == has_failed).flatten();
        let first = wanted.next()?;
        let (source, senders) = best_source(&sources, first)?;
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

/// A committee, and its members who are present.
type Source<'a> = (&'a Custody, Seats);

/// Cuts `wanted` wherever anybody's holdings change, so that the work of choosing does not grow with the batches.
fn stretches(wanted: &Ranges, failed: &Ranges, sources: &[Source<'_>]) -> Vec<Range<u64>> {
    let shelves =
        sources.iter().flat_map(|(custody, _)| (0..custody.committee.n()).filter_map(|seat| custody.missing(seat)));
    let ranges = shelves.chain([wanted, failed]).flat_map(Ranges::as_slice);
    let cuts = Vec::from_iter(BTreeSet::from_iter(ranges.flat_map(|range| [range.start, range.end])));
    cuts.windows(2).map(|pair| pair[0]..pair[1]).filter(|stretch| wanted.contains(stretch.start)).collect()
}

/// The committee with the most holders present, if they are enough for a rescue.
fn best_source<'a>(sources: &[Source<'a>], batch: u64) -> Option<Source<'a>> {
    let best = sources.iter().copied().max_by_key(|&source| holders(source, batch))?;
    (holders(best, batch) >= fewest_senders(&best.0.committee, true)).then_some(best)
}

fn holders((custody, present): Source<'_>, batch: u64) -> usize {
    custody.holders_of(batch).among(present).count()
}
