//! Getting listings from the slots' owners.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_archive::{Listing, ReadError};
use ledgerline_committee::Class;
use ledgerline_ledger::archive::{Catalogued, Table, sample_hash};
use ledgerline_ledger::{Position, Ranges};
use ledgerline_messages::wire;
use ledgerline_sharing::Digest;

use super::decrypting::Sealed;
use super::{Archived, Found, Sought};
use crate::{Seat, blocking};

/// Objects are taken together until they may have so many of the rows. A sample of one has too few to fill a piece.
const GROUP_ROWS: u64 = 1 << 17;
/// How many of a group's objects are read at once.
const AT_ONCE: usize = 4;

/// Why some retired uploads were not fetched.
#[derive(Debug, thiserror::Error)]
pub enum Unread {
    /// They have more rows than the caller would take.
    #[error("they have too many rows")]
    TooMany,
    /// It may be there later.
    #[error("nobody who answers has the key table's directory")]
    Directory,
    /// Likewise.
    #[error(transparent)]
    Object(#[from] ReadError),
    /// This node has no room for them.
    #[error(transparent)]
    Disk(#[from] ledgerline_disk::FileError),
}

/// The hashes of some drivers, each with the positions that one of its keys covers.
type Drivers = [(u64, RangeInclusive<Position>)];

impl Seat {
    /// The oldest confirmed table that has the keys of all the batches below some number.
    pub fn table_below(&self, batch: u64) -> Option<Table> {
        let current = self.node.replica().current();
        let archive = current.state.partition(self.tenure.partition).ok()?.archive();
        [archive.settled(), archive.table()].into_iter().flatten().find(|table| table.end() >= batch).cloned()
    }

    /// Fetches some retired uploads, if they have at `most` so many rows. Every member gets the same, in the same order.
    pub async fn archived(self: &Arc<Self>, sought: &Sought, most: usize) -> Result<Arc<Archived>, Unread> {
        match self.table_below(sought.below) {
            Some(table) => self.archived_by(&table, sought, most).await,
            // The groups have given up the table, and all that stood on it.
            None if Ranges::from(0..sought.below).without(&self.lost()).is_empty() => {
                Ok(self.nothing_below(sought.below)?.into())
            }
            None => Err(Unread::Directory),
        }
    }

    fn nothing_below(&self, below: u64) -> Result<Archived, Unread> {
        let file = self.node.folder().data_dir()?.nameless_file()?;
        Ok(Archived { below, uploads: Vec::new(), pieces: Vec::new(), file })
    }

    /// The same from the objects of one table.
    pub async fn archived_by(
        self: &Arc<Self>,
        table: &Table,
        sought: &Sought,
        most: usize,
    ) -> Result<Arc<Archived>, Unread> {
        let mut catalogue = self.catalogue(table).await.ok_or(Unread::Directory)?;
        // An object that has been given up cannot be read.
        let kept = Ranges::from(0..sought.below).without(&self.lost());
        catalogue.retain(|object| kept.meets(&object.scope.batches.clone().into()));
        let mut drivers = Vec::new();
        for driver in &sought.drivers {
            let account = self.account(table, driver).await.ok_or(Unread::Directory)?;
            drivers.extend(account.keys.into_iter().map(|key| (sample_hash(driver), key.positions)));
        }
        let (mut all, mut rest) = (self.nothing_below(sought.below)?, &catalogue[..]);
        while !rest.is_empty() {
            let mut rows = 0;
            let is_short = |object: &&Catalogued| (rows < GROUP_ROWS).then(|| rows += sought.most_of(object)).is_some();
            let group = rest.split_off(..rest.iter().take_while(is_short).count()).expect("it has so many");
            let reads = Vec::from_iter(group.iter().map(|object| self.sought_in(object, sought, &drivers)));
            let (mut reads, mut found, mut rows) = (stream::iter(reads).buffered(AT_ONCE), Vec::new(), all.rows());
            while let Some(more) = reads.try_next().await? {
                rows += more.iter().flat_map(|it| &it.1.upload.runs).map(|&run| run as usize).sum::<usize>();
                (rows <= most).then_some(()).ok_or(Unread::TooMany)?;
                found.extend(more);
            }
            all = blocking(move || all.add(found).map(|()| all)).await?;
        }
        Ok(Arc::new(all))
    }

    /// An object's listings of those, each with the number of the object's key.
    async fn sought_in(
        &self,
        object: &Catalogued,
        sought: &Sought,
        drivers: &Drivers,
    ) -> Result<Vec<(u64, Listing)>, ReadError> {
        let (first, last) = (object.positions.start(), object.positions.end());
        let drivers = drivers.iter().filter(|(_, own)| own.start() <= last && first <= own.end());
        let mut ranges = Vec::from_iter(drivers.map(|&(hash, _)| hash..=hash));
        ranges.retain(|it| !(sought.takes_from(object) && sought.hashes.contains(it.start())));
        ranges.sort_by_key(|it| *it.start());
        ranges.dedup();
        ranges.extend(sought.takes_from(object).then(|| sought.hashes.clone()));
        if ranges.is_empty() {
            return Ok(Vec::new());
        }
        let archive = self.node.archive(Class::Job);
        let (header, mut found) = (archive.header(&object.name).await?, Vec::new());
        if ranges.len() >= header.stripes() {
            ranges = vec![0..=u64::MAX];
        }
        let (current, lost) = (self.node.replica().current(), self.lost());
        let is_wanted = |Listing { upload, batch, position, rows, .. }: &Listing| {
            sought.has(*batch, *position, &upload.driver)
                && rows.is_some()
                && !upload.runs.is_empty()
                && self.range.covers(&upload.driver)
                && !lost.contains(*batch)
                && !current.state.exclusions().is_erased(self.tenure.number, &upload.driver, *position)
        };
        for hashes in ranges {
            let listings = archive.read(&header, hashes).await?.into_iter().filter(is_wanted);
            found.extend(listings.map(|listing| (object.key, Listing { tags: Vec::new(), ..listing })));
        }
        Ok(found)
    }
}

impl Archived {
    /// Takes in a group's listings. This blocks.
    fn add(&mut self, mut listings: Vec<(u64, Listing)>) -> ledgerline_disk::Result<()> {
        listings.sort_by_cached_key(|(_, it)| (sample_hash(&it.upload.driver), it.upload.driver, it.position));
        let (start, mut bytes) = (self.uploads.last().map_or(0, |last| last.bytes.end), Vec::new());
        for (object_key, Listing { upload, batch, position, rows, .. }) in listings {
            let rows = rows.expect("the others were passed over");
            let sealed =
                Sealed { keys: [rows.key, object_key], sequence: upload.sequence, ciphertext: rows.ciphertext };
            let (encoded, first) = (wire::encode(&sealed), start + bytes.len() as u64);
            let (row, run) = self.uploads.last().map_or((0, 0), |it| (it.rows().end, it.run + it.runs.len()));
            self.uploads.push(Found {
                driver: upload.driver,
                batch,
                saved: position,
                runs: upload.runs.into(),
                row,
                run,
                bytes: first..first + encoded.len() as u64,
                hash: Sealed::hash(&encoded),
            });
            bytes.extend(encoded);
        }
        self.cut_into_pieces();
        self.file.write_at(start, &bytes)
    }
}

impl Sealed {
    pub(super) fn hash(bytes: &[u8]) -> Digest {
        Digest::of("ciphertext of an upload", &()).keyed(bytes)
    }
}
