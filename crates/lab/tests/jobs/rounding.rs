//! A fit that rests on rounding is right to six digits and says so, or is refused.

use std::collections::BTreeMap;

use dashu_ratio::RBig;
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Answer, Fit, Question, Refusal, Rounded, StandardErrors, Trip, Value};
use serde_json::json;

use crate::oracle::{self, CITIES, Dice, Trips};
use crate::pool;

type Column = fn(&Trip) -> f64;
type Level = fn(&(u64, Trip)) -> String;

/// Amounts of the usual size, far below what could be stored. One city has a lone driver.
fn usual_trips() -> Trips {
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

/// The slopes of the last column on the others, with an intercept for each level. Only the floats that go in are rounded.
fn slopes(trips: &Trips, columns: &[Column], level: Level) -> Vec<f64> {
    let mut levels = BTreeMap::<_, Vec<_>>::new();
    trips.iter().for_each(|row| levels.entry(level(row)).or_default().push(&row.1));
    let centred = |of: &Column| {
        let own = |trips: &Vec<&Trip>| {
            let values = Vec::from_iter(trips.iter().map(|trip| RBig::try_from(of(trip)).unwrap()));
            let mean = values.iter().fold(RBig::ZERO, |sum, it| sum + it) / RBig::from(values.len());
            values.into_iter().map(move |value| value - &mean)
        };
        Vec::from_iter(levels.values().flat_map(own))
    };
    let all = Vec::from_iter(columns.iter().map(centred));
    let dot = |a: &[RBig], b: &[RBig]| a.iter().zip(b).fold(RBig::ZERO, |sum, (a, b)| sum + a * b);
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
const POOLED: Level = |_| String::new();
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

mod open_bugs {
    use super::*;

    /// K14. Each driver has a level of their own, so every driver's scores add up to zero.
    #[test]
    #[should_panic(expected = "a robust error is only rounding")]
    fn a_robust_error_is_certain_or_refused() {
        let mut trips = usual_trips();
        trips.retain(|(driver, _)| *driver < 3);
        let found = fit(&pool(&oracle::schema(), &trips, 1), "tip_cents ~ city", StandardErrors::Cluster);
        let is_right = |fit: &Fit| fit.se.iter().all(|(_, error)| error.is_none_or(|it| it == 0.0));
        assert!(found.as_ref().map_or(true, is_right), "a robust error is only rounding: {found:?}");
    }
}
