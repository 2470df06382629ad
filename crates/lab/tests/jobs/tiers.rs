//! Quantiles beyond the usual range of an index.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Layout, Question, Schema, Trip};
use ledgerline_trips::synthesize;
use serde_json::json;

use crate::oracle::{self, CITIES, Trips, paying};
use crate::pool;
use crate::queries::{rows, run};
use crate::secrecy::view;

const MEDIAN_BY_CITY: &str = "SELECT city, median(hourly_pay) FROM trips GROUP BY city";

pub fn schema(layout: fn(usize) -> Layout) -> Schema {
    let usual = oracle::schema();
    Schema::with_layout(usual.cities().into(), usual.platforms().into(), layout(usual.platforms().len())).unwrap()
}

/// Pays so much an hour, or a little less where no trip can.
fn earning(cents: u64, city: &str) -> Trip {
    let duration_s = [3600, 60, 1].into_iter().find(|seconds| cents * seconds / 3600 <= 3 * 131_071).unwrap();
    let pay = (cents * duration_s / 3600) as u32;
    let [base, tip_cents, bonus_cents] = [0, 1, 2].map(|more| (pay + more) / 3);
    Trip { duration_s: duration_s as u32, tip_cents, bonus_cents, ..paying(base, city) }
}

/// Some trips with this median. The others differ from it in each of its bits.
fn around(cents: u64, city: &str) -> impl Iterator<Item = Trip> {
    let others = (0..31).flat_map(move |bit| [cents.saturating_sub(1 << bit), 1_400_000_000.min(cents + (1 << bit))]);
    others.chain([cents]).map(move |cents| earning(cents, city))
}

#[test]
fn medians_are_exact_on_both_sides_of_each_edge_whether_cities_go_one_way_or_several() {
    for (schema, edges) in [
        (schema(Layout::standard), [10_051, 104_431, 104_431 + (1 << 18)]),
        (schema(Layout::first), [10_080, 10_080 + (1 << 15), 1_234_567_800]),
        (schema(Layout::compact), [9900, 9900 + (1 << 15), 9900 + (1 << 18)]),
    ] {
        let medians = Vec::from_iter(edges.into_iter().flat_map(|edge| [edge - 1, edge]).chain([2345, 15_000]));
        for medians in medians.chunks(3).chain(medians.chunks(1).step_by(3)) {
            let mut cities = Vec::from_iter(CITIES.into_iter().zip(medians));
            cities.sort();
            let trips = cities.iter().flat_map(|&(city, &cents)| around(cents, city));
            let pool = pool(&schema, &Trips::from_iter(trips.map(|trip| (0, trip))), 1);
            let expected = cities.iter().map(|&(city, &cents)| json!([city, earning(cents, city).hourly_pay()]));
            assert_eq!(json!(rows(&pool, MEDIAN_BY_CITY).rows), json!(Vec::from_iter(expected)));
        }
    }
}

/// The rounds, and the products for each row, if the cities' medians are these.
fn cost(layout: fn(usize) -> Layout, medians: [u64; 4]) -> (usize, usize) {
    let mut pool = Rehearsal::new(&schema(layout));
    pool.min_drivers = 1;
    let mut outcome = || {
        for (city, cents) in CITIES.into_iter().zip(medians) {
            pool.contribute(city, &vec![earning(cents, city); 256]).unwrap();
        }
        run(&pool, MEDIAN_BY_CITY)
    };
    let [fewer, more] = [outcome(), outcome()];
    (more.progress.len() + 1, (more.products - fewer.products + 256) / 1024)
}

#[test]
fn a_median_among_plain_bits_takes_about_a_product_a_row_for_each_bit_that_it_has() {
    assert_eq!(cost(Layout::first, [2345, 3456, 4567, 5678]), (3, 3));
    assert_eq!(cost(Layout::first, [2345, 3456, 4567, 15_000]), (6, 21));
    assert_eq!(cost(Layout::first, [2345, 3456, 4567, 1_234_567_800]), (12, 41));
}

/// How many times the usual bytes a median by city sends, if the trips of so many of 32 cities pay up to so much an hour.
fn times_the_usual(cities: usize, cents: u64) -> f64 {
    let schema = Schema::new(ledgerline_trips::cities(32), oracle::PLATFORMS.map(Into::into).into()).unwrap();
    let [usual, high] = [0, cities].map(|cities| {
        let mut pool = Rehearsal::new(&schema);
        pool.min_drivers = 1;
        for driver in synthesize(&schema, 20_000, 3) {
            let raised = |trip: Trip| match schema.city(&trip.city).unwrap() {
                city if city < cities => earning(cents - 997 * city as u64, &trip.city),
                _ => trip,
            };
            pool.contribute(&driver.id, &Vec::from_iter(driver.trips.into_iter().map(raised))).unwrap();
        }
        let outcome = run(&pool, MEDIAN_BY_CITY);
        (outcome.partition_bytes + outcome.home_bytes) as f64
    });
    high / usual
}

#[test]
fn medians_up_to_a_thousand_dollars_send_at_most_twice_the_usual() {
    for (cities, cents) in [(1, 15_000), (8, 100_000), (32, 100_000)] {
        let times = times_the_usual(cities, cents);
        assert!(times <= 2.0, "{times} times for {cities} cities");
    }
}

mod open_bugs {
    /// Q20. Beyond its wide digits an index has only plain bits.
    #[test]
    #[should_panic(expected = "times the usual")]
    fn no_median_sends_over_twice_the_usual() {
        let times = super::times_the_usual(1, 1_000_000_000);
        assert!(times <= 2.0, "{times} times the usual");
    }
}

#[test]
fn a_high_median_does_not_show_how_high_the_other_trips_are() {
    let world = |[low, high]: [u64; 2]| {
        let mut pool = Rehearsal::new(&oracle::schema());
        pool.min_drivers = 1;
        pool.contribute("a", &[low, 120_000, high].map(|cents| earning(cents, "oslo"))).unwrap();
        view(&pool, &Question::Sql(MEDIAN_BY_CITY.into()))
    };
    assert_eq!(world([7, 1_000_000_000]), world([119_999, 120_000]));
}
