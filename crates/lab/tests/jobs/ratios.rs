//! The questions of a pay study that take shortcuts: floors, calendar months, `FILTER`, and quantiles of ratios.

use std::collections::BTreeSet;

use chrono::Datelike;
use ledgerline_engine::Cost;
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Question, Trip};
use serde_json::json;

use crate::general::grouped;
use crate::oracle::{self, Dice};
use crate::pool;
use crate::queries::rows;

fn cost(pool: &Rehearsal, sql: &str) -> Cost {
    pool.job(&Question::Sql(sql.into())).unwrap().cost()
}

/// Fares are often NULL, zero or the most that they can be.
#[test]
fn trips_are_counted_on_each_side_of_a_floor_without_dividing() {
    let trips = Dice::new(41).trips(5, 120);
    let pool = pool(&oracle::schema(), &trips, 1);
    let rate = |trip: &Trip| {
        let fare = i64::from(trip.rider_fare_cents?);
        (100 * (fare - i64::from(trip.tip_cents))).checked_div(fare)
    };
    let rates = Vec::from_iter(trips.iter().filter_map(|(_, trip)| rate(trip)));
    for floor in [86, 87, 0, -8638] {
        let of = "100 * (rider_fare_cents - tip_cents) // rider_fare_cents";
        let sql =
            format!("SELECT sum(if({of} < {floor}, 1, 0)), sum(if(NOT {of} < {floor}, 1, 0)), count({of}) FROM trips");
        let under = rates.iter().filter(|&&rate| rate < floor).count();
        assert_eq!(json!(rows(&pool, &sql).rows), json!([[under, rates.len() - under, rates.len()]]));
        assert!(cost(&pool, &sql).masks_per_row < 1.5);
    }
}

#[test]
fn months_and_quarters_are_told_apart_for_a_gate_a_year_wherever_their_bounds_lie() {
    let mut dice = Dice::new(42);
    let mut trips = dice.trips(4, 150);
    for (_, trip) in &mut trips[20..] {
        let (year, month, day) = (2022 + dice.below(4), 1 + dice.below(12), 1 + dice.below(28));
        trip.started_at = format!("{year}-{month:02}-{day:02}T00:00:00Z").parse().unwrap();
    }
    let pool = pool(&oracle::schema(), &trips, 1);
    let stretches = [
        ["2024-01-01", "2025-01-01"],
        ["2022-11-17", "2025-02-09"],
        ["2023-10-01", "2024-08-01"],
        ["2000-01-01", "2050-01-01"],
    ];
    for ([first, end], (period, months)) in
        stretches.into_iter().zip([("month", 1); 4]).chain([(stretches[1], ("quarter", 3))])
    {
        let keys: &[_] = if first == "2000-01-01" { &["1"] } else { &["1", "city", "platform"] };
        for &key in keys {
            let sql = format!(
                "SELECT date_trunc('{period}', started_at), {key}, sum(tip_cents), median(duration_s) FROM trips \
                 WHERE started_at >= '{first}' AND started_at < '{end}' GROUP BY ALL"
            );
            let chosen =
                trips.iter().map(|row| &row.1).filter(|it| (first..end).contains(&&*it.started_at.local().to_string()));
            let cells = grouped(chosen.map(|trip| {
                let date = trip.started_at.local();
                let label = [("city", &trip.city), ("platform", &trip.platform)].into_iter().find(|it| it.0 == key);
                ((format!("{}-{:02}-01", date.year(), 1 + date.month0() / months * months), label.map(|it| it.1)), trip)
            }));
            let expected = cells.into_iter().map(|((start, label), own)| {
                let median = crate::general::median(own.iter().map(|it| it.duration_s.into()).collect());
                json!([
                    start,
                    label.map_or(json!(1), |it| json!(it)),
                    own.iter().map(|it| it.tip_cents).sum::<u32>(),
                    median
                ])
            });
            assert_eq!(json!(rows(&pool, &sql).rows), json!(Vec::from_iter(expected)), "{sql}");
        }
    }
    let sql = "SELECT date_trunc('month', started_at), sum(tip_cents) FROM trips GROUP BY ALL";
    assert!(cost(&pool, sql).products_per_row <= 64);
}

#[test]
fn a_filter_by_city_and_service_takes_no_product_a_trip_and_is_withheld_where_it_is_thin() {
    let trips = Dice::new(43).trips(8, 200);
    let pool = pool(&oracle::schema(), &trips, 3);
    let sql = "SELECT city, service, count(*), count(*) FILTER (WHERE platform = 'uber') FROM trips GROUP BY ALL";
    let cells = grouped(trips.iter().map(|row| ((&row.1.city, row.1.service.name()), row)));
    let count =
        |own: &[&(u64, Trip)]| (BTreeSet::from_iter(own.iter().map(|row| row.0)).len() >= 3).then_some(own.len());
    let expected = Vec::from_iter(cells.into_iter().filter_map(|((city, service), mut own)| {
        let all = count(&own)?;
        own.retain(|row| row.1.platform == "uber");
        Some(json!([city, service, all, count(&own)]))
    }));
    assert!(expected.iter().any(|row| row[3].is_null()) && expected.iter().any(|row| row[3].is_number()));
    assert_eq!(json!(rows(&pool, sql).rows), json!(expected));
    assert_eq!(cost(&pool, sql).products_per_row, 0);
}
