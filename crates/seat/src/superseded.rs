//! Getting the log's key table back out of a later one, which blocks that a decree dropped had made.
//!
//! An heir may have only that. Its first rows are the same keys, and each row has its own seal. So those rows, with the seal key, are a
//! sharing of the log's table, and each member can write its own down without the others. The directory is public, and follows from the objects.
//! From there on it is salvaged like any batch. If the log lacks some of the objects, heirs first [tell it of those](heirloom).

mod heirloom;

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_archive::directory::Directory;
use ledgerline_archive::{Listing, Object, Scope};
use ledgerline_client::Backoff;
use ledgerline_committee::Class;
use ledgerline_ledger::archive::{Catalogued, DirectoryRoot, Table};
use ledgerline_ledger::{Derived, ENOUGH_SLOTS, Kind, Ranges, Snapshot};
use ledgerline_sharing::Digest;
use ledgerline_store::{BatchId, Error};

use super::stretches::{self, Stretch, View};
use super::{Metadata, Saved, Seat, TRIPS};
use crate::{blocking, lock};

const RETRY: Backoff = Backoff::from_millis(1000, 60_000);

/// One sharing of a table on an heir's disk.
struct Later {
    id: BatchId,
    /// Its first objects, as far as they are wanted.
    catalogue: Vec<Catalogued>,
    /// How many of all its objects are [unindexed](Directory::with_unindexed).
    unindexed: usize,
}

/// An object's uploads in the batches below some number.
struct Kept {
    object: Catalogued,
    listings: Vec<Listing>,
    /// If that leaves any out, the object that they make. Each upload is encrypted by itself, so that takes no key.
    shortened: Option<Object>,
}

impl Later {
    /// Whether its objects are a table's, or would be if the last were shortened.
    fn leads_to(&self, table: &Table) -> bool {
        let Some((last, earlier)) = self.catalogue.split_last() else { return false };
        let shortened = [earlier, std::slice::from_ref(&table.last)].concat();
        table.directory.has_catalogue(&self.catalogue)
            || (last.key == table.last.key
                && last.scope.batches.end > table.end
                && table.directory.has_catalogue(&shortened))
    }
}

impl Seat {
    /// Does an heir's part in bringing back what dropped blocks have retired.
    pub(super) async fn supersede(self: Arc<Self>) {
        if self.origin.is_some() {
            tokio::join!(self.show_heirlooms(), self.take_out_all());
        }
    }

    /// Has it hold the table that retired batches stand on and the last that was confirmed, if it has a later one.
    async fn take_out_all(self: &Arc<Self>) {
        let (replica, mut done) = (self.node.replica(), Vec::new());
        loop {
            let next = |now: &Arc<Snapshot>| {
                let partition = now.state.partition(self.tenure.partition).ok()?;
                let mut tables = partition.standing_table().into_iter().chain(partition.archive().table());
                tables.find(|table| !done.contains(&table.generation)).cloned()
            };
            let table = replica.until(next).await;
            let mut pause = RETRY;
            while self.take_out(&table).await.is_none() && self.table(table.number()).is_some() {
                tracing::warn!(tenure = ?self.tenure, "cannot yet take the log's key table out of a later one");
                pause.wait().await;
            }
            done.push(table.generation);
        }
    }

    async fn take_out(self: &Arc<Self>, table: &Table) -> Option<()> {
        let (seat, wanted) = (self.clone(), table.clone());
        let later = blocking(move || seat.later_than(&wanted)).await.ok()?;
        let Some(first) = later.first() else { return Some(()) };
        self.spread_shortened(first.catalogue.last()?, table).await?;
        let directory = match self.directory_bytes(table).await {
            Some(directory) => directory,
            None => {
                let forms = self.forms_of(self.rebuild_directory(first, table.end).await?).await;
                forms.into_iter().find(|it| it.0 == table.directory)?.1.into()
            }
        };
        let (seat, table) = (self.clone(), table.clone());
        blocking(move || later.iter().try_for_each(|it| seat.cut_down(it.id, &table, Bytes::clone(&directory))))
            .await
            .ok()
    }

    /// Sends the owners a table's last object, if it is a shorter form of this one.
    async fn spread_shortened(&self, object: &Catalogued, table: &Table) -> Option<()> {
        if object.scope.batches.end <= table.end {
            return Some(());
        }
        let (shortened, name) = (self.read_below(object, table.end).await?.shortened?, table.last.name);
        let archive = self.node.archive(Class::Rescue);
        let census = archive.held(&[name]).await;
        let stored = archive.put(&shortened, &census.answered.without(&census.held[&name])).await;
        (census.held[&name].with(&stored).count() >= ENOUGH_SLOTS).then_some(())
    }

