//! The plan of a query: measures by cell, and how to show them.

mod clauses;
mod withheld;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Range;

use dashu_ratio::RBig;

pub use self::clauses::Clauses;
use self::withheld::Reasons;
use crate::budget::spend;
use crate::expr::is_too_large;
use crate::ratio::Ratio;
use crate::shown::Shown;
use crate::{
    Expr, Filter, Float, Fraction, Grouping, Ranges, Refusal, Rows, Scale, SmallCities, TableAudit, Unit, Value,
};

/// A number that each cell has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Measure {
    /// The sum over the cell's rows, with zero for NULL. A count is the sum of an indicator.
    Sum(Expr),
    /// The sum of the product of two numbers that are not negative. Each is taken in limbs, so it may be of any size.
    Products([Expr; 2]),
    /// A quantile of the cell's rows.
    Quantile(Quantile),
    /// How many drivers have a row in the cell that meets the filter.
    Drivers(Filter),
    /// Arithmetic on the cell's sums and counts, which is done in secret, with zero for NULL.
    Derived(Expr),
    /// A test: 1 if enough drivers have a row in the cell that meets the filter.
    Enough(Filter),
    /// A test: 1 if the quantile that is this measure has [rows enough](Quantile::fewest_rows).
    Tails(usize),
    /// A test: 1 if the figure with this number passes the [audit](Table::audit).
    Audit(usize),
}

impl Measure {
    /// Whether it says if others may be opened.
    pub fn is_a_test(&self) -> bool {
        matches!(self, Self::Enough(_) | Self::Tails(_) | Self::Audit(_))
    }

    /// Whether it is a sum, and no count.
    pub(crate) fn sums_an_amount(&self) -> bool {
        let is_a_bit = |of: &Expr| matches!(of, Expr::Constant(Value::Null | Value::Integer(0 | 1)));
        match self {
            Self::Sum(Expr::Case(arms)) => arms.iter().any(|(_, arm)| Self::Sum(arm.clone()).sums_an_amount()),
            Self::Sum(of) => !is_a_bit(of),
            other => matches!(other, Self::Products(_)),
        }
    }
}

/// Of `n` values, the one of rank `ceil(n * numerator / denominator)`, counted from 1. That is DuckDB's rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Quantile {
    /// What is ranked.
    pub of: Expr,
    /// On which rows. It is not NULL on any.
    pub among: Filter,
    /// Strictly between 0 and the denominator.
    pub numerator: u64,
    /// At most a million.
    pub denominator: u64,
}

impl Quantile {
    /// With fewer rows than this it is nearer an end than the median of the smallest cell that may be published.
    pub fn fewest_rows(&self, min_drivers: usize) -> u64 {
        let beyond = (min_drivers.saturating_sub(1) / 2) as u64 * self.denominator;
        (beyond / self.numerator + 1).max(beyond.div_ceil(self.denominator - self.numerator))
    }
}

/// Trips summed by driver and by some keys. Each combination that has a trip is a row of the query around it, in which
/// [`Expr::Total`] reads the sums.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subquery {
    /// Which trips count.
    pub filter: Filter,
    /// Whether the city is a key.
    pub by_city: bool,
    /// The other keys.
    pub grouping: Grouping,
    /// What is summed. The first counts the trips.
    pub sums: Vec<Expr>,
}

/// Something that is worked out for each cell, with the measures of every aggregate that the question names in it. It is
/// withheld where one of those is, even if it has been folded to a constant, as `sum(x) IS NULL` is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Reading<T> {
    pub of: T,
    pub measures: Vec<usize>,
}

impl<T> Reading<T> {
    pub fn try_map(self, change: impl FnOnce(T) -> Result<T, Refusal>) -> Result<Self, Refusal> {
        Ok(Self { of: change(self.of)?, measures: self.measures })
    }
}

/// One column of ORDER BY.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Sort {
    pub by: Reading<Shown>,
    pub is_descending: bool,
    pub nulls_first: bool,
}

/// Which measures count the rows that each column rests on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SampleSizes {
    /// A column with no aggregate has none.
    pub of_columns: Vec<Option<usize>>,
    /// Those of them that the question did not ask for.
    pub added: Range<usize>,
}

