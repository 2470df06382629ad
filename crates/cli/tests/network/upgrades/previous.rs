//! When this program takes a node over from the previous one, for which a script stands in.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, UNIX_EPOCH};

use ledgerline_cli::local::{self, folders};
use ledgerline_client::{Client, files};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Entry, Resolution, Resolved, Rules};
use ledgerline_messages::wire;
use ledgerline_node::{Config, Folder};
use ledgerline_sharing::Seed;
use tokio::time::timeout;

use super::FORMAT;
use crate::handoffs::names_in;
use crate::harness::{PROGRAM, eventually, in_time};
use crate::recorded::Recorded;

const HOUR: Duration = Duration::from_secs(3600);

/// This program, started on a folder with the stand-in beside it.
struct Supervisor {
    process: Child,
    log: PathBuf,
}

impl Supervisor {
    /// Returns the command of this program.
    fn install(old: &Recorded, kept: Rules) -> PathBuf {
        let (program, previous) = (old.path("ledgerline"), old.path(&format!("ledgerline-rules-{kept}")));
        if !program.exists() {
            symlink(PROGRAM, &program).unwrap();
        }
        symlink(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/network/upgrades/stand-in"), previous).unwrap();
        program
    }

    fn start(old: &Recorded, kept: Rules, node: &Folder) -> Self {
        let program = Self::install(old, kept);
        let log = old.path("log");
        let stderr = fs::File::create(&log).unwrap();
        let process = Command::new(program).args(["node", "run"]).arg(node.path()).stderr(stderr).spawn().unwrap();
        Self { process, log }
    }

    fn awaits(&self, words: &str) {
        eventually(words, || fs::read_to_string(&self.log).unwrap().contains(words));
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn overdue(old: &Recorded, rules: Rules, groups: usize) -> Resolved {
    let home = old.network.home();
    let key = |group| SigningKey::new(&home.secret(&format!("group-{group}")).unwrap());
    let unsigned = Resolved::new(Resolution::Upgrade { rules, not_before_ms: 1 });
    (0..groups).fold(unsigned, |resolved, group| resolved.signed_by(home.network(), &key(group)))
}

#[test]
fn folders_stay_open_to_the_previous_release_until_a_quorum_of_the_council_has_changed() {
    let old = Recorded::unpack_under(Rules(4), "study").reserved();
    let upgrade = Entry::from(overdue(&old, Rules::current(), 3));
    old.start(0..2);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (home, key) = (old.network.home(), SigningKey::new(&Seed::fresh()));
        let client = Client::start(home.network().clone(), &key, None, files::read_hints(&home.hints()));
        in_time("it has their log", client.replica().until(|now| (now.tip.height > 0).then_some(()))).await;
        assert!(timeout(Duration::from_secs(8), client.submit(&upgrade)).await.is_err());
        assert_eq!(old.formats(), [8; 4]);
        tokio::task::block_in_place(|| old.start(2..3));
        _ = in_time("the log has the upgrade", client.submit(&upgrade)).await;
    });
    eventually("those three have switched", || old.formats() == [FORMAT, FORMAT, FORMAT, 8]);
}

#[test]
fn before_the_switch_an_old_copy_is_taken_and_a_log_that_was_written_since_this_release_came_is_not() {
    for rules in [Rules::FIRST, Rules(2)] {
        let [old, copy] = [(); 2].map(|()| Recorded::unpack_under(rules, "verdict"));
        let node = folders(old.network.dir()).unwrap().swap_remove(0);
        node.accept_data().unwrap();
        fs::remove_dir_all(node.data()).unwrap();
        let mut put_back = Command::new("cp");
        assert!(put_back.arg("-r").arg(copy.network.data(0)).arg(node.data()).status().unwrap().success());

        let ended = UNIX_EPOCH + Duration::from_millis(old.replay().tip.moment.unix_ms());
        for (installed, waits) in [(ended + HOUR, false), (ended - HOUR, true)] {
            fs::File::open(node.path().join("mounts")).unwrap().set_modified(installed).unwrap();
            assert_eq!(Folder::new(node.path().into()).awaited_disk().unwrap().is_some(), waits);
        }
    }
}

#[test]
fn a_file_that_the_log_would_not_take_is_refused_and_ends_no_program() {
    let old = Recorded::unpack_under(Rules(2), "packs").reserved();
    let (node, file) = (folders(old.network.dir()).unwrap().swap_remove(0), old.path("signed"));
    let schedule = |groups| {
        files::replace(&file, &wire::encode(&Entry::from(overdue(&old, Rules::current(), groups)))).unwrap();
        old.network.run(&["node", "upgrade", node.path().to_str().unwrap(), file.to_str().unwrap()])
    };
    schedule(2).fails(2, "groups must sign");

    // As if a group had been admitted since the node was given it.
    files::replace(
        &node.path().join(format!("upgrade-{}", Rules::current())),
        &wire::encode(&overdue(&old, Rules::current(), 2)),
    )
    .unwrap();
    let supervisor = Supervisor::start(&old, Rules(2), &node);
    supervisor.awaits("the previous release runs on");
    supervisor.awaits("the stand-in runs");
    assert!(!node.is_locked());
    schedule(3).ok();
    assert!(!node.path().join("upgrade").exists(), "the second release would obey it, even without a majority");
    eventually("this program runs the node", || node.is_locked());
}

#[test]
fn a_late_node_changes_programs_on_one_nodes_proof_though_its_hints_are_gone() {
    let old = Recorded::unpack("job").reserved();
    let late = folders(old.network.dir()).unwrap().swap_remove(3);
    fs::write(late.hints(), "").unwrap();
    old.start(0..3);
    let supervisor = Supervisor::start(&old, Rules::FIRST, &late);
    supervisor.awaits("the stand-in runs");
    (0..3).for_each(|group| old.sign(group));
    eventually("it has switched", || old.formats() == [FORMAT; 4]);
}

#[test]
fn a_node_that_is_restored_before_the_switch_is_run_by_the_previous_program() {
    let old = Recorded::unpack("split").reserved();
    let (lost, node) = (folders(old.network.dir()).unwrap().swap_remove(0), Folder::new(old.path("restored")));
    fs::create_dir(node.path()).and_then(|()| fs::copy(lost.identity_path(), node.identity_path())).unwrap();
    let paths = [node.path().into(), lost.charter(), lost.path().join("vouch")];
    let [path, charter, vouch] = paths.each_ref().map(|it: &PathBuf| it.to_str().unwrap());
    old.network.run(&["node", "init", path, "--address", &lost.peer().unwrap().address.to_string()]).ok();
    old.network.run(&["node", "join", path, "--charter", charter, "--vouch", vouch]).ok();
    // The network may have gone on to rules 2 since its founding, which left this file.
    files::replace(&node.path().join("upgrade"), &wire::encode(&overdue(&old, Rules(2), 3))).unwrap();
    let supervisor = Supervisor::start(&old, Rules(2), &node);
    supervisor.awaits("the stand-in runs");
    std::thread::sleep(Duration::from_secs(3));
    assert!(node.last_pid().is_none());
}

#[test]
fn a_local_network_is_started_with_this_program_though_the_previous_one_is_kept() {
    let old = Recorded::unpack_under(Rules(2), "verdict").reserved();
    let (program, home) = (Supervisor::install(&old, Rules(2)), old.network.home());
    let started = async { timeout(Duration::from_secs(180), local::restart(&program, &home, &[])).await };
    tokio::runtime::Runtime::new().unwrap().block_on(started).unwrap().unwrap();
    assert!(folders(old.network.dir()).unwrap().iter().all(Folder::is_locked));
}

#[test]
fn a_node_that_is_restored_beside_both_earlier_programs_is_run_by_that_of_its_network() {
    for (spoken, is_up_in_time, format) in [(1, true, "5"), (2, true, "6"), (1, false, "5")] {
        let old = Recorded::unpack("split").reserved();
        let [program, _] = [Rules::FIRST, Rules(2)].map(|kept| Supervisor::install(&old, kept));
        let come_up = || fs::write(old.path(&format!("ledgerline-rules-{spoken}.is-spoken")), "").unwrap();
        is_up_in_time.then(come_up);
        let (lost, node) = (folders(old.network.dir()).unwrap().swap_remove(0), Folder::new(old.path("restored")));
        let run = |verb, options: &[&std::ffi::OsStr]| {
            let mut command = Command::new(&program);
            assert!(command.args(["node", verb]).arg(node.path()).args(options).status().unwrap().success());
        };
        fs::create_dir(node.path()).and_then(|()| fs::copy(lost.identity_path(), node.identity_path())).unwrap();
        let (charter, vouch) = (lost.charter(), lost.path().join("vouch"));
        run("init", &[format!("--address={}", lost.peer().unwrap().address).as_ref()]);
        run("join", &["--charter".as_ref(), charter.as_ref(), "--vouch".as_ref(), vouch.as_ref()]);
        if !is_up_in_time {
            come_up();
            fs::remove_file(old.path("ledgerline-rules-2")).unwrap();
            Supervisor::start(&old, Rules(2), &node).awaits("the stand-in runs");
        }
        assert_eq!(fs::read_to_string(node.path().join("format")).unwrap().trim(), format);
    }
}

#[test]
fn the_previous_program_runs_only_while_data_is_in_its_place() {
    let old = Recorded::unpack("job").reserved();
    let (node, disk) = (folders(old.network.dir()).unwrap().swap_remove(0), old.path("disk"));
    // One step puts the disk or the bare mount point there.
    let point_at = |folder: &PathBuf| {
        symlink(folder, old.path("link")).and_then(|()| fs::rename(old.path("link"), node.data())).unwrap()
    };
    let bare = old.path("bare");
    fs::rename(node.data(), &disk).and_then(|()| fs::create_dir(&bare)).unwrap();
    point_at(&bare);
    let supervisor = Supervisor::start(&old, Rules::FIRST, &node);
    let count = |words| fs::read_to_string(&supervisor.log).unwrap().matches(words).count();
    for runs in 0..2 {
        eventually("it waits or runs", || count("waiting for a disk") > runs || count("the stand-in runs") > runs);
        assert_eq!((count("the stand-in runs"), fs::read_dir(&bare).unwrap().count()), (runs, 0));
        point_at(&disk);
        eventually("it runs", || count("the stand-in runs") > runs);
        point_at(&bare);
    }
}

#[test]
fn a_folder_that_is_made_again_around_data_from_after_the_switch_is_run_by_this_program() {
    let old = Recorded::unpack("job").reserved();
    old.start(0..4);
    (0..3).for_each(|group| old.sign(group));
    eventually("it has saved the switch", || old.certified_at(0).state.rules() == Rules::current());
    old.network.kill(&old.network.running());
    let node = folders(old.network.dir()).unwrap().swap_remove(0);
    fs::write(node.path().join("format"), "6\n").unwrap();
    let supervisor = Supervisor::start(&old, Rules(2), &node);
    let has_child = || fs::read_to_string(&supervisor.log).unwrap().contains("the stand-in runs");
    eventually("a program runs", || node.is_locked() || has_child());
    assert!(!has_child() && old.formats()[0] == FORMAT);
}

#[test]
fn the_previous_program_runs_again_on_data_that_was_deleted_and_not_on_data_that_is_being_moved() {
    let old = Recorded::unpack("job").reserved();
    let (node, disk, remade) =
        (folders(old.network.dir()).unwrap().swap_remove(0), old.path("disk"), old.path("remade"));
    fs::rename(node.data(), &disk).and_then(|()| symlink(&disk, node.data())).unwrap();
    let supervisor = Supervisor::start(&old, Rules::FIRST, &node);
    let count = |words| fs::read_to_string(&supervisor.log).unwrap().matches(words).count();
    let runs_after = |turns| {
        eventually("it waits or runs", || count("waiting for a disk") + count("the stand-in runs") >= turns);
        count("the stand-in runs")
    };
    assert_eq!(runs_after(1), 1);
    eventually("a folder is made in one go, as the first release does", || {
        _ = fs::remove_dir_all(&remade);
        fs::create_dir_all(remade.join("council")).unwrap();
        let [outer, inner] = [".", "council"].map(|name| remade.join(name).metadata().unwrap().created().unwrap());
        inner < outer + Duration::from_millis(5)
    });
    symlink(&remade, old.path("link")).and_then(|()| fs::rename(old.path("link"), node.data())).unwrap();
    assert_eq!(runs_after(2), 2);

    let mark = names_in(&remade).into_iter().find(|name| name.starts_with("owner-")).unwrap();
    fs::remove_file(remade.join(mark)).unwrap();
    assert_eq!(runs_after(3), 2);
}

#[test]
fn a_node_that_has_looked_in_vain_for_the_previous_program_survives_a_broken_link() {
    let old = Recorded::unpack_under(Rules(2), "rotation").reserved();
    old.start(0..1);
    old.network.signal(rustix::process::Signal::PIPE, &[0]);
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(old.network.running(), [0]);
}

#[test]
fn the_doctor_judges_data_before_it_would_hand_over_to_the_previous_program() {
    let old = Recorded::unpack_under(Rules(2), "verdict").reserved();
    let (program, node) = (Supervisor::install(&old, Rules(2)), folders(old.network.dir()).unwrap().swap_remove(0));
    fs::remove_dir_all(node.data()).and_then(|()| fs::create_dir(node.data())).unwrap();
    let doctor = Command::new(program).args(["node", "doctor"]).arg(node.path()).output().unwrap();
    let said = String::from_utf8(doctor.stdout).unwrap();
    assert!(doctor.status.code() == Some(3) && said.starts_with("PROBLEM disk"), "{said}");
}

#[test]
fn a_previous_program_that_keeps_the_manifest_is_left_to_erase_its_seats() {
    let old = Recorded::unpack_under(Rules(4), "study").reserved();
    let all = folders(old.network.dir()).unwrap();
    let node = all.iter().find(|it| !names_in(&it.data().join("seats")).is_empty()).unwrap();
    let supervisor = Supervisor::start(&old, Rules(4), node);
    supervisor.awaits("the stand-in runs");
    let seat = format!("seats/{}", names_in(&node.data().join("seats"))[0]);
    node.erase_part(&seat, || fs::remove_dir_all(node.data().join(&seat))).unwrap();
    let manifest = fs::read(node.data().join("manifest")).unwrap();
    // It would look each second.
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(fs::read_to_string(&supervisor.log).unwrap().matches("the stand-in runs").count(), 1);
    assert!(fs::read(node.data().join("manifest")).unwrap() == manifest);
}

#[test]
fn councillors_whose_unmarked_data_was_swapped_before_this_program_came_do_not_start() {
    for old in [Recorded::unpack("job"), Recorded::unpack_under(Rules(2), "verdict")].map(Recorded::reserved) {
        let (all, between) = (folders(old.network.dir()).unwrap(), old.path("between"));
        for (from, to) in [(all[0].data(), between.clone()), (all[2].data(), all[0].data()), (between, all[2].data())] {
            fs::rename(from, to).unwrap();
        }
        for node in [&all[0], &all[2]] {
            old.network.run(&["node", "accept-data", node.path().to_str().unwrap()]).fails(2, "it is another node's");
            old.network.run(&["node", "run", node.path().to_str().unwrap()]).fails(1, "it is another node's");
        }
    }
}

#[test]
fn a_node_that_waits_for_its_data_before_the_switch_says_so_in_its_metrics() {
    let old = Recorded::unpack_under(Rules(4), "study").reserved();
    let node = folders(old.network.dir()).unwrap().swap_remove(0);
    let usual = node.config().unwrap();
    let status = SocketAddr::new(usual.listens_on().ip(), usual.listens_on().port() + 3);
    node.configure(&Config { status: Some(status), ..usual }).unwrap();
    fs::remove_dir_all(node.data().join("log")).unwrap();
    let supervisor = Supervisor::start(&old, Rules(4), &node);
    supervisor.awaits("waiting for a disk");
    eventually("it is unhealthy", || crate::volunteering::get(status, "/metrics").contains("\nledgerline_healthy 0\n"));
}
