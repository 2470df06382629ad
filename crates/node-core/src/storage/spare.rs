//! The folder in which a node runs while `data` is empty.
//!
//! An empty `data` may be a mount point, or wait for files that are on their way back. Either would hide or overwrite what the node
//! put there. So it runs in `spare/data`, beside its keys, and [merges](super::merge) that into `data` once anything whole is there.

use ledgerline_disk::{Dir, FileError};

use super::merge::merge;
use super::parts::{DATA, is_blank};
use crate::Folder;

pub(crate) const SPARE: &str = "spare";
/// Its name once it is merged, so that half of it is never merged again.
const SPENT: &str = "spare.spent";

/// Whether `data` is a folder with nothing in it.
pub(super) fn is_data_empty(node: &Dir) -> Result<bool, FileError> {
    Ok(node.has_folder(DATA)? && is_blank(&Dir::open(&node.path().join(DATA))?)?)
}

/// Whether a node that has the folder runs in it.
pub(crate) fn is_in_use(node: &Dir) -> Result<bool, FileError> {
    Ok(node.has(SPARE)? && is_data_empty(node)?)
}

/// Moves all that it has into `data`.
pub(super) fn give_up(folder: &Folder) -> Result<(), FileError> {
    let node = folder.dir()?;
    erase(node)?;
    let Some(spare) = node.folder(SPARE)? else { return Ok(()) };
    tracing::warn!(spare = %spare.path().display(), "moving what this node has saved there into `data`");
    spare.folder(DATA)?.iter().try_for_each(|from| merge(folder, DATA, from))?;
    node.rename(SPARE, SPENT).and_then(|()| node.sync())?;
    erase(node)
}

fn erase(node: &Dir) -> Result<(), FileError> {
    node.folder(SPENT)?.iter().try_for_each(|spent| super::erasing::shred_secrets(spent).and(node.remove_folder(SPENT)))
}
