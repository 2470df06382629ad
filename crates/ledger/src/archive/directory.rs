//! What the log can check of a key table's directory, which is public.
//!
//! It has the catalogue, and a Merkle tree of *pages*. Each of those has the accounts of one range of pseudonyms, so a page proves that
//! a driver is *not* in the archive too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use super::catalogue::Catalogued;
use crate::{Accumulator, Position, Upload};

/// All that a driver needs of one archived upload. It has no ciphertext, so it stays the same if its object is made again.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tagged {
    /// As its batch lists it.
    pub upload: Upload,
    /// That batch's index in the partition's history.
    pub record: u64,
    /// The position that saved it.
    pub position: Position,
    /// The manifest's nonce, under which the driver encrypted the tags.
    pub tags_nonce: [u8; 16],
    /// A tag for each row, unless the upload was erased or lost before it was archived.
    pub tags: Vec<u8>,
}

impl Tagged {
    /// What the driver's next manifest says of it.
    pub fn link(&self) -> Digest {
        link(self.record, self.position, Some(self.upload.digest))
    }
}

/// The link of an upload, given its place in the log and its digest, unless its papers are lost.
pub fn link(record: u64, position: Position, digest: Option<Digest>) -> Digest {
    Digest::of("saved upload", &(record, position, digest))
}

/// The uploads that one of a driver's keys covers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRange {
    /// Its number in the key table.
    pub key: u64,
    /// The positions of the first and the last.
    pub positions: RangeInclusive<Position>,
}

/// What has been archived of one driver. All of it stays after an erasure.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// The position that saved its first upload. Drivers have their totals in a summary in this order.
    pub first: Option<Position>,
    /// The sequence number after its last upload's.
    pub next_sequence: u64,
    /// The rows of its uploads, padding included.
    pub rows: u64,
    /// The [link](Tagged::link) of the last.
    pub last_link: Digest,
    /// Commits to all its uploads in turn, so that a new device can tell whether it has been sent them all.
    pub running_hash: Digest,
    /// Its keys, the oldest first. Only uploads with trips have one.
    pub keys: Vec<KeyRange>,
}

impl Account {
    /// Counts the driver's next upload. A device does so with those that it recalls, and compares the running hashes.
    pub fn add(&mut self, tagged: &Tagged) {
        self.first.get_or_insert(tagged.position);
        self.next_sequence = tagged.upload.sequence.saturating_add(1);
        self.rows += tagged.upload.runs.iter().map(|&run| u64::from(run)).sum::<u64>();
        self.last_link = tagged.link();
        self.running_hash = Digest::of("archived uploads of a driver", &(self.running_hash, tagged));
    }

    /// Notes the key of the driver's next upload that has one.
    pub fn add_key(&mut self, key: u64, position: Position) {
        let first = self.keys.pop_if(|last| last.key == key).map_or(position, |it| *it.positions.start());
        self.keys.push(KeyRange { key, positions: first..=position });
    }
}

/// All the accounts of a range of pseudonyms. Pages are cut by count, so drivers cannot swell one by their choice of keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    /// Where the range begins.
    pub from: PublicKey,
    /// Where the next begins, if there is one.
    pub until: Option<PublicKey>,
    /// By pseudonym.
    pub accounts: BTreeMap<PublicKey, Account>,
}

impl Page {
    /// The hash of one's bytes.
    pub fn leaf(bytes: &[u8]) -> Digest {
        Digest::of("page of a key table's directory", bytes)
    }
}

/// What the log's state keeps of a directory.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DirectoryRoot {
    /// The number of its format.
    pub format: u8,
    /// Its pages.
    pub pages: Accumulator,
    /// Its objects.
    pub catalogue: Accumulator,
}

impl DirectoryRoot {
    /// That of the directories which this program writes.
    pub const FORMAT: u8 = 1;

    /// The root of some pages and objects.
    pub fn new(pages: Accumulator, objects: &[Catalogued]) -> Self {
        let mut catalogue = Accumulator::default();
        objects.iter().for_each(|object| catalogue.push(object.leaf()));
        Self { format: Self::FORMAT, pages, catalogue }
    }

    /// Whether these are all the objects of its catalogue, the oldest first.
    pub fn has_catalogue(&self, objects: &[Catalogued]) -> bool {
        *self == Self::new(self.pages.clone(), objects)
    }
}

/// One page, with its Merkle path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// Its place among the pages.
    pub index: u64,
    /// Its bytes.
    pub page: Vec<u8>,
    /// From the page up.
    pub path: Vec<Digest>,
}

impl Proof {
    /// A driver's account, if this is that driver's page of that directory. With nothing archived, it is the default.
    pub fn account(&self, root: &DirectoryRoot, driver: &PublicKey) -> Option<Account> {
        // Nothing is decoded before it has been proved.
        let is_proved =
            root.format == DirectoryRoot::FORMAT && root.pages.contains(self.index, Page::leaf(&self.page), &self.path);
        let Page { from, until, mut accounts } = is_proved.then(|| borsh::from_slice(&self.page).ok())??;
        let is_its = from <= *driver && until.is_none_or(|until| *driver < until);
        is_its.then(|| accounts.remove(driver).unwrap_or_default())
    }
}
