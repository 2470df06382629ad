//! The way to a node's files.
//!
//! A read that gives no value has one of three outcomes, and each asks for something else:
//!
//! - **Absent:** the folder is in its place, and has no such file. This is [`Found::Absent`], or `None`.
//! - **Damaged:** the bytes were read, and are wrong. This is [`Found::Damaged`]. Mend the file from another copy, or
//!   [set it aside](Dir::set_aside).
//! - **Unavailable:** any error, `EIO` too. This is `Err`, and says nothing about the file. Try again, or stop.
//!
//! Linux marks the pages of a failed sync clean, so a second sync succeeds and saves nothing. After one has failed, write the
//! bytes again. Every call here that both writes and syncs may simply be repeated.
//!
//! Every call blocks.

mod clock;
mod dir;
pub mod faults;
mod file;
mod nameless;
#[cfg(test)]
mod tests;

use std::io;
use std::path::{Path, PathBuf};

pub use clock::time_taken;
pub use dir::{Birth, Dir, Entry, Stamp, tree_bytes};
pub use file::File;
pub use nameless::nameless_bytes;

/// An error means that the file is unavailable. It may well be sound.
pub type Result<T> = std::result::Result<T, FileError>;

/// What went wrong, and with which file.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {cause}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// What went wrong.
    pub cause: io::Error,
}

impl FileError {
    /// For `map_err`.
    pub fn at<E: Into<io::Error>>(path: &Path) -> impl FnOnce(E) -> Self {
        move |cause| Self { path: path.to_owned(), cause: cause.into() }
    }
}

impl From<FileError> for io::Error {
    fn from(error: FileError) -> Self {
        Self::new(error.cause.kind(), error)
    }
}

/// What a read found, if the disk answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Found<T> {
    /// The file holds this.
    Sound(T),
    /// There is no such file.
    Absent,
    /// The file was read, and makes no sense.
    Damaged,
}
