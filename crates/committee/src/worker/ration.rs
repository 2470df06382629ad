//! How much one coordinator may ask of a member in one task: calls, attempts, and results that the member has not asked for.
//!
//! Each result is a fresh sharing, perhaps a thin one, that nobody has had cause to doubt. A liar that made them faster than
//! honest coordinators can find them out would hold the next task up for ever.

use std::time::Duration;

/// The results that come without a pause. An honest coordinator makes another only when its inputs or its holders fell short.
const FREE: u32 = 6;
/// The calls that are answered at once, before each attempt. An honest coordinator makes one a timeout.
const CALLS: u32 = 8;

/// One coordinator's, in one task.
#[derive(Default)]
pub(super) struct Ration {
    results: u32,
    attempts: u32,
    closed_until: Duration,
    /// Each call since the last attempt has put this off by half a timeout.
    called_until: Duration,
}

impl Ration {
    /// Whether the coordinator's calls are answered.
    pub fn is_open(&self, now: Duration) -> bool {
        now >= self.closed_until
    }

    /// Counts a call, unless they come too fast. An answer can be thousands of times as long.
    pub fn hears_call(&mut self, now: Duration, timeout: Duration) -> bool {
        let is_heard = self.called_until < now + timeout / 2 * CALLS;
        if is_heard {
            self.called_until = self.called_until.max(now) + timeout / 2;
        }
        is_heard
    }

    /// Counts an attempt. An honest coordinator pauses once it has lost its `allowance` to liars, and a timeout longer each time, up
    /// to 64. Well after that, a member holds every coordinator to half of those pauses.
    pub fn join(&mut self, now: Duration, timeout: Duration, allowance: u32) {
        (self.attempts, self.called_until) = (self.attempts.saturating_add(1), now);
        let beyond = self.attempts.saturating_sub(allowance + FREE);
        self.closed_until = self.closed_until.max(now + timeout / 2 * beyond.min(64));
    }

    /// Counts a result. The pause after each doubles.
    pub fn spend(&mut self, now: Duration, timeout: Duration) {
        self.results = self.results.saturating_add(1);
        if let Some(beyond) = self.results.checked_sub(FREE) {
            self.closed_until = self.closed_until.max(now + timeout * (1 << beyond.min(24)));
        }
    }

    /// The member wants a result itself, and takes it from anybody.
    pub fn reopen(&mut self) {
        self.closed_until = Duration::ZERO;
    }
}
