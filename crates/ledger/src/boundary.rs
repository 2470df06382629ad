//! Where a partition's window begins.
//!
//! The batches before the *boundary* are retired into the archive. Nobody keeps their records or hands on their shares, so seats,
//! books and row groups all begin here. To hold one of them is to hold the key table.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::archive::Remains;
use crate::{Accumulator, Derived, Extent, Partition, Position, Ranges};

/// What stands for the batches that are retired into the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Boundary {
    /// The partition's history up to here.
    pub records: Accumulator,
    /// No retired batch was saved after this, and no other until after it.
    pub position: Position,
    /// How much they have of the partition's drivers.
    pub extent: Extent,
    /// How much of that is in the lower half of its range. Of what was retired before a split, this is an estimate.
    pub lower: Extent,
}

impl Boundary {
    /// The number of the first batch that is not retired.
    pub fn batches(&self) -> u64 {
        self.records.count()
    }
}

/// What the state has of a partition's retirements.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Retiring {
    pub boundary: Boundary,
    /// The committee that last moved it.
    pub tenure: u64,
    /// Where it moves next, once the jobs from before some time have ended.
    pub announced: Option<(u64, Boundary)>,
    /// The key table that stands for the retired batches.
    pub table: Option<Derived>,
    /// When a table was last given up, and with it the sequence numbers of the drivers who had no later upload.
    pub renumbered: Position,
    /// What it takes to move the boundary back, until the committee that last moved it is released.
    pub remains: Option<Remains>,
    pub reinstatements: u32,
}

impl Retiring {
    /// Those of the halves of a split. Running jobs cut their rows again then, so nothing stays announced. No half copies retired shares.
    pub fn halves(&self) -> [Self; 2] {
        let Boundary { extent: whole, lower, .. } = self.boundary;
        [lower, whole.each(lower, u64::saturating_sub)].map(|extent| {
            let extent = Extent { batches: whole.batches, ..extent };
            let lower = Extent { batches: whole.batches, ..extent.each(extent, |count, _| count / 2) };
            let boundary = Boundary { extent, lower, ..self.boundary.clone() };
            Self { boundary, announced: None, remains: None, ..*self }
        })
    }
}

impl Partition {
    /// Where its window begins.
    pub fn boundary(&self) -> &Boundary {
        &self.retiring.boundary
    }

    /// Where it begins for a job that began at some time. No later batch is retired while that job runs.
    pub fn boundary_for(&self, began_ms: u64) -> &Boundary {
        self.retiring.announced.as_ref().filter(|(ms, _)| *ms < began_ms).map_or(self.boundary(), |(_, next)| next)
    }

    /// The batches that are only in the archive. Those that have been given up are nowhere.
    pub fn archived_batches(&self) -> Ranges {
        Ranges::from(0..self.boundary().batches()).without(&self.lost)
    }

    /// How many rows have been retired, padding included.
    pub fn archived_rows(&self) -> u64 {
        self.boundary().extent.rows
    }

    /// How much it holds that is not retired. Only this counts against its bound.
    pub fn indexed(&self) -> Extent {
        self.extent.each(self.boundary().extent, u64::saturating_sub)
    }

    /// Stands for the records that its members no longer keep: those of retired batches, and those that went with a total loss.
    pub fn unkept(&self) -> &Accumulator {
        std::cmp::max_by_key(&self.forgotten, &self.boundary().records, |history| history.count())
    }

    /// Whether a committee that held the last retired batches has yet to be released.
    pub fn has_retired_shares(&self) -> bool {
        self.boundary().batches() > self.forgotten.count() && self.custody(self.retiring.tenure).is_some()
    }
}
