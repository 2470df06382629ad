//! Saving trips: a driver's side of it, and what drivers and members say to each other. See `docs/saving.md`.

mod calls;
mod courier;
mod delivery;
mod draft;
mod driver;
mod enrolled;
mod links;
mod missing;
mod papers;
mod receipts;
mod securing;
mod sifting;
mod tag;
#[cfg(test)]
mod vectors;
mod withdrawing;

pub use self::calls::{AwaitSaved, Fate, FetchPapers, Filing, Inquire, Introduce, Offer, Recall, Recalled, Refusal};
pub use self::courier::{ContributeError, Courier, Receipt};
pub use self::driver::Driver;
pub use self::papers::{DRIVERS_ROWS, DRIVERS_UPLOADS, MAX_ROWS, Manifest, PIECE, Papers, TAG_BYTES};
pub use self::sifting::Overlaps;
pub use self::withdrawing::{WithdrawError, Withdrawn};
