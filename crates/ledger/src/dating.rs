//! Jumps of the log's date, and what they say of the council's clocks.
//!
//! Clocks that go wrong make the date jump, and so do clocks that are put right, and an outage. The latest date is believed.
//! If it undoes an earlier jump, all that was saved between the two was saved between the dates on either side.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Moment, Position};

const DAY_MS: u64 = 86_400_000;
/// Under any difference between time zones, and far over the time between two blocks.
const LEAST_JUMP_MS: u64 = 10 * 60_000;
/// A shorter jump forward takes little off a month.
const LEAST_LEAP_MS: u64 = 2 * DAY_MS;
/// How long volunteers have to put their clocks right after a leap.
const DOUBT_MS: u64 = DAY_MS;

/// Two consecutive blocks whose dates are far apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Jump {
    /// The first position with the new date.
    first: Position,
    from_ms: u64,
    to_ms: u64,
}

impl Jump {
    fn is_a_leap(self) -> bool {
        self.to_ms.saturating_sub(self.from_ms) >= LEAST_LEAP_MS
    }

    /// Whether it goes back into the time that an earlier one skipped, or forward over the time from which that went back.
    fn undoes(&self, earlier: &Self) -> bool {
        earlier.from_ms <= self.to_ms
            && (self.to_ms < earlier.to_ms.min(self.from_ms) || self.from_ms < earlier.from_ms)
    }
}

/// How the log's date has moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Dating {
    /// The date of the last block, and the first position after it.
    last_block: Option<(u64, Position)>,
    jumps: Arc<Vec<Jump>>,
    /// By the log's clock.
    doubted_until_ms: u64,
}

impl Dating {
    /// Ends a block. Returns how much of the time that the log's clock has counted turns out never to have passed.
    pub fn note(&mut self, now: Moment, next: Position) -> u64 {
        let jump = self.jump_to(now);
        self.last_block = Some((now.unix_ms(), next));
        let Some(jump) = jump else { return 0 };
        if jump.is_a_leap() {
            self.doubted_until_ms = now.time_ms.saturating_add(DOUBT_MS);
        }
        let is_a_return = self.jumps.iter().any(|earlier| jump.undoes(earlier));
        Arc::make_mut(&mut self.jumps).push(jump);
        if is_a_return { jump.from_ms.saturating_sub(jump.to_ms) } else { 0 }
    }

    /// Whether the date has leapt lately, or does so in the block that is being applied.
    pub fn doubts(&self, now: Moment) -> bool {
        now.time_ms < self.doubted_until_ms || self.jump_to(now).is_some_and(Jump::is_a_leap)
    }

    fn jump_to(&self, now: Moment) -> Option<Jump> {
        let (from_ms, first) = self.last_block?;
        (from_ms.abs_diff(now.unix_ms()) >= LEAST_JUMP_MS).then_some(Jump { first, from_ms, to_ms: now.unix_ms() })
    }

    /// What was known to be misdated when a version was made.
    pub fn corrections(&self, version: Position) -> Vec<Correction> {
        let mut jumps = Vec::from_iter(self.jumps.iter().copied().take_while(|jump| jump.first <= version));
        let mut corrections = Vec::new();
        while let Some(back) = jumps.pop() {
            if let Some(index) = jumps.iter().rposition(|earlier| back.undoes(earlier)) {
                let away = jumps[index];
                corrections.push(Correction { away, back });
                // The two make one jump, which may undo a third.
                jumps.splice(index.., [Jump { to_ms: back.to_ms, ..away }]);
            }
        }
        corrections
    }
}

/// A spell of wrong clocks.
pub(crate) struct Correction {
    away: Jump,
    back: Jump,
}

impl Correction {
    pub fn positions(&self) -> Range<Position> {
        self.away.first..self.back.first
    }

    /// Moves a day by as many as the clocks were out, but not beyond the true dates on either side.
    pub fn correct(&self, day: u32) -> u32 {
        let noon_ms = u64::from(day) * DAY_MS + DAY_MS / 2;
        let moved_ms = noon_ms.saturating_add(self.back.to_ms).saturating_sub(self.back.from_ms);
        (moved_ms.max(self.away.from_ms).min(self.back.to_ms) / DAY_MS) as u32
    }
}
