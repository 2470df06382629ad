//! What drivers and analysts use. It trusts the charter and its own clock, and checks everything else.
//!
//! A [`Client`] keeps a [`Replica`] of the log's state, which a [`Follower`] feeds from whichever nodes answer. The
//! worst that such a gateway can do is to say nothing. Nodes follow the log with these same two parts.

mod alarms;
mod analyst;
mod backoff;
mod catalogues;
mod client;
mod clock;
pub mod files;
mod follower;
pub mod home;
pub mod reach;
mod replica;
mod roll_call;
pub mod saving;
pub mod securing;
mod survey;
mod tallies;
mod unreadable;
mod upgrade;

pub use alarms::{alarms, has_left, may_have_fragments, notices, standstill};
pub use analyst::{
    ArchiveRead, Backlog, BadExhibit, Brief, Caveats, Earlier, Exhibit, Futile, Headway, Holdup, Interim,
    LastPublished, Listed, Listing, Outlook, Precedents, Prospect, Refused, Run, Sampled, Scope, SeriesSoFar, Shown,
    Similar, Standing, TooMuchArchive, UsesUp, Weighed, bases, check_whole, explanation, framed, held_because,
    is_interim, named_version, offered_version, on_cells_left_out, printed_basis, printed_row, printed_table, spending,
    weigh,
};
pub use backoff::Backoff;
pub use catalogues::Catalogues;
pub use client::{Client, recall};
pub use clock::{RECENT, age, is_current, is_fresh, is_recent, now_ms, roughly, was_fresh};
pub use follower::{Follower, Gatherer, Owners};
pub use replica::{Applied, BadUpdate, Replica, Step, Verified};
pub use roll_call::RollCall;
pub use survey::{Survey, gather_pledges, has_stopped, survey};
pub use tallies::{archive_summary, tallies};
pub use unreadable::Unreadable;
pub use upgrade::{Upgrade, when_to_switch};

/// Locks state that is consistent between any two statements, so that a panic elsewhere does not spread.
pub fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// Runs work that computes or waits for the disk, off the threads that serve links.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}

/// Starts such work, which is finished whether or not anybody waits for it. Nothing else may start a thread: in the simulator
/// there is only one.
pub fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> tokio::task::JoinHandle<T> {
    let Some(simulator) = ledgerline_net::simulator::installed() else { return tokio::task::spawn_blocking(work) };
    // Boxed, or every kind of work would have a second kind of task compiled for it.
    let work: Box<dyn FnOnce() -> T + Send> = Box::new(work);
    tokio::spawn(async move {
        simulator.before_work().await;
        let done = work();
        simulator.after_work().await;
        done
    })
}
