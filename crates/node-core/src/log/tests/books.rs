use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use futures::FutureExt;
use ledgerline_disk::Dir;
use ledgerline_disk::faults::{self, Call};
use ledgerline_ledger::{Accumulator, Event, JobId, Position, Record, Tree};
use ledgerline_messages::wire::Records;
use ledgerline_sharing::Digest;
use tempfile::TempDir;

use super::{DISPLACEMENTS, NAME, TITLE, edit, fail_call, record};
use crate::log::book::{Book, Dropped};
use crate::log::frames::Frames;
use crate::log::histories::Histories;

struct Disk {
    _scratch: TempDir,
    dir: Dir,
    book: PathBuf,
}

impl Disk {
    fn with(records: u64) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let disk = Self { dir: Dir::open(scratch.path()).unwrap(), book: scratch.path().join(NAME), _scratch: scratch };
        let mut book = disk.open();
        (0..records).for_each(|index| assert!(book.put(index, &record(index)).unwrap()));
        disk
    }

    fn open(&self) -> Book {
        Book::open(&self.dir, NAME, Dropped::default()).unwrap()
    }

    fn start(&self) -> Histories {
        Histories::new(self.dir.clone())
    }

    fn bytes(&self) -> Vec<u8> {
        fs::read(&self.book).unwrap()
    }

    /// What a node that starts now can read.
    fn holds(&self, count: u64) -> bool {
        self.start().read(TITLE.history(), 0..99).into_iter().eq((0..count).map(record))
    }
}

fn accumulator(count: u64) -> Accumulator {
    let mut tree = Tree::default();
    (0..count).for_each(|index| tree.push(record(index).leaf()));
    tree.accumulator(count).unwrap()
}

/// Where a record's frame lies.
fn span(index: u64) -> Range<usize> {
    Disk::with(index).bytes().len()..Disk::with(index + 1).bytes().len()
}

#[test]
fn a_flipped_bit_in_a_closed_book_costs_one_record_at_most_which_it_knows_again() {
    for start in [0, 2] {
        let disk = Disk::with(5);
        disk.open().trim(&accumulator(start)).unwrap();
        let whole = disk.bytes();
        for bit in 0..whole.len() * 8 {
            disk.dir.file_to_write(NAME).unwrap().write_at(bit as u64 / 8, &[whole[bit / 8] ^ 1 << (bit % 8)]).unwrap();
            let mut book = disk.open();
            book.trim(&accumulator(start)).unwrap();
            let lost = Vec::from_iter((start..5).filter(|&index| book.read(index) != Some(record(index))));
            assert_eq!(lost, Vec::from_iter(book.next_missing(&accumulator(5)).unwrap()), "bit {bit}");
            for index in lost {
                assert_eq!(book.read(index), None);
                assert_eq!([index, index + 3].map(|it| book.recognises(index, &record(it)).unwrap()), [true, false]);
                book.put(index, &record(index)).unwrap();
            }
            let proofs = book.prove(Records { history: TITLE.history(), from: 4, limit: 1, of: 5 });
            assert!(proofs[0].holds(&accumulator(5), 4) && disk.bytes() == whole, "bit {bit}");
        }
    }
}

#[test]
fn a_damaged_length_or_checksum_is_mended_without_help() {
    let (disk, start) = (Disk::with(3), span(1).start);
    let whole = disk.bytes();
    for at in start..start + 36 {
        edit(&disk.book, |bytes| bytes[at] ^= 0xff);
        assert!(disk.holds(3) && disk.bytes() == whole, "byte {at}");
    }
}

#[test]
fn records_behind_a_blank_stretch_are_back_once_it_is_filled_also_after_a_trim() {
    let disk = Disk::with(9);
    edit(&disk.book, |bytes| bytes[span(2).start + 9..span(4).start + 50].fill(0));
    let (mut book, mut fetched) = (disk.open(), Vec::new());
    book.trim(&accumulator(1)).unwrap();
    while let Some(index) = book.next_missing(&accumulator(9)).unwrap() {
        assert!(book.has_lost(index) && book.put(index, &record(index)).unwrap());
        fetched.push(index);
    }
    assert_eq!(fetched, [2, 3, 4]);
    assert!((1..9).all(|index| disk.open().read(index) == Some(record(index))));
}

