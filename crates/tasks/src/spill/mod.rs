//! Where results are put by until a later task takes them: in memory while the node has room, and beyond that on disk.
//!
//! Any coordinator can have every task of a job done again, and nothing tells a liar's result from one that a fellow needs. So a
//! member may have to keep many times what was planned. What is [spilt](Spilt) to disk still ends with the process.

mod spilt;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use ledgerline_committee::budget::{Share, Use};
use ledgerline_committee::{Grant, Scheduler};
use ledgerline_disk::{File, Result};
use ledgerline_engine::Summed;
use ledgerline_sharing::Shares;

pub use self::spilt::Spilt;
use crate::lock;
use ledgerline_node_core::Node;

/// One for all of a node's jobs, for all its uploads, or for all its repair sessions.
pub struct SpillStore {
    scheduler: Scheduler,
    purpose: Use,
    /// How much of that use's room it leaves alone.
    unused: u64,
    on_disk: AtomicU64,
    new_file: Box<dyn Fn() -> Result<File> + Send + Sync>,
    free_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    /// While anything is in it.
    file: Mutex<Weak<Spill>>,
}

struct Spill {
    file: File,
    end: AtomicU64,
}

/// A result that is nothing but vectors of shares.
pub trait Stow: Sized {
    /// The vectors, and a number that tells which is which.
    fn vectors(&self) -> (usize, Vec<&Shares>);
    /// The reverse of [`vectors`](Self::vectors).
    fn from_vectors(shape: usize, vectors: Vec<Shares>) -> Self;
}

impl Stow for Shares {
    fn vectors(&self) -> (usize, Vec<&Shares>) {
        (0, vec![self])
    }

    fn from_vectors(_: usize, mut vectors: Vec<Shares>) -> Self {
        vectors.swap_remove(0)
    }
}

impl Stow for Summed {
    fn vectors(&self) -> (usize, Vec<&Shares>) {
        self.vectors()
    }

    fn from_vectors(shape: usize, vectors: Vec<Shares>) -> Self {
        Self::from_vectors(shape, vectors)
    }
}

/// Its room is free again once it is dropped.
pub struct Stowed<T> {
    spill_store: Arc<SpillStore>,
    bytes: u64,
    whereabouts: Whereabouts<T>,
}

enum Whereabouts<T> {
    Memory(Arc<T>, #[expect(dead_code, reason = "it is only held")] Grant),
    Disk(Box<Written>),
}

struct Written {
    spill: Arc<Spill>,
    spilt: Spilt,
    shape: usize,
}

impl SpillStore {
    /// One that shares a node's memory for some use, and spills into its data folder.
    pub fn at(node: &Arc<Node>, purpose: Use) -> Arc<Self> {
        Self::with_room(node, purpose, node.tap.room(purpose.share().room as u64))
    }

    /// One that keeps in memory only what the disk does not take.
    pub fn on_disk(node: &Arc<Node>, purpose: Use) -> Arc<Self> {
        Self::with_room(node, purpose, 0)
    }

    fn with_room(node: &Arc<Node>, purpose: Use, room: u64) -> Arc<Self> {
        let (owner, folder) = (node.clone(), node.folder().clone());
        let new_file = move || folder.data_dir()?.nameless_file();
        Self::new(node.scheduler.clone(), purpose, room, new_file, move || owner.free_bytes().unwrap_or(0))
    }

