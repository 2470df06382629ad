//! What a command leaves behind when it ends early or is overtaken, and whether the next one can go on from there.

use std::fs;

use ledgerline_committee::SigningKey;
use ledgerline_sharing::Seed;
use serde_json::json;

use crate::decrees::{FOUNDERS, OTHERS, apart, lose_council, recover, start};
use crate::disks::snapshot_position;
use crate::handoffs::apart_from_the_council;
use crate::harness::{Cooperative, eventually};

#[test]
fn a_job_whose_command_ran_out_of_time_for_want_of_holders_is_answered_when_they_are_back() {
    let (network, _) = apart_from_the_council(4..8, 30);
    network.kill(&[4, 5, 6]);
    let mut job = None;
    eventually("a question is sent, and its holders are found missing", || {
        let asked = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "3s"]);
        asked.fails(4, "");
        let last = asked.lines.last().unwrap();
        assert_eq!(last["cancelling"], false);
        job = last["job"].as_str().map(String::from);
        asked.stderr.contains("are left") && network.run(&["jobs"]).ok().iter().any(|it| it["job"] == last["job"])
    });
    network.restart();
    assert_eq!(network.run(&["result", &job.unwrap(), "--timeout", "180s"]).ok().pop().unwrap()["event"], "done");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_next_signer_of_an_exclusion_is_told_whose_signatures_a_decree_has_voided() {
    let network = apart();
    let (dir, driver) = (network.dir().display(), SigningKey::new(&Seed::fresh()).public());
    let sign = |group| {
        let words = format!("group --key {dir}/keys/group-{group}.key exclude --driver {driver} {dir}/petition");
        network.run(&Vec::from_iter(words.split(' ').chain(["--timeout", "180s"]))).ok().remove(0)
    };
    assert_eq!(sign(0), json!({"signatures": 1, "needed": 3}));
    lose_council(&network);
    start(&network, &[FOUNDERS, OTHERS].concat());
    recover(&network, "");
    let first = network.home().key("group-0").unwrap().public().to_string();
    assert_eq!(sign(1), json!({"signatures": 1, "needed": 3, "void": [first]}));
    assert_eq!(sign(0), json!({"signatures": 2, "needed": 3}));
}

#[test]
fn the_folder_of_a_draft_that_was_never_decreed_does_not_hold_up_a_leaver() {
    let network = Cooperative::up("--nodes 4 --committee 4 --council 4");
    network.local("add", "1 --no-council").ok();
    let draft = format!("council/{}.{}", network.status()["term"].as_u64().unwrap() + 1, "ab".repeat(32));
    fs::create_dir_all(network.data(4).join(draft)).unwrap();
    network.local("leave", "4 --timeout 180s").ok();
}

/// The command restarts the member, which then takes no snapshot for 30 s. So would each retry.
#[tokio::test(flavor = "multi_thread")]
async fn recovery_waits_for_a_new_councillor_that_is_behind_and_must_pledge() {
    let network = Cooperative::up("--nodes 4 --committee 4 --council 4 --grace 1h");
    network.local("add", "1").ok();
    network.kill(&[0]);
    network.load(&network.synthesize(20, 1)).ok();
    let position = network.status()["position"].as_u64();
    eventually("the others have later snapshots", || (1..5).all(|it| snapshot_position(&network, it) >= position));
    network.kill(&[1, 2, 3, 4]);
    (1..3).for_each(|index| fs::remove_dir_all(network.data(index).join("council")).unwrap());
    start(&network, &[0, 1, 2, 4]);
    eventually("the groups have recovered", || {
        let ran = network.local("recover", "");
        assert!(!ran.stderr.contains("have pledged"), "{ran:#?}");
        ran.code == Some(0)
    });
}
