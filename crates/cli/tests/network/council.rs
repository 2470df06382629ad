//! The council outlives its members, and the log outlives the council.

use std::collections::BTreeSet;
use std::fs;
use std::process::Stdio;
use std::time::Duration;

use ledgerline_cli::local::folders;
use ledgerline_client::Client;
use ledgerline_committee::PublicKey;
use ledgerline_lab::misleading::Hasty;
use ledgerline_ledger::{Council, Rotation};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::harness::{Cooperative, eventually, in_time};
use crate::log::{ask, connect};

async fn until<T>(client: &Client, what: &str, find: impl Fn(&Council) -> Option<T>) -> T {
    in_time(what, client.replica().until(|current| find(current.state.council()))).await
}

fn ids(network: &Cooperative) -> Vec<PublicKey> {
    folders(network.dir()).unwrap().iter().map(|folder| folder.id().unwrap()).collect()
}

/// The indices of the sitting members.
fn members(network: &Cooperative, client: &Client) -> Vec<usize> {
    let (ids, current) = (ids(network), client.replica().current());
    (0..ids.len()).filter(|&index| current.state.council().has(client.network(), &ids[index])).collect()
}

/// Waits for a later term than the present one, whose members all run and none of whom is `unwanted`.
async fn renewed(network: &Cooperative, client: &Client, unwanted: &[usize]) {
    let (ids, term) = (ids(network), client.replica().current().state.council().term());
    let running: Vec<_> = network.running().into_iter().filter(|it| !unwanted.contains(it)).map(|it| ids[it]).collect();
    let all_run = |council: &Council| council.members(client.network()).iter().all(|id| running.contains(id));
    until(client, "the council is renewed", |council| (council.term() > term && all_run(council)).then_some(())).await;
}

/// The terms of which a node has anything on its disk.
fn terms_on_disk(network: &Cooperative, index: usize) -> BTreeSet<u32> {
    let entries = fs::read_dir(network.data(index).join("council")).into_iter().flatten();
    entries.map(|entry| entry.unwrap().path().file_stem().unwrap().to_str().unwrap().parse().unwrap()).collect()
}

