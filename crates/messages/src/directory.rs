//! What nodes ask of those who hold a key table. Its directory is public, and the caller checks each answer against the state.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::PartitionId;

/// Asks for a part of a table's directory.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct FetchDirectory {
    /// Whose table.
    pub partition: PartitionId,
    /// The table's number among its batches.
    pub table: u64,
    /// Which part.
    pub part: DirectoryPart,
}

/// What can be asked for. The answer is its encoding.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum DirectoryPart {
    /// The [proof](ledgerline_ledger::archive::Proof) of a driver's account.
    Account(PublicKey),
    /// The objects.
    Catalogue,
    /// The directory's own bytes from some offset, and [at most so many](Self::BYTES).
    Bytes(u64),
}

impl DirectoryPart {
    /// So many are sent at a time.
    pub const BYTES: usize = 1 << 20;
}
