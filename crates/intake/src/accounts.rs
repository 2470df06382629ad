//! A driver's sequence numbers and rows over all of a partition's history.
//!
//! The seat's index has the window's uploads, and the key table's directory the earlier ones. A driver without an upload in the window is
//! unknown until the directory has been read, and never taken for a new one: anybody could then replay its first upload.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::Position;
use ledgerline_seat::{Index, Seat};
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use crate::lock;

/// For how long an account is remembered after it was last wanted.
const LIFE: Duration = Duration::from_secs(600);
/// How many are read at once. Anybody may ask.
const READERS: usize = 8;

/// What a directory has of one driver. That may reach into the window.
#[derive(Clone, Copy, Default)]
struct Archived {
    next_sequence: u64,
    rows: u64,
}

struct Known {
    archived: Archived,
    /// The directory had all the batches below this.
    end: u64,
    /// The position of the state that named it.
    as_of: Position,
    wanted: Instant,
}

pub(super) struct Accounts {
    seat: Arc<Seat>,
    index: watch::Receiver<Index>,
    /// Of the drivers who have offered uploads.
    known: Mutex<HashMap<PublicKey, Known>>,
    readers: Semaphore,
}

impl Accounts {
    pub fn new(seat: Arc<Seat>) -> Self {
        Self { index: seat.index(), seat, known: Mutex::default(), readers: Semaphore::new(READERS) }
    }

    /// The sequence numbers of a driver's uploads in the window, if this member knows them. They end at its next.
    pub fn sequences(&self, driver: &PublicKey) -> Option<Range<u64>> {
        self.sequences_in(&self.index.borrow(), driver)
    }

    fn sequences_in(&self, index: &Index, driver: &PublicKey) -> Option<Range<u64>> {
        index.sequences_of(driver).or_else(|| self.recall(index, driver).map(|it| it.next_sequence..it.next_sequence))
    }

    /// The sequence number that a driver's upload must have in some batch.
    pub fn sequence_at(&self, driver: &PublicKey, batch: u64) -> Option<u64> {
        let index = self.index.borrow();
        let earlier = index.uploads_of(driver).partition_point(|&number| number < batch);
        Some(self.sequences_in(&index, driver).filter(|_| batch >= index.start())?.start + earlier as u64)
    }

    /// As [`Self::sequences`], for anybody's question. It reads the directory if it must, and remembers nothing.
    pub async fn look_up_sequences(&self, driver: &PublicKey) -> Option<Range<u64>> {
        if let Some(known) = self.sequences(driver) {
            return Some(known);
        }
        let Known { archived: Archived { next_sequence, .. }, end, .. } = self.read(driver).await?;
        let index = self.index.borrow();
        index.sequences_of(driver).or((index.start() <= end).then_some(next_sequence..next_sequence))
    }

    /// Waits until a driver has so many uploads.
    pub async fn await_sequence(&self, driver: &PublicKey, uploads: u64) -> Option<()> {
        let mut index = self.index.clone();
        let start = index.borrow_and_update().start();
        if self.look_up_sequences(driver).await?.end < uploads {
            let has_them = |index: &Index| index.sequences_of(driver).is_some_and(|it| it.end >= uploads);
            let index = index.wait_for(|index| has_them(index) || index.start() > start).await.ok()?;
            has_them(&index).then_some(())?;
        }
        Some(())
    }

    /// All the rows of a driver who offers an upload, padding included. Its account is remembered for a while.
    pub async fn look_up_rows(&self, driver: &PublicKey) -> Option<u64> {
        if self.recall(&self.index.borrow(), driver).is_none() {
            let known = self.read(driver).await?;
            lock(&self.known).insert(*driver, known);
        }
        let index = self.index.borrow();
        let archived = self.recall(&index, driver)?;
        Some(archived.rows + index.rows_from(driver, archived.next_sequence) as u64)
    }

    /// Forgets the accounts that nobody wants, and those of a table that has been given up.
    pub fn prune(&self) {
        let state = &self.seat.node.replica().current().state;
        lock(&self.known).retain(|driver, it| it.wanted.elapsed() < LIFE && it.as_of >= state.numbered_since(driver));
    }

    /// `None` unless it is known, and covers all that the index has let go.
    fn recall(&self, index: &Index, driver: &PublicKey) -> Option<Archived> {
        if !index.has_retired() {
            return Some(Archived::default());
        }
        let mut all = lock(&self.known);
        let known = all.get_mut(driver).filter(|known| known.end >= index.start())?;
        known.wanted = Instant::now();
        Some(known.archived)
    }

    async fn read(&self, driver: &PublicKey) -> Option<Known> {
        let (_turn, current) = (self.readers.acquire().await, self.seat.node.replica().current());
        let partition = current.state.partition(self.seat.tenure.partition).ok()?;
        let archived = match partition.standing_table() {
            Some(table) => self.seat.account(table, driver).await?,
            None => Default::default(),
        };
        let archived = Archived { next_sequence: archived.next_sequence, rows: archived.rows };
        let end = partition.standing_table().map_or(partition.unkept().count(), |table| table.end());
        Some(Known { archived, end, as_of: current.state.position(), wanted: Instant::now() })
    }
}
