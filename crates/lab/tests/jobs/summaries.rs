//! Rounds that read a summary. Their totals must be a scan's, element for element, which the other modules hold against oracles.

use ledgerline_engine::{Job, MAX_ROWS, MAX_SCANNED, Progress, STANDING_SEED, Terms};
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Format, Layout, Plan, Question, StandardErrors};
use ledgerline_sharing::{Digest, Shares};

use crate::oracle::{self, CITIES, Dice, paying};
use crate::tiers::schema;

const BY_CITY: &str = "SELECT city, median(hourly_pay) FROM trips GROUP BY city";
const TEN_TERMS: &str =
    "base_pay_cents ~ distance_m + duration_s + wait_s + surge_pct + tip_cents + bonus_cents + factor(service)";

/// Old and new trips at every edge of a digit and of the first tier. Only the last city's ninth decile is in a higher one.
fn pool(layout: fn(usize) -> Layout) -> (Rehearsal, Vec<Shares>) {
    let mut pool = Rehearsal::new(&schema(layout).with_spare(1).unwrap());
    (pool.min_drivers, pool.chunk_rows) = (3, 300);
    for driver in 0..16 {
        let city = driver as usize % 4;
        let edges = [0, 22, 23, 419, 420, 528, 529, 10_050, 10_051, 10_079, 10_080, 104_431];
        let usual = (0..20).map(|trip| 1500 + 700 * city as u32 + (37 * trip + 11 * driver) % 600);
        let high = (0..5).filter(|_| city == 3).map(|trip| 15_000 + trip);
        let pay = usual.chain(high).chain([edges[driver as usize % edges.len()]]);
        pool.contribute(&driver.to_string(), &Vec::from_iter(pay.map(|cents| paying(cents, CITIES[city])))).unwrap();
        if driver == 2 {
            pool.pad("padder", 4);
            pool.age();
        }
    }
    let pages = pool.summarise();
    (pool, pages)
}

fn fit(formula: &str, filter: Option<&str>) -> Question {
    Question::Regression { formula: formula.into(), filter: filter.map(Into::into), errors: StandardErrors::Classical }
}

/// Which of a job's rounds read the summary.
fn rounds((pool, pages): &(Rehearsal, Vec<Shares>), job: &Job) -> Vec<bool> {
    let totals = pool.totals(job, pages);
    for [summarised, scanned] in totals.iter().flatten() {
        assert_eq!(summarised, scanned);
    }
    totals.iter().map(Option::is_some).collect()
}

fn looked_up(pool: &(Rehearsal, Vec<Shares>), sql: &str) -> Vec<bool> {
    rounds(pool, &pool.0.job(&Question::Sql(sql.into())).unwrap())
}

#[test]
fn quantiles_by_city_have_the_totals_of_a_scan_in_every_round() {
    let some_cities = format!("SELECT median(hourly_pay) FROM trips WHERE city IN ('{}', '{}')", CITIES[0], CITIES[2]);
    let several =
        "SELECT city, count(*), quantile_disc(hourly_pay, 0.1), quantile_disc(hourly_pay, 0.75) FROM trips GROUP BY 1";
    // So fine a fraction has one count in each element.
    let unpaired = "SELECT city, quantile_disc(hourly_pay, 0.700001) FROM trips GROUP BY city";
    for layout in [Layout::standard, Layout::first] {
        let pool = pool(layout);
        for sql in [BY_CITY, "SELECT median(hourly_pay), count(*) FROM trips", &some_cities, several, unpaired] {
            assert_eq!(looked_up(&pool, sql), [true; 3], "{sql}");
        }
    }
}

#[test]
fn a_round_scans_if_it_counts_what_the_summary_does_not_tell_apart() {
    let mut pool = pool(Layout::standard);
    let high = "SELECT city, quantile_disc(hourly_pay, 0.9) FROM trips GROUP BY city";
    assert_eq!(looked_up(&pool, high), [true, false, false, false, false]);
    assert_eq!(looked_up(&pool, "SELECT median(hourly_pay), sum(distance_m) FROM trips"), [false, true, true]);
    for sql in [
        "SELECT median(hourly_pay) FROM trips WHERE duration_s >= 300",
        "SELECT median(hourly_pay) FILTER (WHERE duration_s >= 300) FROM trips",
        "SELECT service, median(hourly_pay) FROM trips GROUP BY 1",
        "SELECT city, service, median(hourly_pay) FROM trips GROUP BY 1, 2",
        "SELECT median(hourly_pay), count(DISTINCT driver_id) FROM trips",
        "SELECT median(duration_s) FROM trips",
        "SELECT median(pay) FROM (SELECT driver_id, sum(hourly_pay) AS pay FROM trips GROUP BY 1)",
    ] {
        assert!(!looked_up(&pool, sql).contains(&true), "{sql}");
    }
    pool.0.reviewers = 2;
    assert_eq!(looked_up(&pool, "SELECT city, quantile_disc(hourly_pay, 0.6) FROM trips GROUP BY city"), [true; 3]);
}

