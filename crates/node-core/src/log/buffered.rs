//! A book with the records that are on their way to its disk.
//!
//! A record stays in memory until a sync has succeeded after its write. A failed sync leaves the system's pages clean, and the next
//! then says nothing of them, so the record is written again. One that lies beyond a gap in its book is kept in a second file meanwhile.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use ledgerline_disk::{Dir, FileError, Result};
use ledgerline_ledger::{Position, Ranges, Record};

use super::book::{Book, Dropped, Reprint};
use super::frames::Frames;

/// How much of a book may be unwritten, and how much unsynced, before it takes no more or is due for a sync.
const MOST_BYTES: usize = 4 << 20;

#[derive(Default)]
struct Buffer {
    records: BTreeMap<u64, Record>,
    bytes: usize,
}

fn size(record: &Record) -> usize {
    borsh::object_length(record).expect("a record is far shorter than memory")
}

impl Buffer {
    fn insert(&mut self, (index, record): (u64, Record)) {
        self.bytes += size(&record);
        self.bytes -= self.records.insert(index, record).as_ref().map_or(0, size);
    }

    fn pop_first(&mut self) -> Option<(u64, Record)> {
        self.records.pop_first().inspect(|(_, record)| self.bytes -= size(record))
    }
}

pub struct BufferedBook {
    dir: Dir,
    name: String,
    dropped: Dropped,
    /// Once it could be opened.
    book: Option<Book>,
    unwritten: Buffer,
    unsynced: Buffer,
    /// The indices in the second file.
    later: Vec<u64>,
    /// The last record for which the buffer had no room. Only its block, and other nodes, have it.
    refused: Option<(u64, Position)>,
}

/// What one sync covers. It runs while the book goes on being used.
pub struct Syncing {
    dir: Dir,
    name: String,
    written: Buffer,
    /// What the second file should hold, unless it does.
    later: Option<Vec<(u64, Record)>>,
}

fn later_name(book: &str) -> String {
    format!("{book}.later")
}

impl BufferedBook {
    pub fn new(dir: Dir, name: String, dropped: Dropped) -> Self {
        let (unwritten, unsynced) = Default::default();
        Self { dir, name, dropped, book: None, unwritten, unsynced, later: Vec::new(), refused: None }
    }

    pub fn open(&mut self) -> Result<&mut Book> {
        let book = self.book.take().map_or_else(|| self.read_files(), Ok)?;
        Ok(self.book.insert(book))
    }

    fn read_files(&mut self) -> Result<Book> {
        let kept = self.read_later()?.into_iter().filter(|(_, record)| !self.dropped.has(record.position));
        kept.for_each(|numbered| self.unwritten.insert(numbered));
        Book::open(&self.dir, &self.name, self.dropped.clone())
    }

    fn read_later(&mut self) -> Result<Vec<(u64, Record)>> {
        let name = later_name(&self.name);
        let later = if self.dir.has(&name)? { Frames::open(&self.dir, &name)?.read_on()? } else { Vec::new() };
        self.later = later.iter().map(|(index, _)| *index).collect();
        Ok(later)
    }

    /// Says whether one of its files was deleted or replaced. The next sync then makes up for that.
    pub fn keep_files(&mut self) -> Result<bool> {
        let later = self.later.clone();
        if !later.is_empty() {
            self.read_later()?;
        }
        Ok(self.book.as_mut().map_or(Ok(false), Book::keep_name)? || later != self.later)
    }

    /// Puts a reprint in the place of the book's files, unless they read again. What waits in memory is written to that.
    pub fn install(&mut self, reprint: Reprint) -> Result<()> {
        if self.open().is_ok() {
            // It may have taken later records since.
            return self.dir.remove(Reprint::file_name(&self.name));
        }
        reprint.install(&self.dir, &self.name, &later_name(&self.name))?;
        self.flush()
    }

    /// Closes the book, to be opened without the records at some positions.
    pub fn drop_positions(&mut self, dropped: Dropped) {
        let old = std::mem::replace(self, Self::new(self.dir.clone(), self.name.clone(), dropped));
        let all = old.unsynced.records.into_iter().chain(old.unwritten.records);
        all.filter(|(_, record)| !self.dropped.has(record.position)).for_each(|it| self.unwritten.insert(it));
        self.refused = old.refused.filter(|(_, position)| !self.dropped.has(*position));
    }

