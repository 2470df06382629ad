//! Jobs that read derived columns. The other modules check the same kinds of answer against oracles, on rows that have none.

use std::sync::Arc;

use ledgerline_engine::{DerivedCircuit, Progress};
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::ColumnSet::{self, *};
use ledgerline_query::{Format, Layout, Question, Schema, StandardErrors, Trip};
use serde_json::json;

use crate::oracle::{self, Dice, Trips};
use crate::pool;
use crate::queries::rows;

const TAKE_RATE: &str = "1000 * (rider_fare_cents - base_pay_cents) // rider_fare_cents";
const PAY: &str = "(base_pay_cents + tip_cents + bonus_cents)";
const TEN_TERMS: &str =
    "base_pay_cents ~ distance_m + duration_s + wait_s + surge_pct + tip_cents + bonus_cents + factor(service)";
const SINCE: &str = "started_at >= '2015-03-11'";

fn sql(values: &str) -> Question {
    Question::Sql(format!("SELECT {values} FROM trips"))
}

fn fit(formula: &str, filter: Option<&str>, errors: StandardErrors) -> Question {
    Question::Regression { formula: formula.into(), filter: filter.map(Into::into), errors }
}

fn net_pay(cost: u32) -> String {
    format!("3600 * (1000 * {PAY} - {cost} * distance_m) // (1000 * (wait_s + duration_s))")
}

fn trips() -> Trips {
    let mut trips = Dice::new(31).trips(6, 90);
    // Most are ordinary, so that the medians are.
    for (at, (_, trip)) in (0..).zip(&mut trips).filter(|(at, _)| at % 3 > 0) {
        (trip.base_pay_cents, trip.rider_fare_cents, trip.bonus_cents) = (700 + 13 * at, Some(2100 + 7 * at), 0);
        (trip.duration_s, trip.wait_s, trip.distance_m, trip.tip_cents) = (900 + 11 * at, 5 * at, 4000, at % 4 * 50);
    }
    trips[0].1.rider_fare_cents = None;
    trips[1].1.rider_fare_cents = Some(0);
    (trips[2].1.rider_fare_cents, trips[2].1.base_pay_cents) = (Some(1), 131_071);
    (trips[3].1.distance_m, trips[3].1.base_pay_cents, trips[3].1.tip_cents, trips[3].1.bonus_cents) = (0, 0, 0, 0);
    (trips[4].1.distance_m, trips[4].1.duration_s, trips[4].1.wait_s) = ((1 << 20) - 1, 1, 0);
    trips
}

/// The same trips, of which none, most and all have their derived columns.
fn pools() -> [Rehearsal; 3] {
    let (schema, trips) = (oracle::schema().with_costs(vec![42, 30]).unwrap(), trips());
    [None, Some(70), Some(90)].map(|derived| {
        let mut pool = pool(&schema, &trips[..70].into(), 1);
        pool.chunk_rows = 128;
        for saved in 70..=90 {
            if derived == Some(saved) {
                pool.derive();
            }
            if let Some((driver, trip)) = trips.get(saved) {
                pool.contribute(&driver.to_string(), std::slice::from_ref(trip)).unwrap();
            }
        }
        pool
    })
}

/// Returns the products that it takes without derived columns, and with.
fn assert_alike(pools: &[Rehearsal; 3], question: &Question) -> [usize; 2] {
    let [none, most, all] = pools.each_ref().map(|pool| pool.run(&pool.job(question).unwrap()));
    assert!(none.answer.is_ok(), "{question:?}: {:?}", none.answer);
    assert_eq!((&most.outputs, &all.outputs), (&none.outputs, &none.outputs), "{question:?}");
    assert!(all.most_products < none.most_products, "{question:?} reads no derived column");
    [none.most_products, all.most_products]
}

