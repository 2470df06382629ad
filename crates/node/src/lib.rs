//! The program that volunteers run.
//!
//! [`run`] starts a node from its [`Folder`]. Its parts share one [`Node`], which holds the keys, the links and the log,
//! and `dispatch.rs` hands them what peers send. A node has no orderly way to stop: it is built to be killed.

mod dispatch;
mod folder;
mod jobs;
mod log;
mod node;
mod run;
pub mod seat;
mod tasks;

pub use folder::{Config, CouncilLinks, Folder, Lock};
pub use node::Node;
pub use run::{NodeError, found, run};

/// Locks state that is consistent between any two statements, so that a panic elsewhere does not spread.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// Runs work that computes or waits for the disk, off the threads that serve links.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}
