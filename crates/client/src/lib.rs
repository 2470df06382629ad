//! What drivers and analysts use. It trusts the charter and its own clock, and checks everything else.
//!
//! A [`Client`] keeps a [`Replica`] of the log's state, which a [`Follower`] feeds from whichever nodes answer. The
//! worst that such a gateway can do is to say nothing. Nodes follow the log with these same two parts.

mod analyst;
mod client;
pub mod files;
mod follower;
pub mod papers;
mod replica;
pub mod rounds;
pub mod wire;

pub use analyst::{Holdup, Refused};
pub use client::Client;
pub use follower::Follower;
pub use replica::{Applied, BadUpdate, Replica, Step, Verified, age, is_fresh, now_ms};
