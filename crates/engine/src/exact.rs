//! Sums of products that may not fit the field.
//!
//! The bounds are public: those of the limbs, and the number of rows. A sum that cannot wrap is one element. Any other
//! is kept in *places* of [`LIMB_BITS`], whose subtotals say more than the sum does, so the home carries before it opens.
//!
//! Over very many rows even one place could wrap. Then the rows are shared out evenly among *stripes*, each of which has
//! a sum of its own, and the home splits those before it adds them up. Partitions never take a step for any of this.

use std::ops::Range;

use borsh::BorshSerialize;
use ledgerline_committee::gadget::{Masks, carry, split};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{LIMB_BITS, in_triangle};
use ledgerline_sharing::{Fp, Shares};

use crate::MAX_SCANNED;

/// Half of what a carry takes, which leaves room for what is split off the place below.
const PLACE_LIMIT: u128 = 1 << 60;
/// Half of what a split takes. Each partition may give a stripe one row more than its share, and the other half is room
/// for 2^19 such rows.
const STRIPE_LIMIT: u128 = 1 << 61;
/// A [summary](crate::summary)'s places may be negative, though the sum is not. So each borrows this much of the next before a carry.
const LENT: u64 = 1 << 58;
/// Their masks take 50 MB.
const SPLIT_AT_ONCE: usize = 1 << 12;

/// Some products of two limbs that have the same weight.
#[derive(Clone, BorshSerialize)]
struct Place {
    /// The limbs, by their numbers among all.
    pairs: Vec<[usize; 2]>,
    /// If their total could pass the limit, how many sums it is sent in. That is a power of two.
    stripes: Option<usize>,
    /// Of their total.
    #[borsh(skip)]
    bound: u128,
}

/// The sum of the product of two numbers.
#[derive(Clone, BorshSerialize)]
struct Entry {
    places: Vec<Place>,
    is_wide: bool,
}

impl Entry {
    /// Each number comes as its limbs' numbers and bounds. The products of several pairs are added.
    fn new(pairs: &[[&[(usize, u64)]; 2]], rows: u64) -> Self {
        let mut places =
            vec![(0, Vec::new()); pairs.iter().map(|[left, right]| left.len() + right.len() - 1).max().unwrap_or(0)];
        for [left, right] in pairs {
            for (i, &(a, left)) in left.iter().enumerate() {
                for (j, &(b, right)) in right.iter().enumerate() {
                    places[i + j].0 += u128::from(left) * u128::from(right) * u128::from(rows);
                    places[i + j].1.push([a, b]);
                }
            }
        }
        let bound = places.iter().rev().fold(0, |sum: u128, (bound, _)| (sum.min(1 << 64) << LIMB_BITS) + bound);
        let is_wide = bound >= Fp::MODULUS.into();
        let place = |(bound, pairs): (u128, _)| {
            // No row that a summary counts goes into a stripe.
            let scanned = bound / u128::from(rows.max(1)) * u128::from(rows.min(MAX_SCANNED));
            let stripes = (scanned.div_ceil(STRIPE_LIMIT) as usize).next_power_of_two();
            Place { pairs, stripes: (is_wide && bound >= PLACE_LIMIT).then_some(stripes), bound }
        };
        Self { places: places.into_iter().map(place).collect(), is_wide }
    }
}

/// What some places or limbs spell, in the field.
fn spell(places: impl DoubleEndedIterator<Item = Fp>) -> Fp {
    places.rev().fold(Fp::new(0), |sum, place| sum * Fp::new(1 << LIMB_BITS) + place)
}

/// Each of so many numbers with itself and each later one.
pub(crate) fn triangle(numbers: usize) -> Vec<Vec<[usize; 2]>> {
    (0..numbers).flat_map(|a| (a..numbers).map(move |b| vec![[a, b]])).collect()
}

/// How to sum some products of numbers.
#[derive(BorshSerialize)]
pub(crate) struct CrossProducts {
    /// Each number's limbs.
    numbers: Vec<Range<usize>>,
    entries: Vec<Entry>,
    /// How many places every wide entry is sent in.
    places: usize,
}

impl CrossProducts {
    /// `numbers` gives each one's limbs' bounds, and `entries` the pairs of them whose products go into each sum.
    pub fn new(numbers: &[Vec<u64>], entries: &[Vec<[usize; 2]>], rows: u64) -> Self {
        let mut next = 0..;
        let limbs = Vec::from_iter(
            numbers.iter().map(|own| Vec::from_iter(own.iter().zip(&mut next).map(|(&most, at)| (at, most)))),
        );
        let entry = |pairs: &Vec<[usize; 2]>| {
            Entry::new(&Vec::from_iter(pairs.iter().map(|pair| pair.map(|at| &limbs[at][..]))), rows)
        };
        let entries = Vec::from_iter(entries.iter().map(entry));
        let reach = |entry: &Entry| {
            entry.places.len() + usize::from(entry.places.last().is_some_and(|top| top.stripes.is_some()))
        };
        let places = entries.iter().filter(|entry| entry.is_wide).map(reach).max().unwrap_or(0);
        Self { numbers: laid_out(numbers.iter().map(Vec::len)).collect(), entries, places }
    }

