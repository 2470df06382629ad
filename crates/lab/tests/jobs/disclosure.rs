//! A prying analyst knows that one driver, and nobody else, drove more than 900 km in one trip, and wants that trip's tip.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Question, Refusal, StandardErrors, Trip};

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
