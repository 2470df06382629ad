//! A node's fragments: a folder for each slot, with a file for each object.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ledgerline_disk::{Dir, Result};

use crate::{Fragment, Name, Slot};

/// Where an owner keeps fragments. An error says nothing about them: the disk did not answer.
pub trait Store {
    /// Returns once the fragment would outlast a power cut.
    fn put(&mut self, fragment: &Fragment) -> Result<()>;

    /// A fragment, if it is held and sound.
    fn get(&mut self, name: &Name, slot: Slot) -> Result<Option<Fragment>>;

    /// Some of a fragment's [bytes](Fragment::encode), unchecked.
    fn get_part(&mut self, name: &Name, slot: Slot, bytes: Range<usize>) -> Result<Option<Vec<u8>>>;

    /// Whether it has a slot's fragment of the object with this [short name](Name::short), as far as it knows without reading.
    fn holds(&self, short_name: u64, slot: Slot) -> bool;
}

/// Fragments on disk. Every call blocks.
pub struct DiskStore {
    root: Dir,
    slots: BTreeMap<Slot, Folder>,
}

struct Folder {
    dir: Dir,
    held: BTreeSet<Name>,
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
    /// Opens the store in a folder, and clears away any half-written fragments. Files that are not its own are left alone.
    pub fn open(root: Dir) -> Result<Self> {
        let mut store = Self { root, slots: BTreeMap::new() };
        for entry in store.root.list()?.into_iter().filter(|entry| entry.is_folder) {
            let Some(slot) = Slot::all().find(|&slot| folder_name(slot) == entry.name) else { continue };
            let folder = store.make_folder(slot)?;
            for file in folder.dir.list()? {
                match file.name.strip_suffix(".draft").and_then(Name::parse) {
                    Some(_) => folder.dir.remove(&file.name)?,
                    None => folder.held.extend(Name::parse(&file.name)),
                }
            }
            // The last process may have been killed between a fragment's renaming and its folder's sync.
            folder.dir.sync()?;
        }
        Ok(store)
    }

    /// The slots of which it has any fragment. Those that the node no longer owns are to be handed on.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.iter().filter(|(_, folder)| !folder.held.is_empty()).map(|(&slot, _)| slot)
    }

    /// The objects of which a slot has a fragment, or should have, in order.
    pub fn names(&self, slot: Slot) -> Result<Vec<Name>> {
        let Some(Folder { dir, held }) = self.slots.get(&slot) else { return Ok(Vec::new()) };
        let files = BTreeSet::from_iter(dir.list()?.iter().filter_map(|file| Name::parse(&file.name)));
        Ok(files.union(held).copied().collect())
    }

    /// Deletes a fragment, once the slot's next owner has it or its object has been given up. A power cut may bring it back.
    pub fn remove(&mut self, name: &Name, slot: Slot) -> Result<()> {
        let Some(folder) = self.slots.get_mut(&slot) else { return Ok(()) };
        folder.held.remove(name);
        folder.dir.remove(name.to_string())
    }

    /// Reads some of a slot's [fragments](Self::names) from the disk itself, and checks them. The caller sets the pace.
    pub fn scrub(&mut self, slot: Slot, names: &[Name]) -> Scrubbed {
        let mut scrubbed = Scrubbed::default();
        for &name in names {
            match self.check(&name, slot, |dir, file| dir.read_back(file)) {
                Ok(Some(_)) => scrubbed.sound += 1,
                Ok(None) => scrubbed.lost.push(name),
                Err(_) => scrubbed.unavailable.push(name),
            }
        }
        scrubbed
    }

    /// Reads a fragment, and from then on says that it is held only if it was sound. A damaged one is deleted: it is of no use.
    fn check(
        &mut self,
        name: &Name,
        slot: Slot,
        read: impl FnOnce(&Dir, String) -> Result<Option<Vec<u8>>>,
    ) -> Result<Option<Fragment>> {
        let Some(folder) = self.slots.get_mut(&slot) else { return Ok(None) };
        folder.held.remove(name);
        let Some(bytes) = read(&folder.dir, name.to_string())? else { return Ok(None) };
        let fragment = Fragment::decode(name, slot, &bytes);
        match fragment {
            Some(_) => _ = folder.held.insert(*name),
            None => folder.dir.remove(name.to_string())?,
        }
        Ok(fragment)
    }

    fn make_folder(&mut self, slot: Slot) -> Result<&mut Folder> {
        if !self.slots.contains_key(&slot) {
            let dir = self.root.make_folder(folder_name(slot))?;
            self.slots.insert(slot, Folder { dir, held: BTreeSet::new() });
        }
        Ok(self.slots.get_mut(&slot).expect("it has been made"))
    }
}

impl Store for DiskStore {
    fn put(&mut self, fragment: &Fragment) -> Result<()> {
        let (name, folder) = (fragment.header().name(), self.make_folder(fragment.slot())?);
        folder.dir.replace(name.to_string(), &fragment.encode())?;
        folder.held.insert(name);
        Ok(())
    }

    fn get(&mut self, name: &Name, slot: Slot) -> Result<Option<Fragment>> {
        self.check(name, slot, |dir, file| dir.read(file))
    }

    fn get_part(&mut self, name: &Name, slot: Slot, bytes: Range<usize>) -> Result<Option<Vec<u8>>> {
        let file = self.slots.get(&slot).map(|folder| folder.dir.file(name.to_string())).transpose()?;
        let Some(file) = file.flatten() else { return Ok(None) };
        let mut part = vec![0; bytes.len()];
        Ok(file.read_at(bytes.start as u64, &mut part)?.then_some(part))
    }

    fn holds(&self, short_name: u64, slot: Slot) -> bool {
        self.slots.get(&slot).is_some_and(|folder| folder.held.range(Name::shortened_to(short_name)).next().is_some())
    }
}

fn folder_name(slot: Slot) -> String {
    format!("{:04}", slot.index())
}
