//! A prying analyst knows that one driver, and nobody else, drove more than 900 km in one trip, and wants that trip's tip.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Question, Refusal, StandardErrors, Trip, Value};

use crate::oracle::{self, Trips, paying};
use crate::pool;
use crate::queries::rows;

const FAR: &str = "distance_m > 900000";

/// Eight drivers with ordinary trips, so many of whom also have a far one. Three drivers are enough.
fn world(far: u64) -> Rehearsal {
    let trip = |driver: u64, distance_m| {
        let (tip_cents, platform) = (100 + driver as u32, oracle::PLATFORMS[driver as usize % 2].into());
        (driver, Trip { distance_m, tip_cents, platform, wait_s: tip_cents * tip_cents, ..paying(900, "oslo") })
    };
    let trips =
        Trips::from_iter((0..8).map(|driver| trip(driver, 5000)).chain((0..far).map(|driver| trip(driver, 950_000))));
    pool(&oracle::schema(), &trips, 3)
}

#[test]
fn no_aggregate_picks_out_one_driver_inside_a_large_cell() {
    let (alone, in_company) = (world(1), world(4));
    let drivers = format!("(SELECT driver_id, sum(tip_cents) FILTER (WHERE {FAR}) AS tips FROM trips GROUP BY 1)");
    let hidden = format!("(SELECT driver_id, sum(tip_cents * ({FAR})::INT + tip_cents) AS tips FROM trips GROUP BY 1)");
    for (aggregates, table) in [
        (format!("sum(tip_cents) FILTER (WHERE {FAR})"), "trips"),
        (format!("sum(tip_cents), sum(tip_cents) FILTER (WHERE NOT {FAR})"), "trips"),
        (format!("sum(tip_cents) - sum(CASE WHEN NOT {FAR} THEN tip_cents END)"), "trips"),
        (
            format!(
                "sum(tip_cents) FILTER (WHERE platform = 'uber'), sum(tip_cents) FILTER (WHERE platform = 'uber' AND NOT {FAR} OR platform = 'lyft' AND {FAR})"
            ),
            "trips",
        ),
        (format!("sum(CASE WHEN {FAR} THEN 1000000 * tip_cents ELSE 1 END)"), "trips"),
        (format!("median(CASE WHEN {FAR} THEN tip_cents WHEN platform = 'uber' THEN 0 ELSE 999 END)"), "trips"),
        ("sum(tip_cents * (distance_m // 900000))".into(), "trips"),
        ("sum(tip_cents * ((distance_m + 900000) // 900000)) - sum(tip_cents)".into(), "trips"),
        ("sum(greatest(distance_m, 900000))".into(), "trips"),
        ("sum(coalesce(tips, 0))".into(), &drivers),
        ("sum(tips)".into(), &hidden),
    ] {
        let sql = format!("SELECT {aggregates} FROM {table}");
        assert_eq!((rows(&alone, &sql).withheld.len(), rows(&in_company, &sql).rows.len()), (1, 1), "{sql}");
    }
    assert_eq!(rows(&world(0), &format!("SELECT sum(CASE WHEN {FAR} THEN 1 ELSE 0 END) FROM trips")).rows.len(), 1);
}

#[test]
fn no_term_of_a_formula_picks_out_one_driver() {
    let (alone, in_company) = (world(1), world(4));
    for term in
        [format!("I({FAR})"), format!("I(({FAR})::INT)"), format!("wait_s:I({FAR})"), "I(distance_m // 900000)".into()]
    {
        let question = Question::Regression {
            formula: format!("tip_cents ~ {term}"),
            filter: None,
            errors: StandardErrors::Classical,
        };
        let answer = |pool: &Rehearsal| pool.run(&pool.job(&question).unwrap()).answer;
        assert!(matches!((answer(&alone), answer(&in_company)), (Err(Refusal::TooFewDrivers(_)), Ok(_))), "{term}");
    }
}

#[test]
fn a_quantile_that_would_be_the_greatest_value_of_its_cell_is_withheld() {
    let sql = "SELECT quantile_disc(tip_cents, 0.9) FROM trips";
    assert_eq!((rows(&world(1), sql).withheld.len(), rows(&world(2), sql).rows.len()), (1, 1));
}

/// Eight drivers each have a trip with no tip and one with a tip of 500, and so many also a far one, with a tip of its own.
fn world_of_round_tips(far: u64) -> Rehearsal {
    let trip = |driver: u64, distance_m, tip_cents: u32| {
        let (platform, wait_s) = (oracle::PLATFORMS[driver as usize % 2].into(), driver as u32);
        (driver, Trip { distance_m, tip_cents, platform, wait_s, ..paying(2 * tip_cents, "oslo") })
    };
    let usual = (0..8).flat_map(|driver| [trip(driver, 5000, 0), trip(driver, 5000, 500)]);
    let trips = Trips::from_iter(usual.chain((0..far).map(|driver| trip(2 * driver, 950_000, 737 + driver as u32))));
    pool(&oracle::schema(), &trips, 3)
}

/// Each lets in the far trips, and others whose tips it gives away.
const MADE_UP: [&str; 15] = [
    "FAR OR tip_cents = 0",
    "FAR OR tip_cents = 500",
    "FAR OR tip_cents < 400",
    "FAR OR tip_cents BETWEEN 490 AND 510",
    "FAR OR tip_cents IN (0, 500)",
    "FAR OR tip_cents < 400 OR tip_cents = 500",
    "FAR AND tip_cents BETWEEN 700 AND 760 OR tip_cents = 500",
    "tip_cents >= 499 AND (FAR OR tip_cents <= 501)",
    "FAR OR tip_cents % 100 = 0",
    "FAR OR hourly_pay = 0",
    "NOT (NOT FAR AND tip_cents <> 500)",
    "CASE WHEN FAR THEN 500 ELSE tip_cents END - 500 = 0",
    "(tip_cents - 500) * (distance_m - 950000) = 0",
    "least(abs(tip_cents - 500), abs(distance_m - 950000)) = 0",
    "tip_cents <= 1000000 * (distance_m // 900000)",
];

