//! Links between nodes, and between clients and nodes.
//!
//! A link is one TCP connection under TLS 1.3, on which both ends prove an Ed25519 key. The end that has something to
//! say opens it, and closes it when idle. It carries *messages*, which may be lost, and *calls*, which end in a reply or
//! an error. Nothing here retries: the protocols above know what is still worth sending.
//!
//! All links share one sender, which keeps to the rate of the uplink and divides it among [classes](ledgerline_committee::Class).
//!
//! Anyone may connect. The [`Host`] gives each key a [`Standing`], and each standing has [`Limits`] of its own, so a
//! flood of strangers takes nothing that nodes need. Within a standing, whoever has most is the first to go short.

mod activity;
mod config;
mod endpoint;
mod error;
mod flight;
mod frame;
mod host;
mod inbound;
mod lag;
mod outbound;
mod outbox;
mod outlet;
mod party;
mod peer;
mod quota;
mod rate;
mod reader;
mod seats;
mod sender;
mod shared;
pub mod simulator;
mod sounding;
mod stamps;
mod tls;
mod turnstile;
mod window;
mod writer;

pub use activity::{Activity, Busy, Spent};
pub use config::{Cap, Config, Limits, Standing};
pub use endpoint::{Endpoint, Listener, Traffic};
pub use error::CallError;
pub use host::{BoxFuture, Host};
pub use lag::LONGEST_LAG;
pub use outbox::Topic;
pub use peer::Peer;
pub use seats::{Doorway, Seat};
pub use tls::UNSENT;

/// Locks state that is consistent between any two statements, so that a panic elsewhere does not spread.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
