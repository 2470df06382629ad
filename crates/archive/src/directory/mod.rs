//! The public part of a partition's key table: its objects, and for each driver its keys and what has been archived.
//!
//! It is a tree of *pages*, each with the drivers of one range of [sample hashes](crate::sample_hash), and one more for the
//! catalogue. So a page proves that a driver is *not* in the archive too, and a member reads one page to answer for a driver.

mod file;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Accumulator, Position};
use ledgerline_sharing::Digest;

pub use self::file::DirectoryFile;
use crate::{Listing, Name, Scope, sample_hash};

/// How many drivers a page has on average, at most.
const PAGE: usize = 16;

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
    /// The sequence number after its last upload's.
    pub next_sequence: u64,
    /// The rows of its uploads, padding included.
    pub rows: u64,
    /// The [link](Listing::link) of the last.
    pub last_link: Digest,
    /// Commits to all its listings in turn, so that a new device can tell whether it has been sent them all.
    pub running_hash: Digest,
    /// Its keys, the oldest first.
    pub keys: Vec<KeyRange>,
}

impl Account {
    /// Counts the driver's next listing. A device does so with those that it recalls, and compares the accounts.
    pub fn add(&mut self, listing: &Listing) {
        self.next_sequence = listing.upload.sequence.saturating_add(1);
        self.rows += listing.upload.runs.iter().map(|&run| u64::from(run)).sum::<u64>();
        self.last_link = listing.link();
        self.running_hash = Digest::of("archived uploads of a driver", &(self.running_hash, listing));
        let Some(key) = listing.rows.as_ref().map(|rows| rows.key) else { return };
        let first = self.keys.pop_if(|last| last.key == key).map_or(listing.position, |it| *it.positions.start());
        self.keys.push(KeyRange { key, positions: first..=listing.position });
    }
}

/// An object, as a catalogue lists it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalogued {
    /// Its name.
    pub name: Name,
    /// Its batches.
    pub scope: Scope,
    /// The number of its key in the key table.
    pub key: u64,
}

/// A whole directory, in memory while the next is made of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Directory {
    /// The objects, the oldest first.
    pub catalogue: Vec<Catalogued>,
    /// Each driver that has an upload in them.
    pub drivers: Page,
}

type Page = BTreeMap<PublicKey, Account>;

impl Directory {
    /// Adds the next object, given its listings in its own order.
    pub fn add(&mut self, object: Catalogued, listings: &[Listing]) {
        self.catalogue.push(object);
        listings.iter().for_each(|listing| self.drivers.entry(listing.upload.driver).or_default().add(listing));
    }

    /// The bytes of each page of drivers, and then of the catalogue.
    fn pages(&self) -> Vec<Vec<u8>> {
        let count = self.drivers.len().div_ceil(PAGE).max(1);
        let mut pages = vec![BTreeMap::new(); count];
        for (driver, account) in &self.drivers {
            pages[page_of(driver, count as u64) as usize].insert(driver, account);
        }
        let pages = pages.iter().map(borsh::to_vec).chain([borsh::to_vec(&self.catalogue)]);
        pages.collect::<Result<_, _>>().expect("a vector accepts every write")
    }
}

/// What the log's state keeps of a directory.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DirectoryRoot(Accumulator);

impl DirectoryRoot {
    /// The index of the page that has a driver, if any has.
    fn page_of(&self, driver: &PublicKey) -> u64 {
        page_of(driver, self.catalogue_page())
    }

    fn catalogue_page(&self) -> u64 {
        self.0.count().saturating_sub(1)
    }
}

/// One page, with its Merkle path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    page: Vec<u8>,
    path: Vec<Digest>,
}

impl Proof {
    /// A driver's account, if this is that driver's page of that directory. With nothing archived, it is the default.
    pub fn account(&self, root: &DirectoryRoot, driver: &PublicKey) -> Option<Account> {
        Some(self.open::<Page>(root, root.page_of(driver))?.remove(driver).unwrap_or_default())
    }

    /// Nothing is decoded before it has been proved.
    fn open<T: BorshDeserialize>(&self, root: &DirectoryRoot, index: u64) -> Option<T> {
        root.0.contains(index, leaf(&self.page), &self.path).then(|| borsh::from_slice(&self.page).ok())?
    }
}

fn page_of(driver: &PublicKey, pages: u64) -> u64 {
    ((u128::from(sample_hash(driver)) * u128::from(pages)) >> u64::BITS) as u64
}

fn leaf(page: &[u8]) -> Digest {
    Digest::of("page of a key table's directory", page)
}
