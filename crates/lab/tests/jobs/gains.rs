//! The sums test, on shares. Three drivers are needed, and so 60 trips.

use std::ops::Range;

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Outputs, Question, Service, StandardErrors, Trip};

use crate::oracle::{self, PLATFORMS, paying};

const TIPS: &str = "SELECT platform, sum(tip_cents) FROM trips GROUP BY platform";

fn usual() -> Trip {
    let (platform, service) = (PLATFORMS[0].into(), Service::Ride);
    Trip { platform, service, tip_cents: 100, bonus_cents: 0, surge_pct: 100, ..paying(900, "oslo") }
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
    matches!(outputs(&Question::Sql(sql.into()), old, new), Outputs::Gain { is_enough: true, .. })
}

#[test]
fn a_cell_needs_its_trips_anew_and_no_driver_counts_for_more_than_twenty() {
    let old = [(0..9, 20, usual())];
    assert!(passes(TIPS, &old, &[(0..20, 3, usual())]));
    assert!(!passes(TIPS, &old, &[(0..19, 3, usual()), (19..20, 2, usual())]));
    assert!(!passes(TIPS, &old, &[]));
    // Two accomplices, however much they send and in however many uploads, leave 20 trips to others.
    let accomplices = [(0..2, 100, usual()), (0..2, 100, usual())];
    assert!(!passes(TIPS, &old, &[&accomplices[..], &[(2..21, 1, usual())]].concat()));
    assert!(passes(TIPS, &old, &[&accomplices[..], &[(2..32, 1, usual())]].concat()));
}

#[test]
fn one_old_trip_in_a_cell_of_its_own_fails_a_question_unless_its_filter_leaves_that_out() {
    let (old, new) = ([(0..1, 1, elsewhere())], [(0..9, 12, usual())]);
    assert!(!passes(TIPS, &old, &new));
    assert!(passes(&format!("SELECT sum(tip_cents) FROM trips WHERE platform = '{}'", PLATFORMS[0]), &old, &new));
    // Nothing tells which cell it was.
    assert_eq!(outputs(&Question::Sql(TIPS.into()), &old, &new), Outputs::Gain { is_enough: false, occupied: vec![] });
}

#[test]
fn a_column_that_is_read_needs_new_drivers_unless_the_cell_has_none_of_it() {
    let bonuses = "SELECT sum(bonus_cents), avg(surge_pct) FROM trips";
    for rare in [Trip { bonus_cents: 777, ..usual() }, Trip { surge_pct: 101, ..usual() }] {
        let (crowd, lone) = ((0..9, 12, usual()), [(50..51, 1, rare.clone())]);
        assert!(passes(bonuses, &[], std::slice::from_ref(&crowd)));
        // New trips without a bonus would hide nothing of an old one.
        assert!(!passes(bonuses, &lone, std::slice::from_ref(&crowd)));
        assert!(passes(TIPS, &lone, std::slice::from_ref(&crowd)));
        assert!(!passes(bonuses, &lone, &[crowd.clone(), (9..11, 5, rare.clone())]));
        assert!(passes(bonuses, &lone, &[crowd, (9..12, 1, rare)]));
    }
}

fn fit_passes(formula: &str, old: &[Uploads], new: &[Uploads]) -> bool {
    let question = Question::Regression { formula: formula.into(), filter: None, errors: StandardErrors::Classical };
    matches!(outputs(&question, old, new), Outputs::Gain { is_enough: true, .. })
}

#[test]
fn a_product_of_two_columns_needs_new_drivers_too() {
    let (bonus, both) = (Trip { tip_cents: 0, bonus_cents: 500, ..usual() }, Trip { bonus_cents: 500, ..usual() });
    let apart = [(0..5, 12, usual()), (5..10, 12, bonus), (10..11, 1, both.clone())];
    assert!(!fit_passes("tip_cents ~ bonus_cents", &[], &apart));
    assert!(!passes("SELECT sum(tip_cents * bonus_cents) FROM trips", &[], &apart));
    assert!(passes("SELECT sum(tip_cents), sum(bonus_cents) FROM trips", &[], &apart));
    assert!(fit_passes("tip_cents ~ bonus_cents", &[], &[&apart[..], &[(11..13, 1, both)]].concat()));
}

#[test]
fn a_regressions_cells_are_those_of_all_its_factors_together() {
    let delivery = |trip| Trip { service: Service::Delivery, ..trip };
    let new = [(0..9, 12, usual()), (0..9, 12, elsewhere()), (0..9, 12, delivery(usual()))];
    for factors in ["factor(platform) + factor(service)", "factor(platform) * factor(service)"] {
        let formula = format!("tip_cents ~ distance_m + {factors}");
        assert!(fit_passes(&formula, &[], &new));
        assert!(!fit_passes(&formula, &[(0..1, 1, delivery(elsewhere()))], &new));
    }
}

#[test]
fn a_question_that_is_not_about_standard_sums_never_passes() {
    assert!(!passes("SELECT city, sum(tip_cents) FROM trips GROUP BY city", &[], &[(0..9, 12, usual())]));
}
