//! Standard errors that are robust to unequal variances, or clustered by driver. `journal/robust-errors.md` says why they
//! take a second pass in fixed point, and `journal/bugs/W4-W5-K14-rounded-fits.md` derives the bound on its rounding.
//!
//! A *score* is a residual times a column, summed over a *cluster*: one trip, or one driver. Both factors are in two
//! [words](Words), and so is the score, which lacks only the product of the two low ones.

use dashu_ratio::RBig;

use super::moments::{Moments, Variable};
use super::rounding::{Approximate, float};
use super::words::{HIGH, Speller, Words, lifted, two_to};
use super::{RESPONSE, Solved};
use crate::least_squares::times;
use crate::{Expr, Filter, Grouping, MAX_DRIVER_ROWS, Op, Regression, StandardErrors, Subquery, least_squares};

/// Each costs two masks a trip, or a driver.
pub(crate) const MAX_SCORES: usize = 40;
/// A score's words are within 2^this of zero.
const ROOM: i32 = 60;
/// A variable must be within 2^this of zero, so that it still has room once a mean is taken from it.
const WIDEST: i32 = ROOM - 1;

/// A second pass. It opens the sum of `numbers[i] * numbers[j]`, modulo 2^128, for each `i` and each `j` from `i` on.
pub struct Scores {
    /// Where the rows come from, if they are drivers.
    pub subquery: Option<Subquery>,
    /// Which rows count.
    pub filter: Filter,
    /// One, and then each score's high word and its low one, plus 2^60.
    pub numbers: Vec<Expr>,
}

/// The second pass, and how to read its results.
pub(super) struct Sandwich {
    scores: Scores,
    /// The cross-products of the reported columns, less what the absorbed factor explains.
    gram: Vec<Vec<RBig>>,
    /// For each score, the power of two that it has been multiplied by.
    scales: Vec<i32>,
    /// The binary places of the low words.
    places: i32,
    /// The most that the errors of one cluster's residuals can be, as a length.
    residuals_error: f64,
    /// For each column, the length over all clusters of what else its scores can be off by.
    scores_errors: Vec<f64>,
}

/// Each column's score on a trip, as its two words.
fn products([high, low]: [&Expr; 2], columns: &[[Option<Expr>; 2]]) -> Vec<Expr> {
    let by = |word: &Expr, other: &Option<Expr>| {
        other.clone().map_or(Expr::integer(0), |other| word.clone().with(Op::Multiply, other))
    };
    let score = |[upper, lower]: &[_; 2]| [by(high, upper), by(low, upper).with(Op::Add, by(high, lower))];
    columns.iter().flat_map(score).collect()
}

impl Regression {
    /// The second pass that follows some sums of the first, if one does.
    pub fn scores(&self, sums: &[u128]) -> Option<Scores> {
        (self.errors != StandardErrors::Classical).then_some(())?;
        Some(self.sandwich(&self.solve(&mut sums.iter().copied(), self.absorbs_drivers).ok()?)?.scores)
    }

    pub(crate) fn has_room_for_scores(&self) -> bool {
        (0..self.numbers.len()).all(|at| self.value(Variable::Number(at)).bounds(1).magnitude() >> WIDEST == 0)
    }

    /// A second pass as costly as most that could follow: each column is as long as one trip can make it.
    pub fn plausible_scores(&self) -> Option<Scores> {
        let design = (self.errors != StandardErrors::Classical).then(|| self.design(|_, _| true))?;
        let (mut moments, variables) = (Moments::default(), || design.iter().map(|it| it.variable).chain([RESPONSE]));
        for of in variables().chain([Variable::One]) {
            let most = if let Variable::Number(_) = of { self.value(of).bounds(1).magnitude() } else { 1 };
            moments.set(of, of, RBig::from(most).sqr());
        }
        let speller = Speller { regression: self, moments: &moments, places: self.places(MAX_DRIVER_ROWS) };
        let weights = (1..).map(|at| RBig::from(3 * at + 1) / RBig::from(3));
        let residual = speller.sum(variables().zip(weights).collect(), &two_to(2 * HIGH));
        let reported = design.iter().filter(|it| it.name.is_some()).map(|it| it.variable);
        let columns = Vec::from_iter(reported.map(|of| speller.column(of, &[], &moments.get(of, of))));
        Some(self.pass(&residual, &columns, speller.places))
    }

