//! GROUP BY, in a query or in its subquery.

use sqlparser::ast::{self, GroupByExpr};

use super::aggregate::has_aggregate;
use super::clauses::{Item, resolve};
use super::{Scope, bare};
use crate::ratio::Ratio;
use crate::{Key, Refusal};

/// What GROUP BY lists, with aliases and positions resolved.
pub(super) fn listed<'a>(
    rows: &Scope,
    group_by: &'a GroupByExpr,
    items: &[Item<'a>],
) -> Result<Vec<&'a ast::Expr>, Refusal> {
    let GroupByExpr::Expressions(exprs, _) = group_by else {
        return Ok(items.iter().map(|item| item.expr).filter(|expr| !has_aggregate(rows, expr)).collect());
    };
    // Here a column hides an alias of its name. In ORDER BY it is the other way round.
    let is_column = |expr: &ast::Expr| {
        matches!(bare(expr), ast::Expr::Identifier(_))
            && !matches!(rows.of_rows().value(expr), Err(Refusal::UnknownColumn { .. }))
    };
    exprs.iter().map(|expr| if is_column(expr) { Ok(expr) } else { resolve(expr, items) }).collect()
}

/// Each key once, with its value on a row.
pub(super) fn keys(listed: Vec<&ast::Expr>, rows: &mut Scope) -> Result<Vec<(Ratio, Key)>, Refusal> {
    let mut keys = Vec::<(Ratio, Key)>::new();
    for expr in listed {
        let value = rows.value(expr)?;
        if value.below.is_some() {
            return Err(Refusal::Key(expr.to_string()));
        } else if keys.iter().all(|(earlier, _)| *earlier != value) {
            let key = Key::new(expr.to_string(), &value.above)?;
            keys.push((value, key));
        }
    }
    Ok(keys)
}
