//! One history, or the latest part of one: its records on disk, and their Merkle tree in memory.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_disk::{Dir, Result};
use ledgerline_ledger::{Accumulator, Position, Proved, Ranges, Record, Tree, Volumes};
use ledgerline_messages::wire::Records;
use ledgerline_sharing::Digest;

use super::frames::Frames;

/// A reply ends with the record that takes it past this.
const REPLY_BYTES: usize = 512 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
enum Page {
    /// Stands in for the records that have been dropped. It comes first, if there are any.
    Base(Accumulator),
    Record(Box<Record>),
}

/// The positions that decrees have dropped. No book takes or keeps a record that has one.
#[derive(Clone, Debug, Default)]
pub struct Dropped(pub Arc<[Range<Position>]>);

impl Dropped {
    pub fn has(&self, position: Position) -> bool {
        self.0.iter().any(|range| range.contains(&position))
    }
}

/// A book that is being written anew, beside a file that cannot be read.
pub struct Reprint(Frames);

impl Reprint {
    pub fn file_name(book: &str) -> String {
        format!("{book}.new")
    }

    /// Begins after the records that `base` commits to.
    pub fn begin(dir: &Dir, book: &str, base: &Accumulator) -> Result<Self> {
        let base = (base.count() > 0).then(|| Page::Base(base.clone()));
        Frames::replace(dir, &Self::file_name(book), base.as_slice()).map(Self)
    }

    pub fn append(&mut self, records: Vec<Record>) -> Result<()> {
        records.into_iter().try_for_each(|record| self.0.append(&Page::Record(record.into())))
    }

    /// Takes the book's name once it is on disk. The old file, and a `companion` of that, are set aside.
    pub fn install(self, dir: &Dir, book: &str, companion: &str) -> Result<()> {
        self.0.sync()?;
        for name in [companion, book] {
            if dir.has(name)? {
                dir.set_aside(name)?;
            }
        }
        dir.rename(Self::file_name(book), book).and_then(|()| dir.sync())
    }
}

pub struct Book {
    dir: Dir,
    name: String,
    dropped: Dropped,
    pages: Frames,
    /// It ends at the first record that was found damaged when the book was opened, whose leaf is unknown.
    tree: Tree,
    /// The leaves from there on.
    detached: VecDeque<Option<Digest>>,
    /// Whether the first page is known not to be a base. Otherwise, if it is damaged, the others have no indices.
    starts_at_zero: bool,
    /// The records that did not read back.
    rotten: BTreeSet<u64>,
    /// The next record to be scrubbed.
    scrubbed: u64,
    /// Where the next look for a missing record begins.
    sought: u64,
    pub(crate) unsynced: bool,
    /// Whether it has begun afresh because it did not fit the log.
    pub(crate) was_set_aside: bool,
}

impl Book {
    pub fn open(dir: &Dir, name: &str, dropped: Dropped) -> Result<Self> {
        let mut book = Self {
            dir: dir.clone(),
            name: name.into(),
            dropped,
            pages: Frames::open(dir, name)?,
            tree: Tree::default(),
            detached: VecDeque::new(),
            starts_at_zero: false,
            rotten: BTreeSet::new(),
            scrubbed: 0,
            sought: 0,
            unsynced: true,
            was_set_aside: false,
        };
        if !book.pages.has_more() {
            // Or a fetch that is cut off would look like a loss.
            dir.remove(book.leaves_name())?;
        }
        book.read_on().map(|()| book)
    }

    /// Takes in the pages that lie beyond the book's end, as far as their indices can be told.
    fn read_on(&mut self) -> Result<()> {
        loop {
            let known = self.pages.count();
            match self.pages.advance()? {
                Some((0, Page::Base(base))) if known == 0 => self.tree = Tree::after(&base),
                Some((_, Page::Record(record))) if self.dropped.has(record.position) => {
                    let cut = self.pages.truncate(self.pages.count() - 1);
                    self.pages.rewind(known);
                    return cut;
                }
                Some((damaged, Page::Record(record))) if damaged == 0 || known > 0 || self.starts_at_zero => {
                    for _ in 0..damaged {
                        self.note_rot(self.end());
                        self.push(None);
                    }
                    self.push(Some(record.leaf()));
                }
                _ => {
                    self.pages.rewind(known);
                    return Ok(());
                }
            }
        }
    }

    fn push(&mut self, leaf: Option<Digest>) {
        self.detached.push_back(leaf);
        self.attach();
    }

    fn attach(&mut self) {
        while let Some(&Some(leaf)) = self.detached.front() {
            self.tree.push(leaf);
            self.detached.pop_front();
        }
    }

    fn leaf(&self, index: u64) -> Option<Digest> {
        self.tree.leaf(index).or_else(|| *self.detached.get(index.checked_sub(self.tree.count())? as usize)?)
    }

    /// The index of the next record.
    pub fn end(&self) -> u64 {
        self.tree.count() + self.detached.len() as u64
    }