#[test]
fn every_spelling_of_a_stored_expression_reads_it_and_nothing_that_only_resembles_one_does() {
    let pool = Rehearsal::new(&oracle::schema().with_costs(vec![42, 30]).unwrap());
    let sum = |of: &str| sql(&format!("sum({of})"));
    let classical = |formula, filter| fit(formula, filter, StandardErrors::Classical);
    let cases: [(Question, &[ColumnSet]); 19] = [
        (sum(TAKE_RATE), &[TakeRate]),
        (sum("(2000 * base_pay_cents - rider_fare_cents * 2000) // (-2 * rider_fare_cents)"), &[TakeRate]),
        (sum("100 * (rider_fare_cents - base_pay_cents) // rider_fare_cents"), &[]),
        (sum("1000 * (rider_fare_cents - base_pay_cents) // (rider_fare_cents + 1)"), &[]),
        (sum("1000 * (rider_fare_cents - base_pay_cents) % rider_fare_cents"), &[]),
        (sum(&net_pay(42)), &[NetPay]),
        (sum(&net_pay(30)), &[]),
        (sql(&format!("median({TAKE_RATE})")), &[TakeRateDigits]),
        (sql(&format!("median({})", net_pay(42))), &[NetPayDigits]),
        (sum(&net_pay(42).replace("wait_s", "wait_s + rider_fare_cents - rider_fare_cents")), &[]),
        (sql("count(*) FILTER (WHERE tip_cents >= 1), count(*) FILTER (WHERE tip_cents = 0)"), &[Tipped]),
        (sql("count(*) FILTER (WHERE tip_cents > 1), count(*) FILTER (WHERE tip_cents = 1)"), &[]),
        (classical("log(base_pay_cents) ~ log(wait_s)", None), &[Logarithms]),
        (classical("log(tip_cents + bonus_cents + base_pay_cents) ~ wait_s", None), &[PayLogarithms]),
        (classical("log(base_pay_cents + 1) ~ log(2 * distance_m)", None), &[]),
        (classical(TEN_TERMS, Some(SINCE)), &[Products]),
        (classical(TEN_TERMS, None), &[]),
        (classical("tip_cents ~ rider_fare_cents", Some(SINCE)), &[]),
        (classical("tip_cents ~ distance_m + factor(platform)", Some(SINCE)), &[]),
    ];
    for (question, sets) in cases {
        let round = pool.job(&question).unwrap().round(&Progress::default()).unwrap();
        assert_eq!(Vec::from_iter(round.derived_sets().iter().copied()), sets, "{question:?}");
    }
}

#[test]
fn a_table_is_the_same_whichever_rows_have_derived_columns() {
    let (pools, trips, net) = (pools(), trips(), net_pay(42));
    let total = |of: &dyn Fn(&Trip) -> Option<i64>| trips.iter().filter_map(|(_, trip)| of(trip)).sum::<i64>();
    let take_rate = |trip: &Trip| {
        let fare = i64::from(trip.rider_fare_cents?);
        (1000 * (fare - i64::from(trip.base_pay_cents))).checked_div(fare)
    };
    let net_pay = |trip: &Trip| {
        let pay = i64::from(trip.base_pay_cents + trip.tip_cents + trip.bonus_cents);
        Some(18 * (1000 * pay - 42 * i64::from(trip.distance_m)) / (5 * i64::from(trip.duration_s + trip.wait_s)))
    };
    let (known, untipped) = (total(&|it| take_rate(it).map(|_| 1)), total(&|it| Some((it.tip_cents == 0).into())));
    let sums = format!("sum({TAKE_RATE}), count({TAKE_RATE}), sum({net}), count(*) FILTER (WHERE tip_cents = 0)");
    let answer = rows(&pools[1], &format!("SELECT {sums} FROM trips")).rows;
    assert_eq!(json!(answer), json!([[total(&take_rate), known, total(&net_pay), untipped]]));

    let median = |of: &dyn Fn(&Trip) -> Option<i64>| {
        let mut values = Vec::from_iter(trips.iter().filter_map(|(_, trip)| of(trip)));
        values.sort_unstable();
        values[(values.len() - 1) / 2]
    };
    let (middle, taken) = (median(&net_pay), median(&take_rate));
    assert!([middle, taken].iter().all(|it| (2..1 << 14).contains(it)), "stored digits do not reach {middle}, {taken}");
    let floors = [1, middle, middle + 1, 1 + (1 << 14)];
    let counts = floors.map(|floor| format!("count(*) FILTER (WHERE {net} < {floor})")).join(", ");
    let under = floors.map(|floor| total(&|trip| net_pay(trip).map(|pay| (pay < floor).into())));
    let answer = rows(&pools[1], &format!("SELECT median({net}), median({TAKE_RATE}), {counts} FROM trips")).rows;
    let expected = Vec::from_iter([middle, taken].into_iter().chain(under));
    assert_eq!(json!(answer), json!([expected]));

    let [computed, stored] = assert_alike(&pools, &sql(&sums));
    assert!(100 * stored < computed, "{stored} products for {computed}");
    let by_driver = format!("SELECT driver_id, sum({TAKE_RATE}) AS taken FROM trips WHERE tip_cents > 0 GROUP BY 1");
    for question in [
        format!("SELECT city, median({TAKE_RATE}), median({net}) FROM trips GROUP BY city"),
        format!("SELECT tip_cents > 0, median(hourly_pay) FROM trips WHERE {SINCE} GROUP BY 1"),
        format!("SELECT sum(taken), count(*) FROM ({by_driver})"),
    ] {
        assert_alike(&pools, &Question::Sql(question));
    }
}

