//! What an object has of one upload.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::archive::Tagged;
use ledgerline_ledger::{Position, Upload};
use ledgerline_sharing::Digest;

use crate::cipher::Ciphertext;
use crate::sample_hash;

const TAG_BYTES: u64 = 16;

/// One archived upload. All of it is public.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    /// As its batch lists it.
    #[borsh(serialize_with = "write_upload", deserialize_with = "read_upload")]
    pub upload: Upload,
    /// The number of that batch.
    pub batch: u64,
    /// The batch's index in the partition's history. With the position and the upload's digest, it gives the upload's link.
    pub record: u64,
    /// The position that saved it.
    #[borsh(serialize_with = "write_position", deserialize_with = "read_position")]
    pub position: Position,
    /// The manifest's nonce, under which the driver encrypted the tags.
    pub tags_nonce: [u8; 16],
    /// A tag for each row, which only the driver can read. An upload without ciphertext has none.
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

    /// Whether its tags and its ciphertext fit its rows. Objects are for ever, so one that was withdrawn must leave no tags in them.
    pub(crate) fn is_well_formed(&self) -> bool {
        let (rows, tags) = (self.upload.runs.iter().map(|&run| u64::from(run)).sum::<u64>(), self.tags.len() as u64);
        match self.rows.as_ref().map(|it| it.ciphertext.elements.len() as u64) {
            Some(elements) => tags == rows * TAG_BYTES && elements > 0 && elements.is_multiple_of(rows),
            None => tags == 0,
        }
    }

    /// What an object is sorted by.
    pub(crate) fn order(&self) -> (u64, PublicKey, Position, u64) {
        (sample_hash(&self.upload.driver), self.upload.driver, self.position, self.upload.sequence)
    }
}

// Later rules may change the log's types, but not these bytes. Any change to their fields stops this from compiling.

fn write_upload(Upload { driver, sequence, digest, runs }: &Upload, writer: &mut impl Write) -> Result<()> {
    let fields: (&[u8; 32], &u64, &[u8; 32], &Vec<u32>) = (&driver.0, sequence, &digest.0, runs);
    fields.serialize(writer)
}

fn read_upload(reader: &mut impl Read) -> Result<Upload> {
    let (driver, sequence, digest, runs) = <([u8; 32], u64, [u8; 32], Vec<u32>)>::deserialize_reader(reader)?;
    Ok(Upload { driver: PublicKey(driver), sequence, digest: Digest(digest), runs })
}

fn write_position(position: &Position, writer: &mut impl Write) -> Result<()> {
    u64::serialize(&position.0, writer)
}

fn read_position(reader: &mut impl Read) -> Result<Position> {
    u64::deserialize_reader(reader).map(Position)
}
