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
const NET_PAY: &str =
    "18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m) // (5 * sum(duration_s + wait_s))";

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
    /// The same, on one platform and between two days.
    WindowedMedian,
    /// The same, without trips under some minutes.
    TrimmedMedian,
    /// The median driver's hourly pay by city, after 42 cents a kilometre and with waiting time.
    DriverMedian,
    /// The same, from a day.
    DatedDriverMedian,
    /// A regression of ten terms.
    Regression,
    /// The same, without one platform.
    FilteredRegression,
    /// The same, from a day.
    DatedRegression,
    /// How many trips are longer than some distance, which has no index.
    ComparisonCount,
    /// Median base pay for a kilometre, by city.
    RatioMedian,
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
    /// Those that are asked unless others are named. The rest take minutes.
    pub(super) const USUAL: [Self; 6] = [
        Self::Median,
        Self::Regression,
        Self::FilteredMedian,
        Self::FilteredRegression,
        Self::DatedMedian,
        Self::DriverMedian,
    ];

    pub(super) fn ask(self, schema: &Schema, coins: &mut Prg) -> Asked {
        let (condition, selects) = self.condition(schema, coins);
        let filter = condition.as_ref().map(|condition| format!(" WHERE {condition}")).unwrap_or_default();
        let query = |sql: String| vec!["query".into(), sql];
        let arguments = match self {
            Self::Regression | Self::FilteredRegression | Self::DatedRegression => {
                let filter = condition.into_iter().flat_map(|condition| ["--where".into(), condition]);
                ["regress".into(), FORMULA.into()].into_iter().chain(filter).collect()
            }
            Self::DriverMedian | Self::DatedDriverMedian => query(format!(
                "SELECT city, median(net) FROM (SELECT driver_id, city, {NET_PAY} AS net FROM trips{filter} \
                 GROUP BY driver_id, city) GROUP BY city"
            )),
            Self::ComparisonCount => query(format!("SELECT count(*) FROM trips{filter}")),
            Self::RatioMedian => {
                query("SELECT city, median(1000 * base_pay_cents // (distance_m + 1)) FROM trips GROUP BY city".into())
            }
            _ => query(format!("SELECT city, median(hourly_pay) FROM trips{filter} GROUP BY city")),
        };
        Asked { kind: self, arguments, selects }
    }

    /// Draws its filter, as SQL and as a function.
    fn condition(self, schema: &Schema, coins: &mut Prg) -> (Option<String>, Filter) {
        let platform = schema.platforms()[coins.below(schema.platforms().len() as u64) as usize].clone();
        let (month, day) = (1 + coins.below(12), 2 + coins.below(27));
        let first = format!("2025-{month:02}-{day:02}");
        let is_since = |day: &str| {
            let day = day.parse().expect("it is a date");
            move |trip: &Trip| trip.started_at.local().date().cmp(&day).is_ge()
        };
        match self {
            Self::Median | Self::DriverMedian | Self::Regression | Self::RatioMedian => (None, Box::new(|_| true)),
            Self::FilteredMedian | Self::FilteredRegression => {
                (Some(format!("platform <> '{platform}'")), Box::new(move |trip| trip.platform != platform))
            }
            Self::DatedMedian | Self::DatedDriverMedian | Self::DatedRegression => {
                (Some(format!("started_at >= '{first}'")), Box::new(is_since(&first)))
            }
            Self::WindowedMedian => {
                // The first platforms are the commonest. A window may cross the new year, which costs more.
                let platform = schema.platforms()[coins.below(schema.platforms().len().min(3) as u64) as usize].clone();
                let months = month + 2 + coins.below(4);
                let end = format!("{}-{:02}-{:02}", 2025 + months / 12, 1 + months % 12, 2 + coins.below(27));
                let sql = format!("platform = '{platform}' AND started_at >= '{first}' AND started_at < '{end}'");
                let [has_begun, has_ended] = [&first, &end].map(|day| is_since(day));
                (Some(sql), Box::new(move |trip| trip.platform == platform && has_begun(trip) && !has_ended(trip)))
            }
            Self::TrimmedMedian => {
                let least = 60 * (1 + coins.below(5) as u32);
                (Some(format!("duration_s >= {least}")), Box::new(move |trip| trip.duration_s >= least))
            }
            Self::ComparisonCount => {
                let metres = 2000 + coins.below(8000) as u32;
                (Some(format!("distance_m > {metres}")), Box::new(move |trip| trip.distance_m > metres))
            }
        }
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
        let mut selected = drivers
            .flat_map(|(driver, trips)| trips.iter().map(move |trip| (driver, trip)))
            .filter(|row| (self.selects)(row.1));
        let medians_of = |selected: &mut dyn Iterator<Item = (usize, &Trip)>, value: fn(&Trip) -> i64| {
            check_medians(done, selected.map(|(driver, trip)| (driver, &trip.city[..], value(trip))))
        };
        match self.kind {
            Kind::Regression | Kind::FilteredRegression | Kind::DatedRegression => {
                check_fit(done, selected.map(|row| row.1))
            }
            Kind::DriverMedian | Kind::DatedDriverMedian => check_medians(done, net_pay(selected)),
            Kind::ComparisonCount => {
                ensure!(done["rows"] == json!([[selected.count()]]), "the counts differ");
                Ok(())
            }
            Kind::RatioMedian => {
                medians_of(&mut selected, |trip| 1000 * i64::from(trip.base_pay_cents) / i64::from(trip.distance_m + 1))
            }
            _ => medians_of(&mut selected, |trip| pay(trip) * 3600 / i64::from(trip.duration_s)),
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
