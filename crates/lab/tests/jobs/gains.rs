//! The sums test, on shares. Three drivers are needed, and so 60 trips.

use std::ops::Range;

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Outputs, Question, Service, StandardErrors, Sums, Trip};

use crate::oracle::{self, PLATFORMS, paying};

const WAITS: &str = "SELECT platform, sum(wait_s) FROM trips GROUP BY platform";

fn usual() -> Trip {
    let (platform, service) = (PLATFORMS[0].into(), Service::Ride);
    Trip { platform, service, wait_s: 100, distance_m: 0, surge_pct: 100, ..paying(900, "oslo") }
}

fn elsewhere() -> Trip {
    Trip { platform: PLATFORMS[1].into(), ..usual() }
}

/// Some drivers, and how many of one trip each sends.
type Uploads = (Range<u32>, usize, Trip);

fn outputs(question: &Question, old: &[Uploads], new: &[Uploads]) -> Outputs {
    let mut pool = Rehearsal::new(&oracle::schema());
    (pool.min_drivers, pool.chunk_rows) = (3, 64);
    for uploads in [old, new] {
        pool.age();
        for (drivers, trips, trip) in uploads {
            drivers
                .clone()
                .for_each(|driver| pool.contribute(&driver.to_string(), &vec![trip.clone(); *trips]).unwrap());
        }
    }
    pool.sums_test(question).unwrap().outputs
}

fn passes(sql: &str, old: &[Uploads], new: &[Uploads]) -> bool {
    outputs(&Question::Sql(sql.into()), old, new) == Outputs::Short(Vec::new())
}

#[test]
fn a_cell_needs_its_trips_anew_and_no_driver_counts_for_more_than_twenty() {
    let old = [(0..9, 20, usual())];
    assert!(passes(WAITS, &old, &[(0..20, 3, usual())]));
    assert!(!passes(WAITS, &old, &[(0..19, 3, usual()), (19..20, 2, usual())]));
    assert!(!passes(WAITS, &old, &[]));
    // Two accomplices, however much they send and in however many uploads, leave 20 trips to others.
    let accomplices = [(0..2, 100, usual()), (0..2, 100, usual())];
    assert!(!passes(WAITS, &old, &[&accomplices[..], &[(2..21, 1, usual())]].concat()));
    assert!(passes(WAITS, &old, &[&accomplices[..], &[(2..32, 1, usual())]].concat()));
}

#[test]
fn one_old_trip_in_a_cell_of_its_own_fails_a_question_unless_its_filter_leaves_that_out() {
    let (old, new) = ([(0..1, 1, elsewhere())], [(0..9, 12, usual())]);
    assert!(!passes(WAITS, &old, &new));
    assert!(passes(&format!("SELECT sum(wait_s) FROM trips WHERE platform = '{}'", PLATFORMS[0]), &old, &new));
    // A total's own cell would pass, but the test's cells are always the same.
    let Outputs::Short(short) = outputs(&Question::Sql("SELECT sum(wait_s) FROM trips".into()), &old, &new) else {
        panic!("it is no verdict")
    };
    let refusal = Sums::refusal(&oracle::schema(), &short).to_string();
    let (_, offered) = refusal.split_once("WHERE ").unwrap();
    assert_eq!(offered, "NOT (platform = 'lyft' AND service = 'ride')");
    assert!(passes(&format!("SELECT sum(wait_s) FROM trips WHERE {offered}"), &old, &new));
}

#[test]
fn a_column_that_is_read_needs_new_drivers_unless_the_cell_has_none_of_it() {
    let rare_columns = "SELECT sum(distance_m), avg(surge_pct) FROM trips";
    for rare in [Trip { distance_m: 777, ..usual() }, Trip { surge_pct: 101, ..usual() }] {
        let (crowd, lone) = ((0..9, 12, usual()), [(50..51, 1, rare.clone())]);
        assert!(passes(rare_columns, &[], std::slice::from_ref(&crowd)));
        // New trips without a surge would hide nothing of an old one.
        assert!(!passes(rare_columns, &lone, std::slice::from_ref(&crowd)));
        assert!(passes(WAITS, &lone, std::slice::from_ref(&crowd)));
        assert!(!passes(rare_columns, &lone, &[crowd.clone(), (9..11, 5, rare.clone())]));
        assert!(passes(rare_columns, &lone, &[crowd, (9..12, 1, rare)]));
    }
}

fn fit_passes(formula: &str, old: &[Uploads], new: &[Uploads]) -> bool {
    let question = Question::Regression { formula: formula.into(), filter: None, errors: StandardErrors::Classical };
    outputs(&question, old, new) == Outputs::Short(Vec::new())
}

#[test]
fn a_product_of_two_columns_needs_new_drivers_too() {
    let (far, both) = (Trip { wait_s: 0, distance_m: 500, ..usual() }, Trip { distance_m: 500, ..usual() });
    let apart = [(0..5, 12, usual()), (5..10, 12, far), (10..11, 1, both.clone())];
    assert!(!fit_passes("wait_s ~ distance_m", &[], &apart));
    assert!(!passes("SELECT sum(wait_s * distance_m) FROM trips", &[], &apart));
    assert!(passes("SELECT sum(wait_s), sum(distance_m) FROM trips", &[], &apart));
    assert!(fit_passes("wait_s ~ distance_m", &[], &[&apart[..], &[(11..13, 1, both)]].concat()));
}

#[test]
fn a_regression_is_tested_on_every_platform_and_service_whatever_its_factors() {
    let delivery = |trip| Trip { service: Service::Delivery, ..trip };
    let new = [(0..9, 12, usual()), (0..9, 12, elsewhere()), (0..9, 12, delivery(usual()))];
    for factors in ["1", "factor(platform)", "factor(platform) + factor(service)", "factor(platform) * factor(service)"]
    {
        let formula = format!("wait_s ~ duration_s + {factors}");
        assert!(fit_passes(&formula, &[], &new));
        assert!(!fit_passes(&formula, &[(0..1, 1, delivery(elsewhere()))], &new));
    }
}

#[test]
fn a_question_that_is_not_about_standard_sums_never_passes() {
    let question = Question::Sql("SELECT city, sum(wait_s) FROM trips GROUP BY city".into());
    assert!(Rehearsal::new(&oracle::schema()).sums_test(&question).is_err());
}