    /// The most trips that one cluster can have, of so many.
    fn widest_cluster(&self, trips: u64) -> u64 {
        if self.errors == StandardErrors::Cluster { trips.min(MAX_DRIVER_ROWS) } else { 1 }
    }

    /// As many places as leave a low word no longer than a high one, over any cluster.
    fn places(&self, trips: u64) -> i32 {
        HIGH - self.widest_cluster(trips).next_power_of_two().ilog2().div_ceil(2) as i32
    }

    fn pass(&self, residual: &Words, columns: &[Words], places: i32) -> Scores {
        let words = [residual.high.clone(), residual.low.clone().unwrap_or(Expr::integer(0))];
        let columns = Vec::from_iter(columns.iter().map(|it| [Some(it.high.clone()), it.low.clone()]));
        let scores = products(words.each_ref(), &columns);
        let with_one =
            |all: Vec<Expr>| [Expr::ONE].into_iter().chain(all.into_iter().map(|it| lifted(it, ROOM))).collect();
        if self.errors != StandardErrors::Cluster {
            return Scores { subquery: None, filter: self.filter.clone(), numbers: with_one(scores) };
        }
        let (trips, mut sums) = (Expr::Total(0, [1, 1]), vec![Expr::ONE]);
        let mut total = |of: Expr, most: i128| {
            sums.push(of);
            Expr::Total(sums.len() - 1, [-most, most])
        };
        let mut scores = Vec::from_iter(scores.into_iter().map(|score| total(score, 0)));
        if self.absorbs_drivers {
            // The driver's own intercept is the mean of their residuals, which is found a word at a time.
            let [high, low] = words.map(|word| total(word, 2 << HIGH));
            let left = high.clone().with(Op::Remainder, trips.clone()).with(Op::Multiply, Expr::integer(1 << places));
            let mean = [high, left.with(Op::Add, low)].map(|sum| sum.with(Op::Divide, trips.clone()));
            let columns = Vec::from_iter(columns.into_iter().map(|it| it.map(|word| Some(total(word?, 0)))));
            let taken = products(mean.each_ref(), &columns);
            scores = scores.into_iter().zip(taken).map(|(score, taken)| score.with(Op::Subtract, taken)).collect();
        }
        Scores {
            numbers: with_one(scores),
            filter: trips.positive(),
            subquery: Some(Subquery {
                filter: self.filter.clone(),
                by_city: false,
                grouping: Grouping::default(),
                sums,
            }),
        }
    }

    /// `None` if classical errors were asked for, or are the same since there are none or they are all exactly zero.
    pub(super) fn sandwich(&self, solved: &Solved) -> Option<Sandwich> {
        let is_perfect = solved.residual.is_zero() && solved.bounds.is_none();
        if self.errors == StandardErrors::Classical || is_perfect || solved.freedom() <= RBig::ZERO {
            return None;
        }
        let (reported, absorbed): (Vec<_>, Vec<_>) =
            solved.estimated().map(|it| it.0).partition(|it| it.name.is_some());
        let [reported, mut absorbed] = [reported, absorbed].map(|all| Vec::from_iter(all.iter().map(|it| it.variable)));
        // A driver's means are not known on each trip. There, only the means of all trips are taken out.
        absorbed.extend(solved.within.as_ref().map(|_| Variable::One));
        let moments = &solved.moments;
        let centred = |a, b| {
            absorbed
                .iter()
                .fold(moments.get(a, b), |rest, &level| rest - moments.mean(a, level) * moments.get(b, level))
        };
        let product = |a, b| solved.within.as_ref().map_or_else(|| centred(a, b), |within| within.products.get(a, b));
        let gram = Vec::from_iter(reported.iter().map(|&a| Vec::from_iter(reported.iter().map(|&b| product(a, b)))));

        let trips = u64::try_from(moments.trips().trunc()).ok()?;
        let speller = Speller { regression: self, moments, places: self.places(trips) };
        let columns = Vec::from_iter(reported.iter().map(|&of| speller.column(of, &absorbed, &centred(of, of))));
        let terms = solved.estimated().map(|(column, it)| (column.variable, -&it.coefficient));
        let terms = Vec::from_iter(terms.chain([(RESPONSE, RBig::ONE)]));
        let (terms, squares) = solved.pooled(terms.clone()).unwrap_or((terms, solved.residual.clone()));
        let (residual, places) = (speller.sum(terms, &squares), speller.places);

        let (trips, widest) = (trips as f64, self.widest_cluster(trips) as f64);
        let length = float(&solved.residual).sqrt() + residual.error.over(trips);
        // A driver's mean adds at most one and a half to a residual's low word, and is off by a last place.
        let (low, mean) = if self.absorbs_drivers { (2.0, 1.01 * float(&two_to(HIGH - places))) } else { (0.5, 0.0) };
        let error = |column: &Words| {
            let lows = if column.low.is_some() { low * 0.5 * trips.sqrt() } else { 0.0 };
            let unit = float(&two_to(-residual.scale - column.scale));
            length * column.error.over(widest) + (lows + mean) * widest.sqrt() * unit
        };
        Some(Sandwich {
            scores: self.pass(&residual, &columns, places),
            gram,
            scales: columns.iter().map(|column| residual.scale + column.scale).collect(),
            places,
            residuals_error: residual.error.over(widest),
            scores_errors: columns.iter().map(error).collect(),
        })
    }
}

