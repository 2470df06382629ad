//! Records of which no disk has a copy.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use ledgerline_cli::local::folders;
use ledgerline_lab::misleading::Falsifier;
use ledgerline_ledger::{Outage, PartitionId, Ranges};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::books::await_full_strength;
use crate::bystanders::{await_snapshots, burn_books};
use crate::decrees::{FOUNDERS, OTHERS, answer, apart, start};
use crate::exclusions::{ask, check, exclude, trips, withdraw};
use crate::handoffs::{await_no_handoff, leave, names_in};
use crate::harness::{Cooperative, eventually};
use crate::log::connect;
use crate::remains::store_of;
use crate::splitting::{await_division, grow};
use crate::trips::{Row, UNGUARDED};

/// Where each value in a book lies, after its length and its hash.
fn values(book: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let at = |start: usize| {
        let length = u32::from_le_bytes(*book[start..].first_chunk()?) as usize;
        Some(start + 36..start + 36 + length)
    };
    std::iter::successors(at(0), move |last| at(last.end))
}

/// Overwrites one record and its hash.
pub fn destroy_record(book: &Path, index: usize) {
    let mut bytes = fs::read(book).unwrap();
    let value = values(&bytes).nth(index).unwrap();
    bytes[value.start - 32..value.end].fill(0xff);
    fs::write(book, bytes).unwrap();
}

/// Destroys every copy of the second batch's record.
fn destroy_everywhere(network: &Cooperative) {
    for index in 0..network.nodes().len() {
        let books = ["", "-latest"].map(|suffix| network.data(index).join(format!("log/history-partition-0{suffix}")));
        books.iter().filter(|book| book.exists()).for_each(|book| destroy_record(book, 1));
    }
}

/// Saves three batches of one driver's. Returns them, and the files that the second has in some nodes' stores.
fn save_three(network: &Cooperative, members: &[usize]) -> ([Vec<Row>; 3], Vec<PathBuf>) {
    let files = || {
        await_full_strength(network);
        await_snapshots(network, &network.running());
        let stores = members.iter().map(|&index| store_of(network, index));
        Vec::from_iter(stores.flat_map(|store| names_in(&store).into_iter().map(move |name| store.join(name))))
    };
    let loads = [1, 2, 3].map(|seed| trips(network, seed, "a"));
    let [before, mut after, _] = loads.each_ref().map(|rows| {
        network.load(rows).ok();
        files()
    });
    after.retain(|file| !before.contains(file));
    (loads, after)
}

/// Sends some trips, and returns how many new batches that took.
pub fn batches_for(network: &Cooperative, rows: &[Row]) -> u64 {
    let batches = || network.status()["partitions"][0]["batches"].as_u64().unwrap();
    let before = batches();
    network.load(rows).ok();
    batches() - before
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_that_every_disk_has_lost_costs_no_batch() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4 --grace 4s"));
    let (loads, _) = save_three(&network, &FOUNDERS);
    network.kill(&FOUNDERS);
    destroy_everywhere(&network);
    network.restart();

    let client = connect(&network).await;
    let mut query =
        network.command().args(["query", "SELECT count(*) FROM trips", "--timeout", "180s"]).spawn().unwrap();
    eventually("a job that was asked meanwhile has ended", || {
        let state = &client.replica().current().state;
        let in_doubt = state.partitions().next().map(|it| it.in_doubt(state.roster())).unwrap_or_default();
        assert_eq!(in_doubt.without(&(1..2).into()), Ranges::default(), "other batches count as lost");
        for partition in state.partitions().filter(|it| it.holders_of(1).count() < 2) {
            let lost = state.lost_throughout(partition, Outage::in_state(state, 2));
            assert!(lost.is_empty(), "the groups could give up a sound batch");
        }
        query.try_wait().unwrap().is_some()
    });
    await_full_strength(&network);
    assert_eq!(check(&network, &[], &[&loads.concat()])["excluded"], json!([]));
    assert_eq!(batches_for(&network, &loads.concat()), 0);

    let other = trips(&network, 4, "b");
    network.load(&other).ok();
    withdraw(&network, "a");
    check(&network, &[], &[&other]);
}

