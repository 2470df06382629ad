//! A member of a council of four lies, as a real process, while trips are saved and jobs run.

use std::fs;

use serde_json::Value;

use crate::books::Books;
use crate::harness::{Cooperative, eventually};
use crate::trips::UNGUARDED;

const LIAR: usize = 1;

/// Works until the liar has `confessed` so many `times`. Then it goes, and the log needs all three others to agree.
fn withstands(kind: &str, confessed: &str, times: usize) {
    let (network, mut books) = (Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}")), Books::default());
    network.corrupt(LIAR, kind);
    let log = network.data(LIAR).join("node.log");
    eventually("the liar has had its turns", || {
        books.load(&network, 100);
        books.check(&network);
        fs::read_to_string(&log).unwrap().matches(confessed).count() >= times
    });
    network.kill(&[LIAR]);
    books.load(&network, 100);
    books.check(&network);
    assert_eq!(network.running(), [0, 2, 3]);
    let is_true = |verdict: &Value| {
        let is_its = [("equivocator", "two-faced"), ("stuffer", "rubbish")]
            .contains(&(kind, verdict["offence"].as_str().unwrap()));
        is_its && verdict["node"] == network.nodes()[LIAR]["id"]
    };
    assert!(network.run(&["verdicts"]).ok().iter().all(is_true), "a forgery counted");
}

/// A member that has seen both faces shuts the liar out for a minute, so each try has a council of its own.
#[test]
fn rival_proposals_and_votes_do_not_fork_the_log() {
    (0..3).for_each(|_| withstands("equivocator", "proposed two blocks", 1));
}

#[test]
fn a_leader_that_leaves_entries_out_keeps_none_from_the_log() {
    withstands("censor", "abused its turn", 3);
}

#[test]
fn invalid_proposals_stop_nothing() {
    withstands("bad-proposer", "abused its turn", 3);
}

#[test]
fn a_leader_that_never_proposes_stops_nothing() {
    withstands("idler", "abused its turn", 3);
}

#[test]
fn blocks_and_pools_full_of_forgeries_stop_nothing() {
    withstands("stuffer", "abused its turn", 3);
}

#[test]
fn nor_do_forgeries_that_no_member_can_tell() {
    withstands("sly-stuffer", "abused its turn", 3);
}

/// The liar alone is named, on evidence that anybody can check, and a spare node takes its seat.
fn is_named(kind: &str, offence: &str, provoke: impl Fn(&Cooperative)) {
    // A member that was found absent would get a new share with the next term, and need no repair.
    let options = format!("--nodes 5 --committee 4 --grace 10m {UNGUARDED}");
    let (network, mut books) = (Cooperative::up(&options), Books::default());
    network.corrupt(LIAR, kind);
    provoke(&network);
    let (liar, verdicts) = (network.nodes()[LIAR]["id"].clone(), || network.run(&["verdicts"]).ok());
    eventually("the liar is named", || !verdicts().is_empty());
    network.run(&["recheck", &verdicts()[0]["position"].to_string()]).ok();
    eventually("it has lost its seat", || !network.status()["council"].as_array().unwrap().contains(&liar));
    books.load(&network, 100);
    books.check(&network);
    assert!(matches!(&verdicts()[..], [only] if only["node"] == liar && only["offence"] == offence));
}

#[test]
fn a_leader_that_fills_its_block_with_rubbish_is_named() {
    is_named("stuffer", "rubbish", |_| {});
}

#[test]
fn a_member_that_spoils_the_repair_of_a_share_is_named() {
    is_named("spoiler", "wrong-repair", |network| {
        network.kill(&[2]);
        fs::remove_dir_all(network.data(2).join("council")).unwrap();
        network.restart();
    });
}

#[test]
fn a_member_that_is_caught_signing_twice_is_named_within_an_epoch() {
    let options = format!("--nodes 5 --committee 4 --epoch 60s --reviewers 0 {UNGUARDED}");
    let (network, mut books) = (Cooperative::up(&options), Books::default());
    network.corrupt(LIAR, "equivocator");
    let liar = network.nodes()[LIAR]["id"].clone();
    let has_caught = |index| fs::read_to_string(network.log(index)).unwrap().contains("has voted twice");
    eventually("an honest member has caught the liar", || {
        books.load(&network, 10);
        [0, 2, 3].into_iter().any(has_caught)
    });
    let (epoch, verdicts) = (|| network.status()["epoch"].as_u64().unwrap(), || network.run(&["verdicts"]).ok());
    let caught = epoch();
    eventually("it is named, or a whole epoch has passed", || !verdicts().is_empty() || epoch() >= caught + 2);
    let verdicts = verdicts();
    assert!(verdicts.iter().any(|verdict| verdict["node"] == liar), "the equivocator goes unnamed");
    assert!(verdicts.len() == 1 && verdicts[0]["epoch"].as_u64().unwrap() <= caught + 1);
    network.run(&["recheck", &verdicts[0]["position"].to_string()]).ok();
    eventually("it has lost its seat", || !network.status()["council"].as_array().unwrap().contains(&liar));
}
