//! Standard errors that are robust to unequal variances, or clustered by driver or by city. `journal/robust-errors.md` says why they
//! take a second pass in fixed point, and `journal/bugs/W4-W5-K14-rounded-fits.md` derives the bound on its rounding.
//!
//! A *score* is a residual times a column, summed over a *cluster*: one trip, one driver or one city. As a rule the pass goes by
//! [limbs](super::limbs). If something is absorbed, or that has left an error uncertain, both factors are in two [words](Words),
//! and so is the score, which lacks only the product of the two low ones.

use dashu_ratio::RBig;
use ledgerline_sharing::Fp;

use super::moments::{Moments, Variable};
use super::rounding::{Approximate, float};
use super::words::{HIGH, Speller, Words, lifted, two_to};
use super::{Column, RESPONSE, Solved, Squares};
use crate::least_squares::times;
use crate::{Expr, Filter, Grouping, MAX_DRIVER_ROWS, Op, Regression, StandardErrors, Subquery, least_squares};

/// Each may cost two masks a trip, or a driver.
pub(crate) const MAX_SCORES: usize = 40;
/// A score's words are within 2^this of zero.
pub(super) const ROOM: i32 = 60;
/// A variable must be within 2^this of zero, so that it still has room once a mean is taken from it.
const WIDEST: i32 = ROOM - 1;

/// A pass that follows the first.
#[expect(missing_docs, reason = "their types say it")]
pub enum SecondPass {
    Scores(Scores),
    Squares(Squares),
    Cities(CityScores),
}

/// A second pass that opens each city's sum of each word, as an element of the field. The clusters are few and public, so the
/// scores are multiplied in the clear.
pub struct CityScores {
    /// Which trips count.
    pub filter: Filter,
    /// The cities.
    pub cities: Grouping,
    /// The high word and the low one of each score. Their sums are within 2^60 of zero.
    pub words: Vec<Expr>,
}

/// A second pass that opens the sum of `numbers[i] * numbers[j]`, modulo 2^128, for each `i` and each `j` from `i` on.
pub struct Scores {
    /// Where the rows come from, if they are drivers.
    pub subquery: Option<Subquery>,
    /// Whether a driver has, in place of the subquery's sums, those of each of its numbers times each from that on.
    pub is_crossed: bool,
    /// Which rows count.
    pub filter: Filter,
    /// One, and then each score, or its high word and its low one, plus 2^60.
    pub numbers: Vec<Expr>,
}

/// The ways to a fit's robust errors.
pub(super) struct Sandwich {
    /// The cross-products of the reported columns, less what the absorbed factor explains.
    gram: Vec<Vec<RBig>>,
    by_limbs: Option<Summing>,
    by_words: Summing,
    /// How many cities have trips, if those are the clusters.
    cities: Option<usize>,
}

/// A second pass, and how to read its results.
pub(super) struct Summing {
    pub pass: SecondPass,
    /// For each score, the power of two that it has been multiplied by.
    pub scales: Vec<i32>,
    /// For each column, the constant that has been taken from it. If any has, the first is the intercept.
    pub offsets: Vec<RBig>,
    /// The binary places of the low words, if scores have two.
    pub places: Option<i32>,
    /// The most that the errors of one cluster's residuals can be, as a length.
    pub residuals_error: f64,
    /// For each column, the length over all clusters of what else its scores can be off by.
    pub scores_errors: Vec<f64>,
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
    /// The pass that follows the sums so far, if one does.
    pub fn next_pass(&self, sums: &[u128]) -> Option<SecondPass> {
        (self.errors != StandardErrors::Classical).then_some(())?;
        let mut sums = sums.iter().copied();
        let solved = self.solve(&mut sums, self.absorbs_drivers).ok()?;
        let (sandwich, sums) = (self.sandwich(&solved)?, Vec::from_iter(sums));
        if sums.is_empty() {
            return Some(sandwich.by_limbs.unwrap_or(sandwich.by_words).pass);
        }
        sandwich.words_could_help(&solved, &sums)?.then_some(sandwich.by_words.pass)
    }

