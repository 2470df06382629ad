//! A node signs only on storage that it can show to be its own and whole.
//!
//! Files that are gone may be on their way to a disk that has yet to be mounted, and that mount would hide whatever the node had
//! signed for meanwhile. Nothing in the folder tells that from a loss, so a node never makes a missing part again. It waits,
//! until the part is back or a person has said that it is lost: by deleting `data`, by mounting a new disk there, or by
//! [`Folder::accept_data`].
//!
//! `data/manifest` lists the parts. It travels with them, so an old copy of `data` is whole, and half of one is not. `mounts`, beside
//! the keys, lists those that are on disks of their own, since what lies under a mount point may be an old copy too.
//!
//! A copy, or a move that looks like a deletion, cannot be seen until its disk is mounted. A node that runs just then still reaches
//! the [displaced] folder, and [merges](merge) the two. One that was stopped finds the disk behind its [pulse], and waits.

mod displaced;
mod earlier;
mod erasing;
mod inventory;
mod lacks;
mod merge;
mod owner;
mod parts;
mod pulse;
pub(crate) mod spare;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::{blocking, lock};
use ledgerline_disk::{Birth, Dir, FileError, Found, tree_bytes};
use ledgerline_ledger::Rules;
use ledgerline_messages::wire;
use ledgerline_sharing::Digest;
use ledgerline_store::{Error, Store};
use tokio::time::sleep;

use self::displaced::{Displaced, INHERITED};
pub use self::earlier::{accept_remade, keeps_manifest};
pub(crate) use self::inventory::Inventory;
pub use self::inventory::Retiring;
use self::lacks::Lacks;
pub use self::owner::Owner;
use self::parts::{DATA, Part, is_within};
pub use self::parts::{FRAGMENTS, SEATS, SHARES};
use self::pulse::PULSE;
use crate::keyring::EPOCH_KEYS;
use crate::{Folder, NodeError};

const MANIFEST: &str = "manifest";
const MOUNTS: &str = "mounts";
const MISSING: &str = "is missing";
const UNMOUNTED: &str = "is not on the disk that it was on";
const STALE: &str = "is on a new disk, which lacks what this node last signed for";
const LOOK: Duration = Duration::from_secs(1);
/// Files that come back one by one have all come when nothing has grown for this long.
const STILLNESS: Duration = Duration::from_secs(3);
/// How soon a merge that found no room is tried again. Each try reads the shares back.
const ROOM_PAUSE: Duration = Duration::from_secs(30);

/// The names of the parts.
type Manifest = BTreeSet<String>;
/// The parts that are on disks of their own, each with the folder that was mounted there.
type Mounts = BTreeMap<String, Birth>;

/// What a node finds at `data`.
enum Storage {
    /// Every part that its manifest lists.
    Whole(Vec<Part>),
    /// It has no manifest, and is to be taken as it is: it is deleted, new, or of an earlier release.
    Unlisted,
    /// It has nothing at all, and is not known to wait for a disk. The node runs in its [spare] folder.
    Emptied(Lacks),
    /// Why the node must not run on it.
    Lacking(Lacks),
}

impl Folder {
    /// Gives up whatever `data` lacks, so that the node starts on what is there. Names all of that. Another node's is refused.
    pub fn accept_data(&self) -> Result<Option<String>, FileError> {
        // The node that has this handle must not find `data` opened for it.
        let folder = Self::new(self.path().into());
        folder.settle_in(false);
        match examine(&folder, &[])? {
            Storage::Whole(_) => Ok(None),
            Storage::Unlisted => begin(&folder).map(|()| None),
            Storage::Emptied(lacks) | Storage::Lacking(lacks) => {
                lacks.remove_dead_links(folder.dir()?)?;
                begin(&folder).and_then(|()| folder.take_stock()).map(|()| Some(lacks.to_string()))
            }
        }
    }

    /// What a node that starts now would wait for, and what to do if that is not coming. Fails if `data` is another node's.
    pub fn awaited_disk(&self) -> Result<Option<String>, FileError> {
        let Storage::Lacking(why) = examine(self, &[])? else { return Ok(None) };
        Ok(Some(self.advice(&why)))
    }

