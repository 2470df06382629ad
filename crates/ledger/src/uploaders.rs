//! Who has ever uploaded to a small pool. A partition that loses everything forgets its records, and this alone then tells the drivers
//! who may send their trips again.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::{Position, Span};

/// The state may not grow with the drivers. Two answers of a larger pool differ by a newcomer only if every one of its drivers sends
/// just what was lost between them, and nothing else.
pub(crate) const MOST: usize = 1024;

/// Each driver is known by its [place](Span::locate) among the ranges.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Uploaders {
    /// `None` once there are too many.
    all: Option<BTreeSet<u64>>,
    /// Those whose records are gone, and since when.
    #[borsh(serialize_with = "crate::sparse::write", deserialize_with = "crate::sparse::read")]
    forgotten: BTreeMap<u64, Position>,
}

impl Default for Uploaders {
    fn default() -> Self {
        Self { all: Some(BTreeSet::new()), forgotten: BTreeMap::new() }
    }
}

impl Uploaders {
    pub fn note(&mut self, driver: &PublicKey) {
        self.all.take_if(|all| all.insert(Span::locate(driver)) && all.len() > MOST);
    }

    pub fn forget(&mut self, at: Position, range: Span) {
        for &place in self.all.iter().flat_map(|all| all.range(range.first..=range.last)) {
            self.forgotten.entry(place).or_insert(at);
        }
    }

    /// Follows the retirement of batches that were given up, however large the pool. No job runs on a version from before that loss.
    pub fn forget_some(&mut self, places: &BTreeSet<u64>) {
        self.forgotten.extend(places.iter().map(|&place| (place, Position(0))));
    }

    /// Whether a driver had an upload whose record was forgotten by some position.
    pub fn is_forgotten(&self, at: Position, driver: &PublicKey) -> bool {
        !self.forgotten.is_empty() && self.forgotten.get(&Span::locate(driver)).is_some_and(|&since| since <= at)
    }
}
