//! Lowering: from a checked [tree](crate::tree) to a plan, in which every function is spelt with integer arithmetic and
//! choices, and every aggregate with sums and quantiles. It refuses only what is too large, or cannot be exact.

mod calendar;
mod cells;
mod condition;
mod model;
mod opening;
mod value;

use std::collections::BTreeSet;
use std::mem::replace;

pub(crate) use self::calendar::{days, first_day};
use self::cells::Cells;
pub(crate) use self::model::regression;
use self::opening::Opening;
use crate::key::{MAX_CELLS, column};
use crate::ratio::Ratio;
use crate::shown::Shown;
use crate::table::{Reading, Sort};
use crate::tree::{Aggregate, Function, Named, Operator, Order, Scalar, Style, Tree, trip_columns};
use crate::{Expr, Filter, Grouping, Key, Measure, Ranges, Refusal, Schema, Subquery, Table, guard};

/// What a column of the tree has become.
#[derive(Clone)]
enum Column {
    Driver,
    Moment,
    Shown(Shown),
}

impl From<Expr> for Column {
    fn from(value: Expr) -> Self {
        Self::Shown(Shown::Exact(value.into()))
    }
}

/// The rows that an operator reads.
struct Rows {
    columns: Vec<Column>,
    /// Each column as SQL, for refusals.
    texts: Vec<String>,
    /// Which of them count.
    filter: Filter,
}

impl Rows {
    fn trips(schema: &Schema) -> Self {
        let lowered = |name: &String| match name.as_str() {
            "driver_id" => Column::Driver,
            name => column(schema, name).map_or(Column::Moment, Column::from),
        };
        let texts = trip_columns();
        Self { columns: texts.iter().map(lowered).collect(), texts, filter: Filter::EVERYTHING }
    }

    fn narrow(&mut self, condition: &Scalar) -> Result<(), Refusal> {
        let chosen = self.truth(condition)?.yes;
        self.filter = Filter::all([self.filter.clone(), chosen]);
        Ok(())
    }

    fn is_driver(&self, scalar: &Scalar) -> bool {
        matches!(scalar, Scalar::Column(at) if matches!(self.columns[*at], Column::Driver))
    }

    fn text(&self, scalar: &Scalar) -> String {
        scalar.print(&self.texts, Style::Sql)
    }

    /// The measures that go into the columns which a scalar names.
    fn measures(&self, scalar: &Scalar) -> Vec<usize> {
        let named = (0..self.columns.len()).filter(|&at| scalar.has(&|part| *part == Scalar::Column(at)));
        let leaves =
            named.flat_map(|at| if let Column::Shown(it) = &self.columns[at] { it.leaves() } else { Vec::new() });
        let sides = leaves.flat_map(|Ratio { above, below }| below.iter().chain([above]));
        Vec::from_iter(BTreeSet::from_iter(sides.flat_map(Expr::totals)))
    }

    /// Those of them of which it asks whether they are NULL.
    fn measures_if_null(&self, scalar: &Scalar) -> Vec<usize> {
        match scalar {
            Scalar::Call(Function::IsNull, _) => self.measures(scalar),
            Scalar::Call(_, arguments) => arguments.iter().flat_map(|it| self.measures_if_null(it)).collect(),
            _ => Vec::new(),
        }
    }

    fn reading(&self, scalar: &Scalar) -> Result<Reading<Shown>, Refusal> {
        Ok(Reading { of: self.shown(scalar)?, measures: self.measures(scalar) })
    }

    /// A key's value on each row, and its levels.
    fn key(&self, Named { name, scalar }: &Named) -> Result<(Expr, Key), Refusal> {
        let value = self.year_allowed(scalar).map_or_else(|| self.value(scalar).map(|it| it.above), Ok)?;
        Key::new(name.clone(), &value).map(|key| (value, key))
    }