#[test]
fn so_is_a_regression_and_with_stored_products_a_filter_is_all_that_it_multiplies_on_a_row() {
    let mut pools = pools();
    let [scanned, stored] = assert_alike(&pools, &fit(TEN_TERMS, Some(SINCE), StandardErrors::Classical));
    assert!(2 * stored < scanned, "{stored} products for {scanned}");
    for (formula, filter, errors) in [
        (format!("I({PAY}) ~ I(5 - wait_s) + distance_m | city"), Some("tip_cents > 0"), StandardErrors::Classical),
        ("tip_cents ~ distance_m | driver_id".into(), Some(SINCE), StandardErrors::Classical),
        ("log(hourly_pay) ~ log(distance_m) + log(duration_s)".into(), None, StandardErrors::Cluster),
    ] {
        assert_alike(&pools, &fit(&formula, filter, errors));
    }
    // Over so many rows the widest sums are taken in stripes.
    pools.iter_mut().for_each(|pool| pool.copies = 1 << 16);
    assert_alike(&pools, &fit(TEN_TERMS, Some(SINCE), StandardErrors::Classical));
}

#[test]
fn every_set_can_be_made_under_any_layout_and_cost() {
    for layout in [Layout::standard, Layout::first, Layout::compact] {
        for costs in [vec![0], vec![42], vec![u32::MAX]] {
            let schema = Schema::with_layout(vec!["oslo".into()], vec!["bolt".into()], layout(1)).unwrap();
            let format = Arc::new(Format::new(&schema.with_costs(costs).unwrap()));
            for set in ColumnSet::ALL {
                assert!(DerivedCircuit::new(&format, format.derived().of_set(set)).most_rows() > 200, "{set:?}");
            }
        }
    }
}

#[test]
fn a_floor_on_net_pay_reads_stored_digits_however_it_is_spelt_and_rows_without_them_are_not_divided() {
    let (pools, trips, net) = (pools(), trips(), net_pay(42));
    let sides = |trip: &Trip| {
        let pay = i64::from(trip.base_pay_cents + trip.tip_cents + trip.bonus_cents);
        (18 * (1000 * pay - 42 * i64::from(trip.distance_m)), 5 * i64::from(trip.duration_s + trip.wait_s))
    };
    let (above, below) = (format!("(1000 * {PAY} - 42 * distance_m)"), "(duration_s + wait_s)");
    let count = |condition: &str| sql(&format!("sum(CASE WHEN {condition} THEN 1 ELSE 0 END)"));
    let usual = sides(&trips[5].1).0 / sides(&trips[5].1).1;
    for floor in [1, usual, usual + 1, 1 + (1 << 14)] {
        let under = trips.iter().map(|(_, trip)| sides(trip)).filter(|(above, below)| above / below < floor).count();
        for (condition, expected) in [
            (format!("{net} < {floor}"), under),
            (format!("18 * {above} < 5 * {floor} * {below}"), under),
            (format!("3600 * {above} >= {floor} * 1000 * {below}"), trips.len() - under),
        ] {
            let [computed, stored] = assert_alike(&pools, &count(&condition));
            assert!(5 * stored < computed && computed < 150 * pools[0].rows(), "{condition}: {computed}, {stored}");
            let Question::Sql(text) = count(&condition) else { unreachable!() };
            assert_eq!(json!(rows(&pools[2], &text).rows), json!([[expected]]), "{condition}");
        }
    }
    for unlike in [
        format!("{net} < 0"),
        format!("{net} < 20000"),
        format!("18 * {above} <= 7500 * {below}"),
        format!("18 * {above} < 7501 * {below}"),
        format!("18 * {above} < 7500 * {below} + 5"),
        format!("18 * {above} < -7500 * {below}"),
        format!("18 * {above} < 7500 * duration_s"),
        format!("-18 * {above} < -7500 * {below}"),
        format!("18 * {above} + rider_fare_cents < 7500 * {below} + rider_fare_cents"),
        "1000 * (rider_fare_cents - base_pay_cents) < 250 * rider_fare_cents".into(),
    ] {
        assert_eq!(pools[0].job(&count(&unlike)).unwrap().derived_sets(), [].into(), "{unlike}");
    }
}

#[test]
fn a_chunk_is_cut_for_rows_that_have_their_derived_columns() {
    let pool = Rehearsal::new(&oracle::schema());
    for values in [format!("avg({TAKE_RATE})"), format!("median({TAKE_RATE})")] {
        assert!(pool.job(&sql(&values)).unwrap().limit().rows > 20_000, "{values}");
    }
}