#[test]
fn the_compact_layout_has_no_summary() {
    assert!(!looked_up(&pool(Layout::compact), BY_CITY).contains(&true));
}

#[test]
fn a_city_that_was_added_after_the_version_is_looked_up_as_a_scan_would_subtract_it() {
    let before = oracle::schema().with_spare(1).unwrap();
    let mut pool = Rehearsal::new(&before.clone().with_cities(["later".into()]).unwrap());
    pool.contribute("driver", &[paying(2000, CITIES[1]), paying(2001, "later")]).unwrap();
    let (pages, terms) = (pool.summarise(), Terms { min_drivers: 1, rows: 100, seed: Digest::default() });
    let question = Question::Sql(format!("SELECT median(hourly_pay) FROM trips WHERE NOT city = '{}'", CITIES[0]));
    let job = Job::new(Format::new(&before).into(), Plan::to_run(&before, &question, 0).unwrap(), terms).unwrap();
    assert_eq!(rounds(&(pool, pages), &job), [true; 3]);
}

#[test]
fn sums_and_regressions_by_platform_and_service_have_the_totals_of_a_scan() {
    let pool = crate::pool(&oracle::schema(), &Dice::new(5).trips(12, 200), 1);
    let pages = pool.summarise();
    let mut pool = (pool, pages);
    let sql = |sql: &str| Question::Sql(sql.into());
    for (question, is_looked_up) in [
        (sql("SELECT platform, count(*), sum(base_pay_cents), avg(surge_pct) FROM trips GROUP BY 1"), true),
        (sql("SELECT platform, service, var_pop(wait_s), corr(tip_cents, distance_m) FROM trips GROUP BY 1, 2"), true),
        (sql("SELECT sum(3 * duration_s - bonus_cents + 7) FROM trips WHERE platform <> 'uber'"), true),
        (fit(TEN_TERMS, None), true),
        (fit("base_pay_cents ~ I(duration_s + wait_s) + factor(service)", Some("platform = 'lyft'")), true),
        (sql("SELECT sum(rider_fare_cents) FROM trips"), false),
        (sql("SELECT city, sum(base_pay_cents) FROM trips GROUP BY 1"), false),
        (sql("SELECT count(*) FROM trips WHERE tip_cents > 0"), false),
        (fit(TEN_TERMS, Some("duration_s >= 300")), false),
        (fit("base_pay_cents ~ distance_m | driver_id", None), false),
    ] {
        assert_eq!(rounds(&pool, &pool.0.job(&question).unwrap()), [is_looked_up], "{question:?}");
    }

    pool.0.reviewers = 2;
    assert_eq!(rounds(&pool, &pool.0.job(&fit(TEN_TERMS, None)).unwrap()), [false, true]);
    let plan = pool.0.job(&fit("base_pay_cents ~ distance_m", None)).unwrap().plan().clone();
    let terms = Terms { min_drivers: 1, rows: 1000, seed: Digest::default() };
    assert_eq!(rounds(&pool, &Job::sums_test(Format::new(&oracle::schema()).into(), plan, terms, 1).unwrap()), [true]);
}

/// The summary is made in one part and the rest is subtracted in many stripes, so its low places go negative.
#[test]
fn a_regression_is_exact_with_trips_subtracted_even_where_a_scan_takes_stripes() {
    let (trips, schema) = (Dice::new(6).trips(12, 200), oracle::schema());
    let [mut all, mut kept, gone] =
        [&trips[..], &trips[60..], &trips[..60]].map(|it| crate::pool(&schema, &it.into(), 1));
    all.chunk_rows = usize::MAX;
    let (pages, question) = (all.summarise(), fit(TEN_TERMS, None));
    let coefficients = |answer| serde_json::json!(answer)["coef"].take();
    let wanted = coefficients(kept.run(&kept.job(&question).unwrap()).answer.unwrap());
    assert!(!wanted.is_null());
    // The last is over ten years of full intake.
    for rows in [kept.rows() as u64, 1 << 26, MAX_SCANNED, 1 << 36] {
        kept.copies = rows / kept.rows() as u64;
        let job = kept.job(&question).unwrap();
        let outputs = kept.outputs_without(&job, &pages, &gone).unwrap();
        assert_eq!(coefficients(job.plan().finish(&outputs).unwrap()), wanted, "{rows} rows");
    }
    kept.copies = MAX_ROWS / kept.rows() as u64;
    let job = kept.job(&question).unwrap();
    assert!(kept.outputs_without(&job, &pages, &gone).is_none(), "a place of the distance's square could wrap");
    assert!(job.can_scan(32, MAX_SCANNED / 32).is_ok() && job.can_scan(33, MAX_SCANNED / 32).is_err());
}

