//! With reviewers, no sum rests on the few drivers who add something to it. Three drivers are enough here.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Plan, Question, Rows, Schema};

use crate::audited_tables::{AS_USUAL, Change, ON_LYFT, pool};
use crate::oracle::{self, Trips};
use crate::queries::rows;
use crate::studies::{answer, is_held_out, paired, reviewed, study, table, upload};

const BONUS: Change = |it| it.bonus_cents = 737;
const SMALL_TIP: Change = |it| it.tip_cents = 2;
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
    ("sum(tip_cents // 100)", SMALL_TIP, AS_USUAL),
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

const BY_DRIVER: &str = "(SELECT count(*) AS n, count_if(platform = 'uber') AS on_uber, sum(base_pay_cents) AS pay,
    sum(tip_cents) AS tips FROM trips GROUP BY driver_id)";

#[test]
fn a_quotient_of_drivers_totals_is_an_amount_too() {
    let sql = format!("SELECT count(*), sum(100 * tips // pay) FROM {BY_DRIVER} WHERE pay > 0");
    for drivers in [0, 1, 2, 3] {
        let trips = paired(&[(4, SMALL_TIP), (drivers, AS_USUAL)]);
        let [unreviewed, audited] = [0, 2].map(|reviewers| rows(&pool(&trips, reviewers), &sql));
        assert_eq!(is_last_withheld(&audited), matches!(drivers, 1 | 2), "{drivers}");
        assert!(is_last_withheld(&audited) || audited.rows == unreviewed.rows, "{drivers}");
    }
}

/// Whether reviewers' networks refuse a query or a formula for its rounding. That is the same alone and in a study.
fn is_refused(text: &str) -> bool {
    let study = study(&[text]);
    let [alone, among] = [&study.named_questions()[0].question, &study].map(|question| {
        Plan::new(&oracle::schema(), question).expect(text);
        Plan::to_run(&oracle::schema(), question, 2).err().map(|it| it.to_string().contains("could pick out one trip"))
    });
    // A study sums nothing over a subquery.
    assert!(alone != Some(false) && (among == alone || text.contains("driver_id")), "{text}");
    alone.is_some()
}

#[test]
fn a_study_whose_audit_takes_several_rounds_withholds_just_the_rare_amounts() {
    let sums = ["base_pay_cents", "tip_cents", "distance_m", "wait_s", "surge_pct", "bonus_cents"]
        .map(|it| format!("sum({it})"));
    let texts = [
        format!("SELECT {} FROM trips GROUP BY city", sums.join(", ")),
        "SELECT count(*) FROM trips GROUP BY hour(started_at)".into(),
        "SELECT count(*) FROM trips GROUP BY day(started_at)".into(),
    ];
    let surge: Change = |it| it.surge_pct = 170;
    for (with_a_surge, with_a_bonus, rare) in [(2, 3, 4), (3, 2, 5)] {
        let pool = reviewed(&paired(&[(with_a_surge, surge), (with_a_bonus, BONUS)]));
        assert!(pool.job(&study(&texts)).unwrap().cost().rounds > 1 + texts.len());
        assert_eq!(table(&answer(&pool, &texts), 0).withheld_values, [[0, rare]]);
    }
}

/// Each way to add a value up over trips.
fn summing(value: &str) -> [String; 4] {
    [
        format!("SELECT sum({value}) FROM trips"),
        format!("SELECT avg(if(platform = 'uber', 1 + {value}, 0)) FROM trips"),
        format!("SELECT sum(a) FROM (SELECT sum({value}) AS a FROM trips GROUP BY driver_id)"),
        format!("duration_s ~ I({value})"),
    ]
}

