//! What an object has of one upload.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Position, Upload};
use ledgerline_sharing::Digest;

use crate::cipher::Ciphertext;

/// Orders the drivers in an object. A sample of drivers is a range of it, and so one run of each object. It is independent
/// of the hash that gives a driver its partition, so a sample is spread over all committees.
pub fn sample_hash(driver: &PublicKey) -> u64 {
    u64::from_be_bytes(*Digest::of("sample of a driver", driver).0.first_chunk().expect("a digest is longer"))
}

/// One archived upload. All of it is public.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// As its batch lists it.
    pub upload: Upload,
    /// The number of that batch.
    pub batch: u64,
    /// The batch's index in the partition's history. With the position and the upload's digest, it gives the upload's link.
    pub record: u64,
    /// The position that saved it.
    pub position: Position,
    /// The manifest's nonce, under which the driver encrypted the tags.
    pub tags_nonce: [u8; 16],
    /// A tag for each row, which only the driver can read.
    pub tags: Vec<u8>,
    /// Its packed rows, unless it was withdrawn before it was archived.
    pub rows: Option<Encrypted>,
}

/// An upload's packed rows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Encrypted {
    /// The number of the driver's key in the key table.
    pub key: u64,
    /// The rows, under that key and the object's.
    pub ciphertext: Ciphertext,
}

impl Listing {
    /// What the driver's next manifest says of it.
    pub fn link(&self) -> Digest {
        Digest::of("saved upload", &(self.record, self.position, Some(self.upload.digest)))
    }

    /// What an object is sorted by.
    pub(crate) fn order(&self) -> (u64, PublicKey, Position, u64) {
        (sample_hash(&self.upload.driver), self.upload.driver, self.position, self.upload.sequence)
    }
}
