//! Expressions about cells: their keys, and aggregates of their rows.

use sqlparser::ast;

use super::cells::Cells;
use super::clauses::Item;
use super::{Call, Scope, column_name, constant};
use crate::ratio::Ratio;
use crate::{Expr, Filter, Measure, Quantile, Refusal};

const MAX_DENOMINATOR: i128 = 1_000_000;
/// The aggregates that are supported, or refused for a reason of their own.
const AGGREGATES: [&str; 11] =
    ["count", "count_if", "countif", "sum", "avg", "mean", "median", "quantile_disc", "quantile", "min", "max"];

/// Whether an aggregate occurs in an expression.
pub(super) fn has_aggregate(rows: &Scope, expr: &ast::Expr) -> bool {
    matches!(rows.of_rows().value(expr), Err(Refusal::Aggregate(_)))
}

impl<'a> Scope<'a> {
    /// The cells that a HAVING chooses, or a missing one.
    pub(super) fn having(&mut self, condition: Option<&ast::Expr>, items: &[Item]) -> Result<Filter, Refusal> {
        let renames = |item: &&Item| column_name(item.expr).is_none_or(|it| !it.1.eq_ignore_ascii_case(&item.name));
        self.from.shadowed = items.iter().filter(renames).map(|item| item.name.clone()).collect();
        let having = self.filter(condition);
        self.from.shadowed.clear();
        having
    }

    /// After grouping, the value of an aggregate, a key or an alias. `None` for anything else.
    pub(super) fn of_cells(&mut self, expr: &ast::Expr) -> Result<Option<Ratio>, Refusal> {
        let call = Call::new(expr).filter(|call| AGGREGATES.contains(&call.name.as_str()));
        let Some(cells) = &self.cells else {
            return if call.is_some() { Err(Refusal::Aggregate(expr.to_string())) } else { Ok(None) };
        };
        let (mut rows, items) = (self.of_rows(), cells.items);
        if let (Some(call), Some(cells)) = (call, &mut self.cells) {
            rows.from.shadowed.clear();
            return aggregate(&mut rows, cells, &call, expr).map(Some);
        }
        let of_row = rows.value(expr);
        if let Some((_, key)) =
            self.cells.iter().flat_map(|cells| &cells.keys).find(|key| Ok(&key.0) == of_row.as_ref())
        {
            return Ok(Some(key.clone().into()));
        }
        let Some((table, name)) = column_name(expr) else { return Ok(None) };
        let is_alias = |item: &&Item| table.is_none() && item.name.eq_ignore_ascii_case(&name) && item.expr != expr;
        match (items.iter().rfind(is_alias), of_row) {
            (Some(item), Err(Refusal::UnknownColumn { .. })) => self.value(item.expr).map(Some),
            (_, Err(unclear @ (Refusal::UnknownColumn { .. } | Refusal::Clause(_)))) => Err(unclear),
            _ => Err(Refusal::SinglesOut(name)),
        }
    }
}

fn aggregate(rows: &mut Scope, cells: &mut Cells, call: &Call, whole: &ast::Expr) -> Result<Ratio, Refusal> {
    let among = rows.filter(call.filter)?;
    let counted = match (call.name.as_str(), &call.arguments[..], call.is_distinct) {
        ("count", [] | [None], false) => among,
        ("count", [Some(of)], true) if rows.is_driver(of) && !cells.is_subquery => {
            cells.marks.aggregate(&Expr::ONE, &among);
            return Ok(cells.total(Measure::Drivers(among)).into());
        }
        ("count", [Some(of)], false) => match rows.value(of) {
            Ok(Ratio { above: column @ Expr::Column(..), below: None }) => {
                cells.marks.aggregate(&column, &among);
                return Ok(cells.count(Filter::all([among, column.known()])).into());
            }
            _ => Filter::all([among, rows.known(of)?]),
        },
        ("count_if" | "countif", [Some(test)], false) if !cells.is_subquery => {
            Filter::all([among, rows.truth(test)?.yes])
        }
        ("min" | "max", ..) => return Err(Refusal::Extreme(whole.to_string())),
        (_, [Some(of), rest @ ..], false) => {
            let value = rows.number(of)?;
            value.scale().ok_or_else(|| Refusal::Fraction(of.to_string()))?;
            cells.marks.aggregate(&value.above, &among);
            if matches!(call.name.as_str(), "sum" | "avg" | "mean") {
                cells.marks.sum(&value.above, &among);
            }
            let fed = Filter::all([among.clone(), value.known()]);
            let Ratio { above: of, below } = value;
            let quantile = match (call.name.as_str(), rest) {
                ("sum", []) => return Ok(Ratio { above: cells.sum(&of, among), below }),
                ("avg" | "mean", []) => {
                    let sum = Ratio { above: cells.total(Measure::Sum(of.when(among, Expr::NULL))), below };
                    return Ok(sum.over(cells.count(fed).into()));
                }
                ("median", []) if !cells.is_subquery => (5, 10),
                ("quantile_disc" | "quantile", [Some(fraction)]) if !cells.is_subquery => constant::decimal(fraction)?,
                _ => return Err(Refusal::Aggregate(whole.to_string())),
            };
            let (numerator, denominator) = fraction(quantile, whole)?;
            let above = cells.total(Measure::Quantile(Quantile { of, among: fed, numerator, denominator }));
            return Ok(Ratio { above, below });
        }
        _ => return Err(Refusal::Aggregate(whole.to_string())),
    };
    cells.marks.aggregate(&Expr::ONE, &counted);
    Ok(cells.count(counted).into())
}

fn fraction((numerator, denominator): (i128, i128), whole: &ast::Expr) -> Result<(u64, u64), Refusal> {
    if !(0..=denominator).contains(&numerator) || denominator > MAX_DENOMINATOR {
        Err(constant::expected(whole, "a fraction between 0 and 1, of at most six decimals"))
    } else if 100 * numerator.min(denominator - numerator) < denominator {
        Err(Refusal::Extreme(whole.to_string()))
    } else {
        Ok((numerator as u64, denominator as u64))
    }
}
