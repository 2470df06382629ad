//! Binding: from the parser's syntax to a [tree](crate::tree). It resolves names, aliases and positions, and moves the
//! aggregates into the operator that computes them. It refuses only what a tree cannot say.

mod call;
mod clauses;
mod constant;
mod saved_at;
mod scalar;

use sqlparser::ast::{self, GroupByExpr, OrderByKind, OrderBySort, Query};

pub(crate) use self::call::Call;
use self::clauses::{Clauses, MAX_COLUMNS};
pub(crate) use self::scalar::Scope;
use crate::budget::spend;
use crate::sql::check_name;
use crate::tree::{Aggregate, Function, Named, Operator, Order, Scalar, Tree, trip_columns};
use crate::{Refusal, Schema};

pub(crate) fn query(schema: &Schema, query: &Query) -> Result<Tree, Refusal> {
    Ok(select(schema, query)?.0)
}

/// The trips that meet a condition, as a regression reads them.
pub(crate) fn selection(schema: &Schema, condition: Option<&ast::Expr>) -> Result<Tree, Refusal> {
    filtered(Tree::TRIPS, Scope::new(schema, &trip_columns()), condition)
}

fn filtered(tree: Tree, rows: Scope, condition: Option<&ast::Expr>) -> Result<Tree, Refusal> {
    let Some(condition) = condition else { return Ok(tree) };
    let bounds = if tree.input.is_none() { saved_at::split(rows, condition)? } else { None };
    let (days, others) = bounds.unwrap_or((tree.days, vec![condition]));
    let tree = Tree { days, ..tree };
    Ok(match others[..] {
        [] => tree,
        [only] => tree.then(Operator::Filter(rows.scalar(only)?)),
        _ => tree.then(Operator::Filter(rows.applied(Function::And, others)?)),
    })
}

/// A SELECT's tree, and the names of its columns.
fn select(schema: &Schema, query: &Query) -> Result<(Tree, Vec<String>), Refusal> {
    let clauses = Clauses::new(query)?;
    let (input, columns) = match clauses.subquery {
        Some(inner) => select(schema, inner)?,
        None => (Tree::TRIPS, trip_columns()),
    };
    let rows = Scope { table: clauses.alias.as_deref().unwrap_or("trips"), ..Scope::new(schema, &columns) };
    let cells = Scope { aliases: &clauses.items, ..rows };
    let mut tree = filtered(input, rows, clauses.selection)?;

    // A column may use the names of those before it.
    let item = |(at, it): (usize, &clauses::Item)| {
        Ok(Named { name: it.name.clone(), scalar: Scope { aliases: &clauses.items[..at], ..rows }.scalar(it.expr)? })
    };
    let items = clauses.items.iter().enumerate().map(item);
    let items = items.collect::<Result<Vec<_>, Refusal>>()?;
    let mut group = Group { keys: keys(rows, clauses.group_by, &items)?, aggregates: Vec::new(), columns: &columns };
    let selected = items.iter().map(|item| group.lift_named(item.clone())).collect::<Result<Vec<_>, _>>()?;
    let having = clauses.having.map(|it| group.lift(Scope { is_having: true, ..cells }.scalar(it)?)).transpose()?;
    let order = order(cells, query, &items)?;
    let is_new = |by: &Named| by.scalar.reads_a_column() && items.iter().all(|item| item.scalar != by.scalar);
    if let (GroupByExpr::All(_), Some(new)) = (clauses.group_by, order.iter().find(|it| is_new(&it.by))) {
        return Err(Refusal::Clause(format!("GROUP BY ALL with ORDER BY {}, which is not selected,", new.by.name)));
    }
    let order = order.into_iter().map(|it| Ok(Order { by: group.lift_named(it.by)?, ..it }));
    let order = order.collect::<Result<Vec<_>, Refusal>>()?;

    let operators = [
        Some(Operator::Group { keys: group.keys, aggregates: group.aggregates }),
        having.map(Operator::Filter),
        (!order.is_empty()).then_some(Operator::Sort(order)),
        Some(Operator::Project(selected)),
        clauses::window(query)?.map(|(offset, limit)| Operator::Limit { offset, limit }),
    ];
    for operator in operators.into_iter().flatten() {
        tree = tree.then(operator);
    }
    Ok((tree, items.into_iter().map(|item| item.name).collect()))
}

/// Each key once.
fn keys(rows: Scope, group_by: &GroupByExpr, items: &[Named]) -> Result<Vec<Named>, Refusal> {
    let listed = match group_by {
        GroupByExpr::All(_) => {
            let has_aggregate = |item: &Named| item.scalar.has(&|part| matches!(part, Scalar::Aggregate(_)));
            if let Some(mixed) = items.iter().find(|item| item.scalar.reads_a_column() && has_aggregate(item)) {
                return Err(Refusal::Clause(format!(
                    "GROUP BY ALL with {}, which has both a key and an aggregate,",
                    mixed.name
                )));
            }
            items.iter().filter(|item| item.scalar.reads_a_column()).cloned().collect()
        }
        // Here a column hides an alias of its name. In ORDER BY it is the other way round.
        GroupByExpr::Expressions(exprs, _) => {
            let key = |expr| if rows.is_column(expr) { named(rows, expr) } else { resolve(rows, expr, items) };
            exprs.iter().map(key).collect::<Result<Vec<_>, _>>()?
        }
    };
    let mut keys = Vec::<Named>::new();
    for key in listed {
        keys.extend(keys.iter().all(|earlier| earlier.scalar != key.scalar).then_some(key));
        Refusal::at_most(MAX_COLUMNS, keys.len(), "or more keys")?;
    }
    Ok(keys)
}

