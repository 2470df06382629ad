//! A folder in memory that keeps only the promises that POSIX makes.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};

use ledgerline_sharing::Prg;

use crate::disk::{Disk, DiskFile};
use crate::{Error, Store, lock};

#[derive(Clone, Default)]
pub struct FaultyDisk(Arc<Mutex<State>>);

type Names = BTreeMap<String, usize>;
/// The name that a change removed, and the one that it added.
type Change = (Option<String>, Option<(String, usize)>);

#[derive(Default)]
struct State {
    files: Vec<Contents>,
    names: Names,
    synced_names: Names,
    unsynced: Vec<Change>,
    fault: Option<(usize, Fault)>,
    /// How many bytes the files may have, and whom to tell of a write that does not fit.
    room: Option<(usize, Sender<()>)>,
    /// Runs once, when a file is next synced.
    interruption: Option<Box<dyn FnOnce() + Send>>,
}

#[derive(Clone, Default)]
struct Contents {
    now: Vec<u8>,
    synced: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    /// Nothing changes any more, as when the process has died.
    Halt,
    /// Everything fails except deleting.
    Full,
}

impl State {
    fn used(&self) -> usize {
        self.names.values().map(|&file| self.files[file].now.len()).sum()
    }

    fn step(&mut self, needs_room: bool) -> io::Result<()> {
        match &mut self.fault {
            Some((0, Fault::Halt)) => return Err(ErrorKind::BrokenPipe.into()),
            Some((0, Fault::Full)) if needs_room => return Err(ErrorKind::StorageFull.into()),
            Some((steps, _)) => *steps = steps.saturating_sub(1),
            None => {}
        }
        Ok(())
    }
}

impl FaultyDisk {
    pub fn store(&self) -> Result<Store, Error> {
        Store::on(Arc::new(self.clone()))
    }

    pub fn fail_after(&self, steps: usize, fault: Fault) {
        lock(&self.0).fault = Some((steps, fault));
    }

    pub fn leave_room_for(&self, bytes: usize, refusals: Sender<()>) {
        let mut state = lock(&self.0);
        state.room = Some((state.used() + bytes, refusals));
    }

    pub fn heal(&self) {
        lock(&self.0).fault = None;
    }

    pub fn at_next_file_sync(&self, interruption: impl FnOnce() + Send + 'static) {
        lock(&self.0).interruption = Some(Box::new(interruption));
    }

    /// What a power cut may leave: any subset of the unsynced changes of names, and of each file its synced bytes or all.
    pub fn after_power_cut(&self, coins: &mut Prg) -> Self {
        let state = lock(&self.0);
        let mut names = state.synced_names.clone();
        for (removed, added) in state.unsynced.iter().filter(|_| coins.below(2) == 0) {
            names.retain(|name, _| Some(name) != removed.as_ref());
            names.extend(added.clone());
        }
        let files = state.files.iter().map(|file| {
            let bytes = if coins.below(4) == 0 { &file.now } else { &file.synced };
            Contents { now: bytes.clone(), synced: bytes.clone() }
        });
        let state = State { files: files.collect(), synced_names: names.clone(), names, ..State::default() };
        Self(Arc::new(state.into()))
    }

    /// The names that end in `suffix`.
    pub fn names(&self, suffix: &str) -> Vec<String> {
        lock(&self.0).names.keys().filter(|name| name.ends_with(suffix)).cloned().collect()
    }

    pub fn edit<T>(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let mut state = lock(&self.0);
        let file = state.names[name];
        edit(&mut state.files[file].now)
    }

    /// The bytes that files have grown by since they were synced.
    pub fn unsynced_bytes(&self) -> usize {
        lock(&self.0).files.iter().map(|file| file.now.len().saturating_sub(file.synced.len())).sum()
    }

    /// Whether `bytes` are durably in any file that ever was, deleted or not.
    pub fn bears_trace_of(&self, bytes: &[u8]) -> bool {
        lock(&self.0).files.iter().any(|file| file.synced.windows(bytes.len()).any(|window| window == bytes))
    }
}

impl Disk for FaultyDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let state = lock(&self.0);
        Ok(state.names.iter().map(|(name, &file)| (name.clone(), state.files[file].now.len() as u64)).collect())
    }

    fn open(&self, name: &str) -> io::Result<Option<Box<dyn DiskFile>>> {
        Ok(lock(&self.0).names.get(name).map(|&file| Box::new(Handle(self.clone(), file)) as _))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut state = lock(&self.0);
        if !state.names.contains_key(name) {
            state.step(true)?;
            let file = state.files.len();
            state.files.push(Contents::default());
            state.names.insert(name.into(), file);
            state.unsynced.push((None, Some((name.into(), file))));
        }
        Ok(Box::new(Handle(self.clone(), state.names[name])))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = lock(&self.0);
        state.step(true)?;
        let file = state.names.remove(from).ok_or(ErrorKind::NotFound)?;
        state.names.insert(to.into(), file);
        state.unsynced.push((Some(from.into()), Some((to.into(), file))));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = lock(&self.0);
        state.step(false)?;
        state.names.remove(name);
        state.unsynced.push((Some(name.into()), None));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = lock(&self.0);
        state.step(true)?;
        state.synced_names = state.names.clone();
        state.unsynced.clear();
        Ok(())
    }
}

struct Handle(FaultyDisk, usize);

impl DiskFile for Handle {
    fn length(&self) -> io::Result<u64> {
        Ok(lock(&self.0.0).files[self.1].now.len() as u64)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<bool> {
        let (state, range) = (lock(&self.0.0), offset as usize..offset as usize + bytes.len());
        Ok(state.files[self.1].now.get(range).map(|found| bytes.copy_from_slice(found)).is_some())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = lock(&self.0.0);
        state.step(true)?;
        if let Some((_, refusals)) = state.room.as_ref().filter(|room| state.used() + bytes.len() > room.0) {
            _ = refusals.send(());
            return Err(ErrorKind::StorageFull.into());
        }
        let (file, end) = (&mut state.files[self.1].now, offset as usize + bytes.len());
        file.resize(file.len().max(end), 0);
        file[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let interruption = lock(&self.0.0).interruption.take();
        if let Some(interruption) = interruption {
            interruption();
        }
        let mut state = lock(&self.0.0);
        state.step(true)?;
        let file = &mut state.files[self.1];
        file.synced = file.now.clone();
        Ok(())
    }
}
