//! What the admission of a job sees of the rest of the state.

use crate::{Extent, Parameters, Position, Rules, Version};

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
    /// The most that any of them holds.
    pub widest: Extent,
    pub parameters: Parameters,
    pub rules: Rules,
    pub time_ms: u64,
    pub unix_ms: u64,
}
