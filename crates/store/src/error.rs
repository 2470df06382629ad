//! What can go wrong.

use std::io;

use ledgerline_disk::FileError;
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
    /// The disk gave `EIO` for the batch. That may be a bad sector or may pass, so the batch is of no use now, and is kept.
    #[error("the disk cannot read {0}")]
    Unavailable(BatchId),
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
    /// Both copies of the key are absent or damaged, so nothing can be read.
    #[error("the store's key is lost")]
    KeyLost,
    /// One of the key's files holds a sound key that is not the one in use. It is left as it is.
    #[error("one of the store's files holds another store's key")]
    OtherKey,
    /// A later release wrote a segment.
    #[error("a segment is in format {0}, which this program cannot read; use the release of ledgerline that wrote it")]
    UnknownFormat(String),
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

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Io(error) => error,
            Error::Full => io::ErrorKind::StorageFull.into(),
            other => Self::other(other),
        }
    }
}

impl From<FileError> for Error {
    fn from(error: FileError) -> Self {
        io::Error::from(error).into()
    }
}

/// A failure to read a segment, before it is known whose batch that hurts.
#[derive(Debug)]
pub(crate) enum Fault {
    /// Its bytes are wrong, or some or all of them are gone.
    Rot,
    Unavailable,
    Other(Error),
}

impl Fault {
    pub fn in_batch(self, batch: BatchId) -> Error {
        match self {
            Self::Rot => Error::Damaged(batch),
            Self::Unavailable => Error::Unavailable(batch),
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
    /// A bad sector must not keep the other segments from being read. Running out of descriptors is another matter.
    fn from(error: io::Error) -> Self {
        const EIO: i32 = 5;
        let cause = error.get_ref().and_then(|it| it.downcast_ref::<FileError>()).map_or(&error, |it| &it.cause);
        if cause.raw_os_error() == Some(EIO) { Self::Unavailable } else { Self::Other(error.into()) }
    }
}
