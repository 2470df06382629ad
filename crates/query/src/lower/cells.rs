//! Aggregates, spelt with measures.

use super::Rows;
use crate::ratio::Ratio;
use crate::shown::Shown;
use crate::table::SampleSizes;
use crate::tree::{Aggregate, Named, Population, Scalar, Sign, Statistic};
use crate::{Expr, Filter, MAX_CITIES, MAX_DRIVER_ROWS, Measure, Op, Quantile, Refusal};

/// What has been asked of some cells so far.
pub(super) struct Cells {
    /// Each with the rows that feed it, whose drivers must be enough.
    pub measures: Vec<(Measure, Filter)>,
    /// A cell of a subquery is one driver's. It is never published, and is there even if an aggregate has no rows.
    pub is_subquery: bool,
}

impl Cells {
    pub fn new(is_subquery: bool) -> Self {
        Self { measures: Vec::new(), is_subquery }
    }

    /// A measure as a value of the cell.
    pub fn total(&mut self, measure: Measure, fed: Filter) -> Expr {
        let [low, high] = match &measure {
            Measure::Sum(of) | Measure::Quantile(Quantile { of, .. }) | Measure::Derived(of) => {
                let bounds = of.bounds(MAX_DRIVER_ROWS);
                // Only to a sum does every row add its value.
                let may_add_nothing = bounds.is_nullable || !matches!(measure, Measure::Sum(_));
                if may_add_nothing { [bounds.low.min(0), bounds.high.max(0)] } else { [bounds.low, bounds.high] }
            }
            Measure::Products([a, b]) => {
                [0, a.bounds(MAX_DRIVER_ROWS).high.saturating_mul(b.bounds(MAX_DRIVER_ROWS).high)]
            }
            Measure::Drivers(_) | Measure::Enough(_) | Measure::Tails(_) | Measure::Audit(_) => [0, 1],
        };
        let new = (measure, if self.is_subquery { Filter::EVERYTHING } else { fed });
        let at = self.measures.iter().position(|earlier| *earlier == new).unwrap_or_else(|| {
            self.measures.push(new);
            self.measures.len() - 1
        });
        Expr::Total(at, [low, high])
    }

    pub fn count(&mut self, rows: Filter) -> Expr {
        self.total(Measure::Sum(Expr::indicator(rows.clone())), rows)
    }

