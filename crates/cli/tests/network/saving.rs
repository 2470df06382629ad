//! `load` and `contribute`: each trip counts once, and what is acknowledged is there.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Command;

use ledgerline_client::Client;
use ledgerline_client::saving::{Courier, Driver, Receipt};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::Enrolment;
use ledgerline_sharing::Seed;
use rustix::process::Signal;
use serde_json::Value;

use crate::books::await_full_strength;
use crate::harness::{Cooperative, eventually, in_time};
use crate::trips::{Row, UNGUARDED, rows_of, totals};

fn up(nodes: &str) -> Cooperative {
    Cooperative::up(&format!("{nodes} {UNGUARDED}"))
}

fn sorted(mut lines: Vec<Value>) -> Vec<Value> {
    lines.sort_by_key(|line| line["first_row"].as_u64());
    lines
}

fn as_one_driver(rows: Vec<Row>) -> Vec<Row> {
    rows.into_iter().map(|(_, trip)| ("me".to_owned(), trip)).collect()
}

#[test]
fn each_run_is_acknowledged_once_and_a_repeat_gets_its_old_position() {
    let network = up("--nodes 9 --committee 4");
    let rows = network.synthesize(2000, 1);
    let lines = sorted(network.load(&rows).ok());
    let runs: Vec<_> = rows.chunk_by(|a, b| a.0 == b.0).collect();
    assert_eq!(lines.len(), runs.len());
    for (line, run) in lines.iter().zip(runs) {
        assert!(rows_of(line, &rows) == run && line["driver_id"] == run[0].0 && line["position"].is_u64(), "{line}");
    }
    assert_eq!(sorted(network.load(&rows).ok()), lines);
    assert_eq!(network.totals(), totals(&rows));
}

#[test]
fn a_trip_counts_once_within_a_run_across_runs_and_from_a_new_device() {
    let network = up("--nodes 4 --committee 4");
    let (mine, theirs) = (as_one_driver(network.synthesize(90, 1)), network.synthesize(5, 2));
    let same_trips_of_another: Vec<_> = mine[..7].iter().map(|(_, trip)| ("twin".to_owned(), trip.clone())).collect();
    let first = [&mine[..30], &mine[..3], &theirs, &mine[20..50], &same_trips_of_another, &mine[25..35]].concat();
    let lines = sorted(network.load(&first).ok());
    let positions: Vec<_> =
        lines.iter().filter(|it| it["driver_id"] == "me").map(|it| it["position"].as_u64()).collect();
    assert!(positions[0] < positions[1] && positions[1] == positions[2], "{lines:?}");

    let device = Cooperative::empty();
    let copied = Command::new("cp")
        .arg("-r")
        .args(["charter", "keys"].map(|it| network.dir().join(it)))
        .arg(device.dir())
        .status();
    assert!(copied.unwrap().success());
    device.load(&mine).ok();
    assert_eq!(network.totals(), totals(first.iter().chain(&mine)));
}

