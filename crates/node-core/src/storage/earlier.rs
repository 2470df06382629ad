//! The `data` of the first three releases, which has no manifest. It gets one that lists whatever it has when it is first opened.

use std::time::Duration;

use ledgerline_disk::{Dir, FileError};

use super::owner::is_mark;
use super::{DATA, MANIFEST, begin};
use crate::{Folder, log};

/// Their notes, beside `data`: that it is on a disk of its own, and that it lost its owner's mark under the running node.
const MOUNTED: &str = "data-is-mounted";
const EMPTIED: &str = "data-was-emptied";

/// The folders that one of them makes along with a `data` that was deleted, and how soon. The first release makes both in one call.
const REMADE: [(&str, Duration); 2] = [("council", Duration::from_millis(10)), ("log", Duration::from_secs(1))];

pub(super) fn was_mounted(node: &Dir) -> Result<bool, FileError> {
    node.has(MOUNTED)
}

pub(super) fn forget_notes(node: &Dir) -> Result<(), FileError> {
    for note in [MOUNTED, EMPTIED] {
        if node.has(note)? {
            node.remove(note).and_then(|()| node.sync())?;
        }
    }
    Ok(())
}

/// Whether `data` is as one of them leaves it: with a log, which has no mark.
///
/// If this release has had the folder, so that it `is_on_record`, that could also be what a running node wrote after its files were
/// taken. It is a backup if it has its owner's mark, or a log from before the switch.
pub(super) fn left(folder: &Folder, data: &Dir, is_on_record: bool) -> Result<bool, FileError> {
    let log = if data.has_folder("log")? { data.folder("log")? } else { None };
    let files = log.map(|log| log.list()).transpose()?.unwrap_or_default();
    if files.is_empty() || files.iter().any(|it| is_mark(&it.name)) {
        return Ok(false);
    }
    let rules = folder.rules()?;
    let is_older =
        || log::peek(folder).map(|it| it.current()).is_ok_and(|it| it.tip.height > 0 && it.state.rules() < rules);
    let is_owned = data.list()?.iter().any(|it| is_mark(&it.name));
    Ok(is_owned || (!folder.dir()?.has(EMPTIED)? && (!is_on_record || is_older())))
}

/// Takes a `data` that an earlier program has made again, while it ran as this one's child. A mount point that somebody has made
/// is older than what the program put in it.
pub fn accept_remade(folder: &Folder) -> Result<(), FileError> {
    let Some(data) = folder.dir()?.folder(DATA)? else { return Ok(()) };
    let born = |name| data.path().join(name).metadata().and_then(|it| it.created()).ok();
    let gap = |name| born(name)?.duration_since(born(".")?).ok();
    let is_remade = REMADE.iter().any(|&(name, longest)| gap(name).is_some_and(|gap| gap <= longest));
    if is_remade && folder.data_dir()?.is_displaced() && data.shares_mount_with(folder.dir()?) && !data.has(MANIFEST)? {
        begin(&Folder::new(folder.path().into()))?;
    }
    Ok(())
}
