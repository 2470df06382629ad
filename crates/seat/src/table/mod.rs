//! A seat's key tables: their shares of the keys, and which keys the next committee is to get.
//!
//! A table has a sealed row for each key. Its [directory](self::directory) is its metadata, so the two are staged, scrubbed and lost together.

mod directory;
mod staying;

use std::collections::BTreeMap;

use ledgerline_archive::Listing;
use ledgerline_archive::cipher::{Ciphertext, KEY, Keys, Upload};
use ledgerline_committee::PublicKey;
use ledgerline_disk::FileError;
use ledgerline_ledger::Position;
use ledgerline_ledger::archive::{Catalogued, Table};
use ledgerline_sharing::Shares;
use ledgerline_store::{BatchId, Error};

pub(crate) use self::directory::Indexes;
pub use self::staying::Staying;
use super::{Saved, Seat, Shape, TRIPS};

/// A file in the seat's folder.
const OBJECT: &str = "object";

/// This member's shares of all of a table's keys.
#[derive(Default)]
pub struct KeyShares(Shares);

impl KeyShares {
    /// How many keys.
    pub fn count(&self) -> u64 {
        (self.0.len() / KEY) as u64
    }

    /// Key after key.
    pub fn into_shares(self) -> Shares {
        self.0
    }

    /// One key, if the table has one of that number.
    pub fn get(&self, key: u64) -> Option<&[ledgerline_sharing::Fp]> {
        self.0.chunks(KEY).nth(key.try_into().ok()?)
    }

    /// All that [restores](ledgerline_archive::cipher::restore) some of an object's uploads. Their packed rows come out one after another.
    ///
    /// Those without ciphertext are passed over. The caller must leave out those that are erased, lost or another half's, since one
    /// wrong key refuses them all. It is `None` if the table is not of the object's catalogue.
    pub fn decryption(&self, object: &Catalogued, listings: &[Listing]) -> Option<Decryption> {
        let (mut all, mut pairs, object_key) = (Decryption::default(), BTreeMap::new(), self.get(object.key)?);
        for (upload, rows) in listings.iter().filter_map(|it| Some((&it.upload, it.rows.as_ref()?))) {
            let drivers_key = self.get(rows.key)?;
            let keys = *pairs.entry(rows.key).or_insert_with(|| all.keys.push(drivers_key, object_key));
            all.uploads.push(Upload { keys, sequence: upload.sequence, skip: 0, len: rows.ciphertext.elements.len() });
            all.ciphertexts.push(rows.ciphertext.clone());
        }
        Some(all)
    }
}

/// The arguments of [`restore`](ledgerline_archive::cipher::restore).
#[derive(Default)]
#[allow(missing_docs)]
pub struct Decryption {
    pub keys: Keys,
    pub uploads: Vec<Upload>,
    pub ciphertexts: Vec<Ciphertext>,
}

impl Saved {
    /// A table with so many keys, without a sharing. They are one run, which is nobody's.
    pub fn table(number: u64, keys: u64) -> Self {
        let (sharing, signers) = Default::default();
        Self { number, position: Position(0), sharing, signers, runs: [(PublicKey([0; 32]), keys as usize)].into() }
    }
}

impl Shape {
    pub(crate) fn of_table(saved: &Saved) -> Self {
        Self { width: KEY, cities: 0, rows: saved.rows(), logbooks: 0 }
    }
}

impl Seat {
    /// The table with some number among the partition's batches, if the log still has it.
    pub fn table(&self, number: u64) -> Option<Table> {
        let current = self.node.replica().current();
        current.state.partition(self.tenure.partition).ok()?.archive().numbered(number).cloned()
    }

    /// This committee's current sharing of a table, if the log takes this member to hold that. No seal is checked, so no other will do.
    pub fn held_table(&self, table: &Table) -> Option<BatchId> {
        let current = self.node.replica().current();
        let own = current.state.partition(self.tenure.partition).ok()?.custody(self.tenure.number)?;
        own.holders_of(table.number()).contains(self.place).then_some(())?;
        self.index.borrow().get(table.number()).map(Saved::id)
    }

    /// Reads a sharing of a table. That takes 32 bytes of memory for each key. This blocks.
    pub fn key_shares(&self, id: BatchId) -> Result<KeyShares, Error> {
        let snapshot = self.table_snapshot(id)?;
        let count = snapshot.rows(TRIPS);
        let (rows, mut keys) = (snapshot.select(TRIPS, 0..count)?, Shares::zeros(KEY * count));
        for lane in 0..KEY {
            let column = Shares::from(rows.column(lane)?);
            keys.iter_mut().skip(lane).step_by(KEY).zip(column.iter()).for_each(|(place, &share)| *place = share);
        }
        Ok(KeyShares(keys))
    }

    /// Writes the object of the next draft to disk, in place of the last. It is public. This blocks.
    pub fn keep_object(&self, bytes: &[u8]) -> Result<(), FileError> {
        self.folder.replace(OBJECT, bytes)
    }

    /// Reads that. This blocks.
    pub fn kept_object(&self) -> Result<Option<Vec<u8>>, FileError> {
        self.folder.read(OBJECT)
    }

    /// After a split it may still be in the store of the whole.
    fn table_snapshot(&self, id: BatchId) -> Result<ledgerline_store::Snapshot, Error> {
        match (self.store.snapshot(&[id]), self.estate()) {
            (Err(Error::Missing(_)), Some(estate)) => estate.snapshot(&[id]),
            (snapshot, _) => snapshot,
        }
    }

    /// As [`Self::staying`], with a run for each key. This blocks.
    pub(super) fn staying_in_table(&self, tenure: u64, saved: &Saved) -> Result<Vec<(usize, bool)>, Error> {
        let table = self.table(saved.number).ok_or(Error::Missing(saved.id()))?;
        let (current, catalogue) = (self.node.replica().current(), self.read_catalogue(&table)?);
        let mut both = [tenure, self.tenure.number]
            .map(|tenure| Staying::new((table.keys, &catalogue), current.state.exclusions(), (tenure, self.range)));
        self.read_accounts(&table, |driver, account| both.iter_mut().for_each(|it| it.note(driver, account)))?;
        let [theirs, own] = both.map(|it| it.keys);
        // An earlier committee would take zeros for the key.
        if theirs.iter().zip(own).any(|(&stays, is_here)| stays && !is_here) {
            return Err(Error::Missing(saved.id()));
        }
        Ok(theirs.into_iter().map(|stays| (1, stays)).collect())
    }
}
