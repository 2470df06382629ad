//! A fit that rests on rounding is right to six digits and says so, or is refused.

use std::collections::{BTreeMap, BTreeSet};

use dashu_ratio::RBig;
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Answer, Fit, Question, Refusal, Rounded, StandardErrors, Trip, Value};
use serde_json::json;

use crate::oracle::{self, CITIES, Dice, Trips};
use crate::pool;

pub type Column = fn(&Trip) -> f64;
pub type Level = fn(&(u64, Trip)) -> String;

/// Amounts of the usual size, far below what could be stored. One city has a lone driver.
pub fn usual_trips() -> Trips {
    let mut dice = Dice::new(40);
    let trip = |at: u64| {
        let (driver, [seconds, metres]) = (at % 13, [1500, 12_500].map(|most| dice.below(most) as u32));
        let trip = Trip {
            city: CITIES[if driver == 12 { 3 } else { driver as usize % 3 }].into(),
            duration_s: 400 + seconds,
            distance_m: 1500 + metres,
            wait_s: dice.below(600) as u32,
            base_pay_cents: 400 + seconds / 2 + metres / 30 + dice.below(200) as u32,
            tip_cents: dice.pick(&[0, 0, 100, 200, 350, 900, 1500]),
            bonus_cents: 0,
            ..dice.trip()
        };
        (driver, trip)
    };
    (0..260).map(trip).collect()
}

fn fit(pool: &Rehearsal, formula: &str, errors: StandardErrors) -> Result<Fit, Refusal> {
    let question = Question::Regression { formula: formula.into(), filter: None, errors };
    let Answer::Fit(fit) = pool.run(&pool.job(&question)?).answer? else { panic!("it is no fit") };
    Ok(fit)
}

/// Each column less its means in the levels. Only the floats that go in are rounded.
fn centred(trips: &Trips, columns: &[Column], level: Level) -> Vec<Vec<RBig>> {
    let centred = |of: &Column| {
        let (value, mut sums) = (|row: &(_, Trip)| RBig::try_from(of(&row.1)).unwrap(), BTreeMap::new());
        for row in trips {
            let (sum, count) = sums.entry(level(row)).or_insert((RBig::ZERO, RBig::ZERO));
            (*sum, *count) = (&*sum + value(row), &*count + RBig::ONE);
        }
        Vec::from_iter(trips.iter().map(|row| value(row) - &sums[&level(row)].0 / &sums[&level(row)].1))
    };
    columns.iter().map(centred).collect()
}

fn dot(a: &[RBig], b: &[RBig]) -> RBig {
    a.iter().zip(b).fold(RBig::ZERO, |sum, (a, b)| sum + a * b)
}

/// What least squares on some columns leaves of another.
fn unexplained(of: &[RBig], by: &[Vec<RBig>]) -> Vec<RBig> {
    let Some((last, earlier)) = by.split_last() else { return of.to_vec() };
    let [of, last] = [of, last].map(|it| unexplained(it, earlier));
    let slope = dot(&of, &last) / dot(&last, &last);
    of.iter().zip(&last).map(|(of, last)| of - &slope * last).collect()
}

/// The weights that each slope gives the trips.
fn weights(terms: &[Vec<RBig>]) -> impl Iterator<Item = Vec<RBig>> {
    (0..terms.len()).map(|at| {
        let own = unexplained(&terms[at], &[&terms[..at], &terms[at + 1..]].concat());
        let squares = dot(&own, &own);
        own.iter().map(|it| it / &squares).collect()
    })
}

/// The slopes of the last column on the others, with an intercept for each level.
fn slopes(trips: &Trips, columns: &[Column], level: Level) -> Vec<f64> {
    let all = centred(trips, columns, level);
    let mut rows = Vec::from_iter(all[..all.len() - 1].iter().map(|a| Vec::from_iter(all.iter().map(|b| dot(a, b)))));
    for at in 0..rows.len() {
        let pivot = Vec::from_iter(rows[at].iter().map(|entry| entry / &rows[at][at]));
        for row in &mut rows {
            *row = row.iter().zip(&pivot).map(|(entry, by)| entry - &row[at] * by).collect();
        }
        rows[at] = pivot;
    }
    rows.iter().map(|row| row[row.len() - 1].to_f64().value()).collect()
}

