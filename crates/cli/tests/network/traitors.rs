//! A member of a council of four lies, as a real process, while trips are saved and jobs run.

use std::fs;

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
    assert_eq!(network.run(&["verdicts"]).ok().len(), 0, "a forgery counted");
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

mod open_bugs {
    use super::*;

    /// C9.
    #[test]
    #[should_panic(expected = "the equivocator goes unnamed")]
    fn a_member_that_is_caught_signing_twice_is_named_within_an_epoch() {
        let (network, mut books) = (Cooperative::empty(), Books::default());
        let mut up = network.command();
        up.env("LEDGERLINE_LOG", "ledgerline=info,commonware_consensus=warn").args(["local", "up"]).arg(network.dir());
        up.args(format!("--nodes 4 --committee 4 --epoch 20s --reviewers 0 {UNGUARDED}").split(' '));
        assert!(up.output().unwrap().status.success());
        network.corrupt(LIAR, "equivocator");
        let liar = network.nodes()[LIAR]["id"].clone();
        let has_caught = |index| {
            let log = fs::read_to_string(network.log(index)).unwrap();
            log.lines().any(|line| line.contains("blocking equivocator") && line.contains(liar.as_str().unwrap()))
        };
        eventually("an honest member has caught the liar", || {
            books.load(&network, 10);
            [0, 2, 3].into_iter().any(has_caught)
        });
        let epoch = || network.status()["epoch"].as_u64().unwrap();
        let caught = epoch();
        eventually("a whole epoch has passed", || epoch() >= caught + 2);
        let verdicts = network.run(&["verdicts"]).ok();
        assert!(verdicts.iter().any(|verdict| verdict["node"] == liar), "the equivocator goes unnamed");
    }
}