fn order(cells: Scope, query: &Query, items: &[Named]) -> Result<Vec<Order>, Refusal> {
    let Some(order_by) = &query.order_by else { return Ok(Vec::new()) };
    let unsupported = || Refusal::Clause(order_by.to_string());
    let sort = |by, options: &ast::OrderByOptions| match options.sort {
        Some(OrderBySort::Using(_)) => Err(unsupported()),
        ref sort => Ok(Order {
            by,
            is_descending: *sort == Some(OrderBySort::Desc),
            nulls_first: options.nulls_first == Some(true),
        }),
    };
    match &order_by.kind {
        _ if order_by.interpolate.is_some() => Err(unsupported()),
        OrderByKind::All(options) => items.iter().map(|item| sort(item.clone(), options)).collect(),
        OrderByKind::Expressions(exprs) if exprs.iter().any(|it| it.with_fill.is_some()) => Err(unsupported()),
        OrderByKind::Expressions(exprs) => {
            Refusal::at_most(MAX_COLUMNS, exprs.len(), "columns to sort by")?;
            exprs.iter().map(|it| sort(resolve(cells, &it.expr, items)?, &it.options)).collect()
        }
    }
}

/// What an alias or a position stands for. Any other expression stands for itself.
fn resolve(scope: Scope, expr: &ast::Expr, items: &[Named]) -> Result<Named, Refusal> {
    match bare(expr) {
        ast::Expr::Identifier(name) => {
            check_name(name)?;
            let mut called = items.iter().filter(|item| item.name.eq_ignore_ascii_case(&name.value));
            match called.next() {
                None => named(scope, expr),
                Some(first) if called.all(|item| item.scalar == first.scalar) => Ok(first.clone()),
                Some(_) => Err(constant::expected(expr, "the name of just one selected column")),
            }
        }
        _ if is_a_position(expr) => {
            let item = constant::count(expr)?.checked_sub(1).and_then(|position| items.get(position));
            item.cloned().ok_or_else(|| constant::expected(expr, "the position of a selected column"))
        }
        _ => named(scope, expr),
    }
}

/// DuckDB folds minus signs into a constant before it looks for one.
fn is_a_position(expr: &ast::Expr) -> bool {
    match bare(expr) {
        ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => is_a_position(expr),
        other => matches!(other, ast::Expr::Value(_)),
    }
}

fn named(scope: Scope, expr: &ast::Expr) -> Result<Named, Refusal> {
    Ok(Named { scalar: scope.scalar(expr)?, name: expr.to_string() })
}

/// The operator that groups, while its aggregates are being collected.
struct Group<'a> {
    keys: Vec<Named>,
    aggregates: Vec<Aggregate>,
    /// The names of its input's.
    columns: &'a [String],
}

impl Group<'_> {
    /// Turns a scalar about rows and their aggregates into one about cells.
    fn lift(&mut self, scalar: Scalar) -> Result<Scalar, Refusal> {
        spend(self.keys.len());
        if let Some(key) = self.keys.iter().position(|key| key.scalar == scalar).filter(|_| scalar.reads_a_column()) {
            return Ok(Scalar::Column(key));
        }
        match scalar {
            Scalar::Constant(_) => Ok(scalar),
            Scalar::Column(at) => Err(Refusal::SinglesOut(self.columns[at].clone())),
            Scalar::Call(function, arguments) => {
                Ok(Scalar::Call(function, arguments.into_iter().map(|it| self.lift(it)).collect::<Result<_, _>>()?))
            }
            Scalar::Aggregate(aggregate) => {
                spend(8 * self.aggregates.len());
                let at = self.aggregates.iter().position(|earlier| *earlier == *aggregate).unwrap_or_else(|| {
                    self.aggregates.push(*aggregate);
                    self.aggregates.len() - 1
                });
                Ok(Scalar::Column(self.keys.len() + at))
            }
        }
    }

    fn lift_named(&mut self, Named { name, scalar }: Named) -> Result<Named, Refusal> {
        Ok(Named { name, scalar: self.lift(scalar)? })
    }
}

/// An expression without the brackets around it.
fn bare(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// After a dot any word is a name.
fn check_first_name(expr: &ast::Expr) -> Result<(), Refusal> {
    match bare(expr) {
        ast::Expr::Identifier(name) => check_name(name),
        ast::Expr::CompoundIdentifier(names) => check_name(&names[0]),
        _ => Ok(()),
    }
}

/// The table and the column that an expression names, in lower case.
fn column_name(expr: &ast::Expr) -> Option<(Option<String>, String)> {
    match bare(expr) {
        ast::Expr::Identifier(name) => Some((None, name.value.to_lowercase())),
        ast::Expr::CompoundIdentifier(names) if names.len() == 2 => {
            Some((Some(names[0].value.to_lowercase()), names[1].value.to_lowercase()))
        }
        _ => None,
    }
}
