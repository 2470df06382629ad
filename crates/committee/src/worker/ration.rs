//! How many results one conductor may give a member that has not asked for them.
//!
//! Each result is a fresh sharing, perhaps a thin one, that nobody has had cause to doubt. A liar that made them faster than
//! honest conductors can find them out would hold the next task up for ever.

use std::time::Duration;

/// The results that come without a pause. An honest conductor makes another only when its inputs or its holders fell short.
const FREE: u32 = 6;

/// One conductor's, in one task.
#[derive(Default)]
pub(super) struct Ration {
    results: u32,
    closed_until: Duration,
}

impl Ration {
    /// Whether the conductor's calls are answered.
    pub fn is_open(&self, now: Duration) -> bool {
        now >= self.closed_until
    }

    /// Counts a result. The pause after each doubles.
    pub fn spend(&mut self, now: Duration, timeout: Duration) {
        self.results = self.results.saturating_add(1);
        if let Some(beyond) = self.results.checked_sub(FREE) {
            self.closed_until = now + timeout * (1 << beyond.min(24));
        }
    }

    /// The member wants a result itself, and takes it from anybody.
    pub fn reopen(&mut self) {
        self.closed_until = Duration::ZERO;
    }
}
