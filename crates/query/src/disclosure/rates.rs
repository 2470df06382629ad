//! Rates: quantiles of trips' hourly pay, by whole city. Nothing is summed or counted, and no driver is ranked.

use std::collections::BTreeMap;

use super::Review;
use super::topic::{Topic, topics};
use crate::budget::spend;
use crate::filter::conjuncts;
use crate::linear::Linear;
use crate::{Attribute, Expr, Filter, Key, Measure, Op, Quantile, Scale, Schema, Table};

/// The fractions that may be asked for, in hundredths.
const FRACTIONS: [u64; 5] = [10, 25, 50, 75, 90];
const PAY: [Attribute; 3] = [Attribute::BasePay, Attribute::Tip, Attribute::Bonus];

pub(super) const NEAREST: &str = "SELECT city, median(hourly_pay) FROM trips GROUP BY city";

fn review(reason: impl Into<String>) -> Review {
    Review::new(reason, format!("ask {NEAREST}, perhaps of some cities only, or WHERE duration_s >= 60"))
}

pub(super) fn check(schema: &Schema, table: &Table) -> Result<(), Review> {
    if table.subquery.is_some() {
        return Err(review("it has figures of single drivers, which move just when those upload"));
    }
    let mut conditions = Vec::from(conjuncts(&table.filter));
    for measure in table.measures.iter().filter(|measure| !measure.is_a_test()) {
        let Measure::Quantile(quantile) = measure else {
            return Err(review("beside quantiles of hourly pay it shows or tests a total, an average or a count"));
        };
        check_quantile(schema, quantile)?;
        let known = quantile.of.known();
        conditions.extend(conjuncts(&quantile.among).iter().filter(|it| !conjuncts(&known).contains(it)).cloned());
    }
    if topics(&conditions, &table.grouping).map_err(review)?.contains(&Topic::Pair) {
        return Err(review("it takes rates by platform or service"));
    } else if !table.grouping.keys().iter().any(Key::is_city) && cities_chosen(schema, &table.filter) > 1 {
        return Err(review("it ranks the trips of several cities together"));
    }
    Ok(())
}

/// At least as many as a filter lets through.
fn cities_chosen(schema: &Schema, filter: &Filter) -> usize {
    let excludes = |city: u64, part: &Filter| matches!(part, Filter::Within(Scale::City, set) if !set.contains(city));
    spend(schema.cities().len());
    (0..schema.cities().len() as u64).filter(|&city| !conjuncts(filter).iter().any(|it| excludes(city, it))).count()
}

fn check_quantile(schema: &Schema, quantile: &Quantile) -> Result<(), Review> {
    if !is_hourly_pay(&quantile.of, schema.costs()) {
        let costs = Vec::from_iter(schema.costs().iter().map(ToString::to_string)).join(" or ");
        let net = schema.costs().first().map(|cost| {
            format!(
                "; or, for the charter's cost of {costs} cents a kilometre, rank 3600 * (1000 * (base_pay_cents + tip_cents + \
                 bonus_cents) - {cost} * distance_m) // (1000 * (duration_s + wait_s))"
            )
        });
        return Err(Review::new(
            "it ranks something other than hourly pay, gross or net of a cost that the charter lists",
            format!("ask {NEAREST}{}", net.unwrap_or_default()),
        ));
    }
    if !is_standard_fraction(quantile) {
        return Err(Review::new(
            "it asks for a quantile at an unusual fraction",
            "keep to 0.1, 0.25, 0.5, 0.75 and 0.9",
        ));
    }
    Ok(())
}

fn is_standard_fraction(quantile: &Quantile) -> bool {
    FRACTIONS.iter().any(|hundredths| hundredths * quantile.denominator == 100 * quantile.numerator)
}

/// Whether it is all pay, less a listed cost or none, over the hours on trips or online. Scaling both sides of a
/// division does not change how it rounds, so every spelling of one rate has the same values.
fn is_hourly_pay(of: &Expr, costs: &[u32]) -> bool {
    let Expr::Binary(Op::Divide, sides) = of else { return matches!(of, Expr::Column(Attribute::HourlyPay, _)) };
    let (Some(above), Some(below)) = (weights(&sides[0]), weights(&sides[1])) else { return false };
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

/// The weight of each column, if it is a weighted sum of them.
fn weights(of: &Expr) -> Option<BTreeMap<Attribute, i128>> {
    Linear::of(of).filter(|sum| sum.constant == 0).map(|sum| sum.weights)
}