/// The plan of a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    /// Where the rows come from, if they are not the trips.
    pub subquery: Option<Subquery>,
    /// Which rows count.
    pub filter: Filter,
    /// The cells.
    pub grouping: Grouping,
    /// Which key is the year, if any. It has a level only for each year that the filter allows.
    pub(crate) year: Option<usize>,
    /// A cell is published if enough drivers have a row in it that meets this.
    pub guard: Filter,
    /// Those of its edition.
    pub small_cities: SmallCities,
    /// How many cities there are in all.
    pub(crate) cities: usize,
    /// If there is one, a cell is published instead if any figure passes it.
    pub audit: Option<TableAudit>,
    /// What is worked out for each. The tests come last.
    pub measures: Vec<Measure>,
    /// For each measure, the tests that a cell must pass before it is opened there.
    pub needs: Vec<Vec<usize>>,
    /// For each measure that is opened, how the question put it. The others stay secret, but for the tests.
    pub opened: Vec<Option<String>>,
    /// These three read only what is opened.
    pub(crate) columns: Vec<(String, Reading<Shown>)>,
    pub(crate) having: Reading<Filter>,
    /// Ties go by the keys.
    pub(crate) order: Vec<Sort>,
    pub(crate) offset: usize,
    pub(crate) limit: usize,
    /// Only a study's tables have these.
    pub(crate) sizes: Option<SampleSizes>,
}

impl Table {
    /// Whether a measure may be opened in a cell, given the cell's measures so far.
    pub fn passes(&self, measure: usize, cell: &[i128]) -> bool {
        self.needs[measure].iter().all(|&test| cell[test] == 1)
    }

    /// The same without all that only says how to show its outputs.
    pub(crate) fn bare(&self) -> Self {
        Self {
            opened: self.opened.iter().map(|words| words.as_ref().map(|_| String::new())).collect(),
            columns: Vec::new(),
            having: Reading { of: Filter::All(Default::default()), measures: Vec::new() },
            order: Vec::new(),
            offset: 0,
            limit: 0,
            ..self.clone()
        }
    }

    /// How many of the measures are not tests.
    fn width(&self) -> usize {
        self.measures.iter().filter(|measure| !measure.is_a_test()).count()
    }

    /// Some cells without their tests, and with nothing in place of each measure that has failed one.
    pub fn without_tests(&self, cells: &[Option<Vec<i128>>]) -> Vec<Option<Vec<Option<i128>>>> {
        let width = self.width();
        let shown = |cell: &Vec<i128>| (0..width).map(|at| self.passes(at, cell).then_some(cell[at])).collect();
        cells.iter().map(|cell| cell.as_ref().map(shown)).collect()
    }

    fn fractions(&self, column: &Shown) -> Option<Vec<Float>> {
        let Shown::List(items) = column else { return None };
        let fraction = |item: &Shown| match &self.measures[*item.leaves().first()?.above.totals().first()?] {
            Measure::Quantile(it) => Some(Float(Fraction(RBig::from(it.numerator) / RBig::from(it.denominator)))),
            _ => None,
        };
        items.iter().map(fraction).collect()
    }

    pub(crate) fn finish(
        &self,
        cells: &[Option<Vec<i128>>],
        units: &[Option<Unit>],
        is_full: bool,
    ) -> Result<Rows, Refusal> {
        if cells.iter().flatten().any(|cell| cell.len() != self.measures.len()) {
            return Err(Refusal::ForeignOutputs);
        }
        self.rows(&self.without_tests(cells), units, is_full)
    }

    /// Finishes some cells, of which some are withheld since their quantiles were not found.
    pub(crate) fn finish_without<T: Clone>(
        &self,
        (cells, beyond): (&[Option<T>], &BTreeSet<u32>),
        finish: impl FnOnce(&[Option<T>]) -> Result<Rows, Refusal>,
    ) -> Result<Rows, Refusal> {
        let mut cells = cells.to_vec();
        for &at in beyond {
            cells.get_mut(at as usize).and_then(Option::take).ok_or(Refusal::ForeignOutputs)?;
        }
        let rows = finish(&cells)?;
        let keys = |&at: &u32| self.grouping.labels(at as usize).into_iter().map(written).collect();
        Ok(Rows { withheld_beyond: beyond.iter().map(keys).collect(), ..rows })
    }

