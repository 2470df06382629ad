//! The clauses of a SELECT, before anything is made of them.

use sqlparser::ast::{Expr, GroupByExpr, LimitClause, Query, Select, SelectItem, SetExpr, TableFactor};

use super::{Call, bare, column_name, commas, constant};
use crate::Refusal;

pub(super) const MAX_COLUMNS: usize = 32;

/// A column of the SELECT list.
pub(super) struct Item<'a> {
    pub name: String,
    pub expr: &'a Expr,
}

/// A query that has no clause but those that the planner reads.
pub(super) struct Clauses<'a> {
    pub select: &'a Select,
    pub items: Vec<Item<'a>>,
    /// What it selects from, in brackets or by WITH. Without one it is `trips`.
    pub subquery: Option<&'a Query>,
    /// What it calls that.
    pub alias: Option<String>,
}

impl<'a> Clauses<'a> {
    pub fn new(query: &'a Query) -> Result<Self, Refusal> {
        let refuse = |what: &str| Refusal::Clause(what.to_owned());
        let SetExpr::Select(select) = &*query.body else { return Err(refuse("anything but one SELECT")) };
        let other_table = || refuse(&format!("FROM {}", commas(&select.from)));
        let named = query.with.as_ref().and_then(|with| with.cte_tables.first());
        let (from, subquery, alias) = match select.from.first().map(|table| &table.relation) {
            Some(TableFactor::Derived { subquery, alias, .. }) if named.is_none() => {
                (format!("({subquery})"), Some(&**subquery), alias)
            }
            Some(TableFactor::Table { name, alias, .. }) => {
                let expected = named.map_or("trips", |named| &named.alias.name.value);
                name.to_string()
                    .trim_matches('"')
                    .eq_ignore_ascii_case(expected)
                    .then_some(())
                    .ok_or_else(other_table)?;
                (name.to_string(), named.map(|named| &*named.query), alias)
            }
            _ => return Err(other_table()),
        };

        let mut understood =
            String::from_iter(named.map(|named| format!("WITH {} AS ({}) ", named.alias.name, named.query)));
        understood += &format!("SELECT {} FROM {from}", commas(&select.projection));
        understood
            .extend(alias.iter().map(|alias| format!(" {}{}", if alias.explicit { "AS " } else { "" }, alias.name)));
        understood.extend(select.selection.iter().map(|selection| format!(" WHERE {selection}")));
        match &select.group_by {
            GroupByExpr::All(_) => understood += " GROUP BY ALL",
            GroupByExpr::Expressions(keys, _) if keys.is_empty() => {}
            GroupByExpr::Expressions(keys, _) => understood += &format!(" GROUP BY {}", commas(keys)),
        }
        understood.extend(select.having.iter().map(|having| format!(" HAVING {having}")));
        understood.extend(query.order_by.iter().map(|order_by| format!(" {order_by}")));
        understood.extend(query.limit_clause.iter().map(ToString::to_string));
        let whole = query.to_string();
        if whole != understood {
            let mut words = understood.split(' ');
            let extra = whole.split(' ').skip_while(|&word| words.next() == Some(word));
            return Err(refuse(&format!("`{} ...`", extra.take(2).collect::<Vec<_>>().join(" "))));
        }
        Refusal::at_most(MAX_COLUMNS, select.projection.len(), "columns")?;
        let alias = alias.as_ref().or(named.map(|named| &named.alias)).map(|alias| alias.name.value.to_lowercase());
        Ok(Self { select, items: select.projection.iter().map(item).collect::<Result<_, _>>()?, subquery, alias })
    }
}

fn item(item: &SelectItem) -> Result<Item<'_>, Refusal> {
    match item {
        // The parser takes this for a name, and DuckDB for IS NULL.
        SelectItem::ExprWithAlias { alias, .. } if alias.to_string().eq_ignore_ascii_case("isnull") => {
            Err(Refusal::Expression(alias.to_string()))
        }
        SelectItem::ExprWithAlias { expr, alias } => Ok(Item { name: alias.value.clone(), expr }),
        SelectItem::UnnamedExpr(expr) => {
            let name = match Call::new(expr) {
                _ if let Some((_, name)) = column_name(expr) => name,
                Some(call) if call.is_distinct || call.filter.is_some() => expr.to_string(),
                Some(call) if call.arguments == [None] => format!("{}_star()", call.name),
                Some(call) => format!("{}({})", call.name, commas(call.arguments.iter().flatten())),
                _ => expr.to_string(),
            };
            Ok(Item { name, expr })
        }
        _ => Err(Refusal::SinglesOut(format!("SELECT {item}"))),
    }
}

/// What an alias or a position stands for. Any other expression stands for itself.
pub(super) fn resolve<'a>(expr: &'a Expr, items: &[Item<'a>]) -> Result<&'a Expr, Refusal> {
    match bare(expr) {
        Expr::Identifier(name) => {
            let mut named = items.iter().filter(|item| item.name.eq_ignore_ascii_case(&name.value));
            let first = named.next().map_or(expr, |item| item.expr);
            let is_ambiguous = named.any(|item| item.expr != first);
            if is_ambiguous { Err(constant::expected(expr, "the name of just one selected column")) } else { Ok(first) }
        }
        Expr::Value(_) => {
            let item = constant::count(expr)?.checked_sub(1).and_then(|position| items.get(position));
            item.map(|item| item.expr).ok_or_else(|| constant::expected(expr, "the position of a selected column"))
        }
        _ => Ok(expr),
    }
}

/// OFFSET and LIMIT.
pub(super) fn window(query: &Query) -> Result<(usize, usize), Refusal> {
    match &query.limit_clause {
        None => Ok((0, usize::MAX)),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => Ok((
            offset.as_ref().map_or(Ok(0), |offset| constant::count(&offset.value))?,
            limit.as_ref().map_or(Ok(usize::MAX), constant::count)?,
        )),
        Some(clause) => Err(Refusal::Clause(clause.to_string().trim().to_owned())),
    }
}