/// Their robust errors, if there are so many copies of each driver.
pub fn robust(trips: &Trips, columns: &[Column], (level, errors): (Level, StandardErrors), copies: f64) -> Vec<f64> {
    let mut terms = centred(trips, columns, level);
    let residuals = unexplained(&terms.pop().unwrap(), &terms);
    let (all, levels) = (copies * trips.len() as f64, BTreeSet::from_iter(trips.iter().map(level)));
    let levels = levels.len() as f64 * if levels.contains("0") { copies } else { 1.0 };
    let error = |weights: Vec<RBig>| {
        let mut scores = BTreeMap::<_, RBig>::new();
        for (at, (driver, trip)) in trips.iter().enumerate() {
            let cluster = match errors {
                StandardErrors::Cluster => driver.to_string(),
                StandardErrors::City => trip.city.clone(),
                _ => at.to_string(),
            };
            *scores.entry(cluster).or_default() += &weights[at] * &residuals[at];
        }
        let (clusters, freedom) = (copies * scores.len() as f64, all - levels - terms.len() as f64);
        let squares: f64 = scores.values().map(|score| score.to_f64().value().powi(2)).sum();
        (squares / copies * clusters / (clusters - 1.0) * (all - 1.0) / freedom).sqrt()
    };
    weights(&terms).map(error).collect()
}

/// Each slope's error is given, and within its stated bound of the truth, and that leaves it five digits.
pub fn check_errors(fit: &Fit, truth: &[f64]) {
    let (found, json) = (fit.se.iter().filter(|it| it.0 != "(Intercept)"), json!(fit));
    assert_eq!(found.clone().count(), truth.len(), "{fit:?}");
    for ((term, error), truth) in found.zip(truth) {
        let off = (error.unwrap_or_else(|| panic!("{term} has no error: {fit:?}")) - truth).abs();
        assert!(off <= 1e-5 * truth, "the error of {term} is {truth}: {fit:?}");
        let bound = json["se_bound"][term].as_f64().unwrap();
        assert!(off <= bound && bound <= 1e-5 * truth, "the error of {term} is {truth}: {fit:?}");
    }
}

/// Each slope is a float, within its stated bound of the truth, and that leaves it six digits.
fn check(fit: &Fit, truth: &[f64]) {
    let found = fit.coef.iter().zip(&fit.coef_bound).zip(&fit.se).filter(|((it, _), _)| it.0 != "(Intercept)");
    assert_eq!(found.clone().count(), truth.len(), "{fit:?}");
    for ((((term, value), (_, bound)), (_, error)), truth) in found.zip(truth) {
        let Value::Float(value) = value else { panic!("{term} passes for exact") };
        assert!((value.to_f64() - truth).abs() <= bound + truth.abs() * 1e-13, "{term} is {truth}: {fit:?}");
        assert!(*bound <= 1e-6 * truth.abs().max(error.unwrap()), "{term}: {fit:?}");
    }
}

const PAY: Column = |trip| trip.base_pay_cents.into();
const TIP: Column = |trip| trip.tip_cents.into();
const LOG_METRES: Column = |trip| f64::from(trip.distance_m).ln();
const LOG_SECONDS: Column = |trip| f64::from(trip.duration_s).ln();
pub const POOLED: Level = |_| String::new();
const ABSORBED: [(&str, Level); 2] = [("city", |row| row.1.city.clone()), ("driver_id", |row| row.0.to_string())];

