//! Robust errors from exact columns, and a residual in which only the weights are rounded. `journal/ratios.md` derives the bounds.
//!
//! Each variable is spelt in narrow limbs, and each limb gets a rounded weight of its own. Then the residual is linear in them, and
//! a driver's score is linear in the driver's sums of their products. So clustered errors take no mask for any trip, and HC1 one.

use dashu_ratio::RBig;

use super::moments::{Moments, Variable};
use super::robust::{ROOM, Scores, SecondPass, Summing, in_triangle};
use super::rounding::float;
use super::words::{fraction, length, lifted, rounded, two_to};
use crate::{Expr, Grouping, LIMB_BITS, LOG_REST_BITS, MAX_DRIVER_ROWS, Op, Regression, StandardErrors, Subquery};

/// A number is one limb if it is no further than this from its mean, or else no longer than that over all trips.
const WIDEST: f64 = (1 << 20) as f64;
const LONGEST: f64 = (1 << 25) as f64;
/// Rounding the weights moves one driver's residuals by less than 2^-this of the length of all.
const CLUSTERED_BITS: i32 = 34;
/// Each costs a mask a driver.
const MOST_WORDS: usize = 20;
/// Makes up for the rounding of floats.
const MARGIN: f64 = 1.0 + 1e-9;

/// A narrow number on each trip. Its bounds hold only for the trips that count.
#[derive(Clone)]
pub struct Narrow {
    /// It may be negative.
    pub of: Expr,
    /// If it is the indicator of a level, the factor of that.
    pub factor: Option<usize>,
    most: f64,
    length: f64,
}

impl Narrow {
    /// Its length over any so many trips, at most.
    pub fn over(&self, trips: u64) -> f64 {
        MARGIN * self.length.min(self.most * (trips as f64).sqrt())
    }
}

/// A second pass that opens, for each column and each from it on, the sum of their product times the square of the residual. Each
/// sum is in two [words](Self::WORD_BITS), the low one first. The high one is in two's complement.
pub struct Squares {
    /// It is hardly further than 2^60 from zero, and is zero on the trips that do not count.
    pub residual: Expr,
    /// What the columns are made of.
    pub limbs: Vec<Narrow>,
    /// Each is the sum of some limbs, each shifted up by so many bits.
    pub columns: Vec<Vec<(usize, u32)>>,
}

impl Squares {
    /// So many bits are rounded off the residual before it is squared.
    pub const DROPPED_BITS: u32 = 22;
    /// The bits of a sum's low word.
    pub const WORD_BITS: u32 = 120;
}

/// A variable, as a constant plus some limbs that are each shifted up by so many bits.
struct Spelt {
    of: Variable,
    limbs: Vec<(usize, u32)>,
    offset: RBig,
}

/// The limbs of some variables. The first is one on every trip.
struct Limbs<'a> {
    regression: &'a Regression,
    moments: &'a Moments,
    all: Vec<Narrow>,
}

impl Regression {
    /// `terms` spell the residual, with the response last, and `squares` is the sum of its squares. `None` if anything is absorbed, since
    /// the columns are then not whole numbers, or if the limbs are too long.
    pub(super) fn by_limbs(&self, moments: &Moments, terms: &[(Variable, RBig)], squares: &RBig) -> Option<Summing> {
        (self.absorbed.is_none() && !self.absorbs_drivers && terms.len() > 1).then_some(())?;
        let mut limbs = Limbs { regression: self, moments, all: Vec::new() };
        limbs.indicator(Variable::One, None);
        let mut columns = Vec::from_iter(terms.iter().map(|(of, _)| limbs.spell(*of)));
        let mut weights = vec![RBig::ZERO; limbs.all.len()];
        for (spelt, (_, weight)) in columns.iter().zip(terms) {
            weights[0] += weight * &spelt.offset;
            spelt.limbs.iter().for_each(|&(at, shift)| weights[at] += weight * two_to(shift as i32));
        }
        columns.pop();
        match self.errors {
            StandardErrors::Cluster => limbs.clustered(&columns, &weights, length(squares)),
            StandardErrors::City => None,
            _ => Some(limbs.squared(&columns, &weights, length(squares))),
        }
    }
}

