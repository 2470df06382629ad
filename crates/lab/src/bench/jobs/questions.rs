//! The jobs that are measured, and their answers worked out in the clear.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, ensure};
use dashu_ratio::RBig;
use ledgerline_query::{Schema, Service, Trip};
use ledgerline_sharing::Prg;
use serde_json::{Value, json};

use super::pool::{Pool, Version};

/// The charter's default.
const MIN_DRIVERS: usize = 10;
const FORMULA: &str =
    "base_pay_cents ~ distance_m + duration_s + wait_s + surge_pct + tip_cents + bonus_cents + factor(service)";
const DRIVER_MEDIAN: &str = "SELECT city, median(net) FROM (SELECT driver_id, city, \
    18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m) // (5 * sum(duration_s + wait_s)) AS net \
    FROM trips GROUP BY driver_id, city) GROUP BY city";

type Filter = Box<dyn Fn(&Trip) -> bool + Send>;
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

/// A kind of job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Median hourly pay by city.
    Median,
    /// The same, without one platform, which is drawn afresh each time.
    FilteredMedian,
    /// The same, from a day that is drawn afresh each time.
    DatedMedian,
    /// The median driver's hourly pay by city, after 42 cents a kilometre and with waiting time.
    DriverMedian,
    /// A regression of ten terms.
    Regression,
    /// The same, without one platform.
    FilteredRegression,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(json!(self).as_str().unwrap_or_default())
    }
}

/// One job.
pub(super) struct Asked {
    pub kind: Kind,
    pub arguments: Vec<String>,
    selects: Filter,
}

impl Kind {
    pub(super) const ALL: [Self; 6] = [
        Self::Median,
        Self::Regression,
        Self::FilteredMedian,
        Self::FilteredRegression,
        Self::DatedMedian,
        Self::DriverMedian,
    ];

    pub(super) fn ask(self, schema: &Schema, coins: &mut Prg) -> Asked {
        let platform = schema.platforms()[coins.below(schema.platforms().len() as u64) as usize].clone();
        let day = format!("2025-{:02}-{:02}", 1 + coins.below(12), 2 + coins.below(27));
        let (condition, selects): (_, Filter) = match self {
            Self::Median | Self::DriverMedian | Self::Regression => (None, Box::new(|_| true)),
            Self::FilteredMedian | Self::FilteredRegression => {
                (Some(format!("platform <> '{platform}'")), Box::new(move |trip| trip.platform != platform))
            }
            Self::DatedMedian => {
                let first = day.parse().expect("it is a date");
                let is_since = move |trip: &Trip| trip.started_at.local().date().cmp(&first).is_ge();
                (Some(format!("started_at >= '{day}'")), Box::new(is_since))
            }
        };
        let arguments = if self.is_regression() {
            let filter = condition.into_iter().flat_map(|condition| ["--where".into(), condition]);
            ["regress".into(), FORMULA.into()].into_iter().chain(filter).collect()
        } else if self == Self::DriverMedian {
            vec!["query".into(), DRIVER_MEDIAN.into()]
        } else {
            let filter = condition.map(|condition| format!(" WHERE {condition}")).unwrap_or_default();
            vec!["query".into(), format!("SELECT city, median(hourly_pay) FROM trips{filter} GROUP BY city")]
        };
        Asked { kind: self, arguments, selects }
    }

    fn is_regression(self) -> bool {
        matches!(self, Self::Regression | Self::FilteredRegression)
    }
}

impl Asked {
    /// Checks the job's `done` event against the trips whose receipts are at or before its version.
    pub fn check_against(&self, pool: &Pool, done: &Value) -> anyhow::Result<()> {
        let version = done["version"].as_u64().context("a job has no version")?;
        self.check(done, &pool.version(version)).with_context(|| format!("wrong answer to {:?}", self.arguments))
    }

    fn check(&self, done: &Value, version: &Version) -> anyhow::Result<()> {
        let drivers = version.iter().enumerate();
        let selected = drivers
            .flat_map(|(driver, trips)| trips.iter().map(move |trip| (driver, trip)))
            .filter(|row| (self.selects)(row.1));
        if self.kind.is_regression() {
            check_fit(done, selected.map(|row| row.1))
        } else if self.kind == Kind::DriverMedian {
            check_medians(done, net_pay(selected))
        } else {
            check_medians(
                done,
                selected.map(|(driver, trip)| (driver, &trip.city[..], pay(trip) * 3600 / i64::from(trip.duration_s))),
            )
        }
    }
}

fn pay(trip: &Trip) -> i64 {
    (trip.base_pay_cents + trip.tip_cents + trip.bonus_cents).into()
}

/// Each driver's, in each city.
fn net_pay<'a>(trips: impl Iterator<Item = (usize, &'a Trip)>) -> impl Iterator<Item = (usize, &'a str, i64)> {
    let mut totals = BTreeMap::<_, (i64, i64)>::new();
    for (driver, trip) in trips {
        let (thousandths, seconds) = totals.entry((driver, &trip.city[..])).or_default();
        *thousandths += 1000 * pay(trip) - 42 * i64::from(trip.distance_m);
        *seconds += i64::from(trip.duration_s + trip.wait_s);
    }
    totals
        .into_iter()
        .map(|((driver, city), (thousandths, seconds))| (driver, city, 3600 * thousandths / (1000 * seconds)))
}

/// Each value comes with its driver and its city.
fn check_medians<'a>(done: &Value, values: impl Iterator<Item = (usize, &'a str, i64)>) -> anyhow::Result<()> {
    let mut cities = BTreeMap::<&str, (Vec<usize>, Vec<i64>)>::new();
    for (driver, city, value) in values {
        let (drivers, pay) = cities.entry(city).or_default();
        drivers.extend((drivers.last() != Some(&driver)).then_some(driver));
        pay.push(value);
    }
    let published = cities.into_iter().filter(|(_, cell)| cell.0.len() >= MIN_DRIVERS);
    let expected = published.map(|(city, (_, mut pay))| {
        let middle = (pay.len() - 1) / 2;
        json!([city, pay.select_nth_unstable(middle).1])
    });
    let mut rows = done["rows"].as_array().context("there are no rows")?.clone();
    rows.sort_by(|a, b| a[0].as_str().cmp(&b[0].as_str()));
    ensure!(!rows.is_empty() && rows.into_iter().eq(expected), "the medians differ");
    Ok(())
}

/// The coefficients are right just if they satisfy the normal equations.
fn check_fit<'a>(done: &Value, trips: impl Iterator<Item = &'a Trip>) -> anyhow::Result<()> {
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
