//! Which retired uploads are wanted.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::archive::{Catalogued, sample_hash};
use ledgerline_ledger::{Boundary, Exclusions, Position, Ranges, Span};

use crate::summary::Counted;

/// Those in the batches `below` some number that are either one of some `drivers`', or in a range of `hashes` and in one of some
/// `batches` or at one of some `positions`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Sought {
    pub below: u64,
    pub drivers: BTreeSet<PublicKey>,
    pub hashes: RangeInclusive<u64>,
    pub batches: Ranges,
    pub positions: Ranges,
}

impl Sought {
    /// Those of a sample that were saved at some positions.
    pub fn saved_at(below: u64, positions: Ranges, hashes: RangeInclusive<u64>) -> Self {
        Self { below, drivers: BTreeSet::new(), hashes, batches: Ranges::default(), positions }
    }

    /// All that only one of two counts may have, in a partition with some range of drivers.
    pub fn differing(exclusions: &Exclusions, range: Span, [one, other]: [Counted; 2], boundary: &Boundary) -> Self {
        let (mut batches, below) = (one.0.without(other.0), boundary.batches());
        let has_common = !one.0.without(&batches).below(below).is_empty();
        batches.add(&other.0.without(one.0));
        let drivers = has_common.then(|| exclusions.differing(range, boundary.position, [one.1, other.1]));
        let drivers = drivers.unwrap_or_default();
        Self { below, drivers, hashes: 0..=u64::MAX, batches: batches.below(below), positions: Ranges::default() }
    }

    /// Whether it is sure to be none.
    pub fn is_empty(&self) -> bool {
        self.below == 0 || self.drivers.is_empty() && self.batches.is_empty() && self.positions.is_empty()
    }

    pub(super) fn has(&self, batch: u64, saved: Position, driver: &PublicKey) -> bool {
        let is_of_its_time = self.batches.contains(batch) || self.positions.contains(saved.0);
        batch < self.below
            && (self.drivers.contains(driver) || is_of_its_time && self.hashes.contains(&sample_hash(driver)))
    }

    /// Whether it may have any of an object's uploads, other than for their drivers.
    pub(super) fn takes_from(&self, object: &Catalogued) -> bool {
        let positions = object.positions.start().0..object.positions.end().0 + 1;
        self.batches.meets(&object.scope.batches.clone().into()) || self.positions.meets(&positions.into())
    }

    /// About how many rows those have at most.
    pub(super) fn most_of(&self, object: &Catalogued) -> u64 {
        let share = u128::from(self.hashes.end().saturating_sub(*self.hashes.start())) + 1;
        if self.takes_from(object) { ((u128::from(object.rows) * share) >> u64::BITS) as u64 } else { 0 }
    }
}