    pub(crate) fn has_room_for_scores(&self) -> bool {
        (0..self.numbers.len()).all(|at| self.value(Variable::Number(at)).bounds(1).magnitude() >> WIDEST == 0)
    }

    /// A second pass as costly as most that could follow.
    pub fn plausible_pass(&self) -> Option<SecondPass> {
        let design = (self.errors != StandardErrors::Classical).then(|| self.design(|_, _| true))?;
        let variables = design.iter().map(|it| it.variable).chain([RESPONSE]);
        let terms = Vec::from_iter(variables.zip((1..).map(|at| RBig::from(3 * at + 1) / RBig::from(3))));
        let moments = self.plausible_moments(terms.iter().map(|term| term.0));
        let squares = moments.squares(&moments.centred(vec![(RESPONSE, RBig::ONE)]));
        Some(
            self.by_limbs(&moments, &terms, &squares)
                .map_or_else(|| self.plausible_words(&design, terms), |it| it.pass),
        )
    }

    /// Those of 2^24 trips, on which numbers are unrelated, and keep to a small part of their ranges.
    fn plausible_moments(&self, variables: impl Iterator<Item = Variable>) -> Moments {
        let (mut moments, trips) = (Moments::default(), RBig::from(1 << 24));
        variables.chain([Variable::One]).for_each(|of| moments.set(of, of, trips.clone()));
        let means = Vec::from_iter(self.unshifted().map(|of| RBig::from(of.bounds(1).high / 2)));
        for (a, mean) in means.iter().enumerate() {
            let own = Variable::Number(a);
            moments.set(own, Variable::One, mean * &trips);
            (0..a).for_each(|b| moments.set(own, Variable::Number(b), mean * &means[b] * &trips));
            moments.set(own, own, (mean.sqr() + (mean / RBig::from(16)).sqr()) * &trips);
        }
        moments.add_rests(&self.rests);
        moments
    }

    /// Each column is as long as one trip can make it.
    fn plausible_words(&self, design: &[Column], terms: Vec<(Variable, RBig)>) -> SecondPass {
        let mut moments = Moments::default();
        for of in terms.iter().map(|term| term.0).chain([Variable::One]) {
            let most = if let Variable::Number(_) = of { self.value(of).bounds(1).magnitude() } else { 1 };
            moments.set(of, of, RBig::from(most).sqr());
        }
        let speller = Speller { regression: self, moments: &moments, places: self.places(MAX_DRIVER_ROWS) };
        let residual = speller.sum(terms, &two_to(2 * HIGH));
        let reported = design.iter().filter(|it| it.name.is_some()).map(|it| it.variable);
        let columns = Vec::from_iter(reported.map(|of| speller.column(of, &[], &moments.get(of, of))));
        self.pass(&residual, &columns, speller.places)
    }

    /// The most trips that one cluster can have, of so many.
    fn widest_cluster(&self, trips: u64) -> u64 {
        match self.errors {
            StandardErrors::Classical | StandardErrors::Hc1 => 1,
            StandardErrors::Cluster => trips.min(MAX_DRIVER_ROWS),
            StandardErrors::City => trips,
        }
    }

    /// As many places as leave a low word no longer than a high one, over any cluster.
    fn places(&self, trips: u64) -> i32 {
        HIGH - self.widest_cluster(trips).next_power_of_two().ilog2().div_ceil(2) as i32
    }

