//! What the rounding of logarithms and of secret means can have done to a fit. `journal/bugs/W4-W5-K14-rounded-fits.md`
//! derives the bound.
//!
//! Each column is the true one plus two errors, whose lengths are bounded. That of its logarithms may point anywhere. That
//! of its means is constant in each level, so it is orthogonal to every true column, and counts only in the second order.

use std::collections::BTreeMap;

use dashu_ratio::RBig;

use super::design::Column;
use super::logarithms::Error;
use super::moments::{Moments, Variable};
use super::{RESPONSE, Solved, Within};
use crate::expr::LOG_REST_BITS;
use crate::least_squares::{Estimate, times};
use crate::{Refusal, Regression};

/// Six digits.
const CERTAIN: f64 = 1e-6;
/// A coefficient near zero has no six digits, so it is measured by its standard error in a fit of at most so many trips.
const TRIPS: f64 = 1000.0;
/// With more columns than this beside absorbed ones, looking for the aliased one would take too long.
const MOST_SEARCHED: usize = 200;

pub(super) fn float(exact: &RBig) -> f64 {
    exact.to_f64().value()
}

/// A standard error, and the furthest that it can be from the true one.
#[derive(Clone, Copy)]
pub(super) struct Approximate {
    pub value: f64,
    pub bound: f64,
}

impl Approximate {
    pub fn times(self, factor: f64) -> Self {
        Self { value: self.value * factor, bound: self.bound * factor }
    }

    /// Itself and its bound, if that leaves it five digits. Otherwise only the most that it can be.
    pub fn shown(self) -> (Option<f64>, f64) {
        // The floats round too.
        let bound = 1.001 * self.bound + 1e-13 * self.value;
        if bound <= 10.0 * CERTAIN * self.value { (Some(self.value), bound) } else { (None, self.value + bound) }
    }
}

/// Bounds on the lengths of a column's errors.
#[derive(Clone, Copy, Default)]
struct Lengths {
    logarithms: f64,
    means: f64,
}

/// Those of each column that is rounded.
pub(super) struct Rounding(BTreeMap<Variable, Lengths>);

impl Rounding {
    pub fn new(regression: &Regression, moments: &Moments, within: Option<&Within>) -> Self {
        let (root, mut all) = (float(&moments.trips()).sqrt(), BTreeMap::<_, Lengths>::new());
        for &[number, _] in &regression.rests {
            let (of, error) = (Variable::Number(number), Error::of(&regression.shifts[number].of));
            let by_trips = float(&moments.get(regression.support(number), Variable::One)).sqrt() * error.absolute;
            let by_length = error.relative * float(&moments.get(of, of)).sqrt();
            all.entry(of).or_default().logarithms = by_length.min(by_trips * f64::from(1 << LOG_REST_BITS));
        }
        for (&of, error) in within.iter().flat_map(|within| &within.errors) {
            all.entry(of).or_default().means = root * error;
        }
        Self(all)
    }

