//! WHERE clauses. Nothing that can be NULL can be compared, so the logic has two values.

use std::cmp::Ordering;

use chrono::{NaiveTime, TimeDelta, Timelike};
use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator};

use super::constant::{self, clock_position};
use super::operand::require_index;
use super::{Operand, bare};
use crate::{Filter, Key, Ranges, Refusal, Scale, Schema, Value};

/// Which ways an operand may compare with a constant.
type Relation = fn(Ordering) -> bool;

pub(crate) fn condition(schema: &Schema, expr: &Expr) -> Result<Filter, Refusal> {
    let unsupported = || Refusal::Condition(expr.to_string());
    let operand = |expr| Operand::new(expr)?.ok_or_else(unsupported);
    let unless = |negated: bool, filter: Filter| if negated { filter.negated() } else { filter };
    let known = |expr| Ok(Filter::EVERYTHING.with_known(operand(expr)?.nullable()));
    match bare(expr) {
        Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
            let parts = chain(bare(expr), op).into_iter().map(|part| condition(schema, part));
            let parts: Vec<_> = parts.collect::<Result<_, _>>()?;
            Ok(if *op == BinaryOperator::And { Filter::all(parts) } else { Filter::any(parts) })
        }
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => Ok(condition(schema, expr)?.negated()),
        Expr::BinaryOp { left, op, right } => {
            let (forwards, backwards) = relation(op).ok_or_else(unsupported)?;
            match Operand::new(left)? {
                Some(left) => compare(schema, left, forwards, right),
                None => compare(schema, operand(right)?, backwards, left),
            }
        }
        Expr::Between { expr, negated, low, high } => {
            let operand = operand(expr)?;
            let ends =
                [compare(schema, operand, Ordering::is_ge, low)?, compare(schema, operand, Ordering::is_le, high)?];
            Ok(unless(*negated, Filter::all(ends)))
        }
        Expr::In { expr, target: InTarget::List(list), negated, global: false } => {
            let operand = operand(expr)?;
            let options = list.iter().map(|constant| compare(schema, operand, Ordering::is_eq, constant));
            Ok(unless(*negated, Filter::any(options.collect::<Result<Vec<_>, _>>()?)))
        }
        Expr::IsNotNull(expr) => known(expr),
        Expr::IsNull(expr) => known(expr).map(Filter::negated),
        Expr::Value(value) => match value.value {
            sqlparser::ast::Value::Boolean(truth) => Ok(unless(!truth, Filter::EVERYTHING)),
            _ => Err(unsupported()),
        },
        _ => Err(unsupported()),
    }
}

/// The operands of `a AND b AND c`. The parser limits nesting but not the length of a chain, so this must not recurse.
fn chain<'a>(mut expr: &'a Expr, joint: &BinaryOperator) -> Vec<&'a Expr> {
    let mut parts = Vec::new();
    while let Expr::BinaryOp { left, op, right } = expr
        && op == joint
    {
        parts.push(&**right);
        expr = left;
    }
    parts.push(expr);
    parts.reverse();
    parts
}

/// An operator's relation, and the one that it has with its sides swapped.
fn relation(op: &BinaryOperator) -> Option<(Relation, Relation)> {
    Some(match op {
        BinaryOperator::Eq => (Ordering::is_eq, Ordering::is_eq),
        BinaryOperator::NotEq => (Ordering::is_ne, Ordering::is_ne),
        BinaryOperator::Lt => (Ordering::is_lt, Ordering::is_gt),
        BinaryOperator::LtEq => (Ordering::is_le, Ordering::is_ge),
        BinaryOperator::Gt => (Ordering::is_gt, Ordering::is_lt),
        BinaryOperator::GtEq => (Ordering::is_ge, Ordering::is_le),
        _ => return None,
    })
}

fn compare(schema: &Schema, operand: Operand, relation: Relation, constant: &Expr) -> Result<Filter, Refusal> {
    // The first position that is not below the constant, and the first that is above it.
    let (scale, equal, above) = match operand {
        Operand::Key(key) => return compare_levels(schema, key, relation, constant),
        Operand::Number(number) => {
            require_index(schema, number)?;
            let (numerator, denominator) = constant::decimal(constant)?;
            let position = |value: i128| (value - i128::from(*number.range().start())).clamp(0, u64::MAX.into()) as u64;
            let floor = numerator.div_euclid(denominator);
            (Scale::Attribute(number), position(floor + i128::from(numerator % denominator != 0)), position(floor + 1))
        }
        Operand::Moment => {
            let moment = constant::moment(constant)?;
            let above = clock_position(moment + TimeDelta::seconds(1));
            (Scale::Clock, if moment.nanosecond() == 0 { clock_position(moment) } else { above }, above)
        }
        Operand::Date => {
            let moment = constant::moment(constant)?;
            if moment.time() != NaiveTime::MIN {
                return Err(constant::expected(constant, "a date such as '2024-03-01'"));
            }
            (Scale::Clock, clock_position(moment), clock_position(moment + TimeDelta::days(1)))
        }
    };
    let stretches = [
        (Ordering::Less, Ranges::between(0, equal)),
        (Ordering::Equal, Ranges::between(equal, above)),
        (Ordering::Greater, Ranges::from(above)),
    ];
    Ok(within(scale, relation, stretches))
}

fn compare_levels(schema: &Schema, key: Key, relation: Relation, constant: &Expr) -> Result<Filter, Refusal> {
    let order = |label: &Value| match label {
        Value::Integer(integer) => {
            let (numerator, denominator) = constant::decimal(constant)?;
            Ok((i128::from(*integer) * denominator).cmp(&numerator))
        }
        text => Ok(text.to_string().as_str().cmp(constant::text(constant)?)),
    };
    let levels = key.levels(schema).into_iter().map(|level| Ok((order(&level.label)?, level.positions)));
    Ok(within(key.scale(), relation, levels.collect::<Result<Vec<_>, Refusal>>()?))
}

fn within(scale: Scale, relation: Relation, stretches: impl IntoIterator<Item = (Ordering, Ranges)>) -> Filter {
    let chosen = stretches.into_iter().filter(|(order, _)| relation(*order));
    Filter::Within(scale, chosen.fold(Ranges::default(), |set, (_, stretch)| set.combine(&stretch, |a, b| a || b)))
}
