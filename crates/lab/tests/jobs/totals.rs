//! Rounds that look drivers' rates up in a summary. Their totals must be a scan's, element for element, which the other modules hold against oracles.

use ledgerline_engine::{Job, Progress, STANDING_SEED, Terms};
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Format, Question, Schema, SmallCities, Trip};
use ledgerline_sharing::{Digest, Fp, Shares};

use crate::oracle::{self, CITIES, Dice, paying};

const NET: &str =
    "18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m) // (5 * sum(duration_s + wait_s))";

fn plain(cents: u32, city: &str) -> Trip {
    Trip { wait_s: 0, distance_m: 0, ..paying(cents, city) }
}

/// Drivers who come back to their cities, one city of well-paid ones, and rates at each edge of a page and of the span.
fn pool(schema: &Schema, ages: bool) -> Rehearsal {
    let (mut pool, mut dice) = (Rehearsal::new(schema), Dice::new(3));
    pool.min_drivers = 3;
    for upload in 0..3 {
        for driver in 0..12 {
            let mut trip = |least, city| Trip { distance_m: 900, ..plain(least + dice.below(3000) as u32, city) };
            let trips =
                [trip(1000, CITIES[driver % 2]), trip(1000, CITIES[(driver + upload) % 3]), trip(4500, CITIES[3])];
            pool.contribute(&driver.to_string(), &trips).unwrap();
        }
        pool.pad(&upload.to_string(), 4);
        if ages && upload == 1 {
            pool.age();
        }
    }
    for (driver, cents) in [0, 1, 256, 257, 2048, 2049, 4096, 4097, 8192, 8193, 16_385, 131_071].into_iter().enumerate()
    {
        pool.contribute(&format!("edge {driver}"), &[plain(cents, CITIES[driver % 4])]).unwrap();
    }
    pool.pad("padder", 4);
    pool
}

fn pages(pool: &Rehearsal) -> Vec<Shares> {
    let stretches = [0..7, 7..50, 50..pool.logbooks()].map(|stretch| (stretch, true));
    [pool.summarise(), pool.count_drivers(&stretches).0].concat()
}

fn of_drivers(values: &str, rest: &str) -> Question {
    Question::Sql(format!(
        "SELECT {values} FROM (SELECT city, {NET} AS rate FROM trips GROUP BY driver_id, city) {rest}"
    ))
}

/// Which of a job's rounds look drivers up.
fn rounds(pool: &Rehearsal, pages: &[Shares], job: &Job) -> Vec<bool> {
    let totals = pool.totals_of_drivers(job, pages);
    totals.iter().flatten().for_each(|[looked_up, scanned]| assert_eq!(looked_up, scanned));
    totals.iter().map(Option::is_some).collect()
}

fn served() -> [Question; 3] {
    [
        of_drivers("city, median(rate)", "GROUP BY city"),
        of_drivers("city, count(*), quantile_disc(rate, [0.25, 0.75])", "GROUP BY city"),
        of_drivers("median(rate)", &format!("WHERE city IN ('{}', '{}')", CITIES[0], CITIES[2])),
    ]
}

#[test]
fn every_round_has_the_totals_of_a_scan_in_an_edition_with_an_audit_or_small_cities() {
    let mut pool = pool(&oracle::schema().with_spare(2).unwrap(), true);
    let pages = pages(&pool);
    for (reviewers, cities) in [(0, vec![]), (2, vec![]), (2, vec![1])] {
        (pool.reviewers, pool.small_cities) = (reviewers, SmallCities { cities, others_since: None });
        for question in served() {
            let rounds = rounds(&pool, &pages, &pool.job(&question).unwrap());
            assert!(rounds.len() >= 3 && !rounds.contains(&false), "{question:?}: {rounds:?}");
        }
    }
}

#[test]
fn without_editions_the_tests_for_enough_drivers_read_no_rows_and_many_cities_have_narrower_pages() {
    for schema in [oracle::schema(), oracle::schema().with_spare(130).unwrap()] {
        let pool = pool(&schema, false);
        let pages = pages(&pool);
        for question in served() {
            let (plan, terms) = (
                pool.job(&question).unwrap().plan().clone(),
                Terms { min_drivers: 3, rows: 1000, seed: *STANDING_SEED },
            );
            let job = Job::new(Format::new(&schema).into(), plan, terms).unwrap();
            assert!(
                job.round(&Progress::default()).unwrap().lookup_of_drivers().unwrap().tests().is_none(),
                "{question:?}"
            );
            assert!(!rounds(&pool, &pages, &job).contains(&false), "{question:?}");
        }
    }
}

