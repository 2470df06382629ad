//! The histories that this node keeps, and for how long.
//!
//! Only a partition's own members keep its batches' records, from the boundary on. Every node keeps those since its oldest committee was
//! drawn, as spare copies. Re-sharings go with their committee at Release. Old volumes of the public history are left to
//! [`super::volumes`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ledgerline_committee::PublicKey;
use ledgerline_disk::{Dir, FileError, Result};
use ledgerline_ledger::{Accumulator, History, Partition, PartitionId, Proved, Ranges, Record, State, Volumes};
use ledgerline_messages::wire::Records;
use ledgerline_sharing::Digest;
use tokio::sync::watch;
use tokio::time::Instant;

use super::book::{Book, Dropped, Reprint};
use super::buffered::BufferedBook;
use super::frames::Unknown;
use crate::lock;

/// For how long a volume that has read back is taken to be whole.
const TRUSTED: Duration = Duration::from_secs(10);
/// How many records of a book are scrubbed in one step, and in how many steps at a time.
const SCRUB_STEP: u64 = 128;
const SCRUB_STEPS: usize = 16;

/// Names a book. A member has both, so that it need not give up one to fetch the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Title {
    Whole(History),
    /// What follows a partition's archived records.
    Latest(PartitionId),
}

impl Title {
    /// The books that a node keeps, but for old volumes.
    pub fn kept_by(node: &PublicKey, state: &State) -> Vec<Self> {
        let own = state.partitions().filter(|it| it.custodies().any(|it| it.committee.seat_of(node).is_some()));
        own.map(|partition| Self::Whole(History::Partition(partition.id))).chain(Self::common(state)).collect()
    }

    /// Those that every node keeps.
    pub fn common(state: &State) -> Vec<Self> {
        let mut kept = Vec::from_iter(state.public().recent().map(Self::volume));
        for partition in state.partitions() {
            kept.extend(partition.custodies().map(|it| Self::Whole(History::Custody(partition.id, it.tenure))));
            kept.push(Self::Latest(partition.id));
        }
        kept
    }

    pub fn volume(volume: u64) -> Self {
        Self::Whole(History::Public(volume))
    }

    fn is_volume(self) -> bool {
        matches!(self, Self::Whole(History::Public(_)))
    }

    pub fn history(self) -> History {
        match self {
            Self::Whole(history) => history,
            Self::Latest(id) => History::Partition(id),
        }
    }

    /// Stands for the records before its first.
    pub fn base(self, state: &State) -> Option<Accumulator> {
        match self {
            Self::Latest(id) => Some(state.partition(id).ok()?.archived().clone()),
            Self::Whole(History::Partition(id)) => Some(state.partition(id).ok()?.unkept().clone()),
            Self::Whole(_) => Some(Accumulator::default()),
        }
    }

    /// The book that this one was forked from in a split, and how many records they have in common.
    fn forebear(self, state: &State) -> Option<(Self, u64)> {
        let forebear = |id| state.partition(id).ok()?.forebear().filter(|it| it.partition != id);
        match self {
            Self::Whole(History::Public(_)) => None,
            Self::Latest(id) => forebear(id).map(|it| (Self::Latest(it.partition), it.batches)),
            Self::Whole(History::Partition(id)) => {
                forebear(id).map(|it| (Self::Whole(History::Partition(it.partition)), it.batches))
            }
            Self::Whole(History::Custody(id, tenure)) => {
                let forebear = state.partition(id).ok()?.custody(tenure)?.forebear?;
                Some((Self::Whole(History::Custody(forebear.partition, forebear.tenure)), forebear.resharings))
            }
        }
    }

    /// Whether a file is a book, or goes with one.
    pub(super) fn is_file(name: &str) -> bool {
        name.starts_with(PREFIX) || name.starts_with(VOLUME)
    }

    fn file_name(self) -> String {
        match self {
            Self::Whole(History::Public(volume)) => format!("{VOLUME}{volume}"),
            Self::Whole(history) => format!("{PREFIX}{history}"),
            Self::Latest(_) => format!("{PREFIX}{}-latest", self.history()),
        }
    }
}

const PREFIX: &str = "history-";
const VOLUME: &str = "volume-";

