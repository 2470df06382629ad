//! Rows become confirmed ciphertext, whose keys are handed over and erased.

use std::sync::Arc;

use ledgerline_archive::Encrypted;
use ledgerline_archive::cipher::clear;
use ledgerline_committee::Class;
use ledgerline_ledger::archive::Table;
use ledgerline_ledger::{Derived, Partition, PartitionId, Snapshot};
use ledgerline_query::Format;
use ledgerline_sharing::polynomial::{Point, interpolate};
use tokio::runtime::Runtime;

use crate::harness::{Cooperative, in_time};
use crate::log::connect;
use crate::packs::pack_all;
use crate::remains::steal_batch;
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

#[test]
fn a_majority_of_the_groups_has_an_older_network_archive_its_packs_and_a_compact_one_cannot() {
    let sign = |network: &Cooperative, group: usize| {
        let [key, petition] = [format!("keys/group-{group}.key"), "archive".into()].map(|it| network.dir().join(it));
        let [key, petition] = [&key, &petition].map(|it| it.to_str().unwrap());
        network.run(&["group", "--key", key, "archive", "--indexed-rows", "0", "--archive-after", "1s", petition])
    };
    let network = Cooperative::up(&format!("{UNGUARDED} --partition-rows 4096 --nodes 4 --committee 4"));
    let rows = load_objects(&network, 2, 1);
    pack_all(&network);
    (0..2).for_each(|group| _ = sign(&network, group).ok());
    assert_eq!(await_partition(&network, "it is there", |_| true).state.archiving(), None);
    sign(&network, 2).ok();
    assert_eq!(await_archived(&network, 2).directory.catalogue.count(), 2);
    assert_eq!(network.totals(), totals(&rows));

    let compact = "--nodes 4 --committee 4 --compact";
    Cooperative::empty().local("up", &format!("{compact} --archive-after 1s")).fails(2, "cannot archive");
    sign(&Cooperative::up(compact), 0).fails(3, "cannot archive");
}

/// It is cut into parts, which share its nonce.
#[test]
fn an_upload_that_is_too_long_for_one_attempt_is_archived_whole() {
    let network = Cooperative::up(&format!("{UNGUARDED} {ARCHIVING} --nodes 4 --committee 4"));
    let rows = Vec::from_iter(network.synthesize(9000, 1).into_iter().map(|row| ("a".to_owned(), row.1)));
    network.load(&rows).ok();
    let table = await_archived(&network, 1);
    let listings = Runtime::new().unwrap().block_on(async {
        let archive = connect(&network).await.follower().archive(Class::Job);
        archive.read(&archive.header(&table.last.name).await.unwrap(), 0..=u64::MAX).await.unwrap()
    });

    let members = network.members(0);
    let [keys, pack] = [table.number(), Derived::pack(0).number()].map(|batch| {
        let shares = [0, 1].map(|seat| steal_batch(&network, members[seat], batch));
        interpolate(&[(0, &shares[0]), (1, &shares[1])], Point::SECRET)
    });
    let [listing] = &listings[..] else { panic!("there is one upload") };
    let Encrypted { key, ciphertext } = listing.rows.as_ref().unwrap();
    let key_of = |number: u64| std::array::from_fn(|lane| keys[lane * table.keys as usize + number as usize]);
    let width = Format::new(&network.home().network().charter().schema).pack().sealed_width();
    let height = ciphertext.elements.len() / width;
    let packed = Vec::from_iter((0..width * height).map(|at| pack[at % width * height + at / width]));
    assert!(height >= 9000 / 4);
    assert!(*ciphertext == clear::encrypt(key_of(*key), key_of(table.last.key), ciphertext.nonce, 0, &packed));
}
