//! Withdrawing trips, revoking drivers, and going on without what is lost.

use std::collections::BTreeMap;
use std::path::Path;

use ledgerline_committee::SealKey;
use ledgerline_ledger::PartitionId;
use ledgerline_query::Format;
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Field, Fp};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::books::await_full_strength;
use crate::handoffs::{await_no_handoff, leave};
use crate::harness::{Cooperative, Ran, eventually};
use crate::log::connect;
use crate::remains::steal;
use crate::splitting::{await_division, grow};
use crate::trips::{Row, UNGUARDED};

/// Cities are in the headers, which are left out apart from the trips.
const BY_CITY: &str = "SELECT city, count(*), sum(distance_m) FROM trips GROUP BY city";
/// This one has each driver's runs gathered from all over.
const BY_DRIVER: &str = "SELECT sum(total) FROM (SELECT sum(distance_m) AS total FROM trips GROUP BY driver_id)";

/// One partition, held apart from the council.
pub fn network(options: &str, volunteers: usize) -> Cooperative {
    let network = Cooperative::up(&format!("--committee 4 --nodes 4 --council 4 --grace 4s {options}"));
    network.local("add", &format!("{volunteers} --no-council")).ok();
    network.local("leave", "0 1 2 3 --shares-only --timeout 180s").ok();
    network
}

/// Six trips for each of some drivers.
pub fn trips(network: &Cooperative, seed: u64, drivers: &str) -> Vec<Row> {
    let drivers = Vec::from_iter(drivers.split(' '));
    let trips = network.synthesize(6 * drivers.len() as u64, seed).into_iter().enumerate();
    trips.map(|(at, row)| (drivers[at / 6].to_owned(), row.1)).collect()
}

pub fn but(rows: &[Row], drivers: &str) -> Vec<Row> {
    rows.iter().filter(|row| drivers.split(' ').all(|driver| driver != row.0)).cloned().collect()
}

/// The receipts, by driver.
pub fn load(network: &Cooperative, rows: &[Row]) -> Value {
    let lines = network.load(rows).ok().into_iter();
    Value::Object(lines.map(|line| (line["driver_id"].as_str().unwrap().into(), line)).collect())
}

pub fn withdraw(network: &Cooperative, driver: &str) -> Value {
    network.run(&["withdraw", "--driver-id", driver]).ok().remove(0)
}

/// Has groups sign until they are a majority, or one is refused.
pub fn exclude(network: &Cooperative, uploads: [&str; 2]) -> Ran {
    exclude_by(network, uploads, &tempfile::tempdir().unwrap().path().join("petition"))
}

fn exclude_by(network: &Cooperative, uploads: [&str; 2], petition: &Path) -> Ran {
    let sign = |group| {
        let key = network.dir().join(format!("keys/group-{group}.key"));
        let signer = ["group", "--key", key.to_str().unwrap(), "exclude"];
        network.run(&[&signer[..], &uploads, &[petition.to_str().unwrap()]].concat())
    };
    (0..).map(sign).find(|ran| ran.code != Some(0) || ran.lines[0]["signatures"] == ran.lines[0]["needed"]).unwrap()
}

pub fn ask(network: &Cooperative, question: &str, options: &[&str]) -> Ran {
    network.run(&[&["query", question, "--timeout", "180s"], options].concat())
}

/// Checks that an answer is about exactly these trips, and returns it.
#[track_caller]
pub fn check(network: &Cooperative, options: &[&str], trips: &[&[Row]]) -> Value {
    let mut cities = BTreeMap::<String, (u64, u64)>::new();
    for (_, trip) in trips.concat() {
        let (count, sum) = cities.entry(trip.city).or_default();
        (*count, *sum) = (*count + 1, *sum + u64::from(trip.distance_m));
    }
    let done = ask(network, BY_CITY, options).ok().pop().unwrap();
    let rows: Vec<(String, u64, u64)> = serde_json::from_value(done["rows"].clone()).unwrap();
    assert_eq!(BTreeMap::from_iter(rows.into_iter().map(|(city, count, sum)| (city, (count, sum)))), cities);
    done
}

/// What an answer says that it leaves out.
fn reasons(done: &Value) -> Vec<&str> {
    let mut reasons = Vec::from_iter(done["excluded"].as_array().unwrap().iter().flat_map(|it| it["reason"].as_str()));
    reasons.sort();
    reasons
}

/// Destroys the disks of the first few members, and lets them start again.
fn wipe(network: &Cooperative, count: usize) {
    let members = &network.members(0)[..count];
    network.kill(members);
    members.iter().for_each(|&index| network.wipe(index));
    network.local("start", &Vec::from_iter(members.iter().map(usize::to_string)).join(" ")).ok();
}

