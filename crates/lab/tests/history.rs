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

/// Tells whether the job outlived a committee.
fn long_read(options: &str) -> bool {
    let log = run(&format!("--scenario restoring --trips 720 --kbit 2500 {options}"));
    let mut tenures = BTreeMap::<_, BTreeSet<_>>::new();
    for fetch in lines(&log, "fetched archived rows") {
        tenures.entry(fetch["job"].clone()).or_default().insert(fetch["tenure"].clone());
    }
    assert!(!tenures.is_empty(), "{options}: the archive was not read");
    tenures.values().any(|it| it.len() > 1)
}

#[test]
fn a_long_read_of_the_archive_ends_though_its_committee_is_replaced_and_has_a_liar() {
    assert!(long_read("--seed 0 --liar wrong-product"), "no handoff fell in the job");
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
    let outlived = runs.map(long_read);
    assert!(outlived.iter().filter(|&&it| it).count() >= 3, "too few handoffs fell in the jobs: {outlived:?}");
}
