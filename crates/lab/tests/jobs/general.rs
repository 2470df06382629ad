//! The general path, and statistics over drivers. `examples/against_duckdb` asks thousands more.

use std::collections::{BTreeMap, BTreeSet};

use chrono::Datelike;
use ledgerline_engine::MAX_SCANNED;
use ledgerline_query::{Answer, MAX_DRIVER_ROWS, Question, Refusal, StandardErrors, Trip};
use serde_json::json;

use crate::oracle::{self, Dice, Trips, paying};
use crate::pool;
use crate::queries::rows;

fn pay(trip: &Trip) -> i64 {
    (trip.base_pay_cents + trip.tip_cents + trip.bonus_cents).into()
}

pub fn median(mut values: Vec<i64>) -> i64 {
    values.sort_unstable();
    values[(values.len() - 1) / 2]
}

pub fn grouped<K: Ord, V>(pairs: impl IntoIterator<Item = (K, V)>) -> BTreeMap<K, Vec<V>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    pairs.into_iter().for_each(|(key, value)| groups.entry(key).or_default().push(value));
    groups
}

/// Some drivers have one logbook, some two in a city, and some more than there are cities.
#[test]
fn the_median_drivers_net_pay_is_exact_however_logbooks_are_spread_and_whichever_rounds_forget() {
    let mut trips = Dice::new(11).trips(14, 150);
    trips.extend([(90, paying(700, "oslo")), (91, paying(3, "lima"))]);
    let sql = "SELECT city, median(net), count(*) FROM (
        SELECT driver_id, city, 18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m)
            // (5 * sum(duration_s + wait_s)) AS net FROM trips GROUP BY driver_id, city) GROUP BY city";
    let net = |own: Vec<&Trip>| {
        let earned: i64 = own.iter().map(|trip| 1000 * pay(trip) - 42 * i64::from(trip.distance_m)).sum();
        18 * earned / own.iter().map(|trip| 5 * i64::from(trip.duration_s + trip.wait_s)).sum::<i64>()
    };
    let by_driver = grouped(trips.iter().map(|(driver, trip)| ((&trip.city, driver), trip)));
    let by_city = grouped(by_driver.into_iter().map(|((city, _), own)| (city, net(own))));
    let expected =
        Vec::from_iter(by_city.into_iter().map(|(city, nets)| json!([city, median(nets.clone()), nets.len()])));
    let mut pool = pool(&oracle::schema(), &trips, 1);
    pool.chunk_rows = 100;
    assert_eq!(json!(rows(&pool, sql).rows), json!(expected));
}

#[test]
fn distinct_drivers_are_counted_beside_a_quantile_of_an_expression_that_can_be_negative() {
    let trips = Dice::new(12).trips(12, 120);
    let sql = "SELECT city, quarter(started_at), count(DISTINCT driver_id), median(tip_cents - wait_s) FROM trips GROUP BY ALL";
    let cells = grouped(trips.iter().map(|row| ((&row.1.city, row.1.started_at.local().month().div_ceil(3)), row)));
    let expected = cells.into_iter().map(|((city, quarter), own)| {
        let values = own.iter().map(|(_, trip)| i64::from(trip.tip_cents) - i64::from(trip.wait_s)).collect();
        json!([city, quarter, BTreeSet::from_iter(own.iter().map(|row| row.0)).len(), median(values)])
    });
    assert_eq!(json!(rows(&pool(&oracle::schema(), &trips, 1), sql).rows), json!(Vec::from_iter(expected)));
}

#[test]
fn a_histogram_has_a_cell_for_null_and_having_picks_by_an_aggregate_that_stays_secret() {
    let trips = Dice::new(13).trips(12, 150);
    let sql = "SELECT least(rider_fare_cents // 1000, 4 + 0 * rider_fare_cents) AS bin, 100 * sum(tip_cents) // sum(base_pay_cents)
        FROM trips GROUP BY bin HAVING count(*) > 12 ORDER BY bin NULLS FIRST";
    let cells = grouped(trips.iter().map(|(_, trip)| (trip.rider_fare_cents.map(|fare| (fare / 1000).min(4)), trip)));
    let share = |own: &[&Trip]| {
        100 * own.iter().map(|it| it.tip_cents).sum::<u32>() / own.iter().map(|it| it.base_pay_cents).sum::<u32>()
    };
    let expected =
        Vec::from_iter(cells.iter().filter(|cell| cell.1.len() > 12).map(|(bin, own)| json!([bin, share(own)])));
    assert!((2..cells.len()).contains(&expected.len()));
    assert_eq!(json!(rows(&pool(&oracle::schema(), &trips, 1), sql).rows), json!(expected));
}

