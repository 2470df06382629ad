//! The rule of ten drivers, inside a cell. What it does not stop needs review, as `query/tests/disclosure.rs` shows.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Question, Refusal, StandardErrors, Trip};
use serde_json::json;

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
fn an_aggregate_that_too_few_drivers_feed_is_withheld_alone() {
    let far = format!("FILTER (WHERE {FAR})");
    let sql = format!(
        "SELECT count(*), sum(tip_cents) {far}, median(tip_cents) {far}, count(*) - count(*) {far}, count(*) FILTER (WHERE NOT {FAR})
        FROM trips"
    );
    for (far, expected) in [(0, json!([[8, null, null, null, 8]])), (2, json!([[10, null, null, null, 8]]))] {
        let answer = rows(&world(far), &sql);
        assert_eq!((json!(answer.rows), answer.withheld_values), (expected, vec![[0, 1], [0, 2], [0, 3]]));
    }
    let answer = rows(&world(3), &sql);
    assert_eq!((json!(answer.rows), answer.withheld_values), (json!([[11, 303, 101, 8, 8]]), vec![]));
}

#[test]
fn a_row_is_withheld_if_it_has_no_aggregate_left_or_its_having_reads_a_thin_one() {
    for sql in [
        format!("SELECT sum(tip_cents) FILTER (WHERE {FAR}) FROM trips"),
        format!("SELECT count_if({FAR}), count_if({FAR} AND tip_cents > 0) FROM trips"),
        format!("SELECT count(*) FROM trips HAVING sum(tip_cents) FILTER (WHERE {FAR}) > 0"),
    ] {
        assert_eq!((rows(&world(1), &sql).withheld.len(), rows(&world(4), &sql).rows.len()), (1, 1), "{sql}");
    }
}

#[test]
fn no_factor_of_a_formula_picks_out_one_driver() {
    let (alone, in_company) = (world(1), world(4));
    for term in [format!("I({FAR})"), format!("wait_s:I({FAR})")] {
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

#[test]
fn in_a_list_of_quantiles_only_those_too_near_an_end_are_withheld() {
    let answer = rows(&world(1), "SELECT quantile_disc(tip_cents, [0.1, 0.5, 0.75, 0.9]) FROM trips");
    assert_eq!((json!(answer.rows), answer.withheld_values), (json!([[[null, 103, 105, null]]]), vec![[0, 0]]));
}
