//! A job's use of archived rows.
//!
//! A member first has the log's [leave], and fetches the ciphertext. Each piece of that is then decrypted, and each element that is read is
//! split into its fields, in [tasks](parts) whose results are further [inputs](inputs) of the chunks. They are the same for every round and
//! question, so they are [kept](shelf) on disk for the next. All of it can be made again, and none of it leaves the committee.

mod inputs;
mod leave;
mod parts;
mod shelf;

pub(super) use self::inputs::{Needs, Restored, make};
pub(super) use self::leave::Retired;
pub(super) use self::parts::Restoration;
pub(super) use self::shelf::Shelf;
