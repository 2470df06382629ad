//! What a committee does with its shares, with no sockets, disks or clocks. `docs/design/protocol.md` is the specification.
//!
//! A protocol is a plain async function over a [`Context`], which every member runs on its own shares:
//!
//! ```
//! # use ledgerline_committee::{Context, Halt};
//! # use ledgerline_sharing::{Fp, Product, Shares};
//! async fn total(cx: &mut Context, price: &Shares, amount: &Shares) -> Result<Fp, Halt> {
//!     let sums = cx.multiply(&[Product::inner(price, amount)]).await?;
//!     Ok(cx.open(&sums[0]).await?[0])
//! }
//! ```
//!
//! A [`Worker`] runs such a [`Program`] for one member, attempt after attempt, until one gives a result. Its host feeds
//! it messages and the time, and gets back messages to send, the result, and [`Verdict`]s on those who lied.

mod attempt;
mod ballot;
mod choice;
mod class;
mod conduct;
mod context;
mod exchange;
mod fold;
pub mod gadget;
pub mod handover;
mod keys;
pub mod message;
pub mod note;
mod parties;
pub mod pouch;
mod protocol;
mod rules;
mod scheduler;
mod task;
mod upload;
mod verdict;
mod worker;
mod workings;

pub use ballot::{Ballot, Choice, SignedBallot, TwoBallots};
pub use choice::{one_of_each, one_of_each_and_extra};
pub use class::{Class, USUAL_RATE};
pub use conduct::{Conduct, Honest, Moment};
pub use context::{Context, Halt};
pub use fold::{Recipe, Terms};
pub use keys::{EpochKey, EpochSecret, EpochSignature, Keys, PublicKey, Signature, SigningKey};
pub use parties::{Committee, Member};
pub use protocol::{
    Borrower, Fallback, FallbackCause, Lender, SealKey, SealedTable, WORTH_KINGS, rescue, rescue_through_kings,
    transfer, transfer_by_dealing, transfer_memory, transfer_through_kings,
};
pub use rules::{Feature, Rules};
pub use scheduler::{Grant, Scheduler, budget};
pub use task::{Input, Place, Plan, Program, Task, Ticket};
pub use upload::{Upload, UploadError};
pub use verdict::{Evidence, Offence, Verdict};
pub use worker::{Event, Host, Slowness, SuspectList, WaitingRoom, Worker};
