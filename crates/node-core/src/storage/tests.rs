#[cfg(target_os = "linux")]
mod second_folders;

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ledgerline_committee::SigningKey;
use ledgerline_disk::faults;
use ledgerline_ledger::{Role, Rules, Signed, Vouch};
use ledgerline_sharing::Seed;
use tempfile::TempDir;
use tokio::time::timeout;

use super::*;

const SEAT: &str = "seats/partition-0-tenure-0";
const FILES: [&str; 5] = [
    "log/blocks",
    "council/0/share",
    "seats/partition-0-tenure-0/shares/key",
    "seats/partition-0-tenure-0/shares/0-to-1",
    "node.log",
];

/// A node's folder, with room beside it.
struct Machine(TempDir);

impl Machine {
    /// The node has joined, and has not run.
    fn joined() -> Self {
        let machine = Self(tempfile::tempdir().unwrap());
        let (folder, group) = (machine.folder(), SigningKey::new(&Seed([1; 32])));
        let id = folder.create().unwrap();
        let other = |seed| SigningKey::new(&Seed([seed; 32])).public();
        let network =
            crate::fixture::network([id, other(2), other(3), other(4)], [0; 96], vec![group.public()], other(5));
        folder.enlist(&network, &Signed::new(&network, &group, Vouch { key: id, role: Role::Node })).unwrap();
        folder.set_format(Rules::current()).unwrap();
        machine
    }

    /// It has a log, a term and a seat. The handle is that of its process.
    async fn running() -> (Self, Folder) {
        let machine = Self::joined();
        let folder = machine.start().await;
        machine.fill();
        folder.list_new_parts().unwrap();
        (machine, folder)
    }

    /// As an earlier release leaves it.
    fn earlier() -> Self {
        let machine = Self::joined();
        machine.fill();
        fs::remove_file(machine.data(MANIFEST)).and_then(|()| fs::remove_file(machine.own(MOUNTS))).unwrap();
        machine
    }

    fn fill(&self) {
        self.folder().keys().unwrap().for_registration(0).unwrap();
        for file in FILES.map(|name| self.data(name)) {
            fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, [1])).unwrap();
        }
    }

    async fn start(&self) -> Folder {
        assert_eq!(self.awaited(), None);
        let folder = self.folder();
        await_data(&folder).await.unwrap();
        folder
    }

    fn folder(&self) -> Folder {
        Folder::new(self.beside("node"))
    }

    fn beside(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn own(&self, name: &str) -> PathBuf {
        self.beside("node").join(name)
    }

    fn data(&self, name: &str) -> PathBuf {
        self.own(DATA).join(name).components().collect()
    }

    fn awaited(&self) -> Option<String> {
        self.folder().awaited_disk().unwrap()
    }

    fn waits(&self) -> bool {
        self.awaited().is_some()
    }

    /// It waits, or else runs in its spare folder.
    fn keeps_out(&self) -> bool {
        matches!(examine(&self.folder(), &[]).unwrap(), Storage::Lacking(_) | Storage::Emptied(_))
    }

    /// Moves some things out of `data`, and returns what puts them back.
    fn take(&self, paths: &[PathBuf]) -> impl FnOnce() + use<> {
        let disk = tempfile::tempdir_in(self.0.path()).unwrap();
        let moves =
            Vec::from_iter(paths.iter().enumerate().map(|(at, it)| (it.clone(), disk.path().join(at.to_string()))));
        moves.iter().for_each(|(from, to)| fs::rename(from, to).unwrap());
        move || {
            moves.iter().for_each(|(from, to)| fs::rename(to, from).unwrap());
            drop(disk);
        }
    }

    /// A folder on another file system.
    fn other_disk(&self) -> TempDir {
        let own = Dir::open(self.0.path()).unwrap();
        let build = std::env::current_exe().unwrap().with_file_name("");
        let is_other = |path: &&Path| Dir::open(path).is_ok_and(|it| !it.shares_mount_with(&own));
        tempfile::tempdir_in([Path::new("/dev/shm"), &build].into_iter().find(is_other).unwrap()).unwrap()
    }
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect()
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let is_folder = |path: &Path| path.metadata().unwrap().is_dir();
    entries(folder).into_iter().flat_map(|it| if is_folder(&it) { files_under(&it) } else { vec![it] }).collect()
}

