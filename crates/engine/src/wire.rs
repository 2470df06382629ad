//! A value on each row, as a weighted sum of what has been stored or made. Working one out is free.
//!
//! `present` stands in for the constant 1, so every wire is zero on padding, unless it reads the logbook's city.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Sum;
use std::ops::{Add, Mul, Sub};

use borsh::BorshSerialize;
use ledgerline_query::budget::spend;
use ledgerline_query::{Form, PRESENT};
use ledgerline_sharing::{Field, Fp, Shares};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub(crate) enum Source {
    Stored(usize),
    Gate(usize),
    /// A part of one place of a pack. Unlike the others, it is not zero on padding.
    Masked(usize, u32, Part),
    /// 1 on every row, padding too. It only completes those.
    One,
    /// A column that was worked out before the first round's tallies.
    Derived(usize),
    /// 1 if the row stands for a cell in one of the circuit's sets.
    Cells(usize),
    /// A column that the round before left.
    Kept(usize),
    /// 1 if the row's logbook is in one of the circuit's sets.
    Cities(usize),
    /// 1 if the row is present, and its run is not old.
    New,
    /// The same, if it was also saved after this position.
    NewAfter(u64),
}

impl Source {
    /// The stored column that it reads.
    pub fn column(self) -> Option<usize> {
        match self {
            Self::Stored(column) => Some(column),
            Self::New | Self::NewAfter(_) => Some(PRESENT),
            _ => None,
        }
    }
}

/// A column of a [`Subtraction`](ledgerline_committee::gadget::Subtraction).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub(crate) enum Part {
    /// The digits from this place up, plus the borrow into it.
    Above,
    /// Whether the difference is 0, 1 or 2.
    Difference(u8),
    Generates,
    /// The borrow into the lowest place.
    Borrow,
}

/// A value on each row: a weighted sum of sources.
#[derive(Debug, Default, PartialEq, Eq, Hash, BorshSerialize)]
pub(crate) struct Wire(BTreeMap<Source, Fp>);

/// The steps of making a wire, besides those of its terms. A tree's node has room for eleven.
const A_WIRE: usize = 20;

impl Clone for Wire {
    fn clone(&self) -> Self {
        spend(A_WIRE + 3 * self.0.len());
        Self(self.0.clone())
    }
}

impl Wire {
    pub const ZERO: Self = Self(BTreeMap::new());

    pub fn present() -> Self {
        Self::of(Source::Stored(PRESENT))
    }

    pub fn one() -> Self {
        Self::of(Source::One)
    }

    pub fn kept(column: usize) -> Self {
        Self::of(Source::Kept(column))
    }

    pub fn of(source: Source) -> Self {
        spend(A_WIRE);
        Self([(source, Fp::ONE)].into())
    }

    /// An integer on every row that is present.
    pub fn constant(value: i128) -> Self {
        &Self::present() * element(value)
    }

    /// The constant that it is, if it is one.
    pub fn as_constant(&self) -> Option<Fp> {
        let present = Source::Stored(PRESENT);
        self.0.keys().all(|source| *source == present).then(|| self.0.get(&present).copied().unwrap_or_default())
    }

    /// Of a bit, the opposite.
    pub fn not(&self) -> Self {
        Self::present() - self
    }

    pub fn is_present(&self) -> bool {
        self.terms().eq([(Source::Stored(PRESENT), Fp::ONE)])
    }

    /// Whether it can be read where it lies.
    pub fn is_a_column(&self) -> bool {
        self.0.values().eq([&Fp::ONE])
            && self.0.keys().all(|source| matches!(source, Source::Stored(_) | Source::Gate(_)))
    }

    pub fn terms(&self) -> impl Iterator<Item = (Source, Fp)> {
        self.0.iter().inspect(|_| spend(1)).map(|(&source, &weight)| (source, weight))
    }

    /// Whether it is the same on all the rows of a logbook.
    pub fn is_by_run(&self) -> bool {
        self.0.keys().all(|source| matches!(source, Source::Cities(_)))
    }

    pub fn reads_city(&self) -> bool {
        self.0.keys().any(|source| matches!(source, Source::Cities(_)))
    }

    pub fn plus(mut self, scale: Fp, other: &Self) -> Self {
        spend(A_WIRE * usize::from(self.0.is_empty()) + self.0.len() / 2 + 2 * other.0.len());
        other.terms().for_each(|(source, weight)| *self.0.entry(source).or_default() += scale * weight);
        self.0.retain(|_, weight| *weight != Fp::ZERO);
        self
    }
}

/// What to sum in place of some wires. The values of a digit are made of as many sources as they are, so it is less work
/// to sum the sources as they lie and combine the sums, than to work out a value on every row.
#[derive(BorshSerialize)]
pub(crate) struct Basis {
    pub wires: Vec<Wire>,
    /// For each wire that is wanted, the weight of each of those. `None` if they are the same.
    weights: Option<Vec<Vec<Fp>>>,
}

impl Basis {
    pub fn new(wanted: Vec<Wire>) -> Self {
        let sources = BTreeSet::from_iter(wanted.iter().flat_map(|wire| wire.0.keys().copied()));
        if !(1..=wanted.len()).contains(&sources.len()) {
            return Self { wires: wanted, weights: None };
        }
        spend(wanted.len() * sources.len());
        let weights =
            |wire: &Wire| sources.iter().map(|source| wire.0.get(source).copied().unwrap_or_default()).collect();
        Self { weights: Some(wanted.iter().map(weights).collect()), wires: sources.into_iter().map(Wire::of).collect() }
    }

    /// Turns some sums for each of its wires into the same for each that is wanted.
    pub fn expand(&self, sums: Shares) -> Shares {
        match &self.weights {
            Some(weights) => Shares::combine_each(weights, &sums.pieces(self.wires.len())),
            None => sums,
        }
    }
}

/// An integer in the field. Arithmetic there is right whenever its result is known to be small, whatever came between.
pub(crate) fn element(value: i128) -> Fp {
    Fp::new(value.rem_euclid(Fp::MODULUS.into()) as u64)
}

impl From<&Form> for Wire {
    fn from(form: &Form) -> Self {
        spend(A_WIRE);
        Self(form.terms().map(|(column, weight)| (Source::Stored(column), weight)).collect())
    }
}

impl Add<&Wire> for Wire {
    type Output = Self;
    fn add(self, other: &Self) -> Self {
        self.plus(Fp::ONE, other)
    }
}

impl Sub<&Wire> for Wire {
    type Output = Self;
    fn sub(self, other: &Self) -> Self {
        self.plus(-Fp::ONE, other)
    }
}

impl Mul<Fp> for &Wire {
    type Output = Wire;
    fn mul(self, scale: Fp) -> Wire {
        Wire::ZERO.plus(scale, self)
    }
}

impl<'a> Sum<&'a Wire> for Wire {
    fn sum<I: Iterator<Item = &'a Wire>>(wires: I) -> Self {
        wires.fold(Self::ZERO, Add::add)
    }
}
