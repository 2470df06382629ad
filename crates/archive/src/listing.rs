//! What an object has of one upload.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::archive::Tagged;
use ledgerline_ledger::{Position, Upload};
use ledgerline_sharing::Digest;

use crate::cipher::Ciphertext;
use crate::sample_hash;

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
    /// Its packed rows, unless it has none, or was erased or lost before it was archived.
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
        self.tagged().link()
    }

    /// All of it that its driver's account counts.
    pub fn tagged(&self) -> Tagged {
        let Self { ref upload, record, position, tags_nonce, ref tags, .. } = *self;
        Tagged { upload: upload.clone(), record, position, tags_nonce, tags: tags.clone() }
    }

    /// What an object is sorted by.
    pub(crate) fn order(&self) -> (u64, PublicKey, Position, u64) {
        (sample_hash(&self.upload.driver), self.upload.driver, self.position, self.upload.sequence)
    }
}