    /// The records before its end that are known not to read back.
    pub fn rotten(&self) -> &BTreeSet<u64> {
        &self.rotten
    }

    /// Those of the first `count` records that are absent or damaged. One that cannot be read now is neither, and is an error.
    pub fn gaps(&self, count: u64) -> Result<Ranges> {
        let mut gaps = Ranges::from(self.end().min(count)..count);
        for &index in self.rotten.range(..count) {
            if self.pages.read::<Page>(self.page_of(index))?.is_none() || self.leaf(index).is_none() {
                gaps.insert(index..index + 1);
            }
        }
        Ok(gaps)
    }

    /// What commits to its first so many records, if it has all that `whole` does.
    pub fn accumulator(&self, whole: &Accumulator, count: u64) -> Option<Accumulator> {
        (self.tree.accumulator(whole.count())? == *whole).then(|| self.tree.accumulator(count))?
    }

    /// Begins afresh if it has let go of any record from some index on.
    pub fn reach_back(&mut self, index: u64) -> Result<()> {
        if index < self.tree.start() { self.set_aside() } else { Ok(()) }
    }

    /// Whether none of its records is missing before one.
    pub fn has_all_before(&self, index: u64) -> bool {
        self.end() >= index && self.rotten.range(..index).next().is_none()
    }

    /// Whether the book once had a record that it lacks now.
    pub fn has_lost(&self, index: u64) -> bool {
        self.rotten.contains(&index) || (index == self.end() && self.pages.has_more())
    }

    /// A rotten record, if only the head of its frame is damaged.
    pub fn recover(&self, index: u64) -> Result<Option<Record>> {
        let page = self.rotten.contains(&index).then(|| self.pages.recover(self.page_of(index))).transpose()?;
        Ok(if let Some(Page::Record(record)) = page.flatten() { Some(*record) } else { None })
    }

    /// Whether this is the very record that the book has lost, by its leaf or by what is left of its page.
    pub fn recognises(&self, index: u64, record: &Record) -> Result<bool> {
        let was = || self.pages.was(self.page_of(index), &Page::Record(record.clone().into()));
        Ok(self.has_lost(index) && (self.leaf(index) == Some(record.leaf()) || was()?))
    }

    /// Writes a record if it is the next, or one that the book has had. Says whether it did.
    ///
    /// One that reads back is written again too: after a failed sync it may be in the system's memory alone.
    pub fn put(&mut self, index: u64, record: &Record) -> Result<bool> {
        let (page, leaf) = (Page::Record(record.clone().into()), record.leaf());
        let is_foreign = self.dropped.has(record.position) || self.leaf(index).is_some_and(|held| held != leaf);
        if is_foreign || !(self.tree.start()..=self.end()).contains(&index) {
            return Ok(false);
        }
        self.unsynced = true;
        let place = index.checked_sub(self.tree.count()).map(|place| place as usize);
        if index < self.end() && self.pages.rewrite(self.page_of(index), &page)? {
            place.into_iter().for_each(|place| self.detached[place] = Some(leaf));
            self.rotten.remove(&index);
            self.attach();
        } else if let Some(place) = place {
            // If it does not fit the damaged page, the pages from there on were miscounted.
            self.pages.rewind(self.page_of(index));
            self.detached.truncate(place);
            self.rotten.split_off(&index);
            self.pages.append(&page)?;
            self.push(Some(leaf));
        }
        self.read_on().map(|()| true)
    }

    /// A record that does not read back is missing until it does, or has been fetched again. Writing it also mends a bad sector.
    pub fn read(&mut self, index: u64) -> Option<Record> {
        if !(self.tree.start()..self.end()).contains(&index) {
            return None;
        } else if let Ok(Some(Page::Record(record))) = self.pages.read(self.page_of(index))
            && self.leaf(index) == Some(record.leaf())
        {
            self.rotten.remove(&index);
            return Some(*record);
        }
        self.note_rot(index);
        None
    }

    fn note_rot(&mut self, index: u64) {
        if self.rotten.insert(index) {
            tracing::warn!(book = self.name, index, "a record has rotted, or cannot be read for now");
        }
    }

    fn page_of(&self, index: u64) -> usize {
        (index - self.tree.start()) as usize + usize::from(self.tree.start() > 0)
    }

    /// Has the next reads go to the disk.
    pub fn drop_cache(&self) {
        self.pages.drop_cache();
    }

    /// Reads back the next few records, round and round, and mends the base. Says whether it has come to the end.
    pub fn scrub(&mut self, records: u64) -> Result<bool> {
        let (start, end) = (self.tree.start(), self.end());
        let first = if (start..end).contains(&self.scrubbed) { self.scrubbed } else { start };
        if first == start {
            self.pages.drop_cache();
        }
        self.scrubbed = end.min(first + records);
        (first..self.scrubbed).for_each(|index| _ = self.read(index));
        let is_damaged = start > 0 && !matches!(self.pages.read::<Page>(0), Ok(Some(_)));
        if let Some(base) = self.tree.accumulator(start).filter(|_| is_damaged) {
            self.pages.rewrite(0, &Page::Base(base))?;
            self.unsynced = true;
        }
        Ok(self.scrubbed == end)
    }

