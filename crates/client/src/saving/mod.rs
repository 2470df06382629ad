//! Saving trips: a driver's side of it. See `docs/design/saving.md`.

mod archived;
mod chain;
mod courier;
mod delivery;
mod draft;
mod driver;
mod enrolled;
mod links;
mod missing;
mod notice;
mod recalling;
mod receipts;
mod securing;
mod sifting;
mod tag;
#[cfg(test)]
mod vectors;
mod withdrawing;

pub use self::courier::{ContributeError, Courier, LeftOut, Receipt};
pub use self::driver::Driver;
pub use self::sifting::Overlaps;
pub use self::withdrawing::{WithdrawError, Withdrawn};
