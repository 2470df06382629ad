//! Which uploads a summary counts, against those of a version or of its next generation.
//!
//! One rule serves jobs and updates alike: add the uploads that only the target counts, and subtract those that only the summary does.

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Derived, Exclusions, Position, Ranges, Snapshot, Summary};
use ledgerline_query::SummaryPage;
use ledgerline_sharing::Shares;
use ledgerline_store::{BatchId, Error};

use super::{Index, Saved, Seat, Selection, Shape};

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
}

impl Selection {
    /// Its rows, padding included.
    pub fn rows(&self) -> usize {
        let runs = self.batches.iter().flat_map(|saved| saved.runs.iter().map(|run| (saved.number, run)));
        runs.filter(|(number, run)| !self.excluded.contains(&(*number, run.0))).map(|(_, run)| run.1).sum()
    }

    /// The same with only some of its uploads.
    #[must_use]
    pub fn only(mut self, is_wanted: impl Fn(Position, &PublicKey) -> bool) -> Self {
        let (batches, excluded) = (std::mem::take(&mut self.batches), std::mem::take(&mut self.excluded));
        for saved in &batches {
            let is_chosen = |driver| !excluded.contains(&(saved.number, driver)) && is_wanted(saved.position, &driver);
            self.push(saved, Vec::from_iter(saved.runs.iter().map(|run| is_chosen(run.0))).into_iter());
        }
        self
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
    /// It must have read the records of all the batches, and leaves out those that are retired. `is_wanted` picks among the uploads that both count.
    pub fn difference(
        &self,
        exclusions: &Exclusions,
        [summary, target]: [Counted; 2],
        is_wanted: impl Fn(Position, &PublicKey) -> bool,
    ) -> Difference {
        let (mut difference, mut either) = (Difference::default(), summary.0.clone());
        either.add(target.0);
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
}

impl Seat {
    /// The saved batches that standard questions read beside the summary: the later ones, those with uploads to subtract, and those with
    /// an edition's new drivers. Without a summary that is all. It goes by the records that have been read.
    pub fn beside_summary(&self, current: &Snapshot) -> Ranges {
        let (state, index) = (&current.state, self.index());
        let partition = state.partition(self.tenure.partition).ok();
        let Some((partition, summary)) = partition.and_then(|it| Some((it, it.summary_within_reach(state.roster())?)))
        else {
            return (0..Derived::SERIES).into();
        };
        let (index, old) = (index.borrow(), state.jobs().old_to_all(self.node.network().parameters()));
        let new = index.saved().rev().take_while(|saved| old.is_some_and(|old| saved.position > old));
        let mut batches = Ranges::from(new.last().map_or(u64::MAX, |it| it.number).min(summary.end())..Derived::SERIES);
        for (driver, _) in state.exclusions().since(summary.exclusions, partition.range) {
            batches.add(&index.uploads_of(&driver).iter().copied().collect());
        }
        batches
    }

    /// What the page with some number in its generation holds.
    pub fn summary_page(&self, page: usize) -> SummaryPage {
        self.format.schema().summary_page(page, self.node.network().parameters().drivers_a_page())
    }

    /// A number that is no page's has no elements.
    pub(super) fn shape_of_page(&self, number: u64) -> Shape {
        let page = Summary::numbered(number).map(|(_, page)| self.summary_page(page));
        let (width, rows) = page.map_or((1, 0), |page| (page.width, page.rows));
        Shape { width, cities: 0, rows, logbooks: 0 }
    }

    /// Reads a page's counts, one column after another. This blocks.
    pub fn page(&self, id: BatchId) -> Result<Shares, Error> {
        let Shape { width, rows, .. } = self.shape_of_page(id.sequence);
        Ok(self.store.snapshot(&[id])?.elements()?.resized(width * rows))
    }
}
