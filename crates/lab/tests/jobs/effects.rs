//! Fixed effects whose levels stay secret, and thin levels. `examples/against_duckdb` holds them against statsmodels.

use std::collections::BTreeMap;

use dashu_ratio::RBig;
use ledgerline_engine::MAX_SCANNED;
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Answer, Fit, Question, Refusal, StandardErrors, Trip, Value};

use crate::oracle::{self, Dice, Trips};
use crate::pool;

fn question(formula: &str, errors: StandardErrors) -> Question {
    Question::Regression { formula: formula.into(), filter: None, errors }
}

fn answer(pool: &Rehearsal, question: &Question) -> Result<Fit, Refusal> {
    let Answer::Fit(fit) = pool.run(&pool.job(question)?).answer? else { panic!("it is no fit") };
    Ok(fit)
}

fn fit(pool: &Rehearsal, formula: &str, errors: StandardErrors) -> Fit {
    answer(pool, &question(formula, errors)).unwrap()
}

/// Oslo has twelve drivers, and each of three other cities one.
fn with_thin_cities() -> Trips {
    let mut trips = Dice::new(21).trips(12, 150);
    for (at, (driver, trip)) in trips.iter_mut().enumerate() {
        trip.city =
            ["accra", "lima", "pune"].get(*driver as usize).filter(|_| at % 2 == 0).unwrap_or(&"oslo").to_string();
    }
    trips
}

/// The slope of tips on distance, once each has lost its level's mean, rounded down to so many binary places.
fn slope(trips: &Trips, level: impl Fn(&(u64, Trip)) -> String, places: [u32; 2]) -> RBig {
    let mut levels = BTreeMap::<_, Vec<_>>::new();
    trips.iter().for_each(|row| levels.entry(level(row)).or_default().push([row.1.tip_cents, row.1.distance_m]));
    let (mut across, mut squares) = (RBig::ZERO, RBig::ZERO);
    for own in levels.values() {
        let mean = |at: usize| {
            let sum: u64 = own.iter().map(|row| u64::from(row[at])).sum();
            RBig::from((sum << places[at]) / own.len() as u64) / RBig::from(1u32 << places[at])
        };
        for [y, x] in own.iter().map(|row| [0, 1].map(|at| RBig::from(row[at]) - mean(at))) {
            (across, squares) = (across + y * &x, squares + x.sqr());
        }
    }
    across / squares
}

fn first_coefficient(fit: &Fit) -> RBig {
    match &fit.coef[0].1 {
        Value::Float(rounded) => rounded.unrounded().to_string().parse().unwrap(),
        exact => exact.to_string().parse().unwrap(),
    }
}

#[test]
fn driver_effects_are_exact_for_the_rounded_means_however_drivers_are_cut_and_however_many_there_are() {
    let trips = Dice::new(20).trips(12, 150);
    let expected = slope(&trips, |row| row.0.to_string(), [24, 21]);
    let mut pool = pool(&oracle::schema(), &trips, 10);
    for (chunk_rows, copies) in [(usize::MAX, 1), (7, 1), (usize::MAX, MAX_SCANNED / 4096)] {
        (pool.chunk_rows, pool.copies) = (chunk_rows, copies);
        assert_eq!(
            first_coefficient(&fit(&pool, "tip_cents ~ distance_m | driver_id", StandardErrors::Classical)),
            expected
        );
    }
}

#[test]
fn thin_cities_are_absorbed_in_fixed_point_and_cities_that_all_have_enough_exactly() {
    let (trips, formula) = (with_thin_cities(), "tip_cents ~ distance_m | city");
    let [secret, open] =
        [3, 1].map(|drivers| fit(&pool(&oracle::schema(), &trips, drivers), formula, StandardErrors::Classical));
    assert_eq!(first_coefficient(&secret), slope(&trips, |row| row.1.city.clone(), [15, 12]));
    assert_ne!(first_coefficient(&secret), first_coefficient(&open));
    assert!((secret.se[0].1.unwrap() / open.se[0].1.unwrap() - 1.0).abs() < 1e-9);
}