    pub fn is_none(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of a weighted sum.
    fn of(&self, terms: impl Iterator<Item = (Variable, f64)>) -> Lengths {
        let terms = terms.filter_map(|(of, weight)| Some((self.0.get(&of)?, weight.abs())));
        terms.fold(Lengths::default(), |sum, (own, weight)| Lengths {
            logarithms: sum.logarithms + weight * own.logarithms,
            means: sum.means + weight * own.means,
        })
    }

    fn of_residuals(&self, solved: &Solved) -> Lengths {
        let weights = solved.estimated().map(|(column, estimate)| (column.variable, float(&estimate.coefficient)));
        self.of(weights.chain([(RESPONSE, 1.0)]))
    }

    /// A standard error of any kind grows with the residuals, and with the weights that its coefficient gives the trips. This
    /// is the most that the errors of both can change it by, before its correction and over the root of its unit variance.
    pub fn drift(&self, solved: &Solved) -> f64 {
        let (error, strain) = (self.of_residuals(solved), self.strain(solved));
        let (residual, room) = (float(&solved.residual).sqrt(), (1.0 - strain.logarithms - strain.means).max(0.0));
        let fitted = (strain.logarithms * residual + strain.means * error.means) / room;
        let of_residuals = error.logarithms.hypot(fitted) + error.means.min(error.means * error.means / residual);
        let second_order = strain.means * strain.means;
        let of_weights = strain.logarithms.hypot((strain.logarithms + second_order) / room) + second_order;
        of_residuals + (residual + of_residuals) * of_weights
    }

    /// The most that the errors of any weighted sum of a fit's columns can be, as a part of its length.
    fn strain(&self, solved: &Solved) -> Lengths {
        self.of(solved.estimated().map(|(column, estimate)| (column.variable, estimate.unit_variance.sqrt())))
    }

    /// Whether some column of a fit may be a combination of the others but for rounding.
    pub fn may_hide_an_alias(&self, solved: &Solved) -> bool {
        let Lengths { logarithms, means } = self.strain(solved);
        logarithms + means > 0.5
    }

    /// Whether each column is a combination of earlier ones, as far as rounding can have hidden that. It is refused if
    /// rounding can also have hidden a real difference.
    pub fn aliased(&self, solved: &Solved) -> Result<Vec<bool>, Refusal> {
        let columns = Vec::from_iter(solved.columns.iter().map(|(column, _)| column));
        if columns.iter().filter(|column| column.name.is_some()).count() > MOST_SEARCHED {
            return Err(Refusal::Uncertain("the fit".to_owned()));
        }
        // Gram and Schmidt: what the earlier columns leave of each that is kept, as weights on all, with its sum of squares.
        let mut kept = Vec::<(BTreeMap<usize, RBig>, RBig)>::new();
        let is_aliased = |(at, own): (usize, &&Column)| {
            let with_own = |weights: &BTreeMap<usize, RBig>| {
                let product = |other: usize| solved.products().get(own.variable, columns[other].variable);
                weights.iter().fold(RBig::ZERO, |sum, (&other, weight)| sum + times(weight, &product(other)))
            };
            let mut weights = BTreeMap::from([(at, RBig::ONE)]);
            for (earlier, squares) in &kept {
                let part = with_own(earlier) / squares;
                for (&other, taken) in earlier.iter().filter(|_| !part.is_zero()) {
                    *weights.entry(other).or_default() -= times(&part, taken);
                }
            }
            let error = self.of(weights.iter().map(|(&other, weight)| (columns[other].variable, float(weight))));
            let squares = with_own(&weights);
            let left = float(&squares).sqrt();
            if left > error.logarithms + error.means {
                kept.push((weights, squares));
                return Ok(false);
            }
            check_negligible(left + error.logarithms, own, solved).map(|()| true)
        };
        columns.iter().enumerate().map(is_aliased).collect()
    }

    /// How far each reported coefficient can be from the true one. It is refused unless that leaves each six digits, and the
    /// length of the residuals, and so R², five.
    pub fn bounds(&self, solved: &Solved) -> Result<Vec<f64>, Refusal> {
        let (error, strain) = (self.of_residuals(solved), self.strain(solved));
        let (residual, room) = (float(&solved.residual).sqrt(), (1.0 - strain.logarithms - strain.means).max(0.0));
        let growth = (1.0 + 1e-12) / (room * room);
        let shared =
            growth * (error.logarithms + strain.means * error.means) + (growth - 1.0) * strain.logarithms * residual;
        let rounded = Vec::from_iter(solved.estimated().filter(|(column, _)| self.0.contains_key(&column.variable)));
        let bound = |own: &Estimate| {
            let covariances = rounded.iter().map(|(column, other)| (column.variable, own.unit_covariance(other)));
            own.unit_variance.sqrt() * shared + self.of(covariances).logarithms * residual
        };

        let mut bounds = Vec::new();
        let (trips, spread) = (float(&solved.moments.trips()), float(&solved.total).sqrt());
        // A perfect fit has errors of zero, which would be no measure.
        let deviation = (residual / float(&solved.freedom()).max(1.0).sqrt()).max(spread / trips.sqrt() / 1000.0);
        for (column, estimate) in solved.columns.iter().filter(|(column, _)| column.name.is_some()) {
            let Some(estimate) = estimate else {
                check_negligible(self.of([(column.variable, 1.0)].into_iter()).logarithms, column, solved)?;
                continue;
            };
            let error = deviation * (estimate.unit_variance * (trips / TRIPS).max(1.0)).sqrt();
            let is_certain = |bound: &f64| *bound <= CERTAIN * float(&estimate.coefficient).abs().max(error);
            bounds.push(Some(bound(estimate)).filter(is_certain).ok_or_else(|| uncertain(column))?);
        }
        let shift = error.logarithms + error.means.min(error.means * error.means / residual);
        let is_certain = shift <= 10.0 * CERTAIN * residual.max(spread / 10.0);
        is_certain.then_some(bounds).ok_or_else(|| Refusal::Uncertain("the residuals".to_owned()))
    }
}

/// As in R, a column is aliased if what the earlier ones leave of it is next to nothing beside its own length.
fn check_negligible(left: f64, column: &Column, solved: &Solved) -> Result<(), Refusal> {
    let length = float(&solved.moments.get(column.variable, column.variable)).sqrt();
    (left <= CERTAIN * length).then_some(()).ok_or_else(|| uncertain(column))
}

fn uncertain(column: &Column) -> Refusal {
    Refusal::Uncertain(format!("the coefficient of {}", column.name.as_deref().unwrap_or("an absorbed level")))
}
