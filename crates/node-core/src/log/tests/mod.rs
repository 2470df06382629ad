//! What the log's files come through.

mod books;
mod merges;
pub mod starts;

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ledgerline_disk::faults::{self, Injected};
use ledgerline_ledger::{Event, History, JobId, Position, Record};
use ledgerline_sharing::Digest;

use super::Title;

const TITLE: Title = Title::Whole(History::Public(0));
const NAME: &str = "volume-0";

/// The ways in which an open file loses its name.
const DISPLACEMENTS: [fn(&Path); 2] =
    [|path| fs::remove_file(path).unwrap(), |path| fs::remove_file(path).and_then(|()| fs::write(path, [])).unwrap()];

fn record(position: u64) -> Record {
    let opened = vec![7; position as usize % 3];
    let event = Event::Cancelled { job: JobId(Digest::default()), version: None, opened };
    Record { position: Position(position), time_ms: 0, event }
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// Fails one of the calls on a folder's files. The function says whether that has happened.
fn fail_call(folder: &Path, number: usize) -> (Injected, impl Fn() -> bool + use<>) {
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    let failing = faults::inject(folder, move |_, _| match counted.fetch_add(1, Ordering::SeqCst) == number {
        true => Err(ErrorKind::OutOfMemory.into()),
        false => Ok(()),
    });
    (failing, move || calls.load(Ordering::SeqCst) > number)
}
