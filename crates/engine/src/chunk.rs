//! The rows that one attempt works on.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_sharing::{Digest, Shares};

use crate::Portion;
use crate::figures::Carried;
use crate::gather::are_short;

/// Consecutive rows of one logbook. A logbook, and a driver, may have any number of runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// How many, with their padding.
    pub rows: usize,
    /// A hash of the driver's pseudonym.
    pub driver: Digest,
    /// Whether an earlier edition may have held them. They count in every figure, and in no test for enough drivers.
    pub is_old: bool,
    /// The position at which they were saved. Rows that are no trips have zero.
    pub saved: u64,
}

/// One member's shares of what a round holds of a chunk. [`Round::chunk`](crate::Round::chunk) loads it, and a [`Reader`](crate::Reader) gives the rest.
#[derive(Clone, Default)]
pub struct Chunk {
    pub(crate) runs: Vec<Run>,
    /// How many rows the partition's earlier chunks have.
    pub(crate) first: usize,
    /// Stored columns of the trips, by number.
    pub(crate) columns: BTreeMap<usize, Shares>,
    /// The rows on which the derived columns have yet to be worked out.
    pub(crate) lacking: Option<Box<Lacking>>,
    /// Whether every row came with all that the round could use.
    pub(crate) has_derived: bool,
    /// Stored columns of the headers, by city, with an element for each run.
    pub(crate) cities: Arc<BTreeMap<usize, Shares>>,
    /// If the rows stand for the cells of a grouping, which each is.
    pub(crate) cells: Vec<usize>,
    /// If that is a [secret](crate::sparse), a column for each cell instead.
    pub(crate) secret_cells: Vec<Arc<Shares>>,
    /// What the round before left, unless it is to be worked out again.
    pub(crate) left: Option<Left>,
    pub(crate) portion: Portion,
    /// In a closing chunk, the total of its pieces' subtotals.
    pub(crate) subtotals: Shares,
    /// If each run stands for a running figure, what that has besides.
    pub(crate) carried: Option<Carried>,
}

/// One member's shares of what a round makes of a chunk.
pub struct Summed {
    /// Its part of the round's total.
    pub sums: Shares,
    pub(crate) left: Left,
}

/// Columns that save the next round some work, and can be done without.
#[derive(Clone, Default)]
pub(crate) struct Left {
    /// Those that the first round worked out for all, and then any secret cells.
    pub derived: Vec<Arc<Shares>>,
    /// Which rows are still in play.
    pub kept: Vec<Shares>,
    /// In a piece, its part of its driver's sums. The closing chunk cannot do without these.
    pub subtotals: Shares,
}

impl Summed {
    /// A piece that adds nothing to any of so many sums.
    pub fn piece(sums: usize, subtotals: Shares) -> Self {
        Self { sums: Shares::zeros(sums), left: Left { subtotals, ..Left::default() } }
    }

    /// All that it consists of, and how many of those the first round worked out.
    pub fn vectors(&self) -> (usize, Vec<&Shares>) {
        let Left { derived, kept, subtotals } = &self.left;
        (
            derived.len(),
            [&self.sums, subtotals].into_iter().chain(derived.iter().map(Arc::as_ref)).chain(kept).collect(),
        )
    }

    /// Puts those together again.
    pub fn from_vectors(derived: usize, vectors: Vec<Shares>) -> Self {
        let mut vectors = vectors.into_iter();
        let [sums, subtotals] = [(); 2].map(|()| vectors.next().unwrap_or_default());
        let derived = vectors.by_ref().take(derived).map(Arc::new).collect();
        Self { sums, left: Left { derived, kept: vectors.collect(), subtotals } }
    }

    /// Has it keep its chunk's own columns too, where no store has those.
    #[must_use]
    pub fn with_columns(mut self, columns: Shares) -> Self {
        self.left.kept.push(columns);
        self
    }

    /// Those, if it was given any.
    pub fn columns(&self) -> Option<&Shares> {
        self.left.kept.last()
    }

    /// In a piece, its part of its driver's sums. Otherwise there are none.
    pub fn subtotals(&self) -> &Shares {
        &self.left.subtotals
    }
}

impl Chunk {
    /// Says what it is of a long driver. A closing chunk needs this round's subtotals, which must count each piece once.
    #[must_use]
    pub fn being(self, portion: Portion, subtotals: impl IntoIterator<Item = Shares>) -> Self {
        let subtotals = subtotals.into_iter().reduce(|a, b| a + &b);
        // A closing chunk has no rows, so its driver takes the place of the last piece's last.
        let first = self.first - usize::from(subtotals.is_some());
        Self { portion, first, subtotals: subtotals.unwrap_or_default(), ..self }
    }

    /// Whether it has only whole drivers who are short.
    pub(crate) fn is_short(&self) -> bool {
        self.portion == Portion::Whole && are_short(&self.runs)
    }

    pub(crate) fn rows(&self) -> usize {
        self.runs.iter().map(|run| run.rows).sum()
    }

    /// Where its rows lie among the partition's.
    pub(crate) fn place(&self) -> std::ops::Range<usize> {
        self.first..self.first + self.rows()
    }
}

/// Those of a chunk's rows that lack the derived columns that are read.
#[derive(Clone)]
pub(crate) struct Lacking {
    pub places: Vec<usize>,
    pub rows: Chunk,
}
