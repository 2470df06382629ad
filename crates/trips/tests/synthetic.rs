//! What synthetic trips are like.

use std::collections::{BTreeSet, HashSet};

use ledgerline_query::{Schema, Trip};
use ledgerline_sharing::Digest;
use ledgerline_trips::{Driver, cities, default_cities, default_platforms, synthesize};

fn schema() -> Schema {
    Schema::new(default_cities(), default_platforms()).unwrap()
}

fn trips(schema: &Schema, rows: u64, seed: u64) -> Vec<Trip> {
    synthesize(schema, rows, seed).flat_map(|driver| driver.trips).collect()
}

#[test]
fn a_seed_gives_the_same_trips_everywhere() {
    // Benchmarks compare versions on these rows, so a change here makes their figures incomparable.
    assert_eq!(format!("{:?}", Digest::of("test", &trips(&schema(), 5000, 1))), "7ab1bb85a207");
    assert_eq!(trips(&schema(), 777, 1), trips(&schema(), 5000, 1)[..777]);
    assert_ne!(trips(&schema(), 10, 1), trips(&schema(), 10, 2));
}

#[test]
fn there_are_exactly_as_many_as_asked_all_valid_and_distinct_under_any_lists() {
    let widest = Schema::new(cities(512), (0..16).map(|index| format!("app-{index}")).collect()).unwrap();
    let narrowest = Schema::new(vec!["lagos".into()], vec!["bolt".into()]).unwrap();
    assert_eq!(widest.cities().len(), 512);
    for (schema, rows) in [(schema(), 0), (schema(), 1), (widest, 50_000), (narrowest, 1000)] {
        let trips = trips(&schema, rows, 3);
        assert_eq!([trips.len(), trips.iter().collect::<HashSet<_>>().len()], [rows as usize; 2]);
        trips.iter().for_each(|trip| schema.check(trip).unwrap());
    }
}

#[test]
fn drivers_are_uneven_and_a_few_work_in_several_cities() {
    let drivers: Vec<_> = synthesize(&schema(), 100_000, 4).collect();
    assert!((4500..5500).contains(&drivers.len()));
    assert!(drivers.iter().any(|driver| driver.trips.len() > 200));
    let roams = |driver: &&Driver| driver.trips.iter().map(|trip| &trip.city).collect::<BTreeSet<_>>().len() > 1;
    assert!((50..500).contains(&drivers.iter().filter(roams).count()));
}

#[test]
fn cities_differ_in_size_and_pay_and_some_trips_have_tips_surges_or_no_fare() {
    let trips = trips(&schema(), 100_000, 5);
    let [new_york, orlando] = ["new-york", "orlando"].map(|city| {
        let mut pay: Vec<_> = trips.iter().filter(|trip| trip.city == city).map(Trip::hourly_pay).collect();
        pay.sort();
        (pay.len(), pay[pay.len() / 2])
    });
    assert!(new_york.0 > 10 * orlando.0);
    assert!(1500 < orlando.1 && orlando.1 < new_york.1 && new_york.1 < 5000);
    let percent = |test: fn(&Trip) -> bool| trips.iter().filter(|trip| test(trip)).count() / 1000;
    assert!((30..70).contains(&percent(|trip| trip.tip_cents > 0)));
    assert!((5..25).contains(&percent(|trip| trip.surge_pct > 100)));
    assert!((5..30).contains(&percent(|trip| trip.rider_fare_cents.is_none())));
}