#[test]
fn a_book_that_is_torn_anywhere_goes_on_from_its_last_whole_record() {
    let (disk, ends) = (Disk::with(3), [0, 1, 2].map(|index| span(index).end));
    let whole = disk.bytes();
    for length in 0..whole.len() {
        fs::write(&disk.book, &whole[..length]).unwrap();
        let mut book = disk.open();
        assert_eq!(book.end() as usize, ends.partition_point(|&end| end <= length));
        let index = book.end();
        book.put(index, &record(30)).unwrap();
        assert_eq!(disk.open().read(index), Some(record(30)));
    }
}

#[test]
fn no_single_call_that_fails_costs_a_record() {
    for number in 0.. {
        let disk = Disk::with(2);
        let (failing, has_struck) = fail_call(disk.dir.path(), number);
        let histories = disk.start();
        for indices in [[2, 5], [3, 4]] {
            indices.into_iter().for_each(|index| _ = histories.append(TITLE, index, &record(index)));
            histories.scrub_some(TITLE);
            histories.sync().or_else(|_| histories.sync()).unwrap();
        }
        drop(failing);
        assert!(disk.holds(6), "call {number}");
        if !has_struck() {
            return assert!(number > 20);
        }
    }
}

#[test]
fn a_book_goes_on_in_the_right_file_wherever_its_trimming_fails() {
    for number in 0.. {
        let disk = Disk::with(4);
        let mut book = disk.open();
        let failing = fail_call(disk.dir.path(), number);
        let is_trimmed = book.trim(&accumulator(2)).is_ok();
        drop(failing);
        book.put(4, &record(4)).unwrap();
        assert!((2..5).all(|index| disk.open().read(index) == Some(record(index))), "call {number}");
        if is_trimmed {
            return assert_eq!(disk.open().read(1), None);
        }
    }
}

#[test]
fn books_are_not_called_synced_until_they_have_taken_every_record() {
    for call in [Call::Open, Call::Read, Call::Write, Call::Sync] {
        let disk = Disk::with(2);
        let (histories, failing) = (disk.start(), faults::fail(&disk.book, call));
        (2..4).for_each(|index| _ = histories.append(TITLE, index, &record(index)));
        assert!(histories.sync().is_err() && histories.sync().is_err() && !histories.secure(TITLE.history()));
        drop(failing);
        histories.sync().unwrap();
        assert!(disk.holds(4), "{call:?}");
    }
}

#[test]
fn what_a_failed_sync_has_dropped_is_written_again() {
    let disk = Disk::with(2);
    let (histories, synced, book) = (disk.start(), disk.bytes().len(), disk.book.clone());
    assert!(histories.append(TITLE, 2, &record(2)));
    let failing = faults::inject(&disk.book, move |call, _| {
        if call != Call::Sync {
            return Ok(());
        }
        edit(&book, |bytes| bytes[synced..].fill(0));
        Err(std::io::Error::other("the disk did not take the pages"))
    });
    assert!(histories.sync().is_err());
    drop(failing);
    assert!(disk.holds(3));
}

#[test]
fn a_record_beyond_a_gap_outlasts_a_restart() {
    let disk = Disk::with(2);
    let histories = disk.start();
    assert!(!histories.append(TITLE, 3, &record(3)));
    histories.sync().unwrap();
    let histories = disk.start();
    assert!(histories.append(TITLE, 2, &record(2)));
    histories.sync().unwrap();
    assert!(disk.holds(4) && disk.dir.list().unwrap().len() == 1);
}

#[test]
fn a_record_that_memory_had_no_room_for_holds_the_sync_up_until_it_is_fetched() {
    let (disk, job) = (Disk::with(0), JobId(Digest::default()));
    let long =
        |index| Record { event: Event::Cancelled { job, version: None, opened: vec![1; 3 << 20] }, ..record(index) };
    let (histories, failing) = (disk.start(), faults::fail(&disk.book, Call::Write));
    (0..3).for_each(|index| assert!(!histories.append(TITLE, index, &long(index))));
    drop(failing);
    assert!(histories.sync().unwrap_err().to_string().contains("record 2"));
    assert!(histories.append(TITLE, 2, &long(2)) && histories.sync().is_ok());
}

