//! Jumps of the log's date, and what they say of the council's clocks.
//!
//! Clocks that go wrong make the date jump, and so do clocks that are put right, and an outage. The latest date is believed.
//! If it undoes an earlier jump, all that was saved between the two was saved between the dates on either side.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Moment, Position};

pub(crate) const DAY_MS: u64 = 86_400_000;
/// Under any difference between time zones, and far over the time between two blocks.
pub(crate) const LEAST_JUMP_MS: u64 = 10 * 60_000;
/// A shorter jump forward takes little off a month.
const LEAST_LEAP_MS: u64 = 2 * DAY_MS;
/// How long volunteers have to put their clocks right after a leap.
const DOUBT_MS: u64 = DAY_MS;
/// Time zones differ by whole numbers of these, and half of one is less than a jump.
const QUARTER_MS: u64 = 15 * 60_000;
/// No zone is this far from UTC.
pub(crate) const BEYOND_ZONES_MS: i128 = 15 * 3_600_000;

/// Two consecutive blocks whose dates are far apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Jump {
    /// The first position with the new date.
    first: Position,
    from_ms: u64,
    to_ms: u64,
    /// The log's clock after it.
    time_ms: u64,
    /// How much further it has brought the month-long waits than the date.
    gained_ms: i64,
    /// False if it only happens to pass a date from which the clocks went back.
    may_undo: bool,
}

impl Jump {
    fn length_ms(&self) -> i128 {
        i128::from(self.to_ms) - i128::from(self.from_ms)
    }

    fn is_a_leap(&self) -> bool {
        self.length_ms() >= LEAST_LEAP_MS.into()
    }

    /// Whether it goes as far the other way as an earlier one. Nothing else shows clocks that were wrong for longer than they were wrong by.
    /// Short outages are too common for that.
    fn mirrors(&self, earlier: &Self) -> bool {
        self.length_ms().abs() >= BEYOND_ZONES_MS
            && (self.length_ms() + earlier.length_ms()).abs() < LEAST_JUMP_MS.into()
    }

    /// Whether it goes back into the time that an earlier one skipped, or forward over the time from which that went back.
    fn undoes(&self, earlier: &Self) -> bool {
        self.may_undo
            && earlier.from_ms < self.to_ms.saturating_add(LEAST_JUMP_MS)
            && (self.to_ms < earlier.to_ms.min(self.from_ms) || self.from_ms < earlier.from_ms.min(self.to_ms))
    }
}

/// A move of the date that no later one has undone: a jump, or what a spell's jumps come to.
#[derive(Clone, Copy)]
pub(crate) struct Shift {
    /// The first position after it.
    pub first: Position,
    pub from_ms: u64,
    pub to_ms: u64,
    pub length_ms: i128,
}

impl Shift {
    pub fn day_before(&self) -> u32 {
        (self.from_ms / DAY_MS) as u32
    }

    pub fn day_after(&self) -> u32 {
        (self.to_ms / DAY_MS) as u32
    }
}

/// How the log's date has moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Dating {
    /// The last block's date, the log's clock in it, and the first position after it.
    last_block: Option<(u64, u64, Position)>,
    jumps: Arc<Vec<Jump>>,
    /// The quarter of an hour of the day from each position on, while a jump of the last day may still be undone.
    quarters: Arc<Vec<(Position, Option<u8>)>>,
    /// When the last common edition was made, and its block's last position.
    edition: Option<(Moment, Position)>,
}

impl Dating {
    /// Ends a block. Returns how much of the time that the log's clock has counted turns out never to have passed.
    pub fn note(&mut self, now: Moment, next: Position) -> u64 {
        let jump = self.jump_to(now).map(|jump| Jump { may_undo: !self.is_an_outage(&jump), ..jump });
        self.note_quarter(now);
        self.last_block = Some((now.unix_ms(), now.time_ms, next));
        let Some(mut jump) = jump else { return 0 };
        let (_, undone) = unwind(&self.jumps, jump);
        let gained_ms = undone.iter().fold(jump.gained_ms, |sum, it| sum.saturating_add(it.gained_ms));
        let unreal_ms = if undone.is_empty() { 0 } else { gained_ms.max(0) };
        jump.gained_ms = jump.gained_ms.saturating_sub(unreal_ms);
        Arc::make_mut(&mut self.jumps).push(jump);
        unreal_ms.unsigned_abs()
    }

