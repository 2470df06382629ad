//! One member's shares of one partition, on disk.
//!
//! The unit of writing is the *batch*: some tables of columns, and a blob of public metadata. It is first *staged*
//! under the name of its sharing, which makes it durable, so that the member can sign for it. When the log takes it, it
//! is *committed* at its sequence number, beside any other sharing of it, and stays until it is *forgotten*. A member may
//! lack some batches.
//!
//! Batches live in *segments*: immutable files, encrypted and authenticated block by block, under a key that
//! [`Store::erase`] destroys. There is no index beside them that could disagree with them. Each says what it holds, and
//! of two that hold one sharing the newer counts, so every change is a single rename.
//!
//! Every call blocks. Any number of threads may read and write at once.

mod absorb;
mod batch;
mod catalogue;
mod disk;
mod error;
mod file_name;
mod key;
mod layout;
mod merges;
mod segment;
mod snapshot;
mod store;
#[cfg(test)]
mod tests;
mod tidy;
mod vault;
mod writer;

pub use batch::{BatchId, Held, Shape, Table};
pub use error::Error;
pub use snapshot::{Columns, Selection, Snapshot};
pub use store::{Listing, Store};

/// Locks state that is consistent between any two statements, so that a panic elsewhere does not spread.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
