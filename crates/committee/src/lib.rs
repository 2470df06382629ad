//! What a committee does with its shares.

mod keys;
mod parties;

pub use keys::{EpochKey, EpochSecret, PublicKey, Signature, SigningKey};
pub use parties::{Committee, Member};
