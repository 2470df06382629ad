//! A live network changes to the next release, which the lab's program plays.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use ledgerline_cli::local::{self, folders};
use ledgerline_ledger::{Resolution, Resolved, Rules};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::books::await_full_strength;
use crate::harness::{Cooperative, PROGRAM, eventually};
use crate::jobs::Quantiles;
use crate::trips::{UNGUARDED, rows_of, totals};

/// Each node's own copy of the programs.
struct Installations(TempDir);

impl Installations {
    fn new(nodes: usize) -> Self {
        let all = Self(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        fs::hard_link(Path::new(PROGRAM).with_file_name("ledgerline-lab"), all.next()).unwrap();
        for index in 0..nodes {
            symlink(PROGRAM, format!("{}-rules-{}", all.of(index).display(), Rules::current())).unwrap();
            all.install(index, PROGRAM.as_ref());
        }
        all
    }

    fn next(&self) -> PathBuf {
        self.0.path().join("ledgerline-next")
    }

    fn of(&self, index: usize) -> PathBuf {
        self.0.path().join(format!("ledgerline-{index}"))
    }

    fn install(&self, index: usize, program: &Path) {
        let new = self.0.path().join("new");
        symlink(program, &new).and_then(|()| fs::rename(new, self.of(index))).unwrap();
    }

    /// Does not wait for the node, which may speak only the next protocol.
    fn spawn(&self, network: &Cooperative, index: usize) {
        let (runtime, folders) = (tokio::runtime::Runtime::new().unwrap(), folders(network.dir()).unwrap());
        runtime.block_on(async { local::spawn(&self.of(index), &folders[index]).map(drop) }).unwrap();
    }

    fn start(&self, network: &Cooperative, index: usize) {
        let (runtime, folders) = (tokio::runtime::Runtime::new().unwrap(), folders(network.dir()).unwrap());
        runtime.block_on(local::start(&self.of(index), &folders[index..=index])).unwrap();
    }
}

fn call_for_the_next_rules(network: &Cooperative) {
    let petition = network.dir().join("petition");
    for key in fs::read_dir(network.dir().join("keys")).unwrap().map(|file| file.unwrap()) {
        if key.file_name().to_str().unwrap().starts_with("group") {
            let (key, petition) = (key.path(), petition.to_str().unwrap());
            network.run(&["group", "--timeout", "180s", "--key", key.to_str().unwrap(), "upgrade", petition]).ok();
        }
    }
}

fn begin_an_overdue_petition(network: &Cooperative) {
    let overdue = Resolution::Upgrade { rules: Rules::current().next(), not_before_ms: 1 };
    fs::write(network.dir().join("petition"), borsh::to_vec(&Resolved::new(overdue)).unwrap()).unwrap();
}

fn ready(status: &Value) -> usize {
    status["upgrade"]["ready"].as_array().unwrap().len()
}

#[test]
fn a_busy_network_switches_once_enough_are_ready_and_late_nodes_follow_by_themselves() {
    const NODES: usize = 10;
    let programs = Installations::new(NODES);
    let mut network = Cooperative::up(&format!("{UNGUARDED} --nodes {NODES} --committee 7 --council 7 --grace 10m"));
    let mut rows = network.synthesize(400, 1);
    network.load(&rows).ok();
    let (job, exhibit) = (Quantiles(1).begin(&network), network.dir().join("exhibit"));
    Quantiles(1).check(&network, &job, &rows);
    network.run(&["export", &job, "--out", exhibit.to_str().unwrap(), "--timeout", "180s"]).ok();

    network.kill(&Vec::from_iter(0..NODES));
    (0..NODES).for_each(|index| programs.start(&network, index));
    call_for_the_next_rules(&network);
    (2..NODES - 1).for_each(|index| programs.install(index, &programs.next()));
    eventually("seven are ready", || ready(&network.status()) == 7);
    programs.install(8, PROGRAM.as_ref());
    eventually("one has gone back", || ready(&network.status()) == 6);
    assert_eq!(network.status()["upgrade"]["due_ms"], Value::Null);

    // Before the switch the new program has the old one run its node. The other sleeps through it all.
    network.kill(&[1, 7]);
    programs.install(1, &programs.next());
    programs.start(&network, 1);
    programs.install(0, &programs.next());
    let nodes = folders(network.dir()).unwrap();
    let format = |index: usize| fs::read_to_string(nodes[index].path().join("format")).unwrap();
    let (old, mut acknowledged, mut seed) = (format(9), Vec::new(), 1);
    eventually("the next release votes for its rules", || {
        seed += 1;
        let more =
            Vec::from_iter(network.synthesize(20, seed).into_iter().map(|(id, it)| (format!("{id} {seed}"), it)));
        let lines = network.run(&["load", network.file(&more).to_str().unwrap(), "--timeout", "10s"]).lines;
        let receipts = lines.into_iter().filter(|line| line["position"].is_u64());
        acknowledged.extend(receipts.map(|line| (rows_of(&line, &more).to_vec(), line["position"].clone())));
        rows.extend(more);
        thread::sleep(Duration::from_secs(1));
        format(0) != old
    });

    network.program = programs.next();
    eventually("the log has the next rules", || network.status()["rules"] == Rules::current().next().0);
    programs.spawn(&network, 7);
    for (trips, position) in &acknowledged {
        assert_eq!(network.load(trips).ok()[0]["position"], *position);
    }
    rows.extend(network.synthesize(20, 0).into_iter().map(|(id, trip)| (format!("{id} after"), trip)));
    network.load(&rows[400..]).ok();
    [8, 9].into_iter().for_each(|index| programs.install(index, &programs.next()));
    eventually("the late ones have switched", || (0..NODES).all(|index| format(index) != old));
    await_full_strength(&network);
    assert_eq!(network.totals(), totals(&rows));
    assert_eq!((network.status()["upgrade"].take(), network.run(&["verdicts"]).ok()), (json!(null), vec![]));
    network.run(&["verify", exhibit.to_str().unwrap()]).ok();
}

/// Nodes 0 to 3 are the council, and 0, 1, 4 and 5 the committee. Only the first two have installed at the groups' time.
fn the_log_goes_on_once_a_third_councillor(changes_programs: impl FnOnce(&Cooperative, &Installations)) {
    let programs = Installations::new(6);
    let mut network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"));
    network.local("add", "2 --no-council").ok();
    network.local("leave", "2 3 --shares-only --timeout 180s").ok();
    let rows = network.synthesize(60, 1);
    network.load(&rows).ok();
    network.kill(&Vec::from_iter(0..6));
    (0..6).for_each(|index| programs.start(&network, index));
    begin_an_overdue_petition(&network);
    call_for_the_next_rules(&network);
    eventually("the log has the time", || network.status()["upgrade"]["due_ms"].is_u64());

    let starts = |index| fs::read_to_string(network.log(index)).unwrap().matches("\"started\"").count();
    let before = [0, 1].map(starts);
    (0..2).for_each(|index| programs.install(index, &programs.next()));
    eventually("two have changed programs", || (0..2).all(|index| starts(index) > before[index]));
    thread::sleep(Duration::from_secs(20));
    changes_programs(&network, &programs);

    network.program = programs.next();
    eventually("the log has the next rules", || {
        let status = network.run(&["status", "--timeout", "5s"]).lines;
        status.first().is_some_and(|it| it["rules"] == Rules::current().next().0)
    });
    (3..6).for_each(|index| programs.install(index, &programs.next()));
    assert_eq!(network.totals(), totals(&rows));
}

#[test]
fn a_councillor_that_installs_late_needs_no_quorum_of_the_committee() {
    the_log_goes_on_once_a_third_councillor(|_, programs| programs.install(2, &programs.next()));
}

#[test]
fn nor_does_one_that_is_restarted_after_the_time() {
    the_log_goes_on_once_a_third_councillor(|network, programs| {
        network.kill(&[2]);
        programs.install(2, &programs.next());
        programs.spawn(network, 2);
    });
}

#[test]
fn a_network_whose_log_has_stopped_switches_by_a_file_that_the_groups_sign() {
    let programs = Installations::new(4);
    let mut network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4 --grace 10m"));
    let rows = network.synthesize(60, 1);
    network.load(&rows).ok();
    let (snapshot, petition) = (network.data(0).join("log/snapshot"), network.dir().join("petition"));
    eventually("there is a snapshot", || snapshot.exists());
    network.kill(&[2, 3]);

    network.program = programs.next();
    fs::remove_file(network.dir().join("checkpoint")).unwrap();
    begin_an_overdue_petition(&network);
    let sign = |group: usize, more: &[&str]| {
        let key = network.dir().join(format!("keys/group-{group}.key"));
        let (key, petition) = (key.to_str().unwrap(), petition.to_str().unwrap());
        network.run(&[&["group", "--timeout", "180s", "--key", key, "upgrade", petition], more].concat())
    };
    sign(0, &[]).fails(2, "who today's groups are");
    (0..3).for_each(|group| _ = sign(group, &["--snapshot", snapshot.to_str().unwrap()]).ok());

    network.kill(&[0, 1]);
    let signed = petition.with_extension("signed");
    for (index, node) in folders(network.dir()).unwrap().iter().enumerate() {
        network.run(&["node", "upgrade", node.path().to_str().unwrap(), signed.to_str().unwrap()]).ok();
        programs.install(index, &programs.next());
        programs.spawn(&network, index);
    }
    assert_eq!(network.totals(), totals(&rows));
    assert_eq!(network.status()["rules"], Rules::current().next().0);
}

#[test]
fn a_group_that_was_admitted_after_a_stopped_logs_last_snapshot_can_sign_its_upgrade() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    let path = |name: &str| network.dir().join(name).to_str().unwrap().to_owned();
    let (log, copy) = (network.data(0).join("log"), network.dir().join("copy"));
    fs::create_dir(&copy).unwrap();
    let mut newest = 0;
    eventually("a copy of the log has an admission in its blocks alone", || {
        let Ok(snapshot) = fs::read(log.join("snapshot")) else { return false };
        newest += 1;
        let made = network.run(&["key", "new", &path(&format!("keys/group-{}.key", 3 + newest))]).ok().remove(0);
        let group = made.as_object().unwrap().values().next().unwrap().as_str().unwrap();
        for signer in 0..=(3 + newest) / 2 {
            network
                .run(&["group", "--key", &path(&format!("keys/group-{signer}.key")), "admit", group, &path(group)])
                .ok();
        }
        let key = hex::decode(group).unwrap();
        let is_unchanged = || fs::read(log.join("snapshot")).unwrap() == snapshot;
        eventually("the node has that block", || {
            fs::copy(log.join("blocks"), copy.join("blocks")).unwrap();
            fs::read(copy.join("blocks")).unwrap().windows(key.len()).any(|it| it == key) || !is_unchanged()
        });
        fs::write(copy.join("snapshot"), &snapshot).unwrap();
        is_unchanged()
    });
    network.kill(&network.running());
    _ = fs::remove_file(network.dir().join("checkpoint"));
    let (key, snapshot) = (path(&format!("keys/group-{}.key", 3 + newest)), path("copy/snapshot"));
    let options = ["--at", "2999-01-01T00:00:00Z", "--snapshot", &snapshot];
    network.run(&[&["group", "--key", &key, "upgrade", &path("petition")], &options[..]].concat()).ok();
}
