//! Telling a `data` folder that was wiped from one whose disk is not mounted yet.
//!
//! A wiped node must start afresh by itself. One that started under a late disk would save trips where the mount then hides them.
//! So while `data` is on a disk of its own, an empty file says so both in it and beside it.
//! Files that are moved out from under a running node may be on their way to such a disk, so another notes that.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_disk::{Dir, FileError};
use tokio::time::sleep;

use crate::keyring::EPOCH_KEYS;
use crate::owner::is_owned;
use crate::tenure::SEATS;
use crate::{Folder, NodeError, blocking};

const MARK: &str = "data-is-mounted";
const EMPTIED: &str = "data-was-emptied";
/// In a `data` that the node has taken for its own though it was empty.
const AFRESH: &str = "begun-afresh";
const LOOK: Duration = Duration::from_secs(1);
/// The longest by which a kernel dates files.
const CLOCK_TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Data {
    /// It holds what the node has, even if that is nothing.
    Ready,
    /// It is there, with neither log nor shares nor its owner's mark, though the node has run.
    Empty,
    /// It lost that mark while the node ran. What it has may have been written since.
    Emptied,
    /// It was on a disk of its own, and that is not there.
    Unmounted,
}

impl Folder {
    /// Takes `data` for the node's own, unless it is another's, and notes whether it is on a disk of its own.
    pub fn accept_data(&self) -> Result<(), FileError> {
        self.check_owner()?;
        let node = Dir::open(self.path())?;
        let data = node.make_folder("data")?;
        if (node.has("charter")? || data.has("log")?) && has_run(&node)? {
            begin(&node, &data)?;
        }
        mark(&node, &data)
    }

    /// What a node that starts now would wait for, and what to do if that is not coming.
    pub fn awaited_disk(&self) -> Result<Option<String>, FileError> {
        let node = self.dir()?;
        let [data, emptied, mark] = ["data", EMPTIED, MARK].map(|name| node.path().join(name).display().to_string());
        Ok(Some(match examine(node)? {
            Data::Ready => return Ok(None),
            Data::Empty => format!("a disk to be mounted at {data}; if it was emptied on purpose, delete that folder"),
            Data::Emptied => format!(
                "a disk to be mounted at {data}, since files were taken from there; if none is coming, delete {emptied}"
            ),
            Data::Unmounted => format!("the disk that `data` was on; if it is gone for good, delete {mark}"),
        }))
    }
}

fn mark(node: &Dir, data: &Dir) -> Result<(), FileError> {
    if node.has(EMPTIED)? {
        node.remove(EMPTIED).and_then(|()| node.sync())?;
    }
    let is_mounted = !data.shares_mount_with(node);
    // The mark inside comes first and goes last, so that a crash in between leaves nothing to wait for.
    for folder in if is_mounted { [data, node] } else { [node, data] } {
        match (folder.has(MARK)?, is_mounted) {
            (false, true) => folder.create(MARK, &[])?,
            (true, false) => folder.remove(MARK).and_then(|()| folder.sync())?,
            _ => {}
        }
    }
    Ok(())
}

fn examine(node: &Dir) -> Result<Data, FileError> {
    let was_mounted = node.has(MARK)?;
    let Some(data) = node.folder("data")? else {
        return Ok(if was_mounted { Data::Unmounted } else { Data::Ready });
    };
    // Behind a link, the folder above may be one that this user cannot open.
    let is_mount_point = Dir::open(&data.path().join("..")).is_ok_and(|above| !data.shares_mount_with(&above));
    let is_mounted = is_mount_point || data.has(MARK)?;
    Ok(match () {
        // This may be the very disk that was emptied. Its device's number does not outlast a reboot.
        () if is_mounted && was_mounted && node.has(EMPTIED)? && !is_owned(&data)? => Data::Emptied,
        () if is_mounted => Data::Ready,
        () if was_mounted => Data::Unmounted,
        () if is_owned(&data)? => Data::Ready,
        () if !data.has("log")? && !data.has(SEATS)? && has_run(node)? => Data::Empty,
        () if node.has(EMPTIED)? => Data::Emptied,
        () if is_hollow(node, &data)? => Data::Empty,
        () => Data::Ready,
    })
}

/// Whether a node that has run has no file of its own in `data`. Some ways of moving files leave their folders behind.
fn is_hollow(node: &Dir, data: &Dir) -> Result<bool, FileError> {
    Ok(has_run(node)? && !(is_owned(data)? || data.has(AFRESH)? || has_files(data, "log")? || has_files(data, SEATS)?))
}

