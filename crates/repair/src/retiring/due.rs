//! Which objects a committee is to restore next, and what it compares them with.

use std::collections::BTreeSet;

use ledgerline_ledger::archive::{Catalogued, Retirable, Retirement, Table};
use ledgerline_ledger::{Derived, Extent, Partition, Ranges, Snapshot, Span};
use ledgerline_seat::Seat;

use crate::custody_of;

/// Objects are taken together up to so many, and until they have so many rows. Only those of a small window are that short.
const MOST_OBJECTS: usize = 8;
const ENOUGH_ROWS: u64 = 1 << 16;

/// An object that has left the window, and all that its comparison depends on.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub(super) struct Due {
    pub object: Catalogued,
    /// The one that has its keys.
    pub table: Table,
    /// Its batches that are not given up.
    pub batches: Ranges,
    /// The packs that have those, each with its sources. Only a [forced](Retirable::is_forced) retirement does without some.
    pub packs: Vec<(u64, Ranges)>,
}

/// A seat's partition, while its committee sits.
pub(super) fn sitting<'a>(seat: &Seat, current: &'a Snapshot) -> Option<&'a Partition> {
    custody_of(seat, current).filter(|(it, own)| it.tenure == own.tenure).map(|(partition, _)| partition)
}

/// The first few of some objects that are due, the oldest first. The seat must have reached the state.
pub(super) fn among(seat: &Seat, current: &Snapshot, partition: &Partition, retirable: Retirable) -> Vec<Due> {
    let (state, mut rows) = (&current.state, 0);
    let serving = state.roster().serving(&partition.committee);
    let due = |object: &Catalogued| {
        (rows < ENOUGH_ROWS && (retirable.is_forced || has_left(seat, current, partition, object))).then_some(())?;
        rows += object.rows;
        let batches = Ranges::from(object.scope.batches.clone()).without(&partition.lost);
        let groups = partition.row_groups().iter().filter(|(_, sources)| sources.meets(&batches));
        let mut packs = Vec::from_iter(groups.map(|(group, it)| (Derived::pack(group).number(), it.clone())));
        if retirable.is_forced {
            packs.retain(|it| partition.holders_of(it.0).among(serving).count() >= partition.committee.quorum());
        }
        let is_covered = retirable.is_forced || !batches.meets(&partition.ungrouped());
        is_covered.then(|| Due { object: object.clone(), table: retirable.table.clone(), batches, packs })
    };
    retirable.objects.iter().take(MOST_OBJECTS).map_while(due).collect()
}

/// Whether the batches after an object fill the window.
fn has_left(seat: &Seat, current: &Snapshot, partition: &Partition, object: &Catalogued) -> bool {
    current.state.fills_window(seat.node.network(), partition, after(seat, partition, object))
}

/// How much the partition has after an object.
pub(super) fn after(seat: &Seat, partition: &Partition, object: &Catalogued) -> Extent {
    seat.index().borrow().extent_in(seat.range, object.scope.batches.end..partition.extent.batches)
}

/// The [bereft](Retirement::bereft) drivers of the window, up to an object's end.
pub(super) fn bereft(seat: &Seat, partition: &Partition, object: &Catalogued) -> BTreeSet<u64> {
    let (index, lost) = (seat.index(), partition.lost.below(object.scope.batches.end));
    let index = index.borrow();
    let runs = index.saved().filter(|saved| lost.contains(saved.number)).flat_map(|saved| saved.runs.iter());
    let all = BTreeSet::from_iter(runs.map(|run| Span::locate(&run.0)));
    all.into_iter().take(Retirement::MOST_BEREFT).collect()
}
