//! What the admission of a job sees of the rest of the state.

use crate::{Extent, Parameters, PartitionId, Position, Rules, Version};

/// What admission needs to know of the rest of the state.
#[derive(Clone, Copy)]
pub(crate) struct Present {
    /// The version that would be made now.
    pub version: Version,
    /// The position at which the last exclusion took effect.
    pub excluded: Position,
    /// How many records the public history has.
    pub records: u64,
    pub partitions: usize,
    /// A bit for each of the first of them.
    pub in_handoff: u128,
    /// The rows that are not retired, if any are. A job is charged for those only when it reads them.
    pub indexed_rows: Option<u64>,
    /// The most that a job can read in any of them.
    pub widest: Extent,
    pub parameters: Parameters,
    pub rules: Rules,
    pub time_ms: u64,
    pub unix_ms: u64,
}

impl Present {
    /// Partitions take turns to be home. One that is being handed over passes its turn on, since its links are busy, its masks may be
    /// gone, and its committee may change in the middle of the job.
    pub fn home(&self, turn: u64) -> PartitionId {
        let in_turn = |later: u64| ((turn + later) % self.partitions as u64) as u32;
        let is_settled = |&it: &u32| self.in_handoff.unbounded_shr(it) & 1 == 0;
        PartitionId((0..self.partitions as u64).map(in_turn).find(is_settled).unwrap_or(in_turn(0)))
    }
}
