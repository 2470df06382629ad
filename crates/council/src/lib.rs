//! The council orders opaque entries into blocks, and certifies each block with one threshold signature.
//!
//! Its members first [`found`] it together, which yields the [`GroupKey`] and leaves each a share of the secret. Each
//! then runs a [`Council`], hands it entries and reads [`Blocks`]. Everybody else needs only
//! [`CertifiedBlock::verify`], which starts nothing.
//!
//! Of n members, f = (n - 1) / 3 may lie, and a *quorum* of n - f must be up for the log to grow. Agreement is
//! Commonware's simplex, with its marshal to store and fetch blocks. No other crate names Commonware, and none of its
//! types appears in this one's interface.

mod beacon;
mod block;
mod certificate;
mod chain;
mod config;
mod council;
mod engine;
mod feed;
mod founding;
mod inquiry;
mod keys;
mod mesh;
mod pool;
mod rejoin;
mod repair;
mod runtime;
mod spread;
mod storage;

pub use block::{Block, Header, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES};
pub use certificate::{Certificate, CertifiedBlock, Forged, GroupKey};
pub use config::{Config, Error, Member};
pub use council::{Blocks, Council};
pub use founding::found;
pub use pool::Rejected;
