//! Lets a write that finds the disk full go ahead of the merges that have borrowed room.

use std::sync::{PoisonError, RwLock};

use crate::Error;

/// Shared by the merges under way. A process has all its stores on one disk, and a merge borrows room there for a second copy.
pub(crate) static MERGES: RwLock<()> = RwLock::new(());

/// Writes something, and if the disk is full writes it again once no merge has any of the room.
pub(crate) fn ahead_of_merges(write: impl Fn() -> Result<(), Error>) -> Result<(), Error> {
    match write() {
        Err(Error::Full) => {
            let _alone = MERGES.write().unwrap_or_else(PoisonError::into_inner);
            write()
        }
        done => done,
    }
}