#[test]
fn rounding_that_could_stand_in_for_a_condition_is_refused() {
    for value in [
        "base_pay_cents % 2100",
        "base_pay_cents - base_pay_cents % 100",
        "base_pay_cents // 2100",
        "base_pay_cents // 1000",
        "distance_m // 1001",
        "duration_s // 3600",
        "(1000000 - base_pay_cents) // 100",
        "2099 * base_pay_cents // 2100",
        "tip_cents // (1 + distance_m // 5000)",
        "distance_m * ((duration_s + 65500) // 65536)",
        "1000000 * base_pay_cents // (1 + 1000 * abs(distance_m - 123457))",
        "1000000 * base_pay_cents // (duration_s - wait_s)",
        "100 * base_pay_cents // greatest(distance_m, 210000)",
        "(100000 * base_pay_cents + tip_cents) // duration_s",
        "1000 * (tip_cents + tip_cents) // duration_s",
    ] {
        summing(value).iter().for_each(|text| assert!(is_refused(text), "{text}"));
        assert!(!is_refused(&format!("SELECT median({value}) FROM trips")), "{value}");
    }
    for value in ["pay // (1 + 20000 * pow(n - 4, 2))", "pay // 20000", "pay // (1000 * n - 999)", "pay % 100"] {
        assert!(is_refused(&format!("SELECT sum({value}) FROM {BY_DRIVER}")), "{value}");
    }
    for term in [
        "log(1 + 1000000 * abs(distance_m - 123457))",
        "log1p(1000000 * wait_s)",
        "log(tip_cents // 700)",
        "log(tip_cents + 137000000)",
        "log(6000 + tip_cents + 6000)",
        "log1p(least(1000000 * wait_s, 9000000))",
        "log(1 + tip_cents + tip_cents)",
    ] {
        assert!(is_refused(&format!("base_pay_cents ~ {term}")), "{term}");
    }
}

#[test]
fn rates_changes_of_units_and_logarithms_may_be_summed() {
    for value in [
        "duration_s // 60",
        "distance_m // 1609",
        "round(base_pay_cents / 100)",
        "round(3600 * (base_pay_cents - tip_cents) / duration_s)",
        "distance_m // duration_s",
        "3600 * distance_m // (1609 * duration_s)",
        "3600 * (1609 * base_pay_cents - 67 * distance_m) // (1609 * duration_s)",
        "1609 * base_pay_cents // nullif(distance_m, 0)",
        "100 * tip_cents // greatest(base_pay_cents, 1)",
        "1000 * (rider_fare_cents - base_pay_cents) // rider_fare_cents",
        "18 * (1000 * (base_pay_cents + tip_cents) - 42 * distance_m) // (5 * (duration_s + wait_s))",
        "tip_cents * (hour(started_at) // 6 % 2)",
    ] {
        summing(value).iter().for_each(|text| assert!(!is_refused(text), "{text}"));
    }
    for value in ["pay // n", "100 * on_uber // n", "1000 * tips // (pay + tips)", "pay / 20000"] {
        assert!(!is_refused(&format!("SELECT avg({value}) FROM {BY_DRIVER}")), "{value}");
    }
    for term in [
        "log(greatest(distance_m, 100))",
        "log1p(1000 * tip_cents // base_pay_cents)",
        "log(tip_cents + 50)",
        "log(1 + tip_cents + bonus_cents)",
        "log1p(least(tip_cents, 2000))",
        "log(base_pay_cents + tip_cents)",
        "factor(least(duration_s // 3600, 3))",
    ] {
        assert!(!is_refused(&format!("hourly_pay ~ {term}")), "{term}");
    }
}

mod open_bugs {
    use super::*;

    /// RS16. The second release took it.
    #[test]
    #[should_panic(expected = "alone: TooLarge")]
    fn a_lone_table_of_many_amounts_may_have_as_many_cells_as_in_a_study() {
        let cities = Vec::from_iter((0..512).map(|it| format!("city-{it}")));
        let mut pool = Rehearsal::new(&Schema::new(cities, vec!["uber".into()]).unwrap());
        (pool.min_drivers, pool.reviewers) = (10, 2);
        let sql = "SELECT sum(base_pay_cents + tip_cents + bonus_cents), sum(tip_cents + wait_s), sum(bonus_cents) FROM trips GROUP BY city, hour(started_at)";
        pool.job(&study(&[sql])).expect("in a study");
        pool.job(&Question::Sql(sql.into())).expect("alone");
    }
}