impl Solved {
    /// If levels stay secret, a weighted sum less its mean over all trips, and the sum of the squares of that.
    fn pooled(&self, terms: Vec<(Variable, RBig)>) -> Option<(Vec<(Variable, RBig)>, RBig)> {
        let terms = self.within.as_ref().map(|_| self.moments.centred(terms))?;
        let squares = self.moments.squares(&terms);
        Some((terms, squares))
    }
}

impl Sandwich {
    /// The standard error of each reported coefficient, with the usual corrections for a small sample. `None` if the sums
    /// are not those of this pass.
    pub fn errors(&self, solved: &Solved, sums: &[u128]) -> Option<Vec<Option<Approximate>>> {
        let size = self.scores.numbers.len();
        (sums.len() == size * (size + 1) / 2).then_some(())?;
        let sum = |a: usize, b: usize| sums[a.min(b) * (2 * size - a.min(b) - 1) / 2 + a.max(b)];
        let words = |a: usize, b: usize| {
            let lifts = (sum(0, a).wrapping_add(sum(0, b)) << ROOM).wrapping_sub(sum(0, 0) << (2 * ROOM));
            RBig::from(sum(a, b).wrapping_sub(lifts) as i128)
        };
        let (low, count) = (two_to(-self.places), self.scales.len());
        let meat = |a: usize, b: usize| {
            let with = |word| words(word, 1 + 2 * b) + words(word, 2 + 2 * b) * &low;
            (with(1 + 2 * a) + with(2 + 2 * a) * &low) * two_to(-self.scales[a] - self.scales[b])
        };
        let (trips, drivers) = (solved.moments.trips(), RBig::from(sum(0, 0)));
        let correction = match self.scores.subquery {
            None => Some(trips),
            Some(_) => (drivers > RBig::ONE).then(|| (trips - RBig::ONE) * &drivers / (&drivers - RBig::ONE)),
        };
        let meat = Vec::from_iter((0..count).map(|a| Vec::from_iter((0..count).map(|b| meat(a, b)))));
        let dot = |a: &[RBig], b: &[RBig]| a.iter().zip(b).fold(RBig::ZERO, |sum, (a, b)| sum + times(a, b));
        let error = |(own, bread): (usize, Vec<RBig>)| {
            let spread = dot(&bread, &Vec::from_iter(meat.iter().map(|row| dot(row, &bread))));
            let by_scores: f64 = bread.iter().zip(&self.scores_errors).map(|(a, b)| float(a).abs() * b).sum();
            let bound = by_scores + float(&bread[own]).sqrt() * (self.residuals_error + solved.drift);
            let factor = float(&(correction.as_ref()? / solved.freedom())).sqrt();
            Some(Approximate { value: float(&spread).sqrt(), bound }.times(factor))
        };
        Some(least_squares::inverse(&self.gram).into_iter().enumerate().map(error).collect())
    }
}