    /// Becomes the cells of a grouping. Those of a subquery are also each one driver's, and may be by city.
    fn group(&mut self, keys: &[Named], aggregates: &[Aggregate], city: Option<&Expr>) -> Result<Grouped, Refusal> {
        let is_subquery = keys.iter().any(|key| self.is_driver(&key.scalar));
        let (mut columns, mut distinct, mut by_city) = (Vec::new(), Vec::<(Expr, Key)>::new(), false);
        let mut year = None;
        for named in keys {
            if self.is_driver(&named.scalar) {
                columns.push(Column::Driver);
                continue;
            }
            let (value, key) = self.key(named)?;
            if is_subquery && Some(&value) == city {
                by_city = true;
                columns.push(value.into());
                continue;
            }
            let at = distinct.iter().position(|(earlier, _)| *earlier == value).unwrap_or(distinct.len());
            columns.push(key.of_cells(at).into());
            year = year.or(calendar::is_year(&named.scalar).then_some(at));
            distinct.extend((at == distinct.len()).then_some((value, key)));
        }
        let grouping = Grouping::new(distinct.into_iter().map(|(_, key)| key).collect())?;
        let mut cells = Cells::new(is_subquery);
        let is_there = if is_subquery { cells.count(Filter::EVERYTHING).positive() } else { Filter::EVERYTHING };
        for aggregate in aggregates {
            columns.push(Column::Shown(cells.aggregate(self, aggregate)?));
        }
        self.columns = columns;
        Ok(Grouped { filter: replace(&mut self.filter, is_there), by_city, grouping, year, cells })
    }
}

/// A [`Operator::Group`], lowered.
struct Grouped {
    /// Of its input's rows.
    filter: Filter,
    by_city: bool,
    grouping: Grouping,
    /// Which key is the year, if any.
    year: Option<usize>,
    cells: Cells,
}

impl Grouped {
    fn into_subquery(self) -> Subquery {
        let Self { filter, by_city, grouping, cells, .. } = self;
        let sum = |(measure, _)| if let Measure::Sum(of) = measure { of } else { unreachable!("a subquery only sums") };
        Subquery { filter, by_city, grouping, sums: cells.measures.into_iter().map(sum).collect() }
    }
}

/// What comes after the outermost grouping, in terms of its measures.
#[derive(Default)]
struct Presentation {
    names: Vec<String>,
    /// Each as a description calls it.
    columns: Vec<(String, Reading<Shown>)>,
    /// The text of HAVING, and the measures that it names.
    having: (String, Vec<usize>),
    /// The measures of which a column or HAVING asks whether they are NULL. Their tests are the answer to that.
    if_null: Vec<usize>,
    order: Vec<(String, Sort)>,
    window: Option<(usize, usize)>,
}

/// Which counts a table opens.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Counts {
    Asked,
    /// Also that of the rows on which each column rests.
    Added,
}

pub(crate) fn table(schema: &Schema, tree: &Tree, counts: Counts) -> Result<Table, Refusal> {
    let (mut rows, city) = (Rows::trips(schema), column(schema, "city"));
    let (mut groups, mut shown) = (Vec::<Grouped>::new(), Presentation::default());
    for (operator, texts) in tree.printed(Style::Sql) {
        rows.texts = texts;
        match operator {
            Operator::Trips => {}
            Operator::Filter(condition) => {
                rows.narrow(condition)?;
                if groups.last().is_some_and(|last| !last.cells.is_subquery) {
                    shown.having = (rows.text(condition), rows.measures(condition));
                    shown.if_null.extend(rows.measures_if_null(condition));
                }
            }
            Operator::Group { keys, aggregates } => groups.push(rows.group(keys, aggregates, city.as_ref())?),
            Operator::Project(items) if groups.last().is_some_and(|last| last.cells.is_subquery) => {
                let column = |Named { scalar, .. }: &Named| match rows.is_driver(scalar) {
                    true => Ok(Column::Driver),
                    false => rows.value(scalar).map(|value| Column::Shown(Shown::Exact(value))),
                };
                rows.columns = items.iter().map(column).collect::<Result<_, _>>()?;
            }
            Operator::Project(items) => {
                let column =
                    |Named { name, scalar }: &Named| Ok((described(name, rows.text(scalar)), rows.reading(scalar)?));
                shown.if_null.extend(items.iter().flat_map(|item| rows.measures_if_null(&item.scalar)));
                shown.names = items.iter().map(|item| item.name.clone()).collect();
                shown.columns = items.iter().map(column).collect::<Result<_, Refusal>>()?;
            }
            Operator::Sort(order) => {
                let sort = |&Order { ref by, is_descending, nulls_first }: &Order| {
                    Ok((
                        format!("ORDER BY {}", by.name),
                        Sort { by: rows.reading(&by.scalar)?, is_descending, nulls_first },
                    ))
                };
                shown.order = order.iter().map(sort).collect::<Result<_, Refusal>>()?;
            }
            Operator::Limit { offset, limit } => shown.window = Some((*offset, *limit)),
        }
    }
    let outermost = groups.pop().expect("every query groups");
    publish(schema, groups.pop().map(Grouped::into_subquery), outermost, rows.filter, shown, counts)
}

