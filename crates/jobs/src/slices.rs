//! Derived columns for the rows of a chunk that have none stored.
//!
//! A chunk is cut as if every row had them. Working them out takes a hundred times the memory of reading them, so that is done a
//! *slice* at a time, in tasks whose results are further inputs of the chunk. A few rows are worked out by the chunk itself.
//! Which rows come from where is the coordinator's choice, and changes no sum.

use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, StreamExt};
use ledgerline_committee::{Input, one_of_each};
use ledgerline_engine::Round;
use ledgerline_seat::cuts::Cut;
use ledgerline_sharing::Shares;
use ledgerline_tasks::spill::Stowed;
use tokio::sync::OnceCell;

use super::disk_mask_pool::Allotment;
use super::slot::Slot;

/// Their places among a chunk's inputs: after its derived batches, and before its masks.
const SLOTS: Range<usize> = 1 << 21..1 << 22;
/// Slices are cut shorter than memory needs only while a chunk has fewer than this.
const MANY: usize = 16;
/// A chunk of several slices works out this part of one by itself, at most.
const PART_OF_A_SLICE: usize = 4;

/// How one chunk's rows are sliced.
#[derive(Clone, Copy, Default)]
pub(super) struct Slicing {
    pub rows: usize,
    /// It is zero if one attempt can do it all.
    pub count: usize,
    /// The most rows that the chunk's own attempt works out.
    pub most_unsliced: usize,
}

impl Slicing {
    /// Slices a round's chunks. Also gives the masks to set aside for each chunk, and after it for each of its slices.
    ///
    /// Only the last rows get any for work that stored columns save. As a rule the others have those, and else need more than the stock.
    pub fn of(round: &Arc<Round>, cuts: &[Arc<Cut>], row_group: usize) -> (Vec<Self>, Vec<usize>) {
        let rows_of = |cut: &Arc<Cut>| cut.runs.iter().map(|run| run.rows).sum::<usize>();
        let (mut slicings, mut needs, mut left) = (Vec::new(), Vec::new(), cuts.iter().map(rows_of).sum::<usize>());
        for cut in cuts {
            let round = cut.term.round(round);
            // Each slice would unpack the whole chunk.
            let longest = if cut.unpacking.is_some() { usize::MAX } else { row_group };
            let (slicing, circuit) = (Self::new(round, rows_of(cut), longest), round.derived_circuit(round.resumes()));
            let is_last = |end: usize| end + row_group > left;
            let to_derive =
                |rows: Range<usize>| circuit.filter(|_| is_last(rows.end)).map_or(0, |it| it.masks(rows.len()));
            let own = Some(round.masks_of(&cut.runs))
                .filter(|&it| it > 0 && (is_last(slicing.rows) || round.always_needs_masks()));
            let own = own.unwrap_or(0) + if round.resumes() { 0 } else { cut.term.masks() };
            needs.push(own + if slicing.count == 0 { to_derive(0..slicing.rows) } else { 0 });
            needs.extend((0..slicing.count).map(|slice| to_derive(slicing.rows_of(slice))));
            slicings.push(slicing);
            left -= slicing.rows;
        }
        (slicings, needs)
    }

    /// No slice need be longer than a row group, since a calm partition has fewer rows than that to work out.
    fn new(round: &Round, rows: usize, row_group: usize) -> Self {
        let Some(circuit) = round.derived_circuit(false) else { return Self { rows, count: 0, most_unsliced: rows } };
        match row_group.max(rows.div_ceil(MANY)).min(circuit.most_rows()) {
            most if rows <= most => Self { rows, count: 0, most_unsliced: rows },
            most => Self { rows, count: rows.div_ceil(most), most_unsliced: most / PART_OF_A_SLICE },
        }
    }

    /// What the chunk's own attempt may hold for derived columns.
    pub(crate) fn memory(self, round: &Round) -> usize {
        round.derived_circuit(false).map_or(0, |circuit| circuit.memory(self.most_unsliced))
    }

    pub fn rows_of(self, slice: usize) -> Range<usize> {
        self.rows * slice / self.count..self.rows * (slice + 1) / self.count
    }

    /// The slices that the chunk needs, if some rows, which are in order, have no stored columns.
    pub fn needed(self, lacking: &[usize]) -> Vec<usize> {
        let before = |row| lacking.partition_point(|&it| it < row);
        let has_any = |rows: Range<usize>| before(rows.start) < before(rows.end);
        (0..self.count).filter(|&slice| lacking.len() > self.most_unsliced && has_any(self.rows_of(slice))).collect()
    }
}

