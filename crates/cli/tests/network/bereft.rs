//! Objects that are out of reach or given up, and the drivers whose uploads they have.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use ledgerline_client::{Unreadable, files};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::archive::Catalogued;
use ledgerline_ledger::{Resolved, Target};
use tokio::runtime::Runtime;

use crate::archiving::{ARCHIVING, await_archived, await_partition, load_objects};
use crate::harness::{Cooperative, eventually};
use crate::jobs::logged;
use crate::log::connect;
use crate::racing::hand_over;
use crate::retiring::key_of;
use crate::trips::{Row, UNGUARDED};

pub fn network() -> Cooperative {
    Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4 --grace 5s --indexed-rows 200 --archive-after 1s"))
}

fn load(network: &Cooperative, driver: &str, trips: u64, seed: u64) -> Vec<Row> {
    let rows = Vec::from_iter(network.synthesize(trips, seed).into_iter().map(|row| (driver.to_owned(), row.1)));
    network.load(&rows).ok();
    rows
}

/// Has two objects made and retired. The first begins with four trips of Ann's. Gives those, and that object.
pub fn retire_two(network: &Cooperative) -> (Vec<Row>, Catalogued) {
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

/// Restarts every node without the fragments of some objects, by their names. Returns each file that it has deleted.
fn lose(network: &Cooperative, is_lost: impl Fn(&str) -> bool) -> Vec<(PathBuf, Vec<u8>)> {
    lose_and_find(network, is_lost, Vec::new())
}

/// The same, but it also puts back some that were lost.
fn lose_and_find(
    network: &Cooperative,
    is_lost: impl Fn(&str) -> bool,
    found: Vec<(PathBuf, Vec<u8>)>,
) -> Vec<(PathBuf, Vec<u8>)> {
    let files = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let nodes = network.running();
    network.kill(&nodes);
    let fragments = nodes.iter().flat_map(|&index| files(network.data(index).join("fragments"))).flat_map(files);
    let lost = fragments.filter(|it| is_lost(it.file_name().unwrap().to_str().unwrap()));
    let lost = Vec::from_iter(lost.map(|it| (it.clone(), fs::read(it).unwrap())));
    lost.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    found.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    network.restart();
    lost
}

fn sign(network: &Cooperative, groups: Range<usize>) {
    let dir = network.dir().display();
    for group in groups {
        let words = format!("group --key {dir}/keys/group-{group}.key exclude --unreadable 0 {dir}/petition");
        eventually("a group signs", || network.run(&Vec::from_iter(words.split(' '))).code == Some(0));
    }
}

/// Has the groups give those up too.
fn give_up(network: &Cooperative, is_lost: impl Fn(&str) -> bool) {
    lose(network, is_lost);
    sign(network, 0..3);
    await_partition(network, "they are given up", |it| it.lost.contains(0));
}

fn withdraw(network: &Cooperative) -> String {
    let said = network.run(&["withdraw", "--driver-id", "ann", "--timeout", "180s"]).ok();
    said[0]["event"].as_str().unwrap().into()
}

#[test]
fn a_petition_that_the_last_group_keeps_back_gives_up_no_object_that_has_been_put_again() {
    let network = network();
    let (_, first) = retire_two(&network);
    let (copy, key) = (network.dir().join("copy"), network.dir().join("keys/group-2.key"));
    network.run(&["archive", "copy", copy.to_str().unwrap(), "--timeout", "180s"]).ok();
    lose(&network, |name| name == first.name.to_string());
    sign(&network, 0..2);
    let put = ["archive", "put", copy.to_str().unwrap(), "--key", key.to_str().unwrap()];
    eventually("it is put again", || network.run(&put).code == Some(0));

    Runtime::new().unwrap().block_on(async {
        let client = connect(&network).await;
        let petition: Resolved<Target> = files::read(&network.dir().join("petition")).unwrap();
        let petition = petition.signed_by(client.network(), &SigningKey::new(&files::read_key(&key).unwrap()));
        assert!(client.submit(&petition.clone().into()).await.is_err(), "the log took it");
        assert_eq!(Unreadable::recounted(client.follower(), petition).await, None);
    });
}

/// Her uploads are in the first object and the third. No two are within reach at once, and nor is the one between them.
#[test]
fn a_recall_reads_only_the_objects_that_have_its_driver_and_goes_on_from_where_it_was_cut_off() {
    let network = Cooperative::up(&format!("{UNGUARDED} {ARCHIVING} --nodes 4 --committee 4 --grace 5s"));
    let mut hers = load_objects(&network, 2, 1)[..80].to_vec();
    hers.extend_from_slice(&load_objects(&network, 5, 2)[..80]);
    let archived = await_partition(&network, "they are confirmed", |it| it.archive().end() >= 3);
    let objects = archived.state.partitions().next().unwrap().archive().unretired();
    let [first, between, last] = [0, 1, 2].map(|at| objects[at].name.to_string());
    hand_over(&network);
    await_partition(&network, "they are retired", |it| it.boundary().batches() >= 3);

    let away = lose(&network, |name| name == between || name == last);
    let away = Vec::from_iter(away.into_iter().filter(|(path, _)| path.ends_with(&last)));
    let before = batches(&network);
    std::thread::scope(|scope| {
        let sending = scope.spawn(|| network.load(&hers).ok());
        let answers = || logged(&network, network.running(), "answered a recall from the archive");
        eventually("she has asked for the rest", || answers().iter().any(|it| it["after"] != 0));
        lose_and_find(&network, |name| name == first, away);
        sending.join().unwrap();
    });
    assert_eq!(batches(&network), before, "she has sent her trips again");
}

fn batches(network: &Cooperative) -> u64 {
    await_partition(network, "it is there", |_| true).state.extent().batches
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
