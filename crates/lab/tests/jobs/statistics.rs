//! What a labour economist asks beyond sums and medians. `examples/against_duckdb` asks thousands more.

use std::collections::{BTreeMap, BTreeSet};

use chrono::{Datelike, Days};
use dashu_ratio::RBig;
use ledgerline_engine::MAX_SCANNED;
use ledgerline_query::{Question, Trip, Value};
use serde_json::json;

use crate::oracle::{self, Dice, Trips, paying};
use crate::pool;
use crate::queries::rows;

#[test]
fn variances_and_correlations_are_exact_at_the_top_of_the_range_over_any_number_of_rows() {
    let mut trips = Dice::new(31).trips(3, 60);
    trips.push((0, Trip { duration_s: 1, tip_cents: 131_071, distance_m: 1_048_575, ..paying(131_071, "oslo") }));
    let covariance = |a: fn(&Trip) -> i64, b: fn(&Trip) -> i64| {
        let mean = |of: &dyn Fn(&Trip) -> RBig| {
            trips.iter().fold(RBig::ZERO, |sum, row| sum + of(&row.1)) / RBig::from(trips.len())
        };
        mean(&|trip| RBig::from(a(trip)) * RBig::from(b(trip)))
            - mean(&|trip| a(trip).into()) * mean(&|trip| b(trip).into())
    };
    let (pay, net) =
        (|trip: &Trip| trip.hourly_pay() as i64, |trip: &Trip| i64::from(trip.tip_cents) - i64::from(trip.distance_m));
    let (variance, both) = (covariance(pay, pay), covariance(pay, net));
    let correlation = both.to_f64().value() / (&variance * covariance(net, net)).to_f64().value().sqrt();

    let sql = "SELECT var_pop(hourly_pay), covar_pop(hourly_pay, tip_cents - distance_m), corr(hourly_pay, tip_cents - distance_m) FROM trips";
    let mut pool = pool(&oracle::schema(), &trips, 1);
    for copies in [1, MAX_SCANNED / pool.rows() as u64] {
        pool.copies = copies;
        let row = rows(&pool, sql).rows.remove(0);
        assert_eq!([0, 1].map(|at| row[at].to_string().parse::<RBig>().unwrap()), [variance.clone(), both.clone()]);
        assert!(matches!(&row[2], Value::Float(found) if (found.to_f64() - correlation).abs() < 1e-15));
    }
}

#[test]
fn halves_are_rounded_away_from_zero_in_secret_and_in_the_clear() {
    let pool = pool(&oracle::schema(), &Trips::from([(0, paying(10, "oslo")), (1, paying(15, "oslo"))]), 1);
    let sql = "SELECT round(avg(base_pay_cents)), round(-avg(base_pay_cents)), round(avg(base_pay_cents) / 100, 2),
        round(sum(base_pay_cents), -1), round(-sum(base_pay_cents), -1), sum(round(base_pay_cents / -2)), round(stddev(base_pay_cents), 1)
        FROM trips";
    assert_eq!(json!(rows(&pool, sql).rows), json!([[13, -13, "13/100", 30, -30, -13, 3.5]]));
}

#[test]
fn a_week_begins_on_monday_and_can_be_a_key_of_each_driver() {
    let mut dice = Dice::new(32);
    let mut trips = dice.trips(4, 120);
    for (_, trip) in &mut trips {
        let day = chrono::NaiveDate::from_ymd_opt(2023, 12, 10).unwrap() + Days::new(dice.below(100) as u64);
        trip.started_at = format!("{day}T23:59:59-08:00").parse().unwrap();
    }
    let mut weeks = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
    for (driver, trip) in &trips {
        let day = trip.started_at.local().date();
        let monday = day - Days::new(day.weekday().num_days_from_monday().into());
        if ("2023-12-20".."2024-03-07").contains(&day.to_string().as_str()) {
            weeks.entry(monday.to_string()).or_default().entry(driver).or_default().insert(&trip.platform);
        }
    }
    let expected = weeks
        .iter()
        .map(|(week, drivers)| json!([week, drivers.len(), drivers.values().map(BTreeSet::len).sum::<usize>()]));
    let sql = "SELECT week, count(*), sum(apps) FROM (SELECT date_trunc('week', started_at) AS week, count(DISTINCT platform) AS apps
        FROM trips WHERE started_at >= '2023-12-20' AND started_at < '2024-03-07' GROUP BY driver_id, week) GROUP BY week";
    let answer = rows(&pool(&oracle::schema(), &trips, 1), sql);
    assert_eq!((json!(answer.rows), answer.rows.len() + answer.withheld.len()), (json!(Vec::from_iter(expected)), 12));
}

#[test]
fn a_calendar_key_costs_only_the_periods_that_the_filter_allows_and_a_list_of_quantiles_no_more_rounds() {
    let pool = pool(&oracle::schema(), &Trips::new(), 10);
    let cost = |sql: String| pool.job(&Question::Sql(sql)).unwrap().cost();
    let by_month = |filter| {
        cost(format!("SELECT date_trunc('month', started_at), median(hourly_pay) FROM trips WHERE {filter} GROUP BY 1"))
    };
    for filter in ["year(started_at) = 2025", "started_at >= '2024-07-01' AND started_at < '2025-07-01'"] {
        let (year, all) = (by_month(filter), by_month("true"));
        assert!(
            year.sums * 32 == all.sums && year.products_per_row * 10 < all.products_per_row,
            "{year:?} and {all:?}"
        );
    }
    let [one, five] = ["0.5", "[0.1, 0.25, 0.5, 0.75, 0.9]"]
        .map(|at| cost(format!("SELECT quantile_disc(hourly_pay, {at}) FROM trips")));
    assert_eq!(one.rounds, five.rounds);
}