/// One chunk's slices, in one round.
#[derive(Clone)]
pub(super) struct Slices {
    pub slicing: Slicing,
    pub all: Arc<[Slice]>,
    pub expected: Arc<OnceCell<Vec<usize>>>,
}

pub(super) struct Slice {
    /// Each has the columns end to end.
    pub results: Arc<Slot<Stowed<Shares>>>,
    pub masks: Allotment,
}

impl Slices {
    pub(crate) fn new(slicing: Slicing, masks: impl Iterator<Item = Allotment>) -> Self {
        let all = masks.take(slicing.count).map(|masks| Slice { results: Slot::new(), masks }).collect();
        Self { slicing, all, expected: Arc::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub(crate) fn offers(&self) -> impl Iterator<Item = Input> {
        self.all.iter().zip(SLOTS).flat_map(|(slice, slot)| slice.results.offers(slot))
    }

    /// Adds to a coordinator's other inputs the slices that some rows need, in the results that most hold.
    pub(crate) fn choose(
        &self,
        inputs: Vec<Input>,
        lacking: &[usize],
        offers: &[&[Input]],
        quorum: usize,
    ) -> Option<Vec<Input>> {
        let slots = Vec::from_iter(self.slicing.needed(lacking).into_iter().map(|slice| SLOTS.start + slice));
        let renumbered = |offer: &&[Input]| {
            Vec::from_iter(
                offer.iter().filter_map(|it| Some(Input { slot: slots.binary_search(&it.slot).ok()?, ..*it })),
            )
        };
        let holders = offers.iter().filter(|offer| inputs.iter().all(|input| offer.contains(input)));
        let offers = Vec::from_iter(holders.map(renumbered));
        let offers = Vec::from_iter(offers.iter().map(Vec::as_slice));
        let chosen = (quorum..=offers.len()).rev().find_map(|holders| one_of_each(slots.len(), &offers, holders))?;
        Some(inputs.into_iter().chain(chosen.into_iter().map(|it| Input { slot: slots[it.slot], ..it })).collect())
    }

    /// Takes that choice out of a plan's inputs, and gives each slice's rows and columns. `None` unless it is just what those
    /// rows need, and this member has it. It may block.
    pub(crate) fn chosen(
        &self,
        inputs: &mut Vec<Input>,
        lacking: &[usize],
    ) -> Option<Vec<(Range<usize>, Arc<Shares>)>> {
        let named = Vec::from_iter(inputs.extract_if(.., |input| SLOTS.contains(&input.slot)));
        let needed = Some(self.slicing.needed(lacking)).filter(|needed| needed.len() == named.len())?;
        let fetch = |(slice, input): (usize, Input)| {
            Some((self.slicing.rows_of(slice), self.all[slice].results.fetch(SLOTS.start + slice, &input)?))
        };
        needed.into_iter().zip(named).map(fetch).collect()
    }

    /// Has them all made, since too few hold the chunk's inputs. Those that were made already are made again only if all were.
    pub(crate) async fn renew(&self, at_once: usize) {
        let has_all = self.all.iter().all(|slice| !slice.results.is_empty());
        let due = Vec::from_iter(self.all.iter().filter(|slice| has_all || slice.results.is_empty()));
        stream::iter(due).for_each_concurrent(at_once, Slice::make).await;
    }
}

impl Slice {
    async fn make(&self) {
        tokio::select! {
            biased;
            () = self.results.excused() => {}
            () = self.results.refill() => {}
        }
    }

    pub async fn made(&self) {
        tokio::select! {
            biased;
            () = self.results.excused() => {}
            _ = self.results.first() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_cover_every_lacking_row_unless_the_chunk_can_work_those_out_itself() {
        let slicing = Slicing { rows: 100, count: 3, most_unsliced: 2 };
        assert_eq!([0, 1, 2].map(|slice| slicing.rows_of(slice)), [0..33, 33..66, 66..100]);
        assert!(slicing.needed(&[0, 99]).is_empty());
        assert_eq!(slicing.needed(&[0, 32, 66]), [0, 2]);
        assert_eq!(slicing.needed(&[33, 34, 65]), [1]);
    }
}
