//! A seat's derived batches: which rows each stands for, and whether there is room for more.

use std::collections::BTreeMap;

use ledgerline_ledger::{Derived, Kind, Load, Partition, Position, Ranges, Seats, Summary};
use ledgerline_query::ColumnSet;
use ledgerline_sharing::Digest;
use ledgerline_store::BatchId;

use super::{Index, Saved, Seat};

/// A derived batch is written only while the disk has so many times the room that the seat's saved batches take. Those need as
/// much again in a handoff, and the node steps aside well before its limit.
const HEADROOM: u64 = 3;

/// The derived batches that a committee has had.
#[derive(Debug, Default)]
pub(super) struct DerivedIndex {
    /// The log's row groups, as of the last record that was read or later.
    pub groups: Vec<Ranges>,
    batches: BTreeMap<u64, Saved>,
}

impl DerivedIndex {
    pub fn get(&self, number: u64) -> Option<&Saved> {
        self.batches.get(&number)
    }
}

/// A page of a summary without a sharing. It has no runs.
fn page(batch: Derived) -> Saved {
    let (sharing, signers) = Default::default();
    Saved { number: batch.number(), position: Position(0), sharing, signers, runs: [].into() }
}

impl Index {
    /// A derived batch without a sharing. All those of one row group share their runs.
    pub(crate) fn derived_from(&self, batch: Derived, sources: &Ranges) -> Saved {
        if batch.kind == Kind::Summary {
            return page(batch);
        }
        let sibling = ColumnSet::ALL.into_iter().find_map(|set| self.get(Derived::columns(set, batch.index).number()));
        let runs = || sources.iter().flat_map(|number| &*self.batches[number as usize].runs).copied().collect();
        let (runs, (sharing, signers)) = (sibling.map_or_else(runs, |it| it.runs.clone()), Default::default());
        Saved { number: batch.number(), position: Position(0), sharing, signers, runs }
    }

    /// Takes note of a derived batch's new sharing, and returns the one that it replaces.
    pub(super) fn reshare_derived(&mut self, batch: Derived, sharing: Digest, signers: Seats) -> Option<BatchId> {
        let unshared = match batch.kind {
            Kind::Summary => page(batch),
            _ => self.derived_from(batch, &self.derived.groups[batch.index as usize]),
        };
        let new = Saved { sharing, signers, ..unshared };
        self.derived.batches.insert(new.number, new).map(|old| old.id())
    }

    /// Lets go of the pages of the generations that a partition no longer had at some position.
    pub(super) fn spend_pages(&mut self, at: Position, partition: &Partition) {
        let is_spent = |(generation, _)| partition.summary_generations().all(|kept| kept != generation);
        let spent = self.derived.batches.extract_if(.., |&number, _| Summary::numbered(number).is_some_and(is_spent));
        self.spent.extend(spent.map(|(_, page)| (at, page.id())));
    }

    /// The saved batches that some batches have the rows of.
    pub(super) fn sources(&self, batches: &[Saved]) -> Vec<Saved> {
        let of = |batch: &Saved| match Derived::numbered(batch.number) {
            Some(Derived { kind: Kind::Summary, .. }) => Vec::new(),
            Some(it) => self.derived.groups[it.index as usize].iter().filter_map(|it| self.get(it)).cloned().collect(),
            None => vec![batch.clone()],
        };
        batches.iter().flat_map(of).collect()
    }
}

impl Seat {
    /// A saved batch that the seat has read of, or a derived one whose sources it has, even if its committee has yet to get that.
    pub(crate) fn batch(&self, number: u64) -> Option<Saved> {
        let (current, index) = (self.node.replica().current(), self.index.borrow());
        index.get(number).cloned().or_else(|| {
            let batch = Derived::numbered(number)?;
            if batch.kind == Kind::Summary {
                return Some(page(batch));
            }
            let sources =
                current.state.partition(self.tenure.partition).ok()?.row_groups().get(batch.index as usize)?;
            sources.is_tidy_below(index.batches.len() as u64).then(|| index.derived_from(batch, sources))
        })
    }

    /// Some batches that a peer has named, if one errand may carry them: saved ones, or derived ones of one set.
    pub(crate) fn load(&self, batches: &Ranges) -> Option<Vec<Saved>> {
        let series = batches.as_slice().first()?.start / Derived::SERIES;
        let batch = |number| self.batch(number).filter(|_| number / Derived::SERIES == series);
        Load::may_cover(batches).then(|| batches.iter().map(batch).collect())?
    }

    /// The saved batches of a row group. Those of the next are the first that are in none, if they have the rows to fill it.
    pub(crate) fn row_group(&self, partition: &Partition, group: u32) -> Option<Ranges> {
        if let Some(known) = partition.row_groups().get(group as usize) {
            return Some(known.clone());
        }
        let (index, ungrouped, mut rows) = (self.index.borrow(), partition.ungrouped(), 0);
        let last = ungrouped.iter().map_while(|number| index.get(number)).find(|saved| {
            rows += saved.rows() as u64;
            rows >= self.node.network().parameters().row_group_rows()
        })?;
        Some(ungrouped.below(last.number + 1))
    }

    /// Whether one more derived batch would leave the saved ones all the room that they can need. This blocks.
    pub(crate) fn has_room_to_spare(&self) -> bool {
        let saved: usize = self.index.borrow().batches.iter().map(|saved| self.shape(saved).stored_len()).sum();
        self.node.free_bytes().is_ok_and(|free| free >= HEADROOM * (saved * size_of::<u64>()) as u64)
    }
}
