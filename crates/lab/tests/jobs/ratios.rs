//! The questions of a pay study that take shortcuts: floors, calendar months, `FILTER`, and quantiles of ratios.

use std::collections::BTreeSet;

use chrono::Datelike;
use ledgerline_engine::Cost;
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Answer, MAX_DRIVER_ROWS, Question, Trip};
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

const NET: &str = "SELECT city, median(net), sum(if(net < 1500, 1, 0)) FROM (SELECT driver_id, city, \
    18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m) // (5 * sum(duration_s + wait_s)) AS net \
    FROM trips GROUP BY ALL) GROUP BY city";

/// An hour's trip that leaves so many cents after its costs.
fn netting(cents: i32, city: &str) -> Trip {
    Trip { wait_s: 0, distance_m: 100_000, ..oracle::paying((cents + 4200) as u32, city) }
}

fn drivers_netting(oslo: [i32; 3]) -> Rehearsal {
    let trips =
        [netting(1499, "lima"), netting(1500, "lima")].into_iter().chain(oslo.map(|cents| netting(cents, "oslo")));
    pool(&oracle::schema(), &(0..).zip(trips).collect(), 1)
}

#[test]
fn a_median_ratio_out_of_the_usual_span_is_exact_and_what_is_opened_follows_from_the_answer() {
    for median in [-4000, 0, 1, 2047, 16_384, 16_385, 100_000] {
        let (floor, job) = (if median < 1500 { -4200 } else { 1500 }, Question::Sql(NET.into()));
        let others = [[median; 2], [floor, if median < 1500 { 1499 } else { 120_000 }]];
        let [near, far] =
            others.map(|[low, high]| drivers_netting([low, median, high])).map(|it| it.run(&it.job(&job).unwrap()));
        assert_eq!((&near.progress, &near.answer), (&far.progress, &far.answer));
        assert!(near.progress.iter().zip(1..).all(|(progress, rounds)| progress.rounds_done() == rounds));
        let Ok(Answer::Rows(answer)) = near.answer else { panic!("it is not answered") };
        assert_eq!(json!(answer.rows), json!([["lima", 1499, 1], ["oslo", median, if median < 1500 { 3 } else { 0 }]]));
    }
}

/// Sums that are too wide for a short driver's circuit would spoil those of the drivers beside them too.
#[test]
fn drivers_at_the_most_rows_of_either_kind_and_with_the_largest_trips_are_ranked_exactly() {
    let mut pool = drivers_netting([900, 1700, 2500]);
    (pool.chunk_rows, pool.forgetting) = (usize::MAX, usize::MAX);
    let most = Trip {
        tip_cents: 131_071,
        bonus_cents: 131_071,
        distance_m: 0,
        duration_s: 65_535,
        wait_s: 65_535,
        ..oracle::paying(131_071, "")
    };
    for (city, trips) in [("pune", 1024), ("accra", 5120), ("nowhere", MAX_DRIVER_ROWS as usize)] {
        pool.contribute(city, &vec![Trip { city: city.into(), ..most.clone() }; trips]).unwrap();
    }
    let expected = json!([
        ["accra", 10_800, 0],
        ["lima", 1499, 1],
        ["nowhere", 10_800, 0],
        ["oslo", 1700, 1],
        ["pune", 10_800, 0]
    ]);
    assert_eq!(json!(rows(&pool, NET).rows), expected);
}
