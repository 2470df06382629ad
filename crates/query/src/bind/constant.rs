//! Literals, read exactly.

use sqlparser::ast::{DataType, Expr, TimezoneInfo, UnaryOperator, Value};

use super::bare;
use crate::Refusal;
use crate::time::parse_moment;
use crate::tree::Literal;

pub(super) fn expected(found: &Expr, expected: &'static str) -> Refusal {
    Refusal::Constant { found: found.to_string(), expected }
}

fn value(expr: &Expr) -> Option<&Value> {
    if let Expr::Value(value) = bare(expr) { Some(&value.value) } else { None }
}

/// A number's sign, and its digits.
fn signed(expr: &Expr) -> Option<(i128, &str)> {
    let (sign, unsigned) = match bare(expr) {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => (-1, &**expr),
        other => (1, other),
    };
    if let Value::Number(digits, _) = value(unsigned)? { Some((sign, digits)) } else { None }
}

/// `None` if it is no literal.
pub(super) fn literal(expr: &Expr) -> Result<Option<Literal>, Refusal> {
    if let Some((_, digits)) = signed(expr) {
        let (above, below) = decimal(expr)?;
        return Ok(Some(if digits.contains('.') { Literal::Decimal(above, below) } else { Literal::Integer(above) }));
    }
    Ok(Some(match bare(expr) {
        Expr::Value(value) => match value.value {
            Value::Null => Literal::Null,
            Value::Boolean(truth) => Literal::Boolean(truth),
            _ => Literal::Text(text(expr)?.to_owned()),
        },
        Expr::TypedString(typed) => moment(&typed.value.value, &typed.data_type, expr)?,
        Expr::Cast { expr: of, data_type, format: None, .. }
            if let Some(text @ Value::SingleQuotedString(_)) = value(of) =>
        {
            moment(text, data_type, expr)?
        }
        _ => return Ok(None),
    }))
}

pub(super) fn text(expr: &Expr) -> Result<&str, Refusal> {
    match value(expr) {
        Some(Value::SingleQuotedString(text)) => Ok(text),
        _ => Err(expected(expr, "text in single quotes")),
    }
}

/// A decimal number, as a numerator and a power of ten.
pub(super) fn decimal(expr: &Expr) -> Result<(i128, i128), Refusal> {
    let parse = || {
        let (sign, digits) = signed(expr)?;
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let numerator = format!("{whole}{fraction}").parse::<u64>().ok()?;
        Some((sign * i128::from(numerator), 10u64.checked_pow(fraction.len() as u32)?.into()))
    };
    parse().ok_or_else(|| expected(expr, "a number such as 1500 or 0.25"))
}

fn whole<T: TryFrom<i128>>(expr: &Expr) -> Option<T> {
    if let Literal::Integer(whole) = literal(expr).ok()?? { whole.try_into().ok() } else { None }
}

pub(super) fn count(expr: &Expr) -> Result<usize, Refusal> {
    whole(expr).ok_or_else(|| expected(expr, "a whole number"))
}

pub(super) fn exponent(expr: &Expr) -> Result<usize, Refusal> {
    whole(expr).filter(|it| (1..=4).contains(it)).ok_or_else(|| expected(expr, "a power from 1 to 4"))
}

/// How many decimals to round to.
pub(super) fn digits(expr: &Expr) -> Result<i32, Refusal> {
    whole(expr)
        .filter(|it| (-12..=12).contains(it))
        .ok_or_else(|| expected(expr, "a number of decimals from -12 to 12"))
}

fn moment(text: &Value, data_type: &DataType, whole: &Expr) -> Result<Literal, Refusal> {
    let Value::SingleQuotedString(text) = text else { return Err(expected(whole, "text in single quotes")) };
    match data_type {
        DataType::Date => Ok(Literal::Moment(parse_moment(text)?.date().into())),
        DataType::Timestamp(None, TimezoneInfo::None) | DataType::Datetime(None) => {
            parse_moment(text).map(Literal::Moment)
        }
        _ => Err(expected(whole, "a DATE, a TIMESTAMP with no time zone, or a plain constant")),
    }
}
