//! With reviewers, no figures of one table differ by a few drivers' trips. Three drivers are enough here.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Answer, Plan, Question, Refusal, Service, Trip};

use crate::oracle::{self, Dice, Trips};
use crate::queries::{rows, run};
use crate::secrecy::view;

/// An Uber ride in Oslo in 2024, with a wait, a tip and a fare, and no surge or bonus.
fn usual(dice: &mut Dice) -> Trip {
    let mut amount = || 300 + dice.below(2000) as u32;
    Trip {
        started_at: "2024-03-05T10:20:30Z".parse().unwrap(),
        city: "oslo".into(),
        platform: "uber".into(),
        service: Service::Ride,
        duration_s: amount(),
        wait_s: amount(),
        distance_m: amount(),
        base_pay_cents: amount(),
        tip_cents: amount(),
        bonus_cents: 0,
        rider_fare_cents: Some(amount()),
        surge_pct: 100,
    }
}

pub type Change = fn(&mut Trip);

pub const AS_USUAL: Change = |_| {};
pub const ON_LYFT: Change = |it| it.platform = "lyft".into();

/// So many drivers for each change, each with two usual trips that have it.
pub fn crowds(changes: &[(usize, Change)]) -> Trips {
    let mut dice = Dice::new(3);
    let drivers = changes.iter().flat_map(|&(drivers, change)| std::iter::repeat_n(change, drivers)).zip(0..);
    let trip = |(change, driver): (Change, u64)| {
        let mut trip = usual(&mut dice);
        change(&mut trip);
        (driver, trip)
    };
    drivers.flat_map(|driver| [driver; 2]).map(trip).collect()
}

pub fn pool(trips: &Trips, reviewers: u32) -> Rehearsal {
    let mut pool = crate::pool(&oracle::schema(), trips, 3);
    pool.reviewers = reviewers;
    pool
}

/// Each question's last figure gives away the trips that have a change, with its other figures or alone.
const OVERLAPS: [(&str, Change); 20] = [
    ("sum(tip_cents), sum(tip_cents) FILTER (WHERE platform = 'uber') FROM trips GROUP BY city", ON_LYFT),
    ("sum(tip_cents), sum(CASE WHEN platform = 'uber' THEN tip_cents ELSE 0 END) FROM trips", ON_LYFT),
    ("count(*), sum(tip_cents * (platform = 'lyft')::INT) FROM trips", ON_LYFT),
    ("count(*), sum(tip_cents) - sum(tip_cents) FILTER (WHERE platform = 'uber') FROM trips", ON_LYFT),
    ("sum(tip_cents), 1000000 * sum(tip_cents) FILTER (WHERE platform = 'uber') // sum(tip_cents) FROM trips", ON_LYFT),
    ("median(tip_cents), median(tip_cents) FILTER (WHERE platform = 'uber') FROM trips", ON_LYFT),
    ("count(DISTINCT driver_id), count(DISTINCT driver_id) FILTER (WHERE platform = 'uber') FROM trips", ON_LYFT),
    (
        "sum(a), sum(b) FROM (SELECT sum(tip_cents) AS a, sum(if(platform = 'uber', tip_cents, 0)) AS b FROM trips
         GROUP BY driver_id, city)",
        ON_LYFT,
    ),
    (
        "count(*), sum(a - b) FROM (SELECT sum(tip_cents) AS a, sum(if(city = 'oslo', tip_cents, 0)) AS b FROM trips
         GROUP BY driver_id)",
        |it| it.city = "lima".into(),
    ),
    ("sum(tip_cents), sum(tip_cents + 0 * rider_fare_cents) FROM trips", |it| it.rider_fare_cents = None),
    ("avg(base_pay_cents), corr(base_pay_cents, rider_fare_cents) FROM trips", |it| it.rider_fare_cents = None),
    ("sum(tip_cents), sum(tip_cents + 0 * (1000 * wait_s // distance_m)) FROM trips", |it| it.distance_m = 0),
    ("sum(distance_m), sum(least(distance_m, 5000)) FROM trips", |it| it.distance_m += 5000),
    ("sum(tip_cents), sum(100 * tip_cents // surge_pct) FROM trips", |it| it.surge_pct = 150),
    ("count(*), sum(distance_m * (rider_fare_cents // 100)) FROM trips", |it| it.rider_fare_cents = None),
    (
        "sum(a), sum(a) FILTER (WHERE platform = 'uber') FROM (SELECT platform, sum(tip_cents) AS a FROM trips
         GROUP BY driver_id, platform)",
        ON_LYFT,
    ),
    ("avg(3600 * (base_pay_cents + tip_cents) // duration_s), avg(least(hourly_pay, 90000)) FROM trips", |it| {
        it.duration_s = 9
    }),
    ("count(*), sum(greatest(distance_m, 5000)) FROM trips", |it| it.distance_m += 5000),
    ("sum(distance_m), sum(distance_m * surge_pct) FROM trips GROUP BY city", |it| it.surge_pct = 150),
    ("sum(distance_m), sum(distance_m * year(started_at)) FROM trips WHERE year(started_at) IN (2023, 2024)", |it| {
        it.started_at = "2023-03-05T10:20:30Z".parse().unwrap();
    }),
];