#[test]
fn a_sum_beyond_the_field_is_exact_and_arithmetic_on_it_is_refused() {
    let mut trips = Dice::new(14).trips(3, 60);
    trips.push((0, Trip { duration_s: 1, distance_m: 1_000_001, ..paying(131_071, "oslo") }));
    let mut pool = pool(&oracle::schema(), &trips, 1);
    pool.copies = MAX_SCANNED / pool.rows() as u64;
    let sum: i128 = trips.iter().map(|(_, trip)| -i128::from(trip.hourly_pay()) * i128::from(trip.distance_m)).sum();
    let sum = sum * i128::from(pool.copies);
    assert!(sum < -(1 << 64));
    assert_eq!(
        json!(rows(&pool, "SELECT sum(-hourly_pay * distance_m) FROM trips").rows),
        json!([[format!("{sum}/1")]])
    );
    let refused = pool.job(&Question::Sql("SELECT sum(hourly_pay * distance_m) // count(*) FROM trips".into()));
    assert!(matches!(refused, Err(Refusal::TooWide)));
}

#[test]
fn a_driver_with_all_the_rows_that_one_may_save_stops_no_statistic_over_drivers() {
    let mut pool = pool(&oracle::schema(), &Trips::from([(0, paying(5, "oslo")), (1, paying(7, "oslo"))]), 1);
    pool.pad("1", MAX_DRIVER_ROWS as usize - 4);
    pool.chunk_rows = usize::MAX;
    let sql = "SELECT sum(pay), count(*) FROM (SELECT sum(base_pay_cents) AS pay FROM trips WHERE tip_cents < 9 GROUP BY driver_id)";
    assert_eq!(json!(rows(&pool, sql).rows), json!([[12, 2]]));
}

/// Drivers have fewer logbooks than there are cities, and more, and pieces end inside logbooks and between them.
#[test]
fn cutting_drivers_into_pieces_changes_no_answer_whichever_rounds_forget() {
    let mut trips = Dice::new(15).trips(5, 90);
    trips.extend((0..30).map(|at| (9, paying(100 + at, "lima"))));
    let (mut whole, mut cut) = (pool(&oracle::schema(), &trips, 1), pool(&oracle::schema(), &trips, 1));
    (whole.chunk_rows, cut.chunk_rows) = (usize::MAX, 10);
    let over = |keys: &str| {
        format!(
            "SELECT {keys}, median(pay), sum(pay), count(DISTINCT driver_id) FROM (SELECT driver_id, {keys},
            sum(base_pay_cents) AS pay FROM trips WHERE service <> 'parcel' GROUP BY ALL) GROUP BY ALL"
        )
    };
    let distinct = |key| format!("SELECT {key}, count(DISTINCT driver_id), median(duration_s) FROM trips GROUP BY 1");
    let queries = [over("city"), over("platform"), over("city, platform"), distinct("city"), distinct("platform")];
    let formula = "tip_cents ~ distance_m | city".to_owned();
    let clustered = Question::Regression { formula, filter: None, errors: StandardErrors::Cluster };
    for question in queries.map(Question::Sql).into_iter().chain([clustered]) {
        let [whole, cut] = [&whole, &cut].map(|pool| pool.run(&pool.job(&question).unwrap()).answer.unwrap());
        assert_eq!(cut, whole, "{question:?}");
    }
}

/// Drivers have fewer logbooks than there are cities, as many, and more.
#[test]
fn closing_a_driver_in_parts_changes_no_answer_whichever_rounds_forget() {
    let cities = oracle::schema().cities().to_vec();
    let mut pool = pool(&oracle::schema(), &Trips::new(), 1);
    for (driver, logbooks) in [1, 2, cities.len(), cities.len(), cities.len() + 3].into_iter().enumerate() {
        for at in 0..logbooks {
            let trip = paying((100 * driver + 7 * at + 1) as u32, &cities[(at * (driver + 1) / 2) % cities.len()]);
            pool.contribute(&driver.to_string(), &[trip]).unwrap();
        }
    }
    let inner = "(SELECT driver_id, city, platform, sum(base_pay_cents) AS pay FROM trips GROUP BY ALL)";
    pool.min_drivers = 2;
    for sql in [
        format!("SELECT city, median(pay), sum(pay), count(*), count(DISTINCT driver_id) FROM {inner} GROUP BY city"),
        format!("SELECT platform, median(pay), sum(pay), count(*) FROM {inner} GROUP BY platform"),
        format!("SELECT sum(pay), count(DISTINCT driver_id) FROM {inner}"),
        "SELECT city, count(DISTINCT driver_id), count(*) FROM trips GROUP BY city".to_owned(),
    ] {
        let [whole, ones, twos] = [usize::MAX, 1, 2].map(|runs| {
            pool.chunk_runs = runs;
            rows(&pool, &sql).rows
        });
        assert!(!whole.is_empty() && whole == ones && whole == twos, "{sql}: {whole:?}, {ones:?}, {twos:?}");
    }
}

