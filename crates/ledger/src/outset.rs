//! Clocks that were wrong already when the log began to note [jumps](crate::dating): at the switch from rules 1 or 2, or at its founding.
//!
//! The jump that puts them right then has none to undo, and looks like an outage or like clocks that go wrong. Two things tell them
//! apart: the days that were noted earlier, and how far the log's own clock, which never runs backwards, was ahead of its date.

use std::ops::{Range, RangeInclusive};

use crate::Position;
use crate::dating::{BEYOND_ZONES_MS, DAY_MS, LEAST_JUMP_MS, Shift};

const DAY: i128 = DAY_MS as i128;
const CLOSE_MS: i128 = LEAST_JUMP_MS as i128;
/// Clocks may be put right in steps that are this far apart. Outages seldom follow each other so soon.
const STEPS_MS: u64 = 30 * 60_000;

/// What a version knows of how the log's dates began.
pub(crate) struct Outset {
    /// The first position whose jump would have been noted.
    pub start: Position,
    /// Whether the first release's batches were given the date of that very position.
    pub dates_first_release: bool,
    /// How far the log's clock was ahead of the date there.
    pub ahead_ms: i128,
    /// The first position and the noted day of each run of batches.
    pub runs: Vec<(Position, u32)>,
    /// The lasting shifts of the date.
    pub shifts: Vec<Shift>,
    /// Whether several of those may be one correction.
    pub joins_steps: bool,
}

/// The spell of wrong clocks that held at the outset.
pub(crate) struct Spell {
    positions: Range<Position>,
    /// How many days the clocks were behind.
    behind: i64,
    /// The true days on either side.
    within: RangeInclusive<u32>,
    was_slow: bool,
    /// Otherwise the blocks fit it, but are likelier to be those of an outage, or of clocks that have gone wrong since.
    pub is_likely: bool,
}

impl Spell {
    /// The true day of a position, given the day by the clocks.
    pub fn true_day(&self, at: Position, day: u32) -> u32 {
        let moved = (i64::from(day) + self.behind).max((*self.within.start()).into()).min((*self.within.end()).into());
        if self.positions.contains(&at) { moved as u32 } else { day }
    }

    /// Whether a day that seemed still to come at the switch had come, since only the clocks were slow.
    pub fn vindicates(&self, day: u32) -> bool {
        self.was_slow && day <= *self.within.end()
    }
}

impl Outset {
    /// The spells that the shifts may have ended. The first that is likely is believed.
    pub fn spells(&self) -> Vec<Spell> {
        let is_next_step =
            |a: &Shift, b: &Shift| a.length_ms > 0 && b.length_ms > 0 && b.from_ms <= a.to_ms.saturating_add(STEPS_MS);
        let join = |a: Shift, b: Shift| Shift { from_ms: a.from_ms, length_ms: a.length_ms + b.length_ms, ..b };
        let joined = self.shifts.chunk_by(is_next_step).filter_map(|steps| steps.iter().copied().reduce(join));
        let forward = self.shifts.iter().copied().enumerate().chain(joined.enumerate().filter(|_| self.joins_steps));
        let slow = forward.filter_map(|(index, shift)| self.slow(&shift, index == 0));
        slow.chain(self.shifts.iter().rev().filter_map(|shift| self.fast(shift))).collect()
    }

    /// Slow clocks come forward by as much as they had gone back. An outage is seldom that long, even if it passes a noted day.
    fn slow(&self, shift: &Shift, is_first: bool) -> Option<Spell> {
        let (earlier, behind) = (self.runs_before(self.start), in_days(shift.length_ms));
        let misfit_ms = (shift.length_ms - self.ahead_ms).abs();
        let regained = earlier.iter().rposition(|&(_, day)| shift.day_before() < day && day <= shift.day_after());
        let fits = match regained {
            None => is_first && shift.length_ms >= BEYOND_ZONES_MS && misfit_ms < CLOSE_MS,
            Some(index) => {
                // The log's clock may also be ahead by an older error. Then only whole days show slow clocks.
                let is_whole = (shift.length_ms - i128::from(behind) * DAY).abs() < CLOSE_MS;
                let reaches = |&(_, day): &(_, u32)| {
                    day <= shift.day_before() && i64::from(day) + behind >= i64::from(earlier[index].1)
                };
                misfit_ms <= CLOSE_MS + (self.ahead_ms / 10).min(DAY / 2)
                    || is_whole && shift.length_ms < self.ahead_ms && earlier.iter().any(reaches)
            }
        };
        let first = regained.and_then(|index| earlier.get(index + 1)).map_or(self.start, |&(first, _)| first);
        let least = regained.map_or(0, |index| earlier[index].1);
        let (positions, within) = (first..shift.first, least..=shift.day_after());
        // One that does not fit may be a part of the correction, or hold an outage too.
        let behind = if fits { behind } else { in_days(self.ahead_ms) };
        let may_fit = fits || regained.is_some() || (is_first && shift.length_ms >= BEYOND_ZONES_MS && behind > 0);
        let spell = Spell { positions, behind, within, was_slow: true, is_likely: fits };
        (may_fit && shift.length_ms > 0).then_some(spell)
    }

    /// Fast clocks go back so far that every day since the outset is still to come, and into a gap that those days then fill.
    fn fast(&self, shift: &Shift) -> Option<Spell> {
        let (runs, ahead) = (self.runs_before(shift.first), -in_days(shift.length_ms));
        let (sound, doubtful) =
            runs.split_at(runs.iter().rposition(|it| it.1 <= shift.day_after()).map_or(0, |at| at + 1));
        let &(first, day) = doubtful.first()?;
        let is_likely = match sound.last() {
            Some(&(last, least)) if last >= self.start || i64::from(day) - ahead < least.into() => return None,
            // Days are often consecutive, so a step of one day says nothing against those from before the switch.
            Some(_) => first > self.start || ahead > 1,
            None if self.dates_first_release && shift.day_before() <= day + 1 => true,
            // Right clocks may just have fallen behind. Their volunteers get a day to notice.
            None => {
                let has_stood = self.runs[runs.len()..].iter().any(|&(_, day)| day > shift.day_after() + 1);
                -shift.length_ms >= BEYOND_ZONES_MS && has_stood
            }
        };
        let least = sound.last().map_or(0, |&(_, day)| day);
        let (positions, within) = (first..shift.first, least..=shift.day_after());
        (shift.length_ms < 0).then_some(Spell { positions, behind: -ahead, within, was_slow: false, is_likely })
    }

    fn runs_before(&self, end: Position) -> &[(Position, u32)] {
        &self.runs[..self.runs.partition_point(|&(first, _)| first < end)]
    }
}

/// To the nearest.
fn in_days(ms: i128) -> i64 {
    (ms + DAY / 2).div_euclid(DAY) as i64
}
