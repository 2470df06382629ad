//! A node has signed in one folder, and another comes to be `data`.

use std::io::ErrorKind;

use ledgerline_sharing::Fp;
use ledgerline_store::{BatchId, Table};

use super::*;

const STORE: &str = "seats/partition-0-tenure-0/shares";

fn id(sequence: u64) -> BatchId {
    BatchId { sequence, name: Digest::of("sharing", &sequence) }
}

/// Does as a seat that signs for a batch.
fn sign(folder: &Folder, sequence: u64) {
    folder.keys().unwrap().for_registration(0).unwrap();
    let (store, column) = (Store::open(folder.data().join(STORE)).unwrap(), [Fp::default(); 3]);
    store.stage(&id(sequence).name, &[], &[Table { id: 0, columns: vec![&column] }]).unwrap();
    store.commit(id(sequence), sequence).unwrap();
    folder.list_new_parts().and_then(|()| folder.check_storage()).unwrap();
    folder.note_signing();
}

impl Machine {
    /// It has signed for batch 0.
    async fn signing() -> (Self, Folder) {
        let machine = Self::joined();
        let folder = machine.start().await;
        sign(&folder, 0);
        (machine, folder)
    }

    fn held(&self) -> Vec<u64> {
        let store = Store::open(self.data(STORE)).unwrap();
        assert_eq!(store.scrub(..).unwrap(), []);
        store.batches(..).unwrap().iter().map(|held| held.id.sequence).collect()
    }

    /// Has a part's name lead to another folder, as a mount does. Returns what undoes that.
    fn cover(&self, name: &str, with: &Path) -> impl FnOnce() + use<> {
        let (part, put_back) = (self.data(name), self.take(&[self.data(name)]));
        symlink(with, &part).unwrap();
        move || fs::remove_file(part).map(|()| put_back()).unwrap()
    }

