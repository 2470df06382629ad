//! With reviewers, no sum rests on the few drivers who add something to it. Three drivers are enough here.

use ledgerline_query::Rows;

use crate::audited_tables::{AS_USUAL, Change, ON_LYFT, pool};
use crate::oracle::Trips;
use crate::queries::rows;
use crate::studies::{answer, is_held_out, paired, reviewed, table, upload};

const BONUS: Change = |it| it.bonus_cents = 737;
const BONUS_ON_LYFT: Change = |it| (it.bonus_cents, it.platform) = (737, "lyft".into());

/// The last of these figures gives away what is added by the trips with the second change, among those with the first.
const SUMS: [(&str, Change, Change); 11] = [
    ("sum(bonus_cents)", AS_USUAL, BONUS),
    ("avg(tip_cents)", |it| it.tip_cents = 0, AS_USUAL),
    ("avg(wait_s)", |it| it.wait_s = 0, AS_USUAL),
    ("sum(distance_m)", |it| it.distance_m = 0, AS_USUAL),
    ("sum(base_pay_cents)", |it| it.base_pay_cents = 0, AS_USUAL),
    ("avg(surge_pct)", AS_USUAL, |it| it.surge_pct = 170),
    ("sum(base_pay_cents), sum(base_pay_cents + bonus_cents)", AS_USUAL, BONUS),
    ("sum(base_pay_cents + bonus_cents), sum(base_pay_cents + 2 * bonus_cents)", AS_USUAL, BONUS),
    ("sum(3600 * (base_pay_cents + tip_cents) // duration_s), sum(hourly_pay)", AS_USUAL, BONUS),
    ("sum(base_pay_cents - tip_cents)", |it| it.tip_cents = it.base_pay_cents, AS_USUAL),
    ("sum(base_pay_cents // 5000)", AS_USUAL, |it| it.base_pay_cents = 9000),
];

/// Checks the last figure, alone and in a study.
fn check(trips: &Trips, figures: &str, is_shown: bool) {
    let sql = format!("SELECT count(*), {figures} FROM trips GROUP BY city");
    let taken = Trips::from_iter(trips.iter().filter(|(_, trip)| !is_held_out(trip)).cloned());
    let last = |answer: &Rows| answer.rows[0].last().cloned().filter(|_| !is_last_withheld(answer));
    let in_a_study = table(&answer(&reviewed(trips), &[&sql]), 0).clone();
    for (audited, trips) in [(rows(&pool(trips, 2), &sql), trips), (in_a_study, &taken)] {
        assert_eq!(last(&audited), is_shown.then(|| last(&rows(&pool(trips, 0), &sql)).unwrap()), "{sql}");
    }
}

fn is_last_withheld(answer: &Rows) -> bool {
    answer.withheld_values.contains(&[0, answer.columns.len() - 1])
}

#[test]
fn a_sum_is_shown_only_once_enough_drivers_add_to_it() {
    for (figures, usual, adding) in SUMS {
        for drivers in [2, 3] {
            check(&paired(&[(4, usual), (drivers, adding)]), figures, drivers == 3);
        }
    }
}

#[test]
fn an_amount_that_nobody_has_withholds_nothing() {
    for (figures, usual, _) in SUMS {
        check(&paired(&[(4, usual)]), figures, true);
    }
}

#[test]
fn a_rare_amount_withholds_no_sum_from_which_it_cannot_be_parted() {
    let trips = paired(&[(4, AS_USUAL), (1, BONUS)]);
    check(&trips, "sum(tip_cents), sum(base_pay_cents + tip_cents + bonus_cents)", true);
    check(&trips, "avg(3600 * (base_pay_cents + bonus_cents) // duration_s), avg(hourly_pay)", true);
}

#[test]
fn two_sums_do_not_differ_by_a_lone_bonus_among_many_trips() {
    let (all, on_uber) = ("sum(bonus_cents)", "sum(bonus_cents) FILTER (WHERE platform = 'uber')");
    for drivers in [1, 3] {
        let trips = paired(&[(4, BONUS), (4, ON_LYFT), (drivers, BONUS_ON_LYFT)]);
        check(&trips, &format!("{all}, {on_uber}"), drivers == 3);
        let apart = answer(&reviewed(&trips), &[all, on_uber].map(|it| format!("SELECT count(*), {it} FROM trips")));
        assert_eq!([0, 1].map(|at| is_last_withheld(table(&apart, at))), [false, drivers < 3]);
    }
}

#[test]
fn only_new_drivers_hide_a_bonus_under_a_subquery_too() {
    for source in ["trips", "(SELECT sum(bonus_cents) AS bonus_cents FROM trips GROUP BY driver_id)"] {
        for drivers in [1, 3] {
            let mut pool = reviewed(&paired(&[(5, BONUS)]));
            pool.age();
            upload(&mut pool, &paired(&[(4, AS_USUAL), (drivers, BONUS)]));
            let shown = rows(&pool, &format!("SELECT count(*), sum(bonus_cents) FROM {source}"));
            assert_eq!(is_last_withheld(&shown), drivers < 3, "{source}");
        }
    }
}
