//! The plan of a regression, and the way from its cross-products to a fit as R would report it.

mod design;
mod moments;
mod robust;

use dashu_ratio::RBig;

use self::design::Column;
pub(crate) use self::design::{Block, Part};
pub(crate) use self::moments::Shifted;
use self::moments::{Moments, Variable};
pub use self::robust::Scores;
pub(crate) use self::robust::{MAX_SCORES, WIDEST};
use crate::least_squares::{self, Estimate, Solution};
use crate::{Expr, Filter, Fit, Fraction, Grouping, Refusal, StandardErrors};

/// The plan of a regression.
///
/// It opens, in this order: for each cell of each grouping, its count and, unless the grouping has two keys, its sum of
/// each number; and then the sum of `numbers[i] * numbers[j]` for each `i`, and each `j` from `i` on. Robust errors take a
/// second pass, whose [`Scores`] come last.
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
    pub(crate) shifts: Vec<Shifted>,
    /// What the response has been multiplied by.
    pub(crate) scale: i128,
    pub(crate) has_intercept: bool,
    /// The factor that stands in for the intercept, and whose coefficients are not reported.
    pub(crate) absorbed: Option<usize>,
    pub(crate) blocks: Vec<Block>,
}

/// Least squares, solved.
struct Solved {
    moments: Moments,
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
        self.moments.trips() - RBig::from(self.estimated().count())
    }
}

impl Regression {
    /// How many of the numbers are summed in each cell of a grouping.
    pub fn summed_by(&self, grouping: &Grouping) -> usize {
        if grouping.keys().len() < 2 { self.numbers.len() } else { 0 }
    }

    /// Reads the first pass's sums off the front of a list.
    fn solve(&self, sums: &mut impl Iterator<Item = u128>) -> Option<Solved> {
        let moments = Moments::read(self, sums).filter(|moments| !moments.trips().is_zero())?;
        let design = self.design(|factor, level| !moments.get(Variable::Level(factor, level), Variable::One).is_zero());
        let with = |a| Vec::from_iter(design.iter().map(|column| moments.get(a, column.variable)));
        let gram = Vec::from_iter(design.iter().map(|column| with(column.variable)));
        let Solution { estimates, explained } = least_squares::solve(&gram, &with(RESPONSE));
        let residual = moments.get(RESPONSE, RESPONSE) - explained;
        Some(Solved { columns: design.into_iter().zip(estimates).collect(), residual, moments })
    }

    pub(crate) fn finish(&self, sums: &[u128]) -> Result<Fit, Refusal> {
        let mut sums = sums.iter().copied();
        let solved = self.solve(&mut sums).ok_or(Refusal::ForeignOutputs)?;
        let (Solved { moments, columns, residual }, float) = (&solved, |exact: RBig| exact.to_f64().value());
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

    /// Names the first few thin cells as R would name their terms.
    pub(crate) fn refusal(&self, thin: &[u32]) -> Refusal {
        const SHOWN: usize = 5;
        let name = |&at: &u32| {
            let mut cells = self.groupings.iter().flat_map(|it| (0..it.cells()).map(move |cell| (it, cell)));
            match cells.nth(at as usize) {
                Some((grouping, cell)) if at > 0 => grouping.name(cell),
                _ => "the selection".to_owned(),
            }
        };
        let mut names = Vec::from_iter(thin.iter().take(SHOWN).map(name));
        names.dedup();
        if thin.len() > SHOWN {
            names.push(format!("and {} more", thin.len() - SHOWN));
        }
        Refusal::TooFewDrivers(names.join(", "))
    }
}