/// With one city each, drivers are cities, and those are absorbed exactly.
#[test]
fn driver_effects_have_the_errors_and_the_aliased_terms_of_a_dummy_for_each_driver() {
    let mut trips = Dice::new(22).trips(4, 150);
    for (driver, trip) in &mut trips {
        (trip.city, trip.surge_pct) = (oracle::CITIES[*driver as usize].into(), 100 + *driver as u32);
    }
    let terms = "tip_cents ~ distance_m + wait_s + surge_pct + I(distance_m - 3 * wait_s) + platform";
    let pool = pool(&oracle::schema(), &trips, 1);
    for errors in [StandardErrors::Classical, StandardErrors::Cluster] {
        let [secret, open] = ["driver_id", "city"].map(|key| fit(&pool, &format!("{terms} | {key}"), errors));
        assert_eq!((&secret.aliased, secret.aliased.len(), secret.se.len()), (&open.aliased, 2, 4));
        let is_near = |(a, b): (&(_, Option<f64>), &(_, Option<f64>))| (a.1.unwrap() / b.1.unwrap() - 1.0).abs() < 1e-5;
        assert!(secret.se.iter().zip(&open.se).all(is_near), "{secret:?} and {open:?}");
    }
}

#[test]
fn a_refusal_offers_questions_that_pool_or_drop_the_thin_levels_and_those_run() {
    let trips = with_thin_cities();
    let pool = pool(&oracle::schema(), &trips, 3);
    let asked = question("tip_cents ~ distance_m * C(city)", StandardErrors::Hc1);
    let Err(Refusal::TooFewDrivers(thin)) = answer(&pool, &asked) else { panic!("it is not refused") };
    let [pooled, dropped] = [thin.pooled, thin.dropped].map(|offered| answer(&pool, &offered.unwrap()).unwrap());
    let terms = Vec::from_iter(pooled.coef.iter().map(|(term, _)| term));
    assert_eq!(terms, ["(Intercept)", "distance_m", "pool(city)(other)", "distance_m:pool(city)(other)"]);
    assert_eq!(pooled.n as usize, trips.len());
    assert_eq!(dropped.n as usize, trips.iter().filter(|(_, trip)| trip.city == "oslo").count());
    assert_eq!(dropped.coef[..], pooled.coef[..2]);
}

#[test]
fn a_thin_pair_of_levels_can_be_dropped() {
    let mut trips = Dice::new(23).trips(12, 150);
    for (driver, trip) in &mut trips {
        trip.city =
            if trip.platform != "uber" && trip.tip_cents % 2 == 0 || *driver == 0 { "lima" } else { "oslo" }.into();
    }
    let pool = pool(&oracle::schema(), &trips, 2);
    let asked = question("tip_cents ~ city + platform", StandardErrors::Classical);
    let Err(Refusal::TooFewDrivers(thin)) = answer(&pool, &asked) else { panic!("it is not refused") };
    let kept = trips.iter().filter(|(_, trip)| (&trip.city[..], &trip.platform[..]) != ("lima", "uber")).count();
    assert_eq!((thin.pooled, answer(&pool, &thin.dropped.unwrap()).unwrap().n as usize), (None, kept));
}

#[test]
fn clustered_errors_make_no_attempt_too_large_though_columns_are_nearly_collinear() {
    let mut trips = Dice::new(23).trips(12, 4000);
    for (at, (_, trip)) in trips.iter_mut().enumerate() {
        trip.started_at = format!("{}-06-01T12:00:00Z", 2023 + at % 2).parse().unwrap();
    }
    let mut pool = pool(&oracle::schema(), &trips, 1);
    (pool.forgetting, pool.chunk_rows) = (usize::MAX, usize::MAX);
    let asked = question("base_pay_cents ~ year(started_at) * (platform + service) | city", StandardErrors::Cluster);
    let outcome = pool.run(&pool.job(&asked).unwrap());
    assert!(outcome.most_products < crate::TOO_MANY_PRODUCTS, "{} products in one attempt", outcome.most_products);
    assert_eq!(outcome.answer.map(drop), Ok(()));
}

/// A job is weighed and charged by its planned cost.
#[test]
fn clustered_errors_cost_what_was_planned_though_columns_are_nearly_collinear() {
    let mut trips = Dice::new(23).trips(12, 1000);
    for (at, (_, trip)) in trips.iter_mut().enumerate() {
        trip.started_at = format!("{}-06-01T12:00:00Z", 2023 + at % 2).parse().unwrap();
    }
    let mut pool = pool(&oracle::schema(), &trips, 1);
    pool.forgetting = usize::MAX;
    let excess = |year| {
        let formula = format!("base_pay_cents ~ {year} * (platform + service) | city");
        let job = pool.job(&question(&formula, StandardErrors::Cluster)).unwrap();
        let (outcome, cost) = (pool.run(&job), job.cost());
        outcome.answer.unwrap();
        outcome.products as f64 / (cost.products_per_row * pool.rows() + cost.products_per_run * 12) as f64
    };
    let (centred, raw) = (excess("I(year(started_at) - 2024)"), excess("year(started_at)"));
    assert!(
        raw < 2.0 * centred,
        "{raw:.1} times the products that were planned, and {centred:.1} with the same slopes"
    );
}
