//! All that nodes and clients say to each other.
//!
//! [`wire`] lists every message and call, and the other modules have those of one protocol each. What the workers of a task
//! say is `ledgerline_committee`'s, and travels in these. The lab's `wire.snapshot` holds the encoding.

pub mod addresses;
pub mod amending;
pub mod directory;
pub mod fragments;
pub mod repair_sessions;
pub mod rounds;
pub mod saving;
pub mod testimony;
pub mod wire;
