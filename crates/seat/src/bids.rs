//! Why each staged sharing was staged, which tells when the log can no longer take it.
//!
//! A bid is an empty file, made before its sharing is staged and never synced. Losing one wastes some space, since a
//! sharing without a bid is never discarded.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_disk::{Dir, Entry, Result};
use ledgerline_messages::wire;
use ledgerline_sharing::Digest;

use super::Index;

const FOLDER: &str = "bids";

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
            Self::Batch(number) => number < index.end(),
            Self::Load { until_ms } => index.has_load(name) || until_ms < index.complete_ms,
        }
    }
}

/// Those in a seat's folder.
pub(super) struct Bids(Dir);

impl Bids {
    pub fn open(seat: Dir) -> Result<Self> {
        seat.make_folder(FOLDER).map(|_| Self(seat))
    }

    pub fn add(&self, bid: Bid, name: Digest) -> Result<()> {
        if !self.0.has(FOLDER)? {
            self.0.make_folder(FOLDER)?;
        }
        self.0.file_to_write(path(bid, name)).map(drop)
    }

    pub fn remove(&self, bid: Bid, name: Digest) -> Result<()> {
        self.0.remove(path(bid, name))
    }

    pub fn list(&self) -> Result<Vec<(Bid, Digest)>> {
        let Some(folder) = self.0.folder(FOLDER)? else { return Ok(Vec::new()) };
        let parse = |entry: Entry| borsh::from_slice(&hex::decode(entry.name).ok()?).ok();
        Ok(folder.list()?.into_iter().filter_map(parse).collect())
    }
}

fn path(bid: Bid, name: Digest) -> String {
    format!("{FOLDER}/{}", hex::encode(wire::encode(&(bid, name))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seat_goes_on_bidding_after_the_folder_of_its_bids_is_deleted() {
        let scratch = tempfile::tempdir().unwrap();
        let bids = Bids::open(Dir::open(scratch.path()).unwrap()).unwrap();
        bids.0.remove_folder(FOLDER).unwrap();
        bids.add(Bid::Load { until_ms: 0 }, Digest::default()).unwrap();
        assert_eq!(bids.list().unwrap().len(), 1);
    }
}
