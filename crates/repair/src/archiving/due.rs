//! Which key table a committee is to make next, and for which batches.

use std::ops::Range;

use ledgerline_ledger::archive::Table;
use ledgerline_ledger::{Derived, Era, Kind, Partition, Ranges, Snapshot};
use ledgerline_seat::Seat;

/// Whatever a table depends on. If any of it changes, the work begins again.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub(crate) struct TableDue {
    pub generation: u32,
    /// The one that it goes on from.
    pub from: Option<Table>,
    /// Whether that has the object's keys already.
    pub has_keys: bool,
    /// The object's.
    pub batches: Range<u64>,
    /// The same, as its derivation has them.
    pub sources: Ranges,
    pub era: Era,
    /// The packs that have its rows.
    pub packs: Ranges,
}

impl TableDue {
    /// The next, once a quorum holds the packs of a whole object, and that is old enough.
    pub fn next(seat: &Seat, current: &Snapshot, partition: &Partition) -> Option<Self> {
        let (state, archive) = (&current.state, partition.archive());
        (partition.tenure == seat.tenure.number && state.may_draft(partition)).then_some(())?;
        let batches = match archive.keyed().map(|it| &it.last).or(archive.spoilt()) {
            Some(object) => object.scope.batches.clone(),
            None => {
                let (batches, index) = (next_object(seat, current, partition)?, seat.index());
                let saved_by_ms = current.tip.moment.unix_ms().checked_sub(state.archiving()?.after_ms)?;
                index.borrow().was_saved_by(batches.end - 1, saved_by_ms).then_some(batches)?
            }
        };
        let groups = partition.row_groups().iter().filter(|(_, sources)| sources.meets(&batches.clone().into()));
        let packs = Ranges::from_iter(groups.map(|(group, _)| Derived::pack(group).number()));
        let serving = state.roster().serving(&partition.committee);
        let is_held = |pack| partition.holders_of(pack).among(serving).count() >= partition.committee.quorum();
        let are_held = packs.iter().all(is_held) && !partition.ungrouped().meets(&batches.clone().into());
        are_held.then(|| Self {
            generation: archive.next_generation(),
            from: archive.keyed().or(archive.table()).cloned(),
            has_keys: archive.keyed().is_some(),
            sources: batches.clone().into(),
            batches,
            era: state.era(),
            packs,
        })
    }

    pub fn batch(&self) -> Derived {
        Derived { kind: Kind::Table, index: self.generation }
    }
}

/// The fewest whole row groups after the last object that have the rows for one, or as many empty uploads, and leave out no batch between them.
fn next_object(seat: &Seat, current: &Snapshot, partition: &Partition) -> Option<Range<u64>> {
    let (start, enough) = (partition.archive().end(), current.state.object_rows(seat.node.network(), partition));
    let later = partition.row_groups().iter().map(|(_, sources)| sources.without(&(0..start).into()));
    let mut groups = Vec::from_iter(later.filter(|sources| !sources.is_empty()));
    groups.sort_by_key(|sources| sources.iter().next());
    let (index, mut taken, mut rows, mut end) = (seat.index(), partition.lost.clone(), 0, start);
    let mut empty = 0;
    for sources in groups {
        let index = index.borrow();
        rows += sources.iter().map(|number| Some(index.get(number)?.rows() as u64)).sum::<Option<u64>>()?;
        empty += sources.iter().map(|number| index.empty_in(number) as u64).sum::<u64>();
        end = end.max(sources.as_slice().last()?.end);
        taken.add(&sources);
        if rows.max(empty) >= enough && Ranges::from(start..end).without(&taken).is_empty() {
            return Some(start..end);
        }
    }
    None
}