/// An alias could mislead, so what it stands for goes with it.
fn described(name: &str, text: String) -> String {
    let is_alias = name != text && name.chars().all(|symbol| symbol.is_alphanumeric() || symbol == '_');
    if is_alias { format!("{name}, which is {text}") } else { text }
}

/// Decides what is opened, and what must first be tested.
fn publish(
    schema: &Schema,
    subquery: Option<Subquery>,
    grouped: Grouped,
    having: Filter,
    shown: Presentation,
    counts: Counts,
) -> Result<Table, Refusal> {
    let Grouped { filter, grouping, year, mut cells, .. } = grouped;
    let sizes = (counts == Counts::Added).then(|| cells.sizes(shown.columns.iter().map(|it| &it.1.measures[..])));
    let mut opening = Opening::new(cells, &shown.columns);
    sizes.iter().flat_map(|sizes| &sizes.of_columns).flatten().for_each(|&count| opening.also(count, "a figure's N"));
    let columns = shown.columns.into_iter().map(|(text, column)| column.try_map(|it| opening.column(it, &text)));
    let columns = shown.names.into_iter().zip(columns.collect::<Result<Vec<_>, _>>()?).collect();
    let having = Reading { of: opening.condition(having, &shown.having.0)?, measures: shown.having.1 };
    let order = shown
        .order
        .into_iter()
        .map(|(name, sort)| Ok(Sort { by: sort.by.try_map(|by| opening.already(by, &name))?, ..sort }));
    let order = order.collect::<Result<_, Refusal>>()?;

    let (fed, mut opened) = opening.finish(&shown.if_null)?;
    let (guard, measures, needs) = guard::guarded(fed);
    opened.resize(measures.len(), None);
    let tests = 1 + measures.iter().filter(|measure| matches!(measure, Measure::Enough(_))).count();
    Refusal::at_most(guard::MAX_TESTS, grouping.cells() * tests, "tests for enough drivers, over all cells")?;
    let aggregates = measures.iter().filter(|measure| !measure.is_a_test()).count();
    Refusal::at_most(4 * MAX_CELLS, grouping.cells() * aggregates, "aggregates over all cells")?;
    let (offset, limit) = shown.window.unwrap_or((0, usize::MAX));
    Ok(Table {
        subquery,
        filter,
        grouping,
        year,
        guard,
        small_cities: Default::default(),
        cities: schema.cities().len(),
        audit: None,
        measures,
        needs,
        opened,
        columns,
        having,
        order,
        offset,
        limit,
        sizes,
    })
}

/// The rows on which something is 1.
fn is_one(of: &Expr) -> Filter {
    of.among(Ranges::integers(1, 1))
}

impl From<Ratio> for Shown {
    fn from(value: Ratio) -> Self {
        Self::Exact(value)
    }
}
