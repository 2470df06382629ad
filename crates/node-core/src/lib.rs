//! What every part of a node stands on: its [`Folder`] and keys, its copy of the [log], and its seat on the [council].
//!
//! The parts share one [`Node`]. Nothing here holds a share of a trip.

mod address;
pub mod ailments;
mod config;
pub mod council;
mod error;
#[cfg(test)]
mod fixture;
mod folder;
mod keyring;
pub mod limits;
pub mod log;
pub mod memory;
mod node;
pub mod programs;
pub mod relay;
pub mod storage;
pub mod tap;
pub mod tenure;

use ledgerline_client::{blocking, lock};

pub use address::Address;
pub use config::Config;
pub use council::Engine;
pub use error::NodeError;
pub use folder::{Folder, Lock};
pub use keyring::Keyring;
pub use limits::Limits;
pub use node::Node;
