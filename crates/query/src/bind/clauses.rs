//! The clauses of a SELECT, before anything is made of them.
//!
//! The parser knows the clauses of many dialects, and gains more with each release. So its types are taken apart here with
//! every field named: a new one stops the build, and cannot be silently ignored.

use sqlparser::ast::{
    Cte, Expr, GroupByExpr, LimitClause, Query, Select, SelectFlavor, SelectItem, SetExpr, TableAlias, TableFactor,
    TableWithJoins, With,
};

use super::{Call, column_name, constant};
use crate::Refusal;
use crate::sql::check_name;

pub(super) const MAX_COLUMNS: usize = 32;

/// A column of the SELECT list.
pub(super) struct Item<'a> {
    pub name: String,
    pub expr: &'a Expr,
}

/// A query that has no clause but these, ORDER BY and LIMIT.
pub(super) struct Clauses<'a> {
    pub items: Vec<Item<'a>>,
    /// What it selects from, in brackets or by WITH. Without one it is `trips`.
    pub subquery: Option<&'a Query>,
    /// What it calls that.
    pub alias: Option<String>,
    pub selection: Option<&'a Expr>,
    pub group_by: &'a GroupByExpr,
    pub having: Option<&'a Expr>,
}

/// Refuses the first of some clauses that is there.
fn none_of<const N: usize>(clauses: [(bool, &str); N]) -> Result<(), Refusal> {
    clauses
        .into_iter()
        .find(|(is_there, _)| *is_there)
        .map_or(Ok(()), |(_, name)| Err(Refusal::Clause(name.to_owned())))
}

impl<'a> Clauses<'a> {
    pub fn new(query: &'a Query) -> Result<Self, Refusal> {
        let (with, select) = one_select(query)?;
        let Select {
            projection,
            from,
            selection,
            group_by: group_by @ (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)),
            having,
            select_token: _,
            top_before_distinct: _,
            window_before_qualify: _,
            optimizer_hints,
            distinct,
            select_modifiers,
            top,
            exclude,
            into,
            lateral_views,
            prewhere,
            connect_by,
            cluster_by,
            distribute_by,
            sort_by,
            named_window,
            qualify,
            value_table_mode,
            flavor,
        } = select;
        none_of([
            (distinct.is_some(), "SELECT DISTINCT"),
            (qualify.is_some() || !named_window.is_empty(), "a window"),
            (*flavor != SelectFlavor::Standard, "FROM before SELECT"),
            (!modifiers.is_empty(), "a modifier of GROUP BY"),
            (top.is_some() || exclude.is_some() || select_modifiers.is_some(), "a modifier of SELECT"),
            (value_table_mode.is_some() || !optimizer_hints.is_empty(), "a modifier of SELECT"),
            (into.is_some(), "INTO"),
            (!lateral_views.is_empty(), "LATERAL VIEW"),
            (prewhere.is_some(), "PREWHERE"),
            (!connect_by.is_empty(), "CONNECT BY"),
            (cluster_by.len() + distribute_by.len() + sort_by.len() > 0, "CLUSTER, DISTRIBUTE or SORT BY"),
        ])?;
        Refusal::at_most(MAX_COLUMNS, projection.len(), "columns")?;
        let (subquery, alias) = source(from, with.map(only_named).transpose()?)?;
        let items = projection.iter().map(item).collect::<Result<_, _>>()?;
        Ok(Self { items, subquery, alias, selection: selection.as_ref(), group_by, having: having.as_ref() })
    }
}