    /// The same, if a disk is known to be unmounted or to hide something. What it lacks is then not lost, but out of reach.
    pub fn misplaced_disk(&self) -> Result<Option<String>, FileError> {
        let Storage::Lacking(why) = examine(self, &[])? else { return Ok(None) };
        Ok([UNMOUNTED, STALE].into_iter().any(|how| why.has_any(how)).then(|| self.advice(&why)))
    }

    fn advice(&self, lacks: &Lacks) -> String {
        let command = format!("ledgerline node accept-data {}", self.path().display());
        let awaited = match lacks.has_any(STALE) {
            true => "a disk to be unmounted, and mounted again once the node runs on what it had",
            false => "a disk to be mounted, or files to be put back",
        };
        format!("{awaited}, since {lacks}; if all of that is lost for good, run `{command}`")
    }

    /// Lists what is there, and puts that on record.
    fn take_stock(&self) -> Result<(), FileError> {
        self.list_new_parts()?;
        _ = self.write_pulse(&lock(self.inventory()), 0);
        earlier::forget_notes(self.dir()?)
    }
}

/// A disk may be stale, or lack parts, if what it has `displaced` is at hand and has them.
fn examine(folder: &Folder, displaced: &[(String, Dir)]) -> Result<Storage, FileError> {
    folder.check_owner()?;
    let node = folder.dir()?;
    let (mounts, is_on_record) = match read::<Mounts>(node, MOUNTS)? {
        Found::Sound(mounts) => (mounts, true),
        unknown => (Mounts::new(), unknown == Found::Damaged),
    };
    let (mut lacks, mut parts) = (Lacks::new(node), Vec::new());
    let manifest = read_manifest(folder, mounts.get(DATA), is_on_record, &mut lacks)?;
    let listed = || manifest.iter().flatten();
    // A backup may drop empty folders. The first three releases list nothing in any.
    let lists_all = folder.rules().is_ok_and(keeps_manifest);
    let was_empty =
        |name: &str| lists_all && parts::is_container(name) && listed().filter(|it| is_within(it, name)).count() == 1;
    // A disk of its own may be late though the manifest is lost, or older than it.
    let disks = mounts.keys().filter(|name| parts::is_lasting(name));
    for name in BTreeSet::from_iter(listed().chain(disks)) {
        let was_mounted = mounts.contains_key(name);
        match Part::open(node, name)? {
            _ if lacks.covers(name) && !was_mounted => {}
            None if was_empty(name) && !was_mounted => {}
            None if displaced::lies_covered(node, displaced, name)? => {}
            None => lacks.add(name, MISSING),
            Some(part) if was_mounted && !part.is_mounted => lacks.add(name, UNMOUNTED),
            Some(_) if manifest.as_ref().is_none_or(|listed| !listed.contains(name)) => {}
            Some(part) if !part.is_shown() && displaced::lies_covered(node, displaced, name)? => {}
            Some(part) if !part.is_shown() => lacks.add(name, "has been emptied"),
            Some(part) => parts.push(part),
        }
    }
    // A copy from before a handoff lacks a seat too.
    if lacks.is_empty() || manifest.is_some() {
        let is_at_hand = |name: &str| displaced.iter().any(|(part, _)| is_within(name, part));
        stale_disks(node, &mounts, &parts, &lacks)?
            .iter()
            .filter(|it| !is_at_hand(it))
            .for_each(|it| lacks.add(it, STALE));
    } else if lacks.is_only(&format!("{DATA}/{MANIFEST}"))
        && spare::is_data_empty(node)?
        && folder.rules()? == Rules::current()
    {
        return Ok(Storage::Emptied(lacks));
    }
    Ok(match manifest {
        _ if !lacks.is_empty() => Storage::Lacking(lacks),
        Some(_) => Storage::Whole(parts),
        None => Storage::Unlisted,
    })
}