    /// Ends a block at a position, given the log's clock at the last common edition.
    pub fn note_edition(&mut self, now: Moment, at: Position, time_ms: u64) {
        if self.edition.is_none_or(|(made, _)| made.time_ms != time_ms) {
            self.edition = Some((Moment { time_ms, ..now }, at));
        }
    }

    /// The true date of the last common edition, as far as it is known at a position.
    pub fn edition_ms(&self, present: Position) -> Option<u64> {
        let (made, at) = self.edition?;
        let correction = self.corrections(present).into_iter().find(|it| it.positions().contains(&at));
        Some(correction.map_or(made.unix_ms(), |it| it.correct(made.unix_ms())))
    }

    /// Whether the date has leapt lately, or does so in the block that is being applied.
    pub fn doubts(&self, now: Moment) -> bool {
        self.late_jumps(now).any(|jump| jump.is_a_leap())
    }

    fn late_jumps(&self, now: Moment) -> impl Iterator<Item = Jump> {
        let jumps = self.jumps.iter().copied().chain(self.jump_to(now)).rev();
        jumps.take_while(move |jump| now.time_ms < jump.time_ms.saturating_add(DOUBT_MS))
    }

    fn note_quarter(&mut self, now: Moment) {
        let may_be_undone = |jump: Jump| i128::from(now.time_ms) - i128::from(jump.time_ms) < jump.length_ms().abs();
        let quarter = self.late_jumps(now).any(may_be_undone).then_some((now.unix_ms() % DAY_MS / QUARTER_MS) as u8);
        if let Some((_, _, first)) = self.last_block
            && quarter != self.quarter(first)
        {
            let quarters = Arc::make_mut(&mut self.quarters);
            quarters.pop_if(|(from, _)| *from == first);
            quarters.push((first, quarter));
        }
    }

    fn quarter(&self, at: Position) -> Option<u8> {
        self.quarters[..self.quarters.partition_point(|&(from, _)| from <= at)].last()?.1
    }

    /// The positions at which a correction may begin, end or change.
    pub fn changes(&self) -> impl Iterator<Item = Position> {
        self.jumps.iter().map(|jump| jump.first).chain(self.quarters.iter().map(|&(first, _)| first))
    }

    /// The true day of a position in a spell of wrong clocks, given the day by those.
    pub fn true_day(&self, spell: &Correction, at: Position, day: u32) -> u32 {
        let middle_ms = self.quarter(at).map_or(DAY_MS / 2, |it| u64::from(it) * QUARTER_MS + QUARTER_MS / 2);
        (spell.correct(u64::from(day) * DAY_MS + middle_ms) / DAY_MS) as u32
    }

    /// How far the log's clock jumps in the block that is being applied. No work was done in that time, if it passed at all.
    pub fn skipped_ms(&self, now: Moment) -> u64 {
        let before = self.jump_to(now).and(self.last_block);
        before.map_or(0, |(_, before_ms, _)| now.time_ms.saturating_sub(before_ms))
    }

    fn jump_to(&self, now: Moment) -> Option<Jump> {
        let (from_ms, before_ms, first) = self.last_block?;
        let (to_ms, time_ms) = (now.unix_ms(), now.time_ms);
        let gained_ms = now.ahead_ms.wrapping_sub(before_ms.saturating_sub(from_ms)).cast_signed();
        let jump = Jump { first, from_ms, to_ms, time_ms, gained_ms, may_undo: true };
        (from_ms.abs_diff(to_ms) >= LEAST_JUMP_MS).then_some(jump)
    }

    /// Whether a jump forward is too short to make up for the step back that it passes. If that step has itself put clocks right, the
    /// jump must also fit it closely, and better than their error did.
    fn is_an_outage(&self, jump: &Jump) -> bool {
        let passed = self.jumps.iter().rposition(|earlier| jump.length_ms() > 0 && jump.undoes(earlier));
        let Some(step) = passed.filter(|&step| self.jumps[step].length_ms() < 0) else { return false };
        let sum_ms = |jumps: Range<usize>| self.jumps[jumps].iter().map(Jump::length_ms).sum::<i128>();
        let back_ms = -self.jumps[step].length_ms();
        // The clocks may have been a little out before.
        let (misfit_ms, slack_ms) = ((jump.length_ms() - back_ms).abs(), i128::from(LEAST_JUMP_MS) + back_ms / 10);
        let fits_better =
            |spell: Correction| spell.jumps.contains(&step) && sum_ms(spell.jumps).abs().min(slack_ms) <= misfit_ms;
        sum_ms(step..self.jumps.len()) + jump.length_ms() <= -slack_ms
            || self.undoings(jump.first).into_iter().any(fits_better)
    }

