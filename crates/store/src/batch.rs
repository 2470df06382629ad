//! What the store keeps.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::{Digest, Fp};

/// One sharing of one of the partition's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchId {
    /// Its place among the partition's batches.
    pub sequence: u64,
    /// The name of the sharing.
    pub name: Digest,
}

impl fmt::Display for BatchId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "batch {} (sharing {:?})", self.sequence, self.name)
    }
}

/// A batch's rows of one table, to be written.
pub struct Table<'a> {
    /// The caller's number for the table.
    pub id: u32,
    /// At least one column, all of one length.
    pub columns: Vec<&'a [Fp]>,
}

/// The size of a batch's part of one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shape {
    /// Which table.
    pub table: u32,
    /// Its width, which may differ between batches.
    pub columns: usize,
    /// Its length.
    pub rows: usize,
}

/// A committed batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Held {
    /// Which batch, in which sharing.
    pub id: BatchId,
    /// The log position that saved it.
    pub position: u64,
    /// Its tables.
    pub shapes: Vec<Shape>,
}

impl Table<'_> {
    /// `None` if it has no columns, or ragged ones.
    pub(crate) fn shape(&self) -> Option<Shape> {
        let rows = self.columns.first()?.len();
        let shape = Shape { table: self.id, columns: self.columns.len(), rows };
        self.columns.iter().all(|column| column.len() == rows).then_some(shape)
    }
}
