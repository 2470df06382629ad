//! Rounds that read running figures. Their totals must be a scan's, element for element, which the other modules hold against oracles.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Question, Rate, SmallCities, Trip};

use crate::oracle::{self, CITIES, Dice, paying};

const PAY: &str = "base_pay_cents + tip_cents + bonus_cents";
const NET: &str =
    "18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m) // (5 * sum(duration_s + wait_s))";

/// Drivers who come back to their cities, with old uploads and new ones, and rates at each edge of the span and far beyond it.
fn pool(has_long_driver: bool) -> Rehearsal {
    let mut pool = Rehearsal::new(&oracle::schema().with_spare(2).unwrap());
    pool.min_drivers = 3;
    let (mut dice, edges) = (Dice::new(3), [0, 1, 255, 256, 4095, 4096, 16_383, 16_384, 16_385, 131_071]);
    let plain = |cents, city| Trip { wait_s: 0, distance_m: 0, ..paying(cents, city) };
    for upload in 0..3 {
        for driver in 0..12 {
            let trip = |_| Trip { distance_m: 900, ..plain(1000 + dice.below(5000) as u32, CITIES[dice.below(4)]) };
            pool.contribute(&driver.to_string(), &Vec::from_iter((0..3).map(trip))).unwrap();
        }
        pool.contribute("odd", &Vec::from_iter((0..6).map(|_| dice.trip()))).unwrap();
        // It is in a city where its driver has trips, and is none of them.
        pool.pad(&upload.to_string(), 4);
        if upload == 1 {
            pool.age();
        }
    }
    for (driver, cents) in edges.into_iter().enumerate() {
        pool.contribute(&format!("edge {driver}"), &[plain(cents, CITIES[driver % 3])]).unwrap();
    }
    pool.pad("padder", 4);
    for _ in 0..2 * usize::from(has_long_driver) {
        pool.contribute("long", &vec![plain(131_071, CITIES[1]); 600]).unwrap();
    }
    pool
}

fn of_drivers(values: &str, rate: &str, rest: &str) -> String {
    format!("SELECT {values} FROM (SELECT city, {rate} AS rate FROM trips GROUP BY driver_id, city) {rest}")
}

/// Which of a job's rounds read the figures.
fn rounds(pool: &Rehearsal, figures: &[Rehearsal; 2], sql: &str) -> Vec<bool> {
    let totals = pool.totals_by_figures(&pool.job(&Question::Sql(sql.into())).unwrap(), figures);
    for [stored, scanned] in totals.iter().flatten() {
        assert_eq!(stored, scanned, "{sql}");
    }
    totals.iter().map(Option::is_some).collect()
}

#[track_caller]
fn assert_served(pool: &Rehearsal, figures: &[Rehearsal; 2], sql: &str) {
    let rounds = rounds(pool, figures, sql);
    assert!(rounds.len() >= 3 && !rounds.contains(&false), "{sql}: {rounds:?}");
}

#[test]
fn each_rates_median_by_city_has_the_totals_of_a_scan_in_every_round_however_it_is_spelt() {
    let online =
        "(7200 * sum(tip_cents) + sum(bonus_cents + base_pay_cents) * 7200) // sum(2 * wait_s + duration_s * 2)";
    let on_trips = format!("sum({PAY}) * 3600 // sum(duration_s)");
    for (rate, spelling) in [(Rate::Net, NET), (Rate::Online, online), (Rate::OnTrips, &on_trips)] {
        for pool in [false, true].map(pool) {
            assert_served(&pool, &pool.figures(rate), &of_drivers("city, median(rate)", spelling, "GROUP BY city"));
        }
    }
}

#[test]
fn other_quantiles_counts_and_cities_have_them_too_with_an_audit_or_small_cities() {
    let mut pool = pool(false);
    let figures = pool.figures(Rate::Net);
    let several = of_drivers("city, count(*), quantile_disc(rate, [0.25, 0.75])", NET, "GROUP BY city");
    let floor = of_drivers("city, median(rate), sum(CASE WHEN rate < 3000 THEN 1 ELSE 0 END)", NET, "GROUP BY city");
    let some_cities = of_drivers("median(rate)", NET, &format!("WHERE city IN ('{}', '{}')", CITIES[0], CITIES[2]));
    [&several, &floor, &some_cities].into_iter().for_each(|sql| assert_served(&pool, &figures, sql));
    pool.reviewers = 2;
    for others_since in [None, Some(70)] {
        pool.small_cities = SmallCities { cities: vec![1], others_since };
        [&several, &some_cities].into_iter().for_each(|sql| assert_served(&pool, &figures, sql));
        rounds(&pool, &figures, &floor);
    }
}

#[test]
fn a_round_divides_if_it_needs_more_than_the_figures_or_tests_drivers_by_their_rates() {
    let pool = pool(false);
    let (figures, by_city) = (pool.figures(Rate::Net), "GROUP BY city");
    let median = |rate: &str| of_drivers("city, median(rate)", rate, by_city);
    for sql in [
        median(&NET.replace("42", "41")),
        median(&format!("3600 * (sum({PAY} + 5) - 5) // sum(duration_s)")),
        median(NET).replace("FROM trips", "FROM trips WHERE platform <> 'bolt'"),
        median(NET).replace("driver_id, city", "driver_id, city, service"),
        median(NET).replace("driver_id, city", "driver_id, city HAVING count(*) > 1"),
        of_drivers("city, median(rate), sum(rate)", NET, by_city),
        of_drivers("city, median(rate), count(*) FILTER (WHERE rate < 3000)", NET, by_city),
        of_drivers("city, median(rate)", NET, "WHERE rate > 2000 GROUP BY city"),
        of_drivers("rate < 3000, median(rate)", NET, "GROUP BY 1"),
        format!("SELECT median(rate) FROM (SELECT {NET} AS rate FROM trips GROUP BY driver_id)"),
    ] {
        assert!(!rounds(&pool, &figures, &sql).contains(&true), "{sql}");
    }
}

#[test]
fn a_job_that_begins_again_with_whole_quotients_divides() {
    let mut pool = pool(false);
    (0..3).for_each(|driver| pool.contribute(&format!("rich {driver}"), &[paying(50_000, CITIES[4])]).unwrap());
    let rounds = rounds(
        &pool,
        &pool.figures(Rate::OnTrips),
        &of_drivers("city, median(rate)", &format!("3600 * sum({PAY}) // sum(duration_s)"), "GROUP BY city"),
    );
    assert!(rounds[0] && rounds.len() > 1 && !rounds[1..].contains(&true), "{rounds:?}");
}
