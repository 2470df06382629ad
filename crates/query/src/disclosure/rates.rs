//! Rates: quantiles of hourly pay, over trips or over drivers, and rounded counts. No amount is summed in the output.

use std::collections::BTreeMap;

use super::Review;
use super::topic::{Topic, conjuncts, topics};
use crate::budget::spend;
use crate::lower::rounded;
use crate::{Attribute, Expr, Filter, Grouping, Key, Measure, Op, Quantile, Scale, Schema, Table};

/// The fractions that may be asked for, in hundredths.
const FRACTIONS: [u64; 5] = [10, 25, 50, 75, 90];
/// To how many digits a count of drivers must be rounded, and a count of anything else.
const DRIVERS_DIGITS: i32 = 1;
const TRIPS_DIGITS: i32 = 2;
const PAY: [Attribute; 3] = [Attribute::BasePay, Attribute::Tip, Attribute::Bonus];

pub(super) const ROUNDED_COUNTS: &str =
    "round(count(*), -2) for trips, and round(count(DISTINCT driver_id), -1) for drivers";

pub(super) fn check(schema: &Schema, table: &Table) -> Result<(), Review> {
    let mut conditions = Vec::from(conjuncts(&table.filter));
    for (measure, opened) in table.measures.iter().zip(&table.opened) {
        match measure {
            Measure::Quantile(quantile) => {
                check_quantile(schema, table, quantile)?;
                let known = quantile.of.known();
                conditions
                    .extend(conjuncts(&quantile.among).iter().filter(|it| !conjuncts(&known).contains(it)).cloned());
            }
            Measure::Derived(of) if is_rounded_count(table, of) => {}
            _ if measure.is_a_test() || (opened.is_none() && digits_to_hide(table, measure).is_some()) => {}
            _ => {
                return Err(Review::new(
                    "beside quantiles of hourly pay it shows or tests a total, an average or an exact count",
                    format!("ask for the quantiles alone, or with {ROUNDED_COUNTS}"),
                ));
            }
        }
    }
    let found = match &table.subquery {
        None => topics(&conditions, &table.grouping)?,
        Some(inner) => {
            // A level of the subquery's key is as safe as that key, and a driver without trips has no row.
            let has_trips = Expr::Total(0, [1, 1]).positive();
            let is_inner =
                |filter: &Filter| matches!(filter, Filter::Within(Scale::Level(_), _)) || *filter == has_trips;
            let is_outer = |key: &&Key| !key.levels.iter().all(|level| is_inner(&level.rows));
            let outer = Grouping::unchecked(table.grouping.keys().iter().filter(is_outer).cloned().collect());
            let outer = topics(conditions.iter().filter(|it| !is_inner(it)), &outer)?;
            [topics(conjuncts(&inner.filter), &inner.grouping)?, outer].concat()
        }
    };
    // A driver's rates on two days, and on both together, give the ratio of their durations.
    if table.subquery.is_some() && found.contains(&Topic::Days) {
        return Err(Review::new(
            "it takes drivers' rates over parts of months",
            "keep to whole months, or rank the hourly_pay of trips",
        ));
    } else if found.contains(&Topic::Fare) {
        return Err(Review::new("it chooses trips by whether their fare is known", "leave that condition out"));
    }
    Ok(())
}

fn check_quantile(schema: &Schema, table: &Table, quantile: &Quantile) -> Result<(), Review> {
    let sums = table.subquery.as_ref().map_or(&[][..], |subquery| &subquery.sums);
    if !is_hourly_pay(&quantile.of, sums, schema.costs()) {
        let costs = Vec::from_iter(schema.costs().iter().map(ToString::to_string)).join(" or ");
        let net = schema.costs().first().map(|cost| {
            format!(
                ", or, for the charter's cost of {costs} cents a kilometre, 3600 * sum(1000 * (base_pay_cents + tip_cents + \
                 bonus_cents) - {cost} * distance_m) // (1000 * sum(duration_s + wait_s))"
            )
        });
        return Err(Review::new(
            "it ranks something other than hourly pay, gross or net of a cost that the charter lists",
            format!(
                "rank hourly_pay, or for each driver 3600 * sum(base_pay_cents + tip_cents + bonus_cents) // sum(duration_s){}",
                net.unwrap_or_default()
            ),
        ));
    }
    if !FRACTIONS.iter().any(|hundredths| hundredths * quantile.denominator == 100 * quantile.numerator) {
        return Err(Review::new(
            "it asks for a quantile at an unusual fraction",
            "keep to 0.1, 0.25, 0.5, 0.75 and 0.9",
        ));
    }
    Ok(())
}