/// The parts that have come to be on other disks, and were copied there before the node last signed. A blank disk in the place of
/// another is none, since that is how a dead one is replaced. Nor is one over a `data` that was empty.
fn stale_disks(node: &Dir, mounts: &Mounts, listed: &[Part], lacks: &Lacks) -> Result<Vec<String>, FileError> {
    let (recorded, data) = (pulse::count(node, PULSE)?, Part::open(node, DATA)?);
    if (mounts.contains_key(DATA) || node.has(spare::SPARE)?) && spare::is_data_empty(node)? {
        return Ok(Vec::new());
    }
    let (all, mut stale) = (|| data.iter().chain(listed.iter().filter(|it| it.name != DATA)), Vec::<String>::new());
    for disk in all().filter(|it| it.is_mounted && mounts.get(&it.name) != Some(&it.birth)) {
        // Its only seat may be one that has since been released, whose mark is not looked at.
        let hides_a_part = recorded > 0 && !mounts.contains_key(&disk.name) && lacks.misses_any_in(&disk.name);
        for part in all().filter(|it| is_within(&it.name, &disk.name)) {
            if !stale.iter().any(|outer| is_within(&disk.name, outer)) && (hides_a_part || part.is_behind(recorded)?) {
                stale.push(disk.name.clone());
            }
        }
    }
    Ok(stale)
}

/// If there is none, `data` is either lacking, or to be taken as it is. `disk` is the folder that was mounted there.
fn read_manifest(
    folder: &Folder,
    disk: Option<&Birth>,
    is_on_record: bool,
    lacks: &mut Lacks,
) -> Result<Option<Manifest>, FileError> {
    let node = folder.dir()?;
    let data = Part::open(node, DATA)?;
    if (disk.is_some() || earlier::was_mounted(node)?) && !data.as_ref().is_some_and(|it| it.is_mounted) {
        lacks.add(DATA, UNMOUNTED);
        return Ok(None);
    }
    let Some(data) = data else {
        node.has(DATA)?.then(|| lacks.add(DATA, "leads to no folder"));
        return Ok(None);
    };
    match read::<Manifest>(&data.dir, MANIFEST)? {
        Found::Sound(manifest) => Ok(Some(manifest)),
        // Rot, or a crash while it was written. Neither is a sign that anything has moved.
        Found::Damaged => Ok(Some(Manifest::new())),
        Found::Absent => {
            let is_another = disk.map_or(earlier::is_another_disk(node, &data.dir)?, |known| *known != data.birth);
            let is_new_disk = is_another && is_blank_disk(&data.dir)?;
            if !(is_new_disk || !has_run(node)? || earlier::left(folder, &data.dir, is_on_record)?) {
                lacks.add(&format!("{DATA}/{MANIFEST}"), "is missing, and so may be any part that it listed");
            }
            Ok(None)
        }
    }
}

/// Whether a file system is mounted on this very folder, and has nothing in it.
fn is_blank_disk(data: &Dir) -> Result<bool, FileError> {
    // Behind a link, the folder above may be one that this user cannot open.
    let is_mount_point = Dir::open(&data.path().join("..")).is_ok_and(|above| !data.shares_mount_with(&above));
    Ok(is_mount_point && parts::is_blank(data)?)
}

/// Whether the node has ever been able to take a seat.
pub(crate) fn has_run(node: &Dir) -> Result<bool, FileError> {
    node.folder(EPOCH_KEYS)?.map_or(Ok(false), |keys| Ok(!keys.list()?.is_empty()))
}

/// Gives `data` a manifest that asks for nothing. That comes first, so that no crash leaves a folder to wait at.
fn make(folder: &Folder) -> Result<(), FileError> {
    let (node, empty) = (folder.site()?, encode(&Manifest::new()));
    if !node.has(DATA)? {
        let draft = format!("{DATA}.draft");
        node.make_folder(&draft)?.overwrite(MANIFEST, &empty)?;
        node.rename(draft, DATA).and_then(|()| node.sync())?;
    }
    let data = folder.data_dir()?;
    // A full disk must still serve what it holds. The running node tries again.
    if !data.has(MANIFEST)? {
        _ = data.overwrite(MANIFEST, &empty);
    }
    Ok(())
}

fn begin(folder: &Folder) -> Result<(), FileError> {
    make(folder)?;
    _ = folder.take_stock().inspect_err(|error| tracing::warn!(%error, "cannot list `data` yet"));
    Ok(())
}

/// Waits until `data` is whole or empty, and opens it or the spare folder.
pub async fn await_data(folder: &Folder) -> Result<(), FileError> {
    take_up(folder, &INHERITED).await
}

