//! `local` and `status`.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::Signal;

use crate::harness::{Cooperative, eventually};

#[test]
fn a_network_comes_up_with_its_committees_and_takes_new_nodes() {
    let network = Cooperative::up("--nodes 9 --committee 4 --council 4");
    assert_eq!(network.running(), Vec::from_iter(0..9));
    let status = network.status();
    let partitions = status["partitions"].as_array().unwrap();
    assert_eq!((status["epoch"].as_u64(), partitions.len()), (Some(1), 2));
    assert!(partitions.iter().all(|it| it["holders"] == it["members"] && it["handoffs"] == 0));
    assert_eq!(BTreeSet::from_iter([network.members(0), network.members(1)].concat()).len(), 8);

    network.local("up", "--nodes 4 --committee 4").fails(2, "already holds a network");
    network.local("start", "9").fails(2, "no node 9");
    network.local("add", "2").ok();
    assert_eq!(network.running().len(), 11);
    let grown = network.status();
    assert_eq!((&grown["nodes"], &grown["partitions"]), (&11.into(), &status["partitions"]));
}

#[test]
fn a_deleted_folder_hides_no_other_node() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    network.local("add", "2 --no-council").ok();
    network.local("leave", "4").ok();
    network.kill(&[4, 5]);
    fs::remove_dir_all(network.dir().join("nodes/4")).unwrap();
    let listed =
        || Vec::from_iter(network.nodes().iter().map(|it| (it["index"].as_u64().unwrap(), it["running"] == true)));

    network.local("start", "4").fails(2, "no node 4");
    network.local("start", "").ok();
    network.local("add", "1").ok();
    assert_eq!(listed(), [0, 1, 2, 3, 5, 6].map(|index| (index, true)));
    network.local("down", "").ok();
    assert_eq!(listed(), [0, 1, 2, 3, 5, 6].map(|index| (index, false)));
}

#[test]
fn bad_input_exits_with_2_and_makes_nothing() {
    let network = Cooperative::empty();
    network.local("up", "--nodes 20 --committee 5").fails(2, "3t+1");
    network.local("up", "--nodes 12").fails(2, "too few");
    network.local("up", "--nodes 13 --council 4").fails(2, "from 13 to 13");
    network.local("up", "--nodes 13 --epoch soon").fails(2, "--epoch");
    network.local("up", "--nodes 13 --cities /no/such/file").fails(2, "/no/such/file");
    network.local("nodes", "").fails(2, "holds no network");
    network.run(&["status"]).fails(2, "holds no network");
    assert_eq!(fs::read_dir(network.dir()).unwrap().count(), 0);
}

#[test]
fn running_is_true_of_paused_nodes_and_false_of_killed_ones_whoever_has_their_pid() {
    let network = Cooperative::up("--nodes 6 --committee 4");
    network.signal(Signal::STOP, &[3]);
    network.signal(Signal::KILL, &[4]);
    assert_eq!(network.running(), [0, 1, 2, 3, 5]);

    network.kill(&[5]);
    fs::write(network.dir().join("nodes/5/lock"), format!("{:10}\n", std::process::id())).unwrap();
    network.local("start", "4").ok();
    assert_eq!(network.running(), [0, 1, 2, 3, 4]);
    network.local("down", "").ok();
    assert!(network.running().is_empty());
}

#[test]
fn the_log_goes_on_after_every_node_is_killed_at_once() {
    let network = Cooperative::up("--nodes 5 --committee 4");
    let before = network.status();
    network.kill(&[0, 1, 2, 3, 4]);
    network.run(&["status", "--timeout", "1s"]).fails(4, "is the network running?");
    network.restart();
    network.local("add", "1").ok();
    let after = network.status();
    assert!(after["position"].as_u64() > before["position"].as_u64());
    assert_eq!(after["partitions"], before["partitions"]);
}

#[test]
fn a_client_refuses_a_log_that_has_stood_still_for_an_epoch() {
    let network = Cooperative::up("--nodes 4 --committee 4 --epoch 4s");
    network.signal(Signal::STOP, &[0, 1]);
    eventually("status is refused", || network.run(&["status", "--timeout", "15s"]).code == Some(4));
    network.signal(Signal::CONT, &[0, 1]);
    network.status();
}

#[test]
fn a_log_that_has_stood_still_for_less_than_an_epoch_is_shown_with_a_warning() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    network.kill(&[0, 1]);
    let status = || network.run(&["status", "--timeout", "60s"]);
    eventually("status warns", || status().stderr.contains("no quorum"));
    (0..2).for_each(|_| assert_eq!(status().ok()[0]["epoch"], 1));
}

#[test]
fn synthetic_trips_follow_their_seed() {
    let folder = Cooperative::empty();
    let synth = |seed| {
        let file = folder.dir().join("trips.csv");
        folder.run(&["synth", "--rows", "100", "--seed", seed, "--out", file.to_str().unwrap()]).ok();
        fs::read_to_string(file).unwrap()
    };
    assert_eq!(synth("1").lines().count(), 101);
    assert!(synth("1") == synth("1") && synth("1") != synth("2"));
}

/// That of AWS-LC aborts a thread that is dialling just then. The loader of glibc can say which handlers it calls.
#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn no_exit_handler_runs_beside_the_threads_that_a_command_leaves() {
    let calls_handlers = |command: &mut std::process::Command, code| {
        let output = command.env("LD_DEBUG", "libs").output().unwrap();
        assert_eq!(output.status.code(), Some(code));
        String::from_utf8_lossy(&output.stderr).contains("calling fini")
    };
    let network = Cooperative::up("--nodes 4 --committee 4");
    assert!(calls_handlers(network.command().arg("--version"), 0), "the loader does not say");
    assert!(!calls_handlers(network.command().arg("status"), 0));
    assert!(!calls_handlers(network.command().args(["query", "SELECT nothing"]), 2));
    assert!(!calls_handlers(network.lab("corrupt").args(["9", "mute"]), 2));
}

#[test]
fn leave_waits_for_a_running_node_that_does_not_say_whether_it_is_done() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    network.local("add", "1 --no-council").ok();
    network.local("leave", "4").ok();
    network.signal(Signal::STOP, &[4]);
    network.local("leave", "4 --timeout 12s").fails(4, "do they run");
    network.kill(&[4]);
    network.local("leave", "4").ok();
}

#[test]
fn recover_passes_over_a_node_that_no_group_vouches_for() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    network.local("add", "1").ok();
    let (revoked, key) = (network.nodes()[0]["id"].take(), network.dir().join("keys/group-0.key"));
    let revoke = ["group", "--timeout", "180s", "--key", key.to_str().unwrap(), "revoke", revoked.as_str().unwrap()];
    network.run(&revoke).ok();
    network.kill(&[0, 1, 2, 3, 4]);
    (0..5).for_each(|index| _ = fs::remove_dir_all(network.data(index).join("council")));
    network.restart();
    let pid = network.nodes()[0]["pid"].take();
    eventually("the log has stood for long enough", || network.local("recover", "").code == Some(0));
    assert_eq!(network.nodes()[0]["pid"], pid, "it was restarted for a seat");
}
