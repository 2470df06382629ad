//! The one number that says what the log accepts, and how committees compute. `docs/upgrades.md` says how to raise it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// A version of the protocol. A program replays blocks of all rules up to its own, and computes under its own alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Rules(pub u16);

impl Rules {
    /// Those of the first release, which wrote the number nowhere.
    pub const FIRST: Self = Self(1);
    /// This program's.
    pub const CURRENT: Self = Self(2);
}

impl Default for Rules {
    fn default() -> Self {
        Self::CURRENT
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
