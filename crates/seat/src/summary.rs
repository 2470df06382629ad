//! Which uploads a summary counts, against those of a version or of its next generation.
//!
//! One rule serves jobs and updates alike: add the uploads that only the target counts, and subtract those that only the summary does.

use std::collections::HashSet;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Exclusions, Partition, Position, Ranges, State, Summary, SummaryDue};
use ledgerline_sharing::Shares;
use ledgerline_store::{BatchId, Error};

use super::{Index, Saved, Seat, Selection, Shape};

/// In the making of a summary, a run costs about as much as so many rows.
const ROWS_OF_A_RUN: usize = 20;
/// An update adds no further row group once it has the cost of so many, which bounds what waits in memory for one page.
const MOST_ADDED: usize = 4;
/// For that reason it starts from empty, and does not subtract more than so many.
const MOST_SUBTRACTED: usize = 8;

/// The uploads in some batches, less those that a version at some position leaves out.
pub type Counted<'a> = (&'a Ranges, Position);

/// Some uploads, each with its batch, sorted by who counts them.
#[derive(Default)]
pub struct Difference {
    /// Only the target.
    pub added: Selection,
    /// Only the summary.
    pub subtracted: Selection,
    /// Both, as far as they were asked for.
    pub common: Selection,
    /// Whether the two may differ in retired uploads too, of which the index knows nothing.
    pub archived: bool,
}

/// The page of a summary that is to be made next.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub struct NextPage {
    /// The generation that it goes on from, unless that is empty.
    pub from: Option<Summary>,
    /// Its own, with the pages before it.
    pub to: Summary,
    /// The saved batches that are read from packs.
    pub packed: Ranges,
}

impl Selection {
    /// Its rows, padding included.
    pub fn rows(&self) -> usize {
        let runs = self.batches.iter().flat_map(|saved| saved.runs.iter().map(|run| (saved.number, run)));
        runs.filter(|(number, run)| !self.excluded.contains(&(*number, run.0))).map(|(_, run)| run.1).sum()
    }

    /// Takes in a later batch, if any of its runs is chosen.
    pub(crate) fn push(&mut self, saved: &Saved, chosen: impl Iterator<Item = bool> + Clone) {
        if chosen.clone().any(|is_chosen| is_chosen) {
            self.batches.push(saved.clone());
            self.excluded
                .extend(saved.runs.iter().zip(chosen).filter(|it| !it.1).map(|(run, _)| (saved.number, run.0)));
        }
    }
}

impl Index {
    /// It must have read the records of all the batches. `is_wanted` picks among the uploads that both count.
    pub fn difference(
        &self,
        exclusions: &Exclusions,
        [summary, target]: [Counted; 2],
        is_wanted: impl Fn(Position, &PublicKey) -> bool,
    ) -> Difference {
        let (mut difference, mut either) = (Difference::default(), summary.0.clone());
        either.add(target.0);
        difference.archived = self.differ_in_archive(exclusions, [summary, target]);
        for saved in either.without(&(0..self.start()).into()).iter().filter_map(|number| self.get(number)) {
            let counts = |(batches, at): Counted, driver: &PublicKey| {
                batches.contains(saved.number) && !exclusions.excludes(at, driver, saved.position)
            };
            let runs = Vec::from_iter(saved.runs.iter().map(|(it, _)| (it, [counts(summary, it), counts(target, it)])));
            difference.added.push(saved, runs.iter().map(|run| run.1 == [false, true]));
            difference.subtracted.push(saved, runs.iter().map(|run| run.1 == [true, false]));
            difference
                .common
                .push(saved, runs.iter().map(|run| run.1 == [true; 2] && is_wanted(saved.position, run.0)));
        }
        difference
    }

    /// Whether two counts may differ in retired uploads.
    pub fn differ_in_archive(&self, exclusions: &Exclusions, counts: [Counted; 2]) -> bool {
        let [summary, target] = counts.map(|(batches, _)| batches.below(self.start()));
        summary != target
            || !target.is_empty() && exclusions.differ(self.range(), self.retired_until(), counts.map(|it| it.1))
    }

    /// Some batches and the whole row groups that follow them, as many as one update takes. So more uploads seldom change that.
    fn extended(&self, batches: &Ranges, partition: &Partition, group_rows: usize) -> Ranges {
        let all = Ranges::from(0..partition.extent.batches).without(&partition.lost);
        let (mut end, mut rows, mut cost) = (None, 0, 0);
        for saved in all.without(batches).iter().map_while(|number| self.get(number)) {
            rows += saved.rows();
            cost += saved.rows() + ROWS_OF_A_RUN * saved.runs.len();
            if rows >= group_rows {
                (end, rows) = (Some(saved.number + 1), 0);
                if cost >= MOST_ADDED * group_rows {
                    break;
                }
            }
        }
        end.map_or_else(|| batches.clone(), |end| all.below(end))
    }
}

impl Seat {
    /// A number that is no page's has no elements.
    pub(super) fn shape_of_page(&self, number: u64) -> Shape {
        let page =
            Summary::numbered(number).and_then(|(_, page)| self.format.schema().summary_pages().get(page).copied());
        let (width, rows) = page.map_or((1, 0), |page| (page.width, page.rows));
        Shape { width, cities: 0, rows, logbooks: 0 }
    }

    /// Reads a page's counts, one column after another. This blocks.
    pub fn page(&self, id: BatchId) -> Result<Shares, Error> {
        let Shape { width, rows, .. } = self.shape_of_page(id.sequence);
        Ok(self.store.snapshot(&[id])?.elements()?.resized(width * rows))
    }

    /// An update begins for a new row group, for as many rows that have been excluded, or for an erasure.
    pub fn next_page(&self, state: &State, partition: &Partition) -> Option<NextPage> {
        let SummaryDue { from, draft, next } = state.summary_due(self.node.network(), partition)?;
        let packed = partition.packed_for(0);
        if let Some(draft) = draft {
            return Some(NextPage { from: from.cloned(), to: draft.clone(), packed });
        }
        let (index, group_rows) = (self.index.borrow(), self.node.network().parameters().row_group_rows() as usize);
        let (mut exclusions, mut excluded) = (from.map_or(Position(0), |from| from.exclusions), HashSet::new());
        for (driver, effective) in state.exclusions().since(exclusions, partition.range) {
            exclusions = exclusions.max(effective);
            excluded.insert(driver);
        }
        let cost = |driver: &PublicKey| index.rows_of(driver) + ROWS_OF_A_RUN * index.uploads_of(driver).len();
        let subtracted: usize = from.map_or(0, |_| excluded.iter().map(cost).sum());
        let from = from.filter(|_| subtracted <= MOST_SUBTRACTED * group_rows);
        let before = from.map(|from| from.batches.clone()).unwrap_or_default();
        // Adding rows would outlast the handoff.
        let batches = if partition.has_confined_summary() {
            before.clone()
        } else {
            index.extended(&before, partition, group_rows)
        };
        let must_subtract = from.is_some() && (subtracted >= group_rows || partition.has_confined_summary());
        let to = Summary { generation: next, batches, exclusions, pages: 0 };
        let counted = [(&before, from.map_or(Position(0), |it| it.exclusions)), (&to.batches, to.exclusions)];
        let is_due = (to.batches != before || must_subtract) && !index.differ_in_archive(state.exclusions(), counted);
        is_due.then(|| NextPage { from: from.cloned(), to, packed })
    }
}
