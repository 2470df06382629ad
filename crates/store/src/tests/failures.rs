//! Calls that fail while every file is sound, and files that must not be taken for damaged.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::{fs, io};

use ledgerline_disk::faults::{self, Call};

use super::faulty_disk::{Fault, FaultyDisk};
use super::*;

const EIO: i32 = 5;

fn contents(folder: &Path) -> BTreeMap<String, Vec<u8>> {
    let read = |file: fs::DirEntry| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap());
    fs::read_dir(folder).unwrap().map(Result::unwrap).map(read).collect()
}

fn stage_together(store: &Store, samples: &[Sample]) -> Result<(), Error> {
    let source = FaultyDisk::default().store().unwrap();
    samples.iter().for_each(|sample| sample.save(&source).unwrap());
    let read = source.snapshot(&ids(samples)).unwrap();
    let batches = Vec::from_iter(read.batches().zip(samples.iter().map(Sample::metadata)));
    store.stage_together(&batches, &read.elements().unwrap())
}

/// Tries until it works. No failure may be put down to damage or absence.
fn persist<T>(call: impl Fn() -> Result<T, Error>) -> T {
    loop {
        match call() {
            Err(Error::Io(_) | Error::Unavailable(_)) => {}
            done => return done.unwrap(),
        }
    }
}

#[test]
fn no_call_that_fails_once_or_for_a_while_costs_a_batch() {
    let first = tempfile::tempdir().unwrap();
    let old = fill(&Store::open(&first).unwrap(), [2; 7]);
    let new = [2, 3, 4].map(|sequence| Sample::new(sequence, 1, 2));
    for failures in [1, 5] {
        for point in 0.. {
            // Hundreds of stores are synced here, so they are kept in memory where the system offers that.
            let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
            contents(first.path()).iter().for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes).unwrap());
            let calls = Arc::new(AtomicUsize::new(0));
            let counted = calls.clone();
            let failing = faults::inject(folder.path(), move |_, _| {
                let fails = (point..point + failures).contains(&counted.fetch_add(1, SeqCst));
                if fails { Err(io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
            });
            let store = persist(|| Store::open(&folder));
            persist(|| stage_together(&store, &new));
            persist(|| store.commit(new[0].id, new[0].position()));
            persist(|| store.mend_key());
            persist(|| store.tidy());
            drop((store, failing));
            let store = Store::open(&folder).unwrap();
            read_back(&store, &old).and(read_back(&store, &new)).unwrap_or_else(|it| panic!("call {point}: {it}"));
            if calls.load(SeqCst) <= point {
                assert!(point > 100);
                break;
            }
        }
    }
}

#[test]
fn a_segment_that_cannot_be_read_hides_no_other_and_is_kept_though_its_batch_was_shared_anew() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&folder).unwrap();
    let samples = fill(&store, [5; 2]);
    let failing = faults::fail(&folder.path().join("0-at-100.1.batch"), Call::Read);
    assert!(matches!(read_back(&store, &samples), Err(Error::Unavailable(id)) if id == samples[0].id));
    assert_eq!((held(&store), store.list(..).unwrap().is_complete), (ids(&samples[1..]), false));
    Sample::new(0, 1, 5).save(&store).unwrap();
    store.tidy().unwrap();
    drop(failing);
    assert!(store.list(..).unwrap().is_complete);
    read_back(&store, &samples).unwrap();
}

#[test]
fn either_copy_of_the_key_opens_the_store_and_mends_the_other() {
    let folder = tempfile::tempdir().unwrap();
    let samples = fill(&Store::open(&folder).unwrap(), [5]);
    let before = contents(folder.path());
    for path in ["key", "key2"].map(|name| folder.path().join(name)) {
        let opens = || read_back(&Store::open(&folder).unwrap(), &samples).unwrap();
        fs::remove_file(&path).unwrap();
        opens();
        fs::write(&path, [7; 64]).unwrap();
        opens();
        let _failing = faults::fail(&path, Call::Read);
        opens();
        assert!(contents(folder.path()) == before);
    }
}