#[test]
fn secret_means_leave_six_digits_to_variables_that_are_far_smaller_than_they_could_be() {
    let (trips, tens): (_, Column) = (usual_trips(), |trip| (trip.hourly_pay() / 1000) as f64);
    let share: Column = |trip| f64::from(trip.tip_cents / trip.base_pay_cents).powi(2);
    let pool = pool(&oracle::schema(), &trips, 3);
    for (key, level) in ABSORBED {
        for (formula, columns) in [
            (
                "tip_cents ~ I(hourly_pay // 1000) + I((hourly_pay // 1000)^2)",
                &[tens, |it| (it.hourly_pay() / 1000).pow(2) as f64, TIP][..],
            ),
            ("base_pay_cents ~ I((tip_cents // base_pay_cents)^2)", &[share, PAY]),
            ("I((tip_cents // base_pay_cents)^2) ~ base_pay_cents", &[PAY, share]),
        ] {
            let fit = fit(&pool, &format!("{formula} | {key}"), StandardErrors::Classical).unwrap();
            check(&fit, &slopes(&trips, columns, level));
            assert_eq!(fit.rounded, [Rounded::Means]);
        }
    }
}

#[test]
fn logarithms_leave_six_digits_alone_in_products_and_under_fixed_effects() {
    let trips = usual_trips();
    let pool = pool(&oracle::schema(), &trips, 3);
    let formula = "log(base_pay_cents) ~ log(distance_m) + I(log(distance_m)^2) + I(coalesce(log(tip_cents), 0) - 1) + log(duration_s):wait_s";
    let columns: [Column; 5] = [
        LOG_METRES,
        |trip| LOG_METRES(trip).powi(2),
        |trip| TIP(trip).max(1.0).ln() - 1.0,
        |trip| LOG_SECONDS(trip) * f64::from(trip.wait_s),
        |trip| PAY(trip).ln(),
    ];
    for (key, level) in [("platform", (|row| row.1.platform.clone()) as Level)].into_iter().chain(ABSORBED) {
        let fit = fit(&pool, &format!("{formula} | {key}"), StandardErrors::Classical).unwrap();
        check(&fit, &slopes(&trips, &columns, level));
        assert_eq!(fit.rounded[0], Rounded::Logarithms);
    }
}

#[test]
fn logarithms_that_are_collinear_but_for_their_rounding_are_aliased() {
    let trips = usual_trips();
    let pool = pool(&oracle::schema(), &trips, 3);
    for (terms, columns) in [
        ("log(distance_m) + log(distance_m^2)", &[LOG_METRES, PAY][..]),
        ("log(distance_m) + log(duration_s) + log(distance_m * duration_s)", &[LOG_METRES, LOG_SECONDS, PAY]),
    ] {
        for (absorbed, level, errors) in [
            ("", POOLED, StandardErrors::Classical),
            ("", POOLED, StandardErrors::Hc1),
            ("| driver_id", ABSORBED[1].1, StandardErrors::Cluster),
        ] {
            let fit = fit(&pool, &format!("base_pay_cents ~ {terms} {absorbed}"), errors).unwrap();
            check(&fit, &slopes(&trips, columns, level));
            assert_eq!(fit.aliased, [terms.rsplit(" + ").next().unwrap()]);
        }
    }
}

#[test]
fn a_fit_that_rounding_leaves_uncertain_is_refused() {
    let pool = pool(&oracle::schema(), &usual_trips(), 3);
    // With so many levels there is no room for second means.
    let crowded =
        "I((tip_cents // base_pay_cents)^2) + factor(hour(started_at) // 100 + 30 * (wait_s // 65535)) | city";
    for terms in ["log(distance_m + 1000000000)", "log(distance_m) + log(distance_m * 100 + 1)", crowded] {
        let refusal = fit(&pool, &format!("base_pay_cents ~ {terms}"), StandardErrors::Classical);
        assert!(matches!(refusal, Err(Refusal::Uncertain(_))), "{terms}: {refusal:?}");
    }
    for term in ["I(log(wait_s) > 5)", "I(round(log(wait_s)))", "I(least(log(wait_s), 5))"] {
        let refusal = fit(&pool, &format!("base_pay_cents ~ {term}"), StandardErrors::Classical);
        assert!(matches!(refusal, Err(Refusal::Expression(_))), "{term}: {refusal:?}");
    }
}

