//! The plan of a regression, and the way from its cross-products to a fit as R would report it.

use std::collections::BTreeMap;

use dashu_ratio::RBig;

use crate::least_squares::{self, Solution};
use crate::{Attribute, Filter, Fit, Fraction, Grouping, Key, Refusal};

/// A term of a formula.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Term {
    Number(Attribute),
    Factor(Key),
}

/// A column of the design matrix, or the response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Variable {
    One,
    Number(Attribute),
    /// The indicator of a level, by the factor's place among the terms.
    Level(usize, usize),
}

/// The plan of a regression.
///
/// It opens, in this order: for each cell of each grouping, its count and, unless the grouping has two keys, its sum of
/// each number; and then the sum of `numbers[i] * numbers[j]` for each `i`, and each `j` from `i` on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Regression {
    /// Which trips count. It leaves out those with a NULL in any term, as R does.
    pub filter: Filter,
    /// The response, and then the numeric terms.
    pub numbers: Vec<Attribute>,
    /// No key, then each factor, then each pair of factors. Every cell must be empty or have enough drivers, and the
    /// first must have enough. An indicator's complement is a union of cells, so it needs no test of its own.
    pub groupings: Vec<Grouping>,
    pub(crate) intercept: bool,
    pub(crate) terms: Vec<(String, Term)>,
}

/// The sums of products that are not zero by construction, by pairs in rising order.
struct CrossProducts(BTreeMap<(Variable, Variable), u128>);

impl CrossProducts {
    fn get(&self, a: Variable, b: Variable) -> u128 {
        self.0.get(&(a.min(b), a.max(b))).copied().unwrap_or(0)
    }
}

impl Regression {
    /// The numbers that are summed in each cell of a grouping.
    pub fn summed_by(&self, grouping: &Grouping) -> &[Attribute] {
        if grouping.keys().len() < 2 { &self.numbers } else { &[] }
    }

    fn cells(&self) -> impl Iterator<Item = (&Grouping, usize)> {
        self.groupings.iter().flat_map(|grouping| (0..grouping.cells()).map(move |cell| (grouping, cell)))
    }

    /// The indicators that are 1 in a cell.
    fn indicators(&self, grouping: &Grouping, cell: usize) -> Vec<Variable> {
        let place = |key| self.terms.iter().position(|(_, term)| *term == Term::Factor(key));
        let levels = grouping.keys().iter().zip(grouping.coordinates(cell));
        levels.filter_map(|((key, _), level)| Some(Variable::Level(place(*key)?, level))).collect()
    }

    fn cross_products(&self, sums: &[u128]) -> Option<CrossProducts> {
        let (mut sums, mut products) = (sums.iter().copied(), BTreeMap::new());
        let mut set = |a: Variable, b: Variable, sum| products.insert((a.min(b), a.max(b)), sum);
        for (grouping, cell) in self.cells() {
            let indicators = self.indicators(grouping, cell);
            let [first, second] = [0, 1].map(|i| indicators.get(i).copied().unwrap_or(Variable::One));
            let count = sums.next()?;
            set(first, second, count);
            if indicators.len() == 1 {
                set(first, first, count);
            }
            for &number in self.summed_by(grouping) {
                set(first, Variable::Number(number), sums.next()?);
            }
        }
        for (i, &a) in self.numbers.iter().enumerate() {
            for &b in &self.numbers[i..] {
                set(Variable::Number(a), Variable::Number(b), sums.next()?);
            }
        }
        sums.next().is_none().then_some(CrossProducts(products))
    }

    /// The design matrix's columns. A factor has one for each level present but the first, unless it is the first
    /// factor of a model with no intercept.
    fn design(&self, products: &CrossProducts) -> Vec<(String, Variable)> {
        let mut design = Vec::from_iter(self.intercept.then(|| ("(Intercept)".to_owned(), Variable::One)));
        let (mut reference, mut factors) = (self.intercept, self.groupings.iter().flat_map(Grouping::keys));
        for (place, (name, term)) in self.terms.iter().enumerate() {
            if let Term::Number(number) = term {
                design.push((name.clone(), Variable::Number(*number)));
                continue;
            }
            let levels = factors.next().into_iter().flat_map(|(_, levels)| levels).enumerate();
            let mut levels: Vec<_> = levels.map(|(i, level)| (&level.label, Variable::Level(place, i))).collect();
            levels.retain(|&(_, variable)| products.get(variable, Variable::One) > 0);
            levels.sort();
            let coded = levels.into_iter().skip(std::mem::replace(&mut reference, true).into());
            design.extend(coded.map(|(label, variable)| (format!("{name}{label}"), variable)));
        }
        design
    }

    pub(crate) fn finish(&self, sums: &[u128]) -> Result<Fit, Refusal> {
        let products = self.cross_products(sums).ok_or(Refusal::ForeignOutputs)?;
        let n = u64::try_from(products.get(Variable::One, Variable::One)).ok().filter(|&n| n > 0);
        let n = n.ok_or(Refusal::ForeignOutputs)?;
        let (design, y) = (self.design(&products), Variable::Number(self.numbers[0]));
        let with = |a| design.iter().map(|&(_, b)| products.get(a, b)).collect::<Vec<_>>();
        let Solution { estimates, explained } =
            least_squares::solve(&design.iter().map(|&(_, a)| with(a)).collect::<Vec<_>>(), &with(y));

        let squares = RBig::from(products.get(y, y));
        let residual = &squares - explained;
        let centring =
            if self.intercept { RBig::from(products.get(y, Variable::One)).sqr() / RBig::from(n) } else { RBig::ZERO };
        let total = squares - centring;
        let r2 = (!total.is_zero()).then(|| (RBig::ONE - &residual / total).to_f64().value());
        let freedom = n.saturating_sub(estimates.iter().flatten().count() as u64);
        let variance = (freedom > 0).then(|| (residual / RBig::from(freedom)).to_f64().value());

        let mut fit = Fit { n, r2, coef: Vec::new(), se: Vec::new(), aliased: Vec::new() };
        for ((name, _), estimate) in design.into_iter().zip(estimates) {
            match estimate {
                Some(estimate) => {
                    fit.se.push((name.clone(), variance.map(|variance| (variance * estimate.unit_variance).sqrt())));
                    fit.coef.push((name, Fraction(estimate.coefficient)));
                }
                None => fit.aliased.push(name),
            }
        }
        Ok(fit)
    }

    /// Names the first few thin cells as R would name their terms.
    pub(crate) fn refusal(&self, thin: &[u32]) -> Refusal {
        const SHOWN: usize = 5;
        let name = |&at: &u32| {
            let (grouping, cell) = self.cells().nth(at as usize)?;
            let term = |key| self.terms.iter().find(|(_, term)| *term == Term::Factor(key)).map(|(name, _)| name);
            let levels = grouping.keys().iter().zip(grouping.labels(cell));
            let names: Option<Vec<_>> =
                levels.map(|((key, _), label)| Some(format!("{}{label}", term(*key)?))).collect();
            Some(if at == 0 { "the selection".to_owned() } else { names?.join(":") })
        };
        let Some(mut names) = thin.iter().take(SHOWN).map(name).collect::<Option<Vec<_>>>() else {
            return Refusal::ForeignOutputs;
        };
        if thin.len() > SHOWN {
            names.push(format!("and {} more", thin.len() - SHOWN));
        }
        Refusal::TooFewDrivers(names.join(", "))
    }
}
