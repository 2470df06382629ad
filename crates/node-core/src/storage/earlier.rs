//! The `data` of the first three releases, which has no manifest. It gets one that lists whatever it has when it is first opened.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ledgerline_disk::{Dir, FileError};
use ledgerline_ledger::{Rules, Snapshot};

use super::owner::is_mark;
use super::{DATA, MANIFEST, MOUNTS, begin};
use crate::{Folder, log};

/// Their notes, beside `data`: that it is on a disk of its own, and that it lost its owner's mark under the running node.
const MOUNTED: &str = "data-is-mounted";
const EMPTIED: &str = "data-was-emptied";

/// The folders that one of them makes along with a `data` that was deleted, and how soon. The first release makes both in one call.
const REMADE: [(&str, Duration); 2] = [("council", Duration::from_millis(10)), ("log", Duration::from_secs(1))];

/// Whether every program that can run on a folder of some rules keeps the manifest, and watches `data`, by itself.
pub fn keeps_manifest(rules: Rules) -> bool {
    rules >= Rules(4)
}

pub(super) fn was_mounted(node: &Dir) -> Result<bool, FileError> {
    node.has(MOUNTED)
}

/// Whether a disk that is mounted at `data` cannot be one that their notes speak of, since it was made after those.
pub(super) fn is_another_disk(node: &Dir, data: &Dir) -> Result<bool, FileError> {
    let noted = [MOUNTED, EMPTIED].map(|note| written(node, note)).into_iter().flatten().max();
    let made = data.path().metadata().and_then(|it| it.created()).ok();
    Ok(!was_mounted(node)? || noted.zip(made).is_some_and(|(noted, made)| noted < made))
}

fn written(node: &Dir, name: &str) -> Option<SystemTime> {
    node.path().join(name).metadata().and_then(|it| it.modified()).ok()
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
/// taken. It is a backup if it has its owner's mark, or a log that ends before the switch or before that record.
pub(super) fn left(folder: &Folder, data: &Dir, is_on_record: bool) -> Result<bool, FileError> {
    let log = if data.has_folder("log")? { data.folder("log")? } else { None };
    let files = log.map(|log| log.list()).transpose()?.unwrap_or_default();
    if files.is_empty() || files.iter().any(|it| is_mark(&it.name)) {
        return Ok(false);
    }
    let (rules, recorded) = (folder.rules()?, written(folder.dir()?, MOUNTS));
    let ends_before = |log: Arc<Snapshot>| {
        let ended = UNIX_EPOCH + Duration::from_millis(log.tip.moment.unix_ms());
        log.tip.height > 0 && (log.state.rules() < rules || recorded.is_some_and(|recorded| ended < recorded))
    };
    let is_older = || log::peek(folder).map(|it| it.current()).is_ok_and(ends_before);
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
