//! A job's use of derived batches.
//!
//! They are one more input of a chunk, which it can do without. Each attempt's coordinator chooses, and the sums are the same
//! either way. So a job never waits for a derived batch, and none that is made or lost meanwhile can change what it counts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ledgerline_committee::Input;
use ledgerline_ledger::{Derived, Ranges, Seats};
use ledgerline_query::ColumnSet;
use ledgerline_seat::cuts::Scattered;
use ledgerline_seat::{Seat, TRIPS};
use ledgerline_sharing::{Digest, Field, Fp, Shares};
use ledgerline_store::{BatchId, Error};

/// After any that a chunk cannot do without, and before that of masks.
const SLOT: usize = 1 << 20;

/// The derived batches that a member holds for one chunk.
#[derive(Default)]
pub(super) struct DerivedBatches {
    /// For each row group that it has all the wanted sets of: its saved batches, and the sharing of each set.
    groups: Vec<(Ranges, BTreeMap<ColumnSet, BatchId>)>,
}

/// Where a chunk's rows lie in those.
pub(super) struct DerivedRows<'a> {
    seat: &'a Seat,
    rows: &'a Scattered,
    groups: Vec<(&'a BTreeMap<ColumnSet, BatchId>, Vec<Stretch>)>,
}

struct Stretch {
    /// Among its row group's rows.
    stored: Range<usize>,
    /// Its first row among those of the chunk's windows.
    read_at: usize,
}

impl DerivedBatches {
    /// Those of some sets that have rows of some saved batches. This blocks.
    pub(crate) fn held(seat: &Seat, batches: &Ranges, sets: &BTreeSet<ColumnSet>) -> Self {
        let is_stored = |id: &BatchId| {
            seat.store.batches(id.sequence..=id.sequence).is_ok_and(|all| all.iter().any(|it| it.id == *id))
        };
        Self::among(seat, batches, sets, |holders, id| holders.contains(seat.place) && is_stored(id))
    }

    /// The same, of those that the log says that a quorum holds.
    pub(crate) fn logged(seat: &Seat, batches: &Ranges, sets: &BTreeSet<ColumnSet>) -> Self {
        Self::among(seat, batches, sets, |holders, _| holders.count() >= seat.committee.quorum())
    }

    fn among(
        seat: &Seat,
        batches: &Ranges,
        sets: &BTreeSet<ColumnSet>,
        counts: impl Fn(Seats, &BatchId) -> bool,
    ) -> Self {
        let (current, index) = (seat.node.replica().current(), seat.index());
        let partition = current.state.partition(seat.tenure.partition).ok().filter(|_| !sets.is_empty());
        let sharing = |set, group| {
            let batch = Derived::columns(set, group);
            let holders = partition?.custody(seat.tenure.number)?.holders_of(batch.number());
            let id = index.borrow().get(batch.number())?.id();
            counts(holders, &id).then_some((set, id))
        };
        let groups = partition.into_iter().flat_map(|it| it.row_groups().iter()).filter(|it| it.1.meets(batches));
        let of_group = |(group, sources): (u32, &Ranges)| {
            Some((sources.clone(), sets.iter().map(|&set| sharing(set, group)).collect::<Option<_>>()?))
        };
        Self { groups: groups.filter_map(of_group).collect() }
    }

    pub(crate) fn offer(&self) -> Option<Input> {
        (!self.groups.is_empty()).then(|| Input { slot: SLOT, name: Digest::of("derived sharings", &self.groups) })
    }

    /// Takes the coordinator's choice out of its inputs. `None` if that is not what this member holds.
    pub(crate) fn chosen(self, inputs: &mut Vec<Input>) -> Option<Self> {
        match Vec::from_iter(inputs.extract_if(.., |input| input.slot == SLOT))[..] {
            [] => Some(Self::default()),
            [input] if self.offer() == Some(input) => Some(self),
            _ => None,
        }
    }

    /// Finds some rows, which are counted through some saved batches.
    pub(crate) fn locate<'a>(&'a self, seat: &'a Seat, batches: &Ranges, rows: &'a Scattered) -> DerivedRows<'a> {
        let index = seat.index();
        let index = index.borrow();
        let laid_out = |batches: &Ranges| {
            let lengths = batches.iter().map(|number| (number, index.get(number).map_or(0, |it| it.rows())));
            Vec::from_iter(
                lengths.scan(0, |end, (number, len)| Some((number, std::mem::replace(end, *end + len)..*end))),
            )
        };
        let in_chunk = if self.groups.is_empty() { Vec::new() } else { laid_out(batches) };
        let stretches = |sources: &Ranges| {
            let mut stretches = Vec::new();
            for (number, in_group) in laid_out(sources) {
                let Ok(at) = in_chunk.binary_search_by_key(&number, |it| it.0) else { continue };
                let first = in_chunk[at].1.start;
                let stored =
                    |part: Range<usize>| in_group.start + part.start - first..in_group.start + part.end - first;
                let parts = rows.read_of(in_chunk[at].1.clone());
                stretches.extend(parts.map(|(part, read_at)| Stretch { stored: stored(part), read_at }));
            }
            stretches
        };
        DerivedRows { seat, rows, groups: self.groups.iter().map(|(sources, ids)| (ids, stretches(sources))).collect() }
    }
}

impl DerivedRows<'_> {
    /// The chunk's rows that are in none of the batches.
    pub(crate) fn lacking(&self) -> Vec<usize> {
        let mut is_stored = Shares::zeros(self.rows.read_len());
        for Stretch { stored, read_at } in self.groups.iter().flat_map(|group| &group.1) {
            is_stored[*read_at..][..stored.len()].fill(Fp::ONE);
        }
        (0..).zip(self.rows.pick(is_stored).iter()).filter(|it| *it.1 == Fp::ZERO).map(|it| it.0).collect()
    }

    /// Reads a column, if it is a derived one. It is zero on the rows that are lacking. This blocks.
    pub(crate) fn read(&self, column: usize) -> Option<Result<Shares, Error>> {
        let derived = self.seat.format.derived();
        let &(set, _) = derived.get(column)?;
        Some(self.read_in(set, column - derived.of_set(set).start))
    }

    fn read_in(&self, set: ColumnSet, column: usize) -> Result<Shares, Error> {
        let mut read = Shares::zeros(self.rows.read_len());
        for (ids, stretches) in &self.groups {
            let wanted = Vec::from_iter(stretches.iter().map(|stretch| stretch.stored.clone()));
            let elements =
                Shares::from(self.seat.store.snapshot(&[ids[&set]])?.select_all(TRIPS, &wanted)?.column(column)?);
            let places = stretches.iter().flat_map(|it| it.read_at..it.read_at + it.stored.len());
            places.zip(elements.iter()).for_each(|(at, &element)| read[at] = element);
        }
        Ok(self.rows.pick(read))
    }
}
