//! Telling a node's own data from another's.
//!
//! A sharing has the same name at every seat, and a store holds its own key. So a fellow's shares would pass every local check, and
//! the node would compute with them as a liar does. `data` and each seat's folder therefore have an empty file whose name says whose
//! they are. It has no bytes that could rot.

use std::io;

use ledgerline_committee::PublicKey;
use ledgerline_disk::{Dir, FileError};
use ledgerline_ledger::Network;

use crate::Folder;

const PREFIX: &str = "owner-";

/// Whether a folder has anybody's mark.
pub(crate) fn is_owned(folder: &Dir) -> Result<bool, FileError> {
    Ok(folder.list()?.iter().any(|it| it.name.starts_with(PREFIX)))
}

/// One node of one network.
pub struct Owner {
    file: String,
}

impl Owner {
    /// The owner that has this name in this network.
    pub fn new(node: PublicKey, network: &Network) -> Self {
        Self { file: format!("{PREFIX}{node}-in-{}", network.id()) }
    }

    /// Whether a folder has its mark. Fails if it has another's.
    fn check(&self, folder: &Dir) -> Result<bool, FileError> {
        let marks = Vec::from_iter(folder.list()?.into_iter().filter(|it| it.name.starts_with(PREFIX)));
        let Some(other) = marks.iter().find(|it| it.name != self.file) else { return Ok(!marks.is_empty()) };
        let advice = format!(
            "it is another node's, as its file {} says; put this node's own in its place, or move it away to start afresh",
            other.name
        );
        Err(FileError::at(folder.path())(io::Error::other(advice)))
    }

    /// Marks a folder, unless it is another's.
    pub fn claim(&self, folder: &Dir) -> Result<(), FileError> {
        if !self.check(folder)?
            && let Err(error) = folder.create(&self.file, &[])
        {
            // A full disk must still serve what it holds. The next start tries again.
            tracing::warn!(%error, "cannot mark a folder as this node's");
        }
        Ok(())
    }
}

impl Folder {
    /// Fails if `data` is that of another node or network. A node whose key or charter is missing or damaged fails later, for that reason.
    pub fn check_owner(&self) -> Result<(), FileError> {
        match (self.checked_vouch().and_then(|_| self.owner()), Dir::open(self.path())?.folder("data")?) {
            (Ok(owner), Some(data)) => owner.check(&data).map(drop),
            _ => Ok(()),
        }
    }

    /// The same, but it also marks `data` as this node's.
    pub fn claim_data(&self) -> Result<(), FileError> {
        self.owner()?.claim(self.data_dir()?)
    }

    fn owner(&self) -> Result<Owner, FileError> {
        Ok(Owner::new(self.id()?, &self.network()?))
    }
}
