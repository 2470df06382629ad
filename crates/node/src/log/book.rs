//! One history, or the latest part of one: its records on disk, and their Merkle tree in memory.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::wire::Records;
use ledgerline_ledger::{Accumulator, Position, Proved, Record, Tree};

use super::frames::Frames;

/// A reply ends with the record that takes it past this.
const REPLY_BYTES: usize = 512 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
enum Page {
    /// Stands in for the records that have been dropped. It comes first, if there are any.
    Base(Accumulator),
    Record(Box<Record>),
}

pub struct Book {
    path: PathBuf,
    pages: Frames,
    tree: Tree,
    /// The records that did not read back. The tree still has their leaves, so all others can be proved meanwhile.
    rotten: BTreeSet<u64>,
    /// The next record to be scrubbed.
    scrubbed: u64,
    /// Where the next look for a missing record begins.
    sought: u64,
    pub unsynced: bool,
}

impl Book {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut tree = Tree::default();
        let pages = Frames::open(path, |page| match page {
            Page::Base(base) => tree = Tree::after(&base),
            Page::Record(record) => tree.push(record.leaf()),
        })?;
        Ok(Self { path: path.into(), pages, tree, rotten: BTreeSet::new(), scrubbed: 0, sought: 0, unsynced: true })
    }

    /// Drops the records after a position from a book that is not open.
    pub fn cut(path: &Path, after: Position) -> io::Result<()> {
        let (mut pages, mut kept) = (0, None);
        let mut frames = Frames::open(path, |page| {
            if matches!(page, Page::Record(record) if record.position > after) {
                kept.get_or_insert(pages);
            }
            pages += 1;
        })?;
        frames.truncate(kept.unwrap_or(pages))
    }

    /// The index of the next record.
    pub fn end(&self) -> u64 {
        self.tree.count()
    }

    /// Whether no record is known to have rotted.
    pub fn is_sound(&self) -> bool {
        self.rotten.is_empty()
    }

    /// Writes a record if it is the next, or one that has rotted. Says whether it was.
    pub fn put(&mut self, index: u64, record: &Record) -> io::Result<bool> {
        let page = || Page::Record(record.clone().into());
        if index == self.end() {
            self.pages.append(&page())?;
            self.tree.push(record.leaf());
        } else if self.rotten.contains(&index) && self.tree.leaf(index) == Some(record.leaf()) {
            self.pages.rewrite(self.page_of(index), &page())?;
            self.rotten.remove(&index);
        } else {
            return Ok(false);
        }
        self.unsynced = true;
        Ok(true)
    }

    /// A record that has rotted is missing from then on, to be fetched again.
    pub fn read(&mut self, index: u64) -> Option<Record> {
        if !(self.tree.start()..self.end()).contains(&index) {
            return None;
        } else if let Ok(Page::Record(record)) = self.pages.read(self.page_of(index)) {
            self.rotten.remove(&index);
            return Some(*record);
        } else if self.rotten.insert(index) {
            tracing::warn!(path = %self.path.display(), index, "a record has rotted");
        }
        None
    }

    fn page_of(&self, index: u64) -> usize {
        (index - self.tree.start()) as usize + usize::from(self.tree.start() > 0)
    }

    /// Reads back the next few records, round and round, and mends the base. Says whether it has come to the end.
    pub fn scrub(&mut self, records: u64) -> io::Result<bool> {
        let (start, end) = (self.tree.start(), self.end());
        let first = if (start..end).contains(&self.scrubbed) { self.scrubbed } else { start };
        self.scrubbed = end.min(first + records);
        (first..self.scrubbed).for_each(|index| _ = self.read(index));
        if let Some(base) = self.tree.accumulator(start).filter(|_| start > 0 && self.pages.read::<Page>(0).is_err()) {
            self.pages.rewrite(0, &Page::Base(base))?;
            self.unsynced = true;
        }
        Ok(self.scrubbed == end)
    }

    /// A record that `wanted` has and this book lacks. The next and those that have rotted take turns, since some may be lost
    /// everywhere. If the book contradicts `wanted` it is thrown away.
    pub fn next_missing(&mut self, wanted: &Accumulator) -> io::Result<Option<u64>> {
        if self.tree.accumulator(wanted.count()).is_some_and(|held| held != *wanted) {
            self.clear()?;
        }
        let first_from = |from: u64| {
            let missing = self.rotten.range(from..).copied().chain([self.end()]);
            missing.take(1).find(|index| (from..wanted.count()).contains(index))
        };
        let next = first_from(self.sought).or_else(|| first_from(0));
        self.sought = next.map_or(0, |index| index + 1);
        Ok(next)
    }

    /// As many of the records asked for as it can prove, and as fit a reply.
    pub fn prove(&mut self, request: Records) -> io::Result<Vec<Proved>> {
        let (mut proofs, mut bytes) = (Vec::new(), 0);
        for index in (request.from..request.of).take(request.limit as usize) {
            let Some(path) = self.tree.path(index, request.of).filter(|_| bytes < REPLY_BYTES) else { break };
            let Some(record) = self.read(index) else { break };
            let proved = Proved { record, path };
            bytes += borsh::object_length(&proved)?;
            proofs.push(proved);
        }
        Ok(proofs)
    }

    /// Drops the records that `base` commits to. A crash meanwhile leaves the book as it was.
    pub fn trim(&mut self, base: &Accumulator) -> io::Result<()> {
        if base.count() <= self.tree.start() {
            return Ok(());
        }
        let draft = self.path.with_extension("draft");
        File::create(&draft)?;
        let mut pages = Frames::open(&draft, |_: Page| ())?;
        pages.append(&Page::Base(base.clone()))?;
        for index in base.count()..self.end() {
            let record = self.read(index).ok_or_else(|| io::Error::other("a record must be fetched again first"))?;
            pages.append(&Page::Record(record.into()))?;
        }
        File::open(&draft)?.sync_data()?;
        fs::rename(draft, &self.path)?;
        Self::open(&self.path).map(|trimmed| *self = trimmed)
    }

    fn clear(&mut self) -> io::Result<()> {
        (self.tree, self.rotten) = Default::default();
        self.pages.clear()
    }
}