/// A closing term has no deadline, and needs the signatures of a quorum. Here two stand in for one such member and a liar.
#[test]
fn members_to_whom_no_block_looks_fresh_still_sign_for_the_next_terms_key() {
    let runtime = Runtime::new().unwrap();
    let _context = runtime.enter();
    let network = Cooperative::up("--nodes 4 --committee 4 --epoch 8s");
    // The nodes in this one must stop before the network is taken down.
    let hosting = Runtime::new().unwrap();
    network.kill(&[0, 1]);
    folders(network.dir()).unwrap().into_iter().take(2).for_each(|folder| Hasty::start(folder, &hosting));
    runtime.block_on(async {
        let client = connect(&network).await;
        // The first may have been signed for already.
        for _ in 0..2 {
            let term = client.replica().current().state.council().term();
            until(&client, "the term ends", |council| (council.term() > term).then_some(())).await;
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_outlives_every_node_twice_over() {
    let network = Cooperative::up("--nodes 4 --committee 4 --epoch 4s");
    let client = connect(&network).await;
    let mut filed = vec![ask(&network, &client, 0).await];
    for leaver in 0..8 {
        network.local("add", "1").ok();
        network.kill(&[leaver]);
        renewed(&network, &client, &[]).await;
        filed.push(ask(&network, &client, leaver as u64 + 1).await);
    }
    assert_eq!(members(&network, &client), [8, 9, 10, 11]);

    // This client has the charter, all of whose nodes are gone, and one address.
    let hints = fs::read_to_string(network.home().hints()).unwrap();
    fs::write(network.home().hints(), hints.lines().last().unwrap()).unwrap();
    let newcomer = connect(&network).await;
    for filed in filed {
        assert_eq!(in_time("it is proved", newcomer.record(filed.history, filed.index)).await, filed.record);
    }

    // A founder that was away erases its share when it is back, and the others keep only the last terms.
    let term = client.replica().current().state.council().term();
    assert!(!terms_on_disk(&network, 0).is_empty());
    network.local("start", "0").ok();
    for index in [0, 8, 9, 10, 11] {
        eventually("old terms are erased", || terms_on_disk(&network, index).iter().all(|&kept| kept > term));
    }
}

#[test]
fn a_member_that_is_switched_off_once_it_has_handed_over_keeps_no_share() {
    let network = Cooperative::up("--nodes 4 --committee 4 --council 4 --grace 4s");
    network.local("add", "3").ok();
    let folders = folders(network.dir()).unwrap();
    let switch_off = |index| {
        signal(&network, Signal::KILL, &[index]);
        assert_eq!(terms_on_disk(&network, index), BTreeSet::new(), "it keeps a share of the council's key");
        assert_eq!(fs::read_dir(network.data(index).join("seats")).into_iter().flatten().count(), 0);
    };

    let log = network.log(0);
    folders[0].leave().unwrap();
    eventually("it says so", || fs::read_to_string(&log).unwrap().contains("has handed over all its shares"));
    switch_off(0);

    network.local("leave", "1 --timeout 180s").ok();
    switch_off(1);
}

type Step = fn(&Rotation) -> bool;

const STEPS: [Step; 4] = [
    |rotation| matches!(rotation, Rotation::RollCall(_)),
    |rotation| matches!(rotation, Rotation::Resharing { .. }),
    |rotation| matches!(rotation, Rotation::Resharing { records, .. } if !records.is_empty()),
    |rotation| matches!(rotation, Rotation::Closing { .. }),
];

/// Waits for a block that leaves the rotation at `step`. The state alone might pass it unseen.
async fn reach(client: &Client, step: Step) {
    let mut steps = client.replica().subscribe();
    let reached = async { while !steps.recv().await.is_ok_and(|it| step(it.reached.state.council().rotation())) {} };
    in_time("the rotation reaches the step", reached).await;
}

/// Signals nodes at once, which the harness would take too long for.
fn signal(network: &Cooperative, signal: Signal, indices: &[usize]) {
    let folders = folders(network.dir()).unwrap();
    for pid in indices.iter().map(|&index| folders[index].last_pid().unwrap() as i32) {
        rustix::process::kill_process(rustix::process::Pid::from_raw(pid).unwrap(), signal).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_hangs_at_any_step_of_a_rotation_is_replaced() {
    let network = Cooperative::up("--nodes 5 --committee 4 --epoch 4s");
    let client = connect(&network).await;
    for (nonce, step) in (0..).zip(STEPS) {
        let victim = [members(&network, &client)[0]];
        reach(&client, step).await;
        signal(&network, Signal::STOP, &victim);
        renewed(&network, &client, &victim).await;
        ask(&network, &client, nonce).await;
        signal(&network, Signal::CONT, &victim);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn killing_everybody_at_any_step_of_a_rotation_loses_nothing() {
    let network = Cooperative::up("--nodes 5 --committee 4 --epoch 4s");
    let (client, mut filed) = (connect(&network).await, Vec::new());
    let just_seated: Step = |rotation| matches!(rotation, Rotation::Resting);
    for (nonce, step) in (0..).zip(STEPS.into_iter().chain([just_seated])) {
        filed.push(ask(&network, &client, nonce).await);
        if nonce == 4 {
            reach(&client, STEPS[3]).await;
        }
        reach(&client, step).await;
        signal(&network, Signal::KILL, &[0, 1, 2, 3, 4]);
        tokio::time::sleep(Duration::from_millis(100)).await;
        network.restart();
        renewed(&network, &client, &[]).await;
    }
    let newcomer = connect(&network).await;
    for filed in filed {
        assert_eq!(in_time("it is proved", newcomer.record(filed.history, filed.index)).await, filed.record);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_member_groups_replace_a_council_that_is_lost() {
    let network = Cooperative::up("--nodes 8 --committee 4 --council 4 --epoch 10s");
    let client = connect(&network).await;
    network.local("recover", "").fails(3, "it is not lost");
    renewed(&network, &client, &[]).await;
    let (before, old_key) = (ask(&network, &client, 0).await, client.replica().council_key());
    let lost = &members(&network, &client)[..2];
    network.kill(lost);

    // The two may be half of a committee.
    let partitions = client.replica().current().state.partitions().len();
    let unpledged = String::from_iter((0..partitions).map(|partition| format!("--unpledged {partition} ")));
    eventually("the groups have recovered", || network.local("recover", &unpledged).code == Some(0));
    let after = ask(&network, &client, 1).await;
    assert_ne!(client.replica().council_key(), old_key);

    // The deposed members come back, and the new council rotates like any other.
    network.restart();
    renewed(&network, &client, &[]).await;
    let newcomer = connect(&network).await;
    for filed in [before, after] {
        assert_eq!(in_time("it is proved", newcomer.record(filed.history, filed.index)).await, filed.record);
    }
    let decreed = client.replica().current().state.council().decree().unwrap().term;
    for index in 0..8 {
        eventually("the old key is erased", || terms_on_disk(&network, index).iter().all(|&kept| kept >= decreed));
        let folders = || fs::read_dir(network.data(index).join("council")).into_iter().flatten().flatten();
        eventually("no draft is left", || folders().all(|it| it.file_name().to_string_lossy().contains(".era-")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_whose_council_files_have_rotted_stays_up_and_votes_again() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    let client = connect(&network).await;
    ask(&network, &client, 0).await;
    network.kill(&[0]);
    let mut paths = vec![network.data(0).join("council/0/log")];
    while let Some(path) = paths.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => paths.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) => fs::write(&path, fs::read(&path).unwrap().iter().map(|byte| !byte).collect::<Vec<_>>()).unwrap(),
        }
    }
    network.restart();
    network.kill(&[1]);
    ask(&network, &client, 1).await;
}

/// Drafts a decree for some members, who then make its key. Returns that, and the draft.
fn draft_and_found(network: &Cooperative, name: &str, members: [usize; 4]) -> (String, String) {
    let (folders, draft) = (folders(network.dir()).unwrap(), network.dir().join(name).display().to_string());
    let seat = |index: usize| {
        let address = folders[index].config().unwrap().council_address().unwrap().unwrap();
        format!("--member={}@{address}", folders[index].id().unwrap())
    };
    let seats = members.map(seat);
    let arguments =
        [&["recover", "draft", &draft, "--unpledged=0"][..], &seats.each_ref().map(String::as_str)].concat();
    eventually("there is a draft", || network.run(&arguments).code == Some(0));
    network.kill(&members);
    let found = |index: usize| {
        let mut command = network.command();
        command.args(["node", "found"]).arg(folders[index].path()).args(["--draft", &draft]);
        command.stdout(Stdio::piped()).spawn().unwrap()
    };
    let mut founders = members.map(found);
    let mut ended = [None; 4];
    eventually("the founding ends", || {
        ended = founders.each_mut().map(|founder| founder.try_wait().unwrap().map(|status| status.success()));
        ended.contains(&Some(false)) || !ended.contains(&None)
    });
    founders.iter_mut().for_each(|founder| _ = founder.kill());
    assert_eq!(ended, [Some(true); 4], "the members cannot make the {name} draft's key");
    network.local("start", &members.map(|index| index.to_string()).join(" "));
    let [key, ..] = founders.map(|founder| founder.wait_with_output().unwrap().stdout);
    (serde_json::from_slice::<serde_json::Value>(&key).unwrap()["council_key"].as_str().unwrap().into(), draft)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decree_can_be_drafted_again_with_another_member() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    network.local("add", "3").ok();
    let client = connect(&network).await;
    network.kill(&[0, 1]);
    let (first_key, _) = draft_and_found(&network, "first", [2, 3, 4, 5]);
    network.kill(&[5]);
    let members = [2, 3, 4, 6];
    let (key, draft) = draft_and_found(&network, "second", members);
    assert_ne!(key, first_key);

    let decree = network.dir().join("decree").display().to_string();
    for group in 0..client.network().charter().groups.len() {
        let group = network.dir().join(format!("keys/group-{group}.key")).display().to_string();
        let sign = ["recover", "sign", &draft, &decree, "--council-key", &key, "--key", &group];
        eventually("a group has signed", || network.run(&sign).code == Some(0));
    }
    network.kill(&members);
    members.iter().for_each(|&index| _ = fs::copy(&decree, folders(network.dir()).unwrap()[index].decree()).unwrap());
    network.local("start", "2 3 4 6").ok();
    ask(&network, &client, 0).await;
    assert_eq!(client.replica().council_key().to_string(), key);
}