#[test]
fn a_figure_that_few_drivers_set_apart_is_withheld_alone() {
    for (question, change) in OVERLAPS {
        let (trips, sql) = (crowds(&[(4, AS_USUAL), (2, change)]), format!("SELECT {question}"));
        let [unreviewed, audited] = [0, 2].map(|reviewers| rows(&pool(&trips, reviewers), &sql));
        assert!(unreviewed.withheld_values.is_empty(), "{sql}");
        assert_eq!((&audited.rows[0][0], audited.withheld_values), (&unreviewed.rows[0][0], vec![[0, 1]]), "{sql}");
    }
}

#[test]
fn one_that_enough_set_apart_is_exact() {
    for (question, change) in OVERLAPS {
        let (trips, sql) = (crowds(&[(4, AS_USUAL), (3, change)]), format!("SELECT {question}"));
        let [unreviewed, audited] = [0, 2].map(|reviewers| rows(&pool(&trips, reviewers), &sql));
        assert_eq!((audited.rows, audited.withheld_values), (unreviewed.rows, Vec::new()), "{sql}");
    }
}

#[test]
fn nothing_is_multiplied_by_an_amount_that_few_drivers_have() {
    let trips = crowds(&[(4, |it| (it.tip_cents, it.wait_s, it.distance_m) = (0, 0, 0)), (2, AS_USUAL)]);
    for figures in [
        "corr(distance_m, base_pay_cents)",
        "avg(3600 * tip_cents // duration_s)",
        "stddev(3600 * base_pay_cents // (duration_s + wait_s)), stddev(hourly_pay)",
        "stddev(hourly_pay), stddev(3600 * base_pay_cents // duration_s)",
    ] {
        let shown = rows(&pool(&trips, 2), &format!("SELECT count(*), {figures} FROM trips GROUP BY city"));
        assert_eq!(shown.withheld_values.first(), Some(&[0, 1]), "{figures}");
    }
}

#[test]
fn a_product_is_withheld_if_few_drivers_have_one_value_of_a_quotient_in_it() {
    let trips = crowds(&[(3, AS_USUAL), (4, |it| it.surge_pct = 150), (2, |it| it.surge_pct = 300)]);
    for (factor, is_shown) in [("surge_pct", true), ("(600 // surge_pct)", false)] {
        let sql = format!("SELECT count(*), sum(distance_m * {factor}) FROM trips GROUP BY city");
        assert_eq!(rows(&pool(&trips, 2), &sql).withheld_values.is_empty(), is_shown, "{sql}");
    }
}

#[test]
fn ordinary_questions_need_no_drivers_where_trips_cannot_be_or_do_not_matter() {
    let trips = crowds(&[(4, AS_USUAL), (3, ON_LYFT)]);
    let rate = "sum(base_pay_cents) * 3600 // sum(duration_s + wait_s)";
    for sql in [
        "SELECT stddev(wait_s), corr(tip_cents, wait_s), count(*) FROM trips GROUP BY city",
        "SELECT stddev(base_pay_cents + tip_cents + bonus_cents) FROM trips",
        "SELECT count(*), median(hourly_pay), avg(least(greatest(hourly_pay, 100), 90000)) FROM trips",
        "SELECT count(*), avg(1000 * tip_cents // greatest(base_pay_cents, 1)) FROM trips",
        "SELECT count(*), avg(1000 * tip_cents // rider_fare_cents) FROM trips WHERE rider_fare_cents > 0",
        "SELECT stddev(hourly_pay), corr(distance_m, base_pay_cents), sum(duration_s) FROM trips",
        "SELECT avg(hourly_pay), avg(3600 * (base_pay_cents + bonus_cents) // (duration_s + wait_s)) FROM trips",
        "SELECT avg(rider_fare_cents) FROM trips GROUP BY city",
        "SELECT median(hour(started_at)) FROM trips",
        "SELECT count(*), count_if(platform = 'uber'), count_if(platform = 'lyft') FROM trips WHERE platform <> 'bolt'",
        "SELECT count(*), sum(tip_cents) FILTER (WHERE platform = 'uber') FROM trips GROUP BY platform",
        "SELECT count(*), count_if(year(started_at) = 2024) FROM trips GROUP BY date_trunc('quarter', started_at)",
        &format!("SELECT count(*), avg(rate), median(rate) FROM (SELECT {rate} AS rate FROM trips GROUP BY driver_id)"),
        "SELECT count(*), sum(a), sum(b) FROM (SELECT count_if(platform = 'uber') AS a, count_if(platform = 'lyft') AS b
         FROM trips WHERE platform <> 'bolt' GROUP BY driver_id)",
        "SELECT n, count(*) FROM (SELECT count(DISTINCT platform) AS n FROM trips GROUP BY driver_id) GROUP BY n",
    ] {
        let [unreviewed, audited] = [0, 2].map(|reviewers| rows(&pool(&trips, reviewers), sql));
        assert!(audited.audited && !audited.rows.is_empty(), "{sql}");
        assert_eq!((audited.rows, audited.withheld), (unreviewed.rows, unreviewed.withheld), "{sql}");
    }
}