fn one_select(query: &Query) -> Result<(Option<&With>, &Select), Refusal> {
    let Query {
        with,
        body,
        order_by: _,
        limit_clause: _,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    none_of([
        (fetch.is_some(), "FETCH"),
        (!locks.is_empty() || for_clause.is_some(), "FOR"),
        (settings.is_some() || format_clause.is_some(), "SETTINGS or FORMAT"),
        (!pipe_operators.is_empty(), "a pipe"),
    ])?;
    let SetExpr::Select(select) = &**body else { return Err(Refusal::Clause("anything but one SELECT".to_owned())) };
    Ok((with.as_ref(), select))
}

/// The one table that a WITH defines, and its name.
fn only_named(With { with_token: _, recursive, cte_tables }: &With) -> Result<(&Query, String), Refusal> {
    let ([Cte { alias, query, from: None, materialized: None, closing_paren_token: _ }], false) =
        (&cte_tables[..], recursive)
    else {
        return Err(Refusal::Clause("a WITH of anything but one plain subquery".to_owned()));
    };
    Ok((query, name(alias)?))
}

fn name(TableAlias { explicit: _, name, columns, at }: &TableAlias) -> Result<String, Refusal> {
    check_name(name)?;
    none_of([(!columns.is_empty() || at.is_some(), "renaming a table's columns")]).map(|()| name.value.to_lowercase())
}

/// The subquery that FROM reads, if any, and what it calls its table.
fn source<'a>(
    from: &'a [TableWithJoins],
    named: Option<(&'a Query, String)>,
) -> Result<(Option<&'a Query>, Option<String>), Refusal> {
    let [TableWithJoins { relation, joins }] = from else {
        return Err(Refusal::Clause(if from.is_empty() { "a SELECT without FROM" } else { "a join" }.to_owned()));
    };
    none_of([(!joins.is_empty(), "a join")])?;
    let (subquery, known) = named.unzip();
    let is_known = |table: String| table.trim_matches('"').eq_ignore_ascii_case(known.as_deref().unwrap_or("trips"));
    let (subquery, alias) = match relation {
        TableFactor::Derived { lateral: false, subquery, alias, sample: None } if known.is_none() => {
            (Some(&**subquery), alias)
        }
        TableFactor::Table {
            name,
            alias,
            with_hints,
            partitions,
            index_directives,
            args: None,
            version: None,
            with_ordinality: false,
            json_path: None,
            sample: None,
            inheritance: None,
        } if with_hints.len() + partitions.len() + index_directives.len() == 0 && is_known(name.to_string()) => {
            (subquery, alias)
        }
        _ => return Err(Refusal::Clause(format!("FROM {relation}"))),
    };
    Ok((subquery, alias.as_ref().map(name).transpose()?.or(known)))
}

fn item(item: &SelectItem) -> Result<Item<'_>, Refusal> {
    match item {
        // The parser takes this for a name, and DuckDB for IS NULL.
        SelectItem::ExprWithAlias { alias, .. } if alias.to_string().eq_ignore_ascii_case("isnull") => {
            Err(Refusal::expression(alias, "write IS NULL"))
        }
        SelectItem::ExprWithAlias { expr, alias } => Ok(Item { name: alias.value.clone(), expr }),
        SelectItem::UnnamedExpr(expr) => {
            let name = match Call::new(expr) {
                _ if let Some((_, name)) = column_name(expr) => name,
                Some(call) if call.is_distinct || call.filter.is_some() => expr.to_string(),
                Some(call) if call.is_of_star => format!("{}_star()", call.name),
                Some(call) => {
                    let arguments = Vec::from_iter(call.arguments.iter().map(ToString::to_string));
                    format!("{}({})", call.name, arguments.join(", "))
                }
                _ => expr.to_string(),
            };
            Ok(Item { name, expr })
        }
        _ => Err(Refusal::SinglesOut(format!("SELECT {item}"))),
    }
}

/// OFFSET and LIMIT.
pub(super) fn window(query: &Query) -> Result<Option<(usize, usize)>, Refusal> {
    match &query.limit_clause {
        None => Ok(None),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => Ok(Some((
            offset.as_ref().map_or(Ok(0), |offset| constant::count(&offset.value))?,
            limit.as_ref().map_or(Ok(usize::MAX), constant::count)?,
        ))),
        Some(clause) => Err(Refusal::Clause(clause.to_string().trim().to_owned())),
    }
}