    fn new(
        scheduler: Scheduler,
        purpose: Use,
        room: u64,
        new_file: impl Fn() -> Result<File> + Send + Sync + 'static,
        free_bytes: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Arc<Self> {
        let ((on_disk, file), unused) = (Default::default(), (purpose.share().room as u64).saturating_sub(room));
        Arc::new(Self {
            scheduler,
            purpose,
            unused,
            on_disk,
            new_file: Box::new(new_file),
            free_bytes: Box::new(free_bytes),
            file,
        })
    }

    /// Whether the disk has left more in memory than the budget can make way for. A smaller room has a ceiling in proportion.
    pub fn overflows(&self) -> bool {
        let Share { room, ceiling, .. } = self.purpose.share();
        self.scheduler.held(self.purpose) as u64 > ceiling as u64 * (room as u64 - self.unused) / room as u64
    }

    /// It may block. What the disk does not take stays in memory all the same, so somebody must see whether it [overflows](Self::overflows).
    pub fn stow<T: Stow>(self: &Arc<Self>, result: T) -> Stowed<T> {
        self.place(result).0
    }

    /// The same, unless neither the memory nor the disk has room.
    pub fn try_stow<T: Stow>(self: &Arc<Self>, result: T) -> Option<Stowed<T>> {
        let (stowed, has_room) = self.place(result);
        has_room.then_some(stowed)
    }

    fn place<T: Stow>(self: &Arc<Self>, result: T) -> (Stowed<T>, bool) {
        let bytes = result.vectors().1.iter().map(|vector| size_of_val(&vector[..]) as u64).sum();
        let is_full = self.unused + bytes > self.scheduler.spare(self.purpose) as u64;
        // Half of what is free is left for trips.
        let written = (is_full && 2 * (self.on_disk.load(Relaxed) + bytes) <= (self.free_bytes)())
            .then(|| self.write(&result, bytes).inspect_err(|error| tracing::warn!(%error, "cannot put sums on disk")));
        let has_room = !is_full || matches!(written, Some(Ok(_)));
        let whereabouts = match written {
            Some(Ok(written)) => {
                self.on_disk.fetch_add(bytes, Relaxed);
                Whereabouts::Disk(written.into())
            }
            _ => Whereabouts::Memory(result.into(), self.scheduler.charge(self.purpose, bytes as usize)),
        };
        (Stowed { spill_store: self.clone(), bytes, whereabouts }, has_room)
    }

    fn write(&self, result: &impl Stow, bytes: u64) -> Result<Written> {
        let ((shape, vectors), spill) = (result.vectors(), self.spill()?);
        let start = spill.end.fetch_add(bytes.next_multiple_of(BLOCK), Relaxed);
        Ok(Written { spilt: Spilt::write(&spill.file, start, &vectors)?, spill, shape })
    }

    fn spill(&self) -> Result<Arc<Spill>> {
        let mut known = lock(&self.file);
        if let Some(spill) = known.upgrade() {
            return Ok(spill);
        }
        tracing::info!(purpose = ?self.purpose, "sums go to disk");
        let spill = Arc::new(Spill { file: (self.new_file)()?, end: AtomicU64::default() });
        *known = Arc::downgrade(&spill);
        Ok(spill)
    }
}

/// A disk takes back only whole blocks.
const BLOCK: u64 = 4096;

impl<T: Stow> Stowed<T> {
    /// Whether it takes no memory.
    pub fn is_on_disk(&self) -> bool {
        self.bytes == 0 || matches!(self.whereabouts, Whereabouts::Disk(_))
    }

    /// It may block. `None` if the disk has lost it.
    pub fn fetch(&self) -> Option<Arc<T>> {
        let written = match &self.whereabouts {
            Whereabouts::Memory(result, _) => return Some(result.clone()),
            Whereabouts::Disk(written) => written,
        };
        let Some(vectors) = written.spilt.read(&written.spill.file) else {
            tracing::warn!("the disk has lost some sums");
            return None;
        };
        Some(T::from_vectors(written.shape, vectors).into())
    }
}

impl<T> Drop for Stowed<T> {
    fn drop(&mut self) {
        if let Whereabouts::Disk(written) = &self.whereabouts {
            written.spill.file.punch_hole(written.spilt.start, self.bytes.next_multiple_of(BLOCK));
            self.spill_store.on_disk.fetch_sub(self.bytes, Relaxed);
        }
    }
}

fn scratch_file() -> Result<File> {
    ledgerline_disk::Dir::open(&std::env::temp_dir())?.nameless_file()
}

/// For tests, which have no node.
impl SpillStore {
    /// With so much room in memory, and plenty on disk.
    pub fn of(room: u64) -> Arc<Self> {
        Self::new(Scheduler::default(), Use::Results, room, scratch_file, || u64::MAX)
    }

