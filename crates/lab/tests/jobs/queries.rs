use std::collections::BTreeSet;

use ledgerline_engine::{MAX_SCANNED, Progress};
use ledgerline_lab::rehearsal::{Outcome, Rehearsal};
use ledgerline_query::{Answer, Attribute, Layout, Question, Refusal, Rows, Schema, Storage, Tier, Trip};
use serde_json::json;

use crate::oracle::{self, Aggregate, CITIES, Dice, KEYS, NUMBERS, Query, Trips, everything, paying};
use crate::pool;
use crate::tiers::schema;

const MEDIAN_BY_CITY: &str = "SELECT city, median(hourly_pay) FROM trips GROUP BY city";

pub fn run(pool: &Rehearsal, sql: &str) -> Outcome {
    pool.run(&pool.job(&Question::Sql(sql.to_owned())).unwrap())
}

pub fn rows(pool: &Rehearsal, sql: &str) -> Rows {
    let Ok(Answer::Rows(rows)) = run(pool, sql).answer else { panic!("{sql} has no rows") };
    rows
}

/// Returns how many rows were published.
fn check(pool: &Rehearsal, trips: &Trips, query: &Query) -> usize {
    let found = BTreeSet::from_iter(rows(pool, &query.sql()).rows.iter().map(|row| json!(row).to_string()));
    assert_eq!(found, query.rows(trips, pool.min_drivers, pool.copies), "{}", query.sql());
    found.len()
}

fn check_random_queries(schema: &Schema, seeds: std::ops::Range<u64>) {
    let answered = seeds.clone().filter(|&seed| {
        let mut dice = Dice::new(seed);
        let (trips, min_drivers) = (dice.trips(12, 200), dice.pick(&[1, 3, 5]));
        check(&pool(schema, &trips, min_drivers), &trips, &Query::random(&mut dice, &trips)) > 0
    });
    assert!(answered.count() > seeds.count() / 2);
}

#[test]
fn random_queries_are_exact() {
    check_random_queries(&oracle::schema(), 0..40);
}

#[test]
fn random_queries_are_exact_under_another_layout() {
    let tier = |buckets, radices: &[u32]| Tier { buckets, radices: radices.to_vec() };
    let (schema, mut layout) = (oracle::schema(), Layout::standard(3));
    for (attribute, storage) in &mut layout.0 {
        *storage = Storage::Indexed(match attribute {
            Attribute::HourlyPay => vec![tier(3, &[30, 3, 2, 5]), tier(1, &[]), tier(2, &[16, 16]), tier(1, &[36; 6])],
            Attribute::Duration => vec![tier(41, &[40, 40])],
            Attribute::Platform => vec![tier(2, &[2])],
            Attribute::Month => vec![tier(2, &[8])],
            Attribute::Hour => vec![tier(5, &[5])],
            Attribute::Weekday => vec![tier(20, &[])],
            _ => continue,
        });
    }
    check_random_queries(
        &Schema::with_layout(schema.cities().into(), schema.platforms().into(), layout).unwrap(),
        100..116,
    );
}

#[test]
fn medians_are_exact_at_the_ends_of_the_range_and_where_the_tiers_meet() {
    let top = Trip { duration_s: 1, tip_cents: 131_071, bonus_cents: 131_071, ..paying(131_071, CITIES[3]) };
    let mut trips = vec![(0, top.clone()), (0, top), (0, paying(5, CITIES[3]))];
    for (city, pays) in CITIES.iter().zip([[0, 0, 9900, 9900], [1, 9899, 9900, 9901], [9899, 9900, 9900, 99_000]]) {
        trips.extend(pays.map(|cents| (0, paying(cents, city))));
    }
    let answer = rows(&pool(&oracle::schema(), &trips, 1), MEDIAN_BY_CITY);
    assert_eq!(json!(answer.rows), json!([["accra", 393_213 * 3600], ["lima", 9899], ["oslo", 0], ["pune", 9900]]));
    assert_eq!(json!(answer.withheld), json!([["nowhere"]]));
}

#[test]
fn a_cell_is_published_from_exactly_ten_drivers_however_many_trips_and_logbooks_they_have() {
    let mut trips = Trips::new();
    for _ in 0..20 {
        trips.extend((0..9).map(|driver| (driver, paying(100, "oslo"))));
    }
    trips.extend((0..10).map(|driver| (driver, paying(200, "lima"))));
    let mut pool = pool(&oracle::schema(), &trips, 10);
    (pool.committee, pool.chunk_rows) = (7, 101);
    assert_eq!(json!(rows(&pool, MEDIAN_BY_CITY).rows), json!([["lima", 200]]));
    assert_eq!(json!(rows(&pool, "SELECT count(*) FROM trips WHERE hourly_pay < 200").withheld), json!([[]]));
}

#[test]
fn empty_selections_and_empty_versions_are_withheld() {
    let trips = Dice::new(1).trips(12, 50);
    for (trips, condition) in [(&trips, "hourly_pay < 0"), (&trips, "city = 'nowhere'"), (&Trips::new(), "true")] {
        let sql = format!("SELECT service, avg(tip_cents), median(hourly_pay) FROM trips WHERE {condition} GROUP BY 1");
        let answer = rows(&pool(&oracle::schema(), trips, 1), &sql);
        assert_eq!((answer.rows.len(), answer.withheld.len()), (0, 4));
    }
}

