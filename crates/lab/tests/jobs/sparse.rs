//! Subqueries by driver and week, in which some drivers have fewer trips than there are weeks, and some have more.

use std::collections::BTreeMap;

use chrono::{Datelike, Days, NaiveDate};
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Question, Trip};
use serde_json::json;

use crate::oracle::{self, CITIES, Dice, Trips};
use crate::pool;
use crate::queries::rows;

const YEAR: &str = "started_at >= '2024-01-01' AND started_at < '2024-12-30'";

/// Most of them lie in five weeks, so that drivers come back to a week. A few are before the year.
fn trips(lengths: impl Iterator<Item = usize>) -> Trips {
    let (mut dice, first) = (Dice::new(8), NaiveDate::from_ymd_opt(2023, 12, 28).unwrap());
    let drivers = (0..).zip(lengths).flat_map(|(driver, trips)| vec![driver; trips]);
    let mut trips = Vec::from_iter(drivers.map(|driver| {
        let days = dice.pick(&[39, 39, 360]);
        let started_at = format!("{}T12:00:00Z", first + Days::new(dice.below(days) as u64)).parse().unwrap();
        let [duration_s, base_pay_cents] = [3000, 1000].map(|least| least + dice.below(2000) as u32);
        (driver, Trip { started_at, duration_s, base_pay_cents, ..dice.trip() })
    }));
    trips.sort_by_cached_key(|_| dice.below(1000));
    trips
}

fn by_week(values: &str, filter: &str) -> String {
    format!(
        "SELECT week, {values} FROM (SELECT driver_id, date_trunc('week', started_at) AS week, count(*) AS trips, \
         3600 * sum(base_pay_cents) // sum(duration_s) AS pay FROM trips WHERE {filter} GROUP BY driver_id, week) GROUP BY week"
    )
}

#[test]
fn pay_by_driver_and_week_is_exact_whether_a_driver_has_few_trips_or_many() {
    let trips = trips([1, 2, 3, 4, 5, 9, 12, 20, 33, 40, 48, 70, 400].into_iter());
    let mut weeks = BTreeMap::<_, BTreeMap<_, [u32; 3]>>::new();
    for (driver, trip) in trips.iter().filter(|(_, trip)| trip.platform != "bolt") {
        let day = trip.started_at.local().date();
        let monday = day - Days::new(day.weekday().num_days_from_monday().into());
        let [count, pay, seconds] = weeks.entry(monday).or_default().entry(driver).or_default();
        (*count, *pay, *seconds) = (*count + 1, *pay + trip.base_pay_cents, *seconds + trip.duration_s);
    }
    let row = |(week, drivers): (NaiveDate, BTreeMap<_, [u32; 3]>)| {
        let mut rates = Vec::from_iter(drivers.values().map(|[_, pay, seconds]| 3600 * pay / seconds));
        rates.sort_unstable();
        let squares: u32 = drivers.values().map(|[count, ..]| count * count).sum();
        json!([week.to_string(), rates[(rates.len() - 1) / 2], squares, rates.len(), rates.len()])
    };
    let shown = weeks.into_iter().filter(|(week, drivers)| week.year() == 2024 && drivers.len() >= 3);
    let expected = Vec::from_iter(shown.map(row));
    assert!(expected.len() > 5);

    let values = "median(pay), sum(trips * trips), count(*), count(DISTINCT driver_id)";
    let sql = by_week(values, &format!("{YEAR} AND platform <> 'bolt'"));
    assert_eq!(json!(rows(&pool(&oracle::schema(), &trips, 3), &sql).rows), json!(expected));
}

#[test]
fn it_costs_and_is_charged_by_the_trip_and_not_by_the_week() {
    let (mut pool, trips) = (Rehearsal::new(&oracle::schema()), trips([8; 40].into_iter()));
    for (driver, own) in trips.chunks(8).enumerate() {
        let own = Vec::from_iter(own.iter().map(|(_, trip)| Trip { city: CITIES[0].into(), ..trip.clone() }));
        pool.contribute(&driver.to_string(), &own).unwrap();
    }
    let [year, any] = [YEAR, "true"].map(|filter| pool.job(&Question::Sql(by_week("median(pay)", filter))).unwrap());
    let products = pool.run(&year).products;
    assert!(products < 40 * 52 * 120, "{products} products are a division for each driver and week");
    let cost = any.cost();
    assert!(cost.products_per_row + cost.products_per_run / 16 < 8000, "{cost:?}");
}
