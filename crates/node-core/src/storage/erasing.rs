//! Destroying a part of `data`, also on a full disk.

use std::io::{self, ErrorKind};

use ledgerline_disk::{Dir, FileError};

use super::owner::is_mark;
use super::parts::is_secret;
use crate::Folder;

impl Folder {
    /// Takes a folder in `data` off the manifest, and has `erase` destroy it. This blocks.
    ///
    /// Both overwrite files, which takes room where a file system copies on write. If there is none, the bulk goes first.
    pub fn erase_part(&self, name: &str, erase: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let attempt = || self.retire(name).map_err(io::Error::from).and_then(|_retiring| erase());
        match attempt() {
            Err(error) if is_full(&error) => {
                self.data_dir()?.folder(name)?.iter().try_for_each(remove_bulk)?;
                attempt()
            }
            outcome => outcome,
        }
    }
}

pub(super) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Leaves the files that show a part to be there, and those that must be overwritten.
fn remove_bulk(part: &Dir) -> Result<(), FileError> {
    for_each_file(part, &|dir, file| if is_mark(file) || is_secret(file) { Ok(()) } else { dir.remove(file) })
}

pub(super) fn shred_secrets(part: &Dir) -> Result<(), FileError> {
    for_each_file(part, &|dir, file| if is_secret(file) { dir.shred(file) } else { Ok(()) })
}

fn for_each_file(dir: &Dir, work: &impl Fn(&Dir, &str) -> Result<(), FileError>) -> Result<(), FileError> {
    for entry in dir.list()? {
        match entry.is_folder {
            true => dir.folder(&entry.name)?.iter().try_for_each(|inner| for_each_file(inner, work))?,
            false => work(dir, &entry.name)?,
        }
    }
    dir.sync()
}