#[test]
fn a_sound_key_is_never_overwritten() {
    let (disk, other) = (FaultyDisk::default(), FaultyDisk::default());
    let key_of = |disk: &FaultyDisk| disk.edit("key", |bytes| bytes.clone());
    let [first, again] = [(); 2].map(|()| other.store().map(|_| key_of(&other)).unwrap());
    assert_eq!(first, again);
    let store = disk.store().unwrap();
    disk.edit("key", |bytes| bytes.clone_from(&first));
    assert!(matches!(store.mend_key(), Err(Error::OtherKey)));
    assert_eq!(key_of(&disk), first);
}

#[test]
fn a_segment_of_a_later_format_is_refused_and_left_alone() {
    let disk = FaultyDisk::default();
    let samples = fill(&disk.store().unwrap(), [5]);
    let names = disk.names("");
    disk.edit(&names[0], |bytes| bytes[7] ^= 1);
    assert!(matches!(read_back(&disk.store().unwrap(), &samples), Err(Error::Damaged(_))), "one bit is rot");
    disk.edit(&names[0], |bytes| bytes[8..].reverse());
    assert!(matches!(disk.store(), Err(Error::UnknownFormat(format)) if format == "ledgseg3"));
    assert_eq!(disk.names(""), names);
}

#[test]
fn a_merge_deletes_nothing_unless_its_result_reads_back() {
    let disk = FaultyDisk::default();
    let store = disk.store().unwrap();
    let samples = fill(&store, [5; 8]);
    let lying = disk.clone();
    disk.at_next_file_sync(move || lying.edit(&lying.names(".partial")[0], |bytes| *bytes.last_mut().unwrap() ^= 1));
    assert!(store.tidy().is_err());
    read_back(&disk.store().unwrap(), &samples).unwrap();
}

#[test]
fn a_merge_that_was_written_wrongly_costs_nothing_wherever_the_process_dies() {
    for steps in 0..8 {
        let disk = FaultyDisk::default();
        let store = disk.store().unwrap();
        let samples = fill(&store, [5; 8]);
        let lying = disk.clone();
        disk.at_next_file_sync(move || {
            lying.edit(&lying.names(".partial")[0], |bytes| *bytes.last_mut().unwrap() ^= 1);
            lying.fail_after(steps, Fault::Halt);
        });
        assert!(store.tidy().is_err());
        drop(store);
        disk.heal();
        let store = disk.store().unwrap();
        store.tidy().unwrap();
        read_back(&store, &samples).unwrap_or_else(|error| panic!("after {steps} steps: {error}"));
    }
}

#[test]
fn a_segment_that_cannot_say_what_it_holds_is_set_aside_until_the_store_is_erased() {
    let disk = FaultyDisk::default();
    let store = disk.store().unwrap();
    fill(&store, [5]);
    disk.edit("0-at-100.1.batch", |bytes| bytes[60] ^= 1);
    Sample::new(0, 1, 5).save(&store).unwrap();
    store.tidy().unwrap();
    assert_eq!((disk.names(".batch").len(), disk.names(".aside").len()), (1, 1));
    store.erase().unwrap();
    assert!(disk.names("").is_empty());
}

#[test]
fn a_long_file_is_synced_as_it_grows() {
    let (disk, (tell, told)) = (FaultyDisk::default(), std::sync::mpsc::channel());
    let (store, watched) = (disk.store().unwrap(), disk.clone());
    disk.at_next_file_sync(move || tell.send(watched.unsynced_bytes()).unwrap());
    let sample = Sample::new(0, 0, 400_000);
    sample.save(&store).unwrap();
    assert!(told.recv().unwrap() < 5 << 20);
    read_back(&store, &[sample]).unwrap();
}
