//! How much to ask of one member at a time. As in LEDBAT (RFC 6817), that grows only while it adds little to the round trip.

use std::time::Duration;

use crate::outline::PIECE_BYTES;

/// The most that one reply holds.
pub const MAX_BYTES: usize = 16 * PIECE_BYTES;
/// How long pieces may keep votes waiting.
const TARGET: Duration = Duration::from_millis(100);
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_PATIENCE: Duration = Duration::from_secs(16);

pub struct Window {
    pub bytes: usize,
    /// After so long a request is taken for lost.
    pub patience: Duration,
    quickest: Duration,
}

impl Window {
    pub fn new() -> Self {
        // A first reply that takes longer than this has waited in a queue already.
        Self { bytes: PIECE_BYTES, patience: LEAST_PATIENCE, quickest: TARGET }
    }

    pub fn answered(&mut self, bytes: usize, took: Duration) {
        self.quickest = self.quickest.min(took);
        self.patience = (4 * took).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        if took > self.quickest + TARGET {
            self.bytes = PIECE_BYTES.max(self.bytes / 2);
        } else if bytes + PIECE_BYTES > self.bytes {
            self.bytes = MAX_BYTES.min(self.bytes + PIECE_BYTES);
        }
    }

    pub fn lost(&mut self) {
        self.bytes = PIECE_BYTES;
        self.patience = MOST_PATIENCE.min(2 * self.patience);
    }
}