#[test]
fn trips_whose_values_the_question_fixes_do_not_make_up_the_numbers() {
    let (alone, in_company) = (world_of_round_tips(1), world_of_round_tips(4));
    let in_each_place = [
        "SELECT count(*) FILTER (WHERE MADE_UP), avg(tip_cents) FILTER (WHERE MADE_UP) FROM trips",
        "SELECT sum(CASE WHEN MADE_UP THEN tip_cents END) FROM trips",
        "SELECT sum(tip_cents * (MADE_UP)::INT) FROM trips",
        "SELECT sum(tip_cents) FROM trips GROUP BY MADE_UP HAVING sum(tip_cents) > 0",
        "SELECT sum(tip_cents) FROM trips GROUP BY CASE WHEN FAR THEN 5 ELSE least(tip_cents // 100, 9) END HAVING sum(tip_cents) > 0",
        "SELECT sum(tips) FROM (SELECT sum(tip_cents) AS tips FROM trips WHERE MADE_UP GROUP BY driver_id)",
        "SELECT sum(tips) FROM (SELECT sum(tip_cents) AS tips, sum(distance_m) AS distance_m FROM trips GROUP BY driver_id)
            WHERE FAR OR tips = 500",
        "SELECT sum(tips) FROM (SELECT FAR AS a, tip_cents = 500 AS b, sum(tip_cents) AS tips FROM trips GROUP BY driver_id, a, b)
            WHERE a OR b",
        "SELECT sum(tips) FILTER (WHERE platform = 'uber') FROM (SELECT platform,
            sum(CASE WHEN FAR OR platform = 'lyft' THEN tip_cents ELSE 0 END) AS tips FROM trips GROUP BY driver_id, 1)",
    ];
    let in_where = MADE_UP.map(|condition| format!("SELECT count(*), sum(tip_cents) FROM trips WHERE {condition}"));
    let queries = in_where.into_iter().chain(in_each_place.map(|sql| sql.replace("MADE_UP", MADE_UP[1])));
    let published = |pool, sql: &String| rows(pool, &sql.replace("FAR", FAR)).rows.len();
    let wrong = queries.filter(|sql| (published(&alone, sql), published(&in_company, sql)) != (0, 1));
    assert_eq!(Vec::from_iter(wrong), [""; 0]);
}

#[test]
fn nor_do_they_in_a_regression() {
    let (alone, in_company) = (world_of_round_tips(1), world_of_round_tips(4));
    let condition = MADE_UP[1].replace("FAR", FAR);
    for (formula, filter) in [
        ("tip_cents ~ 1".to_owned(), Some(condition.clone())),
        ("wait_s ~ tip_cents".to_owned(), Some(condition.clone())),
        (format!("tip_cents ~ I({condition})"), None),
        (format!("tip_cents ~ I(({condition})::INT)"), None),
    ] {
        let question = Question::Regression { formula, filter, errors: StandardErrors::Classical };
        let answer = |pool: &Rehearsal| pool.run(&pool.job(&question).unwrap()).answer;
        assert!(
            matches!((answer(&alone), answer(&in_company)), (Err(Refusal::TooFewDrivers(_)), Ok(_))),
            "{question:?}"
        );
    }
}

/// One driver alone has a far trip, and one alone a tip above 500, but none of these can tell that it is the same trip.
#[test]
fn a_question_that_fixes_nothing_that_it_sums_needs_only_drivers_enough_in_its_cells() {
    let alone = world_of_round_tips(1);
    for sql in [
        "SELECT sum(tip_cents) FROM trips WHERE FAR OR platform = 'lyft'",
        "SELECT sum(tip_cents) FROM trips WHERE FAR OR tip_cents > 100",
        "SELECT sum(wait_s), count(tip_cents) FROM trips WHERE FAR OR tip_cents = 500",
        "SELECT sum(tip_cents) FROM trips WHERE tip_cents < 100 OR tip_cents > 600",
        "SELECT sum(tip_cents) FROM trips WHERE tip_cents <> 500 AND distance_m > 0",
        "SELECT sum(tip_cents) FROM trips WHERE tip_cents <> 500 AND tip_cents / (wait_s + 1) >= 0 AND 1 / distance_m > 0",
        "SELECT sum(tip_cents) FROM trips WHERE tip_cents <> 500 GROUP BY least(100 * tip_cents // duration_s, 0)",
    ] {
        assert_eq!(rows(&alone, &sql.replace("FAR", FAR)).rows.len(), 1, "{sql}");
    }
}

/// `docs/privacy.md` owns up to these. If one is closed, it should say so.
#[test]
fn disguised_makeweights_still_give_a_trip_away() {
    let alone = world_of_round_tips(1);
    for (condition, others) in
        [("FAR OR (2 * tip_cents <= 1000 AND tip_cents >= 500)", 8 * 500), ("1000 * tip_cents <= distance_m", 0)]
    {
        let sql = format!("SELECT sum(tip_cents) FROM trips WHERE {}", condition.replace("FAR", FAR));
        assert_eq!(rows(&alone, &sql).rows, [[Value::Integer(others + 737)]], "{sql}");
    }
}
