//! Keeping the manifest true while a node runs.
//!
//! A part is listed only once it is durable, and is taken off the list before the node deletes it. So no crash leaves one missing.

use std::collections::BTreeMap;
use std::io;

use ledgerline_client::lock;
use ledgerline_disk::{Dir, FileError, Found};

use super::parts::{self, DATA, Part, Sign, is_within};
use super::{MANIFEST, MOUNTS, Manifest, Mounts, earlier, encode, read};
use crate::Folder;

/// The parts that a running node holds open.
#[derive(Debug, Default)]
pub(crate) struct Inventory {
    /// Those that the manifest lists.
    parts: BTreeMap<String, Part>,
    /// The folders that the node is deleting or renaming.
    retiring: Vec<String>,
}

impl Inventory {
    pub(super) fn hold(&mut self, parts: Vec<Part>) {
        self.parts.extend(parts.into_iter().map(|part| (part.name.clone(), part)));
    }

    pub(super) fn parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.values()
    }

    fn is_retiring(&self, name: &str) -> bool {
        self.retiring.iter().any(|folder| is_within(name, folder))
    }
}

/// Keeps a folder off the manifest until it is dropped.
#[must_use]
pub struct Retiring<'a> {
    folder: &'a Folder,
    name: String,
}

impl Drop for Retiring<'_> {
    fn drop(&mut self) {
        let retiring = &mut lock(self.folder.inventory()).retiring;
        retiring.iter().position(|name| *name == self.name).map(|at| retiring.swap_remove(at));
    }
}

impl Folder {
    /// Fails unless every part is still in its place. A node asks before it signs for shares. This blocks.
    pub fn check_storage(&self) -> Result<(), FileError> {
        self.missing_part()?.map_or(Ok(()), |name| Err(self.has_lost(&name)))
    }

    fn has_lost(&self, name: &str) -> FileError {
        FileError::at(&self.path().join(name))(io::Error::other("it was emptied, moved, deleted or mounted over"))
    }

    pub(super) fn missing_part(&self) -> Result<Option<String>, FileError> {
        let (data, inventory) = (self.data_dir()?, lock(self.inventory()));
        if !data.is_in_place()? || !(inventory.parts.is_empty() || data.has(MANIFEST)?) {
            return Ok(Some(DATA.into()));
        }
        for part in inventory.parts.values() {
            if !part.dir.is_in_place()? || (part.sign == Sign::Mark && part.has_lost_its_sign()?) {
                return Ok(Some(part.name.clone()));
            }
        }
        Ok(None)
    }

    /// Marks and lists the parts that have been made since, and mends the record of the others. This blocks.
    pub fn list_new_parts(&self) -> Result<(), FileError> {
        // This also fails while the node's folder is being deleted.
        let with_inner = earlier::keeps_manifest(self.rules()?);
        let (node, data, mut inventory) = (&self.site()?, self.data_dir()?, lock(self.inventory()));
        let mut new = Vec::new();
        for name in parts::names(data, with_inner)? {
            let is_due = match inventory.parts.get(&name) {
                Some(part) => part.sign == Sign::MendedMark && part.has_lost_its_sign()?,
                None => !inventory.is_retiring(&name),
            };
            if is_due {
                // One that fails must not keep the rest off the list.
                new.extend(self.secure(&name).unwrap_or_default());
            }
        }
        let all = || inventory.parts.values().chain(&new);
        let manifest = encode(&Manifest::from_iter(all().map(|part| part.name.clone())));
        let mut mounts = Mounts::from_iter(all().filter(|it| it.is_mounted).map(|it| (it.name.clone(), it.birth)));
        // Until the node has joined a network, `data` has no mark and is not listed.
        if !data.shares_mount_with(node) {
            mounts.insert(DATA.into(), data.birth()?);
        }
        match data.read(MANIFEST)? {
            None if !inventory.parts.is_empty() => return Err(self.has_lost(DATA)),
            Some(found) if found == manifest && new.is_empty() => {}
            _ => data.overwrite(MANIFEST, &manifest)?,
        }
        if !new.is_empty() {
            inventory.hold(new);
            _ = self.write_pulse(&inventory, 0);
        }
        keep(node, MOUNTS, &encode(&mounts))
    }

    /// Marks a part, and waits until it is durable. One that nothing shows yet is left for later.
    fn secure(&self, name: &str) -> Result<Option<Part>, FileError> {
        let open = || Part::open(&self.site()?, name);
        let Some(part) = open()? else { return Ok(None) };
        if let Some(owner) = self.claimant()?.filter(|_| part.sign.is_mark() && !part.is_shown()) {
            owner.claim(&part.dir)?;
        }
        let Some(part) = open()?.filter(Part::is_shown) else { return Ok(None) };
        let above = Dir::open(&part.dir.path().with_file_name("."))?;
        part.dir.sync().and_then(|()| above.sync()).map(|()| Some(part))
    }

    /// Takes a folder in `data` off the manifest, with all that is in it, so that the node may delete or rename it. This blocks.
    pub fn retire(&self, name: &str) -> Result<Retiring<'_>, FileError> {
        let (name, data, mut inventory) = (format!("{DATA}/{name}"), self.data_dir()?, lock(self.inventory()));
        let goes = |part: &String| is_within(part, &name);
        // A write that has failed may have listed more than the node holds.
        let found = read::<Manifest>(data, MANIFEST)?;
        if inventory.parts.keys().any(goes) || matches!(&found, Found::Sound(listed) if listed.iter().any(goes)) {
            if found == Found::Absent {
                return Err(self.has_lost(DATA));
            }
            let staying = Manifest::from_iter(inventory.parts.keys().filter(|it| !goes(it)).cloned());
            // Where it lies, since a full disk has no room for a draft, and erasing is what makes room.
            data.overwrite(MANIFEST, &encode(&staying))?;
            inventory.parts.retain(|it, _| !goes(it));
        }
        inventory.retiring.push(name.clone());
        Ok(Retiring { folder: self, name })
    }
}

fn keep(dir: &Dir, name: &str, bytes: &[u8]) -> Result<(), FileError> {
    if dir.read(name)?.as_deref() == Some(bytes) { Ok(()) } else { dir.replace(name, bytes) }
}
