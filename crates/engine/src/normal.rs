//! Smooth functions of a secret number, in fixed point, with no mask but the number's own.
//!
//! The number is brought into [1, 4) by its leading digit, and its first four digits pick one of 192 *entries*. A function is then
//! its Taylor series about the middle of that entry. Nothing can be rounded without a mask, so a power of the distance from there
//! is as wide as all its factors together, and multiplies its coefficient's rounding by that much. So the distance is cut into
//! limbs, the narrower the higher the power, and each product of limbs has a coefficient of its own.
//!
//! Members whose tables differed would name each other. So those take only IEEE arithmetic and `libm`.

use std::cell::RefCell;
use std::collections::BTreeMap;

use ledgerline_query::Bounds;
use ledgerline_query::budget::spend;
use ledgerline_sharing::{Field, Fp};

use crate::binary::two_to;
use crate::circuit::Circuit;
use crate::digits::Binary;
use crate::wire::{Wire, element};

/// An entry is for so many digits after the point.
const PLACES: u32 = 3;
/// The distance is 2^-7 at most, so what is left after this power is under [`UNAVOIDABLE`].
const HIGHEST_POWER: u32 = 6;
/// That, and the rounding of the floats, as a part of the scale.
const UNAVOIDABLE: f64 = 1.0 / (1u64 << 47) as f64;

pub(crate) fn four_to(exponent: i32) -> f64 {
    libm::ldexp(1.0, 2 * exponent)
}

/// The Taylor coefficients of `scale / x`.
pub(crate) fn reciprocal(scale: f64) -> impl Fn(u32, f64) -> f64 {
    move |power, about| (0..=power).fold(-scale, |it, _| it / -about)
}

/// A number that is not negative, seen from its leading digit. Where it is zero, so is every wire here.
pub(crate) struct Normal {
    number: Binary,
    /// For each place, whether it is the leading one.
    pub leading: Vec<Wire>,
    /// The one-hots of its first two digits, and of its next two. A table is bilinear in those.
    entry: [Vec<Wire>; 2],
    /// The terms that have been made, by their power, width and place.
    made: RefCell<BTreeMap<(u32, u32, usize), Wire>>,
}

/// With limbs of `width` digits as the coefficients of a polynomial, highest first, coefficient `at` of a power of that.
#[derive(Clone, Copy)]
struct Term {
    power: u32,
    width: u32,
    at: usize,
    /// The furthest that it can be from zero.
    most: f64,
}

impl Term {
    /// What one of it is worth. A limb is counted in halves, from the middle of its range.
    fn unit(self) -> f64 {
        libm::ldexp(1.0, -((self.power * (2 * (PLACES + self.width) + 1) + 2 * self.width * self.at as u32) as i32))
    }
}

impl Normal {
    /// Whether it is above zero.
    pub fn known(&self) -> Wire {
        self.leading.iter().sum()
    }

    fn limbs(&self, width: u32) -> usize {
        self.number.digits.saturating_sub(PLACES + 1).div_ceil(width).max(1) as usize
    }

    /// What is taken from twice a limb, which is then no further than that from zero. Later limbs add half a place on average.
    fn middle(&self, width: u32, limb: usize) -> i128 {
        (1 << (2 * width)) - i128::from(limb + 1 < self.limbs(width))
    }

    /// All the terms of a series, none of them much wider than so many digits.
    fn terms(&self, room: u32) -> Vec<Term> {
        let of_power = |power: u32| {
            let width = (room / power).max(1);
            let limbs = Vec::from_iter((0..self.limbs(width)).map(|at| self.middle(width, at) as f64));
            let mut bounds = vec![1.0];
            for _ in 0..power {
                let sum = |at: usize| {
                    bounds
                        .iter()
                        .take(at + 1)
                        .enumerate()
                        .filter_map(|(own, it)| Some(it * limbs.get(at - own)?))
                        .sum::<f64>()
                };
                bounds = (0..bounds.len() + limbs.len() - 1).map(sum).collect();
                spend(4 * bounds.len());
            }
            bounds.into_iter().enumerate().map(move |(at, most)| Term { power, width, at, most })
        };
        (1..=HIGHEST_POWER).flat_map(of_power).collect()
    }

    /// The fewest terms that are within a tolerance, given the most that each power's coefficient can be. One that is left out is an
    /// error of its own size, and one that is taken of half a unit for its coefficient's rounding.
    fn enough_terms(&self, steepest: impl Fn(u32) -> f64, tolerance: f64) -> Option<Vec<Term>> {
        let size = |term: &Term| steepest(term.power) * term.most * term.unit();
        let with_room = |room: u32| {
            let mut terms = self.terms(room);
            terms.sort_by(|a, b| size(b).total_cmp(&size(a)));
            let mut errors = terms.iter().scan(terms.iter().map(size).sum(), |error: &mut f64, term| {
                Some(std::mem::replace(error, *error - size(term) + term.most / 2.0))
            });
            let count = errors.position(|error| error <= tolerance)?;
            terms.truncate(count);
            Some(terms)
        };
        let widest = (tolerance as u64).max(1).ilog2() / 2;
        (widest.saturating_sub(3)..=widest).rev().find_map(with_room)
    }
}

