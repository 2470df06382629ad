//! The uploads of an object, as the log's records and their papers have them.

use std::collections::HashMap;
use std::sync::Arc;

use ledgerline_archive::Listing;
use ledgerline_archive::directory::Directory;
use ledgerline_ledger::archive::Table;
use ledgerline_ledger::{Event, History, Record};
use ledgerline_seat::Seat;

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
pub(super) async fn list(seat: &Arc<Seat>, due: &TableDue) -> Option<Vec<Item>> {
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
    for Record { position, event, .. } in records {
        let Event::Saved { batch, .. } = event else { continue };
        for upload in batch.uploads.into_iter().filter(|upload| seat.range.covers(&upload.driver)) {
            let is_gone = partition.lost.contains(batch.number)
                || current.state.exclusions().is_erased(seat.tenure.number, &upload.driver, position);
            let has_trips = !is_gone && !upload.runs.is_empty();
            let (tags_nonce, tags) = if has_trips { tags.remove(&upload.digest)? } else { Default::default() };
            let packed = has_trips.then(|| places[&upload.digest]);
            let (batch, record) = (batch.number, batch.number);
            items.push(Item {
                listing: Listing { upload, batch, record, position, tags_nonce, tags, rows: None },
                packed,
            });
        }
    }
    Some(items)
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
