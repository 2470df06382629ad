//! The rows that one attempt works on.

use std::collections::BTreeMap;

use ledgerline_sharing::{Digest, Shares};

/// Consecutive rows of one logbook. A logbook, and a driver, may have any number of runs, in any chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// How many, with their padding.
    pub rows: usize,
    /// A hash of the driver's pseudonym.
    pub driver: Digest,
}

/// How large a chunk may be, so that an attempt fits in some tens of megabytes. A run may be cut anywhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkLimit {
    /// The most rows.
    pub rows: usize,
    /// The most runs.
    pub runs: usize,
}

/// One member's shares of what a round reads from a chunk. [`Round::chunk`](crate::Round::chunk) loads it.
pub struct Chunk {
    pub(crate) runs: Vec<Run>,
    /// Stored columns of the trips, by number.
    pub(crate) columns: BTreeMap<usize, Shares>,
    /// Stored columns of the headers, by city, with an element for each run.
    pub(crate) cities: BTreeMap<usize, Shares>,
    /// What the round before left, unless it is to be worked out again.
    pub(crate) kept: Option<Vec<Shares>>,
}

/// One member's shares of what a round makes of a chunk.
pub struct Summed {
    /// Its part of the round's total.
    pub sums: Shares,
    /// Which of its rows are still in play. It saves the next round some work, and can be done without.
    pub kept: Vec<Shares>,
}

impl Chunk {
    pub(crate) fn rows(&self) -> usize {
        self.runs.iter().map(|run| run.rows).sum()
    }
}