impl Circuit {
    pub fn normal(&mut self, of: &Wire, most: i128) -> Normal {
        let number = self.binary(of, Bounds::new(0, most.max(0)));
        self.ripple(&number, number.digits);
        let zeros = Vec::from_iter((0..number.digits).map(|place| self.digit_at_least(&number, place, 1).not()));
        let leading = self.all_from(&zeros).windows(2).map(|pair| pair[1].clone() - &pair[0]).collect();
        let mut normal = Normal { number, leading, entry: Default::default(), made: Default::default() };

        let known = normal.known();
        let first = self.top(&normal, 0) - &known;
        let first = self.values_of(&first, &known, 3);
        let [second, third, fourth] = [1, 2, 3].map(|places| {
            let digit = self.top(&normal, places).plus(-Fp::new(4), &self.top(&normal, places - 1));
            self.values_of(&digit, &known, 4)
        });
        normal.entry = [self.joint([first, second]), self.joint([third, fourth])];
        normal
    }

    /// A function of the number, once that is in [1, 4), to within `tolerance`. It is given by its Taylor coefficients about any
    /// point, none of which may be larger than it is about 1, nor than the first power's is there. It is zero where the number is.
    pub fn series(&mut self, normal: &Normal, coefficient: impl Fn(u32, f64) -> f64, tolerance: f64) -> Wire {
        let steepest = |power| coefficient(power, 1.0).abs();
        let terms = normal.enough_terms(steepest, tolerance - 0.5 - UNAVOIDABLE * steepest(1));
        self.is_too_wide |= terms.is_none();
        let mut pairs = table(normal, |middle| coefficient(0, middle));
        for term in terms.unwrap_or_default() {
            let weight = self.look_up(normal, |middle| coefficient(term.power, middle) * term.unit());
            pairs.push((self.term(normal, term), weight));
        }
        self.dot(pairs)
    }

    /// A function of the middle of the number's entry, rounded.
    pub fn look_up(&mut self, normal: &Normal, function: impl Fn(f64) -> f64) -> Wire {
        self.dot(table(normal, function))
    }

    fn term(&mut self, normal: &Normal, term: Term) -> Wire {
        let key = (term.power, term.width, term.at);
        if let Some(made) = normal.made.borrow().get(&key) {
            return made.clone();
        }
        let made = self.new_term(normal, term);
        normal.made.borrow_mut().entry(key).or_insert(made).clone()
    }

    fn new_term(&mut self, normal: &Normal, term @ Term { power, width, at, .. }: Term) -> Wire {
        let last = normal.limbs(width) - 1;
        if power == 1 {
            let [high, low] = [at, at + 1].map(|limbs| self.top(normal, PLACES + width * limbs as u32));
            let middle = Wire::constant(normal.middle(width, at));
            return &low.plus(-two_to(2 * width), &high) * Fp::new(2) - &middle;
        }
        let [low, high] = [power / 2, power - power / 2];
        let firsts = at.saturating_sub(high as usize * last)..=at.min(low as usize * last);
        let pair = |first| {
            (
                self.term(normal, Term { power: low, at: first, ..term }),
                self.term(normal, Term { power: high, at: at - first, ..term }),
            )
        };
        let pairs = Vec::from_iter(firsts.map(pair));
        self.dot(pairs)
    }

    /// The number, brought into [1, 4), and rounded down to so many digits after the point.
    fn top(&mut self, Normal { number, leading, .. }: &Normal, places: u32) -> Wire {
        let exact = places.min(number.digits - 1);
        let shifts = (0..number.digits as i32).map(|leading| self.shifted(number, 2 * (leading - exact as i32)));
        let terms = Vec::from_iter(leading.iter().cloned().zip(shifts));
        &self.dot(terms) * two_to(2 * (places - exact))
    }

    /// The one-hot of a digit with so many values, from its binomial coefficients. Those take a gate each from the second on.
    fn values_of(&mut self, digit: &Wire, one: &Wire, values: u64) -> Vec<Wire> {
        let mut all = vec![one.clone(), digit.clone()];
        for chosen in 2..values {
            let next = self.times(&all[all.len() - 1], &(digit.clone() - &Wire::constant((chosen - 1).into())));
            all.push(&next * Fp::new(chosen).inverse().expect("it is not zero"));
        }
        // They are the coefficients of (1 + x)^digit, and this shifts x by one.
        for start in 0..all.len() {
            for at in (start + 1..all.len()).rev() {
                all[at - 1] = all[at - 1].clone() - &all[at];
            }
        }
        all
    }

    /// For each of some bits, and for the end, whether all from there on are set. They are taken in aligned blocks, after Brent and Kung.
    pub fn all_from(&mut self, bits: &[Wire]) -> Vec<Wire> {
        let (mut all, end) = (vec![Wire::present()], bits.len());
        for count in 1..=end {
            let known = count & (count - 1);
            let block = self.halving(&bits[end - count..end - known]);
            all.push(self.times(&all[known], &block));
        }
        all.reverse();
        all
    }

    fn halving(&mut self, bits: &[Wire]) -> Wire {
        if let [bit] = bits {
            return bit.clone();
        }
        let [low, high] = <[_; 2]>::from(bits.split_at(bits.len() / 2)).map(|half| self.halving(half));
        self.times(&high, &low)
    }
}

/// The terms of the gate that looks a function up.
fn table(Normal { entry: [rows, columns], .. }: &Normal, function: impl Fn(f64) -> f64) -> Vec<(Wire, Wire)> {
    let mut middles = (0..).map(|entry| 1.0 + (f64::from(entry) + 0.5) / four_to(PLACES as i32));
    let add = |sum: Wire, (column, middle)| sum.plus(element(function(middle).round() as i128), column);
    rows.iter().map(|row| (row.clone(), columns.iter().zip(&mut middles).fold(Wire::ZERO, add))).collect()
}
