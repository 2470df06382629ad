//! A weighted sum of a trip's variables in fixed point, in two words, with a bound on what rounding has lost.
//!
//! The first pass has opened the sum's length over all trips. So the high word is scaled to a known length, and by Cauchy and
//! Schwarz the product of two such has room in the field, for one trip or summed over any.

use std::collections::BTreeMap;

use dashu_ratio::RBig;
use ledgerline_sharing::Fp;

use super::moments::{Moments, Variable};
use super::rounding::float;
use crate::{Expr, LOG_REST_BITS, Op, Regression};

/// A high word is scaled to a length below 2^this. Rounding adds far less than a hundredth.
pub(super) const HIGH: i32 = 29;
/// What rounding a weight loses grows with its variable's length. So one longer than 2^this is taken in two parts.
const LONGEST: i32 = 32;
/// No length counts as less than 2^-this.
const FINEST: i32 = 40;

pub(super) fn two_to(exponent: i32) -> RBig {
    RBig::from(2).pow(exponent as isize)
}

/// The least power of two that is above the root of a sum of squares.
pub(super) fn length(squares: &RBig) -> i32 {
    (-FINEST..).find(|&bits| *squares < two_to(2 * bits)).expect("every number is below some power")
}

/// A weight, rounded. Only sums of weighted terms are known to be small, so it may as well wrap as they do.
pub(super) fn rounded(weight: &RBig) -> Expr {
    Expr::integer(weight.round() % i128::from(Fp::MODULUS))
}

/// What that loses.
pub(super) fn fraction(weight: &RBig) -> RBig {
    weight - RBig::from(weight.round())
}

/// A number within 2^bits of zero, made positive.
pub(super) fn lifted(of: Expr, bits: i32) -> Expr {
    Expr::Bounded(of.with(Op::Add, Expr::integer(1 << bits)).into(), [0, (2 << bits) - 1])
}

/// A sum times 2^scale is `high + low / 2^places`, but for its error.
pub(super) struct Words {
    pub high: Expr,
    /// At most half of 2^places from zero.
    pub low: Option<Expr>,
    pub scale: i32,
    pub error: Error,
}

/// An error has two parts. The one is at most so much on each trip, and the other has at most this length over all.
#[derive(Clone, Copy)]
pub(super) struct Error {
    each: f64,
    length: f64,
}

impl Error {
    /// Its length over any so many trips, at most.
    pub fn over(self, trips: f64) -> f64 {
        self.each * trips.sqrt() + self.length
    }
}

/// Makes words.
pub(super) struct Speller<'a> {
    pub regression: &'a Regression,
    pub moments: &'a Moments,
    /// The binary places of a low word.
    pub places: i32,
}