#[test]
fn a_reader_is_woken_when_a_record_can_be_read_again() {
    let disk = Disk::with(1);
    let histories = disk.start();
    histories.record(TITLE, 0).unwrap();
    let (changes, failing) = (histories.changes(), faults::fail(&disk.book, Call::Read));
    assert_eq!(histories.record(TITLE, 0), None);
    drop(failing);
    histories.scrub_some(TITLE);
    assert!(changes.has_changed().unwrap());
}

#[test]
fn a_decree_cuts_what_it_dropped_even_behind_damage_and_never_what_came_after_it() {
    let (disk, dropped) = (Disk::with(5), Dropped(std::iter::once(Position(3)..Position(100)).collect()));
    edit(&disk.book, |bytes| bytes[span(1)].fill(0));
    let histories = disk.start();
    histories.cut(&dropped).unwrap();
    assert!(histories.append(TITLE, 1, &record(1)) && disk.holds(3));
    assert!(!histories.append(TITLE, 3, &record(3)) && histories.append(TITLE, 3, &record(100)));
    disk.start().cut(&dropped).unwrap();
    assert_eq!(disk.open().read(3), Some(record(100)));
}

#[test]
fn a_page_of_a_later_release_stops_the_node_and_stays_as_it_is() {
    let disk = Disk::with(1);
    let later = Frames::replace(&disk.dir, "page", &[[9u8; 3]]).and_then(|_| disk.dir.read("page"));
    edit(&disk.book, |bytes| bytes.extend(later.unwrap().unwrap()));
    let (whole, histories) = (disk.bytes(), disk.start());
    assert!(!histories.append(TITLE, 1, &record(1)) && histories.sync().is_err());
    let error = histories.meet_unknown().now_or_never().unwrap().to_string();
    assert!(error.contains(NAME) && error.contains("this program cannot read it") && disk.bytes() == whole);
}

#[test]
fn a_record_that_cannot_be_read_for_now_is_no_gap() {
    let disk = Disk::with(3);
    let (mut book, failing) = (disk.open(), faults::fail(&disk.book, Call::Read));
    assert!(book.read(1).is_none() && book.gaps(4).is_err());
    drop(failing);
    assert_eq!(book.gaps(4).unwrap(), (3..4).into());
    edit(&disk.book, |bytes| bytes[span(1).end - 1] ^= 1);
    assert_eq!(book.gaps(4).unwrap(), [1, 3].into_iter().collect());
}

#[test]
fn a_book_that_is_deleted_or_replaced_is_written_again_though_nothing_is_added() {
    for harm in DISPLACEMENTS {
        for name in [NAME, "volume-0.later"] {
            let disk = Disk::with(2);
            let histories = disk.start();
            histories.append(TITLE, 3, &record(3));
            histories.sync().unwrap();
            harm(&disk.book.with_file_name(name));
            histories.keep_files().unwrap();
            assert!(disk.start().append(TITLE, 2, &record(2)) && disk.holds(4), "{name}");
        }
    }
}

#[test]
fn a_book_that_has_lost_its_name_is_not_called_synced_before_it_has_that_again() {
    for harm in DISPLACEMENTS {
        let disk = Disk::with(2);
        let histories = disk.start();
        histories.append(TITLE, 2, &record(2));
        harm(&disk.book);
        histories.sync().or_else(|_| histories.sync()).unwrap();
        assert!(disk.holds(3));
    }
}

#[test]
fn another_book_that_is_copied_over_an_open_one_counts_as_rot() {
    let (disk, other) = (Disk::with(1), Disk::with(0));
    other.open().put(0, &record(3)).unwrap();
    let mut book = disk.open();
    fs::write(&disk.book, other.bytes()).unwrap();
    assert_eq!((book.read(0), book.next_missing(&accumulator(1)).unwrap()), (None, Some(0)));
}
