//! The uploads of an object, as the log's records and their papers have them.

use std::collections::HashMap;
use std::sync::Arc;

use ledgerline_archive::cipher::{Ciphertext, Nonce};
use ledgerline_archive::directory::Directory;
use ledgerline_archive::{Encrypted, Listing};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::archive::Table;
use ledgerline_ledger::{Event, History, Position, Record};
use ledgerline_seat::Seat;
use ledgerline_sharing::Fp;

use super::TableDue;
use crate::{blocking, custody_of};

/// One upload, without its ciphertext.
pub(super) struct Item {
    pub listing: Listing,
    /// Its pack's number and its first row in that, unless it has no trips, or they are erased or lost.
    pub packed: Option<(u64, usize)>,
}

impl Item {
    pub fn rows(&self) -> usize {
        self.listing.upload.runs.iter().map(|&rows| rows as usize).sum()
    }
}

/// The seat's uploads in an object's batches, in the order of the log. Those that are lost still count their sequence numbers.
///
/// One that has been erased since a directory gave it a key keeps its tags, which its driver's running hash covers. It has zeros for ciphertext.
/// One without trips keeps its nonce, which dates a withdrawal.
pub(super) async fn list(seat: &Arc<Seat>, due: &TableDue, directory: &Directory) -> Option<Vec<Item>> {
    let (mut tags, mut places) = (HashMap::new(), HashMap::new());
    for pack in due.packs.iter() {
        let papers = seat.fetch_all_papers(&[seat.batch(pack)?]).await?.into_iter().flatten();
        let mut row = 0;
        for papers in papers {
            places.insert(papers.digest(), (pack, row));
            row += papers.manifest.rows();
            tags.insert(papers.digest(), (papers.manifest.nonce, papers.tags.to_vec()));
        }
    }
    let (records, current) = (records(seat, due).await, seat.node.replica().current());
    let (partition, mut items) = (custody_of(seat, &current)?.0, Vec::new());
    let keeps_dates = !directory.is_unindexed(&due.batches);
    for Record { position, event, .. } in records {
        let Event::Saved { batch, .. } = event else { continue };
        for upload in batch.uploads.into_iter().filter(|upload| seat.range.covers(&upload.driver)) {
            let had_trips = !partition.lost.contains(batch.number) && !upload.runs.is_empty();
            let is_erased = current.state.exclusions().is_erased(seat.tenure.number, &upload.driver, position);
            let erased_key = key_of(directory, &upload.driver, position).filter(|_| had_trips && is_erased);
            let has_trips = had_trips && !is_erased;
            let has_tags = has_trips || erased_key.is_some();
            let (tags_nonce, tags) = match tags.remove(&upload.digest) {
                found if has_tags => found?,
                Some(notice) if keeps_dates && upload.runs.is_empty() && !partition.lost.contains(batch.number) => {
                    notice
                }
                _ => Default::default(),
            };
            let (batch, record, packed) = (batch.number, batch.number, has_trips.then(|| places[&upload.digest]));
            let listing = Listing { upload, batch, record, position, tags_nonce, tags, rows: None };
            let mut item = Item { listing, packed };
            item.listing.rows = erased_key.map(|key| zeros(key, item.rows() * seat.format.pack().bits.len()));
            items.push(item);
        }
    }
    Some(items)
}

/// The key that covers a driver's upload, if any does.
pub(super) fn key_of(directory: &Directory, driver: &PublicKey, saved: Position) -> Option<u64> {
    Some(directory.drivers.get(driver)?.keys.iter().find(|it| it.positions.contains(&saved))?.key)
}

fn zeros(key: u64, len: usize) -> Encrypted {
    let (nonce, key_check) = (Nonce(Default::default()), Fp::default());
    Encrypted { key, ciphertext: Ciphertext { nonce, key_check, elements: vec![Fp::default(); len] } }
}

/// Those that went with a total loss are gone.
async fn records(seat: &Arc<Seat>, due: &TableDue) -> Vec<Record> {
    let (history, mut all) = (History::Partition(seat.tenure.partition), Vec::new());
    let mut next = due.batches.start.max(seat.index().borrow().start());
    while next < due.batches.end {
        let more = seat.node.records(history, next..due.batches.end).await;
        next += more.len() as u64;
        all.extend(more);
    }
    all
}

/// A table's directory, from this member's disk or a fellow's.
pub(super) async fn directory(seat: &Arc<Seat>, table: Option<&Table>) -> Option<Directory> {
    let Some(table) = table else { return Some(Directory::default()) };
    let (bytes, root) = (seat.directory_bytes(table).await?, table.directory.clone());
    blocking(move || Directory::decode(&root, &bytes)).await
}