    pub(crate) fn rows(
        &self,
        cells: &[Option<Vec<Option<i128>>>],
        units: &[Option<Unit>],
        is_full: bool,
    ) -> Result<Rows, Refusal> {
        let width = self.width();
        if cells.len() != self.grouping.cells() || cells.iter().flatten().any(|cell| cell.len() != width) {
            return Err(Refusal::ForeignOutputs);
        }
        let (mut published, mut withheld) = (Vec::new(), Vec::new());
        let (reasons, mut is_partly_small) = (Reasons::of(self), false);
        for (at, measures) in cells.iter().enumerate() {
            let cell =
                measures.as_ref().map(|measures| Cell { table: self, levels: self.grouping.coordinates(at), measures });
            if measures.as_ref().is_none_or(|it| it.contains(&None)) && !is_partly_small {
                let uncounted = reasons.uncounted(at);
                is_partly_small = uncounted.contains(&true) && uncounted.contains(&false);
            }
            match cell.filter(Cell::has_a_row) {
                None => withheld.push(at),
                Some(cell) if cell.meets(&self.having.of)? => {
                    published.push((cell.fields(self.order.iter().map(|sort| &sort.by))?, (at, cell)))
                }
                Some(_) => {}
            }
        }
        published.sort_by(|(a, _), (b, _)| {
            a.iter()
                .zip(b)
                .zip(&self.order)
                .fold(Ordering::Equal, |order, ((a, b), sort)| order.then(sort.compare(a, b)))
        });
        let (mut rows, mut withheld_values, mut n) = (Vec::new(), Vec::new(), Vec::new());
        let columns = || self.columns.iter().map(|(_, column)| column);
        let mut unranked = Vec::new();
        for (rank, (_, (at, cell))) in published.into_iter().enumerate() {
            if rank < self.offset || rank - self.offset >= self.limit {
                if self.order.iter().any(|sort| cell.lacks(&sort.by.measures)) {
                    unranked.push(self.grouping.labels(at).into_iter().map(written).collect());
                }
                continue;
            }
            let thin = columns().enumerate().filter(|(_, column)| cell.lacks(&column.measures));
            withheld_values.extend(thin.map(|(column, _)| [rows.len(), column]));
            rows.push(cell.fields(columns())?.into_iter().map(written).collect());
            let size = |count: &Option<usize>| cell.measures[(*count)?]?.try_into().ok();
            n.extend(self.sizes.iter().map(|sizes| sizes.of_columns.iter().map(size).collect()));
        }
        let labels = |is_listed: &dyn Fn(usize) -> bool, more: Vec<Vec<Value>>| {
            let listed = withheld.iter().filter(|&&at| is_listed(at));
            let mut cells = Vec::from_iter(listed.map(|&at| self.grouping.labels(at)).chain(more));
            cells.sort();
            cells.into_iter().map(|keys| keys.into_iter().map(written).collect()).collect()
        };
        let is_small = |at| reasons.uncounted(at).into_iter().reduce(|a, b| a && b) == Some(true);
        let nothing = vec![None; width];
        let blank = |&at: &usize| {
            Cell { table: self, levels: self.grouping.coordinates(at), measures: &nothing }.fields(columns())
        };
        let asked = withheld.iter().filter(|&&at| is_full && !reasons.is_unasked(at));
        Ok(Rows {
            withheld_rows: asked
                .map(blank)
                .filter_map(Result::ok)
                .map(|row| row.into_iter().map(written).collect())
                .collect(),
            fractions: columns().map(|column| self.fractions(&column.of)).collect(),
            columns: self.columns.iter().map(|(name, _)| name.clone()).collect(),
            types: columns().map(|column| column.of.kind()).collect(),
            units: units.to_vec(),
            key_types: self.grouping.keys().iter().map(|key| key.levels[0].label.plain_type()).collect(),
            key_columns: columns().enumerate().filter(|(_, it)| it.measures.is_empty()).map(|(at, _)| at).collect(),
            rows,
            withheld: labels(&|_| true, reasons.other_years()),
            withheld_small: labels(&is_small, Vec::new()),
            withheld_unasked: labels(&|at| reasons.is_unasked(at), reasons.other_years()),
            withheld_beyond: Vec::new(),
            withheld_unranked: unranked,
            withheld_partly_small: is_partly_small,
            is_all_withheld: withheld.len() == cells.len(),
            withheld_values,
            audited: false,
            n: self.sizes.is_some().then_some(n),
        })
    }
}

