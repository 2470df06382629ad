//! A node's fragments outlast it, and damage is found and never served.

use std::fs;
use std::sync::{Arc, Mutex};

use ledgerline_archive::wire::{LONGEST, Request};
use ledgerline_archive::{DiskStore, Losses, NEEDED, Name, Object, Scrubbed, Store, Transport};
use ledgerline_committee::PublicKey;
use ledgerline_disk::Dir;
use ledgerline_disk::faults::{self, Call};
use tempfile::TempDir;

use crate::*;

fn open(folder: &TempDir) -> DiskStore {
    DiskStore::open(Dir::open(folder.path()).unwrap()).unwrap().0
}

/// A store with slot 5 of some objects, in the order of their names.
fn filled(count: usize) -> (TempDir, DiskStore, Vec<Object>, Vec<Name>) {
    let (folder, mut objects) =
        (TempDir::new().unwrap(), Vec::from_iter((1..=count).map(|it| object(&listings([it])))));
    let store = open(&folder);
    objects.sort_by_key(|object| object.header().name());
    objects.iter().for_each(|object| store.put(&object.fragment(slot(5))).unwrap());
    let names = objects.iter().map(|object| object.header().name()).collect();
    (folder, store, objects, names)
}

fn file(folder: &TempDir, name: &Name) -> std::path::PathBuf {
    folder.path().join("0005").join(name.to_string())
}

fn held(store: &DiskStore, names: &[Name]) -> Vec<bool> {
    names.iter().map(|name| store.holds(name.short(), slot(5))).collect()
}

#[test]
fn fragments_outlast_a_restart_and_half_written_ones_do_not() {
    let (folder, store, objects, names) = filled(3);
    store.remove(&names[0], slot(5), || false).unwrap();
    store.remove(&names[1], slot(5), || true).unwrap();
    let (draft, stranger) = (file(&folder, &names[1]).with_extension("draft"), folder.path().join("0005/notes.txt"));
    [&draft, &stranger].into_iter().for_each(|path| fs::write(path, "half").unwrap());

    let store = open(&folder);
    assert_eq!((held(&store, &names), draft.exists(), stranger.exists()), (vec![true, false, true], false, true));
    assert!(store.slots().eq([slot(5)]) && !store.holds(names[0].short(), slot(6)));
    assert_eq!(store.get(&names[2], slot(5)).unwrap().unwrap().encode(), objects[2].fragment(slot(5)).encode());
}

#[test]
fn a_fragment_is_acknowledged_only_once_its_bytes_and_its_name_are_synced() {
    let (folder, store, objects, names) = filled(1);
    let put = || Request::Put(names[0], slot(6), objects[0].fragment(slot(6)).encode());
    for call in [Call::Write, Call::Sync, Call::Rename] {
        let _failing = faults::fail(folder.path(), call);
        assert!(put().answer(&store).is_err() && !store.holds(names[0].short(), slot(6)));
    }
    let calls = Arc::new(Mutex::new(Vec::new()));
    let seen = calls.clone();
    let _watching = faults::inject(folder.path(), move |call, _| {
        seen.lock().unwrap().extend(matches!(call, Call::Sync | Call::Rename).then_some(call));
        Ok(())
    });
    assert_eq!(put().answer(&store).unwrap(), [1]);
    assert!(std::mem::take(&mut *calls.lock().unwrap()).ends_with(&[Call::Sync, Call::Rename, Call::Sync]));
    assert_eq!((put().answer(&store).unwrap(), calls.lock().unwrap().len()), (vec![1], 0), "a replay is not written");
}

#[test]
fn scrubbing_drops_what_is_damaged_or_gone_and_keeps_what_it_cannot_read() {
    let (folder, store, objects, names) = filled(5);
    let mut bytes = fs::read(file(&folder, &names[0])).unwrap();
    bytes[100] ^= 1;
    fs::write(file(&folder, &names[0]), bytes).unwrap();
    fs::remove_file(file(&folder, &names[1])).unwrap();
    fs::write(file(&folder, &names[2]), objects[2].fragment(slot(600)).encode()).unwrap();
    let failing = faults::fail(&file(&folder, &names[3]), Call::Read);

    let scrubbed = store.scrub(slot(5), &store.names(slot(5)).unwrap());
    assert_eq!(scrubbed, Scrubbed { sound: 1, lost: names[..3].to_vec(), unavailable: vec![names[3]] });
    assert_eq!(held(&store, &names), [false, false, false, false, true]);

    drop(failing);
    store.put(&objects[0].fragment(slot(5))).unwrap();
    assert_eq!(store.scrub(slot(5), &store.names(slot(5)).unwrap()), Scrubbed { sound: 3, ..Scrubbed::default() });
    assert_eq!(held(&store, &names), [true, false, false, true, true]);
}

/// Every node answers from one store.
struct OnDisk<'a>(&'a DiskStore, Vec<PublicKey>);

impl Transport for OnDisk<'_> {
    fn nodes(&self) -> Vec<PublicKey> {
        self.1.clone()
    }

    async fn call(&self, _: PublicKey, request: Request) -> Option<Vec<u8>> {
        Some(request.answer(self.0).unwrap_or_default())
    }

    async fn pause(&self, _: usize) {
        std::future::pending().await
    }

    async fn compute<V>(&self, work: impl FnOnce() -> V) -> V {
        work()
    }

    fn suspect(&self, _: PublicKey) {}

    fn is_suspect(&self, _: PublicKey) -> bool {
        false
    }
}

