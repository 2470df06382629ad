//! Blocks, as everybody outside the engine sees them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_sharing::Digest;

use crate::Opening;

/// The longest entry.
pub const MAX_ENTRY_BYTES: usize = 1 << 20;
/// The most that the lengths of a block's entries add up to.
pub const MAX_BLOCK_BYTES: usize = 2 << 20;
/// The most entries in a block, where each counts as many times as it [weighs](crate::Config::weigh).
pub const MAX_BLOCK_ENTRIES: usize = 4096;

/// Where a block stands in its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// The same council makes the next block.
    Within,
    /// The next council makes the next block.
    Last,
    /// After the last. It is empty and no part of the log, and serves only to make the last block final.
    Void,
}

/// All that a certificate signs of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// Counts from 1, without gaps.
    pub height: u64,
    /// The round of agreement in which it was proposed. Rounds that fail make no block, so these have gaps, and each
    /// term starts far beyond the one before.
    pub round: u64,
    /// See [`Header::follows`].
    pub parent: Digest,
    /// The proposer's clock, in milliseconds of Unix time. Honest voters found it at most ten seconds behind their clocks,
    /// and at most one ahead unless it is the parent's next millisecond. It is later than the parent's, unless that was over half a
    /// minute ahead of them.
    pub time_ms: u64,
    /// Whether it ends its term.
    pub stage: Stage,
    /// [`Header::commit`] of the entries.
    pub entries: Digest,
}

impl Header {
    /// Names the block, and through `parent` every block before it.
    pub fn digest(&self) -> Digest {
        Digest::of("council header", self)
    }

    /// Whether this is the block after `previous`, in the same term or as the first of the next.
    pub fn follows(&self, previous: &Self) -> bool {
        match previous.stage {
            Stage::Within => self.parent == previous.digest(),
            Stage::Last => self.parent == Opening::after(previous).stand_in().digest(),
            Stage::Void => false,
        }
    }

    /// Binds a header to its entries and their order.
    pub fn commit(entries: &[Bytes]) -> Digest {
        Digest::of("council entries", entries)
    }
}

/// A step of the log. An idle council makes empty ones, to show that it is alive.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// Where the block stands, and what it holds.
    pub header: Header,
    /// The council never looks inside these: unless its [referee](crate::Referee) can tell, they may be nonsense, or repeat earlier ones.
    #[borsh(deserialize_with = "read_entries")]
    pub entries: Vec<Bytes>,
}

impl Block {
    /// Whether the entries are those that the header commits to.
    pub fn is_whole(&self) -> bool {
        self.header.entries == Header::commit(&self.entries)
    }
}

/// Borsh reads `Bytes` a byte at a time, and `Vec<u8>` in bulk.
fn read_entries(reader: &mut impl io::Read) -> io::Result<Vec<Bytes>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MAX_BLOCK_ENTRIES {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "more entries than a block holds"));
    }
    (0..count).map(|_| Vec::<u8>::deserialize_reader(reader).map(Bytes::from)).collect()
}

/// The room left in a block that is being filled.
pub(crate) struct Room {
    bytes: usize,
    entries: usize,
}

impl Room {
    pub fn of_block() -> Self {
        Self::of_bytes(MAX_BLOCK_BYTES)
    }

    /// Of a block that is to have at most so many bytes.
    pub fn of_bytes(bytes: usize) -> Self {
        Self { bytes: bytes.min(MAX_BLOCK_BYTES), entries: MAX_BLOCK_ENTRIES }
    }

    /// Whether there is room for `entry`, which counts as `weight` entries.
    pub fn fits(&self, entry: &[u8], weight: usize) -> bool {
        weight <= self.entries && entry.len() <= self.bytes.min(MAX_ENTRY_BYTES)
    }

    /// Takes that room, if there is.
    pub fn take(&mut self, entry: &[u8], weight: usize) -> bool {
        let fits = self.fits(entry, weight);
        if fits {
            self.bytes -= entry.len();
            self.entries -= weight;
        }
        fits
    }
}
