//! The plan of a regression, and the way from its cross-products to a fit as R would report it.

mod design;
mod limbs;
mod logarithms;
mod meaning;
mod moments;
mod robust;
mod rounding;
mod thin;
mod within;
mod words;

use std::sync::Arc;

use dashu_ratio::RBig;

use self::design::Column;
pub(crate) use self::design::{Block, Part};
pub use self::limbs::{Narrow, Squares};
pub(crate) use self::logarithms::rest;
use self::meaning::Losses;
pub(crate) use self::moments::Shifted;
use self::moments::{Moments, Variable};
pub(crate) use self::robust::MAX_SCORES;
pub use self::robust::{CityScores, Scores, SecondPass, in_triangle};
use self::rounding::{Approximate, Rounding, float};
pub use self::thin::Thin;
pub(crate) use self::thin::{Wording, listed};
pub use self::within::Between;
pub(crate) use self::within::MAX_WITHIN;
use self::within::Within;
use crate::audit::Omission;
use crate::least_squares::{self, Estimate, Solution};
use crate::{
    Covariance, Expr, Filter, Fit, Float, Fraction, Grouping, LOG_REST_BITS, Refusal, RegressionAudit, Rounded,
    SmallCities, StandardErrors, Value,
};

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
    /// The response, the numeric columns of the design, and the rests of those that have logarithms. None is negative.
    pub numbers: Vec<Expr>,
    /// No key, then each factor, then each pair of factors. Every cell must be empty or have enough drivers, and the
    /// first must have enough. An indicator's complement is a union of cells, so it needs no test of its own.
    pub groupings: Vec<Grouping>,
    /// The kind of standard errors.
    pub errors: StandardErrors,
    /// Whether each driver has an intercept of their own.
    pub absorbs_drivers: bool,
    /// If there is one, it takes the place of the tests of those cells.
    pub audit: Option<Arc<RegressionAudit>>,
    /// Whether it leaves out the trips that fail the audit. Otherwise it is refused if there are any.
    pub drops_thin: bool,
    /// Those of its edition. They matter only to its audit.
    pub small_cities: SmallCities,
    pub(crate) shifts: Vec<Shifted>,
    /// Each number that has a [rest], and that. Once the sums are read, the first stands for the two together.
    pub(crate) rests: Vec<[usize; 2]>,
    /// What the response has been multiplied by.
    pub(crate) scale: i128,
    pub(crate) has_intercept: bool,
    /// The factor that stands in for the intercept, and whose coefficients are not reported. It is the first.
    pub(crate) absorbed: Option<usize>,
    /// The factor whose levels are the cities, if errors are clustered by those.
    pub(crate) clusters: Option<usize>,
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
    /// That of the response, less its mean if there is an intercept.
    total: RBig,
    /// If any column is rounded, [how far](Rounding::bounds) each reported coefficient can be from the true one.
    bounds: Option<Vec<f64>>,
    /// [What](Rounding::drift) that can have done to the standard errors.
    drift: f64,
}

const RESPONSE: Variable = Variable::Number(0);

impl Solved {
    /// The sums of products that are fitted.
    fn products(&self) -> &Moments {
        self.within.as_ref().map_or(&self.moments, |within| &within.products)
    }

    /// Fits the columns that are not known to be aliased.
    fn fit(&mut self, aliased: &[bool]) {
        let kept = Vec::from_iter((0..self.columns.len()).filter(|&at| !aliased[at]));
        let with = |a| Vec::from_iter(kept.iter().map(|&b| self.products().get(a, self.columns[b].0.variable)));
        let gram = Vec::from_iter(kept.iter().map(|&at| with(self.columns[at].0.variable)));
        let absorbed = kept.iter().filter(|&&at| self.columns[at].0.name.is_none()).count();
        let Solution { estimates, explained } = least_squares::solve(&gram, &with(RESPONSE), absorbed);
        self.residual = self.products().get(RESPONSE, RESPONSE) - explained;
        self.columns.iter_mut().for_each(|(_, estimate)| *estimate = None);
        kept.into_iter().zip(estimates).for_each(|(at, estimate)| self.columns[at].1 = estimate);
    }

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

    /// Its numbers, without what was added to keep them from being negative.
    pub fn unshifted(&self) -> impl Iterator<Item = &Expr> {
        self.shifts.iter().map(|it| &it.of)
    }

    /// What it multiplies, of each two trips of a driver. With driver effects, its scores are made of the same.
    pub(crate) fn paired_columns(&self) -> Vec<Expr> {
        if self.absorbs_drivers {
            return self.demeaned().into_iter().map(|(of, _)| self.value(of)).collect();
        }
        let reported = self.design(|_, _| true).into_iter().filter(|column| column.name.is_some());
        reported.map(|column| self.value(column.variable)).collect()
    }

    fn rest_of(&self, variable: Variable) -> Option<usize> {
        self.rests.iter().find(|[number, _]| variable == Variable::Number(*number)).map(|[_, rest]| *rest)
    }