#[test]
fn a_driver_who_uploads_weekly_makes_no_attempt_too_large() {
    let names = |count| (0..count).map(|at| format!("name-{at}")).collect();
    let mut pool = pool(&ledgerline_query::Schema::new(names(32), names(4)).unwrap(), &Trips::new(), 1);
    for week in 0..32 {
        let trip = Trip { platform: "name-1".into(), ..paying(100 + week, "name-7") };
        pool.contribute("weekly", &[trip]).unwrap();
    }
    (pool.forgetting, pool.chunk_rows) = (usize::MAX, usize::MAX);
    let sql = "SELECT city, sum(pay), count(*) FROM (SELECT driver_id, city, platform, service, month(started_at), \
        3600 * sum(base_pay_cents) // sum(duration_s) AS pay FROM trips GROUP BY ALL) GROUP BY city";
    let outcome = pool.run(&pool.job(&Question::Sql(sql.into())).unwrap());
    assert!(outcome.most_products < crate::TOO_MANY_PRODUCTS, "{} products in one attempt", outcome.most_products);
    let Ok(Answer::Rows(answer)) = outcome.answer else { panic!("it is not answered") };
    assert_eq!(json!(answer.rows), json!([["name-7", 115, 1]]));
}

#[test]
fn odd_questions_are_answered_exactly_or_refused() {
    // The second driver has more logbooks than there are cities, and a chunk of its own.
    let mut pool = pool(&oracle::schema(), &Trips::from([(0, paying(7, "oslo"))]), 1);
    (0..6).for_each(|_| pool.contribute("1", &[paying(7, "lima")]).unwrap());
    pool.chunk_rows = 4;
    for (sql, expected) in [
        ("SELECT median(5), sum(0), count(1 // (duration_s - 5)) FROM trips", json!([[5, 0, 7]])),
        ("SELECT sum(coalesce(base_pay_cents // (0 * tip_cents), -1)) FROM trips", json!([[-7]])),
        ("SELECT sum(n), count(*) FROM (SELECT count(*) AS n FROM trips GROUP BY city, driver_id)", json!([[7, 2]])),
        ("SELECT city FROM trips GROUP BY city HAVING city > 'm' OR count(*) > 9", json!([["oslo"]])),
        (
            "SELECT CASE WHEN count(*) > 3 THEN 'many' ELSE 'few' END FROM trips GROUP BY city",
            json!([["many"], ["few"]]),
        ),
    ] {
        assert_eq!(json!(rows(&pool, sql).rows), expected, "{sql}");
    }
    let huge = "pow(9000000000000000000, 3)";
    let divisions = Vec::from_iter((1..700).map(|i| format!("tip_cents%(wait_s+{i})>2"))).join(" OR ");
    for sql in [
        format!("SELECT sum(duration_s * {huge} - surge_pct * {huge}) FROM trips"),
        format!("SELECT count(*) FROM trips WHERE hour(started_at) + {huge} - {huge} = 0"),
        "SELECT count(*) FROM trips GROUP BY surge_pct + 9000000000000000000 * 4".to_owned(),
        format!("SELECT count(*) FROM trips WHERE {}", &divisions[..divisions[..16_000].rfind(" OR").unwrap()]),
    ] {
        let refusal = pool.job(&Question::Sql(sql.clone())).err();
        assert!(matches!(refusal, Some(Refusal::TooWide | Refusal::Key(_) | Refusal::TooLarge { .. })), "{sql}");
    }
}

#[test]
fn a_drivers_cities_can_be_counted_and_compared_however_many_the_network_has() {
    let sql =
        "SELECT count(*) FROM (SELECT count(DISTINCT city) AS cities FROM trips GROUP BY driver_id) WHERE cities > 1";
    ledgerline_lab::fuzz::plan(&Question::Sql(sql.into())).unwrap();
    let trips = Dice::new(14).trips(12, 30);
    let cities = grouped(trips.iter().map(|(driver, trip)| (driver, &trip.city)));
    let travellers = cities.into_values().filter(|own| BTreeSet::from_iter(own).len() > 1).count();
    assert_eq!(json!(rows(&pool(&oracle::schema(), &trips, 1), sql).rows), json!([[travellers]]));
}
