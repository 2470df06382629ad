//! A network that grows splits its partitions, and its clients notice nothing.

use std::collections::BTreeMap;
use std::fs;
use std::iter::from_fn;
use std::sync::Arc;
use std::thread::scope;

use ledgerline_cli::local::folders;
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_ledger::{Partition, PartitionId, State};
use ledgerline_messages::saving::Papers;
use ledgerline_node::Folder;
use ledgerline_sharing::Seed;
use ledgerline_store::Store;
use serde_json::{Value, json};

use crate::books::await_full_strength;
use crate::harness::{Cooperative, eventually, in_time};
use crate::trips::{Row, UNGUARDED, rows_of};

/// A median takes several rounds, so a split may fall between two.
const QUESTION: &str = "SELECT count(*), sum(distance_m), median(duration_s) FROM trips";
/// Cities are in the headers, which are divided apart from the trips.
const BY_CITY: &str = "SELECT city, sum(distance_m) FROM trips GROUP BY city";

/// What a test's clients sent and were told.
#[derive(Default)]
struct Record {
    files: Vec<Vec<Row>>,
    /// For each file, the position that acknowledged each row.
    positions: Vec<Vec<u64>>,
    answers: Vec<Value>,
}

fn load(network: &Cooperative, rows: &[Row]) -> Vec<u64> {
    let mut lines = network.run(&["load", network.file(rows).to_str().unwrap(), "--timeout", "180s"]).ok();
    lines.sort_by_key(|line| line["first_row"].as_u64());
    lines.iter().flat_map(|line| vec![line["position"].as_u64().unwrap(); rows_of(line, rows).len()]).collect()
}

fn ask(network: &Cooperative, options: &[&str]) -> Value {
    network.run(&[&["query", QUESTION, "--timeout", "180s"], options].concat()).ok().pop().unwrap()
}

impl Record {
    /// Loads new trips. The drivers are the same few every time, so their sequence numbers run on through a split.
    fn load(&mut self, network: &Cooperative, rows: u64, drivers: usize) {
        let trips = network.synthesize(rows, self.files.len() as u64).into_iter().enumerate();
        let file = Vec::from_iter(trips.map(|(at, row)| ((at * drivers / rows as usize).to_string(), row.1)));
        self.positions.push(load(network, &file));
        self.files.push(file);
    }

    /// Keeps contributions and jobs going while something happens.
    fn during(&mut self, network: &Cooperative, happening: impl FnOnce() + Send) {
        scope(|scope| {
            let happening = Arc::new(scope.spawn(happening));
            let goes_on = move || !happening.is_finished();
            let asks_on = goes_on.clone();
            let asking = scope.spawn(move || Vec::from_iter(from_fn(|| asks_on().then(|| ask(network, &[])))));
            while goes_on() {
                self.load(network, 60, 12);
            }
            self.answers.extend(asking.join().unwrap());
        });
    }

    /// Checks every answer so far, a new one, and some old versions anew. Trips that are sent again get their old receipts.
    fn check(&mut self, network: &Cooperative) {
        for at in [0, 1, self.files.len() - 1] {
            assert_eq!(load(network, &self.files[at]), self.positions[at]);
        }
        let old = [0, 1, self.answers.len() / 2, self.answers.len() - 1].map(|at| self.answers[at]["version"].clone());
        for version in old {
            self.answers.push(ask(network, &["--version", &version.to_string()]));
            assert_eq!(self.answers.last().unwrap()["version"], version);
        }
        self.answers.push(ask(network, &[]));
        assert_eq!(self.answers.last().unwrap()["rows"], self.answer_at(u64::MAX));
        for answer in &self.answers {
            assert_eq!(answer["rows"], self.answer_at(answer["version"].as_u64().unwrap()), "{answer}");
        }
        let mut cities = BTreeMap::<_, u64>::new();
        for (_, trip) in self.files.iter().flatten() {
            *cities.entry(&trip.city).or_default() += u64::from(trip.distance_m);
        }
        let by_city = network.run(&["query", BY_CITY, "--timeout", "180s"]).ok().pop().unwrap();
        let rows: Vec<(String, u64)> = serde_json::from_value(by_city["rows"].clone()).unwrap();
        assert_eq!(BTreeMap::from_iter(rows.iter().map(|(city, sum)| (city, *sum))), cities);
        assert!(network.run(&["verdicts"]).ok().is_empty());
        println!("{} files and {} answers checked", self.files.len(), self.answers.len());
    }