    /// The sharings on this disk of other tables whose catalogues begin with this one's, unless that has been done. This blocks.
    fn later_than(&self, table: &Table) -> Result<Vec<Later>, Error> {
        let (done, mut found) = (self.all_sharings(&Ranges::from_iter([table.number()]))?, self.stored_tables()?);
        found.iter_mut().for_each(|it| it.catalogue.truncate(table.directory.catalogue.count() as usize));
        found.retain(|it| {
            it.id.sequence != table.number() && it.leads_to(table) && !done.contains(&earlier(it.id, table))
        });
        Ok(found)
    }

    /// All that this disk has, the earliest first. This blocks.
    fn stored_tables(&self) -> Result<Vec<Later>, Error> {
        let [first, end] = [0, u32::MAX].map(|index| Derived { kind: Kind::Table, index }.number());
        let read = |id| {
            let (catalogue, unindexed) =
                Directory::catalogue_in(&self.store.snapshot(&[id])?.metadata(0)?).unwrap_or_default();
            Ok(Later { id, catalogue, unindexed })
        };
        self.store.batches(first..end)?.into_iter().map(|held| read(held.id)).collect()
    }

    /// Reads every object, and lists the uploads of the batches below some number.
    async fn rebuild_directory(&self, later: &Later, end: u64) -> Option<Directory> {
        let mut directory = Directory::with_unindexed(later.unindexed);
        for object in &later.catalogue {
            let Kept { object, listings, .. } = self.read_below(object, end).await?;
            directory.add(object, &listings).ok()?;
        }
        Some(directory)
    }

    /// A directory's root and bytes: with this seat's drivers alone, as in a table that was made after a split, and with all.
    async fn forms_of(&self, mut directory: Directory) -> [(DirectoryRoot, Vec<u8>); 2] {
        let range = self.range;
        blocking(move || {
            let whole = directory.encode();
            directory.drivers.retain(|driver, _| range.covers(driver));
            [directory.encode(), whole]
        })
        .await
    }

    async fn read_below(&self, object: &Catalogued, end: u64) -> Option<Kept> {
        let archive = self.node.archive(Class::Rescue);
        let mut listings = archive.read(&archive.header(&object.name).await.ok()?, 0..=u64::MAX).await.ok()?;
        if object.scope.batches.end <= end {
            return Some(Kept { object: object.clone(), listings, shortened: None });
        }
        listings.retain(|listing| listing.batch < end);
        let scope = Scope { batches: object.scope.batches.start..end, ..object.scope.clone() };
        let (own, kept) = (scope.clone(), listings.clone());
        let shortened = blocking(move || Object::new(own, kept)).await.ok()?;
        let object = Catalogued {
            name: shortened.header().name(),
            scope,
            positions: *object.positions.start()..=listings.iter().map(|it| it.position).max()?,
            rows: listings.iter().flat_map(|it| &it.upload.runs).map(|&rows| u64::from(rows)).sum(),
            key: object.key,
        };
        Some(Kept { object, listings, shortened: Some(shortened) })
    }

    /// This blocks.
    fn cut_down(&self, later: BatchId, table: &Table, directory: Bytes) -> Result<(), Error> {
        let (snapshot, id) = (self.store.snapshot(&[later])?, earlier(later, table));
        let mut views = View::all(&snapshot);
        for keys in views.iter_mut().filter(|view| view.table == TRIPS) {
            keys.rows = std::iter::once(0..table.keys as usize).collect();
        }
        let saved = [Saved { sharing: id.name, ..Saved::table(id.sequence, table.keys) }];
        let listing = self.listing(&saved, &Metadata::Directory(directory))?;
        let read = |range| stretches::read(&snapshot, &views, &[Stretch::Stored(range)]);
        let _settling = lock(&self.settling);
        self.store.stage_from(&listing, views.iter().map(View::elements).sum(), read)?;
        self.store.commit(id, 0)
    }
}

/// The sharing of a table that one of a later table has in it.
fn earlier(later: BatchId, table: &Table) -> BatchId {
    BatchId { sequence: table.number(), name: Digest::of("superseded key table", &(later.name, table.generation)) }
}