/// Whether the committee's shares of the first batch, put together, are anything but zeros and a seal key.
fn first_batch_has_trips(network: &Cooperative) -> bool {
    let shares = Vec::from_iter(network.members(0)[..2].iter().map(|&index| steal(network, index)));
    let secret = interpolate(&[(0, &shares[0]), (1, &shares[1])], Point::SECRET);
    let key = SealKey::stored_len(Format::new(&network.home().network().charter().schema).trips().stored_width());
    secret[..secret.len() - key].iter().any(|&element| element != Fp::ZERO)
}

#[test]
fn withdrawals_take_effect_together_and_the_next_handoff_erases_them() {
    let network = network("--min-drivers 1 --version-gap 3", 5);
    let (bad, others) = (trips(&network, 1, "a"), trips(&network, 2, "b c d e"));
    let (saved, receipts) = (load(&network, &bad)["a"].clone(), load(&network, &others));
    let old = check(&network, &[], &[&bad, &others]);
    let old = ["--version", &old["version"].to_string()];

    assert_eq!(withdraw(&network, "a")["pending"], true);
    assert_eq!([withdraw(&network, "a"), withdraw(&network, "nobody")].map(|it| it["event"].clone()), ["unchanged"; 2]);
    assert_eq!(check(&network, &[], &[&bad, &others])["excluded"], json!([]));
    let mut corrected = bad.clone();
    corrected[0].1.distance_m += 1;
    assert!(load(&network, &corrected)["a"]["position"].as_u64() > saved["position"].as_u64());
    assert_eq!(reasons(&check(&network, &[], &[&bad, &others])), ["replacement"]);

    exclude(&network, ["--driver", receipts["b"]["pseudonym"].as_str().unwrap()]).ok();
    network.load(&trips(&network, 3, "b")).fails(3, "revoked");
    assert_eq!(withdraw(&network, "c")["pending"], false);
    let done = check(&network, &[], &[&corrected, &but(&others, "b c")]);
    assert_eq!(reasons(&done), ["revoked", "withdrawn", "withdrawn"]);
    let own = done["excluded"].as_array().unwrap().iter().find(|it| it["pseudonym"] == saved["pseudonym"]).unwrap();
    assert_eq!(own["from"], saved["position"]);
    let exhibit = network.dir().join("exhibit");
    network.run(&["export", done["job"].as_str().unwrap(), "--out", exhibit.to_str().unwrap()]).ok();
    assert_eq!(network.run(&["verify", exhibit.to_str().unwrap()]).ok()[0]["excluded"], done["excluded"]);
    assert_eq!(check(&network, &old, &[&bad, &others])["excluded"], json!([]));
    assert!(first_batch_has_trips(&network));

    leave(&network, [network.members(0)[0]]);
    await_no_handoff(&network);
    assert!(!first_batch_has_trips(&network));
    ask(&network, BY_CITY, &old).fails(3, "erased");
    wipe(&network, 2);
    await_full_strength(&network);
    assert!(!first_batch_has_trips(&network), "a rescue takes erased rows like any others");
    check(&network, &["--version", &done["version"].to_string()], &[&corrected, &but(&others, "b c")]);
    assert!(network.run(&["verdicts"]).ok().is_empty());
}

#[test]
fn exclusions_hold_through_a_split_and_go_on_in_both_halves() {
    let network = network(&format!("{UNGUARDED} --epoch 8s"), 4);
    let drivers = Vec::from_iter((0..40).map(|driver| driver.to_string())).join(" ");
    let (first, second) = (trips(&network, 1, &drivers), trips(&network, 2, &drivers));
    let (receipts, _) = (load(&network, &first), load(&network, &second));
    let all = [first, second].concat();
    "0 5 10 15 20 25".split(' ').for_each(|driver| _ = withdraw(&network, driver));
    exclude(&network, ["--driver", receipts["7"]["pseudonym"].as_str().unwrap()]).ok();
    let left = but(&all, "0 5 10 15 20 25 7");
    let before = check(&network, &[], &[&left]);

    let split = grow(&network, 5, |state| state.partitions().len() == 2);
    "1 2 3 4 6 8".split(' ').for_each(|driver| _ = withdraw(&network, driver));
    await_division(&network, &split);
    assert_eq!(reasons(&check(&network, &[], &[&but(&left, "1 2 3 4 6 8")])).len(), 13);
    eventually("the old version is refused", || {
        let ran = ask(&network, BY_CITY, &["--version", &before["version"].to_string()]);
        assert!(ran.code == Some(3) || ran.lines.last().unwrap()["rows"] == before["rows"], "{ran:?}");
        ran.stderr.contains("erased")
    });

    let again = but(&all, "7");
    load(&network, &again);
    check(&network, &[], &[&again]);
    let distance: u64 = again.iter().map(|row| u64::from(row.1.distance_m)).sum();
    assert_eq!(ask(&network, BY_DRIVER, &[]).ok().pop().unwrap()["rows"], json!([[distance]]));
    assert!(network.run(&["verdicts"]).ok().is_empty());
}

