//! The sums of a squared residual times each pair of columns, exactly, for one mask a row.
//!
//! The residual is cut into ten signed limbs of four bits, and squared as a polynomial, with no carries. That is one side of a
//! matrix product, and the products of the columns' limbs are the other. Those sums say far more than the result does, so the
//! home adds them up and carries before it opens anything.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_committee::gadget::{Masks, carry, split};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Bounds, Squares};
use ledgerline_sharing::{Fp, Shares};

use crate::binary::two_to;
use crate::circuit::Circuit;
use crate::exact::triangle;
use crate::tally::{Axis, Tallies};
use crate::wire::{Wire, element};

const LIMBS: u32 = 10;
const BITS: u32 = 4;
/// The furthest that a limb of the square can be from zero.
const MOST: f64 = (LIMBS << (2 * BITS - 2)) as f64;
/// Every sum stays less than 2^this from zero.
const ROOM: u32 = 61;
const HALF: u32 = 31;
/// The bits of a place of the result.
const PLACE: u32 = 20;
/// Their masks take some tens of megabytes.
const SPLIT_AT_ONCE: usize = 1 << 13;

/// Cuts sums into their low halves and their high ones, which may be negative.
pub(crate) async fn halves(cx: &mut Context, sums: &[Fp], masks: &mut Masks) -> Result<[Shares; 2], Halt> {
    let (mut lows, mut highs) = (Vec::new(), Vec::new());
    for sums in sums.chunks(SPLIT_AT_ONCE) {
        let [low, high] =
            split(cx, &Shares::from_iter(sums.iter().map(|&sum| sum + two_to(ROOM))), HALF, masks).await?;
        lows.push(low);
        highs.push(Shares::from_iter(high.iter().map(|&high| high - two_to(ROOM - HALF))));
    }
    Ok([lows, highs].map(Shares::concat))
}

/// Where the home finds them.
pub(crate) struct Meat {
    /// For each result, the sums that go into it, each shifted up by so many bits.
    entries: Vec<Vec<(usize, u32)>>,
    sums: usize,
    places: usize,
}

impl Circuit {
    /// The limbs of the square of a residual, once its last bits are rounded off. Lowest first.
    fn squared(&mut self, residual: &Wire) -> Vec<Wire> {
        let starts = || (0..LIMBS).map(|limb| Squares::DROPPED_BITS + limb * BITS);
        let lift = starts().map(|start| 1 << (start + BITS - 1)).sum::<i128>() + (1i128 << (Squares::DROPPED_BITS - 1));
        let bounds = Bounds::new(0, (1 << (Squares::DROPPED_BITS + LIMBS * BITS)) - 1);
        let lifted = self.binary(&(Wire::constant(lift) + residual), bounds);
        let limbs = Vec::from_iter(starts().map(|start| {
            let [all, higher] = [start, start + BITS].map(|places| self.shifted(&lifted, places as i32));
            all.plus(-two_to(BITS), &higher) - &Wire::constant(1 << (BITS - 1))
        }));
        let pairs = |sum: usize| {
            let pair =
                |low: usize| Some((&limbs[low] * Fp::new(1 + u64::from(2 * low < sum)), limbs.get(sum - low)?.clone()));
            Vec::from_iter((0..=sum / 2).filter_map(pair))
        };
        (0..2 * limbs.len() - 1).map(|sum| self.dot(pairs(sum))).collect()
    }
}