    /// A number that grows whenever the book has one more record to be read.
    pub fn readable(&self) -> u64 {
        self.book.as_ref().map_or(0, |book| book.end() - book.rotten().len() as u64)
    }

    /// Whether a record is neither in the book nor on its way there.
    pub fn lacks(&mut self, index: u64) -> Result<bool> {
        let book = self.open()?;
        Ok((index >= book.end() || book.rotten().contains(&index)) && !self.unwritten.records.contains_key(&index))
    }

    /// All such among the first `count`.
    pub fn gaps(&mut self, count: u64) -> Result<Ranges> {
        Ok(self.open()?.gaps(count)?.without(&self.unwritten.records.keys().copied().collect()))
    }

    /// A record that waits for earlier ones.
    pub fn beyond_gap(&mut self, index: u64) -> Result<Option<Record>> {
        let end = self.open()?.end();
        Ok(self.unwritten.records.get(&index).filter(|_| index > end).cloned())
    }

    /// Writes a record now or later.
    pub fn put(&mut self, index: u64, record: &Record) -> Result<()> {
        if self.unwritten.bytes < MOST_BYTES {
            self.unwritten.insert((index, record.clone()));
        } else if self.open().and_then(|book| book.put(index, record)).is_ok_and(|is_written| is_written) {
            self.unsynced.insert((index, record.clone()));
        } else {
            self.refused = self.refused.max(Some((index, record.position)));
        }
        self.flush()
    }

    /// Writes all that the book has a place for.
    pub fn flush(&mut self) -> Result<()> {
        self.open()?;
        while let Some(book) = &mut self.book
            && let Some((&index, record)) = self.unwritten.records.range(..=book.end()).next()
        {
            book.put(index, record)?;
            self.unwritten.pop_first().into_iter().for_each(|numbered| self.unsynced.insert(numbered));
        }
        Ok(())
    }

    /// Whether it has anything that a power cut could take.
    pub fn is_dirty(&self) -> bool {
        let is_waiting = self.refused.is_some() || self.unwritten.records.keys().ne(&self.later);
        is_waiting || self.unsynced.bytes > 0 || self.book.as_ref().is_some_and(|book| book.unsynced)
    }

    pub fn is_due(&self) -> bool {
        self.unsynced.bytes >= MOST_BYTES
    }

    /// Only one sync may be under way at a time, since the system tells only one of an error.
    pub fn begin_sync(&mut self) -> Result<Syncing> {
        self.flush()?;
        let end = self.open()?.end();
        self.refused.take_if(|(index, _)| *index < end);
        if let Some((index, _)) = self.refused {
            let why =
                format!("record {index} could not be written when it came; if no other node has it, restart this one");
            return Err(FileError::at(&self.dir.path().join(&self.name))(std::io::Error::other(why)));
        }
        self.open()?.unsynced = false;
        let waiting = &self.unwritten.records;
        let later = waiting.keys().ne(&self.later).then(|| waiting.clone().into_iter().collect());
        Ok(Syncing {
            dir: self.dir.clone(),
            name: self.name.clone(),
            written: std::mem::take(&mut self.unsynced),
            later,
        })
    }

    pub fn end_sync(&mut self, syncing: Syncing, outcome: Result<()>) -> Result<()> {
        if outcome.is_err() {
            syncing.written.records.into_iter().for_each(|numbered| self.unwritten.insert(numbered));
            self.open()?.unsynced = true;
            // At once, since the next process could not know.
            self.flush()?;
        } else if let Some(later) = syncing.later {
            self.later = later.into_iter().map(|(index, _)| index).collect();
        }
        // The sync went by the name.
        self.open()?.keep_name().and(outcome)
    }
}

impl Syncing {
    /// Waits for the disk, but not for the book's name.
    pub fn run(&self) -> Result<()> {
        let gone = || FileError::at(&self.dir.path().join(&self.name))(ErrorKind::NotFound);
        self.dir.file(&self.name)?.ok_or_else(gone)?.sync()?;
        match self.later.as_deref() {
            None => Ok(()),
            Some([]) => self.dir.remove(later_name(&self.name)),
            Some(later) => Frames::replace(&self.dir, &later_name(&self.name), later).map(drop),
        }
    }
}
