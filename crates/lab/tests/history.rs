//! Questions about all history, in simulated networks that have retired most of it. Each run checks every answer against the plain trips.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

/// The fields of the lines that the nodes logged with some message.
fn lines(log: &str, message: &str) -> Vec<BTreeMap<String, String>> {
    let fields =
        |line: &str| line.split(' ').filter_map(|it| it.split_once('=')).map(|(a, b)| (a.into(), b.into())).collect();
    log.lines().filter_map(|line| line.split_once(message)).map(|(_, rest)| fields(rest)).collect()
}

fn run(options: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline-lab"));
    let output = command.args(["world", "--log", "info"]).args(options.split(' ')).output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(output.status.success(), "world {options}: {}", &log[log.len().saturating_sub(2000)..]);
    log
}

/// Gives the rounds that read drivers' totals.
fn median_driver(options: &str) -> Vec<BTreeMap<String, String>> {
    let log = run(&format!("--scenario history {options}"));
    let (rounds, fetches) = (lines(&log, "reading drivers' totals"), lines(&log, "fetched archived rows"));
    let jobs =
        |all: &mut dyn Iterator<Item = &BTreeMap<String, String>>| BTreeSet::from_iter(all.map(|it| it["job"].clone()));
    let served = jobs(&mut rounds.iter());
    let unaided = &served - &jobs(&mut fetches.iter());
    assert!(served.len() >= 6 && unaided.len() >= 3, "{options}: of {served:?} only {unaided:?} read no archive");
    let place = |line: &BTreeMap<String, String>| (line["job"].clone(), line["partition"].clone());
    let with_whole = BTreeSet::from_iter(rounds.iter().filter(|it| it["whole"] != "0").map(place));
    let others = &BTreeSet::from_iter(rounds.iter().map(place)) - &with_whole;
    assert!(others.is_disjoint(&fetches.iter().map(place).collect()), "{options}: the archive was read");
    rounds
}

#[test]
fn the_median_driver_reads_only_the_archived_rows_of_those_who_have_just_withdrawn() {
    let rounds = median_driver("--seed 0");
    assert!(rounds.iter().any(|it| it["whole"] != "0"), "no job met a withdrawal that the summary had not");
    assert!(rounds.iter().any(|it| it["whole"] == "0" && it["added"] != "0"), "none added a logbook");
    assert!(rounds.iter().any(|it| it["whole"] == "0" && it["subtracted"] != "0"), "none subtracted one");
}

#[test]
#[ignore = "takes ten minutes"]
fn and_so_beside_liars_after_each_fault_and_where_there_was_a_summary_before() {
    (1..8).for_each(|seed| _ = median_driver(&format!("--seed {seed}")));
    for liar in ["misleader", "staller", "wrong-product", "wrong-transfer"] {
        median_driver(&format!("--seed 0 --liar {liar}"));
    }
}

fn long_read(options: &str) {
    let log = run(&format!("--scenario restoring --trips 720 --kbit 2500 {options}"));
    let mut tenures = BTreeMap::<_, BTreeSet<_>>::new();
    for fetch in lines(&log, "fetched archived rows") {
        tenures.entry(fetch["job"].clone()).or_default().insert(fetch["tenure"].clone());
    }
    assert!(tenures.values().any(|it| it.len() > 1), "{options}: no handoff fell in the job");
}

#[test]
fn a_long_read_of_the_archive_ends_though_its_committee_is_replaced_and_has_a_liar() {
    long_read("--seed 0 --liar wrong-product");
}

#[test]
#[ignore = "takes three minutes"]
fn and_so_with_other_liars_or_new_members() {
    let runs = [
        "--seed 1",
        "--seed 2",
        "--seed 3 --liar misleader",
        "--seed 4 --liar staller",
        "--seed 5 --liar wrong-transfer",
    ];
    runs.into_iter().for_each(long_read);
}

/// A named member is drawn again and again, since there are only four nodes.
#[test]
fn a_read_of_the_archive_ends_though_no_fetch_and_chunk_fit_in_an_epoch() {
    for kbit in [1000, 300] {
        run(&format!("--scenario restoring --trips 720 --kbit {kbit} --liar wrong-product --seed 0"));
    }
}

#[test]
fn a_partition_with_a_backlog_retires_the_objects_of_its_first_epoch_before_it_makes_more() {
    let log = run("--scenario backlog --trips 1280 --kbit 4000 --seed 0");
    let before = log.split_once("retiring objects").unwrap().0;
    let (first_epoch, since) = before.split_once("stride=Release(0)").unwrap();
    assert!(!first_epoch.contains("Table, index: 39"), "all twenty objects were made in one epoch");
    assert!(!since.contains("kind: Table"), "objects went on being made");
}
