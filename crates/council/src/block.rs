//! Blocks, as everybody outside the engine sees them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_sharing::Digest;

/// The longest entry.
pub const MAX_ENTRY_BYTES: usize = 1 << 20;
/// The most that the lengths of a block's entries add up to.
pub const MAX_BLOCK_BYTES: usize = 2 << 20;
/// The most entries in a block.
pub const MAX_BLOCK_ENTRIES: usize = 4096;

/// All that a certificate signs of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// Counts from 1, without gaps.
    pub height: u64,
    /// The round of agreement in which it was proposed. Rounds that fail make no block, so these have gaps.
    pub round: u64,
    /// The digest of the previous header.
    pub parent: Digest,
    /// The proposer's clock, in milliseconds of Unix time. It is later than the parent's, and honest voters found it
    /// at most a second ahead of their own clocks and at most ten behind.
    pub time_ms: u64,
    /// [`Header::commit`] of the entries.
    pub entries: Digest,
}

impl Header {
    /// Names the block, and through `parent` every block before it.
    pub fn digest(&self) -> Digest {
        Digest::of("council header", self)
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
    /// The council never looks inside these: they may be nonsense, or repeat earlier ones.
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
        Self { bytes: MAX_BLOCK_BYTES, entries: MAX_BLOCK_ENTRIES }
    }

    /// Takes the room for `entry`, if it fits.
    pub fn take(&mut self, entry: &[u8]) -> bool {
        let fits = self.entries > 0 && entry.len() <= self.bytes.min(MAX_ENTRY_BYTES);
        if fits {
            self.bytes -= entry.len();
            self.entries -= 1;
        }
        fits
    }
}
