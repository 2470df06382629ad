//! Bounds on `saved_at`. The day on which a trip was saved is public, so they choose batches, and no circuit reads it.

use chrono::NaiveTime;
use sqlparser::ast::{BinaryOperator, Expr};

use super::constant::{expected, literal};
use super::{Scope, bare, column_name};
use crate::Refusal;
use crate::days::{DAY_S, Days};
use crate::time::parse_moment;
use crate::tree::Literal;

pub(super) const COLUMN: &str = "saved_at";

/// The days that a condition on trips allows, and its other parts. `None` if it has no such bound.
pub(super) fn split<'a>(rows: Scope, condition: &'a Expr) -> Result<Option<(Days, Vec<&'a Expr>)>, Refusal> {
    let (mut days, mut others, mut unread) = (None, Vec::new(), vec![condition]);
    while let Some(part) = unread.pop() {
        if let Expr::BinaryOp { left, op: BinaryOperator::And, right } = bare(part) {
            unread.extend([&**right, left]);
        } else if let Some([first, end]) = bounds(rows, part)? {
            let (so_far, day) = (days.unwrap_or(Days::ALL), |day: i64| day.clamp(0, u32::MAX.into()) as u32);
            days = Some(Days { first: so_far.first.max(day(first)), end: so_far.end.min(day(end)) });
        } else {
            others.push(part);
        }
    }
    Ok(days.map(|days| (days, others)))
}

fn bounds(rows: Scope, part: &Expr) -> Result<Option<[i64; 2]>, Refusal> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq};
    let is_column = |it: &Expr| {
        column_name(it).is_some_and(|(table, name)| name == COLUMN && table.is_none_or(|it| it == rows.table))
    };
    Ok(Some(match bare(part) {
        Expr::Between { expr, negated: false, low, high } if is_column(expr) => [day(low)?, day(high)? + 1],
        Expr::BinaryOp { left, op: op @ (Eq | Gt | GtEq | Lt | LtEq), right }
            if is_column(left) || is_column(right) =>
        {
            let day = day(if is_column(left) { right } else { left })?;
            match (op, is_column(left)) {
                (Eq, _) => [day, day + 1],
                (GtEq, true) | (LtEq, false) => [day, i64::MAX],
                (Gt, true) | (Lt, false) => [day + 1, i64::MAX],
                (LtEq, true) | (GtEq, false) => [0, day + 1],
                _ => [0, day],
            }
        }
        _ => return Ok(None),
    }))
}

fn day(expr: &Expr) -> Result<i64, Refusal> {
    let moment = match literal(expr)? {
        Some(Literal::Text(text)) => parse_moment(&text).ok(),
        Some(Literal::Moment(moment)) => Some(moment),
        _ => None,
    };
    let midnight = moment.filter(|it| it.time() == NaiveTime::MIN);
    midnight.map(|it| it.and_utc().timestamp() / DAY_S).ok_or_else(|| expected(expr, "a date, such as '2027-03-01'"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Class, Plan, Question, Schema};

    fn plan(sql: &str) -> Result<Plan, Refusal> {
        Plan::new(&Schema::new(vec!["leeds".into()], vec!["uber".into()]).unwrap(), &Question::Sql(sql.into()))
    }

    #[test]
    fn bounds_choose_days_however_they_are_spelt_and_leave_the_other_conditions_alone() {
        let others =
            plan("SELECT count(*) FROM trips WHERE wait_s > 5 AND (tip_cents > 0 OR surge_pct > 100)").unwrap();
        let cases = [
            ("saved_at >= '1970-01-11'", 10, u32::MAX),
            ("t.saved_at > DATE '1970-01-11'", 11, u32::MAX),
            ("'1970-01-11' > saved_at", 0, 10),
            ("'1970-01-11' >= SAVED_AT", 0, 11),
            ("(saved_at = '1970-01-11')", 10, 11),
            ("saved_at BETWEEN '1969-01-01' AND '1970-01-11'", 0, 11),
            ("('1970-01-05' < saved_at AND saved_at <= '1970-01-11')", 5, 11),
        ];
        for (bound, first, end) in cases {
            let sql = format!(
                "SELECT count(*) FROM trips t WHERE wait_s > 5 AND {bound} AND (tip_cents > 0 OR surge_pct > 100)"
            );
            let plan = plan(&sql).unwrap();
            assert_eq!((plan.days(), plan.analysis()), (Days { first, end }, others.analysis()), "{bound}");
        }
    }

    #[test]
    fn a_bound_is_never_standard_and_reviewers_are_told_of_it() {
        let plan = plan("SELECT city, median(hourly_pay) FROM trips WHERE saved_at > '2027-01-01' GROUP BY 1").unwrap();
        assert!(matches!(plan.class(), Class::Review(_)));
        assert_eq!(plan.description()[0], "Takes the trips that were saved on or after 2027-01-02.");
    }

    #[test]
    fn any_other_use_is_refused() {
        let uses = [
            "SELECT count(*) FROM trips WHERE saved_at > '2027-01-01' OR wait_s > 0",
            "SELECT count(*) FROM trips WHERE NOT saved_at > '2027-01-01'",
            "SELECT count(*) FROM trips WHERE saved_at <> '2027-01-01'",
            "SELECT count(*) FILTER (WHERE saved_at > '2027-01-01') FROM trips",
            "SELECT saved_at, count(*) FROM trips GROUP BY 1",
        ];
        for sql in uses {
            assert!(plan(sql).unwrap_err().to_string().contains("joined by AND"), "{sql}");
        }
        let timed = plan("SELECT count(*) FROM trips WHERE saved_at > '2027-01-01 12:00'");
        assert!(timed.unwrap_err().to_string().contains("a date"));
    }
}