    fn pass(&self, residual: &Words, columns: &[Words], places: i32) -> SecondPass {
        let words = [residual.high.clone(), residual.low.clone().unwrap_or(Expr::integer(0))];
        let columns = Vec::from_iter(columns.iter().map(|it| [Some(it.high.clone()), it.low.clone()]));
        let scores = products(words.each_ref(), &columns);
        let with_one =
            |all: Vec<Expr>| [Expr::ONE].into_iter().chain(all.into_iter().map(|it| lifted(it, ROOM))).collect();
        if let Some(factor) = self.clusters {
            let (filter, cities) = (self.filter.clone(), self.groupings[1 + factor].clone());
            return SecondPass::Cities(CityScores { filter, cities, words: scores });
        } else if self.errors != StandardErrors::Cluster {
            let (filter, numbers) = (self.filter.clone(), with_one(scores));
            return SecondPass::Scores(Scores { subquery: None, is_crossed: false, filter, numbers });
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
        SecondPass::Scores(Scores {
            is_crossed: false,
            numbers: with_one(scores),
            filter: trips.positive(),
            subquery: Some(Subquery {
                filter: self.filter.clone(),
                by_city: false,
                grouping: Grouping::default(),
                sums,
            }),
        })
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
        let by_limbs = self.by_limbs(moments, &terms, &solved.residual);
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
        let by_words = Summing {
            pass: self.pass(&residual, &columns, places),
            offsets: Vec::new(),
            scales: columns.iter().map(|column| residual.scale + column.scale).collect(),
            places: Some(places),
            residuals_error: residual.error.over(widest),
            scores_errors: columns.iter().map(error).collect(),
        };
        let has_trips = |factor, level| !moments.get(Variable::Level(factor, level), Variable::One).is_zero();
        let cities = |factor| (0..self.factor(factor).levels.len()).filter(|&level| has_trips(factor, level)).count();
        Some(Sandwich { gram, by_limbs, by_words, cities: self.clusters.map(cities) })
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
    /// The last pass, and its own sums. They are those of either pass or of both, which their number tells.
    fn last<'a>(&self, sums: &'a [u128]) -> (&Summing, &'a [u128]) {
        match &self.by_limbs {
            Some(first) if sums.len() == first.len() => (first, sums),
            Some(first) if sums.len() > self.by_words.len() => (&self.by_words, &sums[first.len()..]),
            _ => (&self.by_words, sums),
        }
    }

    /// The lower triangle of the reported coefficients' covariance, before its correction.
    pub fn covariance(&self, sums: &[u128]) -> Option<Vec<Vec<f64>>> {
        let (summing, sums) = self.last(sums);
        let meat = summing.meat(sums)?;
        let weights = Vec::from_iter(least_squares::inverse(&self.gram).iter().map(|bread| summing.weights(bread)));
        let row = |at: usize| {
            let half = Vec::from_iter(meat.iter().map(|row| dot(row, &weights[at])));
            weights[..=at].iter().map(|other| float(&dot(other, &half))).collect()
        };
        Some((0..weights.len()).map(row).collect())
    }

    /// The standard error of each reported coefficient, with the usual corrections for a small sample. `None` if these are not its sums.
    pub fn errors(&self, solved: &Solved, sums: &[u128]) -> Option<Vec<Option<Approximate>>> {
        let (summing, sums) = self.last(sums);
        let (meat, trips) = (summing.meat(sums)?, solved.moments.trips());
        let clusters = match &summing.pass {
            SecondPass::Scores(Scores { subquery: Some(_), .. }) => Some(RBig::from(sums[0])),
            _ => self.cities.map(RBig::from),
        };
        let correction = match clusters {
            Some(count) => (count > RBig::ONE).then(|| (trips - RBig::ONE) * &count / (&count - RBig::ONE)),
            None => Some(trips),
        };
        let error = |(own, bread): (usize, Vec<RBig>)| {
            let factor = float(&(correction.as_ref()? / solved.freedom())).sqrt();
            Some(
                Approximate { value: summing.spread(&meat, &bread), bound: summing.bound(solved, own, &bread) }
                    .times(factor),
            )
        };
        Some(least_squares::inverse(&self.gram).into_iter().enumerate().map(error).collect())
    }

    /// Whether the pass by limbs has left an error uncertain that the other might not. `None` if these are not its sums.
    fn words_could_help(&self, solved: &Solved, sums: &[u128]) -> Option<bool> {
        let first = self.by_limbs.as_ref()?;
        let meat = first.meat(sums)?;
        let is_certain = |value, bound| Approximate { value, bound }.shown().0.is_some();
        Some(least_squares::inverse(&self.gram).iter().enumerate().any(|(own, bread)| {
            let (value, bound) = (first.spread(&meat, bread), first.bound(solved, own, bread));
            !is_certain(value, bound) && is_certain(value + bound, self.by_words.bound(solved, own, bread))
        }))
    }
}

/// An element of the field, as the integer nearest to zero.
fn signed(element: u128) -> i128 {
    element as i128 - if element >> ROOM == 0 { 0 } else { i128::from(Fp::MODULUS) }
}

fn dot(a: &[RBig], b: &[RBig]) -> RBig {
    a.iter().zip(b).fold(RBig::ZERO, |sum, (a, b)| sum + times(a, b))
}

impl Summing {
    /// How many sums it opens.
    fn len(&self) -> usize {
        match &self.pass {
            SecondPass::Scores(Scores { numbers, .. }) => numbers.len() * (numbers.len() + 1) / 2,
            SecondPass::Squares(Squares { columns, .. }) => columns.len() * (columns.len() + 1),
            SecondPass::Cities(CityScores { cities, words, .. }) => cities.cells() * words.len(),
        }
    }