#[test]
fn subtracting_logbooks_leaves_no_trace_of_them() {
    let pool = pool(&oracle::schema(), false);
    let all = pool.logbooks();
    let (pages, totals) = pool.count_drivers(&[(0..all, true), (60..all, false), (10..60, false)]);
    let (wanted, their_totals) = pool.count_drivers(&[(0..10, true)]);
    assert!(pages.iter().map(|it| &it[..]).eq(wanted.iter().map(|it| &it[..])));
    assert!(totals.len() > their_totals.len());
    for (driver, own) in &totals {
        assert_eq!(own.to_vec(), their_totals.get(driver).map_or(vec![Fp::new(0); own.len()], |it| it.to_vec()));
    }
}

#[test]
fn a_condition_on_the_rate_or_on_trips_is_not_looked_up() {
    let pool = pool(&oracle::schema(), false);
    let Question::Sql(sql) = &served()[0] else { unreachable!() };
    for question in [
        of_drivers("city, median(rate)", "WHERE rate > 2000 GROUP BY city"),
        of_drivers("city, median(rate) FILTER (WHERE rate > 2000)", "GROUP BY city"),
        of_drivers("city, median(rate), sum(CASE WHEN rate < 3000 THEN 1 ELSE 0 END)", "GROUP BY city"),
        Question::Sql(sql.replace("FROM trips", "FROM trips WHERE platform <> 'bolt'")),
        Question::Sql(sql.replace("42", "41")),
        Question::Sql(sql.replace(NET, "3600 * sum(base_pay_cents + tip_cents + bonus_cents) // sum(duration_s)")),
    ] {
        let first = pool.job(&question).unwrap().round(&Progress::default()).unwrap();
        assert!(first.lookup_of_drivers().is_none(), "{question:?}");
    }
}

#[test]
fn in_a_pool_too_large_to_scan_a_rate_beyond_the_summary_withholds_its_own_city_and_no_other() {
    for (cents, reviewers) in [(0, 0), (8193, 2), (50_000, 0), (0, 2)] {
        let mut pool = pool(&oracle::schema(), false);
        (0..7).for_each(|driver| pool.contribute(&format!("odd {driver}"), &[plain(cents, CITIES[4])]).unwrap());
        pool.reviewers = reviewers;
        let whole = pool.job(&served()[0]).unwrap();
        let within = whole.within_summary().unwrap();
        assert_eq!(rounds(&pool, &pages(&pool), &within), [true; 4]);
        let [mut wanted, found] = [whole, within].map(|job| serde_json::json!(pool.run(&job).answer.unwrap()));
        wanted["rows"].as_array_mut().unwrap().retain(|row| row[0] != CITIES[4]);
        assert_eq!(found["rows"].as_array().unwrap().len(), 4);
        assert_eq!((&found["rows"], &found["withheld_beyond"]), (&wanted["rows"], &serde_json::json!([[CITIES[4]]])));
    }
}

#[test]
fn a_sums_test_looks_its_totals_up_and_reads_only_new_rows() {
    let mut pool = pool(&oracle::schema(), true);
    pool.reviewers = 2;
    let pages = pool.summarise();
    for question in [
        Question::Sql("SELECT platform, service, count(*), avg(base_pay_cents) FROM trips GROUP BY 1, 2".into()),
        Question::Sql("SELECT sum(distance_m), avg(surge_pct) FROM trips WHERE platform <> 'bolt'".into()),
        Question::Regression {
            formula: "base_pay_cents ~ distance_m + duration_s + platform".into(),
            filter: None,
            errors: ledgerline_query::StandardErrors::Classical,
        },
    ] {
        let (plan, terms) = (
            pool.job(&question).unwrap().plan().clone(),
            Terms { min_drivers: 3, rows: 1000, seed: Digest::default() },
        );
        let test = Job::sums_test(Format::new(&oracle::schema()).into(), plan, terms, 3).unwrap();
        let [Some([looked_up, scanned])] = &pool.totals(&test, &pages)[..] else { panic!("{question:?} scans") };
        assert_eq!(looked_up, scanned, "{question:?}");
    }
}