    /// What was known to be misdated when a version was made.
    pub fn corrections(&self, version: Position) -> Vec<Correction> {
        let mut corrections = self.undoings(version);
        let jumps = self.jumps.iter().copied().enumerate().take_while(|(_, jump)| jump.first <= version);
        let others = Vec::from_iter(jumps.filter(|(at, _)| !corrections.iter().any(|it| it.jumps.contains(at))));
        let mut open: Vec<(usize, Jump)> = Vec::new();
        for (at, back) in others {
            match open.iter().rposition(|(_, away)| back.mirrors(away)) {
                Some(found) => {
                    let (first, away) = open.split_off(found)[0];
                    corrections.push(Correction { away, back, jumps: first..at + 1 });
                }
                None => open.push((at, back)),
            }
        }
        corrections
    }

    /// The shifts that were known when a version was made.
    pub fn shifts(&self, version: Position) -> Vec<Shift> {
        let (spells, mut shifts, mut next) = (self.corrections(version), Vec::new(), 0);
        while self.jumps.get(next).is_some_and(|jump| jump.first <= version) {
            let end =
                spells.iter().filter(|it| it.jumps.start == next).map(|it| it.jumps.end).max().unwrap_or(next + 1);
            let (first, last) = (self.jumps[next], self.jumps[end - 1]);
            let length_ms = self.jumps[next..end].iter().map(Jump::length_ms).sum();
            shifts.push(Shift { first: last.first, from_ms: first.from_ms, to_ms: last.to_ms, length_ms });
            next = end;
        }
        shifts.retain(|shift| shift.length_ms.abs() >= LEAST_JUMP_MS.into());
        shifts
    }

    /// How far the log's clock was ahead of the date before the first jump.
    pub fn first_ahead_ms(&self) -> i128 {
        self.jumps.first().map_or(0, |it| i128::from(it.time_ms) - i128::from(it.to_ms) - i128::from(it.gained_ms))
    }

    /// The spells that a later jump has [undone](Jump::undoes).
    fn undoings(&self, version: Position) -> Vec<Correction> {
        let mut jumps = &self.jumps[..self.jumps.partition_point(|jump| jump.first <= version)];
        let mut corrections = Vec::new();
        while let Some((&last, earlier)) = jumps.split_last() {
            let (spells, undone) = unwind(earlier, last);
            corrections.extend(spells);
            jumps = &earlier[..earlier.len() - undone.len()];
        }
        corrections
    }
}

/// The spells that a jump ends, and the jumps before it that belong to those.
fn unwind(earlier: &[Jump], mut back: Jump) -> (Vec<Correction>, &[Jump]) {
    let (mut spells, mut end) = (Vec::new(), earlier.len());
    while let Some(index) = earlier[..end].iter().rposition(|earlier| back.undoes(earlier)) {
        let away = earlier[index];
        spells.push(Correction { away, back, jumps: index..earlier.len() + 1 });
        // The two make one jump, which may undo a third.
        (back, end) = (Jump { to_ms: back.to_ms, ..away }, index);
    }
    (spells, &earlier[end..])
}

/// A spell of wrong clocks.
pub(crate) struct Correction {
    away: Jump,
    back: Jump,
    /// The numbers of the jumps from its first to the one that put the clocks right.
    jumps: Range<usize>,
}

impl Correction {
    pub fn positions(&self) -> Range<Position> {
        self.away.first..self.back.first
    }

    /// Moves a date by as much as the clocks were out, but not beyond the true dates on either side.
    fn correct(&self, date_ms: u64) -> u64 {
        let moved_ms = i128::from(date_ms) - self.error_ms();
        moved_ms.max(self.away.from_ms.into()).min(self.back.to_ms.into()) as u64
    }

    /// Either jump may hold an outage too, so the error lies between their lengths. Whole days are the likeliest there, unless
    /// it may be a time zone.
    fn error_ms(&self) -> i128 {
        let (least_ms, day_ms) = (-self.back.length_ms(), i128::from(DAY_MS));
        let whole_ms = (least_ms + day_ms / 2).div_euclid(day_ms) * day_ms;
        if least_ms.abs() >= BEYOND_ZONES_MS && (least_ms..=self.away.length_ms()).contains(&whole_ms) {
            whole_ms
        } else {
            least_ms
        }
    }
}
