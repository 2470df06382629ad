//! Sets of batch numbers that come in long runs.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

/// A set of numbers, kept as ascending ranges with gaps between them. A member that is away for a million batches
/// costs one range.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ranges(Vec<Range<u64>>);

impl Ranges {
    pub(crate) const EMPTY: Self = Self(Vec::new());

    /// The ranges, in order.
    pub fn as_slice(&self) -> &[Range<u64>] {
        &self.0
    }

    /// Whether the set is empty.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a number is in the set.
    pub fn contains(&self, number: u64) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= number)).is_some_and(|range| range.start <= number)
    }

    /// The numbers, ascending.
    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.0.iter().cloned().flatten()
    }

    /// How many numbers.
    pub fn count(&self) -> u64 {
        self.0.iter().fold(0, |count, range| count.saturating_add(range.end.saturating_sub(range.start)))
    }

    /// Whether some number is in both sets.
    pub fn meets(&self, other: &Self) -> bool {
        self.without(other) != *self
    }

    /// Adds all the numbers of another set.
    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|range| self.insert(range.clone()));
    }

    /// The numbers that are in this set and not in the other.
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = self.clone();
        other.0.iter().for_each(|range| rest.remove(range.clone()));
        rest
    }

    /// The numbers in this set that are below `bound`.
    pub fn below(&self, bound: u64) -> Self {
        self.without(&Self::from(bound..u64::MAX))
    }

    /// Adds all of `new`.
    pub fn insert(&mut self, new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let first = self.0.partition_point(|range| range.end < new.start);
        let after = self.0.partition_point(|range| range.start <= new.end);
        let merged = self.0[first..after].iter().fold(new, |all, one| all.start.min(one.start)..all.end.max(one.end));
        self.0.splice(first..after, [merged]);
    }

    /// Takes out all of `old`.
    pub fn remove(&mut self, old: Range<u64>) {
        if old.is_empty() {
            return;
        }
        let first = self.0.partition_point(|range| range.end <= old.start);
        let after = self.0.partition_point(|range| range.start < old.end);
        if first < after {
            let rims = [self.0[first].start..old.start, old.end..self.0[after - 1].end];
            self.0.splice(first..after, rims.into_iter().filter(|rim| !rim.is_empty()));
        }
    }

    /// Fills the narrowest gap after the first `spared` ranges, and returns the range that this makes.
    pub(crate) fn coarsen(&mut self, spared: usize) -> Option<Range<u64>> {
        let narrowest = self.0.get(spared..)?.windows(2).min_by_key(|pair| pair[1].start - pair[0].end)?;
        let merged = narrowest[0].start..narrowest[1].end;
        self.insert(merged.clone());
        Some(merged)
    }

    /// Whether ranges that came from a peer are in order and all below `bound`.
    pub fn is_tidy_below(&self, bound: u64) -> bool {
        self.0.iter().all(|range| range.start < range.end && range.end <= bound)
            && self.0.windows(2).all(|pair| pair[0].end < pair[1].start)
    }
}

impl From<Range<u64>> for Ranges {
    fn from(range: Range<u64>) -> Self {
        Self(Vec::from_iter((!range.is_empty()).then_some(range)))
    }
}

impl FromIterator<u64> for Ranges {
    fn from_iter<I: IntoIterator<Item = u64>>(numbers: I) -> Self {
        let mut ranges = Self::default();
        numbers.into_iter().for_each(|number| ranges.insert(number..number.saturating_add(1)));
        ranges
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::{Prg, Seed};

    use super::*;

    #[test]
    fn ranges_behave_like_a_set() {
        let mut coins = Prg::new(&Seed([1; 32]));
        let (mut ranges, mut model) = (Ranges::default(), [false; 48]);
        for _ in 0..5000 {
            let start = coins.below(42);
            let (range, present) = (start..start + coins.below(6), coins.below(2) == 1);
            range.clone().for_each(|number| model[number as usize] = present);
            if present {
                ranges.insert(range)
            } else {
                ranges.remove(range)
            }
            assert!(ranges.is_tidy_below(48));
            assert!((0..48).all(|number| ranges.contains(number) == model[number as usize]));
        }
    }

    #[test]
    fn coarsening_fills_the_narrowest_gaps_and_loses_nothing() {
        let mut ranges: Ranges = [0, 2, 10, 13, 30].into_iter().collect();
        assert_eq!([ranges.coarsen(0), ranges.coarsen(0)], [Some(0..3), Some(10..14)]);
        assert_eq!(ranges.as_slice(), [0..3, 10..14, 30..31]);
        assert_eq!([ranges.coarsen(1), ranges.coarsen(1)], [Some(10..31), None]);
    }
}