    /// The sums of the products of the scores. `None` if these are not its sums.
    fn meat(&self, sums: &[u128]) -> Option<Vec<Vec<RBig>>> {
        (sums.len() == self.len()).then_some(())?;
        let count = self.scales.len();
        let sum = |a, b| sums[in_triangle(1 + count * (1 + usize::from(self.places.is_some())), [a, b])];
        let words = |a: usize, b: usize| {
            if let SecondPass::Cities(CityScores { words, .. }) = &self.pass {
                let of_city = |own: &[u128]| RBig::from(signed(own[a - 1])) * RBig::from(signed(own[b - 1]));
                return sums.chunks(words.len()).map(of_city).fold(RBig::ZERO, |sum, it| sum + it);
            }
            let lifts = (sum(0, a).wrapping_add(sum(0, b)) << ROOM).wrapping_sub(sum(0, 0) << (2 * ROOM));
            RBig::from(sum(a, b).wrapping_sub(lifts) as i128)
        };
        let scaled = |a: usize, b: usize| match (&self.pass, self.places.map(|places| two_to(-places))) {
            (SecondPass::Squares(_), _) => {
                let [low, high] = [0, 1].map(|word| RBig::from(sums[2 * in_triangle(count, [a, b]) + word] as i128));
                low + high * two_to(Squares::WORD_BITS as i32)
            }
            (_, None) => words(1 + a, 1 + b),
            (_, Some(low)) => {
                let with = |word| words(word, 1 + 2 * b) + words(word, 2 + 2 * b) * &low;
                with(1 + 2 * a) + with(2 + 2 * a) * &low
            }
        };
        let row = |a: usize| (0..count).map(|b| scaled(a, b) * two_to(-self.scales[a] - self.scales[b])).collect();
        Some((0..count).map(row).collect())
    }

    /// A coefficient's weights on the scores, given those on the columns as they were.
    fn weights(&self, bread: &[RBig]) -> Vec<RBig> {
        let mut weights = bread.to_vec();
        weights[0] += dot(bread, &self.offsets);
        weights
    }

    /// A coefficient's standard error, before its correction.
    fn spread(&self, meat: &[Vec<RBig>], bread: &[RBig]) -> f64 {
        let weights = self.weights(bread);
        float(&dot(&weights, &Vec::from_iter(meat.iter().map(|row| dot(row, &weights))))).sqrt()
    }

    /// The furthest that this can be from the true one.
    fn bound(&self, solved: &Solved, own: usize, bread: &[RBig]) -> f64 {
        let by_scores: f64 = self.weights(bread).iter().zip(&self.scores_errors).map(|(a, b)| float(a).abs() * b).sum();
        by_scores + float(&bread[own]).sqrt() * (self.residuals_error + solved.drift)
    }
}

/// Where the product of two of so many numbers lies, among those of each with each from itself on.
pub fn in_triangle(numbers: usize, [a, b]: [usize; 2]) -> usize {
    a.min(b) * (2 * numbers - a.min(b) - 1) / 2 + a.max(b)
}
