//! Waiting for derived batches to reach some stage, and putting them together from the nodes' disks.

use ledgerline_ledger::{Custody, Derived, Partition, Ranges, State};
use ledgerline_query::{Attribute, ColumnSet, Expr, Format, PRESENT};
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::vector::dot;
use ledgerline_sharing::{Field, Fp};
use ledgerline_store::{BatchId, Store};

use super::Run;
use crate::world::disk::Image;
use crate::world::promises::Violation;
use crate::world::scenario::Stage;

impl Run {
    pub(super) fn await_stage(&self, stage: Stage) -> Result<(), Violation> {
        let has_any = |custody: &Custody| !custody.derived.held_by(|_| true).is_empty();
        let is_reached = |state: &State, partition: &Partition| match stage {
            Stage::Due => has_any(partition) || !state.derived_due(partition).is_empty(),
            Stage::Made => has_any(partition),
            Stage::Drawn => partition.incoming().is_some_and(|it| it.unshared().is_empty()),
            Stage::Seated => partition.outgoing().any(has_any),
            Stage::Retired => partition.packed_rows() > 0,
            Stage::Succeeded => partition.packed_rows() > 0 && partition.outgoing().next().is_some(),
        };
        let what = format!("derived batches were {stage:?}");
        self.until(&what, |state| state.partitions().any(|partition| is_reached(state, partition)).then_some(()))
    }

    /// Waits until the honest members of some partition hold all that can be derived, and checks that, for each in turn.
    pub(super) fn check_derived(&self, sets: &[ColumnSet]) -> Result<(), Violation> {
        (0..self.nodes.council.current().state.partitions().len()).try_for_each(|index| {
            let partition = || self.nodes.council.current().state.partitions().nth(index).cloned();
            self.demand(|run| partition().map_or(Ok(()), |it| run.check_disks(&it, sets)))
        })
    }

    /// Copies of the honest members' stores, each with its seat, once they hold the saved batches and some derived ones.
    pub(super) fn honest_stores(
        &self,
        partition: &Partition,
        derived: &Ranges,
    ) -> Result<(tempfile::TempDir, Vec<(usize, Store)>), Violation> {
        let stuck = |why: &str| Violation::Stuck(format!("partition {} {why}", partition.id));
        let holders = partition.holders_of_all(derived).among(partition.holders());
        let honest = self.nodes.all.iter().filter(|node| node.lies.is_none());
        let honest = Vec::from_iter(honest.filter_map(|node| Some((partition.committee.seat_of(&node.id)?, node))));
        if partition.custodies().count() > 1 || !honest.iter().all(|&(seat, _)| holders.contains(seat)) {
            return Err(stuck("has an honest member that never gets every derived batch"));
        }

        let scratch = tempfile::tempdir().map_err(|_| stuck("has no room to be checked"))?;
        let folder = format!("data/seats/partition-{}-tenure-{}/shares", partition.id, partition.tenure);
        let mut stores = Vec::new();
        for (seat, node) in honest {
            Image::of(&node.path.join(&folder)).write(&scratch.path().join(seat.to_string()));
            stores.extend(Store::open(scratch.path().join(seat.to_string())).ok().map(|store| (seat, store)));
        }
        Ok((scratch, stores))
    }

    fn check_disks(&self, partition: &Partition, sets: &[ColumnSet]) -> Result<(), Violation> {
        let stuck = |why: &str| Violation::Stuck(format!("partition {} {why}", partition.id));
        let groups = partition.row_groups().iter();
        let all = Vec::from_iter(
            groups.flat_map(|(group, _)| sets.iter().map(move |&set| (set, Derived::columns(set, group)))),
        );
        let (_scratch, stores) = self.honest_stores(partition, &all.iter().map(|it| it.1.number()).collect())?;
        let rows_of = |batches: &Ranges| {
            let each: Option<Vec<_>> = batches.iter().map(|number| sealed_rows(&stores, number)).collect();
            each.map(|each| each.concat()).ok_or_else(|| stuck(&format!("has no sealed sharing of {batches:?}")))
        };
        if rows_of(&partition.ungrouped())?.len() as u64 >= self.nodes.network.parameters().row_group_rows() {
            return Err(stuck("never derives from its last rows"));
        }
        let format = Format::new(&self.nodes.network.charter().schema);
        all.into_iter().try_for_each(|(set, batch)| {
            let trips = rows_of(&partition.row_groups()[batch.index])?;
            let derived = rows_of(&Ranges::from_iter([batch.number()]))?;
            let follows = |(trip, columns): (&Vec<Fp>, &Vec<Fp>)| follows(&format, set, trip, columns);
            let is_right = trips.len() == derived.len() && trips.iter().zip(&derived).all(follows);
            is_right.then_some(()).ok_or(Violation::WrongDerivedBatch(batch))
        })
    }
}

/// A batch's rows in the clear, if all the stores have one sharing of it, and that has true seals.
pub(super) fn sealed_rows(stores: &[(usize, Store)], number: u64) -> Option<Vec<Vec<Fp>>> {
    stores.first()?.1.batches(number..=number).ok()?.into_iter().find_map(|held| sealed_rows_of(stores, held.id))
}

/// The same of one given sharing.
pub(super) fn sealed_rows_of(stores: &[(usize, Store)], id: BatchId) -> Option<Vec<Vec<Fp>>> {
    let read = |(seat, store): &(usize, Store)| Some((*seat, store.snapshot(&[id]).ok()?.elements().ok()?));
    let elements = interpolate(&stores.iter().map(read).collect::<Option<Vec<_>>>()?, Point::SECRET);
    let shape = stores.first()?.1.snapshot(&[id]).ok()?.batches().next()?.shapes[0];
    let (width, rows) = (shape.columns - 1, shape.rows);
    let key = &elements[elements.len() - (2 * width + 1)..][..width];
    let row = |at: usize| {
        let row = Vec::from_iter((0..width).map(|column| elements[column * rows + at]));
        (dot(&row, key) == elements[width * rows + at]).then_some(row)
    };
    (0..rows).map(row).collect()
}

/// Whether a set's columns are those of a trip, as far as is written out here. Padding and erased trips must have only zeros.
fn follows(format: &Format, set: ColumnSet, trip: &[Fp], columns: &[Fp]) -> bool {
    let value = |attribute| format.column(attribute).value.apply(trip).value() as i64;
    let [fare, pay, tip, distance] =
        [Attribute::RiderFare, Attribute::BasePay, Attribute::Tip, Attribute::Distance].map(value);
    match set {
        _ if trip[PRESENT] == Fp::ZERO => columns.iter().all(|&element| element == Fp::ZERO),
        ColumnSet::Tipped => columns == [Fp::from(tip > 0)],
        ColumnSet::TakeRate => {
            columns == [(1000 * (fare - pay)).checked_div(fare).unwrap_or(0), (fare > 0).into()].map(Fp::signed)
        }
        ColumnSet::Products => {
            let [a, b] = [Attribute::BasePay, Attribute::Distance].map(|it| Expr::Column(it, *it.range().end()));
            format.product(&a, &b).is_some_and(|it| it.apply(&[trip, columns].concat()) == Fp::signed(pay * distance))
        }
        _ => true,
    }
}