/// JSON has no integer beyond 64 bits, so that is written as a fraction. This comes after sorting, which goes by type first.
fn written(value: Value) -> Value {
    match value {
        Value::Integer(whole) if !(i64::MIN.into()..=u64::MAX.into()).contains(&whole) => {
            Value::Fraction(Fraction(whole.into()))
        }
        Value::List(items) => Value::List(items.into_iter().map(written).collect()),
        value => value,
    }
}

impl Sort {
    fn compare(&self, a: &Value, b: &Value) -> Ordering {
        let is_reversed = if [a, b].contains(&&Value::Null) { self.nulls_first } else { self.is_descending };
        if is_reversed { b.cmp(a) } else { a.cmp(b) }
    }
}

/// A published cell, on which expressions are worked out in the clear.
struct Cell<'a> {
    table: &'a Table,
    levels: Vec<usize>,
    measures: &'a [Option<i128>],
}

impl Cell<'_> {
    /// A cell has no row if it has none of the aggregates that were asked for, or its HAVING cannot be told.
    fn has_a_row(&self) -> bool {
        let Table { measures, having, sizes, .. } = self.table;
        let is_aggregate = |at: &usize| !measures[*at].is_a_test() && !matches!(measures[*at], Measure::Derived(_));
        let is_asked = |at: &usize| sizes.as_ref().is_none_or(|sizes| !sizes.added.contains(at));
        let mut aggregates = (0..measures.len()).filter(is_aggregate).filter(is_asked);
        let has_some = measures.is_empty() || aggregates.any(|at| self.measures[at].is_some());
        has_some && !self.lacks(&having.measures)
    }

    /// Whether any of some measures is withheld.
    fn lacks(&self, measures: &[usize]) -> bool {
        spend(measures.len());
        measures.iter().any(|&measure| self.measures[measure].is_none())
    }

    fn fields<'r>(&self, columns: impl Iterator<Item = &'r Reading<Shown>>) -> Result<Vec<Value>, Refusal> {
        let field = |Reading { of, measures }: &Reading<Shown>| match of {
            // Each quantile of a list is withheld alone.
            Shown::List(_) => {
                of.value(&|it| if self.lacks(&it.above.totals()) { Ok(Value::Null) } else { self.field(it) })
            }
            _ if self.lacks(measures) => Ok(Value::Null),
            _ => of.value(&|leaf| self.field(leaf)),
        };
        columns.map(field).collect()
    }

    fn field(&self, Ratio { above, below }: &Ratio) -> Result<Value, Refusal> {
        Ok(match (self.value(above)?, below.as_ref().map(|it| self.value(it)).transpose()?) {
            (value, None) => value,
            (Value::Integer(above), Some(Value::Integer(below))) if below != 0 => {
                Value::Fraction(Fraction(RBig::from(above) / RBig::from(below)))
            }
            _ => Value::Null,
        })
    }

    fn value(&self, expr: &Expr) -> Result<Value, Refusal> {
        spend(1);
        match expr {
            Expr::Constant(value) => Ok(value.clone()),
            Expr::Total(measure, _) => Ok(Value::Integer(self.measures[*measure].unwrap_or(0))),
            Expr::Binary(op, sides) => match self.value(&sides[0])?.with(*op, &self.value(&sides[1])?) {
                Value::Integer(value) if is_too_large(value) => Err(Refusal::TooWide),
                value => Ok(value),
            },
            Expr::Case(arms) => {
                for (filter, arm) in arms.iter() {
                    if self.meets(filter)? {
                        return self.value(arm);
                    }
                }
                Ok(Value::Null)
            }
            Expr::Column(..) | Expr::Log(_) | Expr::LogRest(_) | Expr::Bounded(..) => Err(Refusal::ForeignOutputs),
        }
    }

    fn meets(&self, filter: &Filter) -> Result<bool, Refusal> {
        spend(1);
        match filter {
            Filter::All(parts) => parts.iter().try_fold(true, |all, part| Ok(all && self.meets(part)?)),
            Filter::Any(parts) => parts.iter().try_fold(false, |any, part| Ok(any || self.meets(part)?)),
            Filter::Within(Scale::Level(key), set) => Ok(set.contains(self.levels[*key] as u64)),
            Filter::Within(..) => Err(Refusal::ForeignOutputs),
            Filter::Among(of, set, inside) => match self.value(of)? {
                Value::Integer(value) => Ok(set.contains(Ranges::position(value)) == *inside),
                _ => Ok(!inside),
            },
        }
    }
}
