//! Deadlines that no minority of the council can shorten.
//!
//! A leader chooses its block's entries and, within seconds, its time. So one block that is dated past a deadline shows
//! nothing: its leader may have left out all who were punctual. But of f+1 different leaders one is honest, and an honest
//! leader's block has the true time and all the entries that were waiting. Both ends of a wait are therefore counted by f+1.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

/// The time that f+1 leaders have reached.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Clock {
    /// The last f+1 different leaders, each with the time of its last block, the earliest first.
    leaders: Vec<(PublicKey, u64)>,
    /// An honest leader has made a block of this time or later.
    reached_ms: u64,
}

impl Clock {
    /// Takes note of a block. Only the sitting `members` count, since two councils may have more than f liars between them.
    pub fn note(&mut self, members: &[PublicKey], faults: usize, leader: PublicKey, time_ms: u64) {
        self.leaders.retain(|(id, _)| *id != leader && members.contains(id));
        self.leaders.push((leader, time_ms));
        if let Some(older) = self.leaders.len().checked_sub(faults + 1) {
            self.leaders.drain(..older);
            self.reached_ms = self.leaders[0].1;
        }
    }
}

/// A wait. The block that opens it may be dated back, so it starts to run only once an honest leader has set the time right.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Timer {
    pub opened_ms: u64,
    started_ms: Option<u64>,
}

impl Timer {
    pub fn new(opened_ms: u64) -> Self {
        Self { opened_ms, started_ms: None }
    }

    /// The timer after a block of time `now_ms`.
    pub fn after(self, clock: &Clock, now_ms: u64) -> Self {
        Self { started_ms: self.started_ms.or((clock.reached_ms >= self.opened_ms).then_some(now_ms)), ..self }
    }

    /// Whether so long has truly passed, and an honest leader has made a block since.
    pub fn has_run(&self, clock: &Clock, ms: u64) -> bool {
        self.started_ms.is_some_and(|started_ms| clock.reached_ms >= started_ms.saturating_add(ms))
    }
}