#[test]
fn devices_that_race_with_overlapping_trips_save_each_once() {
    let network = up("--nodes 4 --committee 4");
    let rows = as_one_driver(network.synthesize(400, 1));
    let devices: Vec<_> = (0..6).map(|device| network.begin("contribute", &rows[device * 50..][..150])).collect();
    devices.into_iter().for_each(|device| assert!(device.wait_with_output().unwrap().status.success()));
    assert_eq!(network.totals(), totals(&rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_device_learns_of_all_earlier_uploads_and_their_positions_from_one_record() {
    let (network, secret) = (up("--nodes 4 --committee 4"), Seed::fresh());
    let (home, rows) = (network.home(), network.synthesize(20, 1));
    let enrol = |key| Enrolment::new(home.network(), &home.key("enrolment").unwrap(), key);
    let device = async || {
        let key = SigningKey::new(&Seed::fresh());
        let client = Client::start(home.network().clone(), &key, None, Vec::new());
        in_time("a client is ready", client.ready()).await;
        let (courier, mut driver) = (Courier::new(client, enrol(key.public())), Driver::new(&secret, enrol));
        let mut receipts = Vec::new();
        for (_, trip) in &rows {
            receipts.push(in_time("it is saved", courier.contribute(&mut driver, vec![trip.clone()])).await.unwrap());
        }
        (receipts, courier.records_fetched())
    };
    let (saved, _) = device().await;
    let repeated = Vec::from_iter(saved.iter().map(|&receipt| Receipt { new_trips: 0, ..receipt }));
    let (receipts, fetched) = device().await;
    assert_eq!(receipts, repeated);
    // The member that it asks may not yet have the last upload.
    assert!(fetched <= 2, "it fetched {fetched} records");
}

#[test]
fn thirty_thousand_trips_in_many_cities_are_one_upload() {
    let network = up("--nodes 4 --committee 4");
    let rows = as_one_driver(network.synthesize(30_000, 1));
    assert_eq!(network.load(&rows).ok().len(), 1);
    assert_eq!(network.totals(), totals(&rows));
}

#[test]
fn a_malformed_file_changes_nothing_and_a_value_out_of_range_spoils_only_its_run() {
    let network = up("--nodes 4 --committee 4");
    let mut rows = network.synthesize(200, 1);
    rows[100].1.tip_cents = 999_999;
    let (good, path) = (fs::read_to_string(network.file(&rows)).unwrap(), network.dir().join("bad.csv"));
    let position = network.status()["position"].clone();
    for (text, complaint) in [
        (good.replace("999999", "lots"), "line 102, column tip_cents"),
        (good.replace("999999", "1") + "somebody,2024-03-01T17:30:00-05:00\n", "line 202, column city"),
    ] {
        fs::write(&path, text).unwrap();
        network.run(&["load", path.to_str().unwrap()]).fails(2, complaint);
    }
    assert_eq!(network.status()["position"], position);

    rows[199].1.city = "atlantis".into();
    let ran = network.load(&rows);
    ran.fails(2, "2 of");
    let (saved, spoilt): (Vec<_>, Vec<_>) = sorted(ran.lines).into_iter().partition(|line| line["position"].is_u64());
    for (line, (row, complaint)) in
        spoilt.iter().zip([(100, "line 102, column tip_cents"), (199, "line 201, column city")])
    {
        assert!(line["driver_id"] == rows[row].0 && line["error"].as_str().unwrap().contains(complaint), "{line}");
    }
    assert_eq!(network.totals(), totals(saved.iter().flat_map(|line| rows_of(line, &rows))));
}

#[test]
fn a_load_goes_on_when_all_nodes_are_killed_again_and_again() {
    let network = up("--nodes 4 --committee 4");
    let rows = network.synthesize(30_000, 1);
    let mut load = network.begin("load", &rows);
    let (mut positions, mut acknowledged) = (Vec::new(), 0);
    for line in BufReader::new(load.stdout.take().unwrap()).lines() {
        let line: Value = serde_json::from_str(&line.unwrap()).unwrap();
        acknowledged += rows_of(&line, &rows).len();
        if positions.len() < 3 && !positions.contains(&line["position"]) {
            positions.push(line["position"].clone());
            network.kill(&[0, 1, 2, 3]);
            network.restart();
        }
    }
    assert!(load.wait().unwrap().success());
    assert_eq!((acknowledged, positions.len()), (rows.len(), 3));
    assert_eq!(network.totals(), totals(&rows));
}

#[test]
fn a_client_that_is_killed_can_send_its_file_again() {
    let network = up("--nodes 4 --committee 4");
    let rows = network.synthesize(20_000, 1);
    let mut load = network.begin("load", &rows);
    let mut output = BufReader::new(load.stdout.take().unwrap()).lines();
    let receipt: Value = serde_json::from_str(&output.next().unwrap().unwrap()).unwrap();
    load.kill().and_then(|()| load.wait()).unwrap();
    assert!(network.load(&rows).ok().contains(&receipt));
    assert_eq!(network.totals(), totals(&rows));
}

#[test]
fn saving_goes_on_with_t_members_down_and_waits_with_more() {
    let network = up("--nodes 7 --committee 7");
    let (first, second) = (network.synthesize(300, 1), network.synthesize(300, 2));
    network.kill(&[0]);
    network.signal(Signal::STOP, &[1]);
    network.load(&first).ok();

    network.kill(&[2]);
    let ran = network.run(&["load", network.file(&second).to_str().unwrap(), "--timeout", "3s"]);
    ran.fails(4, "gave up with 0 of 300 trips acknowledged");
    assert_eq!(ran.lines.len(), 0);

    network.signal(Signal::CONT, &[1]);
    network.load(&second).ok();
    assert_eq!(network.totals(), totals(first.iter().chain(&second)));
}

#[test]
fn a_wiped_member_signs_at_once_and_knows_what_was_sent_before() {
    let network = up("--nodes 4 --committee 4");
    let rows = network.synthesize(1000, 1);
    let halves: Vec<_> = rows.iter().step_by(2).cloned().collect();
    let lines = sorted(network.load(&halves).ok());
    // A receipt shows three holders. If the two that go were among them, one would be left, and no rescue possible.
    await_full_strength(&network);
    network.kill(&[0]);
    network.wipe(0);
    network.restart();
    network.kill(&[1]);
    assert_eq!(sorted(network.load(&halves).ok()), lines);
    network.load(&rows).ok();
    network.restart();
    assert_eq!(network.totals(), totals(&rows));
}

/// P92. It used to be refused.
#[test]
fn a_contribution_waits_for_disks_that_cannot_be_written_and_says_so() {
    let network = up("--nodes 4 --committee 4");
    let (first, second) = (network.synthesize(20, 1), as_one_driver(network.synthesize(20, 2)));
    network.load(&first).ok();
    let seat = |index| fs::read_dir(network.data(index).join("seats")).unwrap().next().unwrap().unwrap().path();
    let bids = [0, 1, 2, 3].map(|index| seat(index).join("bids"));
    eventually("no member has a bid", || bids.iter().all(|bids| fs::read_dir(bids).unwrap().count() == 0));
    bids[..2].iter().for_each(|bids| fs::remove_dir_all(bids).and_then(|()| fs::write(bids, "")).unwrap());
    let waiting = network.begin("load", &second);
    let failures = |index| fs::read_to_string(network.log(index)).unwrap().matches("cannot write a batch").count();
    eventually("both disks have failed, and been tried again", || failures(0) > 1 && failures(1) > 1);
    let file = network.file(&second);
    let mut timeouts = (1..).map(|seconds| format!("{seconds}s"));
    eventually("an impatient driver is told why", || {
        let ran = network.run(&["load", file.to_str().unwrap(), "--timeout", &timeouts.next().unwrap()]);
        assert_eq!(ran.code, Some(4), "{ran:#?}");
        ran.stderr.contains("disks cannot be written")
    });
    assert_eq!(network.totals(), totals(&first));

    bids[..2].iter().for_each(|bids| fs::remove_file(bids).and_then(|()| fs::create_dir_all(bids)).unwrap());
    assert!(waiting.wait_with_output().unwrap().status.success());
    assert_eq!(network.totals(), totals(first.iter().chain(&second)));
    let has_staged = |index| {
        let mut files = fs::read_dir(seat(index).join("shares")).unwrap();
        files.any(|file| file.unwrap().file_name().to_string_lossy().contains("staged"))
    };
    eventually("the batch that lost is discarded", || !(0..4).any(has_staged));
}