    /// A record that `wanted` has and this book lacks. The next and those that have rotted take turns, since some may be lost
    /// everywhere. If the book contradicts `wanted` it is set aside.
    pub fn next_missing(&mut self, wanted: &Accumulator) -> Result<Option<u64>> {
        if self.tree.accumulator(wanted.count()).is_some_and(|held| held != *wanted) {
            self.set_aside()?;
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
    pub fn prove(&mut self, request: Records) -> Vec<Proved> {
        let (mut proofs, mut bytes) = (Vec::new(), 0);
        for index in (request.from..request.of).take(request.limit as usize) {
            let Some(path) = self.tree.path(index, request.of).filter(|_| bytes < REPLY_BYTES) else { break };
            let Some(record) = self.read(index) else { break };
            let proved = Proved { record, path };
            bytes += borsh::object_length(&proved).unwrap_or(REPLY_BYTES);
            proofs.push(proved);
        }
        proofs
    }

    /// Has the book begin after the records that `base` commits to. A crash or an error meanwhile leaves it as it was.
    pub fn trim(&mut self, base: &Accumulator) -> Result<()> {
        if base.count() == 0 && !self.starts_at_zero {
            self.starts_at_zero = true;
            return self.read_on().inspect_err(|_| self.starts_at_zero = false);
        } else if base.count() <= self.tree.start() {
            return Ok(());
        }
        let page = Page::Base(base.clone());
        if self.pages.count() == 0 && self.pages.was(0, &page)? {
            Frames::open(&self.dir, &self.name)?.append(&page)?;
            return self.reopen();
        } else if base.count() > self.end() && self.pages.has_more() {
            self.set_aside()?;
        }
        self.pages.replace_front(&self.dir, &self.name, self.page_of(base.count().min(self.end())), &page)?;
        self.detached = (base.count()..self.end()).map(|index| self.leaf(index)).collect();
        self.rotten = self.rotten.split_off(&base.count());
        self.tree = Tree::after(base);
        self.unsynced = true;
        self.attach();
        Ok(())
    }

    fn leaves_name(&self) -> String {
        format!("{}.leaves", self.name)
    }

    /// Keeps the leaves of a finished volume in a file of their own, so that what is left of it can be checked whatever is lost.
    pub fn keep_leaves(&self) -> Result<()> {
        match (0..Volumes::RECORDS).map(|index| self.tree.leaf(index)).collect::<Option<Vec<_>>>() {
            Some(leaves) if self.kept_leaves().ok().flatten().as_ref() != Some(&leaves) => {
                Frames::replace(&self.dir, &self.leaves_name(), &[leaves]).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// What that file has. It shows that this copy was whole once.
    pub fn kept_leaves(&self) -> Result<Option<Vec<Digest>>> {
        let name = self.leaves_name();
        Ok(if self.dir.has(&name)? { Frames::open(&self.dir, &name)?.read_on()?.pop() } else { None })
    }

    /// Writes the book again from its open file, which may be the last copy, if that was deleted or replaced. Says whether it was.
    pub fn keep_name(&mut self) -> Result<bool> {
        if self.pages.is_named(&self.dir, &self.name)? {
            return Ok(false);
        }
        tracing::warn!(book = self.name, "a book was deleted or replaced, and is written again");
        self.unsynced = true;
        if self.dir.has(&self.name)? {
            self.dir.set_aside(&self.name)?;
        }
        self.pages.restore(&self.dir, &self.name).map(|()| true)
    }

    /// Begins afresh, and leaves the old file for a person to look at.
    fn set_aside(&mut self) -> Result<()> {
        // An earlier try may have got half way.
        if self.dir.has(&self.name)? {
            let aside = self.dir.set_aside(&self.name)?;
            tracing::warn!(aside, "a book does not fit the log, and is set aside");
        }
        self.reopen().map(|()| self.was_set_aside = true)
    }

    /// Begins afresh with other records, and waits for the disk.
    pub fn replace(&mut self, base: &Accumulator, records: &[Record]) -> Result<()> {
        let base = (base.count() > 0).then(|| Page::Base(base.clone()));
        let pages = base.into_iter().chain(records.iter().map(|record| Page::Record(record.clone().into())));
        self.set_aside()?;
        let replaced = Frames::replace(&self.dir, &self.name, &Vec::from_iter(pages));
        // An error may have come after the new file took the old one's place.
        self.reopen().and(replaced.map(drop))
    }

    fn reopen(&mut self) -> Result<()> {
        Self::open(&self.dir, &self.name, self.dropped.clone()).map(|book| *self = book)
    }
}