fn run(program: &str, words: &[&str], paths: &[&Path]) {
    assert!(Command::new(program).args(words).args(paths).status().unwrap().success(), "{program} {paths:?}");
}

fn copy(from: &Path, to: &Path) {
    run("cp", &["-a"], &[from, to]);
}

#[tokio::test]
async fn whichever_things_are_moved_out_of_data_a_node_stops_and_waits_until_they_are_back() {
    let (machine, running) = Machine::running().await;
    let all = Vec::from_iter(entries(&machine.data("")).into_iter().filter(|it| !it.ends_with("node.log")));
    assert_eq!(all.len(), 5, "three folders, the mark and the manifest");
    for subset in 1..1 << all.len() {
        let moved = Vec::from_iter((0..all.len()).filter(|at| subset >> at & 1 == 1).map(|at| all[at].clone()));
        let put_back = machine.take(&moved);
        _ = running.list_new_parts();
        assert!(running.check_storage().is_err() && machine.waits(), "{moved:?}");
        put_back();
        assert!(running.check_storage().is_ok() && !machine.waits(), "{moved:?}");
    }
}

#[tokio::test]
async fn a_part_that_is_gone_or_is_only_an_empty_folder_is_waited_for() {
    let (machine, running) = Machine::running().await;
    for name in ["", "log", "council", "council/0", "seats", SEAT, &format!("{SEAT}/shares")] {
        let part = machine.data(name);
        let put_back = machine.take(&files_under(&part));
        assert!(machine.waits(), "the files of {name}");
        put_back();

        let put_back = machine.take(std::slice::from_ref(&part));
        assert!(running.check_storage().is_err() && machine.waits() != name.is_empty(), "{name}");
        fs::create_dir(&part).unwrap();
        assert!(running.check_storage().is_err() && machine.keeps_out(), "a mount point at {name}");
        assert_eq!(machine.waits(), !name.is_empty());
        put_back();
    }
}

#[tokio::test]
async fn what_a_running_node_writes_where_a_part_was_does_not_pass_for_that_part() {
    for name in ["log", "council", "seats"] {
        let (machine, running) = Machine::running().await;
        fs::rename(machine.data(name), machine.beside(name)).unwrap();
        machine.fill();
        _ = running.list_new_parts();
        assert!(matches!(watch(running).await, Err(NodeError::Moved)));
        assert!(machine.waits(), "{name}");
    }
}

#[tokio::test]
async fn a_node_runs_on_without_the_files_that_it_writes_again_from_memory() {
    let (machine, running) = Machine::running().await;
    drop(machine.take(&entries(&machine.data("log"))));
    let put_back = machine.take(&[machine.data(FILES[2])]);
    assert!(timeout(LOOK * 2, watch(running.clone())).await.is_err());
    put_back();
    running.list_new_parts().unwrap();
    assert!(!machine.waits());
}

#[tokio::test]
async fn a_waiting_node_makes_nothing_and_starts_once_the_loss_is_accepted_or_data_is_deleted() {
    for is_deleted in [false, true] {
        let (machine, _) = Machine::running().await;
        fs::remove_dir_all(machine.data("seats")).unwrap();
        let (folder, before) = (machine.folder(), files_under(machine.0.path()));
        let mut waiting = std::pin::pin!(await_data(&folder));
        assert!(timeout(LOOK * 2, &mut waiting).await.is_err());
        assert_eq!(files_under(machine.0.path()), before);
        match is_deleted {
            true => fs::remove_dir_all(machine.data("")).unwrap(),
            false => assert!(machine.folder().accept_data().unwrap().unwrap().ends_with("data/seats is missing")),
        }
        waiting.await.unwrap();
        assert_eq!(machine.folder().accept_data().unwrap(), None);
        assert_eq!(fs::read(machine.data(FILES[0])).is_err(), is_deleted);
    }
}

