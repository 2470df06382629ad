//! What can go wrong.

use std::io;

use ledgerline_sharing::Digest;

use crate::BatchId;

/// Why the store could not do something.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// There is no room. Nothing was lost, and the call can be made again.
    #[error("the disk is full")]
    Full,
    /// The sharing was never committed, or is forgotten.
    #[error("{0} is not held here")]
    Missing(BatchId),
    /// The batch has rotted. Staging and committing it again repairs it.
    #[error("{0} is damaged on disk")]
    Damaged(BatchId),
    /// Nothing is staged under this name.
    #[error("sharing {0:?} is not staged here")]
    NotStaged(Digest),
    /// A table to be written has no columns, has ragged ones, or comes twice.
    #[error("table {0} must come once, with one or more columns of one length")]
    BadTable(u32),
    /// A read goes beyond the rows or the columns of a table.
    #[error("table {0} has no such rows or column")]
    OutOfRange(u32),
    /// Another process has the folder open.
    #[error("another process is using the store")]
    InUse,
    /// The key is gone or damaged, so nothing can be read. [`Store::erase_folder`](crate::Store::erase_folder) clears
    /// the way for an empty store.
    #[error("the store's key is lost")]
    KeyLost,
    /// The store has been erased.
    #[error("the store has been erased")]
    Erased,
    /// Any other failure of the disk.
    #[error("the disk failed: {0}")]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error),
        }
    }
}

/// A failure to read a segment, before it is known whose batch that hurts.
#[derive(Debug)]
pub(crate) enum Fault {
    Rot,
    Other(Error),
}

impl Fault {
    pub fn in_batch(self, batch: BatchId) -> Error {
        match self {
            Self::Rot => Error::Damaged(batch),
            Self::Other(error) => error,
        }
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl From<io::Error> for Fault {
    /// A file that is gone, is short or has a bad sector has rotted. Running out of descriptors is another matter.
    fn from(error: io::Error) -> Self {
        const EIO: i32 = 5;
        let lost = matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof);
        if lost || error.raw_os_error() == Some(EIO) { Self::Rot } else { Self::Other(error.into()) }
    }
}
