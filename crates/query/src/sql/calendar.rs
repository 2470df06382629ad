//! What can be said of `started_at`.

use std::cmp::Ordering;

use chrono::{NaiveTime, TimeDelta, Timelike};
use sqlparser::ast::{self, DataType};

use super::constant::{self, clock_position};
use super::{Call, bare, column_name};
use crate::key::labelled;
use crate::{Attribute, Expr, Filter, Op, Ranges, Refusal, Scale, Value};

pub(super) fn is_moment(expr: &ast::Expr) -> bool {
    column_name(expr).is_some_and(|(_, name)| name == "started_at")
}

/// A part of `started_at`, or the period that it falls in.
pub(super) fn part(expr: &ast::Expr) -> Option<Expr> {
    let name = match (bare(expr), Call::plain(expr)) {
        (ast::Expr::Extract { field, expr, .. }, _) if is_moment(expr) => field.to_string().replace('\'', ""),
        (_, Some((name, arguments))) => match (name.as_str(), &arguments[..]) {
            ("date_part" | "datepart", [part, of]) if is_moment(of) => constant::text(part).ok()?.to_owned(),
            ("date_trunc" | "datetrunc", [unit, of]) if is_moment(of) => return period(constant::text(unit).ok()?),
            (_, [of]) if is_moment(of) => name,
            _ => return None,
        },
        _ => return None,
    };
    let column = Attribute::expr;
    Some(match name.to_lowercase().as_str() {
        "year" => column(Attribute::Year),
        "quarter" => labelled(Scale::Attribute(Attribute::Month), 3, (1..=4).map(Value::Integer)),
        "month" => column(Attribute::Month),
        "day" | "dayofmonth" => column(Attribute::Day),
        "hour" => column(Attribute::Hour),
        "minute" => column(Attribute::Second).with(Op::Divide, Expr::integer(60)),
        "second" => column(Attribute::Second).with(Op::Remainder, Expr::integer(60)),
        "dow" | "dayofweek" | "weekday" => column(Attribute::Weekday),
        "isodow" => labelled(Scale::Attribute(Attribute::Weekday), 1, [7, 1, 2, 3, 4, 5, 6].map(Value::Integer)),
        _ => return None,
    })
}

fn period(unit: &str) -> Option<Expr> {
    let (_, months) =
        [("year", 12), ("quarter", 3), ("month", 1)].into_iter().find(|it| unit.eq_ignore_ascii_case(it.0))?;
    let within = |part, start, width| Filter::Within(Scale::Attribute(part), Ranges::between(start, start + width));
    let arms = Attribute::Year.range().zip(0..).flat_map(|(year, at)| {
        (0..12).step_by(months as usize).map(move |month| {
            let of_year = (months < 12).then(|| within(Attribute::Month, month, months));
            let rows = Filter::all([within(Attribute::Year, at, 1)].into_iter().chain(of_year));
            (rows, Expr::Constant(Value::Date(format!("{year}-{:02}-01", month + 1))))
        })
    });
    Some(Expr::case(arms))
}

/// If `subject` is `started_at` or its date, the trips on which it is below a constant, equal to it, and above it.
pub(super) fn order(subject: &ast::Expr, constant: &ast::Expr) -> Option<Result<[(Ordering, Filter); 3], Refusal>> {
    let is_date = match bare(subject) {
        ast::Expr::Cast { expr, data_type: DataType::Date, format: None, .. } if is_moment(expr) => true,
        other => is_moment(other).then_some(false)?,
    };
    Some(constant::moment(constant).and_then(|moment| {
        if is_date && moment.time() != NaiveTime::MIN {
            return Err(constant::expected(constant, "a date such as '2024-03-01'"));
        }
        let above = clock_position(moment + if is_date { TimeDelta::days(1) } else { TimeDelta::seconds(1) });
        let equal = if moment.nanosecond() == 0 { clock_position(moment) } else { above };
        let stretches = [
            (Ordering::Less, Ranges::between(0, equal)),
            (Ordering::Equal, Ranges::between(equal, above)),
            (Ordering::Greater, Ranges::from(above)),
        ];
        Ok(stretches.map(|(order, set)| (order, Filter::Within(Scale::Clock, set))))
    }))
}
