//! Telling a node's own data from another's.
//!
//! A sharing has the same name at every seat, and a store holds its own key. So a fellow's shares would pass every local check, and
//! the node would compute with them as a liar does. `data`, and the folders of the log, of each term and of each seat, therefore have
//! a file whose name says whose they are, so rot cannot change that.

use std::io;

use ledgerline_committee::PublicKey;
use ledgerline_disk::{Dir, FileError};
use ledgerline_ledger::Network;

use super::DATA;
use crate::Folder;
use crate::folder::TERMS;

const PREFIX: &str = "owner-";

/// Whether a file is anybody's mark.
pub(super) fn is_mark(name: &str) -> bool {
    name.starts_with(PREFIX)
}

/// One node of one network.
pub struct Owner {
    node: PublicKey,
    file: String,
}

impl Owner {
    /// The owner that has this name in this network.
    pub fn new(node: PublicKey, network: &Network) -> Self {
        Self { node, file: format!("{PREFIX}{node}-in-{}", network.id()) }
    }

    /// Whether a folder has its mark. Fails if it has another's.
    pub(super) fn check(&self, folder: &Dir) -> Result<bool, FileError> {
        let marks = Vec::from_iter(folder.list()?.into_iter().filter(|it| is_mark(&it.name)));
        let Some(other) = marks.iter().find(|it| it.name != self.file) else { return Ok(!marks.is_empty()) };
        Err(anothers(folder, &format!("its file {}", other.name)))
    }

    /// The same for `data`. The first two releases left no mark, but a share of the council's key says whose it is.
    fn check_data(&self, data: &Dir) -> Result<(), FileError> {
        if self.check(data)? || !data.has_folder(TERMS)? {
            return Ok(());
        }
        let terms = Dir::open(&data.path().join(TERMS))?;
        for term in terms.list()?.into_iter().filter(|it| it.is_folder) {
            let holder = ledgerline_council::holder(&Dir::open(&terms.path().join(&term.name))?)?;
            if holder.is_some_and(|holder| holder != self.node) {
                return Err(anothers(data, &format!("its share in {TERMS}/{}", term.name)));
            }
        }
        Ok(())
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

fn anothers(folder: &Dir, evidence: &str) -> FileError {
    let advice = "put this node's own in its place, or move it away to start afresh";
    FileError::at(folder.path())(io::Error::other(format!("it is another node's, as {evidence} says; {advice}")))
}

impl Folder {
    /// Fails if `data` is that of another node or network. A node whose key or charter is missing or damaged fails later, for that reason.
    pub(super) fn check_owner(&self) -> Result<(), FileError> {
        match self.checked_owner() {
            Ok(Some(owner)) if self.dir()?.has_folder(DATA)? => owner.check_data(&Dir::open(&self.path().join(DATA))?),
            _ => Ok(()),
        }
    }

    /// Whose marks the open `data` gets. This fails for any of those reasons.
    pub fn claimant(&self) -> Result<Option<Owner>, FileError> {
        self.checked_owner()?.map(|owner| owner.check(self.data_dir()?).map(|_| owner)).transpose()
    }

    /// Whose the folder is, once it has joined a network.
    fn checked_owner(&self) -> Result<Option<Owner>, FileError> {
        if !self.dir()?.has("vouch")? {
            return Ok(None);
        }
        self.checked_vouch()?;
        Ok(Some(Owner::new(self.id()?, &self.network()?)))
    }
}
