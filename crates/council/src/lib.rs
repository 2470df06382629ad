//! The council orders opaque entries into blocks, and certifies each block with one threshold signature.
//!
//! Its members first [`found`] it together, which yields the [`GroupKey`] and leaves each a share of the secret. Each
//! then runs a [`Council`], hands it entries and reads [`Blocks`]. Everybody else needs only
//! [`CertifiedBlock::verify`], which starts nothing.
//!
//! Members sit for a *term*. Towards its end each becomes a [`Predecessor`] and deals its share to the [`Successor`]s,
//! along with a fresh key for their blocks. When those are ready, it [closes](Council::close) the term, and they [open](Convened::open) theirs. Who they are, and
//! when they are ready, is for the log's own state to say.
//!
//! Of n members, f = (n - 1) / 3 may lie, and a *quorum* of n - f must be up for the log to grow. Agreement is
//! Commonware's simplex, with its marshal to store and fetch blocks. No other crate names Commonware, and none of its
//! types appears in this one's interface.

mod abridged;
mod allowance;
mod archives;
mod ballots;
mod bar;
mod beacon;
mod block;
mod cache;
mod certificate;
mod chain;
mod clocks;
mod conduct;
mod config;
mod copies;
mod council;
mod door;
mod endorse;
mod engine;
mod feed;
mod founding;
mod fuse;
mod greeting;
mod handshake;
#[cfg(test)]
mod hostile;
mod informant;
mod inquiry;
mod journals;
mod keys;
mod limited_listener;
mod mending;
mod mesh;
mod notary;
mod outline;
mod past;
mod pieces;
mod pool;
mod pruning;
mod referee;
mod rejoin;
mod repair;
mod requests;
mod resharing;
mod rest;
mod runtime;
mod salvage;
mod scheme;
mod spread;
mod storage;
mod term;
mod timeouts;

pub use block::{Block, Header, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES, Stage};
pub use certificate::{Certificate, CertifiedBlock, Forged, GroupKey};
pub use conduct::{Conduct, Faithful};
pub use config::{Config, Error, Member, Outside};
pub use council::{Blocks, Convened, Council};
pub use endorse::Endorsement;
pub use founding::{found, founded};
pub use keys::{erase, holder, is_share};
pub use notary::Notary;
pub use pool::Rejected;
pub use referee::{Referee, Work};
pub use repair::fits;
pub use resharing::{Inheritance, Letter, Predecessor, Successor};
pub use term::{Opening, leader};
