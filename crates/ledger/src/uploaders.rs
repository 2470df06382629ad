//! Who has ever uploaded. A partition that loses everything forgets its records, and this alone then tells the drivers who may send
//! their trips again. A small pool lists them, and a larger one keeps a [`Sketch`].

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::{Position, Span};

/// The longest list. The state may not grow with the drivers.
pub(crate) const MOST: usize = 1024;
/// A sketch knows a place by so many of its first bits, and so takes 16 kB.
const PREFIX: u32 = 17;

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
    /// Returns the places that the list has no room for: all of them as it overflows, and then each one that comes.
    pub fn note(&mut self, driver: &PublicKey) -> BTreeSet<u64> {
        let place = Span::locate(driver);
        if self.all.is_none() {
            return [place].into();
        }
        self.all.take_if(|all| all.insert(place) && all.len() > MOST).unwrap_or_default()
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

/// A Bloom filter with one hash. It misses nobody, and takes a newcomer for an earlier driver as often as its bits are set.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sketch {
    all: Bits,
    /// Those that were set when their range's records went.
    forgotten: Bits,
    /// When that was. A later loss in a range bars every version with its uploads, so all can share those bits.
    losses: Vec<(Position, Span)>,
}

impl Sketch {
    pub fn note(&mut self, place: u64) {
        self.all.set(prefix(place));
    }

    pub fn forget(&mut self, at: Position, range: Span) {
        let lost = (prefix(range.first)..=prefix(range.last)).filter(|&bit| self.all.has(bit));
        lost.for_each(|bit| self.forgotten.set(bit));
        if !self.forgotten.0.is_empty() && !self.losses.iter().any(|(_, earlier)| earlier.includes(range)) {
            self.losses.push((at, range));
        }
    }

    /// Whether a driver may have had an upload whose record was forgotten by some position.
    pub fn is_forgotten(&self, at: Position, driver: &PublicKey) -> bool {
        !self.losses.is_empty() && {
            let place = Span::locate(driver);
            self.forgotten.has(prefix(place)) && self.losses.iter().any(|it| it.0 <= at && it.1.contains(place))
        }
    }
}

fn prefix(place: u64) -> usize {
    (place >> (u64::BITS - PREFIX)) as usize
}

/// One for each prefix. They take no room until one is set.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Bits(Vec<u8>);

impl Bits {
    fn set(&mut self, bit: usize) {
        self.0.resize((1 << PREFIX) / 8, 0);
        self.0[bit / 8] |= 1 << (bit % 8);
    }

    fn has(&self, bit: usize) -> bool {
        self.0.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1)
    }
}