    /// Does as a running node that has noticed a move.
    async fn start_again(&self, running: &Folder) -> Folder {
        assert!(matches!(watch(running.clone()).await, Err(NodeError::Moved)));
        let folder = self.folder();
        take_up(&folder, &running.displaced().into()).await.map(|()| folder).unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_node_loses_nothing_to_a_stale_copy_that_is_mounted_over_any_part() {
    for name in ["", "seats", SEAT, STORE] {
        let (machine, running) = Machine::signing().await;
        let disk = machine.other_disk();
        copy(&machine.data(name), &disk.path().join("copy"));
        sign(&running, 1);
        let _unmount = machine.cover(name, &disk.path().join("copy"));
        machine.start_again(&running).await;
        machine.start().await;
        assert_eq!(machine.held(), [0, 1], "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_node_fills_a_blank_disk_over_a_part_unless_that_part_has_been_taken_elsewhere() {
    for (name, is_taken) in [("seats", false), (SEAT, false), (STORE, false), ("seats", true), (STORE, true)] {
        let (machine, running) = Machine::signing().await;
        let _put_back = is_taken.then(|| machine.take(&entries(&machine.data(name))));
        let disk = machine.other_disk();
        let _unmount = machine.cover(name, disk.path());
        let started = timeout(LOOK * 60, take_up(&machine.folder(), &running.displaced().into())).await;
        assert_eq!(started.map(Result::unwrap).is_err(), is_taken, "{name}");
        assert!(is_taken || machine.held() == [0], "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_began_afresh_has_both_its_old_shares_and_its_new_once_the_disk_is_mounted() {
    for is_manifest_damaged in [false, true] {
        let (machine, _) = Machine::signing().await;
        let disk = machine.other_disk();
        copy(&machine.data(""), &disk.path().join("moved"));
        fs::write(machine.data(MANIFEST), "rot").unwrap();
        fs::remove_dir_all(machine.data(if is_manifest_damaged { "seats" } else { "" })).unwrap();
        let afresh = machine.start().await;
        sign(&afresh, 1);
        let fragment = machine.data("fragments/7/object");
        fs::create_dir_all(machine.data("fragments/7")).and_then(|()| fs::write(&fragment, [7])).unwrap();
        let _unmount = machine.cover("", &disk.path().join("moved"));
        machine.start_again(&afresh).await;
        assert_eq!((machine.held(), fs::read(fragment).unwrap()), (vec![0, 1], vec![7]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopped_node_waits_at_a_new_disk_just_if_that_lacks_what_it_has_signed_for() {
    for (name, is_blank) in [("", false), ("", true), ("seats", false), (SEAT, false)] {
        let (machine, running) = Machine::signing().await;
        let disk = machine.other_disk();
        let [stale, fresh] = ["stale", "fresh"].map(|name| disk.path().join(name));
        copy(&machine.data(name), &stale);
        sign(&running, 1);
        copy(&machine.data(name), &fresh);
        if is_blank {
            // So does a disk to which the copy has only begun.
            entries(&stale).iter().filter(|it| !it.ends_with(MANIFEST)).for_each(|it| run("rm", &["-r"], &[it]));
            fs::write(stale.join(MANIFEST), encode(&Manifest::new())).unwrap();
        }
        let unmount = machine.cover(name, &stale);
        assert!(machine.folder().misplaced_disk().unwrap().unwrap().contains("to be unmounted"), "{name}");
        unmount();
        machine.start().await;
        let _unmount = machine.cover(name, &fresh);
        machine.start().await;
        assert_eq!(machine.held(), [0, 1], "{name}");
    }
}

/// KE5.
#[tokio::test(start_paused = true)]
async fn a_stale_disk_is_called_so_though_it_lacks_a_later_seat_too() {
    for has_a_listed_seat in [true, false] {
        let (machine, running) = Machine::signing().await;
        let disk = machine.other_disk();
        let stale = disk.path().join("stale");
        copy(&machine.data("seats"), &stale);
        if !has_a_listed_seat {
            fs::rename(stale.join("partition-0-tenure-0"), stale.join("partition-0-tenure-9")).unwrap();
        }
        drop(Store::open(machine.data("seats/partition-0-tenure-1/shares")).unwrap());
        sign(&running, 1);
        let _unmount = machine.cover("seats", &stale);
        let advice = machine.folder().misplaced_disk().unwrap().expect("it would be accepted");
        assert!(advice.contains("to be unmounted") && advice.contains("tenure-1 is missing"), "{advice}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stale_disk_can_be_accepted_and_a_copy_of_that_is_not_stale() {
    let (machine, running) = Machine::signing().await;
    let disk = machine.other_disk();
    let [first, second] = ["first", "second"].map(|name| disk.path().join(name));
    copy(&machine.data(""), &first);
    sign(&running, 1);
    let unmount = machine.cover("", &first);
    assert!(machine.folder().accept_data().unwrap().unwrap().ends_with(STALE));
    copy(&first, &second);
    unmount();
    let _unmount = machine.cover("", &second);
    machine.start().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_lets_go_of_a_disk_that_was_unmounted_and_does_without_one_that_has_died() {
    for has_died in [false, true] {
        let (machine, _) = Machine::signing().await;
        let disk = machine.other_disk();
        let [first, second] = ["first", "second"].map(|name| disk.path().join(name));
        [&first, &second].into_iter().for_each(|to| copy(&machine.data(""), to));
        let unmount = machine.cover("", &first);
        let (running, folder) = (machine.start().await, machine.folder());
        unmount();
        let displaced = Mutex::new(running.displaced());
        let handle = lock(&displaced)[0].1.path().to_owned();
        if has_died {
            let (_unmount, _dead) = (machine.cover("", &second), faults::fail(&handle, faults::Call::Read));
            take_up(&folder, &displaced).await.unwrap();
        } else {
            assert!(timeout(LOOK, take_up(&folder, &displaced)).await.is_err());
        }
        assert!(lock(&displaced).is_empty());
    }
}

/// It has signed for batch 1 since `data` was emptied. The function puts the files back.
async fn in_spare() -> (Machine, Folder, impl FnOnce()) {
    let (machine, _) = Machine::signing().await;
    let put_back = machine.take(&entries(&machine.data("")));
    sign(&machine.start().await, 1);
    let running = machine.start().await;
    assert!(entries(&machine.data("")).is_empty() && machine.folder().data() == machine.own("spare/data"));
    (machine, running, put_back)
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_data_was_emptied_starts_by_itself_and_has_everything_once_the_files_are_back() {
    for comes_back in [true, false] {
        let (machine, running, put_back) = in_spare().await;
        let key = fs::File::open(running.data().join(STORE).join("key")).unwrap();
        match comes_back {
            true => put_back(),
            false => assert!(machine.folder().accept_data().unwrap().is_some()),
        }
        machine.start_again(&running).await;
        assert_eq!(machine.held(), if comes_back { &[0, 1][..] } else { &[1] });
        assert!(std::io::read_to_string(key).unwrap().bytes().all(|byte| byte == 0), "its spare key is not destroyed");
        assert!(!entries(&machine.own("")).iter().any(|it| it.to_str().unwrap().contains("spare")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_leaves_its_spare_only_once_the_files_have_all_come_and_then_knows_an_earlier_copy_for_stale() {
    let (machine, _, put_back) = in_spare().await;
    put_back();
    let (disk, folder) = (machine.other_disk(), machine.folder());
    copy(&machine.data(""), &disk.path().join("copy"));
    let mut starting = std::pin::pin!(await_data(&folder));
    for length in 1..9 {
        fs::write(machine.data("node.log"), vec![1; length]).unwrap();
        assert!(timeout(LOOK, &mut starting).await.is_err(), "it starts amid the copy");
    }
    starting.await.unwrap();
    let _unmount = machine.cover("", &disk.path().join("copy"));
    assert!(machine.waits(), "it takes a stale copy");
}

fn fill_disk(machine: &Machine) -> faults::Injected {
    let is_full =
        |call, _: &Path| if call == faults::Call::Write { Err(ErrorKind::StorageFull.into()) } else { Ok(()) };
    faults::inject(&machine.data(""), is_full)
}

#[tokio::test(start_paused = true)]
async fn a_merge_that_finds_no_room_ends_no_node_and_is_done_once_there_is() {
    let (machine, _, put_back) = in_spare().await;
    put_back();
    let (full, folder) = (fill_disk(&machine), machine.folder());
    let mut starting = std::pin::pin!(await_data(&folder));
    assert!(timeout(ROOM_PAUSE * 3, &mut starting).await.is_err());
    drop(full);
    starting.await.unwrap();
    assert_eq!(machine.held(), [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn no_crash_amid_a_merge_loses_anything() {
    for last in 0.. {
        let (machine, _, put_back) = in_spare().await;
        put_back();
        let (crash, is_alive) = crash_after(machine.0.path(), last);
        _ = await_data(&machine.folder()).await;
        drop(crash);
        machine.start().await;
        assert_eq!(machine.held(), [0, 1], "after {last} calls");
        if is_alive() {
            return assert!(last > 20);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_has_dropped_empty_folders_is_whole() {
    let (machine, running) = Machine::running().await;
    running.erase_part(SEAT, || fs::remove_dir_all(machine.data(SEAT))).unwrap();
    fs::remove_dir(machine.data("seats")).unwrap();
    machine.start().await;
}

#[tokio::test(start_paused = true)]
async fn a_part_is_erased_though_a_full_disk_refuses_even_to_overwrite() {
    let (machine, running) = Machine::running().await;
    let (segment, key) = (machine.data(FILES[3]), fs::File::open(machine.data(FILES[2])).unwrap());
    let _full = faults::inject(machine.0.path(), move |call, _| match call {
        faults::Call::Write if segment.metadata().is_ok() => Err(ErrorKind::StorageFull.into()),
        _ => Ok(()),
    });
    let erase = || {
        assert!(!machine.waits());
        Store::erase_folder(&Dir::open(&machine.data(STORE))?)?;
        fs::remove_dir_all(machine.data(SEAT))
    };
    running.erase_part(SEAT, erase).unwrap();
    assert!(!machine.waits() && std::io::read_to_string(key).unwrap().bytes().all(|byte| byte == 0));
}

mod open_bugs {
    use super::*;

    /// KD8. On `data` alone it would have an old disk.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it waits for room")]
    async fn a_node_serves_from_a_disk_that_is_too_full_to_take_its_spare() {
        let (machine, _, put_back) = in_spare().await;
        put_back();
        let _full = fill_disk(&machine);
        assert!(timeout(ROOM_PAUSE * 3, await_data(&machine.folder())).await.is_ok(), "it waits for room");
    }
}