pub struct Histories {
    folder: Dir,
    dropped: Mutex<Dropped>,
    /// Held while a book is synced or deleted. It is taken before `books`.
    syncing: Mutex<()>,
    books: Mutex<BTreeMap<Title, BufferedBook>>,
    /// Whether some book has been synced, and the folder not since.
    names_unsynced: AtomicBool,
    /// Whether the last look for volumes failed.
    is_unlisted: AtomicBool,
    /// A book that this program cannot read.
    unknown: watch::Sender<Option<Title>>,
    /// What was kept when the folder was last swept.
    swept: Mutex<Vec<Title>>,
    /// When each volume was last found whole on disk, unless it has been fetched again since.
    safe: Mutex<BTreeMap<Title, Instant>>,
    grown: watch::Sender<()>,
}

impl Histories {
    pub fn new(folder: Dir) -> Self {
        Self {
            folder,
            dropped: Mutex::default(),
            syncing: Mutex::default(),
            books: Mutex::default(),
            names_unsynced: false.into(),
            is_unlisted: false.into(),
            unknown: watch::Sender::default(),
            swept: Mutex::default(),
            safe: Mutex::default(),
            grown: watch::Sender::default(),
        }
    }

    /// Wakes when any history grows.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.grown.subscribe()
    }

    /// Returns once a book has turned out to be sound, and beyond this program.
    pub async fn meet_unknown(&self) -> FileError {
        let title = self.unknown.subscribe().wait_for(Option::is_some).await.ok().and_then(|title| *title);
        Unknown::at(&self.folder.path().join(title.expect("this holds the sender").file_name()))
    }

    /// Adds a verified record, and says whether it can now be read. If not, it is written later, and until then [`Self::sync`] fails.
    pub fn append(&self, title: Title, index: u64, record: &Record) -> bool {
        let put = self.with_buffered(title, |buffered| {
            buffered.put(index, record)?;
            let is_held = buffered.open().map(|book| index < book.end() && !book.rotten().contains(&index))?;
            Ok((is_held, buffered.is_due()))
        });
        lock(&self.safe).remove(&title);
        put.is_ok_and(|(is_held, is_due)| is_held && (!is_due || self.sync_file(title).is_ok()))
    }

    /// Adds verified records, as far as the disk takes them.
    pub fn fill(&self, history: History, records: &BTreeMap<u64, Record>) {
        records.iter().all(|(&index, record)| self.append(Title::Whole(history), index, record));
    }

    /// Whether a book once had a record that it lacks now.
    pub fn has_lost(&self, title: Title, index: u64) -> bool {
        self.has(title) && self.with_book(title, |book| Ok(book.has_lost(index))) == Some(true)
    }

    /// Such a record, if what is left of it is enough.
    pub fn recover(&self, title: Title, index: u64) -> Option<Record> {
        self.with_book(title, |book| book.recover(index))?
    }

    /// Whether what is left of such a record shows that it was this one.
    pub fn recognises(&self, title: Title, index: u64, record: &Record) -> bool {
        self.with_book(title, |book| book.recognises(index, record)) == Some(true)
    }

    /// One record, whether or not it can be proved, and also if it lies beyond a gap.
    pub fn record(&self, title: Title, index: u64) -> Option<Record> {
        let beyond_gap = || self.with_buffered(title, |book| book.beyond_gap(index)).ok()?;
        self.with_book(title, |book| Ok(book.read(index)))?.or_else(beyond_gap)
    }

    /// Has a book begin where it should: after what it need not keep, and with what this node has from before a split.
    pub fn prepare(&self, title: Title, state: &State) {
        // Retired batches' records last as long as their shares, which a decree could put back in use. They are not worth a search.
        let is_early = matches!(title, Title::Whole(History::Partition(id)) if state.partition(id).is_ok_and(Partition::has_retired_shares));
        let trim = |book: &mut Book, base: Accumulator| match is_early && book.has_all_before(base.count()) {
            true => Ok(()),
            false => book.trim(&base),
        };
        // A decree that did without the committee may have dropped a retirement, and the Release after it. A lost key table undoes one too.
        if let Title::Whole(History::Partition(id)) = title
            && (state.seeks_heirs() || state.partition(id).is_ok_and(|it| it.reinstatements() > 0))
        {
            title.base(state).and_then(|base| self.with_book(title, |book| book.reach_back(base.count())));
        }
        title.base(state).and_then(|base| self.with_book(title, |book| trim(book, base)));
        if let Some((source, common)) = title.forebear(state)
            && let Some(half) = title.history().partition().and_then(|id| state.partition(id).ok())
            // Either history may have been amended since the split, and what has failed to fit once would do so again.
            && let Some(Some(end)) = self.with_book(title, |book| Ok((!book.was_set_aside).then(|| book.end())))
        {
            let read = |index| self.record(source, index).filter(|record| !record.omits_some_of(half.range));
            (end..common).all(|index| read(index).is_some_and(|record| self.append(title, index, &record)));
        }
    }

    /// Adds those of the records in a state that a book lacks.
    pub fn copy_unconfirmed(&self, title: Title, state: &State) {
        for (index, record) in state.unconfirmed(title.history()) {
            if self.with_buffered(title, |book| book.lacks(index)).unwrap_or(false) {
                self.append(title, index, record);
            }
        }
    }

    /// The records that a state counts, and that are absent or damaged here. `None` if the disk will not say.
    pub fn gaps(&self, history: History, state: &State) -> Option<Ranges> {
        let (title, count) = (Title::Whole(history), state.history(history).ok()?.count());
        self.prepare(title, state);
        self.copy_unconfirmed(title, state);
        self.with_buffered(title, |book| book.gaps(count)).ok()
    }

    /// Whether each of some gaps begins at damage, and not merely at the end of what was fetched.
    pub fn are_damaged(&self, history: History, gaps: &Ranges) -> bool {
        gaps.as_slice().iter().all(|gap| self.has_lost(Title::Whole(history), gap.start))
    }

    /// Puts other records in the place of a book's, and says whether the disk took them.
    pub fn replace(&self, history: History, base: &Accumulator, records: &[Record]) -> bool {
        let title = Title::Whole(history);
        let is_replaced = self.with_book(title, |book| book.replace(base, records)).is_some();
        lock(&self.safe).remove(&title);
        self.grown.send_replace(());
        is_replaced
    }

    /// The books that are in use, and cannot be opened now.
    pub fn unreadable(&self) -> Vec<Title> {
        let mut titles = Vec::from_iter(lock(&self.books).keys().copied());
        let open = |title| self.with_buffered(title, |book| book.open().map(drop));
        titles.retain(|&title| open(title).is_err_and(|error| !Unknown::is_cause_of(&error)));
        titles
    }

    pub fn begin_reprint(&self, title: Title, base: &Accumulator) -> Result<Reprint> {
        Reprint::begin(&self.folder, &title.file_name(), base)
    }

    /// The reprint must have all that the book's files can have had.
    pub fn install(&self, title: Title, reprint: Reprint) -> Result<()> {
        let _syncing = lock(&self.syncing);
        self.with_buffered(title, |book| book.install(reprint))
    }

    /// A record that the state has and a book lacks, each in its turn.
    pub fn next_missing(&self, title: Title, state: &State) -> Option<u64> {
        let wanted = state.history(title.history()).ok()?;
        self.with_book(title, |book| book.next_missing(wanted))?
    }

    /// What commits to the first so many records of a history as a state has it.
    pub fn accumulator(&self, history: History, state: &State, count: u64) -> Option<Accumulator> {
        let whole = state.history(history).ok()?;
        self.with_book(Title::Whole(history), |book| Ok(book.accumulator(whole, count)))?
    }

    /// As many of some consecutive records as this node has.
    pub fn read(&self, history: History, indices: Range<u64>) -> Vec<Record> {
        indices.map_while(|index| self.record(Title::Whole(history), index)).collect()
    }

    /// Others delete a volume once its keepers have proved its last record. So that is proved only if all of the volume
    /// reads back, and has reached the disk.
    pub fn prove(&self, title: Title, request: Records) -> Vec<Proved> {
        let mut proofs = self.with_book(title, |book| Ok(book.prove(request))).unwrap_or_default();
        let ends_volume = title.is_volume() && request.from.saturating_add(proofs.len() as u64) == Volumes::RECORDS;
        if ends_volume && !proofs.is_empty() && !self.is_safe(title) {
            proofs.pop();
        }
        proofs
    }

    /// Whether a finished volume has just been read back and synced. Anybody may ask, so that is not done each time.
    fn is_safe(&self, volume: Title) -> bool {
        let is_known = || lock(&self.safe).get(&volume).is_some_and(|checked| checked.elapsed() < TRUSTED);
        if !is_known() && self.scrub(volume) && self.sync_file(volume).is_ok() {
            lock(&self.safe).insert(volume, Instant::now());
        }
        is_known()
    }

    /// Writes the books again that were deleted or replaced.
    pub fn keep_files(&self) -> Result<()> {
        let mut titles = Vec::new();
        {
            let (_syncing, mut books) = (lock(&self.syncing), lock(&self.books));
            for (&title, book) in books.iter_mut() {
                // After an error, the sync tries again and reports it.
                titles.extend(book.keep_files().unwrap_or(true).then_some(title));
            }
        }
        self.sync_where(|title, _| titles.contains(&title))
    }

    /// Reads some more of a book back, a little at a time, since appends wait meanwhile.
    pub fn scrub_some(&self, title: Title) {
        (0..SCRUB_STEPS).any(|_| self.with_book(title, |book| book.scrub(SCRUB_STEP)) != Some(false));
        title.is_volume().then(|| self.with_book(title, |book| book.keep_leaves()));
    }

    /// The leaves of a volume that this node has had whole.
    pub fn kept_leaves(&self, volume: Title) -> Option<Vec<Digest>> {
        self.with_book(volume, |book| book.kept_leaves())?
    }

    /// Reads a finished volume back, and says whether it is all there. What has rotted is fetched again.
    pub fn scrub(&self, volume: Title) -> bool {
        _ = self.with_buffered(volume, |book| book.open().inspect(|book| book.drop_cache())?.keep_leaves());
        let reads_back = |&index: &u64| self.record(volume, index).is_some();
        (0..Volumes::RECORDS).filter(reads_back).count() as u64 == Volumes::RECORDS
    }

    /// Waits until all that this node has of a history is on disk, and says whether it is.
    pub(super) fn secure(&self, history: History) -> bool {
        let title = Title::Whole(history);
        self.with_book(title, |book| Ok(book.rotten().is_empty())) == Some(true) && self.sync_file(title).is_ok()
    }

    /// The same for all that a state counts.
    pub fn secure_all(&self, history: History, state: &State) -> bool {
        let end = self.with_book(Title::Whole(history), |book| Ok(book.end()));
        state.history(history).is_ok_and(|all| end >= Some(all.count())) && self.secure(history)
    }

    /// Waits until a book is on disk, and its name too.
    fn sync_file(&self, title: Title) -> Result<()> {
        self.sync_where(|other, _| other == title)
    }

    /// Whether a book is open.
    pub fn has(&self, title: Title) -> bool {
        lock(&self.books).contains_key(&title)
    }

    /// Whether it may have any volume before this one.
    pub fn has_volume_before(&self, volume: u64) -> bool {
        self.is_unlisted.load(Ordering::SeqCst)
            || lock(&self.books).range(Title::volume(0)..Title::volume(volume)).next().is_some()
    }

    /// The volumes that are on disk, whole or not.
    pub fn volumes(&self) -> Result<Vec<u64>> {
        let names = self.names();
        self.is_unlisted.store(names.is_err(), Ordering::SeqCst);
        Ok(names?.iter().filter_map(|name| name.strip_prefix(VOLUME)?.parse().ok()).collect())
    }

    fn names(&self) -> Result<Vec<String>> {
        Ok(self.folder.list()?.into_iter().map(|entry| entry.name).collect())
    }

    /// Whether a book is known to hold nothing.
    pub fn is_empty(&self, title: Title) -> bool {
        self.with_book(title, |book| Ok(book.end() == 0 && !book.has_lost(0))) == Some(true)
    }

    pub fn remove(&self, title: Title) -> Result<()> {
        let (_syncing, mut books) = (lock(&self.syncing), lock(&self.books));
        books.remove(&title);
        self.remove_files(|book| book == title.file_name())
    }

    /// Deletes the books that have some names, with the files that go with them.
    fn remove_files(&self, is_spare: impl Fn(&str) -> bool) -> Result<()> {
        let mut spare = self.names()?.into_iter().filter(|name| name.split('.').next().is_some_and(&is_spare));
        spare.try_for_each(|name| self.folder.remove(name))
    }

    /// The book that `heir` was forked from, if it may be on disk and the heir's copy of it is not yet all there too.
    fn unsecured_forebear(&self, heir: Title, kept: &[Title], state: &State) -> Option<Title> {
        let (source, common) = heir.forebear(state)?;
        let is_at_stake = !kept.contains(&source) && self.folder.has(source.file_name()).unwrap_or(true);
        let is_copied =
            || self.with_book(heir, |book| Ok(book.end() >= common && book.rotten().is_empty())) == Some(true);
        (is_at_stake && !(is_copied() && self.sync_file(heir).is_ok())).then_some(source)
    }

    /// Has each book lose the records at some positions, as soon as it comes upon them.
    pub fn drop_positions(&self, dropped: Dropped) {
        let mut books = lock(&self.books);
        books.values_mut().for_each(|book| book.drop_positions(dropped.clone()));
        *lock(&self.dropped) = dropped;
    }

    /// Has every book on disk lose them now. No book may be in use.
    pub fn cut(&self, dropped: &Dropped) -> Result<()> {
        let is_book = |name: &String| Title::is_file(name) && !name.contains('.');
        self.drop_positions(dropped.clone());
        for name in self.names()?.into_iter().filter(is_book) {
            BufferedBook::new(self.folder.clone(), name, dropped.clone()).begin_sync()?.run()?;
        }
        Ok(())
    }

    /// Deletes every other book of a partition, also those from before a restart. One that was forked stays until its
    /// heirs are safe, since the blocks that it came from are gone.
    pub fn keep_only(&self, kept: &[Title], state: &State) {
        let forebears = kept.iter().filter_map(|&heir| self.unsecured_forebear(heir, kept, state));
        let kept = Vec::from_iter(kept.iter().copied().chain(forebears));
        let is_spare = |title: &Title| !kept.contains(title) && !title.is_volume();
        if !lock(&self.books).keys().any(is_spare) && *lock(&self.swept) == kept {
            return;
        }
        let (_syncing, mut books) = (lock(&self.syncing), lock(&self.books));
        books.retain(|title, _| !is_spare(title));
        let names = Vec::from_iter(kept.iter().map(|title| title.file_name()));
        let swept = self.remove_files(|book| book.starts_with(PREFIX) && !names.iter().any(|name| name == book));
        *lock(&self.swept) = if swept.is_ok() { kept } else { Vec::new() };
    }

    /// Waits until all that was appended is on disk, and the books' names too, without holding up further appends.
    pub fn sync(&self) -> Result<()> {
        self.sync_where(|_, book| book.is_dirty())
    }

    /// A book that fails keeps no other from the disk.
    fn sync_where(&self, is_wanted: impl Fn(Title, &BufferedBook) -> bool) -> Result<()> {
        let _syncing = lock(&self.syncing);
        let titles = Vec::from_iter(lock(&self.books).iter().filter(|it| is_wanted(*it.0, it.1)).map(|it| *it.0));
        self.names_unsynced.fetch_or(!titles.is_empty(), Ordering::SeqCst);
        let sync = |title| {
            let syncing = self.with_buffered(title, BufferedBook::begin_sync)?;
            let outcome = syncing.run();
            self.with_buffered(title, |book| book.end_sync(syncing, outcome))
        };
        let outcomes = Vec::from_iter(titles.into_iter().map(sync));
        if self.names_unsynced.load(Ordering::SeqCst) {
            self.folder.sync()?;
            self.names_unsynced.store(false, Ordering::SeqCst);
        }
        outcomes.into_iter().collect()
    }

    fn with_book<T>(&self, title: Title, work: impl FnOnce(&mut Book) -> Result<T>) -> Option<T> {
        let work = |buffered: &mut BufferedBook| {
            buffered.open()?;
            // A book that cannot be written can still be read, and its next sync reports this.
            let flushed = buffered.flush();
            flushed.or_else(|error| if Unknown::is_cause_of(&error) { Err(error) } else { Ok(()) })?;
            work(buffered.open()?)
        };
        self.with_buffered(title, work).ok()
    }

    fn with_buffered<T>(&self, title: Title, work: impl FnOnce(&mut BufferedBook) -> Result<T>) -> Result<T> {
        let mut books = lock(&self.books);
        let new = || BufferedBook::new(self.folder.clone(), title.file_name(), lock(&self.dropped).clone());
        let book = books.entry(title).or_insert_with(new);
        let readable = book.readable();
        let done = work(book);
        if book.readable() > readable {
            self.grown.send_replace(());
        }
        if done.as_ref().is_err_and(Unknown::is_cause_of) {
            self.unknown.send_replace(Some(title));
        }
        done.inspect_err(|error| tracing::warn!(?title, %error, "cannot use a history on disk"))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::{FileExt, symlink};
    use std::path::PathBuf;

    use ledgerline_ledger::{Event, JobId, Position};

    use super::*;

    /// Whether a node proves the last record of a volume that it has just fetched, after `harm` has come to its file.
    fn vouches_after(harm: impl FnOnce(PathBuf)) -> bool {
        let (folder, title, of) = (tempfile::tempdir().unwrap(), Title::volume(0), Volumes::RECORDS);
        let histories = Histories::new(Dir::open(folder.path()).unwrap());
        for index in 0..of {
            let event = Event::Cancelled { job: JobId(Digest::default()), version: None, opened: Vec::new() };
            assert!(histories.append(title, index, &Record { position: Position(index), time_ms: 0, event }));
        }
        harm(folder.path().join(title.file_name()));
        !histories.prove(title, Records { history: title.history(), from: of - 1, limit: 1, of }).is_empty()
    }

    #[test]
    fn rot_anywhere_in_a_book_costs_one_record_at_most_and_is_mended_in_place() {
        let (folder, title) = (tempfile::tempdir().unwrap(), Title::Whole(History::Partition(PartitionId(0))));
        let event = Event::Cancelled { job: JobId(Digest::default()), version: None, opened: Vec::new() };
        let record = |index| Record { position: Position(index), time_ms: 0, event: event.clone() };
        let (histories, mut tree) =
            (Histories::new(Dir::open(folder.path()).unwrap()), ledgerline_ledger::Tree::default());
        for index in 0..5 {
            histories.append(title, index, &record(index));
            tree.push(record(index).leaf());
        }
        histories.with_book(title, |book| book.trim(&tree.accumulator(2).unwrap())).unwrap();
        let (path, wanted) = (folder.path().join(title.file_name()), tree.accumulator(5).unwrap());
        let whole = fs::read(&path).unwrap();
        for (at, byte) in whole.iter().enumerate() {
            File::options().write(true).open(&path).unwrap().write_all_at(&[!byte], at as u64).unwrap();
            histories.scrub_some(title);
            if let Some(index) = histories.with_book(title, |book| book.next_missing(&wanted)).unwrap() {
                let prove = |from| histories.prove(title, Records { history: title.history(), from, limit: 1, of: 5 });
                assert!((2..5).all(|other| prove(other).is_empty() == (other == index)));
                assert!(!histories.secure(title.history()));
                histories.append(title, index, &record(9));
                histories.append(title, index, &record(index));
            }
            assert!(fs::read(&path).unwrap() == whole, "byte {at}");
        }
    }

    #[test]
    fn every_record_that_a_book_lacks_has_its_turn() {
        let (folder, mut tree) = (tempfile::tempdir().unwrap(), ledgerline_ledger::Tree::default());
        let event = Event::Cancelled { job: JobId(Digest::default()), version: None, opened: Vec::new() };
        let records = [0, 1, 2, 3].map(|index| Record { position: Position(index), time_ms: 0, event: event.clone() });
        records.iter().for_each(|record| tree.push(record.leaf()));
        let path = folder.path().join("book");
        let mut book = Book::open(&Dir::open(folder.path()).unwrap(), "book", Dropped::default()).unwrap();
        (0..3).for_each(|index| assert!(book.put(index, &records[index as usize]).unwrap()));
        let mut bytes = fs::read(&path).unwrap();
        [0, bytes.len() - 1].into_iter().for_each(|at| bytes[at] ^= 1);
        fs::write(&path, bytes).unwrap();
        book.scrub(3).unwrap();
        let turns = [(); 6].map(|()| book.next_missing(&tree.accumulator(4).unwrap()).unwrap());
        assert_eq!(turns, [0, 2, 3, 0, 2, 3].map(Some));
    }

    #[test]
    fn the_end_of_a_volume_is_proved_only_if_the_disk_has_synced_it() {
        assert!(vouches_after(drop));
        // The open file can still be read, but what its name leads to cannot be synced.
        assert!(!vouches_after(|path| fs::remove_file(&path).and_then(|()| symlink("/dev/null", path)).unwrap()));
    }

    #[test]
    fn the_end_of_a_volume_is_proved_only_if_none_of_it_has_rotted() {
        assert!(!vouches_after(|path| File::options()
            .write(true)
            .open(path)
            .unwrap()
            .write_all_at(b"rot", 99)
            .unwrap()));
    }
}