impl Speller<'_> {
    /// A column less its mean in each absorbed level, which leaves it this sum of squares. It takes no mask unless it is long.
    pub fn column(&self, of: Variable, absorbed: &[Variable], squares: &RBig) -> Words {
        let means = Vec::from_iter(absorbed.iter().map(|&level| (level, -self.moments.mean(of, level))));
        let scale = HIGH - length(squares);
        if scale < 0 {
            return self.sum([vec![(of, RBig::ONE)], means].concat(), squares);
        }
        let means = Vec::from_iter(means.into_iter().map(|(level, mean)| (level, mean * two_to(scale))));
        let high = self.regression.combination(means.iter().cloned().chain([(of, two_to(scale))]));
        let low = Vec::from_iter(means.iter().map(|(level, mean)| (*level, fraction(mean) * two_to(self.places))));
        let error = Error { each: self.lost_on_levels(&low) * float(&two_to(-self.places - scale)), length: 0.0 };
        Words { high, low: (!low.is_empty()).then(|| self.regression.combination(low)), scale, error }
    }

    /// Any weighted sum whose sum of squares is known. Its words are zero on the trips that are not chosen.
    pub fn sum(&self, mut terms: Vec<(Variable, RBig)>, squares: &RBig) -> Words {
        let scale = HIGH - length(squares);
        terms.iter_mut().for_each(|(_, weight)| *weight *= two_to(scale + self.places));
        let mut error = Error { each: self.lost_on_levels(&terms), length: 0.0 };
        let mut whole = self.regression.combination(terms.iter().cloned());
        let parts = Vec::from_iter(terms.iter().flat_map(|(of, weight)| self.parts(*of, fraction(weight))));
        if let Some(longest) = parts.iter().map(|part| part.length).max() {
            // What rounding the weights has lost, with as many places as there is room for.
            let places = 2 * HIGH - longest.max(0) - parts.len().ilog2() as i32;
            let mut lost = Expr::integer(0);
            for Part { of, weight, length } in parts {
                let finer = fraction(&weight) * two_to(places);
                whole = whole.with(Op::Add, of.clone().with(Op::Multiply, rounded(&weight)));
                lost = lost.with(Op::Add, of.with(Op::Multiply, rounded(&finer)));
                error.length += float(&(fraction(&finer) * two_to(length - places))).abs();
            }
            whole = whole.with(Op::Add, self.cut(lost, 2 * HIGH + 1, places)[0].clone());
            error.each += 0.5;
        }
        let ([high, low], unit) =
            (self.cut(whole, HIGH + 1 + self.places, self.places), float(&two_to(-self.places - scale)));
        Words { high, low: Some(low), scale, error: Error { each: error.each * unit, length: error.length * unit } }
    }

    /// A number within 2^bits of zero on the chosen trips, as the nearest multiple of 2^places and what is left.
    fn cut(&self, of: Expr, bits: i32, places: i32) -> [Expr; 2] {
        let (chosen, half) = (of.when(self.regression.filter.clone(), Expr::integer(0)), 1 << (places - 1));
        let positive = lifted(chosen.with(Op::Add, Expr::integer(half)), bits);
        [(Op::Divide, 1 << (bits - places)), (Op::Remainder, half)].map(|(op, lift)| {
            positive.clone().with(op, Expr::integer(1 << places)).with(Op::Subtract, Expr::integer(lift))
        })
    }

    /// A number with a fraction for its weight. A long one has its high digits and its low ones apart.
    fn parts(&self, of: Variable, weight: RBig) -> Vec<Part> {
        if weight.is_zero() || !matches!(of, Variable::Number(_)) {
            return Vec::new();
        }
        let (value, whole) = (self.regression.value(of), length(&self.moments.get(of, of)));
        if whole <= LONGEST {
            return vec![Part { of: value, weight, length: whole }];
        }
        let trips = length(&self.moments.trips());
        let low = (whole - trips) / 2;
        let digits = |op| value.clone().with(op, Expr::integer(1 << low));
        vec![
            Part { of: digits(Op::Divide), weight: &weight * two_to(low), length: whole - low },
            Part { of: digits(Op::Remainder), weight, length: trips + low },
        ]
    }

    /// The most that rounding the weights of levels changes one trip by. It has one level of each factor.
    fn lost_on_levels(&self, terms: &[(Variable, RBig)]) -> f64 {
        let mut by_factor = BTreeMap::<_, f64>::new();
        for (of, weight) in terms.iter().filter(|(of, _)| !matches!(of, Variable::Number(_))) {
            let most =
                by_factor.entry(if let Variable::Level(factor, _) = of { Some(factor) } else { None }).or_default();
            *most = most.max(float(&fraction(weight)).abs());
        }
        by_factor.values().sum()
    }
}

/// Something on each trip that is shorter than 2^length, with its weight.
struct Part {
    of: Expr,
    weight: RBig,
    length: i32,
}

impl Regression {
    pub(super) fn value(&self, variable: Variable) -> Expr {
        match variable {
            Variable::One => Expr::ONE,
            Variable::Number(number) => match self.rest_of(variable) {
                None => self.shifts[number].of.clone(),
                Some(rest) => {
                    let [coarse, rest] = [number, rest].map(|at| self.shifts[at].of.clone());
                    coarse.with(Op::Multiply, Expr::integer(1 << LOG_REST_BITS)).with(Op::Add, rest)
                }
            },
            Variable::Level(factor, level) => Expr::indicator(self.factor(factor).levels[level].rows.clone()),
        }
    }

    /// A sum with its weights rounded. The levels of a factor are one choice, which for the city is one product a trip.
    fn combination(&self, terms: impl IntoIterator<Item = (Variable, RBig)>) -> Expr {
        let (mut sum, mut by_factor) = (Expr::integer(0), BTreeMap::new());
        for (variable, weight) in terms {
            let Variable::Level(factor, level) = variable else {
                sum = sum.with(Op::Add, self.value(variable).with(Op::Multiply, rounded(&weight)));
                continue;
            };
            by_factor.entry(factor).or_insert_with(|| vec![Expr::integer(0); self.factor(factor).levels.len()])
                [level] = rounded(&weight);
        }
        by_factor.into_iter().fold(sum, |sum, (factor, weights)| {
            sum.with(
                Op::Add,
                Expr::case(self.factor(factor).levels.iter().map(|level| level.rows.clone()).zip(weights)),
            )
        })
    }
}