#[test]
fn an_object_whose_fragments_gave_errors_is_lost_only_once_they_are_found_to_be_gone() {
    for is_deleted in [false, true] {
        let ((folder, store, objects, names), roster) = (filled(1), roster(5, 3));
        let some = || Slot::all().take(NEEDED);
        some().for_each(|slot| store.put(&objects[0].fragment(slot)).unwrap());
        let (nodes, slots) = (roster.iter().map(|it| it.id).collect(), dealt(&roster, 1));
        let archive = crate::access::archive(OnDisk(&store, nodes), &slots);
        let losses = || futures::executor::block_on(archive.losses(&names, |_| Some(0)));

        let failing = faults::fail(folder.path(), Call::Read);
        assert!(some().all(|slot| store.get(&names[0], slot).is_err()));
        assert!(losses().lost.is_empty() && !losses().awaited.is_empty());
        drop(failing);
        is_deleted.then(|| fs::remove_file(file(&folder, &names[0])).unwrap());
        let lost = names.iter().copied().filter(|_| is_deleted).collect();
        assert_eq!(losses(), Losses { lost, awaited: [].into() });
    }
}

#[test]
fn a_fragment_that_is_handed_on_while_it_waits_to_be_scrubbed_is_not_lost() {
    let (_folder, store, _, names) = filled(2);
    store.remove(&names[0], slot(5), || true).unwrap();
    assert_eq!(store.scrub(slot(5), &names), Scrubbed { sound: 1, ..Scrubbed::default() });
}

#[test]
fn a_later_releases_fragment_or_object_is_unavailable_and_is_kept() {
    let (folder, store, objects, _) = filled(1);
    let (header, mut fragment) = (objects[0].header().encode(), objects[0].fragment(slot(5)).encode());
    let (later, start) = ([&[1, 2], &header[2..]].concat(), fragment.len() - header.len());
    fragment[start..].copy_from_slice(&later);
    let name = Name(Digest::of("archived object", &crate::format::Raw(&later)));
    fs::write(file(&folder, &name), fragment).unwrap();
    assert!(Request::Header(name, slot(5)).answer(&store).is_err());
    assert_eq!(store.scrub(slot(5), &[name]), Scrubbed { unavailable: vec![name], ..Scrubbed::default() });
    assert!(file(&folder, &name).exists());

    fs::write(folder.path().join(name.to_string()), borsh::to_vec(&(later, objects[0].bytes())).unwrap()).unwrap();
    assert!(ledgerline_archive::WholeCopy::new(Dir::open(folder.path()).unwrap()).read(&name).is_err());
}

#[test]
fn one_slots_unreadable_folder_costs_no_other_its_fragments() {
    let (folder, store, objects, names) = filled(1);
    store.put(&objects[0].fragment(slot(6))).unwrap();
    let failing = faults::fail(&folder.path().join("0005"), Call::Read);
    let (store, errors) = DiskStore::open(Dir::open(folder.path()).unwrap()).unwrap();
    assert_eq!((errors.len(), Vec::from_iter(store.slots())), (1, vec![slot(6)]));
    drop(failing);
    assert_eq!((store.names(slot(5)).unwrap(), store.count()), (names, 2));
}

#[test]
fn an_owner_stores_only_sound_fragments_and_serves_only_parts_that_exist() {
    let (_folder, store, objects, names) = filled(2);
    let answer = |request: Request| request.answer(&store).unwrap();
    let fragment = objects[0].fragment(slot(7)).encode();
    assert!(answer(Request::Put(names[1], slot(7), fragment.clone())).is_empty());
    assert!(answer(Request::Put(names[0], slot(8), fragment)).is_empty());
    let (slots, shorts) = ([5, 7, 8].map(slot).into(), vec![names[0].short(), 0, names[1].short()]);
    assert_eq!(answer(Request::Held(slots, shorts)), [0b101, 0, 0]);

    let shard = answer(Request::Shards(names[0], slot(5), 0..1));
    assert_eq!(shard, objects[0].fragment(slot(5)).encode()[4..][..512]);
    for stripes in [0..0, 0..9, 0..u32::MAX, u32::MAX - 1..u32::MAX] {
        assert!(answer(Request::Shards(names[0], slot(5), stripes.clone())).is_empty());
        assert!(answer(Request::Proved(names[0], slot(5), stripes)).is_empty());
    }
}

#[test]
fn requests_past_their_limits_are_refused() {
    let name = Name(Default::default());
    let decodes = |request: Request| Request::decode(&request.encode()).is_some();
    assert!(decodes(Request::Held(Slot::all().take(8).collect(), vec![0; 8192])));
    assert!(!decodes(Request::Held(Slot::all().take(8).collect(), vec![0; 8193])));
    assert!(!decodes(Request::Put(name, slot(1), vec![0; LONGEST])));
    let mut bytes = Request::Header(name, slot(1023)).encode();
    *bytes.last_mut().unwrap() += 1;
    assert!(Request::decode(&bytes).is_none());
}
