//! The parts of `data`: the folders in which a node keeps what it signs for.
//!
//! An empty folder of the right name may be a mount point, or what a move has left. So a part has a file that shows it to be there.

use ledgerline_disk::{Birth, Dir, FileError};

use super::owner::is_mark;
use crate::folder::TERMS;

/// Parts are named by their paths in the node's folder, and this is the one that has the others.
pub(super) const DATA: &str = "data";
pub(super) const LOG: &str = "log";
/// A new file system has this folder.
pub(super) const LOST_AND_FOUND: &str = "lost+found";
const KEYS: [&str; 2] = ["key", "key2"];
/// The folder in `data` that has one for each seat.
pub const SEATS: &str = "seats";
/// The folder in `data` that has the archive's fragments.
pub const FRAGMENTS: &str = "fragments";
/// The folder in a seat's that has its store.
pub const SHARES: &str = "shares";

/// What shows a part to be there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sign {
    /// Its owner's mark.
    Mark,
    /// The same, but a running node writes it again, as it does all the log's files. To stop would close their last copies.
    MendedMark,
    /// Either copy of the store's key, which a running node writes again too.
    Key,
    /// The parts in it.
    None,
}

impl Sign {
    /// That of the folder with this name, if it is a part.
    fn of(name: &str) -> Option<Self> {
        match Vec::from_iter(name.split('/'))[1..] {
            [] | [FRAGMENTS] | [SEATS | TERMS, _] => Some(Self::Mark),
            [LOG] => Some(Self::MendedMark),
            [SEATS | TERMS] => Some(Self::None),
            [SEATS, _, SHARES] => Some(Self::Key),
            _ => None,
        }
    }

    fn is(self, file: &str) -> bool {
        match self {
            Self::Mark | Self::MendedMark => is_mark(file),
            Self::Key => KEYS.contains(&file),
            Self::None => false,
        }
    }
}

/// One of them, held open.
#[derive(Debug)]
pub(super) struct Part {
    pub name: String,
    pub dir: Dir,
    pub sign: Sign,
    /// The file that showed it.
    pub shown_by: Option<String>,
    /// Whether it is on another mount than the folder above it.
    pub is_mounted: bool,
    pub birth: Birth,
}

impl Part {
    /// Opens one in a node's folder, unless no folder has that name.
    pub fn open(node: &Dir, name: &str) -> Result<Option<Self>, FileError> {
        let Some(dir) = node.has_folder(name)?.then(|| node.folder(name)).transpose()?.flatten() else {
            return Ok(None);
        };
        let sign = Sign::of(name).unwrap_or(Sign::None);
        let shown_by = dir.list()?.into_iter().map(|it| it.name).find(|file| sign.is(file));
        let above = name.rsplit_once('/').map(|(above, _)| node.folder(above)).transpose()?.flatten();
        let is_mounted = !dir.shares_mount_with(above.as_ref().unwrap_or(node));
        Ok(Some(Self { name: name.into(), birth: dir.birth()?, dir, sign, shown_by, is_mounted }))
    }

    pub fn is_shown(&self) -> bool {
        self.sign == Sign::None || self.shown_by.is_some()
    }

    /// Whether the file that showed it has gone since.
    pub fn has_lost_its_sign(&self) -> Result<bool, FileError> {
        self.shown_by.as_ref().map_or(Ok(false), |file| Ok(!self.dir.has(file)?))
    }
}

/// Whether a folder has what shows the part of some name.
pub(super) fn is_shown_in(dir: &Dir, name: &str) -> Result<bool, FileError> {
    let sign = Sign::of(name).unwrap_or(Sign::None);
    Ok(sign == Sign::None || dir.list()?.iter().any(|file| sign.is(&file.name)))
}

/// Whether a file is a store's key, or a share of the council's.
pub(super) fn is_secret(file: &str) -> bool {
    KEYS.contains(&file) || ledgerline_council::is_share(file)
}

pub(super) fn is_blank(dir: &Dir) -> Result<bool, FileError> {
    Ok(dir.list()?.iter().all(|it| it.name == LOST_AND_FOUND))
}

/// Whether a part has nothing but other parts.
pub(super) fn is_container(name: &str) -> bool {
    Sign::of(name) == Some(Sign::None)
}

/// Whether a part is one of those in `data` itself, which a node never deletes.
pub(super) fn is_lasting(name: &str) -> bool {
    name.split('/').count() == 2
}

/// Whether a part is a folder, or lies in it.
pub(super) fn is_within(name: &str, folder: &str) -> bool {
    name.strip_prefix(folder).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// The names that may be parts, each after the one that it is in. Without `with_inner`, seats and terms are left out.
pub(super) fn names(data: &Dir, with_inner: bool) -> Result<Vec<String>, FileError> {
    let mut names = vec![DATA.to_owned(), format!("{DATA}/{FRAGMENTS}")];
    for top in [LOG, TERMS, SEATS] {
        names.push(format!("{DATA}/{top}"));
        if top == LOG || !with_inner || !data.has_folder(top)? {
            continue;
        }
        for inner in data.folder(top)?.map(|it| it.list()).transpose()?.unwrap_or_default() {
            names.push(format!("{DATA}/{top}/{}", inner.name));
            names.extend((top == SEATS).then(|| format!("{DATA}/{top}/{}/{SHARES}", inner.name)));
        }
    }
    Ok(names)
}
