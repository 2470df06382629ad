//! Literals, read exactly.

use chrono::{Datelike, NaiveDate, NaiveDateTime, NaiveTime, Timelike};
use sqlparser::ast::{DataType, Expr, TimezoneInfo, UnaryOperator, Value};

use super::bare;
use crate::{Attribute, Refusal};

pub(super) fn expected(found: &Expr, expected: &'static str) -> Refusal {
    Refusal::Constant { found: found.to_string(), expected }
}

pub(super) fn literal(expr: &Expr) -> Option<&Value> {
    if let Expr::Value(value) = bare(expr) { Some(&value.value) } else { None }
}

pub(super) fn text(expr: &Expr) -> Result<&str, Refusal> {
    match literal(expr) {
        Some(Value::SingleQuotedString(text)) => Ok(text),
        _ => Err(expected(expr, "text in single quotes")),
    }
}

/// A decimal number, as a numerator and a power of ten.
pub(super) fn decimal(expr: &Expr) -> Result<(i128, i128), Refusal> {
    let (sign, unsigned) = match bare(expr) {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => (-1, &**expr),
        other => (1, other),
    };
    let parse = || {
        let Value::Number(digits, _) = literal(unsigned)? else { return None };
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let numerator = format!("{whole}{fraction}").parse::<u64>().ok()?;
        Some((sign * i128::from(numerator), 10u64.checked_pow(fraction.len() as u32)?.into()))
    };
    parse().ok_or_else(|| expected(expr, "a number such as 1500 or 0.25"))
}

pub(super) fn count(expr: &Expr) -> Result<usize, Refusal> {
    let whole = decimal(expr).ok().filter(|(_, denominator)| *denominator == 1);
    whole.and_then(|(count, _)| count.try_into().ok()).ok_or_else(|| expected(expr, "a whole number"))
}

/// A wall-clock time. A date is its midnight.
pub(super) fn moment(expr: &Expr) -> Result<NaiveDateTime, Refusal> {
    let (value, data_type) = match bare(expr) {
        Expr::TypedString(typed) => (Some(&typed.value.value), Some(&typed.data_type)),
        Expr::Cast { expr, data_type, format: None, .. } => (literal(expr), Some(data_type)),
        other => (literal(other), None),
    };
    let parse = || {
        let Value::SingleQuotedString(text) = value? else { return None };
        let (date, time) = text.split_once([' ', 'T']).unwrap_or((text, "00:00"));
        let date = NaiveDate::parse_from_str(date, "%Y-%m-%d").ok().filter(|date| (1..=9999).contains(&date.year()))?;
        let time = ["%H:%M:%S%.f", "%H:%M"].iter().find_map(|format| NaiveTime::parse_from_str(time, format).ok())?;
        // DuckDB knows neither leap seconds nor nanoseconds.
        let time = time.with_nanosecond(time.nanosecond() / 1000 * 1000).filter(|t| t.nanosecond() < 1_000_000_000)?;
        match data_type {
            Some(DataType::Date) => Some(date.into()),
            None | Some(DataType::Timestamp(None, TimezoneInfo::None) | DataType::Datetime(None)) => {
                Some(date.and_time(time))
            }
            _ => None,
        }
    };
    parse().ok_or_else(|| expected(expr, "a local time with no offset, such as '2024-03-01' or '2024-03-01 17:30:00'"))
}

/// Where a moment's whole second lies on [`Scale::Clock`](crate::Scale::Clock).
pub(super) fn clock_position(moment: NaiveDateTime) -> u64 {
    let Some(year) = u64::from(moment.year().unsigned_abs()).checked_sub(*Attribute::Year.range().start()) else {
        return 0;
    };
    let day = (year * 12 + u64::from(moment.month0())) * 31 + u64::from(moment.day0());
    day * 86_400 + u64::from(moment.num_seconds_from_midnight())
}
