//! The rows that one attempt works on.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use ledgerline_sharing::{Digest, Shares};

/// Consecutive rows of one logbook. A logbook, and a driver, may have any number of runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// How many, with their padding.
    pub rows: usize,
    /// A hash of the driver's pseudonym.
    pub driver: Digest,
}

/// How large a chunk may be, so that an attempt fits in some tens of megabytes, or about a hundred with masks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkLimit {
    /// The most rows.
    pub rows: usize,
    /// The most runs.
    pub runs: usize,
    /// The most drivers, if the job sums by driver. Then chunks must be [gathered](Self::gather). Otherwise a run may be
    /// cut anywhere.
    pub drivers: Option<usize>,
}

impl ChunkLimit {
    /// Sorts all of a partition's runs into chunks of whole drivers, each driver's side by side, and gives their numbers.
    /// Drivers go by their first run, which keeps reads close together. One who alone is over the limit gets a chunk.
    pub fn gather(&self, runs: &[Run]) -> Vec<Vec<usize>> {
        let (mut places, mut drivers) = (HashMap::new(), Vec::<Vec<usize>>::new());
        for (at, run) in runs.iter().enumerate() {
            let place = *places.entry(run.driver).or_insert(drivers.len());
            drivers.resize(drivers.len().max(place + 1), Vec::new());
            drivers[place].push(at);
        }
        let (most, mut used) = ([self.rows, self.runs, self.drivers.unwrap_or(usize::MAX)], [0; 3]);
        let mut chunks = Vec::<Vec<usize>>::new();
        for own in drivers {
            let size = [own.iter().map(|&at| runs[at].rows).sum(), own.len(), 1];
            match chunks.last_mut().filter(|_| (0..3).all(|i| used[i] + size[i] <= most[i])) {
                Some(last) => last.extend(own),
                None => {
                    used = [0; 3];
                    chunks.push(own);
                }
            }
            (0..3).for_each(|i| used[i] += size[i]);
        }
        chunks
    }
}

/// One member's shares of what a round reads from a chunk. [`Round::chunk`](crate::Round::chunk) loads it.
#[derive(Default)]
pub struct Chunk {
    pub(crate) runs: Vec<Run>,
    /// How many rows the partition's earlier chunks have.
    pub(crate) first: usize,
    /// Stored columns of the trips, by number.
    pub(crate) columns: BTreeMap<usize, Shares>,
    /// Stored columns of the headers, by city, with an element for each run.
    pub(crate) cities: BTreeMap<usize, Shares>,
    /// If the rows stand for the cells of a grouping, which each is.
    pub(crate) cells: Vec<usize>,
    /// What the round before left, unless it is to be worked out again.
    pub(crate) left: Option<Left>,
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
    /// Those that the first round worked out for all.
    pub derived: Vec<Arc<Shares>>,
    /// Which rows are still in play.
    pub kept: Vec<Shares>,
}

impl Chunk {
    pub(crate) fn rows(&self) -> usize {
        self.runs.iter().map(|run| run.rows).sum()
    }

    /// Where its rows lie among the partition's.
    pub(crate) fn place(&self) -> std::ops::Range<usize> {
        self.first..self.first + self.rows()
    }
}