    /// Counts the rows that feed each column, given its measures.
    pub fn sizes<'a>(&mut self, columns: impl Iterator<Item = &'a [usize]>) -> SampleSizes {
        let asked = self.measures.len();
        let count = |measures: &[usize]| {
            let fed = Filter::any(measures.iter().map(|&at| self.measures[at].1.clone()));
            (!measures.is_empty()).then(|| self.count(fed).totals()[0])
        };
        SampleSizes { of_columns: columns.map(count).collect(), added: asked..self.measures.len() }
    }

    /// The sum, which is NULL where no row has a value. A published one always has such a row.
    fn sum(&mut self, of: &Expr, among: Filter) -> Expr {
        let fed = Filter::all([among.clone(), of.known()]);
        let sum = self.total(Measure::Sum(of.clone().when(among, Expr::NULL)), fed.clone());
        if !self.is_subquery || fed == Filter::EVERYTHING {
            return sum;
        }
        sum.when(self.count(fed).positive(), Expr::NULL)
    }

    pub fn aggregate(&mut self, rows: &Rows, aggregate: &Aggregate) -> Result<Shown, Refusal> {
        let Aggregate { statistic, arguments, filter } = aggregate;
        let among = filter.as_ref().map_or(Ok(Filter::EVERYTHING), |filter| rows.truth(filter).map(|it| it.yes))?;
        let and = |more| Filter::all([among.clone(), more]);
        let whole = match (*statistic, &arguments[..]) {
            (Statistic::Count, []) => self.count(among),
            (Statistic::Count, [of]) => self.count(and(rows.known(of)?)),
            (Statistic::CountIf, [test]) if self.is_subquery => self.sum(&rows.truth(test)?.into_number(), among),
            (Statistic::CountIf, [test]) => self.count(and(rows.truth(test)?.yes)),
            (Statistic::CountDistinct, [of]) if rows.is_driver(of) => {
                self.total(Measure::Drivers(among.clone()), among)
            }
            (Statistic::CountDistinct, [of]) => self.distinct(rows, of, &among)?,
            _ => return self.of_numbers(rows, aggregate, among),
        };
        Ok(Shown::Exact(whole.into()))
    }

    /// For one driver, how many of a key's levels have a row.
    fn distinct(&mut self, rows: &Rows, of: &Scalar, among: &Filter) -> Result<Expr, Refusal> {
        let (_, key) = rows.key(&Named { name: rows.text(of), scalar: of.clone() })?;
        Refusal::at_most(MAX_CITIES, key.levels.len(), "values to tell apart in a count(DISTINCT ...)")?;
        let known = key.levels.into_iter().filter(|level| level.label != crate::Value::Null);
        let mut terms = Vec::from_iter(
            known.map(|level| Expr::indicator(self.count(Filter::all([among.clone(), level.rows])).positive())),
        );
        let most = terms.len() as i128;
        while terms.len() > 1 {
            terms = terms.chunks(2).filter_map(|pair| pair.iter().cloned().reduce(|a, b| a.with(Op::Add, b))).collect();
        }
        // As a plain sum of indicators it would be compared by listing every way to reach each value.
        Ok(Expr::Bounded(terms.pop().unwrap_or(Expr::integer(0)).into(), [0, most]))
    }

    fn of_numbers(&mut self, rows: &Rows, aggregate: &Aggregate, among: Filter) -> Result<Shown, Refusal> {
        let number = |of| {
            let value = rows.value(of)?;
            value.scale().map(|_| value).ok_or_else(|| Refusal::Fraction(rows.text(of)))
        };
        let values = aggregate.arguments.iter().map(number).collect::<Result<Vec<_>, _>>()?;
        let fed = Filter::all([among.clone()].into_iter().chain(values.iter().map(Ratio::known)));
        let (first, last) = (&values[0], &values[values.len() - 1]);
        let Ratio { above: of, below } = first.clone();
        Ok(match aggregate.statistic {
            Statistic::Mean => {
                let sum = Ratio { above: self.total(Measure::Sum(of.when(among, Expr::NULL)), fed.clone()), below };
                sum.over(self.count(fed).into()).into()
            }
            Statistic::Quantile(numerator, denominator) => {
                let quantile =
                    Quantile { of, among: fed.clone(), numerator: numerator as u64, denominator: denominator as u64 };
                Ratio { above: self.total(Measure::Quantile(quantile), fed), below }.into()
            }
            Statistic::Variance(population) | Statistic::Covariance(population) => {
                self.covariance([first, last], &fed, population)
            }
            Statistic::Deviation(population) => Shown::Sqrt(self.covariance([first, last], &fed, population).into()),
            Statistic::Correlation => {
                let [both, a, b] = [[first, last], [first, first], [last, last]]
                    .map(|of| self.covariance(of, &fed, Population::Whole));
                both.with(Sign::Over, Shown::Sqrt(a.with(Sign::Times, b).into()))
            }
            _ => Ratio { above: self.sum(&of, among), below }.into(),
        })
    }

    /// It is worked out in the clear, where its terms may be of any size.
    fn covariance(&mut self, values: [&Ratio; 2], fed: &Filter, population: Population) -> Shown {
        // Moving a number changes no covariance, and one that is not negative has limbs.
        let moved = values.map(|Ratio { above, .. }| {
            let least = above.bounds(MAX_DRIVER_ROWS).low.min(0);
            above.clone().with(Op::Subtract, Expr::integer(least)).when(fed.clone(), Expr::NULL)
        });
        let exact = |of: Expr| Shown::Exact(of.into());
        let count = self.count(fed.clone());
        let [a, b] = moved.clone().map(|of| exact(self.total(Measure::Sum(of), fed.clone())));
        let products = exact(self.total(Measure::Products(moved), fed.clone()));
        let spread = products.with(Sign::Minus, a.with(Sign::Times, b).with(Sign::Over, exact(count.clone())));
        let freedom = count.with(Op::Subtract, Expr::integer((population == Population::Sample).into()));
        let scales = values.map(|value| exact(value.denominator()));
        scales.into_iter().fold(spread.with(Sign::Over, exact(freedom)), |spread, scale| spread.with(Sign::Over, scale))
    }
}
