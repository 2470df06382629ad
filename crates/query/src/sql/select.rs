//! A query's plan.

use sqlparser::ast::{OrderByKind, OrderBySort, Query};

use super::cells::Cells;
use super::clauses::{Clauses, Item, MAX_COLUMNS, resolve, window};
use super::grouping::{keys, listed};
use super::opening::Opening;
use super::scope::From;
use super::{Scope, subquery};
use crate::guard::Marks;
use crate::key::MAX_CELLS;
use crate::table::Sort;
use crate::{Expr, Filter, Grouping, Refusal, Schema, Table};

/// Each takes the home some 200 products, in one attempt.
const MAX_TESTS: usize = 16_384;

pub(super) fn plan(schema: &Schema, query: &Query) -> Result<Table, Refusal> {
    let Clauses { select, items, subquery, alias } = Clauses::new(query)?;
    let (subquery, columns, is_there, marked, telling) =
        match subquery.map(|inner| subquery::plan(schema, inner)).transpose()? {
            Some(inner) => (Some(inner.subquery), Some(inner.columns), inner.filter, inner.marked, inner.telling),
            None => (None, None, Filter::EVERYTHING, Vec::new(), Vec::new()),
        };
    let mut scope = Scope { from: From { alias, columns, ..From::default() }, ..Scope::of_trips(schema) };
    let filter = Filter::all([is_there, scope.filter(select.selection.as_ref())?]);
    let keys = keys(listed(&scope, &select.group_by, &items)?, &mut scope)?;
    let of_cells = keys.iter().enumerate().map(|(at, (value, key))| (value.clone(), key.of_cells(at))).collect();
    let grouping = Grouping::new(keys.into_iter().map(|(_, key)| key).collect())?;

    scope.cells = Some(Cells {
        keys: of_cells,
        items: &items,
        measures: Vec::new(),
        marks: Marks::default(),
        is_subquery: false,
    });
    let columns = items.iter().map(|item| Ok((item.name.clone(), scope.value(item.expr)?)));
    let columns: Vec<_> = columns.collect::<Result<_, Refusal>>()?;
    let having = scope.having(select.having.as_ref(), &items)?;
    let order = order(query, &items, &mut scope)?;
    let (offset, limit) = window(query)?;

    let cells = scope.cells.expect("it was just set");
    if cells.measures.is_empty() && cells.keys.iter().all(|(key, _)| matches!(key.above, Expr::Constant(_))) {
        return Err(Refusal::SinglesOut("a SELECT with no aggregate".to_owned()));
    }
    let guards = cells.marks.guards(&cells.selection(&filter, &telling), &marked)?;
    Refusal::at_most(MAX_TESTS, grouping.cells() * guards.len(), "tests for enough drivers, over all cells")?;
    let mut opening = Opening::new(cells, &columns);
    let columns = columns.into_iter().map(|(name, column)| Ok((name.clone(), opening.column(column, &name)?)));
    let columns = columns.collect::<Result<_, Refusal>>()?;
    let having = opening.condition(having, select.having.as_ref())?;
    let order = order.into_iter().map(|(sort, name)| Ok(Sort { by: opening.already(sort.by, &name)?, ..sort }));
    let order = order.collect::<Result<_, Refusal>>()?;
    let (measures, opened) = opening.finish();
    Refusal::at_most(4 * MAX_CELLS, grouping.cells() * measures.len(), "aggregates over all cells")?;
    Ok(Table { subquery, filter, grouping, measures, opened, guards, columns, having, order, offset, limit })
}

/// Each column of ORDER BY, with its text.
fn order(query: &Query, items: &[Item], cells: &mut Scope) -> Result<Vec<(Sort, String)>, Refusal> {
    let Some(order_by) = &query.order_by else { return Ok(Vec::new()) };
    let unsupported = || Refusal::Clause(order_by.to_string());
    let sorts: Vec<_> = match &order_by.kind {
        OrderByKind::All(options) => items.iter().map(|item| (item.expr, options)).collect(),
        OrderByKind::Expressions(exprs) => {
            let plain = order_by.interpolate.is_none() && exprs.iter().all(|sort| sort.with_fill.is_none());
            let sorts = exprs.iter().map(|sort| Ok((resolve(&sort.expr, items)?, &sort.options)));
            plain.then_some(sorts).ok_or_else(unsupported)?.collect::<Result<_, Refusal>>()?
        }
    };
    Refusal::at_most(MAX_COLUMNS, sorts.len(), "columns to sort by")?;
    let order = sorts.into_iter().map(|(expr, options)| match options.sort {
        Some(OrderBySort::Using(_)) => Err(unsupported()),
        ref sort => {
            let (is_descending, nulls_first) = (*sort == Some(OrderBySort::Desc), options.nulls_first == Some(true));
            Ok((Sort { by: cells.value(expr)?, is_descending, nulls_first }, format!("ORDER BY {expr}")))
        }
    });
    order.collect()
}