#[test]
fn four_billion_rows_wrap_nothing() {
    let trips = Dice::new(2).trips(3, 400);
    let mut pool = pool(&oracle::schema(), &trips, 3);
    pool.copies = MAX_SCANNED / pool.rows() as u64;
    let aggregates =
        [Aggregate::Sum, Aggregate::Thousandths(500), Aggregate::Thousandths(990)].map(|a| (a, NUMBERS[0]));
    assert_eq!(
        check(&pool, &trips, &Query { keys: vec![], aggregates: aggregates.into(), condition: everything() }),
        1
    );
}

/// Two counts share an element until what is spare could reach 2^28. Each city has all its trips at one end of every digit.
#[test]
fn quantiles_are_exact_with_the_most_rows_whose_counts_are_paired_and_with_one_copy_more() {
    for cents in [0, 10_050] {
        let trips = vec![(0, paying(cents, "oslo")); 8];
        let mut pool = pool(&oracle::schema(), &trips, 1);
        for (fraction, weight) in [(0.5, 1), (0.01, 99), (0.99, 99)] {
            let sql = format!("SELECT city, quantile_disc(hourly_pay, {fraction}) FROM trips GROUP BY city");
            let sums = [0, 1].map(|more| {
                pool.copies = ((1 << 28) - 1) / (weight * pool.rows() as u64) + more;
                assert_eq!(json!(rows(&pool, &sql).rows), json!([["oslo", cents]]), "{sql}");
                pool.job(&Question::Sql(sql.clone())).unwrap().cost().sums
            });
            assert!(sums[0] < sums[1], "{sql}");
        }
    }
}

/// There are several lanes, and cells and quantiles whose tiers take four rounds and twelve.
#[test]
fn quantiles_are_exact_whichever_rounds_lose_the_rows_in_play() {
    let mut dice = Dice::new(5);
    let mut trips = dice.trips(4, 400);
    for (_, trip) in &mut trips {
        let (cents, duration_s) = match CITIES.iter().position(|city| *city == trip.city) {
            Some(0) => (dice.below(9000), 3600 - dice.below(300)),
            // Each of these differs from the others of its tier in one early digit, and in no other until the last few.
            Some(1) if dice.below(3) == 0 => (((1 << (16 + dice.below(13))) + 9900) / 3600 + 1, 1),
            Some(1) => (10_000 + dice.below(9000), 3600 - dice.below(300)),
            _ => (dice.below(20_000), 3600 - dice.below(300)),
        };
        *trip =
            Trip { platform: trip.platform.clone(), duration_s: duration_s as u32, ..paying(cents as u32, &trip.city) };
    }
    let filter: oracle::Test = std::rc::Rc::new(|trip| trip.duration_s <= 3550);
    let filtered = ("duration_s <= 3550".to_owned(), filter);
    for (keys, condition, if_standard) in [(vec![KEYS[0], KEYS[1]], filtered, 11), (vec![KEYS[1]], everything(), 4)] {
        let aggregates = [(100, 0), (900, 0), (500, 1)].map(|(q, of)| (Aggregate::Thousandths(q), NUMBERS[of])).into();
        let query = Query { keys, aggregates, condition };
        for (schema, later_rounds) in [(schema(Layout::first), 11), (schema(Layout::standard), if_standard)] {
            let mut pool = pool(&schema, &trips, 1);
            for forgetting in [1, 2, usize::MAX] {
                pool.forgetting = forgetting;
                assert!(check(&pool, &trips, &query) > 1);
            }
            assert_eq!(run(&pool, &query.sql()).progress.len(), later_rounds);
        }
    }
}

#[test]
fn many_cells_are_searched_in_batches() {
    let trips = Dice::new(3).trips(4, 600);
    let aggregates = [100, 200, 300, 400, 500, 600].map(|q| (Aggregate::Thousandths(q), NUMBERS[1])).into();
    let query = Query { keys: vec![KEYS[6], KEYS[7]], aggregates, condition: everything() };
    let mut pool = pool(&oracle::schema(), &trips, 1);
    pool.chunk_rows = usize::MAX;
    assert!(check(&pool, &trips, &query) * 6 > 1024);
}

#[test]
fn the_main_job_takes_three_products_a_row_and_rejects_foreign_progress() {
    let pool = pool(&oracle::schema(), &vec![(0, paying(2345, "oslo"))], 1);
    let job = |sql: &str| pool.job(&Question::Sql(sql.to_owned())).unwrap();
    let cost = job(MEDIAN_BY_CITY).cost();
    assert_eq!((cost.rounds, cost.products_per_row, cost.products_per_run), (3, 3, 22));

    let progress: Vec<Progress> = run(&pool, MEDIAN_BY_CITY).progress;
    assert!(job(MEDIAN_BY_CITY).round(&progress[0]).is_ok());
    assert!(job("SELECT median(hourly_pay) FROM trips").round(&progress[0]).is_err());
    assert!(job("SELECT city, count(*) FROM trips GROUP BY city").round(&progress[0]).is_err());
}

#[test]
fn a_filter_of_thousands_of_products_a_row_is_refused_before_it_runs() {
    let values = Vec::from_iter((1..=1000).map(|i| (i * 1_299_709).to_string())).join(",");
    let question = Question::Sql(format!("SELECT count(*) FROM trips WHERE hourly_pay IN ({values})"));
    assert!(matches!(pool(&oracle::schema(), &Trips::new(), 1).job(&question), Err(Refusal::TooLarge { .. })));
}
