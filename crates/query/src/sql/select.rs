//! The clauses of a SELECT.

use sqlparser::ast::{Expr, GroupByExpr, LimitClause, OrderByKind, OrderBySort, Query, Select, SelectItem, SetExpr};

use super::operand::require_index;
use super::{Call, Operand, commas, condition, constant, key};
use crate::key::MAX_CELLS;
use crate::table::Source;
use crate::{Filter, Grouping, Key, Measure, Quantile, Refusal, Schema, Table};

const MAX_COLUMNS: usize = 32;
const MAX_DENOMINATOR: i128 = 1_000_000;

/// A column of the SELECT list.
struct Item<'a> {
    name: String,
    expr: &'a Expr,
}

pub(super) fn plan(schema: &Schema, query: &Query) -> Result<Table, Refusal> {
    let select = plain_select(query)?;
    Refusal::at_most(MAX_COLUMNS, select.projection.len(), "columns")?;
    let items: Vec<_> = select.projection.iter().map(item).collect::<Result<_, _>>()?;
    let mut sources = Sources { schema, keys: keys(&select.group_by, &items)?, measures: Vec::new() };
    let columns = items.iter().map(|item| Ok((item.name.clone(), sources.of(item.expr)?)));
    let columns: Vec<_> = columns.collect::<Result<_, Refusal>>()?;
    let order = order(query, &items, &mut sources)?;
    let (offset, limit) = window(query)?;

    let Sources { keys, measures, .. } = sources;
    let grouping = Grouping::new(schema, &keys)?;
    Refusal::at_most(4 * MAX_CELLS, grouping.cells() * measures.len(), "aggregates over all cells")?;
    let filter = select.selection.as_ref().map_or(Ok(Filter::EVERYTHING), |expr| condition(schema, expr))?;
    Ok(Table { filter, grouping, measures, columns, order, offset, limit })
}

/// The SELECT, if the query has no clause but those that this file reads.
fn plain_select(query: &Query) -> Result<&Select, Refusal> {
    let refuse = |what: &str| Err(Refusal::Clause(what.to_owned()));
    let SetExpr::Select(select) = &*query.body else { return refuse("anything but one SELECT") };
    let from = commas(&select.from);
    if !from.trim_matches('"').eq_ignore_ascii_case("trips") {
        return refuse(&format!("FROM {from}"));
    }
    if select.having.is_some() {
        return refuse("HAVING");
    }
    let mut understood = format!("SELECT {} FROM {from}", commas(&select.projection));
    understood.extend(select.selection.iter().map(|selection| format!(" WHERE {selection}")));
    match &select.group_by {
        GroupByExpr::All(_) => understood += " GROUP BY ALL",
        GroupByExpr::Expressions(keys, _) if keys.is_empty() => {}
        GroupByExpr::Expressions(keys, _) => understood += &format!(" GROUP BY {}", commas(keys)),
    }
    understood.extend(query.order_by.iter().map(|order_by| format!(" {order_by}")));
    understood.extend(query.limit_clause.iter().map(ToString::to_string));
    let whole = query.to_string();
    if whole != understood {
        let mut words = understood.split(' ');
        let extra = whole.split(' ').skip_while(|&word| words.next() == Some(word));
        return refuse(&format!("`{} ...`", extra.take(2).collect::<Vec<_>>().join(" ")));
    }
    Ok(select)
}

fn item(item: &SelectItem) -> Result<Item<'_>, Refusal> {
    match item {
        SelectItem::ExprWithAlias { expr, alias } => Ok(Item { name: alias.value.clone(), expr }),
        SelectItem::UnnamedExpr(expr) => {
            let name = match (expr, Call::new(expr)) {
                (Expr::Identifier(name), _) => name.value.to_lowercase(),
                (_, Some(call)) if call.arguments == [None] => format!("{}_star()", call.name),
                (_, Some(call)) => format!("{}({})", call.name, commas(call.arguments.iter().flatten())),
                _ => expr.to_string(),
            };
            Ok(Item { name, expr })
        }
        _ => Err(Refusal::SinglesOut(format!("SELECT {item}"))),
    }
}

