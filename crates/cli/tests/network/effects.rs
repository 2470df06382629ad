//! Regressions on a pool in which some cities have too few drivers.

use std::collections::{BTreeMap, BTreeSet};

use crate::harness::Cooperative;
use crate::trips::UNGUARDED;

#[test]
fn thin_cities_are_absorbed_pooled_or_dropped_where_they_would_be_refused() {
    let network = Cooperative::up(&format!(
        "{} --nodes 4 --committee 4",
        UNGUARDED.replace("--min-drivers 1", "--min-drivers 5")
    ));
    let rows = network.synthesize(1_500, 1);
    network.load(&rows).ok();
    let mut drivers = BTreeMap::<_, BTreeSet<_>>::new();
    rows.iter().for_each(|(driver, trip)| _ = drivers.entry(&trip.city).or_default().insert(driver));
    let in_large_cities = rows.iter().filter(|(_, trip)| drivers[&trip.city].len() >= 5).count();
    assert!((1..rows.len()).contains(&in_large_cities));

    let regress = |formula, more: &[&str]| network.run(&[&["regress", formula, "--timeout", "600s"], more].concat());
    let trips = |formula, more: &[&str]| regress(formula, more).ok().pop().unwrap()["n"].clone();
    let by_city = "base_pay_cents ~ distance_m + C(city)";
    regress(by_city, &[]).fails(3, "--thin pool");
    assert_eq!(trips(by_city, &["--thin", "pool"]), rows.len());
    assert_eq!(trips(by_city, &["--thin", "drop"]), in_large_cities);
    assert_eq!(trips("base_pay_cents ~ distance_m | city", &[]), rows.len());
    assert_eq!(trips("base_pay_cents ~ distance_m | driver_id", &["--se", "cluster"]), rows.len());
}

/// With the raw year a trip takes many more masks than were planned, so the second pass has other chunks than the first.
#[test]
fn a_second_pass_that_is_cut_anew_counts_every_trip_once() {
    let (network, rows) = crate::jobs::loaded("--nodes 4", 3_000);
    let [raw, centred] = ["year(started_at)", "I(year(started_at) - 2024)"].map(|year| {
        let formula = format!("base_pay_cents ~ distance_m + {year} * factor(isodow(started_at)) | city");
        network.run(&["regress", &formula, "--se", "cluster", "--timeout", "600s"]).ok().pop().unwrap()
    });
    assert_eq!(raw["n"], rows.len());
    let [raw, centred] = [raw, centred].map(|fit| fit["se"]["distance_m"].as_f64().unwrap());
    assert!((raw / centred - 1.0).abs() < 1e-4, "{raw} and {centred}");
}

/// Each hour's medians lie in many octaves, so the later rounds take far more for a trip than was planned.
#[test]
fn medians_that_lie_far_apart_are_found_exactly_in_rounds_that_are_cut_anew() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    let (usual, cities) = (network.synthesize(1, 1).remove(0).1, ledgerline_trips::cities(16));
    let row = |at: usize| {
        let (city, hour, own) = (at % 16, at / 16 % 24, at / (16 * 24));
        let trip = ledgerline_query::Trip {
            city: cities[city].clone(),
            started_at: format!("2024-03-01T{hour:02}:{own:02}:00Z").parse().unwrap(),
            base_pay_cents: 4096 + (hour * own) as u32,
            distance_m: 1 << city,
            ..usual.clone()
        };
        (format!("driver-{own}"), trip)
    };
    let rows = Vec::from_iter((0..16 * 24 * 3).map(row));
    network.load(&rows).ok();
    let sql =
        "SELECT median(base_pay_cents * distance_m), city, hour(started_at) FROM trips GROUP BY ALL ORDER BY 2, 3";
    let answer = network.run(&["query", sql, "--timeout", "180s"]).ok().pop().unwrap();
    let mut expected =
        Vec::from_iter((0..16 * 24).map(|at| ((4096 + at % 24) << (at / 24), &cities[at / 24], at % 24)));
    expected.sort_by_key(|it| (it.1, it.2));
    assert_eq!(answer["rows"], serde_json::json!(expected));
}

#[test]
fn a_median_ratio_beyond_the_usual_span_is_found_by_beginning_again() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    let rows = network.synthesize(301, 1);
    network.load(&rows).ok();
    let ratio = |trip: &ledgerline_query::Trip| 1_000_000 * u64::from(trip.base_pay_cents) / u64::from(trip.duration_s);
    let mut ratios = Vec::from_iter(rows.iter().map(|(_, trip)| ratio(trip)));
    ratios.sort_unstable();
    let median = ratios[(ratios.len() - 1) / 2];
    assert!(median > 1 << 14);
    let sql = "SELECT median(1000000 * base_pay_cents // duration_s), count(*) FROM trips";
    let answer = network.run(&["query", sql, "--timeout", "600s"]).ok().pop().unwrap();
    assert_eq!(answer["rows"], serde_json::json!([[median, rows.len()]]));
}
