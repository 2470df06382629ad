//! Bringing into `data` all that the node has signed for in another folder: one that a mount has covered, or [the spare](super::spare).
//!
//! That folder is the one that the node ran on last. But it may have begun empty, so `data` keeps whatever it alone has. A merge that
//! is cut short can be done again.

use ledgerline_disk::{Dir, FileError};
use ledgerline_store::{Error, Store};

use super::owner::is_mark;
use super::parts::{self, FRAGMENTS, LOG, SEATS, SHARES};
use crate::folder::TERMS;
use crate::{Folder, log};

/// `name` is that of the part which `from` has been.
pub(super) fn merge(folder: &Folder, name: &str, from: &Dir) -> Result<(), FileError> {
    // It may have been deleted.
    if parts::is_blank(from)? {
        return Ok(());
    }
    let path = Vec::from_iter(name.split('/').skip(1));
    let make = || path.iter().try_fold(folder.data_dir()?.clone(), |above, inner| above.make_folder(inner));
    let into = make()?;
    if into.is(from) {
        return Ok(());
    }
    folder.claimant()?.iter().try_for_each(|owner| owner.check(from).map(drop))?;
    match path[..] {
        [] => [SEATS, FRAGMENTS, TERMS, LOG].into_iter().try_for_each(|part| merge_inner(folder, name, from, part)),
        [LOG] => log::merge(folder, from, &into),
        [SEATS, _, SHARES] => merge_stores(folder, &path.join("/"), from, &into),
        // Votes are of use only with their share. The later journal stands for the earlier.
        [TERMS, _] if ledgerline_council::holder(from)?.is_none() => Ok(()),
        [TERMS, term] => {
            let _retiring = folder.retire(&path.join("/"))?;
            let terms = folder.data_dir()?.make_folder(TERMS)?;
            ledgerline_council::erase(&terms, term).map_err(FileError::at(into.path()))?;
            copy_missing(folder, name, from, &make()?)
        }
        _ => copy_missing(folder, name, from, &into),
    }
}

fn merge_inner(folder: &Folder, name: &str, from: &Dir, inner: &str) -> Result<(), FileError> {
    from.folder(inner)?.map_or(Ok(()), |from| merge(folder, &format!("{name}/{inner}"), &from))
}

/// Files come after folders, and in the order of their names. So a term has its share only once it has all its votes, and its bar.
fn copy_missing(folder: &Folder, name: &str, from: &Dir, into: &Dir) -> Result<(), FileError> {
    let mut files = Vec::new();
    for entry in from.list()?.into_iter().filter(|it| !is_mark(&it.name) && it.name != parts::LOST_AND_FOUND) {
        match from.has_folder(&entry.name)? {
            true => merge_inner(folder, name, from, &entry.name)?,
            false => files.push(entry.name),
        }
    }
    files.iter().try_for_each(|file| if into.has(file)? { Ok(()) } else { into.copy_from(from, file) })
}

fn merge_stores(folder: &Folder, path: &str, from: &Dir, into: &Dir) -> Result<(), FileError> {
    let absorb = || match Store::open_in(from.clone()) {
        Err(Error::KeyLost) => Ok(()),
        other => {
            let seat = Dir::open(&into.path().with_file_name("."))?;
            super::open_store(&seat, || folder.retire(path))?.absorb(&other?)
        }
    };
    absorb().map_err(FileError::at(from.path()))
}
