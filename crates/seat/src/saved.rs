//! A batch as the log describes it.

use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Derived, Position, Seats, Span};
use ledgerline_sharing::Digest;
use ledgerline_store::BatchId;

/// The room that a batch takes besides its rows, in rows.
const OVERHEAD: u64 = 4;

/// A batch that the log has, whether or not this member holds it. A derived one has the runs of its row group,
/// and a pack's are counted in its sealed rows.
#[derive(Clone, Debug)]
pub struct Saved {
    /// Its number, which is its sequence in the store and its index in the partition's history.
    pub number: u64,
    /// The position that saved it.
    pub position: Position,
    /// The name of this committee's current sharing of it, or zeros if it has none yet.
    pub sharing: Digest,
    /// Who signed for that.
    pub signers: Seats,
    /// Each run's driver and padded length, in the order of the rows.
    pub runs: Arc<[(PublicKey, usize)]>,
}

impl Saved {
    /// Its current sharing, as the store knows it.
    pub fn id(&self) -> BatchId {
        BatchId { sequence: self.number, name: self.sharing }
    }

    /// What it has of the drivers in a range. Every half has all of a key table.
    #[must_use]
    pub fn within(&self, range: Span) -> Self {
        let stays = |run: &(PublicKey, usize)| Derived::is_table(self.number) || range.covers(&run.0);
        Self { runs: self.runs.iter().copied().filter(stays).collect(), ..*self }
    }

    /// Its rows, padding included.
    pub fn rows(&self) -> usize {
        self.runs.iter().map(|run| run.1).sum()
    }

    /// The driver of each of its uploads that has runs.
    pub(super) fn drivers(&self) -> impl Iterator<Item = PublicKey> {
        self.runs.chunk_by(|a, b| a.0 == b.0).map(|runs| runs[0].0)
    }

    pub(super) fn room(&self) -> u64 {
        // A pack's sealed row is a tenth as wide, and the papers of a run take about as much as a whole one. A key and its account are as small.
        OVERHEAD
            + if Derived::travels_alone(self.number) { self.rows() / 10 + self.runs.len() } else { self.rows() } as u64
    }

    pub(super) fn leading(&self) -> Taken {
        Taken { first: self.id(), saved_at: self.position }
    }
}

/// Sharings that the log has taken, and that are staged as one file.
#[derive(Clone, Copy, Debug)]
pub(super) struct Taken {
    pub(crate) first: BatchId,
    /// The position that saved the first.
    pub(crate) saved_at: Position,
}
