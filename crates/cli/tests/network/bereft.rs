//! Drivers whose archived uploads the groups have given up.

use std::fs;
use std::path::PathBuf;

use ledgerline_ledger::archive::Catalogued;

use crate::archiving::{await_archived, await_partition};
use crate::harness::{Cooperative, eventually};
use crate::racing::hand_over;
use crate::retiring::key_of;
use crate::trips::{Row, UNGUARDED};

fn network() -> Cooperative {
    Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4 --grace 5s --indexed-rows 200 --archive-after 1s"))
}

fn load(network: &Cooperative, driver: &str, trips: u64, seed: u64) -> Vec<Row> {
    let rows = Vec::from_iter(network.synthesize(trips, seed).into_iter().map(|row| (driver.to_owned(), row.1)));
    network.load(&rows).ok();
    rows
}

/// Has two objects made and retired. The first begins with four trips of Ann's. Gives those, and that object.
fn retire_two(network: &Cooperative) -> (Vec<Row>, Catalogued) {
    let old = load(network, "ann", 4, 1);
    load(network, "second", 100, 2);
    load(network, "third", 240, 3);
    let archived = await_partition(network, "both are confirmed", |it| it.archive().end() >= 3);
    let first = archived.state.partitions().next().unwrap().archive().unretired()[0].clone();
    hand_over(network);
    load(network, "fourth", 100, 4);
    load(network, "fifth", 240, 5);
    await_partition(network, "both are retired", |it| it.boundary().batches() >= 3);
    (old, first)
}

/// Deletes the fragments of some objects, by their names, and has the groups give those up.
fn give_up(network: &Cooperative, is_lost: impl Fn(&str) -> bool) {
    let files = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let nodes = network.running();
    network.kill(&nodes);
    let fragments = nodes.iter().flat_map(|&index| files(network.data(index).join("fragments"))).flat_map(files);
    fragments
        .filter(|it| is_lost(it.file_name().unwrap().to_str().unwrap()))
        .for_each(|it| fs::remove_file(it).unwrap());
    network.restart();
    let dir = network.dir().display();
    for group in 0..3 {
        let words = format!("group --key {dir}/keys/group-{group}.key exclude --unreadable 0 {dir}/petition");
        eventually("a group signs", || network.run(&Vec::from_iter(words.split(' '))).code == Some(0));
    }
    await_partition(network, "they are given up", |it| it.lost.contains(0));
}

fn withdraw(network: &Cooperative) -> String {
    let said = network.run(&["withdraw", "--driver-id", "ann", "--timeout", "180s"]).ok();
    said[0]["event"].as_str().unwrap().into()
}

/// A copy of the object may still be found, and the committee still has its keys.
#[test]
fn an_upload_in_an_object_that_is_given_up_can_be_withdrawn_and_its_key_is_erased() {
    let network = network();
    let (_, first) = retire_two(&network);
    give_up(&network, |name| name == first.name.to_string());

    assert_eq!([withdraw(&network), withdraw(&network)], ["withdrawn", "unchanged"]);
    let (ann, saved) = (key_of(&network, "ann").public(), *first.positions.start()..=*first.positions.start());
    eventually("a committee is given zeros for her key", || {
        hand_over(&network);
        let state = &await_partition(&network, "it has a state", |_| true).state;
        state.exclusions().are_erased(state.partition_of(&ann).unwrap().tenure, &ann, &saved)
    });
}

#[test]
fn a_driver_whom_a_new_key_table_does_not_list_can_send_again_and_withdraw() {
    let network = network();
    let (mut rows, _) = retire_two(&network);
    rows.extend(load(&network, "ann", 4, 6));
    give_up(&network, |_| true);
    await_archived(&network, 5);
    hand_over(&network);
    await_partition(&network, "a new table stands", |it| it.standing_table().is_some());

    let file = network.file(&rows);
    network.run(&["load", file.to_str().unwrap(), "--timeout", "180s"]).ok();
    let count = || network.run(&["query", "--without-lost", "SELECT count(*) FROM trips", "--timeout", "180s"]).ok();
    assert_eq!(count().pop().unwrap()["rows"][0][0], 348);
    assert_eq!(withdraw(&network), "withdrawn");
    assert_eq!(count().pop().unwrap()["rows"][0][0], 340);
}
