//! The plan of a regression, and the way from its cross-products to a fit as R would report it.

mod design;
mod moments;
mod robust;
mod thin;
mod within;

use dashu_ratio::RBig;

use self::design::Column;
pub(crate) use self::design::{Block, Part};
pub(crate) use self::moments::Shifted;
use self::moments::{Moments, Variable};
pub use self::robust::Scores;
pub(crate) use self::robust::{MAX_SCORES, WIDEST};
pub use self::thin::Thin;
pub(crate) use self::thin::Wording;
pub use self::within::Between;
pub(crate) use self::within::MAX_WITHIN;
use self::within::Within;
use crate::least_squares::{self, Estimate, Solution};
use crate::{Expr, Filter, Fit, Fraction, Grouping, Refusal, StandardErrors};

/// The plan of a regression.
///
/// It opens, in this order: for each cell of each grouping, its count and, unless the grouping has two keys, its sum of
/// each number; and then the sum of `numbers[i] * numbers[j]` for each `i`, and each `j` from `i` on. Robust errors take a
/// second pass, whose [`Scores`] come last.
///
/// Where levels stay secret, it leaves out the [absorbed factor's cells](Self::absorbed_cells), and the entries of [`Between`]
/// come before the scores.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Regression {
    /// Which trips count. It leaves out those with a NULL in any term, as R does.
    pub filter: Filter,
    /// The response, and then the numeric columns of the design. None is negative.
    pub numbers: Vec<Expr>,
    /// No key, then each factor, then each pair of factors. Every cell must be empty or have enough drivers, and the
    /// first must have enough. An indicator's complement is a union of cells, so it needs no test of its own.
    pub groupings: Vec<Grouping>,
    /// The kind of standard errors.
    pub errors: StandardErrors,
    /// Whether each driver has an intercept of their own.
    pub absorbs_drivers: bool,
    pub(crate) shifts: Vec<Shifted>,
    /// What the response has been multiplied by.
    pub(crate) scale: i128,
    pub(crate) has_intercept: bool,
    /// The factor that stands in for the intercept, and whose coefficients are not reported. It is the first.
    pub(crate) absorbed: Option<usize>,
    pub(crate) blocks: Vec<Block>,
}

/// Least squares, solved.
struct Solved {
    moments: Moments,
    /// If the absorbed levels stay secret. The design then has no columns for them.
    within: Option<Within>,
    /// The design, with `None` for an aliased column.
    columns: Vec<(Column, Option<Estimate>)>,
    /// The sum of the squares of the residuals.
    residual: RBig,
}

const RESPONSE: Variable = Variable::Number(0);

impl Solved {
    fn estimated(&self) -> impl Iterator<Item = (&Column, &Estimate)> {
        self.columns.iter().filter_map(|(column, estimate)| Some((column, estimate.as_ref()?)))
    }

    /// The trips, less the coefficients.
    fn freedom(&self) -> RBig {
        let secret = self.within.as_ref().map_or(RBig::ZERO, |within| within.levels.clone());
        self.moments.trips() - RBig::from(self.estimated().count()) - secret
    }
}

impl Regression {
    /// How many of the numbers are summed in each cell of a grouping.
    pub fn summed_by(&self, grouping: &Grouping) -> usize {
        if grouping.keys().len() < 2 { self.numbers.len() } else { 0 }
    }

    /// Reads the first pass's sums off the front of a list.
    fn solve(&self, sums: &mut impl Iterator<Item = u128>, is_secret: bool) -> Option<Solved> {
        let moments = Moments::read(self, sums, is_secret).filter(|moments| !moments.trips().is_zero())?;
        let within = if is_secret { Some(Within::read(self, &moments, sums)?) } else { None };
        let mut design =
            self.design(|factor, level| !moments.get(Variable::Level(factor, level), Variable::One).is_zero());
        design.retain(|column| column.name.is_some() || !is_secret);
        let variables = Vec::from_iter(design.iter().map(|column| column.variable));
        let aliased =
            within.as_ref().map_or(vec![false; design.len()], |within| within.aliased(&variables, &moments.trips()));

        let product = |a, b| within.as_ref().map_or_else(|| moments.get(a, b), |within| within.get(a, b));
        let kept =
            Vec::from_iter(variables.iter().zip(&aliased).filter(|(_, is_aliased)| !**is_aliased).map(|(of, _)| *of));
        let with = |a| Vec::from_iter(kept.iter().map(|&b| product(a, b)));
        let Solution { estimates, explained } =
            least_squares::solve(&Vec::from_iter(kept.iter().copied().map(with)), &with(RESPONSE));
        let (residual, mut estimates) = (product(RESPONSE, RESPONSE) - explained, estimates.into_iter());
        let estimates =
            aliased.into_iter().map(|is_aliased| if is_aliased { None } else { estimates.next().flatten() });
        Some(Solved { columns: design.into_iter().zip(estimates).collect(), residual, moments, within })
    }

    /// `is_secret` says whether the absorbed levels have stayed so.
    pub(crate) fn finish(&self, sums: &[u128], is_secret: bool) -> Result<Fit, Refusal> {
        let mut sums = sums.iter().copied();
        let is_possible = if is_secret { self.between().is_some() } else { !self.absorbs_drivers };
        let solved = is_possible.then(|| self.solve(&mut sums, is_secret)).flatten().ok_or(Refusal::ForeignOutputs)?;
        let (Solved { moments, columns, residual, .. }, float) = (&solved, |exact: RBig| exact.to_f64().value());
        let mean = if self.has_intercept { moments.get(RESPONSE, Variable::One) } else { RBig::ZERO };
        let total = moments.get(RESPONSE, RESPONSE) - mean.sqr() / moments.trips();
        let r2 = (!total.is_zero()).then(|| float(RBig::ONE - residual / total));

        let reported = || solved.estimated().filter(|(column, _)| column.name.is_some());
        let variances: Vec<_> = if solved.freedom() <= RBig::ZERO {
            reported().map(|_| None).collect()
        } else if let Some(sandwich) = self.sandwich(&solved) {
            sandwich.variances(&solved, &Vec::from_iter(sums.by_ref())).ok_or(Refusal::ForeignOutputs)?
        } else {
            let variance = float(residual / solved.freedom());
            reported().map(|(_, estimate)| Some(variance * estimate.unit_variance)).collect()
        };
        let n = u64::try_from(moments.trips().trunc()).ok().filter(|_| sums.next().is_none());
        let aliased =
            columns.iter().filter(|(_, estimate)| estimate.is_none()).flat_map(|it| it.0.name.clone()).collect();
        let mut fit = Fit { n: n.ok_or(Refusal::ForeignOutputs)?, r2, coef: Vec::new(), se: Vec::new(), aliased };
        for ((column, estimate), variance) in reported().zip(variances) {
            let (name, unit) =
                (column.name.clone().unwrap_or_default(), RBig::from(column.scale) / RBig::from(self.scale));
            fit.coef.push((name.clone(), Fraction(&estimate.coefficient * &unit)));
            fit.se.push((name, variance.map(|variance| variance.sqrt() * float(unit))));
        }
        Ok(fit)
    }
}
