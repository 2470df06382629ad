//! What keeps old rows for ever, at a cost that hardly grows. `docs/design/archive.md` describes it.
//!
//! A committee [encrypts](cipher) uploads under shared keys, and lists them in a public [`Object`]. That is coded into
//! 1,024 [`Fragment`]s, of which any 256 suffice. [`Slots`] say which node [stores](Store) which fragment of every object. An
//! [`Archive`] sends, reads and counts fragments over a [`Transport`], and [`repair`] says when to make them again.
//! A partition's [`directory`] lists its objects and drivers, and a [`WholeCopy`] keeps every object in one folder.

mod access;
pub mod cipher;
mod code;
mod copy;
pub mod directory;
pub mod fake;
mod fragment;
mod header;
mod listing;
mod object;
pub mod repair;
mod slice;
mod store;
pub mod wire;

pub use access::{AT_ONCE, Archive, Census, Fetched, Losses, ReadError, Remade, Transport};
pub use code::{NEEDED, STRIPE};
pub use copy::WholeCopy;
pub use fragment::Fragment;
pub use header::Header;
pub use ledgerline_ledger::archive::{Name, Scope, sample_hash};
pub use ledgerline_ledger::{SLOTS, Slot, SlotSet, Slots};
pub use listing::{Encrypted, Listing};
pub use object::{Object, ObjectError};
pub use store::{DiskStore, Scrubbed, Store};