    fn answer_at(&self, version: u64) -> Value {
        let rows = self.files.iter().flatten().zip(self.positions.iter().flatten());
        let trips = Vec::from_iter(rows.filter(|(_, position)| **position <= version).map(|(row, _)| &row.1));
        let mut durations = Vec::from_iter(trips.iter().map(|trip| trip.duration_s));
        durations.sort();
        let distance: u64 = trips.iter().map(|trip| u64::from(trip.distance_m)).sum();
        json!([[trips.len(), distance, durations[(trips.len() - 1) / 2]]])
    }
}

/// One partition, held apart from the council. Its first version has one driver, so one half will have none of it.
fn small_network() -> (Cooperative, Record) {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 --nodes 4 --grace 4s --epoch 8s"));
    network.local("add", "4 --no-council").ok();
    network.local("leave", "0 1 2 3 --shares-only --timeout 180s").ok();
    let mut record = Record::default();
    for (rows, drivers) in [(20, 1), (8_000, 200)] {
        record.load(&network, rows, drivers);
        record.answers.push(ask(&network, &[]));
    }
    (network, record)
}

/// Adds nodes, and returns the first state that is seen to meet a condition.
pub fn grow(network: &Cooperative, nodes: usize, until: impl Fn(&State) -> bool + Sync) -> State {
    scope(|scope| {
        scope.spawn(|| network.local("add", &format!("{nodes} --no-council")).ok());
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = network.home().client(&SigningKey::new(&Seed::fresh()));
            in_time("it has split", client.replica().until(|it| until(&it.state).then(|| it.state.clone()))).await
        })
    })
}

/// Waits until the committee that held a partition at its split has been released by both halves, and has erased.
pub fn await_division(network: &Cooperative, split: &State) {
    let halves = split.partitions().map(|it| (it.id, it.tenure));
    let names = halves.flat_map(|(id, last)| (0..=last).map(move |it| format!("seats/partition-{id}-tenure-{it}")));
    let (names, nodes) = (Vec::from_iter(names), folders(network.dir()).unwrap());
    eventually("the old stores are gone", || {
        let status = network.status();
        let is_past =
            |half: &Partition| status["partitions"][half.id.0 as usize]["tenure"].as_u64() > Some(half.tenure);
        let is_clean = |node: &Folder| names.iter().all(|name| !node.data().join(name).exists());
        split.partitions().all(is_past) && nodes.iter().all(is_clean)
    });
}

/// Opens every store of a stopped network, and returns how many uploads they hold. Each must be of its own partition.
fn uploads_on_disk(network: &Cooperative, state: &State) -> usize {
    let nodes = folders(network.dir()).unwrap();
    let seats = nodes.iter().flat_map(|node| fs::read_dir(node.data().join("seats")).into_iter().flatten());
    let mut uploads = 0;
    for seat in seats.map(Result::unwrap) {
        let id = PartitionId(seat.file_name().to_str().unwrap().split('-').nth(1).unwrap().parse().unwrap());
        // It may have been half erased.
        let Ok(store) = Store::open(seat.path().join("shares")) else { continue };
        for held in store.batches(..).unwrap() {
            let papers: Vec<Papers> =
                borsh::from_slice(&store.snapshot(&[held.id]).unwrap().metadata(0).unwrap()).unwrap();
            assert!(papers.iter().all(|it| state.partition(id).unwrap().covers(&it.manifest.driver)));
            assert_eq!(held.shapes[0].rows, papers.iter().map(|it| it.manifest.rows()).sum::<usize>());
            uploads += papers.len();
        }
    }
    uploads
}