    fn width(&self, entry: &Entry) -> usize {
        if entry.is_wide { self.places } else { 1 }
    }

    fn spans(&self) -> impl Iterator<Item = Range<usize>> {
        laid_out(self.entries.iter().map(|entry| self.width(entry)))
    }

    /// The places that are striped, each with where it lies among the sums and its number of stripes.
    fn striped(&self) -> impl Iterator<Item = (usize, &Place, usize)> {
        let places = self.entries.iter().zip(self.spans()).flat_map(|(entry, span)| span.zip(&entry.places));
        places.filter_map(|(at, place)| Some((at, place, place.stripes?)))
    }

    /// How many numbers there are.
    pub fn numbers(&self) -> usize {
        self.numbers.len()
    }

    /// How many sums go to the home, besides those of stripes.
    pub fn len(&self) -> usize {
        self.entries.iter().map(|entry| self.width(entry)).sum()
    }

    /// How many sums of stripes do.
    pub fn splits(&self) -> usize {
        self.striped().map(|(.., stripes)| stripes).sum()
    }

    /// How many masks the home spends.
    pub fn masks(&self) -> usize {
        self.splits() + self.len() - self.entries.len()
    }

    /// The limbs that are in a striped place, in order.
    pub fn striped_limbs(&self) -> Vec<usize> {
        let mut limbs = Vec::from_iter(self.striped().flat_map(|(_, place, _)| place.pairs.concat()));
        limbs.sort_unstable();
        limbs.dedup();
        limbs
    }

    /// As many stripes as any place has. The others each take several for one.
    pub fn stripes(&self) -> usize {
        self.striped().map(|(.., stripes)| stripes).max().unwrap_or(1)
    }

    /// How many of some of a partition's rows each stripe takes: as many as if they all took one in turn.
    pub fn stripe_lengths(&self, rows: Range<usize>) -> Vec<usize> {
        let stripes = self.stripes();
        let taken = |stripe: usize, rows: usize| (rows + stripe) / stripes;
        (0..stripes).map(|stripe| taken(stripe, rows.end) - taken(stripe, rows.start)).collect()
    }

    /// Turns a chunk's products of limbs into sums that can be added to every other chunk's. After the triangle may come
    /// other columns' products with each limb, which become their products with each number. Those must not wrap.
    pub fn regroup(&self, products: &[Fp]) -> [Shares; 2] {
        let limbs = self.numbers.last().map_or(0, |last| last.end);
        let (triangle, border) = products.split_at(limbs * (limbs + 1) / 2);
        let sum = |place: &Place| place.pairs.iter().map(|&pair| triangle[in_triangle(limbs, pair)]).sum();
        let mut sums = Shares::zeros(self.len());
        for (entry, span) in self.entries.iter().zip(self.spans()) {
            if entry.is_wide {
                let whole = span.zip(&entry.places).filter(|(_, place)| place.stripes.is_none());
                whole.for_each(|(at, place)| sums[at] = sum(place));
            } else {
                sums[span.start] = spell(entry.places.iter().map(sum));
            }
        }
        let border =
            border.chunks(limbs).flat_map(|row| self.numbers.iter().map(|own| spell(row[own.clone()].iter().copied())));
        [sums, border.collect()]
    }

    /// The same for the [striped limbs'](Self::striped_limbs) products in each stripe.
    pub fn regroup_stripes(&self, products: &[Fp]) -> Shares {
        let (limbs, all) = (self.striped_limbs(), self.stripes());
        let by_stripe = |pair: &[usize; 2]| {
            &products[in_triangle(limbs.len(), pair.map(|limb| limbs.partition_point(|&it| it < limb))) * all..][..all]
        };
        let sums = self.striped().map(|(_, place, stripes)| {
            // Stripes that lie evenly apart take their turns evenly too.
            Shares::sum(&Vec::from_iter(place.pairs.iter().flat_map(|pair| by_stripe(pair).chunks(stripes))))
        });
        Shares::concat(sums)
    }

    /// Whether each next place has room for what a summary puts there in place of stripes, beside what it is lent.
    pub fn can_do_without_stripes(&self) -> bool {
        self.entries.iter().all(|entry| {
            let own = |at| entry.places.get(at).filter(|it: &&Place| it.stripes.is_none()).map_or(0, |it| it.bound);
            let mut striped = (1..).zip(&entry.places).filter(|(_, place)| place.stripes.is_some());
            striped.all(|(next, place)| (place.bound >> LIMB_BITS) + own(next) + 2 * u128::from(LENT) < 2 * PLACE_LIMIT)
        })
    }

    /// Where the places lie that are striped.
    pub fn striped_places(&self) -> impl Iterator<Item = usize> {
        self.striped().map(|(at, ..)| at)
    }

