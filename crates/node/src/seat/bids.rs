//! Why each staged sharing was staged, which tells when the log can no longer take it.
//!
//! A bid is an empty file, made before its sharing is staged and never synced. Losing one wastes some space, since a
//! sharing without a bid is never discarded.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use super::Index;

/// What a sharing is staged for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Bid {
    /// The batch of this number. The log gives that to one entry.
    Batch(u64),
    /// A load of a re-sharing.
    Load {
        /// The member gives no signature for it that counts after this time.
        until_ms: u64,
    },
}

impl Bid {
    /// Whether the log has taken the sharing of this name, or never will on this member's word.
    pub(super) fn is_closed(self, name: &Digest, index: &Index) -> bool {
        match self {
            Self::Batch(number) => number < index.batches.len() as u64,
            Self::Load { until_ms } => index.has_load(name) || until_ms < index.complete_ms,
        }
    }
}

pub(super) struct Bids(PathBuf);

impl Bids {
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder).map(|()| Self(folder))
    }

    pub fn add(&self, bid: Bid, name: Digest) -> io::Result<()> {
        File::create(self.path(bid, name)?).map(drop)
    }

    pub fn remove(&self, bid: Bid, name: Digest) -> io::Result<()> {
        fs::remove_file(self.path(bid, name)?)
    }

    pub fn list(&self) -> io::Result<Vec<(Bid, Digest)>> {
        let parse = |entry: io::Result<fs::DirEntry>| {
            borsh::from_slice(&hex::decode(entry.ok()?.file_name().as_encoded_bytes()).ok()?).ok()
        };
        Ok(fs::read_dir(&self.0)?.filter_map(parse).collect())
    }

    fn path(&self, bid: Bid, name: Digest) -> io::Result<PathBuf> {
        Ok(self.0.join(hex::encode(borsh::to_vec(&(bid, name))?)))
    }
}
