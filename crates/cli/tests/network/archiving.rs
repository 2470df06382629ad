//! Rows become confirmed ciphertext, whose keys are handed over and erased.

use std::sync::Arc;

use ledgerline_ledger::archive::Table;
use ledgerline_ledger::{Partition, PartitionId, Snapshot};
use tokio::runtime::Runtime;

use crate::harness::{Cooperative, in_time};
use crate::log::connect;
use crate::trips::{Row, UNGUARDED, totals};

/// Options for `local up` under which each row group of 64 rows is an object, as soon as a partition has over 256 rows.
pub const ARCHIVING: &str = "--indexed-rows 256 --archive-after 1s";

/// Waits until the first partition passes a test.
pub fn await_partition(network: &Cooperative, what: &str, holds: impl Fn(&Partition) -> bool) -> Arc<Snapshot> {
    let found = |now: &Arc<Snapshot>| now.state.partition(PartitionId(0)).is_ok_and(&holds).then(|| now.clone());
    Runtime::new().unwrap().block_on(async { in_time(what, connect(network).await.replica().until(found)).await })
}

/// Waits until the first partition's confirmed objects have all its batches below some number, and returns its key table.
pub fn await_archived(network: &Cooperative, batches: u64) -> Table {
    let current = await_partition(network, "the rows are archived", |it| it.archive().end() >= batches.max(1));
    current.state.partition(PartitionId(0)).unwrap().archive().table().unwrap().clone()
}

/// Saves so many batches, each of one driver's 80 trips. Under [`ARCHIVING`] each of the first few is an object.
pub fn load_objects(network: &Cooperative, count: usize, seed: u64) -> Vec<Row> {
    let trips = network.synthesize(80 * count as u64, seed).into_iter().enumerate();
    let rows = Vec::from_iter(trips.map(|(at, row)| (format!("archived-{}", at / 80), row.1)));
    rows.chunks(80).for_each(|rows| _ = network.load(rows).ok());
    rows
}

#[test]
fn rows_beyond_the_window_are_archived_and_a_handoff_settles_their_keys() {
    let network = Cooperative::up(&format!("{UNGUARDED} {ARCHIVING} --nodes 4 --committee 4 --grace 4s --epoch 30s"));
    let rows = load_objects(&network, 4, 1);
    let table = await_archived(&network, 4);
    assert_eq!((table.directory.catalogue.count(), table.keys), (4, 8));
    await_partition(&network, "the table is settled", |it| it.archive().settled() == Some(&table));
    assert_eq!(network.totals(), totals(&rows));
}
