//! The public side of an upload, as drivers make it and committees keep it.
//!
//! An upload shares one vector: the header of each run, and then the rows of each run. It is dealt in *pieces*, so that no
//! message and no step of the driver's work grows with it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_committee::{PublicKey, Upload};
use ledgerline_query::{Format, MAX_DRIVER_ROWS, padded_rows};
use ledgerline_sharing::Digest;

/// The most rows in one upload, padding included. Each member has all of them in memory until they are saved.
pub const MAX_ROWS: usize = 1 << 17;

/// The most rows that one driver may ever save, padding included. Plans rely on it.
pub const DRIVERS_ROWS: usize = MAX_DRIVER_ROWS as usize;

/// Likewise for uploads, each of which stays in the log's history.
pub const DRIVERS_UPLOADS: usize = 1 << 15;

/// The most elements in one piece.
pub const PIECE: usize = 1 << 19;

/// The same in an upload from a page, whose gateway takes short calls only, and whose link may be poor.
const SHORT_PIECE: usize = 1 << 15;

/// The length of a trip's tag, by which its driver knows it again.
pub const TAG_BYTES: usize = 16;

/// What a driver says of an upload. Every piece is signed under it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The driver's pseudonym.
    pub driver: PublicKey,
    /// How many of the driver's uploads were saved before it.
    pub sequence: u64,
    /// The [link](super::Filing::link) of the last of those, or else the pseudonym. Only the driver reads it.
    pub previous: Digest,
    /// Fresh for each upload. The tags are encrypted under it.
    pub nonce: [u8; 16],
    /// How many cities the log had when it was made. Its logbooks are in those, and in no spare place.
    pub cities: u32,
    /// The [hash](Self::hash_names) of their names. After a decree the same places may be other cities'.
    pub names: Digest,
    /// The length of each run, padding included.
    pub runs: Vec<u32>,
    /// The [hash](Self::hash_tags) of the tags.
    pub tags: Digest,
    /// Whether it is dealt in short pieces, as a page's is.
    pub has_short_pieces: bool,
}

impl Manifest {
    /// What a manifest says of its tags.
    pub fn hash_tags(tags: &[u8]) -> Digest {
        Digest::of("tags", &()).keyed(tags)
    }

    /// What a manifest says of its cities.
    pub fn hash_names(cities: &[String]) -> Digest {
        Digest::of("cities", &cities)
    }

    /// Whether its places mean in a log with this format what they meant to its driver.
    pub fn has_cities_of(&self, format: &Format) -> bool {
        format.schema().cities().get(..self.cities as usize).is_some_and(|known| Self::hash_names(known) == self.names)
    }

    /// Whether it has no runs. Such an upload only spends its sequence number, so that no other can be saved under it.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether it has at most a run for each city, all of padded lengths.
    pub fn is_well_formed(&self, format: &Format) -> bool {
        (1..=format.schema().places()).contains(&(self.cities as usize))
            && self.runs.len() <= self.cities as usize
            && self.runs.iter().all(|&rows| padded_rows(rows as usize) == rows as usize)
    }

    /// How many rows it has, padding included.
    pub fn rows(&self) -> usize {
        self.runs.iter().map(|&rows| rows as usize).sum()
    }

    /// How many elements the headers take.
    pub fn header_elements(&self, format: &Format) -> usize {
        self.runs.len() * format.headers().upload_width()
    }

    /// How many elements it shares.
    pub fn elements(&self, format: &Format) -> usize {
        self.header_elements(format) + self.rows() * format.trips().upload_width()
    }

    /// How many elements each piece but the last has.
    pub fn piece_elements(&self) -> usize {
        if self.has_short_pieces { SHORT_PIECE } else { PIECE }
    }

    /// The elements of each piece. Even an empty upload has one, which bears its driver's signature.
    pub fn pieces(&self, format: &Format) -> impl ExactSizeIterator<Item = Range<usize>> + use<> {
        let (elements, piece) = (self.elements(format), self.piece_elements());
        (0..elements.max(1)).step_by(piece).map(move |start| start..elements.min(start + piece))
    }

    /// What the dealing of one piece names as its manifest.
    pub fn of_piece(&self, index: u32) -> Digest {
        Digest::of("piece of an upload", &(self, index))
    }
}

/// All that a driver signed for one upload. The log has its hash, and members keep it with their shares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Papers {
    /// What the upload is.
    pub manifest: Manifest,
    /// A tag for each row, encrypted under the driver's secret.
    pub tags: Bytes,
    /// The signed commitment of each piece.
    pub dealings: Vec<Upload>,
}

impl Papers {
    /// The upload's name.
    pub fn digest(&self) -> Digest {
        Digest::of("papers", self)
    }

    /// The upload as a batch lists it.
    pub fn listing(&self) -> ledgerline_ledger::Upload {
        let Manifest { driver, sequence, ref runs, .. } = self.manifest;
        ledgerline_ledger::Upload { driver, sequence, digest: self.digest(), runs: runs.clone() }
    }
}
