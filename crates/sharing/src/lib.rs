//! The algebra under Ledgerline. Nothing here knows of keys, messages or time.
//!
//! The layers, each built on those before it: the [field](Fp), [vectors](vector) of its elements,
//! [polynomials](polynomial) and their [decoding](decode), [dealings](dealing) and [packed ones](packing),
//! [products](Product), and the [sumcheck] that proves them.

pub mod dealing;
mod decode;
mod digest;
mod field;
mod outline;
pub mod packing;
pub mod polynomial;
mod prg;
mod product;
mod roots;
mod scattering;
mod shares;
pub mod sumcheck;
pub mod vector;

pub use decode::{Decoded, decode};
pub use digest::Digest;
pub use field::{Ext, Field, Fp};
pub use outline::Outline;
pub use prg::{Prg, Seed};
pub use product::{Factor, Product, Runs};
pub use roots::inverse_fourth_roots;
pub use shares::Shares;
