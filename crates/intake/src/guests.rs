//! The callers that have shown an enrolment.

use std::collections::HashSet;

use ledgerline_committee::PublicKey;

const GENERATION: usize = 1 << 13;

/// The latest guests. One that is forgotten has a call fail, and introduces itself again.
#[derive(Default)]
pub(super) struct Guests {
    newer: HashSet<PublicKey>,
    older: HashSet<PublicKey>,
}

impl Guests {
    pub(crate) fn insert(&mut self, guest: PublicKey) {
        if self.newer.len() == GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(guest);
    }

    pub(crate) fn contains(&self, guest: &PublicKey) -> bool {
        self.newer.contains(guest) || self.older.contains(guest)
    }
}