    /// How many bytes it has in memory.
    pub fn in_memory(&self) -> u64 {
        (self.purpose.share().room - self.scheduler.spare(self.purpose)) as u64
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::{Prg, Seed};

    use super::*;

    fn shares(seed: u8, len: usize) -> Shares {
        Prg::new(&Seed([seed; 32])).elements(len).into()
    }

    fn file(spill_store: &SpillStore) -> Arc<Spill> {
        lock(&spill_store.file).upgrade().unwrap()
    }

    #[test]
    fn every_result_comes_back_as_it_was_whichever_others_are_dropped() {
        let spill_store = SpillStore::of(10_000);
        let vectors = |at: usize| Vec::from_iter((0..2 + at % 5).map(|nth| shares((at + nth) as u8, at * nth * 7)));
        let mut all =
            Vec::from_iter((0..60).map(|at| (at, spill_store.stow(Summed::from_vectors(at % 5 / 2, vectors(at))))));
        all.retain(|(at, _)| at % 3 != 0);
        assert!(spill_store.in_memory() <= 10_000);
        for (at, stowed) in &all {
            let (summed, expected) = (stowed.fetch().unwrap(), vectors(*at));
            let (shape, found) = summed.vectors();
            assert!(shape == at % 5 / 2 && found.iter().map(|it| &it[..]).eq(expected.iter().map(|it| &it[..])));
        }
        drop(all);
        assert_eq!(
            (spill_store.in_memory(), spill_store.on_disk.load(Relaxed), lock(&spill_store.file).strong_count()),
            (0, 0, 0)
        );
    }

    #[test]
    fn the_disk_sees_no_share_and_cannot_change_one() {
        let spill_store = SpillStore::of(0);
        let [one, other] = [(); 2].map(|()| spill_store.stow(Shares::zeros(512)));
        let mut seen = [0; 2 * BLOCK as usize];
        assert!(file(&spill_store).file.read_at(0, &mut seen).unwrap());
        assert_eq!(std::collections::BTreeSet::from_iter(seen.chunks(8)).len(), 1024);
        file(&spill_store).file.write_at(8, &[seen[8] ^ 1]).unwrap();
        assert!(one.fetch().is_none() && other.fetch().is_some());
    }

    #[test]
    fn beside_a_full_disk_it_overflows_only_beyond_its_ceiling_and_until_that_is_dropped() {
        for purpose in [Use::Results, Use::Uploads] {
            let (scheduler, Share { room, ceiling, .. }) = (Scheduler::default(), purpose.share());
            let spill_store = SpillStore::new(scheduler.clone(), purpose, room as u64, scratch_file, || 0);
            let _within = (scheduler.charge(purpose, ceiling - 8), spill_store.stow(shares(1, 1)));
            assert!(!spill_store.overflows());
            let beyond = spill_store.stow(shares(2, 1));
            assert!(spill_store.overflows());
            drop(beyond);
            assert!(!spill_store.overflows());
        }
    }

    #[test]
    fn half_of_the_free_disk_is_left_and_nothing_is_lost_for_that() {
        let spill_store = SpillStore::new(Scheduler::default(), Use::Results, 0, scratch_file, || 16_000);
        let all = [1, 2, 3].map(|seed| spill_store.stow(shares(seed, 500)));
        assert_eq!((spill_store.on_disk.load(Relaxed), spill_store.in_memory()), (8000, 4000));
        assert!(all.iter().zip(1..).all(|(stowed, seed)| stowed.fetch().unwrap()[..] == shares(seed, 500)[..]));
    }
}
