use std::fs;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use crate::faults::{self, Call};
use crate::{Dir, Found};

fn scratch() -> (tempfile::TempDir, Dir) {
    let scratch = tempfile::tempdir().unwrap();
    let dir = Dir::make(&scratch.path().join("data")).unwrap();
    (scratch, dir)
}

fn names(dir: &Dir) -> Vec<String> {
    dir.list().unwrap().into_iter().map(|entry| entry.name).collect()
}

#[test]
fn absent_damaged_and_unavailable_are_told_apart() {
    let (_scratch, dir) = scratch();
    assert_eq!(dir.decode::<u16>("value").unwrap(), Found::Absent);
    dir.create("value", &[7, 0]).unwrap();
    assert_eq!(dir.decode::<u16>("value").unwrap(), Found::Sound(7));
    assert_eq!(dir.decode::<u32>("value").unwrap(), Found::Damaged);
    for call in [Call::Open, Call::Read] {
        let _failing = faults::fail(dir.path(), call);
        assert!(dir.decode::<u16>("value").is_err());
    }
    std::os::unix::fs::symlink("unmounted/value", dir.path().join("link")).unwrap();
    assert!(dir.read("link").is_err());
    assert_eq!(dir.read_back("value").unwrap(), Some(vec![7, 0]));
}

#[test]
fn nothing_reaches_a_folder_that_has_taken_the_place_of_the_one_that_was_opened() {
    let (scratch, dir) = scratch();
    fs::rename(dir.path(), scratch.path().join("covered")).unwrap();
    assert!(dir.read("key").is_err() && dir.has("key").is_err() && dir.list().is_err());
    let late = Dir::make(dir.path()).unwrap();
    late.create("key", b"real").unwrap();
    assert!(dir.overwrite("key", b"new").is_err() && dir.replace("key", b"new").is_err());
    assert!(dir.shred("key").is_err() && dir.remove("key").is_err() && dir.sync().is_err());
    assert_eq!((names(&late), late.read("key").unwrap().unwrap()), (vec!["key".into()], b"real".into()));
}

#[test]
fn a_replacement_that_fails_at_any_step_leaves_the_old_bytes_or_the_new_and_can_be_repeated() {
    for step in 0.. {
        let (_scratch, dir) = scratch();
        dir.create("file", b"the old").unwrap();
        let calls = AtomicUsize::new(0);
        let failing = faults::inject(dir.path(), move |_, _| match calls.fetch_add(1, SeqCst) == step {
            true => Err(std::io::ErrorKind::OutOfMemory.into()),
            false => Ok(()),
        });
        if dir.replace("file", b"new").is_ok() {
            return assert!(step > 4);
        }
        drop(failing);
        assert!([&b"the old"[..], b"new"].contains(&&dir.read("file").unwrap().unwrap()[..]));
        assert_eq!(names(&dir), ["file"]);
        dir.replace("file", b"new").unwrap();
        assert_eq!(dir.read("file").unwrap().unwrap(), b"new");
    }
}

#[test]
fn neither_creating_nor_setting_aside_overwrites_anything() {
    let (_scratch, dir) = scratch();
    for byte in 0..2 {
        dir.create("book", &[byte]).unwrap();
        assert!(dir.create("book", b"other").is_err());
        dir.set_aside("book").unwrap();
    }
    let entries = dir.list().unwrap();
    assert!(entries.iter().all(|entry| entry.aside_from() == Some("book")));
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| dir.read(&entry.name).unwrap().unwrap())), [[0], [1]]);
}

#[test]
fn a_shredded_file_is_overwritten_where_it_lay() {
    let (_scratch, dir) = scratch();
    let inner = dir.make_folder("inner").unwrap();
    inner.create("key", b"secret").unwrap();
    let held = inner.file("key").unwrap().unwrap();
    inner.shred("key").unwrap();
    assert_eq!(held.read().unwrap(), [0; 6]);
    inner.make_folder("deeper").unwrap().create("file", b"").unwrap();
    dir.remove_folder("inner").unwrap();
    assert!(names(&dir).is_empty());
}
