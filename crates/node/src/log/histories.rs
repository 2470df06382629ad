//! The histories that this node keeps, and for how long.
//!
//! Only a partition's own members keep all of its batches' records. Every node keeps those since its oldest committee was
//! drawn, in case its members were all away and the council is lost. Re-sharings go with their committee at Release. Old volumes of the
//! public history are left to [`super::volumes`].

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use ledgerline_client::wire::Records;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{History, PartitionId, Position, Proved, Record, State, Volumes};
use tokio::sync::watch;
use tokio::time::Instant;

use super::book::Book;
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

    /// Those that every node keeps. They have each record that a committee may have missed.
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
    folder: PathBuf,
    books: Mutex<BTreeMap<Title, Book>>,
    /// What was kept when the folder was last swept.
    swept: Mutex<Vec<Title>>,
    /// When each volume was last found whole on disk, unless it has been fetched again since.
    safe: Mutex<BTreeMap<Title, Instant>>,
    grown: watch::Sender<()>,
}

impl Histories {
    pub fn new(folder: PathBuf) -> Self {
        Self {
            folder,
            books: Mutex::default(),
            swept: Mutex::default(),
            safe: Mutex::default(),
            grown: watch::Sender::default(),
        }
    }

    /// Wakes when any history grows.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.grown.subscribe()
    }

    /// Adds a verified record if it is the next or has rotted, and says whether the book has now got that far.
    pub fn append(&self, title: Title, index: u64, record: &Record) -> bool {
        let held = self.with_book(title, |book| {
            if book.put(index, record)? {
                lock(&self.safe).remove(&title);
                self.grown.send_replace(());
            }
            Ok(index < book.end())
        });
        held == Some(true)
    }

    /// Has a book begin where it should: after what is archived or forgotten, and with what this node has from before a split.
    pub fn prepare(&self, title: Title, state: &State) {
        if let History::Partition(id) = title.history()
            && let Ok(partition) = state.partition(id)
        {
            let base = if title == Title::Latest(id) { partition.archived() } else { &partition.forgotten };
            self.with_book(title, |book| book.trim(base));
        }
        if let Some((source, common)) = title.forebear(state)
            && let Some(end) = self.with_book(title, |book| Ok(book.end()))
        {
            let read = |index| self.with_book(source, |book| Ok(book.read(index)))?;
            (end..common).all(|index| read(index).is_some_and(|record| self.append(title, index, &record)));
        }
    }

    /// A record that the state has and a book lacks, each in its turn.
    pub fn next_missing(&self, title: Title, state: &State) -> Option<u64> {
        let wanted = state.history(title.history()).ok()?;
        self.with_book(title, |book| book.next_missing(wanted))?
    }

    /// As many of some consecutive records as this node has.
    pub fn read(&self, history: History, indices: Range<u64>) -> Vec<Record> {
        indices.map_while(|index| self.with_book(Title::Whole(history), |book| Ok(book.read(index)))?).collect()
    }

    /// Others delete a volume once its keepers have proved its last record. So that is proved only if all of the volume
    /// reads back, and has reached the disk.
    pub fn prove(&self, title: Title, request: Records) -> Vec<Proved> {
        let mut proofs = self.with_book(title, |book| book.prove(request)).unwrap_or_default();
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

    /// Reads some more of a book back, a little at a time, since appends wait meanwhile.
    pub fn scrub_some(&self, title: Title) {
        (0..SCRUB_STEPS).any(|_| self.with_book(title, |book| book.scrub(SCRUB_STEP)) != Some(false));
    }

    /// Reads a finished volume back, and says whether it is all there. What has rotted is fetched again.
    pub fn scrub(&self, volume: Title) -> bool {
        let reads_back = |&index: &u64| self.with_book(volume, |book| Ok(book.read(index))).flatten().is_some();
        (0..Volumes::RECORDS).filter(reads_back).count() as u64 == Volumes::RECORDS
    }

    /// Waits until all that this node has of a history is on disk, and says whether it is.
    pub fn secure(&self, history: History) -> bool {
        let title = Title::Whole(history);
        self.with_book(title, |book| Ok(book.is_sound())) == Some(true) && self.sync_file(title).is_ok()
    }

    /// Waits until a book is on disk, and its name too.
    fn sync_file(&self, title: Title) -> io::Result<()> {
        File::open(self.folder.join(title.file_name()))?.sync_data()?;
        File::open(&self.folder)?.sync_all()
    }

    /// Whether a book is open.
    pub fn has(&self, title: Title) -> bool {
        lock(&self.books).contains_key(&title)
    }

    /// Whether any volume before this one is open.
    pub fn has_volume_before(&self, volume: u64) -> bool {
        lock(&self.books).range(Title::volume(0)..Title::volume(volume)).next().is_some()
    }

    /// The volumes that are on disk, whole or not.
    pub fn volumes(&self) -> Vec<u64> {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        files.filter_map(|file| file.file_name().to_str()?.strip_prefix(VOLUME)?.parse().ok()).collect()
    }

    pub fn remove(&self, title: Title) {
        let mut books = lock(&self.books);
        books.remove(&title);
        _ = fs::remove_file(self.folder.join(title.file_name()));
    }

    /// The book that `heir` was forked from, if it is on disk and the heir's copy of it is not yet all there too.
    fn unsecured_forebear(&self, heir: Title, kept: &[Title], state: &State) -> Option<Title> {
        let (source, common) = heir.forebear(state)?;
        let is_at_stake = !kept.contains(&source) && self.folder.join(source.file_name()).exists();
        let is_copied = || self.with_book(heir, |book| Ok(book.end() >= common && book.is_sound())) == Some(true);
        (is_at_stake && !(is_copied() && self.sync_file(heir).is_ok())).then_some(source)
    }

    /// Drops the records after a position from every book on disk.
    pub fn cut(&self, after: Position) -> io::Result<()> {
        let mut books = lock(&self.books);
        books.clear();
        for file in fs::read_dir(&self.folder)? {
            let file = file?;
            if file.file_name().to_str().is_some_and(|name| name.starts_with(PREFIX) || name.starts_with(VOLUME)) {
                Book::cut(&file.path(), after)?;
            }
        }
        Ok(())
    }

    /// Deletes every other book of a partition, also those from before a restart. One that was forked stays until its
    /// heirs are safe, since the blocks that it came from are gone.
    pub fn keep_only(&self, kept: &[Title], state: &State) {
        let forebears = kept.iter().filter_map(|&heir| self.unsecured_forebear(heir, kept, state));
        let kept = Vec::from_iter(kept.iter().copied().chain(forebears));
        let mut books = lock(&self.books);
        let closed = books.extract_if(.., |title, _| !kept.contains(title) && !title.is_volume()).count();
        if std::mem::replace(&mut *lock(&self.swept), kept.clone()) == kept && closed == 0 {
            return;
        }
        let names = Vec::from_iter(kept.iter().map(|title| title.file_name()));
        for file in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            if file.file_name().into_string().is_ok_and(|name| name.starts_with(PREFIX) && !names.contains(&name)) {
                _ = fs::remove_file(file.path());
            }
        }
    }

    /// Waits until all that was appended is on disk, and the books' names too, without holding up further appends.
    pub fn sync(&self) -> io::Result<()> {
        let unsynced = |(&title, book): (&Title, &mut Book)| std::mem::take(&mut book.unsynced).then_some(title);
        let titles: Vec<_> = lock(&self.books).iter_mut().filter_map(unsynced).collect();
        let synced = titles.iter().try_for_each(|title| match File::open(self.folder.join(title.file_name())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            file => file?.sync_data(),
        });
        let synced =
            synced.and_then(|()| if titles.is_empty() { Ok(()) } else { File::open(&self.folder)?.sync_all() });
        synced.inspect_err(|_| lock(&self.books).values_mut().for_each(|book| book.unsynced = true))
    }

    fn with_book<T>(&self, title: Title, work: impl FnOnce(&mut Book) -> io::Result<T>) -> Option<T> {
        let done = match lock(&self.books).entry(title) {
            Entry::Occupied(book) => work(book.into_mut()),
            Entry::Vacant(place) => {
                Book::open(&self.folder.join(title.file_name())).and_then(|book| work(place.insert(book)))
            }
        };
        done.inspect_err(|error| tracing::warn!(?title, %error, "cannot use a history on disk")).ok()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, symlink};

    use ledgerline_ledger::{Event, JobId, Position};
    use ledgerline_sharing::Digest;

    use super::*;

    /// Whether a node proves the last record of a volume that it has just fetched, after `harm` has come to its file.
    fn vouches_after(harm: impl FnOnce(PathBuf)) -> bool {
        let (folder, title, of) = (tempfile::tempdir().unwrap(), Title::volume(0), Volumes::RECORDS);
        let histories = Histories::new(folder.path().into());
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
        let (histories, mut tree) = (Histories::new(folder.path().into()), ledgerline_ledger::Tree::default());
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
        let mut book = Book::open(&path).unwrap();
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
