//! The one number that says what the log accepts, and how committees compute. `docs/upgrades.md` says how to raise it.

use std::fmt;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};

/// A version of the protocol. A program replays blocks of all rules up to its own, and computes under its own alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Rules(pub u16);

static CURRENT: AtomicU16 = AtomicU16::new(3);

impl Rules {
    /// Those of the first release, which wrote the number nowhere.
    pub const FIRST: Self = Self(1);

    /// This program's. The versions of its links and its folders follow from them.
    pub fn current() -> Self {
        Self(CURRENT.load(Relaxed))
    }

    /// Those that come after these.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Has this process play the next release, so that the lab can rehearse a switch. It must come before all else.
    pub fn play_next_release() {
        CURRENT.fetch_add(1, Relaxed);
    }
}

impl Default for Rules {
    fn default() -> Self {
        Self::current()
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