#[test]
fn quantiles_are_the_same_over_the_most_rows_that_a_version_may_have() {
    let (mut pool, _) = pool(Layout::standard);
    for sql in [BY_CITY, "SELECT city, quantile_disc(hourly_pay, 0.100001), median(hourly_pay) FROM trips GROUP BY 1"] {
        let answers = [1 << 20, MAX_ROWS / pool.rows() as u64].map(|copies| {
            pool.copies = copies;
            serde_json::json!(pool.run(&pool.job(&Question::Sql(sql.into())).unwrap()).answer.unwrap())["rows"].take()
        });
        assert!(answers[0] == answers[1] && answers[0][0][1].is_number(), "{sql}: {answers:?}");
    }
}

#[test]
fn where_no_row_is_old_the_tests_for_enough_drivers_read_the_summary_alone() {
    let mut pool = crate::pool(&oracle::schema(), &Dice::new(5).trips(12, 200), 3);
    pool.pad("padder", 4);
    let pages = pool.summarise();
    let (pool, sql) = ((pool, pages), |sql: &str| Question::Sql(sql.into()));
    let some_cities = format!("SELECT median(hourly_pay) FROM trips WHERE city IN ('{}', '{}')", CITIES[0], CITIES[2]);
    for question in [
        sql(BY_CITY),
        sql(&some_cities),
        sql("SELECT median(hourly_pay), count(*) FROM trips"),
        sql("SELECT platform, service, count(*), avg(surge_pct) FROM trips GROUP BY 1, 2"),
        sql("SELECT sum(duration_s) FROM trips WHERE platform <> 'uber'"),
        fit("base_pay_cents ~ distance_m + factor(platform)", None),
        fit(TEN_TERMS, Some("platform = 'lyft'")),
    ] {
        for (min_drivers, seed, reads_rows) in
            [(10, *STANDING_SEED, false), (21, *STANDING_SEED, true), (10, Digest::default(), true)]
        {
            let (plan, terms) =
                (pool.0.job(&question).unwrap().plan().clone(), Terms { min_drivers, rows: 1000, seed });
            let job = Job::new(Format::new(&oracle::schema()).into(), plan, terms).unwrap();
            let first = job.round(&Progress::default()).unwrap();
            assert_eq!(first.lookup().unwrap().tests().is_some(), reads_rows, "{question:?}");
            assert!(rounds(&pool, &job)[0]);
        }
    }
}

#[test]
fn in_a_pool_too_large_to_scan_a_quantile_beyond_the_summary_withholds_its_own_city_and_no_other() {
    let pool = pool(Layout::standard);
    let question = Question::Sql("SELECT city, quantile_disc(hourly_pay, 0.9) FROM trips GROUP BY city".into());
    let whole = pool.0.job(&question).unwrap();
    let within = whole.within_summary().unwrap();
    assert_eq!(rounds(&pool, &within), [true; 3]);
    let [mut wanted, found] = [whole, within].map(|job| serde_json::json!(pool.0.run(&job).answer.unwrap()));
    wanted["rows"].as_array_mut().unwrap().retain(|row| row[0] != CITIES[3]);
    assert_eq!(found["rows"].as_array().unwrap().len(), 3);
    assert_eq!((&found["rows"], &found["withheld_beyond"]), (&wanted["rows"], &serde_json::json!([[CITIES[3]]])));
}

#[test]
fn a_median_by_city_is_looked_up_though_there_is_only_one() {
    let schema = ledgerline_query::Schema::new(vec![CITIES[0].into()], oracle::schema().platforms().into());
    let before = schema.unwrap().with_spare(1).unwrap();
    // The summary may be of a later version, which has a second.
    for schema in [before.clone(), before.clone().with_cities(["later".into()]).unwrap()] {
        let mut pool = Rehearsal::new(&schema);
        let trips = schema.cities().iter().zip(2000..).map(|(city, cents)| paying(cents, city));
        pool.contribute("driver", &Vec::from_iter(trips)).unwrap();
        let (pages, terms) = (pool.summarise(), Terms { min_drivers: 1, rows: 100, seed: Digest::default() });
        let plan = Plan::to_run(&before, &Question::Sql(BY_CITY.into()), 0).unwrap();
        let job = Job::new(Format::new(&before).into(), plan, terms).unwrap();
        assert_eq!(rounds(&(pool, pages), &job), [true; 3]);
    }
}
