//! The histories that this node keeps: their records on disk, and their Merkle trees in memory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Mutex;

use ledgerline_client::wire::Records;
use ledgerline_ledger::{Accumulator, History, Partition, Proved, Record, Tree};
use tokio::sync::watch;

use super::frames::Frames;
use crate::lock;

/// A reply ends with the record that takes it past this.
const REPLY_BYTES: usize = 512 << 10;

struct Book {
    records: Frames,
    tree: Tree,
    unsynced: bool,
}

impl Book {
    fn clear(&mut self) -> io::Result<()> {
        self.tree = Tree::default();
        self.records.clear()
    }

    /// A record that has rotted takes the whole book with it, to be fetched again.
    fn read(&mut self, index: u64) -> io::Result<Option<Record>> {
        let record = (index < self.tree.count()).then(|| self.records.read(index as usize));
        record.transpose().inspect_err(|_| _ = self.clear())
    }
}

pub struct Histories {
    folder: PathBuf,
    books: Mutex<BTreeMap<History, Book>>,
    grown: watch::Sender<()>,
}

impl Histories {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, books: Mutex::default(), grown: watch::Sender::default() }
    }

    /// Wakes when any history grows.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.grown.subscribe()
    }

    /// Adds a verified record if it is the next, and says whether the history now has it.
    pub fn append(&self, history: History, index: u64, record: &Record) -> bool {
        let held = self.with_book(history, |book| {
            if index == book.tree.count() {
                book.records.append(record)?;
                book.tree.push(record.leaf());
                book.unsynced = true;
                self.grown.send_replace(());
            }
            Ok(index < book.tree.count())
        });
        held == Some(true)
    }

    /// Begins a partition's history with the records from before its split, as far as this node has them.
    pub fn inherit(&self, partition: &Partition) {
        let Some(forebear) = partition.forebear().filter(|it| it.partition != partition.id) else { return };
        let (from, to) = (History::Partition(forebear.partition), History::Partition(partition.id));
        let Some(held) = self.with_book(to, |book| Ok(book.tree.count())) else { return };
        (held..forebear.records).all(|index| self.read(from, index).is_some_and(|it| self.append(to, index, &it)));
    }

    /// The first record that `wanted` has and this node lacks. A book that contradicts `wanted` is thrown away.
    pub fn first_missing(&self, history: History, wanted: &Accumulator) -> Option<u64> {
        self.with_book(history, |book| match book.tree.accumulator(wanted.count()) {
            Some(held) if held == *wanted => Ok(None),
            Some(_) => book.clear().map(|()| Some(0)),
            None => Ok(Some(book.tree.count())),
        })?
    }

    pub fn read(&self, history: History, index: u64) -> Option<Record> {
        self.with_book(history, |book| book.read(index))?
    }

    /// As many of the records asked for as this node can prove, and as fit a reply.
    pub fn prove(&self, request: Records) -> Vec<Proved> {
        let proofs = self.with_book(request.history, |book| {
            let (mut proofs, mut bytes) = (Vec::new(), 0);
            for index in (request.from..request.of).take(request.limit as usize) {
                let Some(path) = book.tree.path(index, request.of).filter(|_| bytes < REPLY_BYTES) else { break };
                let Some(record) = book.read(index)? else { break };
                let proved = Proved { record, path };
                bytes += borsh::object_length(&proved)?;
                proofs.push(proved);
            }
            Ok(proofs)
        });
        proofs.unwrap_or_default()
    }

    /// Deletes the open histories that are not among `kept`, or a node would end up with every partition's.
    pub fn keep_only(&self, kept: &[History]) {
        let mut books = lock(&self.books);
        for (history, _) in books.extract_if(.., |history, _| !kept.contains(history)) {
            _ = std::fs::remove_file(self.path(history));
        }
    }

    /// Waits until all that was appended is on disk, without holding up further appends.
    pub fn sync(&self) -> io::Result<()> {
        let unsynced = |(&history, book): (&History, &mut Book)| std::mem::take(&mut book.unsynced).then_some(history);
        let histories: Vec<_> = lock(&self.books).iter_mut().filter_map(unsynced).collect();
        let synced = histories.iter().try_for_each(|&history| File::open(self.path(history))?.sync_data());
        synced.inspect_err(|_| lock(&self.books).values_mut().for_each(|book| book.unsynced = true))
    }

    fn path(&self, history: History) -> PathBuf {
        self.folder.join(format!("history-{history}"))
    }

    fn with_book<T>(&self, history: History, work: impl FnOnce(&mut Book) -> io::Result<T>) -> Option<T> {
        let done = match lock(&self.books).entry(history) {
            Entry::Occupied(book) => work(book.into_mut()),
            Entry::Vacant(place) => self.open(history).and_then(|book| work(place.insert(book))),
        };
        done.inspect_err(|error| tracing::warn!(%history, %error, "cannot use a history on disk")).ok()
    }

    fn open(&self, history: History) -> io::Result<Book> {
        let mut tree = Tree::default();
        let records = Frames::open(&self.path(history), |record: Record| tree.push(record.leaf()))?;
        Ok(Book { records, tree, unsynced: true })
    }
}