/// What an alias or a position stands for. Any other expression stands for itself.
fn resolve<'a>(expr: &'a Expr, items: &[Item<'a>]) -> Result<&'a Expr, Refusal> {
    match expr {
        Expr::Identifier(name) => {
            Ok(items.iter().rfind(|item| item.name.eq_ignore_ascii_case(&name.value)).map_or(expr, |item| item.expr))
        }
        Expr::Value(_) => {
            let item = constant::count(expr)?.checked_sub(1).and_then(|position| items.get(position));
            item.map(|item| item.expr).ok_or_else(|| constant::expected(expr, "the position of a selected column"))
        }
        _ => Ok(expr),
    }
}

fn keys(group_by: &GroupByExpr, items: &[Item]) -> Result<Vec<Key>, Refusal> {
    let listed: Vec<_> = match group_by {
        GroupByExpr::All(_) => items.iter().filter_map(|item| key(item.expr).ok()).collect(),
        GroupByExpr::Expressions(exprs, _) => {
            // Here a column hides an alias of its name. In ORDER BY it is the other way round.
            let is_column = |expr| matches!(Operand::new(expr), Ok(Some(_)));
            let keys = exprs.iter().map(|expr| key(if is_column(expr) { expr } else { resolve(expr, items)? }));
            keys.collect::<Result<_, _>>()?
        }
    };
    Ok(listed.iter().enumerate().filter(|&(i, key)| !listed[..i].contains(key)).map(|(_, &key)| key).collect())
}

fn order(query: &Query, items: &[Item], sources: &mut Sources) -> Result<Vec<(Source, bool)>, Refusal> {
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
    let selected = sources.measures.len();
    let order = sorts.into_iter().map(|(expr, options)| match options.sort {
        Some(OrderBySort::Using(_)) => Err(unsupported()),
        ref sort => Ok((sources.of(expr)?, *sort == Some(OrderBySort::Desc))),
    });
    let order = order.collect::<Result<_, _>>()?;
    // Sorting is done in the clear, so it must not open more than was selected.
    if sources.measures.len() > selected { Err(unsupported()) } else { Ok(order) }
}

/// OFFSET and LIMIT.
fn window(query: &Query) -> Result<(usize, usize), Refusal> {
    match &query.limit_clause {
        None => Ok((0, usize::MAX)),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => Ok((
            offset.as_ref().map_or(Ok(0), |offset| constant::count(&offset.value))?,
            limit.as_ref().map_or(Ok(usize::MAX), constant::count)?,
        )),
        Some(clause) => Err(Refusal::Clause(clause.to_string().trim().to_owned())),
    }
}

/// Finds where columns come from, and collects the measures that they need.
struct Sources<'a> {
    schema: &'a Schema,
    keys: Vec<Key>,
    measures: Vec<Measure>,
}

impl Sources<'_> {
    fn of(&mut self, expr: &Expr) -> Result<Source, Refusal> {
        let Some(operand) = Operand::new(expr)? else { return self.aggregate(expr) };
        let key = self.keys.iter().position(|&key| operand == Operand::Key(key));
        key.map(Source::Key).ok_or_else(|| Refusal::SinglesOut(expr.to_string()))
    }

    fn aggregate(&mut self, expr: &Expr) -> Result<Source, Refusal> {
        let unsupported = || Refusal::Aggregate(expr.to_string());
        let operand = |argument| Operand::new(argument)?.ok_or_else(unsupported);
        let number =
            |argument| if let Operand::Number(number) = operand(argument)? { Ok(number) } else { Err(unsupported()) };
        let quantile = |argument, (numerator, denominator): (i128, i128)| {
            let attribute = number(argument)?;
            require_index(self.schema, attribute)?;
            if numerator == 0 || numerator == denominator {
                return Err(Refusal::Extreme(expr.to_string()));
            }
            if !(0..denominator).contains(&numerator) || denominator > MAX_DENOMINATOR {
                return Err(constant::expected(expr, "a fraction between 0 and 1, of at most six decimals"));
            }
            Ok(Measure::Quantile(Quantile { attribute, numerator: numerator as u64, denominator: denominator as u64 }))
        };
        let call = Call::new(expr).ok_or_else(unsupported)?;
        let measure = match (call.name.as_str(), &call.arguments[..]) {
            ("count", [] | [None]) => Measure::Count(None),
            ("count", [Some(x)]) if constant::decimal(x).is_ok() => Measure::Count(None),
            ("count", [Some(x)]) => Measure::Count(operand(x)?.nullable()),
            ("sum", [Some(x)]) => Measure::Sum(number(x)?),
            ("avg" | "mean", [Some(x)]) => {
                let (sum, count) = (Measure::Sum(number(x)?), Measure::Count(operand(x)?.nullable()));
                return Ok(Source::Average { sum: self.measure(sum), count: self.measure(count) });
            }
            ("median", [Some(x)]) => quantile(x, (5, 10))?,
            ("quantile_disc" | "quantile", [Some(x), Some(fraction)]) => quantile(x, constant::decimal(fraction)?)?,
            ("min" | "max", _) => return Err(Refusal::Extreme(expr.to_string())),
            _ => return Err(unsupported()),
        };
        Ok(Source::Measure(self.measure(measure)))
    }

    fn measure(&mut self, measure: Measure) -> usize {
        self.measures.iter().position(|&earlier| earlier == measure).unwrap_or_else(|| {
            self.measures.push(measure);
            self.measures.len() - 1
        })
    }
}
