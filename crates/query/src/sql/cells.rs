//! What a query asks of its cells.

use super::clauses::Item;
use crate::guard::{Marks, Selection};
use crate::ratio::Ratio;
use crate::{Expr, Filter, MAX_DRIVER_ROWS, Measure, Quantile};

/// What has been asked of some cells so far.
pub(super) struct Cells<'a> {
    /// Each key as a value of a row, and as a value of a cell.
    pub keys: Vec<(Ratio, Expr)>,
    /// The selected columns, whose names HAVING and later columns may use.
    pub items: &'a [Item<'a>],
    pub measures: Vec<Measure>,
    pub marks: Marks,
    /// A cell of a subquery is one driver's: it has no quantiles, and is there even if an aggregate has no rows.
    pub is_subquery: bool,
}

impl Cells<'_> {
    /// A measure as a value of the cell.
    pub fn total(&mut self, measure: Measure) -> Expr {
        let [low, high] = match &measure {
            Measure::Sum(of) | Measure::Quantile(Quantile { of, .. }) | Measure::Derived(of) => {
                let bounds = of.bounds(MAX_DRIVER_ROWS);
                // Only to a sum does every row add its value.
                let may_add_nothing = bounds.is_nullable || !matches!(measure, Measure::Sum(_));
                if may_add_nothing { [bounds.low.min(0), bounds.high.max(0)] } else { [bounds.low, bounds.high] }
            }
            Measure::Drivers(_) => [0, 1],
        };
        let at = self.measures.iter().position(|earlier| *earlier == measure).unwrap_or_else(|| {
            self.measures.push(measure);
            self.measures.len() - 1
        });
        Expr::Total(at, [low, high])
    }

    /// With a WHERE, all that puts a row in a cell.
    pub fn selection<'f>(&self, filter: &'f Filter, telling: &'f [usize]) -> Selection<'f> {
        Selection { filter, telling, keys: self.keys.iter().map(|(key, _)| key.above.clone()).collect() }
    }

    pub fn count(&mut self, rows: Filter) -> Expr {
        self.total(Measure::Sum(Expr::indicator(rows)))
    }

    /// The sum, which is NULL where no row has a value. A published cell always has one.
    pub fn sum(&mut self, of: &Expr, among: Filter) -> Expr {
        let fed = Filter::all([among.clone(), of.known()]);
        let sum = self.total(Measure::Sum(of.clone().when(among, Expr::NULL)));
        if !self.is_subquery || fed == Filter::EVERYTHING {
            return sum;
        }
        sum.when(self.count(fed).positive(), Expr::NULL)
    }
}
