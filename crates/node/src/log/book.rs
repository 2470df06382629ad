//! One history, or the latest part of one: its records on disk, and their Merkle tree in memory.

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
    pub unsynced: bool,
}

impl Book {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut tree = Tree::default();
        let pages = Frames::open(path, |page| match page {
            Page::Base(base) => tree = Tree::after(&base),
            Page::Record(record) => tree.push(record.leaf()),
        })?;
        Ok(Self { path: path.into(), pages, tree, unsynced: true })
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

    pub fn push(&mut self, record: &Record) -> io::Result<()> {
        self.pages.append(&Page::Record(record.clone().into()))?;
        self.tree.push(record.leaf());
        self.unsynced = true;
        Ok(())
    }

    /// A record that has rotted takes the whole book with it, to be fetched again.
    pub fn read(&mut self, index: u64) -> io::Result<Option<Record>> {
        let start = self.tree.start();
        if !(start..self.end()).contains(&index) {
            return Ok(None);
        }
        match self.pages.read((index - start) as usize + usize::from(start > 0)) {
            Ok(Page::Record(record)) => Ok(Some(*record)),
            other => self.clear().and(other).map(|_| None),
        }
    }

    /// The first record that `wanted` has and this book lacks. If it contradicts `wanted` it is thrown away.
    pub fn first_missing(&mut self, wanted: &Accumulator) -> io::Result<Option<u64>> {
        if self.tree.accumulator(wanted.count()).is_some_and(|held| held != *wanted) {
            self.clear()?;
        }
        Ok(Some(self.end()).filter(|&end| end < wanted.count()))
    }

    /// As many of the records asked for as it can prove, and as fit a reply.
    pub fn prove(&mut self, request: Records) -> io::Result<Vec<Proved>> {
        let (mut proofs, mut bytes) = (Vec::new(), 0);
        for index in (request.from..request.of).take(request.limit as usize) {
            let Some(path) = self.tree.path(index, request.of).filter(|_| bytes < REPLY_BYTES) else { break };
            let Some(record) = self.read(index)? else { break };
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
            let Some(record) = self.read(index)? else { break };
            pages.append(&Page::Record(record.into()))?;
        }
        File::open(&draft)?.sync_data()?;
        fs::rename(draft, &self.path)?;
        Self::open(&self.path).map(|trimmed| *self = trimmed)
    }

    fn clear(&mut self) -> io::Result<()> {
        self.tree = Tree::default();
        self.pages.clear()
    }
}
