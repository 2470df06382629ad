//! Which drivers a partition has.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

/// A range of the hashes of drivers' pseudonyms, with both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Span {
    pub first: u64,
    pub last: u64,
}

impl Span {
    /// Number `index` of `count` equal ranges.
    pub(crate) fn part(index: usize, count: usize) -> Self {
        let boundary = |index: usize| ((index as u128) << 64) / count as u128;
        Self { first: boundary(index) as u64, last: (boundary(index + 1) - 1) as u64 }
    }

    /// Whether a driver falls in it.
    pub fn covers(&self, driver: &PublicKey) -> bool {
        self.contains(Self::locate(driver))
    }

    /// Where a pseudonym falls among the ranges.
    pub fn locate(driver: &PublicKey) -> u64 {
        let [a, b, c, d, e, f, g, h, ..] = Digest::of("partition of a driver", driver).0;
        u64::from_be_bytes([a, b, c, d, e, f, g, h])
    }

    /// Whether all of another lies in it.
    pub fn includes(&self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    /// Where the rest of it begins, after a part.
    pub fn after(&self, part: Self) -> Option<u64> {
        (part.last < self.last).then(|| part.last + 1)
    }

    pub(crate) fn contains(&self, place: u64) -> bool {
        (self.first..=self.last).contains(&place)
    }

    pub(crate) fn width(&self) -> u64 {
        self.last - self.first
    }

    /// The lower and the upper, into which it would split.
    pub fn halves(&self) -> (Self, Self) {
        let middle = self.first.midpoint(self.last);
        (Self { last: middle, ..*self }, Self { first: middle + 1, ..*self })
    }
}
