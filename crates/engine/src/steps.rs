//! Which digits of a quantile each round finds. That follows from the digits that are open, and so from the answer alone.

use std::ops::Range;

use ledgerline_query::budget::spend;

use crate::conjunction::MANY;
use crate::ladder::Ladder;

/// Two digits up to this radix are found in one round. Each value of the first takes a gate, and a round takes two.
const NARROW: usize = 4;
/// Bits are found so many a round, which takes the fewest gates for each.
const BITS_A_ROUND: usize = 3;

/// The digits that one round after the first finds, numbered within their tier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Step {
    pub tier: usize,
    /// Whether the digits before its own are still unknown. It then finds its own only if those are all zero, and otherwise just that.
    pub skips: bool,
    start: usize,
    middle: usize,
    end: usize,
}

/// A step on the way to some value.
#[derive(Clone, Copy)]
pub(crate) struct Choice {
    pub step: Step,
    /// Which of the step's outcomes leads there.
    pub outcome: usize,
    /// What the digits before it spell, and the least that the value was known to be.
    base: i128,
    floor: i128,
    /// How far apart the outcomes are, and how many.
    unit: i128,
    outcomes: usize,
}

/// The way to some value.
pub(crate) struct Path {
    /// The leading digit, and the least value that has it.
    pub bucket: usize,
    floor: i128,
    pub choices: Vec<Choice>,
}

impl Step {
    /// The digits that it supposes to be zero.
    pub fn skipped(self) -> Range<usize> {
        0..if self.skips { self.start } else { 0 }
    }

    /// The digits by which the rows in play are split into blocks. There may be none.
    pub fn high(self) -> Range<usize> {
        self.start..self.middle
    }

    /// Those that are counted within each block: one digit, or two bits.
    pub fn low(self) -> Range<usize> {
        self.middle..self.end
    }
}

impl Choice {
    /// The least that the value can be, after each outcome. Where several have the same, only the last can come about.
    pub fn floors(self) -> impl Iterator<Item = i128> {
        (0..self.outcomes).map(move |outcome| self.floor_after(outcome))
    }

    fn floor_after(self, outcome: usize) -> i128 {
        self.floor.max(self.base + outcome as i128 * self.unit)
    }
}

impl Path {
    /// The least that the value is known to be after so many steps.
    pub fn floor_after(&self, steps: usize) -> i128 {
        self.choices.iter().take(steps).next_back().map_or(self.floor, |last| last.floor_after(last.outcome))
    }
}

impl Ladder {
    /// Each bucket's tier and least value.
    pub fn buckets(&self) -> impl Iterator<Item = (usize, i128)> {
        let tiers = self.tiers.iter().enumerate();
        let widths = tiers.flat_map(|(i, (tier, _))| (0..tier.buckets).map(move |_| (i, tier.bucket_width())));
        widths.scan(self.least, |next, (tier, width)| Some((tier, std::mem::replace(next, *next + i128::from(width)))))
    }

    /// `None` if it cannot spell the value.
    pub fn path(&self, value: i128) -> Option<Path> {
        let (bucket, (tier, floor)) =
            self.buckets().enumerate().take_while(|(_, (_, floor))| *floor <= value).last()?;
        let radices = Vec::from_iter(self.tiers[tier].1.iter().map(Vec::len));
        spend(12 + radices.len());
        let span = |digits: &[usize]| digits.iter().map(|&radix| radix as i128).product::<i128>();
        (value.checked_sub(floor)? < span(&radices)).then_some(())?;

        let mut path = Path { bucket, floor, choices: Vec::new() };
        let (mut start, mut base) = (likely_zeros(&radices, floor), floor);
        while start < radices.len() {
            let (middle, end) = step_from(&radices, start);
            let step = Step { tier, skips: start > 0 && path.choices.is_empty(), start, middle, end };
            let (radix, unit) = (span(&radices[start..end]), span(&radices[end..]));
            let outcome = ((value - base) / unit).min(radix);
            let (floor, outcomes) = (path.floor_after(usize::MAX), radix as usize + usize::from(step.skips));
            path.choices.push(Choice { step, outcome: outcome as usize, base, floor, unit, outcomes });
            (start, base) = if outcome < radix { (end, base + outcome * unit) } else { (0, base) };
        }
        Some(path)
    }
}

/// How many of a bucket's digits to skip. An index ends in a bucket of bits that is far wider than all before it, and a quantile that
/// lies there is as a rule near its start.
fn likely_zeros(radices: &[usize], floor: i128) -> usize {
    let Some(magnitude) = floor.checked_ilog2().filter(|_| radices.iter().all(|&radix| radix == 2)) else { return 0 };
    let zeros =
        radices.len().saturating_sub((magnitude as usize + 2).next_multiple_of(BITS_A_ROUND).max(2 * BITS_A_ROUND));
    if zeros > BITS_A_ROUND { zeros.min(MANY) } else { 0 }
}

/// Where a step's high digits end, and where its low ones do.
fn step_from(radices: &[usize], start: usize) -> (usize, usize) {
    let (high, low) = match radices[start..] {
        [2, 2, 2, 2] => (2, 2),
        [..=NARROW, 2, 2, ..] => (1, 2),
        [2, 2, ..=NARROW, ..] => (2, 1),
        [..=NARROW, ..=NARROW, ..] => (1, 1),
        _ => (0, 1),
    };
    (start + high, start + high + low)
}
