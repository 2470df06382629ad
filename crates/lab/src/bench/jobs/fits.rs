//! The regressions that are measured, and checks of their answers against the trips in the clear.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use dashu_ratio::RBig;
use ledgerline_query::{Service, Trip};
use serde_json::{Value, json};

pub(super) const FORMULA: &str =
    "base_pay_cents ~ distance_m + duration_s + wait_s + surge_pct + tip_cents + bonus_cents + factor(service)";
pub(super) const ROBUST_FORMULA: &str =
    "base_pay_cents ~ distance_m + duration_s + wait_s + surge_pct + tip_cents + factor(service)";
pub(super) const LOG_FORMULA: &str =
    "log(base_pay_cents) ~ log(distance_m) + log(duration_s) + wait_s + surge_pct + tip_cents + factor(service)";
/// A standard error is promised to five digits.
const TOLERANCE: f64 = 1e-4;

type Term = (&'static str, fn(&Trip) -> u32);

const TERMS: [Term; 10] = [
    ("(Intercept)", |_| 1),
    ("distance_m", |trip| trip.distance_m),
    ("duration_s", |trip| trip.duration_s),
    ("wait_s", |trip| trip.wait_s),
    ("surge_pct", |trip| trip.surge_pct),
    ("tip_cents", |trip| trip.tip_cents),
    ("bonus_cents", |trip| trip.bonus_cents),
    ("factor(service)grocery", |trip| (trip.service == Service::Grocery).into()),
    ("factor(service)parcel", |trip| (trip.service == Service::Parcel).into()),
    ("factor(service)ride", |trip| (trip.service == Service::Ride).into()),
];

/// The coefficients are right just if they satisfy the normal equations.
pub(super) fn check_fit<'a>(done: &Value, trips: impl Iterator<Item = &'a Trip>) -> anyhow::Result<()> {
    let (mut left, mut right) = ([[0u128; TERMS.len()]; TERMS.len()], [0u128; TERMS.len()]);
    for trip in trips {
        let x = TERMS.map(|term| u128::from(term.1(trip)));
        for i in 0..x.len() {
            right[i] += x[i] * u128::from(trip.base_pay_cents);
            (0..x.len()).for_each(|j| left[i][j] += x[i] * x[j]);
        }
    }
    ensure!(done["n"] == json!(left[0][0] as u64), "the number of trips differs");
    // A level that no selected trip has must have no coefficient.
    let coefficient = |(at, (name, _)): (usize, &Term)| match &done["coef"][name] {
        Value::Null if left[at][at] == 0 => Some(RBig::ZERO),
        Value::String(text) if left[at][at] > 0 => text.parse().ok(),
        _ => None,
    };
    let coefficients: Vec<_> =
        TERMS.iter().enumerate().map(coefficient).collect::<Option<_>>().context("the terms differ")?;
    for (row, sum) in left.into_iter().zip(right) {
        let fitted = row.into_iter().zip(&coefficients).fold(RBig::ZERO, |total, (x, b)| total + RBig::from(x) * b);
        ensure!(fitted == RBig::from(sum), "the coefficients are not those of least squares");
    }
    Ok(())
}

/// Checks a fit of [`ROBUST_FORMULA`] with HC1 errors. Those are clustered errors with a cluster for each trip.
pub(super) fn check_robust<'a>(done: &Value, trips: impl Iterator<Item = &'a Trip>) -> anyhow::Result<()> {
    check_sandwich(done, &[], trips.enumerate())
}

/// Checks a fit of [`LOG_FORMULA`], with errors clustered by the driver that each trip comes with.
pub(super) fn check_clustered<'a>(done: &Value, trips: impl Iterator<Item = (usize, &'a Trip)>) -> anyhow::Result<()> {
    check_sandwich(done, &["base_pay_cents", "distance_m", "duration_s"], trips)
}

fn check_sandwich<'a>(
    done: &Value,
    logged: &[&str],
    trips: impl Iterator<Item = (usize, &'a Trip)>,
) -> anyhow::Result<()> {
    let terms = Vec::from_iter(TERMS.into_iter().filter(|term| term.0 != "bonus_cents"));
    let value = |name, x: u32| if logged.contains(&name) { f64::from(x).ln() } else { x.into() };
    let rows = trips.map(|(cluster, trip)| {
        let x = Vec::from_iter(terms.iter().map(|&(name, of)| value(name, of(trip))));
        (cluster, x, value("base_pay_cents", trip.base_pay_cents))
    });
    let rows = Vec::from_iter(rows.filter(|(_, x, y)| x.iter().chain([y]).all(|it| it.is_finite())));
    let (n, k) = (rows.len(), terms.len());
    ensure!(done["n"] == json!(n), "the number of trips differs");

    let (mut left, mut right) = (vec![vec![0.0; k]; k], vec![0.0; k]);
    for (_, x, y) in &rows {
        left.iter_mut().zip(x).for_each(|(row, &factor)| add_multiple(row, factor, x));
        add_multiple(&mut right, *y, x);
    }
    let inverse = invert(left);
    let coefficients = Vec::from_iter(inverse.iter().map(|row| dot(row, &right)));
    let mut scores = BTreeMap::new();
    for (cluster, x, y) in &rows {
        add_multiple(
            scores.entry(cluster).or_insert_with(|| vec![0.0; k]).as_mut_slice(),
            y - dot(x, &coefficients),
            x,
        );
    }
    let clusters = scores.len() as f64;
    let scale = clusters / (clusters - 1.0) * (n as f64 - 1.0) / (n as f64 - k as f64);

    for (((name, _), row), coefficient) in terms.iter().zip(&inverse).zip(coefficients) {
        let name = if logged.contains(name) { format!("log({name})") } else { name.to_string() };
        let error = (scale * scores.values().map(|score| dot(row, score).powi(2)).sum::<f64>()).sqrt();
        for (part, expected) in [("coef", coefficient), ("se", error)] {
            let given = &done[part][&name];
            let number = given.as_f64().or_else(|| Some(given.as_str()?.parse::<RBig>().ok()?.to_f64().value()));
            let is_near = |number: f64| (number - expected).abs() <= TOLERANCE * expected.abs().max(error);
            ensure!(number.is_some_and(is_near), "the {part} of {name} is {given}, and should be {expected}");
        }
    }
    Ok(())
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn add_multiple(sums: &mut [f64], factor: f64, of: &[f64]) {
    sums.iter_mut().zip(of).for_each(|(sum, x)| *sum += factor * x);
}

/// Gauss-Jordan elimination in place. The matrix is positive definite, so no rows need be swapped.
fn invert(mut matrix: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
    for at in 0..matrix.len() {
        let mut row = matrix.remove(at);
        let pivot = std::mem::replace(&mut row[at], 1.0);
        row.iter_mut().for_each(|x| *x /= pivot);
        for other in &mut matrix {
            let factor = -std::mem::take(&mut other[at]);
            add_multiple(other, factor, &row);
        }
        matrix.insert(at, row);
    }
    matrix
}