impl Limbs<'_> {
    fn push(&mut self, limb: Narrow) -> usize {
        self.all.push(limb);
        self.all.len() - 1
    }

    fn indicator(&mut self, of: Variable, factor: Option<usize>) -> usize {
        let length = float(&self.moments.get(of, of)).sqrt();
        self.push(Narrow { of: self.regression.value(of), factor, most: 1.0, length })
    }

    fn spell(&mut self, of: Variable) -> Spelt {
        let mut spelt = Spelt { of, limbs: Vec::new(), offset: RBig::ZERO };
        match (of, self.regression.rest_of(of)) {
            (Variable::One, _) => spelt.limbs.push((0, 0)),
            (Variable::Level(factor, _), _) => spelt.limbs.push((self.indicator(of, Some(factor)), 0)),
            (Variable::Number(number), None) => self.add(&mut spelt, number, vec![(of, RBig::ONE)], 0),
            (Variable::Number(number), Some(rest)) => {
                let unit = two_to(-(LOG_REST_BITS as i32));
                self.add(&mut spelt, number, vec![(of, unit.clone()), (Variable::Number(rest), -unit)], LOG_REST_BITS);
                self.add(&mut spelt, rest, vec![(Variable::Number(rest), RBig::ONE)], 0);
            }
        }
        spelt
    }

    /// Adds a number, which `terms` spell in the moments. Beside an intercept it may lose its mean, which makes it shorter.
    fn add(&mut self, spelt: &mut Spelt, number: usize, mut terms: Vec<(Variable, RBig)>, shift: u32) {
        let bounds = self.regression.shifts[number].of.bounds(1).summed(1);
        let of = Expr::Bounded(self.regression.shifts[number].of.clone().into(), [bounds.low, bounds.high]);
        let whole = float(&self.moments.squares(&terms)).sqrt();
        let mean =
            terms.iter().map(|(of, weight)| float(&(weight * self.moments.mean(*of, Variable::One)))).sum::<f64>();
        let mean = if self.regression.has_intercept { mean.round() as i128 } else { 0 };
        terms.push((Variable::One, RBig::from(-mean)));
        let (most, length) =
            ((bounds.high - mean).max(mean - bounds.low) as f64, float(&self.moments.squares(&terms)).sqrt());
        if most <= WIDEST || length <= LONGEST {
            let of = of.with(Op::Subtract, Expr::integer(mean));
            spelt.limbs.push((self.push(Narrow { of, factor: None, most, length }), shift));
            spelt.offset += RBig::from(mean << shift);
            return;
        }
        let above = |start: u32| of.clone().with(Op::Divide, Expr::integer(1 << start));
        let highest = bounds.magnitude().min((MARGIN * whole) as i128).max(1).ilog2();
        for start in (0..=highest).step_by(LIMB_BITS as usize) {
            let higher = if start + LIMB_BITS > highest { Expr::integer(0) } else { above(start + LIMB_BITS) };
            let higher = higher.with(Op::Multiply, Expr::integer(1 << LIMB_BITS));
            let (most, length) = (f64::from(1 << LIMB_BITS), whole / (1u64 << start) as f64);
            let limb = Narrow { of: above(start).with(Op::Subtract, higher), factor: None, most, length };
            spelt.limbs.push((self.push(limb), shift + start));
        }
    }

    /// The residual's weights times 2^scale, rounded, and what that can add to its length over so many trips.
    fn round(&self, weights: &[RBig], scale: i32, trips: u64) -> (Vec<RBig>, f64) {
        let scaled = Vec::from_iter(weights.iter().map(|weight| weight * two_to(scale)));
        let lost: f64 =
            scaled.iter().zip(&self.all).map(|(it, limb)| float(&fraction(it)).abs() * limb.over(trips)).sum();
        (scaled.iter().map(|it| it.round().into()).collect(), lost * float(&two_to(-scale)))
    }

    /// The residuals are shorter than 2^`residuals`, and so is each.
    fn squared(self, columns: &[Spelt], weights: &[RBig], residuals: i32) -> Summing {
        let (weights, error) = self.round(weights, ROOM - residuals, 1);
        let residual = weighted(self.all.iter().map(|limb| &limb.of).zip(weights));
        let residual = residual.when(self.regression.filter.clone(), Expr::integer(0));
        let scale = ROOM - residuals - Squares::DROPPED_BITS as i32;
        let squares =
            Squares { residual, limbs: self.all, columns: columns.iter().map(|it| it.limbs.clone()).collect() };
        Summing {
            pass: SecondPass::Squares(squares),
            scales: vec![scale; columns.len()],
            offsets: columns.iter().map(|it| it.offset.clone()).collect(),
            places: None,
            residuals_error: error + float(&two_to(-scale - 1)),
            scores_errors: vec![0.0; columns.len()],
        }
    }

    fn clustered(self, columns: &[Spelt], weights: &[RBig], residuals: i32) -> Option<Summing> {
        let bits = |length: f64| (length as u128 + 1).ilog2() as i32 + 1;
        let fine = CLUSTERED_BITS + bits(self.all.iter().map(|limb| limb.over(MAX_DRIVER_ROWS)).sum()) - residuals;
        let (weights, residuals_error) = self.round(weights, fine, MAX_DRIVER_ROWS);
        let (mut numbers, mut scales, mut scores_errors) = (vec![Expr::ONE], Vec::new(), Vec::new());
        for Spelt { of, limbs, offset } in columns {
            // By Cauchy and Schwarz, that bounds each driver's score, and the length of them all.
            let by_limbs =
                limbs.iter().map(|&(at, shift)| self.all[at].over(MAX_DRIVER_ROWS) * (1u128 << shift) as f64);
            let whole = float(&self.moments.squares(&[(*of, RBig::ONE), (Variable::One, -offset)])).sqrt();
            let scale = ROOM - residuals - bits(1.01 * whole.min(by_limbs.sum()));
            let terms = limbs.iter().flat_map(|&(own, shift)| {
                let (unit, this) = (two_to(scale - fine + shift as i32), &self);
                weights.iter().enumerate().map(move |(other, weight)| (this.total([own, other]), weight * &unit))
            });
            let (score, words) = refined(terms.collect())?;
            numbers.push(lifted(score, ROOM));
            scales.push(scale);
            scores_errors.push(words as f64 * float(&two_to(-scale - 1)) * self.all[0].length);
        }
        let (filter, sums) = (self.regression.filter.clone(), self.all.into_iter().map(|limb| limb.of).collect());
        let subquery = Some(Subquery { filter, by_city: false, grouping: Grouping::default(), sums });
        let scores = Scores { subquery, is_crossed: true, filter: Expr::Total(0, [1, 1]).positive(), numbers };
        let offsets = columns.iter().map(|it| it.offset.clone()).collect();
        Some(Summing {
            pass: SecondPass::Scores(scores),
            scales,
            offsets,
            places: None,
            residuals_error,
            scores_errors,
        })
    }

    /// A driver's sum of the product of two limbs, and the furthest that it can be from zero.
    fn total(&self, [a, b]: [usize; 2]) -> (Expr, f64) {
        let at = in_triangle(self.all.len(), [a, b]);
        (Expr::Total(at, [0, 0]), self.all[a].over(MAX_DRIVER_ROWS) * self.all[b].over(MAX_DRIVER_ROWS))
    }
}

