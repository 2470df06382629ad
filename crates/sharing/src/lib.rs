//! The algebra under Ledgerline. Nothing here knows of keys, messages or time.

mod digest;
mod field;
mod prg;

pub use digest::Digest;
pub use field::{Ext, Field, Fp};
pub use prg::{Prg, Seed};
