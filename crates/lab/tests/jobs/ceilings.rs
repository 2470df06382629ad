//! The most bytes and steps that each kind of job may take. Those repeat, where times do not. Lower a ceiling when a job gets cheaper.
//!
//! They count the chunks and the home, with all masks made on the spot, and leave out transfers and the log.

use ledgerline_lab::rehearsal::{Outcome, Rehearsal};
use ledgerline_query::{Answer, Question, Schema, StandardErrors, Trip};
use ledgerline_trips::{cities, default_platforms, synthesize};

const FORMULA: &str =
    "base_pay_cents ~ distance_m + duration_s + wait_s + surge_pct + tip_cents + bonus_cents + factor(service)";
const NET: &str = "(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m)";

/// A committee of seven, and 32 cities. One more driver makes $150 an hour, on enough trips to lift the first city's 99th percentile.
fn pool(trips: u64) -> Rehearsal {
    let schema = Schema::new(cities(32), default_platforms()).unwrap();
    let (mut pool, drivers) = (Rehearsal::new(&schema), Vec::from_iter(synthesize(&schema, trips, 1)));
    pool.committee = 7;
    drivers.iter().for_each(|driver| pool.contribute(&driver.id, &driver.trips).unwrap());
    let (city, any) = (schema.cities()[0].clone(), drivers[0].trips[0].clone());
    let well_paid = Trip { city, duration_s: 600, base_pay_cents: 2500, tip_cents: 0, bonus_cents: 0, ..any };
    pool.contribute("well paid", &vec![well_paid; trips as usize / 100]).unwrap();
    pool
}

fn by_city(values: &str, filter: &str) -> Question {
    Question::Sql(format!("SELECT city, {values} FROM trips WHERE {filter} GROUP BY city"))
}

fn regression(filter: Option<&str>) -> Question {
    Question::Regression { formula: FORMULA.into(), filter: filter.map(Into::into), errors: StandardErrors::Classical }
}

/// Each question comes with its most kilobytes, steps of chunks, and steps of the home.
fn check(pool: &Rehearsal, questions: &[(Question, [u64; 3])]) {
    let excess = |(question, most): &(Question, [u64; 3])| {
        let Outcome { answer, partition_bytes, home_bytes, partition_steps, home_steps, .. } =
            pool.run(&pool.job(question).unwrap());
        assert!(!matches!(answer.unwrap(), Answer::Rows(it) if it.rows.is_empty()), "{question:?} publishes nothing");
        let taken = [(partition_bytes + home_bytes) / 1000, partition_steps as u64, home_steps as u64];
        (0..3).any(|at| taken[at] > most[at]).then(|| format!("{taken:?} is over {most:?}: {question:?}\n"))
    };
    let excesses = String::from_iter(questions.iter().filter_map(excess));
    assert!(excesses.is_empty(), "{excesses}");
}

#[test]
fn quantiles_of_hourly_pay_keep_under_their_ceilings() {
    let window = "platform = 'uber' AND started_at >= '2025-06-14' AND started_at < '2026-01-19'";
    let questions = [
        (by_city("median(hourly_pay)", "true"), [17_400, 23, 111]),
        (by_city("median(hourly_pay)", "duration_s >= 180"), [20_500, 27, 111]),
        (by_city("median(hourly_pay)", window), [29_600, 36, 89]),
        (by_city("quantile_disc(hourly_pay, 0.99)", "true"), [25_500, 39, 153]),
        (by_city("median(duration_s)", "true"), [51_200, 56, 145]),
    ];
    check(&pool(20_000), &questions);
}

#[test]
fn totals_and_regressions_keep_under_their_ceilings() {
    let totals = Question::Sql("SELECT platform, count(*), sum(base_pay_cents) FROM trips GROUP BY platform".into());
    let dated = regression(Some("started_at >= '2025-06-14'"));
    check(&pool(20_000), &[(totals, [750, 4, 13]), (regression(None), [1_300, 4, 29]), (dated, [21_200, 13, 29])]);
}

#[test]
fn jobs_that_compare_and_divide_keep_under_their_ceilings() {
    let drivers = format!("SELECT driver_id, city, 18 * sum{NET} // (5 * sum(duration_s + wait_s)) AS net FROM trips");
    let median_driver = format!("SELECT city, median(net) FROM ({drivers} GROUP BY ALL) GROUP BY city");
    let under_a_floor = format!("sum(CASE WHEN 18 * {NET} < 7500 * (duration_s + wait_s) THEN 1 ELSE 0 END)");
    let questions = [
        (Question::Sql(median_driver), [16_100, 124, 82]),
        (by_city(&under_a_floor, "true"), [19_200, 39, 14]),
        (by_city(&format!("median(18 * {NET} // (5 * (duration_s + wait_s)))"), "true"), [100_000, 192, 106]),
    ];
    check(&pool(2000), &questions);
}
