//! A subquery grouped by driver. None of it is published: its cells are the rows of the query around it.

use sqlparser::ast::Query;

use super::Scope;
use super::cells::Cells;
use super::clauses::Clauses;
use super::grouping::{keys, listed};
use super::scope::From;
use crate::guard::{Marks, telling};
use crate::key::column;
use crate::ratio::Ratio;
use crate::{Expr, Filter, Grouping, Measure, Refusal, Schema, Subquery};

/// A subquery, and what the query around it needs to know.
pub(super) struct Inner {
    pub subquery: Subquery,
    /// `None` is the driver.
    pub columns: Vec<(String, Option<Ratio>)>,
    /// The cells that are rows: they have a trip, and meet the HAVING.
    pub filter: Filter,
    /// The totals of the weights that its aggregates mark out. The guards of the query around it must test them.
    pub marked: Vec<Expr>,
    /// Its keys that read what it sums.
    pub telling: Vec<usize>,
}

pub(super) fn plan(schema: &Schema, query: &Query) -> Result<Inner, Refusal> {
    let refuse = |what: &str| Err(Refusal::Clause(what.to_owned()));
    let Clauses { select, items, subquery, alias } = Clauses::new(query)?;
    if subquery.is_some() {
        return refuse("a subquery of a subquery");
    } else if query.order_by.is_some() || query.limit_clause.is_some() {
        return refuse("ORDER BY or LIMIT in a subquery");
    } else if (1..items.len()).any(|at| items[..at].iter().any(|it| it.name.eq_ignore_ascii_case(&items[at].name))) {
        return refuse("a subquery with two columns of one name");
    }
    let mut scope = Scope { from: From { alias, ..From::default() }, ..Scope::of_trips(schema) };
    let filter = scope.filter(select.selection.as_ref())?;
    let (drivers, others): (Vec<_>, _) =
        listed(&scope, &select.group_by, &items)?.into_iter().partition(|it| scope.is_driver(it));
    if drivers.is_empty() {
        return refuse("a subquery that is not grouped by driver_id");
    }

    let city = column(schema, "city").map(Ratio::from);
    let (cities, others): (Vec<_>, Vec<_>) =
        keys(others, &mut scope)?.into_iter().partition(|key| Some(&key.0) == city.as_ref());
    let of_cells = others.iter().enumerate().map(|(at, (value, key))| (value.clone(), key.of_cells(at)));
    let keys = of_cells.chain(cities.iter().map(|(city, _)| (city.clone(), city.above.clone()))).collect();
    let values = Vec::from_iter(others.iter().map(|(value, _)| value.above.clone()));
    let grouping = Grouping::new(others.into_iter().map(|(_, key)| key).collect())?;
    let mut cells = Cells { keys, items: &items, measures: Vec::new(), marks: Marks::default(), is_subquery: true };
    let has_trips = cells.total(Measure::Sum(Expr::ONE)).positive();

    scope.cells = Some(cells);
    let mut columns = Vec::new();
    for item in &items {
        columns
            .push((item.name.clone(), if scope.is_driver(item.expr) { None } else { Some(scope.value(item.expr)?) }));
    }
    let having = scope.having(select.having.as_ref(), &items)?;
    let mut cells = scope.cells.expect("it was just set");
    let weights = cells.marks.weights(&cells.selection(&filter, &[]))?;
    let marked = weights.into_iter().map(|weight| cells.total(Measure::Sum(weight))).collect();
    let sums: Vec<_> =
        cells.measures.into_iter().filter_map(|it| if let Measure::Sum(of) = it { Some(of) } else { None }).collect();
    let telling = telling(&values, &sums);
    let subquery = Subquery { filter, by_city: !cities.is_empty(), grouping, sums };
    Ok(Inner { subquery, columns, filter: Filter::all([has_trips, having]), marked, telling })
}