/// A sum with its weights rounded.
fn weighted<'a>(terms: impl Iterator<Item = (&'a Expr, RBig)>) -> Expr {
    let terms = terms.map(|(of, weight)| (of, rounded(&weight))).filter(|(_, weight)| weight.as_integer() != Some(0));
    let mut terms = Vec::from_iter(terms.map(|(of, weight)| of.clone().with(Op::Multiply, weight)));
    while terms.len() > 1 {
        terms = terms.chunks(2).filter_map(|pair| pair.iter().cloned().reduce(|a, b| a.with(Op::Add, b))).collect();
    }
    terms.pop().unwrap_or(Expr::integer(0))
}

/// A sum with binary fractions for weights, and how many halves it can be off by. The weights' whole parts may wrap. Their other digits
/// are taken a *word* at a time, as many as have room beside the bounds of the terms, and each word's sum is rounded under a mask.
fn refined(mut terms: Vec<((Expr, f64), RBig)>) -> Option<(Expr, usize)> {
    const WORD: i32 = 61;
    let mut sum = weighted(terms.iter().map(|((of, _), weight)| (of, weight.clone())));
    let mut places = 0;
    for words in 0..=MOST_WORDS {
        terms.iter_mut().for_each(|(_, weight)| *weight = fraction(&(&*weight * two_to(places))) * two_to(-places));
        terms.retain(|(_, weight)| !weight.is_zero());
        if terms.is_empty() {
            return Some((sum, words));
        }
        let sizes = Vec::from_iter(terms.iter().map(|((_, most), weight)| (most, MARGIN * float(weight).abs())));
        let fits = |places: &i32| {
            let unit = (1u64 << places) as f64;
            let most: f64 = sizes.iter().map(|(most, weight)| *most * (weight * unit).round()).sum();
            most + unit < (1u64 << WORD) as f64
        };
        places = (places + 1..WORD).take_while(fits).last()?;
        let word = weighted(terms.iter().map(|((of, _), weight)| (of, weight * two_to(places))));
        let word = lifted(word.with(Op::Add, Expr::integer(1 << (places - 1))), WORD);
        let word =
            word.with(Op::Divide, Expr::integer(1 << places)).with(Op::Subtract, Expr::integer(1 << (WORD - places)));
        sum = sum.with(Op::Add, word);
    }
    None
}
