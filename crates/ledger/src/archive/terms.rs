//! What a charter or a resolution says of archiving.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::Schema;

/// The terms on which a network archives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Archiving {
    /// How many of the latest rows stay indexed, over all partitions. With `None`, as many as [fit](crate::State::window).
    pub indexed_rows: Option<u64>,
    /// How old a batch must be before it is archived.
    pub after_ms: u64,
}

impl Archiving {
    /// A withdrawal can be held back for an hour, and its clock may be an hour out. After so long, the log has all that end before a batch.
    pub const USUAL_AFTER_MS: u64 = 2 * 3_600_000;

    /// Terms with the usual wait, unless another is given.
    pub fn new(indexed_rows: Option<u64>, after: Option<Duration>) -> Self {
        let after_ms = after.map_or(Self::USUAL_AFTER_MS, |after| after.as_millis().try_into().unwrap_or(u64::MAX));
        Self { indexed_rows, after_ms }
    }

    /// Whether a schema's layout has a summary. Without one, every question would have to read the archive.
    pub fn suits(schema: &Schema) -> bool {
        !schema.summary_pages().is_empty()
    }
}