#[test]
fn a_committee_that_has_lost_all_its_books_makes_them_again_beside_a_liar_and_an_empty_disk() {
    let (network, [liar, emptied, ..]) = (apart(), OTHERS);
    let (loads, _) = save_three(&network, &[]);
    let version = answer(&network)["version"].to_string();
    let store = store_of(&network, emptied);
    await_snapshots(&network, &network.running());
    network.kill(&network.running());
    (0..8).for_each(|index| burn_books(&network, index));
    fs::remove_dir_all(store).unwrap();
    let runtime = Runtime::new().unwrap();
    runtime.block_on(async { start(&network, &[&FOUNDERS, &OTHERS[1..]].concat()) });
    Falsifier::start(folders(network.dir()).unwrap().remove(liar), &runtime);

    eventually("the member has them", || {
        fs::metadata(network.data(emptied).join("log/history-partition-0")).is_ok_and(|book| book.len() > 0)
    });
    eventually("jobs are answered", || ask(&network, "SELECT count(*) FROM trips", &[]).code == Some(0));
    assert_eq!(check(&network, &["--version", &version], &[&loads.concat()])["excluded"], json!([]));
    assert_eq!(batches_for(&network, &loads.concat()), 0);
}

/// Saves three batches, and destroys the second's record and shares.
fn lose_the_second(network: &Cooperative, runtime: &Runtime) -> [Vec<Row>; 3] {
    let (loads, files) = save_three(network, &OTHERS);
    network.kill(&network.running());
    destroy_everywhere(network);
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
    network.restart();

    let client = runtime.block_on(connect(network));
    eventually("the log knows of the loss", || {
        client.replica().current().state.partition(PartitionId(0)).is_ok_and(|it| it.holders_of(1).is_empty())
    });
    loads
}

#[test]
fn a_record_that_is_lost_with_its_shares_costs_that_batch_alone() {
    let (network, runtime) = (apart(), Runtime::new().unwrap());
    let [first, lost, third] = lose_the_second(&network, &runtime);
    ask(&network, "SELECT count(*) FROM trips", &[]).fails(3, "are left");
    exclude(&network, ["--lost", "0"]).ok();
    ask(&network, "SELECT count(*) FROM trips", &[]).fails(3, "--without-lost");
    let done = check(&network, &["--without-lost"], &[&first, &third]);
    assert_eq!(done["excluded"], json!([{"reason": "lost", "partition": 0, "batches": [[1, 1]]}]));

    // The liar says that all of the driver's uploads were in that batch, and a driver asks one member at random.
    let [liar, leaver, ..] = OTHERS;
    network.kill(&[liar]);
    Falsifier::start(folders(network.dir()).unwrap().remove(liar), &runtime);
    (0..16).for_each(|_| assert_eq!(batches_for(&network, &first), 0));

    let all = [first, lost, third].concat();
    assert_eq!(batches_for(&network, &all), 1);
    network.local("add", "1 --no-council").ok();
    leave(&network, [leaver]);
    await_no_handoff(&network);
    assert_eq!(batches_for(&network, &all), 0);
    check(&network, &["--without-lost"], &[&all]);
}

#[test]
fn each_half_of_a_split_makes_its_own_records_again() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4 --grace 4s --epoch 8s"));
    let rows = trips(&network, 1, "a b c d e f g h i j k l");
    network.load(&rows).ok();
    await_division(&network, &grow(&network, 5, |state| state.partitions().len() == 2));
    network.kill(&network.running());
    (0..network.nodes().len()).for_each(|index| burn_books(&network, index));
    network.restart();
    eventually("jobs are answered", || ask(&network, "SELECT count(*) FROM trips", &[]).code == Some(0));
    assert_eq!(batches_for(&network, &rows), 0);
    assert_eq!(check(&network, &[], &[&rows])["excluded"], json!([]));
}

#[test]
fn an_answer_that_every_disk_has_lost_costs_no_other() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4 --grace 4s"));
    network.load(&trips(&network, 1, "a")).ok();
    let [lost, kept] = [(); 2].map(|()| answer(&network));
    await_snapshots(&network, &FOUNDERS);
    network.kill(&FOUNDERS);
    FOUNDERS.into_iter().for_each(|index| destroy_record(&network.data(index).join("log/volume-0"), 1));
    network.restart();

    assert_eq!(answer(&network)["rows"], kept["rows"]);
    let result = |done: &Value| network.run(&["result", done["job"].as_str().unwrap(), "--timeout", "180s"]);
    assert_eq!(result(&kept).ok().pop().unwrap()["rows"], kept["rows"]);
    result(&lost).fails(3, "has been lost");
}

mod open_bugs {
    use super::*;

    /// X3.
    #[test]
    #[should_panic(expected = "it waits for the groups")]
    fn a_partition_saves_beside_a_batch_that_has_lost_both_record_and_shares() {
        let (network, runtime) = (apart(), Runtime::new().unwrap());
        lose_the_second(&network, &runtime);
        let file = network.file(&trips(&network, 4, "b"));
        let saved = network.run(&["load", file.to_str().unwrap(), "--timeout", "30s"]);
        assert!(saved.code != Some(4), "it waits for the groups");
    }
}