#[test]
fn a_total_is_shown_whatever_is_asked_beside_it() {
    let sql = "SELECT count_if(platform = 'uber'), count(*) FROM trips";
    for on_uber in [2, 3] {
        let shown = rows(&pool(&crowds(&[(on_uber, AS_USUAL), (1, ON_LYFT)]), 2), sql);
        assert_eq!(serde_json::json!(shown.rows), serde_json::json!([[null, 2 * on_uber + 2]]));
    }
    assert!(rows(&pool(&crowds(&[(1, AS_USUAL), (1, ON_LYFT)]), 2), sql).rows.is_empty());
}

#[test]
fn only_new_drivers_set_two_figures_apart() {
    for (question, _) in [OVERLAPS[0], OVERLAPS[7]] {
        let mut pool = pool(&crowds(&[(5, ON_LYFT)]), 2);
        pool.age();
        for (driver, trip) in crowds(&[(4, AS_USUAL), (1, ON_LYFT)]) {
            pool.contribute(&driver.to_string(), &[trip]).unwrap();
        }
        assert_eq!(rows(&pool, &format!("SELECT {question}")).withheld_values, [[0, 1]], "{question}");
    }
}

#[test]
fn an_empty_atom_looks_like_a_thin_one_to_the_home_too() {
    let mut trips = crowds(&[(5, AS_USUAL)]);
    let question = Question::Sql(format!("SELECT {}", OVERLAPS[0].0));
    let without = view(&pool(&trips, 2), &question);
    ON_LYFT(&mut trips[0].1);
    assert_eq!(view(&pool(&trips, 2), &question), without);
}

#[test]
fn a_variance_that_is_withheld_opens_no_sum_of_its_amount() {
    let mut trips = crowds(&[(5, AS_USUAL)]);
    let question = Question::Sql("SELECT stddev(bonus_cents), corr(surge_pct, distance_m) FROM trips".into());
    let without = view(&pool(&trips, 2), &question);
    (trips[0].1.bonus_cents, trips[0].1.surge_pct) = (737, 180);
    assert_eq!(view(&pool(&trips, 2), &question), without);
}

#[test]
fn reviewers_change_nothing_in_a_standard_question() {
    let trips = crowds(&[(4, AS_USUAL), (1, ON_LYFT)]);
    for sql in ["SELECT median(hourly_pay) FROM trips GROUP BY city", "SELECT stddev(surge_pct) FROM trips"] {
        let [without, with] = [0, 2].map(|reviewers| run(&pool(&trips, reviewers), sql));
        let [without, with] = [without, with].map(|it| (it.outputs, it.products, it.partition_bytes, it.home_bytes));
        assert_eq!(with, without, "{sql}");
    }
}

#[test]
fn an_answer_that_was_given_with_no_audit_can_be_read_though_its_question_is_now_refused() {
    let sql =
        "SELECT city, avg(year(started_at)), avg(day(started_at)), avg(hour(started_at)) FROM trips GROUP BY city";
    let (trips, question) = (crowds(&[(4, AS_USUAL)]), Question::Sql(sql.into()));
    let Err(refusal @ Refusal::Grid { .. }) = pool(&trips, 2).job(&question) else { panic!("it is not refused") };
    assert!(refusal.to_string().contains("city (5 levels); started_at (32 levels); day(started_at) (31 levels)"));

    let outputs = run(&pool(&trips, 0), sql).outputs;
    let Ok(Answer::Rows(read)) = Plan::new(&oracle::schema(), &question).unwrap().finish(&outputs) else {
        panic!("it has no rows")
    };
    assert_eq!(serde_json::json!(read.rows), serde_json::json!([["oslo", "2024/1", "5/1", "10/1"]]));
}
