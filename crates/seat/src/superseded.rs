//! Getting the log's key table back out of a later one, which blocks that a decree dropped had made.
//!
//! An heir may have only that. Its first rows are the same keys, and each row has its own seal. So those rows, with the seal key, are a
//! sharing of the log's table, and each member can write its own down without the others. The directory is public, and follows from the objects.
//! From there on it is salvaged like any batch.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_archive::directory::Directory;
use ledgerline_client::Backoff;
use ledgerline_committee::Class;
use ledgerline_ledger::archive::{Catalogued, Table};
use ledgerline_ledger::{Derived, Kind, Ranges, Snapshot};
use ledgerline_sharing::Digest;
use ledgerline_store::{BatchId, Error};

use super::stretches::{self, Stretch, View};
use super::{Metadata, Saved, Seat, TRIPS};
use crate::{blocking, lock};

const RETRY: Backoff = Backoff::from_millis(1000, 60_000);

/// The first objects of a later table, and how many of its objects are [unindexed](Directory::with_unindexed).
type Beginning = (Vec<Catalogued>, usize);

impl Seat {
    /// Has an heir hold the table that retired batches stand on and the last that was confirmed, if it has a later one.
    pub(super) async fn supersede(self: Arc<Self>) {
        let (replica, mut done) = (self.node.replica(), Vec::new());
        while self.origin.is_some() {
            let next = |now: &Arc<Snapshot>| {
                let partition = now.state.partition(self.tenure.partition).ok()?;
                let mut tables = partition.standing_table().into_iter().chain(partition.archive().table());
                tables.find(|table| !done.contains(&table.generation)).cloned()
            };
            let table = replica.until(next).await;
            let mut pause = RETRY;
            while self.take_out(&table).await.is_none() {
                tracing::warn!(tenure = ?self.tenure, "cannot yet take the log's key table out of a later one");
                pause.wait().await;
            }
            done.push(table.generation);
        }
    }

    async fn take_out(self: &Arc<Self>, table: &Table) -> Option<()> {
        let (seat, wanted) = (self.clone(), table.clone());
        let later = blocking(move || seat.later_than(&wanted)).await.ok()?;
        let Some((_, beginning)) = later.first() else { return Some(()) };
        let directory = match self.directory_bytes(table).await {
            Some(directory) => directory,
            None => self.rebuild_directory(table, beginning).await?,
        };
        let (seat, table) = (self.clone(), table.clone());
        blocking(move || later.iter().try_for_each(|it| seat.cut_down(it.0, &table, directory.clone()))).await.ok()
    }

    /// The sharings on this disk of tables whose catalogues begin with this one's, unless that has been done. Each comes with that
    /// beginning. This blocks.
    fn later_than(&self, table: &Table) -> Result<Vec<(BatchId, Beginning)>, Error> {
        let all = Derived { kind: Kind::Table, index: u32::MAX }.number();
        let (done, mut found) = (self.all_sharings(&Ranges::from_iter([table.number()]))?, Vec::new());
        for held in self.store.batches(table.number() + 1..all)? {
            let bytes = self.store.snapshot(&[held.id])?.metadata(0)?;
            let (mut catalogue, unindexed) = Directory::catalogue_in(&bytes).unwrap_or_default();
            catalogue.truncate(table.directory.catalogue.count() as usize);
            if table.directory.has_catalogue(&catalogue) && !done.contains(&earlier(held.id, table)) {
                found.push((held.id, (catalogue, unindexed)));
            }
        }
        Ok(found)
    }

    /// Reads every object of a table.
    async fn rebuild_directory(&self, table: &Table, (catalogue, unindexed): &Beginning) -> Option<Bytes> {
        let mut directory = Directory::with_unindexed(*unindexed);
        for object in catalogue {
            let archive = self.node.archive(Class::Rescue);
            let listings = archive.read(&archive.header(&object.name).await.ok()?, 0..=u64::MAX).await.ok()?;
            directory.add(object.clone(), &listings).ok()?;
        }
        let (root, range) = (table.directory.clone(), self.range);
        blocking(move || {
            // A table that was made after a split lists only its half's drivers.
            let whole = directory.encode();
            directory.drivers.retain(|driver, _| range.covers(driver));
            [whole, directory.encode()].into_iter().find(|it| it.0 == root).map(|(_, bytes)| bytes.into())
        })
        .await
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
