//! Sums of products that may not fit the field.
//!
//! The bounds are public: those of the limbs, and the number of rows. A sum that cannot wrap is one element. Any other
//! is kept in *places* of [`LIMB_BITS`], whose subtotals say more than the sum does, so the home carries before it opens.

use ledgerline_committee::gadget::{Masks, carry, split};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::LIMB_BITS;
use ledgerline_sharing::{Fp, Shares};

/// Half of what a carry takes, which leaves room for what is split off the place below.
const PLACE_LIMIT: u128 = 1 << 60;

/// Some products of two limbs that have the same weight.
#[derive(Clone, Default)]
struct Place {
    /// Where they lie in the upper triangle of all limbs' products.
    products: Vec<usize>,
    /// Their total over all rows could pass the limit, so each chunk moves all but its low bits to the next place.
    is_split: bool,
}

/// The sum of the product of two numbers.
#[derive(Clone)]
struct Entry {
    places: Vec<Place>,
    is_wide: bool,
}

/// How to sum the products of each number with itself and each later one.
#[derive(Clone)]
pub(crate) struct CrossProducts {
    entries: Vec<Entry>,
    /// How many places every wide entry is sent in.
    places: usize,
}

impl CrossProducts {
    /// `numbers` gives each one's limbs' bounds.
    pub fn new(numbers: &[Vec<u64>], rows: u64) -> Self {
        let limbs: usize = numbers.iter().map(Vec::len).sum();
        let first_limb = |number: usize| numbers[..number].iter().map(Vec::len).sum::<usize>();
        let position = |a: usize, b: usize| a.min(b) * (2 * limbs - a.min(b) - 1) / 2 + a.max(b);
        let entry = |(a, b): (usize, usize)| {
            let mut places = vec![(0, Vec::new()); numbers[a].len() + numbers[b].len() - 1];
            for (i, &left) in numbers[a].iter().enumerate() {
                for (j, &right) in numbers[b].iter().enumerate() {
                    places[i + j].0 += u128::from(left) * u128::from(right) * u128::from(rows);
                    places[i + j].1.push(position(first_limb(a) + i, first_limb(b) + j));
                }
            }
            let is_wide = places.iter().rev().fold(0, |sum: u128, (bound, _)| (sum.min(1 << 64) << LIMB_BITS) + bound)
                >= Fp::MODULUS.into();
            let place = |(bound, products)| Place { products, is_split: is_wide && bound >= PLACE_LIMIT };
            Entry { places: places.into_iter().map(place).collect(), is_wide }
        };
        let entries: Vec<_> =
            (0..numbers.len()).flat_map(|a| (a..numbers.len()).map(move |b| (a, b))).map(entry).collect();
        let reach =
            |entry: &Entry| entry.places.len() + usize::from(entry.places.last().is_some_and(|top| top.is_split));
        Self { places: entries.iter().filter(|entry| entry.is_wide).map(reach).max().unwrap_or(0), entries }
    }

    fn width(&self, entry: &Entry) -> usize {
        if entry.is_wide { self.places } else { 1 }
    }

    /// How many sums go to the home.
    pub fn len(&self) -> usize {
        self.entries.iter().map(|entry| self.width(entry)).sum()
    }

    /// Whether [`regroup`](Self::regroup) takes steps.
    pub fn splits(&self) -> bool {
        self.entries.iter().flat_map(|entry| &entry.places).any(|place| place.is_split)
    }

    /// How many masks the home spends.
    pub fn carries(&self) -> usize {
        self.len() - self.entries.len()
    }

    /// Turns a chunk's products of limbs into sums that can be added to every other chunk's.
    pub async fn regroup(&self, cx: &mut Context, products: &[Fp]) -> Result<Shares, Halt> {
        let (mut sums, mut to_split) = (Shares::zeros(self.len()), Vec::new());
        let mut start = 0;
        for entry in &self.entries {
            for (i, place) in entry.places.iter().enumerate() {
                let sum: Fp = place.products.iter().map(|&at| products[at]).sum();
                match (entry.is_wide, place.is_split) {
                    (false, _) => sums[start] += sum * Fp::new(1 << (i as u32 * LIMB_BITS)),
                    (true, false) => sums[start + i] += sum,
                    (true, true) => to_split.push((start + i, sum)),
                }
            }
            start += self.width(entry);
        }
        if !to_split.is_empty() {
            let mut masks = Masks::new(cx, to_split.len()).await?;
            let values = Shares::from_iter(to_split.iter().map(|&(_, sum)| sum));
            let [low, high] = split(cx, &values, LIMB_BITS, &mut masks).await?;
            for (i, (at, _)) in to_split.into_iter().enumerate() {
                sums[at] += low[i];
                sums[at + 1] += high[i];
            }
        }
        Ok(sums)
    }

    /// Resolves the carries in the total, after which it may be opened.
    pub async fn carry(&self, cx: &mut Context, total: &[Fp], masks: &mut Masks) -> Result<Shares, Halt> {
        let mut total = Shares::from(total);
        if self.carries() > 0 {
            let wide: Vec<_> = self.spans().filter(|span| span.len() > 1).map(|span| span.start).collect();
            let sums = (0..self.places).map(|place| wide.iter().map(|start| total[start + place]).collect()).collect();
            masks.top_up(cx, self.carries()).await?;
            for (place, carried) in carry(cx, sums, LIMB_BITS, masks).await?.iter().enumerate() {
                wide.iter().zip(carried.iter()).for_each(|(start, &share)| total[start + place] = share);
            }
        }
        Ok(total)
    }

    /// The sums that an opened total spells, modulo 2^128.
    pub fn read(&self, opened: &[Fp]) -> impl Iterator<Item = u128> {
        let spell = |places: &[Fp]| {
            places.iter().rev().fold(0, |sum: u128, place| (sum << LIMB_BITS).wrapping_add(place.value().into()))
        };
        self.spans().map(move |span| spell(&opened[span]))
    }

    fn spans(&self) -> impl Iterator<Item = std::ops::Range<usize>> {
        self.entries.iter().scan(0, |end, entry| {
            *end += self.width(entry);
            Some(*end - self.width(entry)..*end)
        })
    }
}