#[test]
fn a_growing_network_splits_twice_under_load_and_each_committee_is_left_with_its_own_drivers_only() {
    let ((network, mut record), mut split) = (small_network(), State::default());
    record.during(&network, || {
        split = grow(&network, 10, |state| state.partitions().len() == 3);
        await_division(&network, &split);
    });
    record.check(&network);
    await_full_strength(&network);
    let status = network.status();
    let partitions = status["partitions"].as_array().unwrap();
    assert_eq!(Vec::from_iter(partitions.iter().map(|it| &it["id"])), [0, 1, 2]);
    assert!(partitions.iter().all(|it| it["handoffs"].as_u64() >= Some(2)));
    let uploads: u64 = partitions.iter().map(|it| it["uploads"].as_u64().unwrap()).sum();
    assert_eq!(uploads as usize, 1 + 200 + 12 * (record.files.len() - 2));
    network.kill(&network.running());
    assert!(uploads_on_disk(&network, &split) >= 3 * uploads as usize);
}

/// Has `fault` befall a network under load when its split reaches a step.
fn split_despite(step: fn(&Partition) -> bool, fault: impl FnOnce(&Cooperative, &State) + Send) {
    let (network, mut record) = small_network();
    record.during(&network, || {
        let split = grow(&network, 7, |state| state.partition(PartitionId(1)).is_ok_and(step));
        fault(&network, &split);
        await_division(&network, &split);
    });
    record.check(&network);
    await_full_strength(&network);
}

#[test]
fn killing_every_node_as_a_partition_splits_loses_nothing() {
    split_despite(
        |_| true,
        |network, _| {
            network.kill(&network.running());
            network.restart();
        },
    );
}

#[test]
fn losing_a_dealer_and_a_receiver_with_their_disks_in_the_middle_of_a_split_loses_nothing() {
    let is_filling = |upper: &Partition| upper.incoming().is_none_or(|incoming| incoming.reshared.0 > 0);
    split_despite(is_filling, |network, split| {
        // No committee of four can spare both.
        let committees = || split.partitions().flat_map(Partition::custodies).map(|custody| &custody.committee);
        let dealer = committees().next().unwrap().members[0].id;
        let is_apart =
            |id: &PublicKey| committees().all(|it| it.seat_of(id).is_none() || it.seat_of(&dealer).is_none());
        let receiver = committees().flat_map(|it| &it.members).map(|member| member.id).find(is_apart).unwrap();
        lose(network, [dealer, receiver]);
    });
}

#[test]
#[ignore = "takes a minute"]
fn both_halves_are_rescued_when_only_two_members_survive_the_split() {
    let (network, mut record) = small_network();
    await_full_strength(&network);
    let split = grow(&network, 7, |state| state.partitions().len() > 1);
    // A later committee may have split, and with three holders. The two that survive must be among them.
    let (old, mut seats) = (split.partition(PartitionId(0)).unwrap(), [0, 1, 2, 3]);
    seats.sort_by_key(|&seat| old.holders().iter().any(|holder| holder == seat));
    lose(&network, [seats[0], seats[1]].map(|seat| old.committee.members[seat].id));
    await_division(&network, &split);
    record.load(&network, 60, 12);
    record.check(&network);
}

/// Kills two nodes, disks and all.
fn lose(network: &Cooperative, ids: [PublicKey; 2]) {
    let nodes = folders(network.dir()).unwrap();
    let lost = ids.map(|id| nodes.iter().position(|node| node.id().unwrap() == id).unwrap());
    network.kill(&lost);
    lost.into_iter().for_each(|index| network.wipe(index));
}
