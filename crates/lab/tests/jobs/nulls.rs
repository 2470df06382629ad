//! NULL, where a plan could fold it away.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::Trip;
use serde_json::json;

use crate::oracle::{self, paying};
use crate::pool;
use crate::queries::rows;

/// Three drivers in each city, and none in Lima knows a fare.
fn fares_in_oslo_alone() -> Rehearsal {
    let trip = |driver| match driver {
        0..3 => Trip { rider_fare_cents: None, ..paying(700, "lima") },
        _ => Trip { rider_fare_cents: Some(900), ..paying(700, "oslo") },
    };
    pool(&oracle::schema(), &Vec::from_iter((0..6).map(|driver| (driver, trip(driver)))), 3)
}

#[test]
fn whatever_reads_an_aggregate_of_no_rows_is_withheld() {
    let pool = fares_in_oslo_alone();
    for aggregate in ["sum(rider_fare_cents)", "avg(rider_fare_cents)", "sum(wait_s) FILTER (WHERE city = 'oslo')"] {
        let sql = format!("SELECT city, count(*), {aggregate} IS NULL AS none FROM trips GROUP BY city ORDER BY none");
        let answer = rows(&pool, &sql);
        assert_eq!(json!(answer.rows), json!([["oslo", 3, false], ["lima", 3, null]]), "{sql}");
        assert_eq!(answer.withheld_values, [[1, 2]], "{sql}");

        for (having, kept) in [("@ IS NOT NULL", json!([["oslo", 3]])), ("@ IS NULL", json!([]))] {
            let sql = format!("SELECT city, count(*) FROM trips GROUP BY 1 HAVING {having}").replace('@', aggregate);
            let answer = rows(&pool, &sql);
            assert_eq!(json!(answer.rows), kept, "{sql}");
            assert!(json!(answer.withheld).as_array().unwrap().contains(&json!(["lima"])), "{sql}");
        }
    }
    for having in ["@ IS NOT NULL", "@ < 5 OR @ >= 5"] {
        let sql = format!("SELECT city, count(*), @ FROM trips GROUP BY 1 HAVING {having}");
        let answer = rows(&pool, &sql.replace('@', "median(rider_fare_cents)"));
        assert_eq!(json!(answer.rows), json!([["oslo", 3, 900]]), "{sql}");
    }
}

#[test]
fn dividing_by_a_null_gives_null_though_the_divisor_could_only_be_one_constant() {
    let pool = fares_in_oslo_alone();
    for (op, divisor) in [("//", 5), ("%", 3), ("//", -5), ("//", 1)] {
        let sql = format!(
            "SELECT sum(coalesce(base_pay_cents {op} CASE WHEN surge_pct > 2000 THEN {divisor} END, 0)),
                sum(base_pay_cents + 1) {op} CASE WHEN count(*) < 0 THEN {divisor} END FROM trips"
        );
        assert_eq!(json!(rows(&pool, &sql).rows), json!([[0, null]]), "{sql}");
    }
}