#[tokio::test]
async fn every_part_that_is_missing_is_named_before_it_is_given_up_and_then_again() {
    let (machine, _) = Machine::running().await;
    fs::remove_dir_all(machine.data("council")).unwrap();
    drop(machine.take(&entries(&machine.data("log"))));
    drop(machine.take(&[machine.data(SEAT)]));
    let [council, log, seat] = ["council", "log", SEAT].map(|name| machine.data(name).display().to_string());
    let all = format!("{council} is missing, {log} has been emptied, and {seat} is missing");
    assert!(machine.awaited().unwrap().contains(&format!("since {all};")), "{:?}", machine.awaited());
    assert_eq!(machine.folder().accept_data().unwrap(), Some(all));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_late_disk_is_waited_for_though_the_manifest_that_listed_it_is_gone() {
    let (machine, _) = Machine::running().await;
    let (disk, seats) = (machine.other_disk(), machine.data("seats"));
    copy(&seats, &disk.path().join("seats"));
    drop(machine.take(std::slice::from_ref(&seats)));
    symlink(disk.path().join("seats"), &seats).unwrap();
    machine.start().await;
    fs::remove_dir_all(machine.data("")).unwrap();
    assert!(machine.awaited().is_some_and(|it| it.contains("data/seats is missing")));
    fs::create_dir(machine.data("")).unwrap();
    assert!(machine.awaited().is_some_and(|it| it.contains("data/manifest") && it.contains("data/seats is missing")));
    machine.folder().accept_data().unwrap();
    machine.start().await;
}

#[tokio::test]
async fn a_link_to_a_disk_that_is_lost_can_be_given_up() {
    for name in ["", "seats"] {
        let (machine, _) = Machine::running().await;
        drop(machine.take(&[machine.data(name)]));
        symlink(machine.beside("lost-disk"), machine.data(name)).unwrap();
        assert!(machine.folder().accept_data().unwrap().is_some());
        machine.start().await;
        machine.fill();
    }
}

#[tokio::test]
async fn a_waiting_node_does_not_start_while_its_files_are_still_coming_back() {
    let (machine, _) = Machine::running().await;
    let (put_back, folder) = (machine.take(&[machine.data("seats")]), machine.folder());
    let mut waiting = std::pin::pin!(await_data(&folder));
    assert!(timeout(LOOK, &mut waiting).await.is_err());
    put_back();
    for length in 2..10 {
        fs::write(machine.data(FILES[3]), vec![1; length]).unwrap();
        assert!(timeout(LOOK, &mut waiting).await.is_err());
    }
    waiting.await.unwrap();
}

#[tokio::test]
async fn an_old_copy_is_whole_though_the_node_has_had_other_seats_since() {
    let (machine, running) = Machine::running().await;
    copy(&machine.data(""), &machine.beside("backup"));
    running.retire(SEAT).map(|_retiring| fs::remove_dir_all(machine.data(SEAT)).unwrap()).unwrap();
    fs::create_dir(machine.data("seats/partition-0-tenure-1")).unwrap();
    running.list_new_parts().unwrap();
    assert!(running.check_storage().is_ok() && !machine.waits());
    fs::remove_dir_all(machine.data("")).and_then(|()| fs::rename(machine.beside("backup"), machine.data(""))).unwrap();
    machine.start().await;
}

#[tokio::test]
async fn a_folder_that_the_node_is_erasing_is_not_listed_again() {
    let (machine, running) = Machine::running().await;
    let retiring = running.retire(SEAT).unwrap();
    running.list_new_parts().unwrap();
    fs::remove_file(machine.data(FILES[2])).unwrap();
    assert!(!machine.waits());
    drop(retiring);
    running.list_new_parts().unwrap();
    fs::remove_dir_all(machine.data(SEAT)).unwrap();
    assert!(machine.waits());
}

#[tokio::test]
async fn a_rotten_manifest_keeps_no_node_down_and_is_written_again() {
    let (machine, _) = Machine::running().await;
    let sound = fs::read(machine.data(MANIFEST)).unwrap();
    for at in [0, 33, sound.len() - 1] {
        let mut rotten = sound.clone();
        rotten[at] ^= 1;
        fs::write(machine.data(MANIFEST), rotten).unwrap();
        machine.start().await;
        assert_eq!(fs::read(machine.data(MANIFEST)).unwrap(), sound);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_part_that_was_on_a_disk_of_its_own_is_waited_for_though_a_whole_copy_lies_in_its_place() {
    for name in ["", "log", "seats", SEAT] {
        let (machine, _) = Machine::running().await;
        let (part, disk) = (machine.data(name), machine.other_disk());
        copy(&part, &disk.path().join("part"));
        let unmount = machine.take(std::slice::from_ref(&part));
        symlink(disk.path().join("part"), &part).unwrap();
        machine.start().await;
        drop(disk);
        assert!(machine.waits(), "a link to nowhere at {name}");
        fs::remove_file(&part).unwrap();
        assert!(machine.waits(), "nothing at {name}");
        unmount();
        assert!(machine.awaited().unwrap().contains("is not on the disk that it was on"), "{name}");
        machine.folder().accept_data().unwrap();
        machine.start().await;
    }
}

/// Run it as `unshare -rm cargo test ...`.
#[tokio::test]
#[ignore = "it mounts file systems"]
async fn a_node_begins_afresh_on_a_new_disk_and_not_on_one_that_was_emptied_or_is_half_filled() {
    let (machine, running) = Machine::running().await;
    let data = machine.data("");
    let mount = || run("mount", &["-t", "tmpfs", "disk"], &[&data]);
    let unmount = || run("umount", &["-l"], &[&data]);
    mount();
    assert!(running.check_storage().is_err());
    let hidden = running.displaced();
    assert!(hidden[0].1.has(FILES[3]).unwrap(), "its handle does not lead under the mount");
    fs::create_dir(machine.data("lost+found")).unwrap();
    let running = machine.start().await;
    machine.fill();
    running.list_new_parts().unwrap();
    for path in entries(&data).iter().filter(|it| !it.ends_with("lost+found")) {
        run("rm", &["-r"], &[path]);
    }
    assert!(machine.keeps_out(), "the disk that was emptied");
    unmount();
    assert!(machine.waits(), "the copy under the mount point");
    // A kernel dates files by ticks.
    std::thread::sleep(Duration::from_millis(20));
    mount();
    assert!(!machine.waits(), "another new disk");
    fs::create_dir(machine.data("council")).unwrap();
    assert!(machine.waits(), "a copy has begun");
    unmount();
}

/// Has every call fail from some point on, as if the process had died there. The function says whether that is still to come.
fn crash_after(folder: &Path, last: usize) -> (faults::Injected, impl Fn() -> bool + use<>) {
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    let crash = faults::inject(folder, move |call, _| {
        let counts = !matches!(call, faults::Call::Read | faults::Call::Open);
        let made = counted.fetch_add(counts.into(), Ordering::SeqCst) + usize::from(counts);
        if made > last { Err(std::io::Error::other("crash")) } else { Ok(()) }
    });
    (crash, move || calls.load(Ordering::SeqCst) <= last)
}

#[tokio::test]
async fn no_crash_while_a_node_begins_migrates_lists_or_erases_leaves_it_waiting() {
    for is_earlier in [false, true] {
        for last in 0.. {
            let machine = Machine::earlier();
            if !is_earlier {
                fs::remove_dir_all(machine.data("")).unwrap();
            }
            let (folder, (crash, is_alive)) = (machine.folder(), crash_after(machine.0.path(), last));
            if await_data(&folder).await.is_ok() && is_alive() {
                fs::create_dir_all(machine.data(SEAT)).unwrap();
                _ = folder.list_new_parts();
                _ = folder.retire(SEAT).map(|_retiring| fs::remove_dir_all(machine.data(SEAT)).unwrap());
            }
            drop(crash);
            machine.start().await;
            if is_alive() {
                assert!(last > 10);
                break;
            }
        }
    }
}

#[tokio::test]
async fn data_of_an_earlier_release_is_taken_if_it_has_its_log_and_is_then_held_to_the_rule() {
    let machine = Machine::earlier();
    for moved in [vec![machine.data("log")], files_under(&machine.data(""))] {
        let put_back = machine.take(&moved);
        assert!(machine.waits(), "{moved:?}");
        put_back();
    }
    for note in ["data-is-mounted", "data-was-emptied"].map(|name| machine.own(name)) {
        fs::write(&note, []).unwrap();
        assert!(machine.waits(), "{note:?}");
        fs::remove_file(note).unwrap();
    }
    machine.start().await;
    assert!(FILES.iter().all(|name| fs::read(machine.data(name)).unwrap() == [1]));
    fs::remove_dir_all(machine.data(SEAT)).unwrap();
    assert!(machine.waits());
}

#[tokio::test]
async fn a_backup_from_before_the_manifest_is_taken_and_a_log_that_was_written_again_in_an_emptied_folder_is_not() {
    let (machine, _) = Machine::running().await;
    let mark = entries(&machine.data("")).into_iter().find(|it| it.to_str().unwrap().contains("/owner-")).unwrap();
    files_under(&machine.data("")).iter().for_each(|file| fs::remove_file(file).unwrap());
    machine.fill();
    assert!(machine.waits());
    fs::write(mark, []).unwrap();
    machine.start().await;
}

#[test]
fn a_disk_is_another_than_the_one_that_an_earlier_release_noted_only_if_it_was_made_since() {
    let machine = Machine::earlier();
    let (node, data) = (Dir::open(&machine.own("")).unwrap(), Dir::open(&machine.data("")).unwrap());
    let made = machine.data("").metadata().unwrap().created().unwrap();
    let note = |name, at| fs::File::create(machine.own(name)).unwrap().set_modified(at).unwrap();
    note("data-is-mounted", made - LOOK);
    assert!(earlier::is_another_disk(&node, &data).unwrap());
    note("data-was-emptied", made + LOOK);
    assert!(!earlier::is_another_disk(&node, &data).unwrap());
    fs::remove_file(machine.own("data-was-emptied")).unwrap();
    note("data-is-mounted", made + LOOK);
    assert!(!earlier::is_another_disk(&node, &data).unwrap());
}

#[tokio::test]
async fn while_an_earlier_program_may_run_its_seats_and_terms_are_its_own_affair() {
    let machine = Machine::earlier();
    machine.folder().set_format(Rules::FIRST).unwrap();
    let supervisor = machine.start().await;
    [SEAT, "council/0"].iter().for_each(|name| fs::remove_dir_all(machine.data(name)).unwrap());
    assert!(supervisor.check_storage().is_ok() && !machine.waits());
    fs::remove_dir(machine.data("seats")).unwrap();
    assert!(supervisor.check_storage().is_err() && machine.waits());
}

#[tokio::test]
async fn a_full_disk_of_an_earlier_release_still_serves_and_erases() {
    let machine = Machine::earlier();
    let full = faults::fail(&machine.data(""), faults::Call::Write);
    let running = machine.start().await;
    assert!(running.check_storage().is_ok() && running.retire(SEAT).is_ok());
    drop(full);
    running.list_new_parts().unwrap();
    fs::remove_dir_all(machine.data(SEAT)).unwrap();
    assert!(machine.waits());
}

mod open_bugs {
    use super::*;

    /// P50. It looks just like a part that is on its way to another disk, and whose files may come back over new ones.
    #[tokio::test]
    #[should_panic(expected = "it waits for a person")]
    async fn a_node_whose_data_has_lost_a_part_starts_by_itself() {
        let (machine, _) = Machine::running().await;
        fs::remove_dir_all(machine.data("seats")).unwrap();
        assert!(!machine.waits(), "it waits for a person");
    }
}