/// The `displaced` parts are kept for another try if this fails.
async fn take_up(folder: &Folder, displaced: &Mutex<Displaced>) -> Result<(), FileError> {
    let (node, mut told, mut bytes) = (folder.dir()?, None, None);
    // It has then started again at the first sign of a change, which may be a copy that has only begun.
    let has_second_folder = node.has(spare::SPARE)? || !lock(displaced).is_empty();
    let parts = loop {
        // Their disk may have died, or been pulled out.
        lock(displaced).retain(|(_, dir)| dir.list().is_ok());
        let found = examine(folder, &lock(displaced))?;
        match found {
            Storage::Lacking(why) => {
                if why.has_any(UNMOUNTED) {
                    // A handle would keep that disk busy.
                    lock(displaced).clear();
                }
                if told.replace(why.clone()).as_ref() != Some(&why) {
                    tracing::error!("waiting for {}", folder.advice(&why));
                }
                sleep(LOOK).await;
            }
            // It may be amid its deletion.
            Storage::Emptied(why) if told.is_none() => told = Some(why),
            _ if (told.is_some() || has_second_folder)
                && bytes.replace(tree_bytes(&node.path().join(DATA))) != bytes =>
            {
                sleep(STILLNESS).await
            }
            Storage::Emptied(_) => {
                let spare = node.make_folder(spare::SPARE)?;
                tracing::warn!(spare = %spare.path().display(), "`data` is empty, so this node runs beside it for now");
                folder.settle_in(true);
                lock(displaced).clear();
                return begin(folder);
            }
            Storage::Unlisted => break Vec::new(),
            Storage::Whole(parts) => break parts,
        }
    };
    folder.settle_in(false);
    lock(folder.inventory()).hold(parts);
    // One that nothing has taken the place of was moved away, or given up.
    lock(displaced).retain(|(name, _)| node.has(name).unwrap_or(true));
    make(folder)?;
    // The disk goes on record only afterwards, so it counts as stale until it has everything.
    while let Err(error) = merge_all(folder, displaced) {
        if !erasing::is_full(&error.cause) {
            return Err(error);
        }
        let data = folder.data();
        tracing::error!("waiting for room in {}, for what this node has signed for elsewhere", data.display());
        sleep(ROOM_PAUSE).await;
    }
    begin(folder)?;
    if has_second_folder {
        // Any other copy of this disk lacks what was merged.
        folder.note_signing();
    }
    Ok(())
}

fn merge_all(folder: &Folder, displaced: &Mutex<Displaced>) -> Result<(), FileError> {
    let mut displaced = lock(displaced);
    displaced.iter().try_for_each(|(name, from)| merge::merge(folder, name, from))?;
    displaced.clear();
    spare::give_up(folder)
}

/// Opens the store in a seat's folder. One whose key is lost is set aside until Release, since the key may yet be found.
pub fn open_store<T>(seat: &Dir, retire: impl FnOnce() -> Result<T, FileError>) -> Result<Store, Error> {
    let open = || Store::open_in(seat.make_folder(SHARES)?);
    match open() {
        Err(Error::KeyLost) => {
            let _retiring = retire()?;
            let aside = seat.path().join(seat.set_aside(SHARES)?);
            tracing::error!(aside = %aside.display(), "both copies of a store's key are lost; the seat starts empty");
            open()
        }
        opened => opened,
    }
}

/// Ends when the storage that the node runs on is no longer whole. Until then it lists each new part.
pub async fn watch(folder: Folder) -> Result<(), NodeError> {
    loop {
        let folder = folder.clone();
        let look = move || match folder.missing_part() {
            Ok(None) if folder.is_in_spare() && !spare::is_data_empty(folder.dir()?)? => Ok(Some(DATA.into())),
            Ok(None) => folder.list_new_parts().map(|()| None),
            missing => missing,
        };
        // A call that fails shows nothing.
        if let Ok(Some(part)) = blocking(look).await {
            tracing::warn!(part, "a part of `data` was emptied, filled, moved, deleted, unmounted or mounted over");
            return Err(NodeError::Moved);
        }
        sleep(LOOK).await;
    }
}

fn checksum(value: &impl BorshSerialize) -> Digest {
    Digest::of("storage", value)
}

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    wire::encode(&(checksum(value), value)).into()
}

fn read<T: BorshDeserialize + BorshSerialize>(dir: &Dir, name: &str) -> Result<Found<T>, FileError> {
    dir.parse(name, |bytes| {
        let (sum, value): (Digest, T) = borsh::from_slice(bytes).ok()?;
        (sum == checksum(&value)).then_some(value)
    })
}
