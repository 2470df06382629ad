//! A node's fragments: a folder for each slot, with a file for each object.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use ledgerline_disk::{Dir, FileError, Result};

use crate::{Fragment, Name, Slot};

/// Where an owner keeps fragments. An error says nothing about them: the disk did not answer.
pub trait Store {
    /// Returns once the fragment would outlast a power cut.
    fn put(&self, fragment: &Fragment) -> Result<()>;

    /// A fragment, if it is held and sound.
    fn get(&self, name: &Name, slot: Slot) -> Result<Option<Fragment>>;

    /// Some of a fragment's [bytes](Fragment::encode), unchecked.
    fn get_part(&self, name: &Name, slot: Slot, bytes: Range<usize>) -> Result<Option<Vec<u8>>>;

    /// Whether it has a slot's fragment of the object with this [short name](Name::short), as far as it knows without reading.
    fn holds(&self, short_name: u64, slot: Slot) -> bool;

    /// The slots of which it has any fragment, in order. Those that the node no longer owns are to be handed on.
    fn slots(&self) -> impl Iterator<Item = Slot>;

    /// Tries again whatever the disk has given an error for, and returns the slots for which it still does. It may have any fragment of those.
    fn failing_slots(&self) -> BTreeSet<Slot> {
        BTreeSet::new()
    }
}

/// Fragments on disk. Every call blocks, but for [`Store::holds`] and [`Store::slots`], and only calls about one slot wait for each other.
pub struct DiskStore {
    root: Dir,
    slots: Vec<Shelf>,
}

#[derive(Default)]
struct Shelf {
    /// It is locked while one of its files is checked or changed.
    folder: Mutex<Option<Dir>>,
    held: Mutex<BTreeSet<Name>>,
    /// Those that are not held only because their last reading failed.
    unread: Mutex<BTreeSet<Name>>,
}

/// What came of scrubbing some fragments.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Scrubbed {
    /// How many were sound.
    pub sound: usize,
    /// Those that were damaged or gone. They are no longer held, so a repair will replace them.
    pub lost: Vec<Name>,
    /// Those that the disk gave an error for. They are kept, but count as missing until they can be read or are sent again.
    pub unavailable: Vec<Name>,
}

impl DiskStore {
    /// Opens the store in a folder. Files that are not its own are left alone. A slot whose folder gives an error has no
    /// fragments until it is next used, and the errors are returned too.
    pub fn open(root: Dir) -> Result<(Self, Vec<FileError>)> {
        let store = Self { slots: Slot::all().map(|_| Shelf::default()).collect(), root };
        let errors = store.folders()?.into_iter().filter_map(|slot| store.folder(slot).err()).collect();
        Ok((store, errors))
    }

    /// How many fragments it has.
    pub fn count(&self) -> usize {
        Slot::all().map(|slot| self.held(slot).len()).sum()
    }

    /// The slots that have folders.
    pub fn folders(&self) -> Result<Vec<Slot>> {
        let slot = |name: &str| Slot::new(name.parse().ok()?).filter(|&slot| folder_name(slot) == name);
        Ok(self.root.list()?.iter().filter(|entry| entry.is_folder).filter_map(|entry| slot(&entry.name)).collect())
    }

    /// The objects of which a slot has a fragment, or should have, in order.
    pub fn names(&self, slot: Slot) -> Result<Vec<Name>> {
        let files = self.folder(slot)?.as_ref().map(Dir::list).transpose()?.unwrap_or_default();
        let files = BTreeSet::from_iter(files.iter().filter_map(|file| Name::parse(&file.name)));
        Ok(files.union(&self.held(slot)).copied().collect())
    }

    /// Deletes a fragment, once the slot's next owner has it or its object has been given up. It asks whether that is `still_so`
    /// while nobody can be told that the fragment is stored. A power cut may bring it back.
    pub fn remove(&self, name: &Name, slot: Slot, still_so: impl FnOnce() -> bool) -> Result<()> {
        let folder = self.folder(slot)?;
        let Some(dir) = folder.as_ref().filter(|_| still_so()) else { return Ok(()) };
        self.held(slot).remove(name);
        dir.remove(name.to_string())
    }

    /// Reads some of a slot's [fragments](Self::names) from the disk itself, and checks them. The caller sets the pace.
    pub fn scrub(&self, slot: Slot, names: &[Name]) -> Scrubbed {
        let mut scrubbed = Scrubbed::default();
        for &name in names {
            let checked = self.folder(slot).and_then(|folder| {
                let was_held = self.held(slot).contains(&name);
                Ok((was_held, self.check(&folder, &name, slot, |dir, file| dir.read_back(file))?))
            });
            match checked {
                Ok((_, Some(_))) => scrubbed.sound += 1,
                Ok((true, None)) => scrubbed.lost.push(name),
                // It has been handed on since it was listed.
                Ok((false, None)) => {}
                Err(_) => scrubbed.unavailable.push(name),
            }
        }
        scrubbed
    }