impl Meat {
    pub fn new(tallies: &mut Tallies, Squares { residual, limbs, columns }: &Squares) -> Self {
        let circuit = &mut tallies.circuit;
        let residual = circuit.number(residual).value;
        let square = circuit.squared(&residual);
        let used = BTreeSet::from_iter(columns.iter().flatten().map(|&(at, _)| at));
        let fits = |[a, b]: [usize; 2], rows| MOST * limbs[a].over(rows) * limbs[b].over(rows) < (1u64 << ROOM) as f64;

        // The products whose sums over all rows have room, and then the others.
        let (mut products, mut found, mut rows) = ([Vec::new(), Vec::new()], BTreeMap::new(), 1 << 20);
        for pair @ [a, b] in used.iter().flat_map(|&a| used.range(a..).map(move |&b| [a, b])) {
            let [left, right] = pair.map(|at| circuit.number(&limbs[at].of).value);
            let product = match limbs[a].factor.is_some() && limbs[a].factor == limbs[b].factor {
                true if a == b => left,
                true => continue,
                false => circuit.times(&left, &right),
            };
            let is_wide = !fits(pair, u64::MAX);
            while !fits(pair, rows) {
                rows = rows * 7 / 8;
            }
            let like = &mut products[usize::from(is_wide)];
            let at = like.iter().position(|it| *it == product).unwrap_or(like.len());
            like.extend((at == like.len()).then_some(product));
            found.insert(pair, (is_wide, at));
        }
        let ([narrow, wide], count) = (products.clone(), products[1].len());
        let narrow = tallies.sums(&Axis::Wires(narrow), &Wire::present(), square.clone());
        let wide = tallies.halves(wide, square, rows as usize);

        let sums_of = |[(a, up), (b, more)]: [(usize, u32); 2]| {
            let parts = match found.get(&[a.min(b), a.max(b)]) {
                Some(&(false, at)) => vec![(narrow.entry(at), 0)],
                Some(&(true, at)) => vec![(wide.entry(at), 0), (wide.entry(count + at), HALF)],
                None => Vec::new(),
            };
            parts.into_iter().flat_map(move |(sums, shift)| sums.zip((up + more + shift..).step_by(BITS as usize)))
        };
        let entry = |[a, b]: [usize; 2]| {
            Vec::from_iter(
                columns[a].iter().flat_map(|&own| columns[b].iter().map(move |&other| [own, other])).flat_map(sums_of),
            )
        };
        let entries = Vec::from_iter(triangle(columns.len()).into_iter().flatten().map(entry));
        let highest = entries.iter().flatten().map(|&(_, shift)| (shift + HALF) / PLACE).max();
        Self { entries, sums: tallies.len, places: highest.unwrap_or(0) as usize + 1 }
    }

    /// How many masks the home spends.
    pub fn masks(&self) -> usize {
        self.sums + self.entries.len() * (self.places - 1)
    }

    /// Opens each result, as its two words.
    pub async fn open(&self, cx: &mut Context, total: &[Fp], masks: &mut Masks) -> Result<Vec<u128>, Halt> {
        // A place may be negative, so each borrows this much from the next, which leaves the result as it is.
        const LOAN: i128 = 1 << 60;
        masks.top_up(cx, self.masks().min(SPLIT_AT_ONCE)).await?;
        let (halves, count) = (halves(cx, total, masks).await?, self.entries.len());
        let loans = |place| LOAN * i128::from(place + 1 < self.places) - (LOAN >> PLACE) * i128::from(place > 0);
        let mut places = Vec::from_iter((0..self.places).map(|place| Shares::constant(element(loans(place)), count)));
        for (entry, sums) in self.entries.iter().enumerate() {
            for &(at, shift) in sums {
                for (half, shift) in halves.iter().zip([shift, shift + HALF]) {
                    places[(shift / PLACE) as usize][entry] += half[at] * two_to(shift % PLACE);
                }
            }
        }
        let carried = Shares::concat(carry(cx, places, PLACE, masks).await?);
        let opened = cx.open(&carried).await?;
        Ok((0..count).flat_map(|entry| words(opened[entry..].iter().step_by(count))).collect())
    }
}

/// What some places spell, lowest first. Only the last may be negative, or have more bits than a place.
fn words<'a>(places: impl DoubleEndedIterator<Item = &'a Fp>) -> [u128; 2] {
    const BITS: u32 = Squares::WORD_BITS;
    let words = places.rev().fold([0, 0], |[low, high]: [i128; 2], place| {
        let sum = ((low % (1i128 << (BITS - PLACE))) << PLACE) + i128::from(place.centred());
        [sum.rem_euclid(1 << BITS), (high << PLACE) + (low >> (BITS - PLACE)) + (sum >> BITS)]
    });
    words.map(i128::cast_unsigned)
}