fn has_files(above: &Dir, name: &str) -> Result<bool, FileError> {
    let Some(folder) = above.folder(name)? else { return Ok(false) };
    for entry in folder.list()? {
        if !entry.is_folder || has_files(&folder, &entry.name)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Leaves enough in `data` that no later start takes it for empty.
fn begin(node: &Dir, data: &Dir) -> Result<(), FileError> {
    data.make_folder("log")?;
    if is_hollow(node, data)? { data.create(AFRESH, &[]) } else { Ok(()) }
}

pub(crate) fn has_run(node: &Dir) -> Result<bool, FileError> {
    node.folder(EPOCH_KEYS)?.map_or(Ok(false), |keys| Ok(!keys.list()?.is_empty()))
}

/// Waits for the disk that `data` may be on, and opens it.
pub async fn await_data(folder: &Folder) -> Result<(), FileError> {
    let (node, mut told) = (folder.dir()?, None);
    while let Some(awaited) = folder.awaited_disk()? {
        if told.as_ref() != Some(&awaited) {
            tracing::error!("waiting for {awaited}");
        }
        told = Some(awaited);
        sleep(LOOK).await;
    }
    folder.check_owner()?;
    // Or a start that fails after this would leave an empty folder for the next to wait at.
    begin(node, folder.data_dir()?)?;
    mark(node, folder.data_dir()?)
}

/// The first release makes a deleted `data` again, on its way to `council`. A mount point that somebody has made is older than that.
pub fn accept_remade(folder: &Folder) -> Result<(), FileError> {
    let Some(data) = folder.dir()?.folder("data")? else { return Ok(()) };
    let born = |name| data.path().join(name).metadata().and_then(|it| it.created()).ok();
    let gap = born(".").zip(born("council")).and_then(|(outer, inner)| inner.duration_since(outer).ok());
    let is_remade = folder.data_dir()?.is_displaced() && gap.is_some_and(|gap| gap <= CLOCK_TICK);
    if is_remade && examine(folder.dir()?)? == Data::Empty { begin(folder.dir()?, &data) } else { Ok(()) }
}

/// What a running node has seen in `data`.
struct Sightings {
    folder: Folder,
    data: Dir,
    folders: BTreeMap<&'static str, Dir>,
    was_owned: bool,
}

impl Sightings {
    /// Looks again, and says whether anything has gone. A call that fails shows nothing.
    fn misses_any(&mut self) -> bool {
        match is_owned(&self.data) {
            Ok(true) => self.was_owned = true,
            Ok(false) if self.was_owned => {
                // Whoever deletes the node's folder must not find a new file in it.
                let noted = self.folder.check_format().and_then(|()| self.folder.dir()?.overwrite(EMPTIED, &[]));
                _ = noted.inspect_err(|error| tracing::warn!(%error, "cannot note that `data` was emptied"));
                return true;
            }
            _ => {}
        }
        for name in ["log", SEATS] {
            if let Ok(Some(inner)) = self.data.folder(name) {
                self.folders.entry(name).or_insert(inner);
            }
        }
        self.folders.values().chain([&self.data]).any(Dir::is_displaced)
    }
}

/// Ends when `data`, or a folder in it that the node keeps open, is no longer what it opened.
pub fn watch(
    folder: Folder,
    misses_a_seat: impl Fn() -> bool + Clone + Send + 'static,
) -> impl Future<Output = Result<(), NodeError>> {
    let was_owned = folder.data_dir().and_then(is_owned).unwrap_or(false);
    async move {
        let mut seen = Sightings { data: folder.data_dir()?.clone(), folder, folders: BTreeMap::new(), was_owned };
        loop {
            let misses_a_seat = misses_a_seat.clone();
            let look = move || (!seen.misses_any() && !misses_a_seat()).then_some(seen);
            let Some(again) = blocking(look).await else { break };
            seen = again;
            sleep(LOOK).await;
        }
        tracing::warn!("`data` was emptied, moved, deleted, unmounted or mounted over");
        Err(NodeError::Moved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node_that_has_run() -> (tempfile::TempDir, Folder) {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder::new(scratch.path().into());
        folder.create().unwrap();
        assert_eq!(examine(folder.dir().unwrap()).unwrap(), Data::Ready);
        folder.keys().unwrap().for_registration(0).unwrap();
        (scratch, folder)
    }

    #[test]
    fn an_empty_folder_may_be_waiting_for_a_disk_and_a_deleted_one_is_not() {
        let (_scratch, folder) = node_that_has_run();
        let node = folder.dir().unwrap();
        assert_eq!(examine(node).unwrap(), Data::Empty);
        node.remove_folder("data").unwrap();
        assert_eq!(examine(node).unwrap(), Data::Ready);
    }

    #[tokio::test]
    async fn a_node_waits_at_an_empty_folder_until_that_is_deleted_and_leaves_none_itself() {
        let (_scratch, folder) = node_that_has_run();
        let mut waiting = std::pin::pin!(await_data(&folder));
        assert!(tokio::time::timeout(LOOK * 2, &mut waiting).await.is_err());
        folder.dir().unwrap().remove_folder("data").unwrap();
        waiting.await.unwrap();
        assert_eq!(examine(folder.dir().unwrap()).unwrap(), Data::Ready);
    }

    #[test]
    fn folders_whose_files_have_all_been_moved_away_may_be_waiting_for_a_disk_too() {
        let (_scratch, folder) = node_that_has_run();
        let (node, data) = (folder.dir().unwrap(), folder.data_dir().unwrap());
        data.make_folder("log").unwrap();
        let seat = data.make_folder(SEATS).unwrap().make_folder("0").unwrap();
        assert_eq!(examine(node).unwrap(), Data::Empty);
        seat.create("key", &[1]).unwrap();
        assert_eq!(examine(node).unwrap(), Data::Ready, "an earlier release leaves no owner's mark");
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_node_whose_data_was_on_another_disk_waits_for_it_whatever_lies_in_its_place() {
        let ((_scratch, folder), disk) = (node_that_has_run(), tempfile::tempdir_in("/dev/shm").unwrap());
        let node = folder.dir().unwrap();
        node.make_folder("data").unwrap().make_folder("log").unwrap();
        let swap = |out, back| node.rename("data", out).and_then(|()| node.rename(back, "data")).unwrap();
        std::os::unix::fs::symlink(disk.path(), node.path().join("disk")).unwrap();
        swap("covered", "disk");
        folder.accept_data().unwrap();
        assert_eq!(examine(node).unwrap(), Data::Ready);
        swap("disk", "covered");
        assert_eq!(examine(node).unwrap(), Data::Unmounted);
        folder.accept_data().unwrap();
        assert_eq!(examine(node).unwrap(), Data::Ready);
    }

    /// Runs a node's watch, and takes some of its files away after the first look.
    async fn take_from_under(folder: &Folder, name: &str) {
        let mut watching = std::pin::pin!(watch(folder.clone(), || false));
        assert!(tokio::time::timeout(LOOK * 2, &mut watching).await.is_err());
        std::fs::rename(folder.data().join(name), folder.path().join(name)).unwrap();
        assert!(matches!(tokio::time::timeout(LOOK * 60, watching).await, Ok(Err(NodeError::Moved))), "{name}");
    }

    #[tokio::test]
    async fn a_node_whose_files_are_moved_away_one_by_one_waits_whatever_it_has_written_meanwhile() {
        let (_scratch, folder) = node_that_has_run();
        let (node, data) = (folder.dir().unwrap(), folder.data_dir().unwrap());
        data.make_folder("council").unwrap();
        assert_eq!(examine(node).unwrap(), Data::Empty);

        data.create("owner-0", &[]).unwrap();
        data.make_folder("log").unwrap();
        take_from_under(&folder, "log").await;
        await_data(&folder).await.unwrap();
        take_from_under(&folder, "owner-0").await;
        assert_eq!(examine(node).unwrap(), Data::Emptied);
        node.remove_folder("data").unwrap();
        await_data(&Folder::new(folder.path().into())).await.unwrap();
        assert_eq!(examine(node).unwrap(), Data::Ready);
    }

    mod open_bugs {
        use super::*;

        /// P50. It looks just like a folder whose disk is late.
        #[tokio::test]
        #[should_panic(expected = "it waits for a person")]
        async fn a_node_whose_data_was_emptied_starts_by_itself() {
            let (_scratch, folder) = node_that_has_run();
            assert!(tokio::time::timeout(LOOK * 35, await_data(&folder)).await.is_ok(), "it waits for a person");
        }
    }

    #[tokio::test]
    async fn a_node_notices_that_another_folder_has_taken_the_place_of_its_data() {
        let (_scratch, folder) = node_that_has_run();
        folder.data_dir().unwrap();
        folder.dir().unwrap().set_aside("data").unwrap();
        folder.accept_data().unwrap();
        assert!(matches!(watch(folder, || false).await, Err(NodeError::Moved)));
    }
}