    /// Reads a fragment, and from then on says that it is held only if it was sound. A damaged one is deleted: it is of no use.
    fn check(
        &self,
        folder: &Option<Dir>,
        name: &Name,
        slot: Slot,
        read: impl FnOnce(&Dir, String) -> Result<Option<Vec<u8>>>,
    ) -> Result<Option<Fragment>> {
        self.unread(slot).remove(name);
        let Some(dir) = folder else { return Ok(None) };
        let checked = read(dir, name.to_string()).and_then(|bytes| {
            let Some(bytes) = bytes else { return Ok(None) };
            match Fragment::decode(name, slot, &bytes) {
                None if Fragment::is_of_unknown_format(name, &bytes) => Err(unknown_format(dir, name)),
                None => dir.remove(name.to_string()).map(|()| None),
                sound => Ok(sound),
            }
        });
        // A sync of its folder may have failed since it was written.
        let is_new = matches!(checked, Ok(Some(_))) && !self.held(slot).contains(name);
        let checked = if is_new { dir.sync().and(checked) } else { checked };
        match checked {
            Ok(Some(_)) => self.held(slot).insert(*name),
            Ok(None) => self.held(slot).remove(name),
            Err(_) => self.unread(slot).insert(*name) | self.held(slot).remove(name),
        };
        checked
    }

    /// Locks a slot's folder, if it has one. The first time, it lists that, and clears away any half-written fragments.
    fn folder(&self, slot: Slot) -> Result<MutexGuard<'_, Option<Dir>>> {
        let mut folder = lock(&self.slots[slot.index()].folder);
        if folder.as_ref().is_some_and(Dir::is_displaced) {
            *folder = None;
            self.held(slot).clear();
        }
        if folder.is_none()
            && let Some(dir) = self.root.folder(folder_name(slot))?
        {
            let mut held = BTreeSet::new();
            for file in dir.list()? {
                match file.name.strip_suffix(".draft").and_then(Name::parse) {
                    Some(_) => dir.remove(&file.name)?,
                    None => held.extend(Name::parse(&file.name)),
                }
            }
            // The last process may have been killed between a fragment's renaming and its folder's sync, or before the root's.
            dir.sync().and_then(|()| self.root.sync())?;
            (*folder, *self.held(slot)) = (Some(dir), held);
        }
        Ok(folder)
    }

    fn held(&self, slot: Slot) -> MutexGuard<'_, BTreeSet<Name>> {
        lock(&self.slots[slot.index()].held)
    }

    fn unread(&self, slot: Slot) -> MutexGuard<'_, BTreeSet<Name>> {
        lock(&self.slots[slot.index()].unread)
    }

    fn read_again(&self, slot: Slot) -> Result<()> {
        let (folder, unread) = (self.folder(slot)?, self.unread(slot).clone());
        unread.iter().try_for_each(|name| self.check(&folder, name, slot, |dir, file| dir.read(file)).map(drop))
    }
}

impl Store for DiskStore {
    /// Fragments are public, so anybody can send one again. That costs a read, and no write.
    fn put(&self, fragment: &Fragment) -> Result<()> {
        let (name, slot) = (fragment.header().name(), fragment.slot());
        let mut folder = self.folder(slot)?;
        let is_listed = self.held(slot).contains(&name);
        if is_listed && matches!(self.check(&folder, &name, slot, |dir, file| dir.read(file)), Ok(Some(_))) {
            return Ok(());
        }
        let dir = folder.take().map_or_else(|| self.root.make_folder(folder_name(slot)), Ok)?;
        folder.insert(dir).replace(name.to_string(), &fragment.encode())?;
        self.held(slot).insert(name);
        Ok(())
    }

    fn get(&self, name: &Name, slot: Slot) -> Result<Option<Fragment>> {
        self.check(&*self.folder(slot)?, name, slot, |dir, file| dir.read(file))
    }

    fn get_part(&self, name: &Name, slot: Slot, bytes: Range<usize>) -> Result<Option<Vec<u8>>> {
        let file = self.folder(slot)?.as_ref().map(|dir| dir.file(name.to_string())).transpose()?;
        let Some(file) = file.flatten() else { return Ok(None) };
        let mut part = vec![0; bytes.len()];
        Ok(file.read_at(bytes.start as u64, &mut part)?.then_some(part))
    }

    fn holds(&self, short_name: u64, slot: Slot) -> bool {
        self.held(slot).range(Name::shortened_to(short_name)).next().is_some()
    }

    fn slots(&self) -> impl Iterator<Item = Slot> {
        Slot::all().filter(|&slot| !self.held(slot).is_empty())
    }

    fn failing_slots(&self) -> BTreeSet<Slot> {
        Slot::all().filter(|&slot| self.read_again(slot).is_err()).collect()
    }
}

/// A file that a later release wrote is unavailable, and not damaged.
pub(crate) fn unknown_format(dir: &Dir, name: &Name) -> FileError {
    FileError::at(&dir.path().join(name.to_string()))(io::Error::other("it is in the format of a later release"))
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn folder_name(slot: Slot) -> String {
    format!("{:04}", slot.index())
}
