//! A driver's sums in a logbook's city, before that logbook.
//!
//! A logbook's own sums are free. Those before it are the sums of its driver's earlier logbooks, each times whether it is in the same
//! city. A city is spelt in two one-hot digits for that, so a logbook takes 46 elements where its header has 512.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use borsh::BorshSerialize;
use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::{Product, Runs, Shares, vector};

use crate::cost::{HELD_FOR_A_TERM, HELD_FOR_AN_OUTPUT};
use crate::wire::{Source, Wire};

/// How some running sums are worked out.
#[derive(BorshSerialize)]
pub struct Running {
    /// What a trip adds to each, as a weighted sum of its stored columns.
    pub(super) sums: Vec<Wire>,
    /// The columns of a header.
    pub(super) places: usize,
}

/// A logbook whose figures are wanted. Logbooks go by their places among those that are read.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Figured {
    /// Which it is.
    pub logbook: usize,
    /// Its driver's earlier ones, which count in its figures.
    pub earlier: Vec<usize>,
}

/// One member's shares of what is read of some logbooks.
pub struct Logbooks {
    pub(super) lengths: Vec<usize>,
    /// Each of their own sums.
    pub(super) sums: Vec<Shares>,
    /// For each logbook, both digits of its city. There are none if no two are compared.
    cities: Shares,
}

impl Running {
    /// The elements that an attempt holds for a logbook of so many rows that it reads.
    pub fn held_to_read(&self, rows: usize) -> usize {
        3 * rows + 2 * self.radix()
    }

    /// And to compare one with so many others.
    pub fn held_to_compare(&self, earlier: usize) -> usize {
        earlier.min(1) * 2 * self.radix() * HELD_FOR_A_TERM + earlier * 3 * (HELD_FOR_AN_OUTPUT + HELD_FOR_A_TERM)
    }

    fn radix(&self) -> usize {
        self.places.saturating_sub(1).isqrt() + 1
    }

    /// Loads what it reads of logbooks of these lengths: `column` gives a stored column of their trips, and `city` one of their headers.
    pub fn load<E>(
        &self,
        lengths: Vec<usize>,
        wanted: &[Figured],
        mut column: impl FnMut(usize) -> Result<Shares, E>,
        mut city: impl FnMut(usize) -> Result<Shares, E>,
    ) -> Result<Logbooks, E> {
        let (mut sums, mut by_logbook) = (vec![Shares::zeros(lengths.len()); self.sums.len()], BTreeMap::new());
        for (sum, wire) in sums.iter_mut().zip(&self.sums).filter(|_| lengths.iter().any(|&rows| rows > 0)) {
            for (source, weight) in wire.terms() {
                let Source::Stored(at) = source else { unreachable!("running sums are linear in a trip") };
                if let Entry::Vacant(place) = by_logbook.entry(at) {
                    place.insert(Shares::from(vector::sum_runs(&column(at)?, &lengths)));
                }
                vector::add_scaled(sum, &by_logbook[&at], weight);
            }
        }
        let (radix, compares) = (self.radix(), wanted.iter().any(|it| !it.earlier.is_empty()));
        let mut cities = Shares::zeros(if compares { 2 * radix * lengths.len() } else { 0 });
        for place in (0..self.places).filter(|_| compares) {
            for (digits, &is_there) in cities.chunks_mut(2 * radix).zip(city(place)?.iter()) {
                digits[place / radix] += is_there;
                digits[radix + place % radix] += is_there;
            }
        }
        Ok(Logbooks { lengths, sums, cities })
    }

    /// Each sum, before each wanted logbook. It takes three products for each of that one's earlier ones.
    pub async fn before(&self, cx: &mut Context, read: &Logbooks, wanted: &[Figured]) -> Result<Vec<Shares>, Halt> {
        let mut before = vec![Shares::zeros(wanted.len()); self.sums.len()];
        let (places, returning): (Vec<_>, Vec<_>) =
            wanted.iter().enumerate().filter(|it| !it.1.earlier.is_empty()).unzip();
        if returning.is_empty() {
            return Ok(before);
        }
        let digits = [self.radix(); 2];
        let city = |&logbook: &usize| &read.cities[logbook * 2 * digits[0]..][..2 * digits[0]];
        let compared = |it: &&Figured| {
            Product::new(vec![city(&it.logbook)], it.earlier.iter().map(city).collect(), Runs::Ragged(&digits))
        };
        let matches = Shares::concat(cx.multiply(&Vec::from_iter(returning.iter().map(compared))).await?);
        let [high, low] = [0, 1].map(|digit| Shares::from_iter(matches.iter().skip(digit).step_by(2).copied()));
        let same = cx.times(&high, &low).await?;

        let lengths = Vec::from_iter(returning.iter().map(|it| it.earlier.len()));
        let of_earlier =
            |sum: &Shares| Shares::from_iter(returning.iter().flat_map(|it| &it.earlier).map(|&at| sum[at]));
        let earlier = Vec::from_iter(read.sums.iter().map(of_earlier));
        let sums = Product::new(vec![&same], earlier.iter().map(AsRef::as_ref).collect(), Runs::Ragged(&lengths));
        for (all, own) in before.iter_mut().zip(cx.product(sums).await?.chunks(places.len())) {
            places.iter().zip(own).for_each(|(&place, &sum)| all[place] = sum);
        }
        Ok(before)
    }
}