    /// Reads the first pass's sums off the front of a list.
    fn solve(&self, sums: &mut impl Iterator<Item = u128>, is_secret: bool) -> Result<Solved, Refusal> {
        let moments = Moments::read(self, sums, is_secret).filter(|moments| !moments.trips().is_zero());
        let mut moments = moments.ok_or(Refusal::ForeignOutputs)?;
        let within =
            is_secret.then(|| Within::read(self, &moments, sums).ok_or(Refusal::ForeignOutputs)).transpose()?;
        moments.add_rests(&self.rests);
        let design = self.design(|factor, level| !moments.get(Variable::Level(factor, level), Variable::One).is_zero());
        let columns = design.into_iter().filter(|it| it.name.is_some() || !is_secret).map(|it| (it, None)).collect();
        let mean = if self.has_intercept { moments.get(RESPONSE, Variable::One) } else { RBig::ZERO };
        let total = moments.get(RESPONSE, RESPONSE) - mean.sqr() / moments.trips();

        let rounding = Rounding::new(self, &moments, within.as_ref());
        let mut solved = Solved { moments, within, columns, residual: RBig::ZERO, total, bounds: None, drift: 0.0 };
        solved.fit(&vec![false; solved.columns.len()]);
        if rounding.may_hide_an_alias(&solved) {
            solved.fit(&rounding.aliased(&solved)?);
        }
        solved.bounds = (!rounding.is_none()).then(|| rounding.bounds(&solved)).transpose()?;
        solved.drift = rounding.drift(&solved);
        Ok(solved)
    }

    /// `is_secret` says whether the absorbed levels have stayed so. There is an `omission` if thin cells were left out.
    pub(crate) fn finish(
        &self,
        (sums, is_secret): (&[u128], bool),
        omission: Option<&Omission>,
        gives_covariance: bool,
    ) -> Result<Fit, Refusal> {
        let mut sums = sums.iter().copied();
        let is_possible = if is_secret { self.between().is_some() } else { !self.absorbs_drivers };
        is_possible.then_some(()).ok_or(Refusal::ForeignOutputs)?;
        let solved = self.solve(&mut sums, is_secret)?;
        let Losses { absent, references } =
            omission.map(|it| self.check_meaning(&solved, it)).transpose()?.unwrap_or_default();
        let Solved { moments, columns, residual, total, bounds, .. } = &solved;

        let reported = || solved.estimated().filter(|(column, _)| column.name.is_some());
        let sandwich = self.sandwich(&solved);
        let scores = Vec::from_iter(sums);
        let errors: Vec<_> = if let Some(sandwich) = &sandwich {
            sandwich.errors(&solved, &scores).ok_or(Refusal::ForeignOutputs)?
        } else {
            let length = Approximate { value: float(residual).sqrt(), bound: solved.drift };
            let freedom = Some(float(&solved.freedom())).filter(|&it| it > 0.0);
            reported().map(|(_, estimate)| Some(length.times((estimate.unit_variance / freedom?).sqrt()))).collect()
        };
        let n = u64::try_from(moments.trips().trunc()).ok().filter(|_| sandwich.is_some() || scores.is_empty());
        let rounded = [
            (!self.rests.is_empty()).then_some(Rounded::Logarithms),
            is_secret.then_some(Rounded::Means),
            sandwich.as_ref().map(|_| Rounded::Residuals),
        ];
        let mut fit = Fit {
            n: n.ok_or(Refusal::ForeignOutputs)?,
            r2: (!total.is_zero()).then(|| float(&(RBig::ONE - residual / total))),
            coef: Vec::new(),
            se: Vec::new(),
            cov: None,
            aliased: columns.iter().filter(|it| it.1.is_none()).flat_map(|it| it.0.name.clone()).collect(),
            rounded: rounded.into_iter().flatten().collect(),
            coef_bound: Vec::new(),
            se_bound: Vec::new(),
            cells: Vec::new(),
            absent,
            references,
        };
        let scale =
            |of, scale: i128| RBig::from(scale) * RBig::from(self.rest_of(of).map_or(1, |_| 1 << LOG_REST_BITS));
        for ((column, estimate), error) in reported().zip(errors) {
            let (name, bound) =
                (column.name.clone().unwrap_or_default(), bounds.as_ref().map(|all| all[fit.coef.len()]));
            let unit = scale(column.variable, column.scale) / scale(RESPONSE, self.scale);
            let value = Fraction(&estimate.coefficient * &unit);
            fit.coef.push((
                name.clone(),
                if bound.is_some() { Value::Float(Float(value)) } else { Value::Fraction(value) },
            ));
            fit.coef_bound.extend(bound.map(|it| (name.clone(), it * float(&unit))));
            let (error, bound) = error.map(|it| it.times(float(&unit)).shown()).unzip();
            fit.se_bound.extend(bound.filter(|_| !fit.rounded.is_empty()).map(|it| (name.clone(), it)));
            fit.se.push((name, error.flatten()));
        }
        if gives_covariance && fit.se.len() <= Covariance::MOST_TERMS {
            let estimates = Vec::from_iter(reported().map(|(_, estimate)| estimate));
            let row = |at: usize| estimates[..=at].iter().map(|other| estimates[at].unit_covariance(other)).collect();
            let unscaled = match &sandwich {
                Some(sandwich) => sandwich.covariance(&scores).ok_or(Refusal::ForeignOutputs)?,
                None => (0..estimates.len()).map(row).collect(),
            };
            fit.cov = Some(Covariance::new(&fit.se, &unscaled));
        }
        Ok(fit)
    }
}