/// A committee that has been handed over, so that only its members have the records, loses so many disks.
fn lose_disks(count: usize) -> (Cooperative, Vec<Row>) {
    let network = network(UNGUARDED, 6);
    let lost = trips(&network, 1, "a b c");
    load(&network, &lost);
    lose_disks_of(&network, count);
    (network, lost)
}

pub fn lose_disks_of(network: &Cooperative, count: usize) {
    leave(network, [network.members(0)[0]]);
    await_no_handoff(network);
    exclude(network, ["--lost", "0"]).fails(3, "to be lost");
    wipe(network, count);
    await_loss(network, 4 - count);
}

/// Waits until all but so many members have reported their loss. `status` also leaves out the absent, who count
/// again from their return until their report.
fn await_loss(network: &Cooperative, left: usize) {
    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(connect(network));
    eventually("the log shows the loss", || {
        let current = client.replica().current();
        let partition = current.state.partition(PartitionId(0)).unwrap();
        let held_by_under = |needed| partition.scarce(needed, |committee| (0..committee.n()).collect());
        held_by_under(left).is_empty() && !held_by_under(left + 1).is_empty()
    });
}

/// Sends the lost trips again, and has all that there is handed over.
fn recover(network: &Cooperative, lost: &[Row], kept: &[Row]) {
    ask(network, BY_CITY, &[]).fails(3, "--without-lost");
    assert_eq!(reasons(&check(network, &["--without-lost"], &[kept])), ["lost"]);
    load(network, lost);
    await_full_strength(network);
    leave(network, [network.members(0)[3]]);
    await_no_handoff(network);
    load(network, lost);
    check(network, &["--without-lost"], &[lost, kept]);
}

#[test]
fn jobs_go_on_without_lost_batches_only_if_they_ask_and_drivers_can_send_those_trips_again() {
    let (network, lost) = lose_disks(3);
    let kept = trips(&network, 2, "a d");
    load(&network, &kept);
    ask(&network, BY_CITY, &["--without-lost"]).fails(3, "are left");
    exclude(&network, ["--lost", "0"]).ok();
    recover(&network, &lost, &kept);
}

#[test]
fn the_petition_of_an_earlier_loss_is_refused_in_a_later_one() {
    let (network, lost) = lose_disks(3);
    let petition = network.dir().join("lost.petition");
    (0..2).for_each(|_| drop(exclude_by(&network, ["--lost", "0"], &petition).ok()));
    load(&network, &lost);
    await_full_strength(&network);
    wipe(&network, 3);
    await_loss(&network, 1);
    exclude_by(&network, ["--lost", "0"], &petition).fails(3, "begin another");
    exclude(&network, ["--lost", "0"]).ok();
    check(&network, &["--without-lost"], &[]);
}

#[test]
fn trips_that_too_few_members_hold_get_no_receipt_until_they_are_saved_anew() {
    let (network, lost) = lose_disks(3);
    let file = network.file(&lost);
    let ran = network.run(&["load", file.to_str().unwrap(), "--timeout", "10s"]);
    assert!(ran.code == Some(4) && ran.lines.iter().all(|line| line["position"].is_null()), "{ran:?}");
    let mut waiting = network.begin("load", &lost);
    exclude(&network, ["--lost", "0"]).ok();
    assert!(waiting.wait().unwrap().success());
    check(&network, &["--without-lost"], &[&lost]);
}

/// Sequence numbers begin afresh, so the first draft could follow another upload of the same trips.
#[test]
fn an_upload_that_waits_while_its_whole_partition_is_given_up_is_drafted_again() {
    let network = network(UNGUARDED, 4);
    await_no_handoff(&network);
    let (all, members) = (trips(&network, 1, "a"), network.members(0));
    load(&network, &all[..2]);
    await_full_strength(&network);
    network.kill(&members[1..]);
    members[1..].iter().for_each(|&index| network.wipe(index));
    let mut waiting = network.begin("load", &all);
    // With its committee down, nobody can confirm that to the groups.
    let give_up = || exclude(&network, ["--lost=0", "--timeout=5s"]).code;
    eventually("the groups have given it up", || matches!(give_up(), Some(0 | 4)));
    network.restart();
    eventually("the waiting upload ends", || give_up() == Some(3) && waiting.try_wait().unwrap().is_some());
    assert!(waiting.wait().unwrap().success());
    load(&network, &all);
    check(&network, &["--without-lost"], &[&all]);
}

#[test]
fn a_partition_that_has_lost_its_records_with_its_shares_begins_again() {
    let (network, lost) = lose_disks(4);
    exclude(&network, ["--lost", "0"]).ok();
    check(&network, &["--without-lost"], &[]);
    let kept = trips(&network, 2, "a d");
    load(&network, &kept);
    recover(&network, &lost, &kept);
}