    /// What each of those would have of some products of limbs, if it were not.
    pub fn sums_to_stripe(&self, products: &[Fp]) -> Vec<Fp> {
        let limbs = self.numbers.last().map_or(0, |last| last.end);
        let sum = |place: &Place| place.pairs.iter().map(|&pair| products[in_triangle(limbs, pair)]).sum();
        self.striped().map(|(_, place, _)| sum(place)).collect()
    }

    /// Splits each stripe between its place and the next.
    pub async fn add_stripes(
        &self,
        cx: &mut Context,
        total: &[Fp],
        stripes: &[Fp],
        masks: &mut Masks,
    ) -> Result<Shares, Halt> {
        let mut total = Shares::from(total);
        let mut places = self.striped().flat_map(|(at, _, stripes)| std::iter::repeat_n(at, stripes));
        for stripes in stripes.chunks(SPLIT_AT_ONCE) {
            let [low, high] = split(cx, stripes, LIMB_BITS, masks).await?;
            for (stripe, at) in places.by_ref().take(stripes.len()).enumerate() {
                total[at] += low[stripe];
                total[at + 1] += high[stripe];
            }
        }
        Ok(total)
    }

    /// Adds up the stripes and resolves the carries, after which the total may be opened.
    pub async fn carry(
        &self,
        cx: &mut Context,
        total: &[Fp],
        stripes: &[Fp],
        masks: &mut Masks,
    ) -> Result<Shares, Halt> {
        masks.top_up(cx, self.masks().min(SPLIT_AT_ONCE)).await?;
        let mut total = self.add_stripes(cx, total, stripes, masks).await?;
        for place in self.spans().flat_map(|span| span.skip(1)) {
            total[place - 1] += Fp::new(LENT);
            total[place] -= Fp::new(LENT >> LIMB_BITS);
        }
        masks.top_up(cx, self.masks() - self.splits()).await?;
        let wide: Vec<_> = self.spans().filter(|span| span.len() > 1).map(|span| span.start).collect();
        let sums = (0..self.places).map(|place| wide.iter().map(|start| total[start + place]).collect()).collect();
        for (place, carried) in carry(cx, sums, LIMB_BITS, masks).await?.iter().enumerate() {
            wide.iter().zip(carried.iter()).for_each(|(start, &share)| total[start + place] = share);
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
}

/// Stretches of these lengths, end to end.
fn laid_out(lengths: impl Iterator<Item = usize>) -> impl Iterator<Item = Range<usize>> {
    lengths.scan(0, |end, length| Some(std::mem::replace(end, *end + length)..*end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_a_partition_is_cut_no_stripe_gets_a_whole_row_more_than_its_share() {
        let shape = CrossProducts::new(&[vec![1 << 20]], &triangle(1), 1 << 26);
        assert_eq!((shape.stripes(), shape.splits()), (32, 32));
        for chunk in [1, 7, 32, 45, 1000] {
            let mut taken = [0; 32];
            for first in (0..100).map(|index| index * chunk) {
                let lengths = shape.stripe_lengths(first..first + chunk);
                assert_eq!(lengths.iter().sum::<usize>(), chunk);
                taken.iter_mut().zip(lengths).for_each(|(rows, more)| *rows += more);
                for stripes in [32, 8, 1] {
                    let rows = |stripe: usize| taken[stripe..].iter().step_by(stripes).sum::<usize>();
                    assert!((0..stripes).all(|stripe| rows(stripe) <= (first + chunk).div_ceil(stripes)));
                }
            }
        }
    }

    /// Follows the largest numbers, in integers, through what the home is sent and what it then splits.
    #[test]
    fn the_largest_values_in_very_many_partitions_stay_within_what_a_split_takes() {
        let (widest, partitions) = ((1 << 21) - 1, 1 << 17);
        let numbers = [vec![1], vec![widest], vec![widest, widest], vec![widest, 65_535, 65_535, 8191]];
        let limbs = numbers.concat();
        let of_a_row = |place: &Place| place.pairs.iter().map(|&[a, b]| u128::from(limbs[a] * limbs[b])).sum::<u128>();
        for rows in (0..=32).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (3 << bits) / 4]) {
            let shape = CrossProducts::new(&numbers, &triangle(numbers.len()), rows);
            for entry in shape.entries.iter().filter(|entry| entry.is_wide) {
                let mut sums = vec![0; shape.places];
                for (at, place) in entry.places.iter().enumerate() {
                    let whole = of_a_row(place) * u128::from(rows);
                    let Some(stripes) = place.stripes.map(|stripes| stripes as u128) else {
                        sums[at] += whole;
                        continue;
                    };
                    assert!(of_a_row(place) * (u128::from(rows) / stripes + partitions) < 1 << 62);
                    sums[at] += stripes << LIMB_BITS;
                    sums[at + 1] += whole >> LIMB_BITS;
                }
                assert!(sums.iter().all(|&sum| sum + 2 * u128::from(LENT) < 1 << 61), "{rows} rows: {sums:?}");
            }
        }
    }
}