/// Whether it is all pay, less a listed cost or none, over the hours on trips or online. Scaling both sides of a
/// division does not change how it rounds, so every spelling of one rate has the same values.
fn is_hourly_pay(of: &Expr, sums: &[Expr], costs: &[u32]) -> bool {
    let Expr::Binary(Op::Divide, sides) = of else { return matches!(of, Expr::Column(Attribute::HourlyPay, _)) };
    let (Some(above), Some(below)) = (weights(&sides[0], sums), weights(&sides[1], sums)) else { return false };
    let Some(&unit) = below.get(&Attribute::Duration).filter(|unit| (1..1 << 40).contains(*unit)) else { return false };
    let is_hours =
        below.iter().all(|(of, weight)| matches!(of, Attribute::Duration | Attribute::Wait) && *weight == unit);
    let weight = |of| above.get(&of).copied().unwrap_or(0);
    let is_pay = PAY.iter().all(|&of| weight(of) == 3600 * unit)
        && above.keys().all(|of| PAY.contains(of) || *of == Attribute::Distance);
    let is_cost = |&cents_a_km: &u32| {
        weight(Attribute::Distance).checked_mul(1000) == Some(-3600 * unit * i128::from(cents_a_km))
    };
    is_hours && is_pay && costs.iter().chain(&[0]).any(is_cost)
}

/// The weight of each column, if it is a weighted sum of them, on one trip or over a driver's.
fn weights(of: &Expr, sums: &[Expr]) -> Option<BTreeMap<Attribute, i128>> {
    spend(16);
    let add = |mut sum: BTreeMap<_, i128>, scale: i128, more: &Expr| {
        for (column, weight) in weights(more, sums)? {
            let total = sum.remove(&column).unwrap_or(0).checked_add(weight.checked_mul(scale)?)?;
            sum.extend((total != 0).then_some((column, total)));
        }
        Some(sum)
    };
    match of {
        Expr::Constant(_) => (of.as_integer() == Some(0)).then(BTreeMap::new),
        Expr::Column(column, _) if !column.is_nullable() => Some([(*column, 1)].into()),
        Expr::Total(sum, _) => weights(sums.get(*sum)?, &[]),
        Expr::Binary(Op::Add, sides) => add(weights(&sides[0], sums)?, 1, &sides[1]),
        Expr::Binary(Op::Subtract, sides) => add(weights(&sides[0], sums)?, -1, &sides[1]),
        Expr::Binary(Op::Multiply, sides) => match sides[0].as_integer() {
            Some(scale) => add(BTreeMap::new(), scale, &sides[1]),
            None => add(BTreeMap::new(), sides[1].as_integer()?, &sides[0]),
        },
        _ => None,
    }
}

/// If a measure counts all of a cell's rows or drivers, how many of its digits must stay secret.
fn digits_to_hide(table: &Table, measure: &Measure) -> Option<i32> {
    let rows_are_drivers = table.subquery.as_ref().is_some_and(|subquery| subquery.grouping.keys().is_empty());
    match measure {
        Measure::Drivers(among) if *among == Filter::EVERYTHING => Some(DRIVERS_DIGITS),
        Measure::Sum(of) if *of == Expr::ONE => Some(if rows_are_drivers { DRIVERS_DIGITS } else { TRIPS_DIGITS }),
        _ => None,
    }
}

/// Only `round` will do, and only to one place: roundings that broke at different counts would tell more between them.
fn is_rounded_count(table: &Table, of: &Expr) -> bool {
    let mut count = None;
    of.visit(&mut |part| {
        if let Expr::Total(measure, _) = part {
            count = digits_to_hide(table, &table.measures[*measure]).map(|digits| (part.clone(), digits));
        }
        count.is_none()
    });
    count.is_some_and(|(count, digits)| rounded(count.into(), -digits).above == *of)
}