#[test]
fn robust_errors_say_that_they_are_rounded_and_leave_the_coefficients_exact() {
    let pool = pool(&oracle::schema(), &usual_trips(), 3);
    let [classical, robust] = [StandardErrors::Classical, StandardErrors::Hc1]
        .map(|errors| json!(fit(&pool, "tip_cents ~ wait_s", errors).unwrap()));
    assert_eq!([&classical["rounded"], &robust["rounded"]], [&json!([]), &json!(["residuals"])]);
    assert!(robust["coef"]["wait_s"].is_string() && robust["coef"] == classical["coef"]);
}

/// One trip has nearly all of a column's length. Its residual is then next to nothing, and weighs more than all the others.
#[test]
fn a_robust_error_has_five_digits_though_one_trip_outweighs_the_rest() {
    let mut trips = usual_trips();
    (trips[0].1.duration_s, trips[0].1.base_pay_cents) = (1, 10_000);
    let pool = pool(&oracle::schema(), &trips, 1);
    let columns: [Column; 3] =
        [|trip| f64::from(trip.base_pay_cents / trip.duration_s).powi(2), |trip| trip.wait_s.into(), TIP];
    for (absorbed, level, errors) in KINDS {
        let formula = format!("tip_cents ~ I((base_pay_cents // duration_s)^2) + wait_s {absorbed}");
        check_errors(&fit(&pool, &formula, errors).unwrap(), &robust(&trips, &columns, (level, errors), 1.0));
    }
}

const KINDS: [(&str, Level, StandardErrors); 5] = [
    ("", POOLED, StandardErrors::Hc1),
    ("", POOLED, StandardErrors::Cluster),
    ("| city", ABSORBED[0].1, StandardErrors::Hc1),
    ("| city", ABSORBED[0].1, StandardErrors::Cluster),
    ("| driver_id", ABSORBED[1].1, StandardErrors::Cluster),
];

/// The bound is for the worst case, and so grows with the trips.
#[test]
fn usual_robust_errors_are_still_certain_at_millions_of_trips() {
    let trips = usual_trips();
    let mut pool = pool(&oracle::schema(), &trips, 1);
    pool.pad("0", 512 - pool.rows());
    let plain: [Column; 3] = [|trip| trip.distance_m.into(), |trip| f64::from(trip.distance_m / 16).powi(2), PAY];
    let logarithms: [Column; 3] = [LOG_METRES, LOG_SECONDS, |trip| PAY(trip).ln()];
    for (all, formula, columns) in [
        (40_000_000, "base_pay_cents ~ distance_m + I((distance_m // 16)^2)", plain),
        (10_000_000, "log(base_pay_cents) ~ log(distance_m) + log(duration_s)", logarithms),
    ] {
        pool.copies = all / trips.len() as u64;
        for (absorbed, level, errors) in KINDS {
            let fit = fit(&pool, &format!("{formula} {absorbed}"), errors).unwrap();
            check_errors(&fit, &robust(&trips, &columns, (level, errors), pool.copies as f64));
        }
    }
}

#[test]
fn an_error_that_is_truly_zero_does_not_come_out_tiny() {
    let mut trips = usual_trips();
    trips.retain(|(driver, _)| *driver < 3);
    let pool = pool(&oracle::schema(), &trips, 1);
    for (formula, errors) in [
        // Each driver has a city of their own, so every driver's scores add up to zero.
        ("tip_cents ~ city", StandardErrors::Cluster),
        ("log(distance_m^3) ~ log(distance_m) - 1", StandardErrors::Classical),
        ("log(distance_m^3) ~ log(distance_m) - 1", StandardErrors::Hc1),
        ("I(3 * distance_m) ~ distance_m | driver_id", StandardErrors::Cluster),
    ] {
        let fit = fit(&pool, formula, errors).unwrap();
        assert!(fit.se.iter().all(|(_, error)| error.is_none_or(|it| it == 0.0)), "an error is only rounding: {fit:?}");
        assert!(fit.se.iter().all(|(term, _)| json!(fit)["se_bound"][term].as_f64().unwrap() < 1e-7), "{fit:?}");
    }
}
