//! The jobs that are measured, and their answers worked out in the clear.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, ensure};
use chrono::{Datelike, Weekday};
use ledgerline_query::{Schema, Trip};
use ledgerline_sharing::Prg;
use serde_json::{Value, json};

use super::fits::{FORMULA, LOG_FORMULA, ROBUST_FORMULA, check_clustered, check_fit, check_robust};
use super::pool::{Pool, Version};
use super::tables::Aggregate::{self, Count, Mean, Percentile, Positive, Sum, Under};
use super::tables::{check_table, only};

/// A wage floor, in cents an hour.
const FLOOR: i64 = 1500;
/// A trip's pay after costs, in thousandths of a cent.
const TRIP_NET: &str = "(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m)";
const TAKE_RATE: &str = "1000 * (rider_fare_cents - base_pay_cents) // rider_fare_cents";
const NET_PAY: &str =
    "18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m) // (5 * sum(duration_s + wait_s))";

type Filter = Box<dyn Fn(&Trip) -> bool + Send + Sync>;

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
    /// The 99th percentile of hourly pay, by city.
    Percentile99,
    /// The number of trips and their base pay, by platform.
    Totals,
    /// The median driver from a day, with how many drivers are under a wage floor.
    DriverFloor,
    /// How many trips pay less than a wage floor, after costs and with waiting time, by city.
    FloorCount,
    /// The median trip's hourly pay by city, after costs and with waiting time.
    NetMedian,
    /// The mean of the platform's share of the fare, by platform.
    MeanTakeRate,
    /// Its median.
    MedianTakeRate,
    /// A regression of nine terms in logarithms, with errors clustered by driver.
    ClusteredRegression,
    /// A regression of nine terms with HC1 errors.
    RobustRegression,
    /// The number of trips in the largest city, their base pay and their time, in each month of a year.
    CityByMonth,
    /// Median hourly pay in the largest city, by month.
    CityMedianByMonth,
    /// How many trips there are by city and service, and with `FILTER` how many were tipped.
    TippedTable,
    /// The median driver's hourly pay in each week of a year.
    DriverWeek,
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
        let by =
            |keys: &str, values: &str| query(format!("SELECT {keys}, {values} FROM trips{filter} GROUP BY {keys}"));
        let of_drivers = |values: &str| {
            let drivers =
                format!("SELECT driver_id, city, {NET_PAY} AS net FROM trips{filter} GROUP BY driver_id, city");
            query(format!("SELECT city, {values} FROM ({drivers}) GROUP BY city"))
        };
        let arguments = match self {
            Self::Regression | Self::FilteredRegression | Self::DatedRegression => {
                let filter = condition.into_iter().flat_map(|condition| ["--where".into(), condition]);
                ["regress".into(), FORMULA.into()].into_iter().chain(filter).collect()
            }
            Self::ClusteredRegression => ["regress", LOG_FORMULA, "--se=cluster"].map(Into::into).into(),
            Self::RobustRegression => ["regress", ROBUST_FORMULA, "--se=hc1"].map(Into::into).into(),
            Self::DriverMedian | Self::DatedDriverMedian => of_drivers("median(net)"),
            Self::DriverFloor => of_drivers(&format!("median(net), sum(CASE WHEN net < {FLOOR} THEN 1 ELSE 0 END)")),
            Self::DriverWeek => {
                let week = "date_trunc('week', started_at) AS week";
                let drivers = format!("SELECT {week}, {NET_PAY} AS net FROM trips{filter} GROUP BY driver_id, week");
                query(format!("SELECT week, median(net) FROM ({drivers}) GROUP BY week"))
            }
            Self::FloorCount => {
                let is_under = format!("18 * {TRIP_NET} < 5 * {FLOOR} * (duration_s + wait_s)");
                by("city", &format!("sum(CASE WHEN {is_under} THEN 1 ELSE 0 END)"))
            }
            Self::NetMedian => by("city", &format!("median(18 * {TRIP_NET} // (5 * (duration_s + wait_s)))")),
            Self::Percentile99 => by("city", "quantile_disc(hourly_pay, 0.99)"),
            Self::Totals => by("platform", "count(*), sum(base_pay_cents)"),
            Self::MeanTakeRate => by("platform", &format!("avg({TAKE_RATE})")),
            Self::MedianTakeRate => by("platform", &format!("median({TAKE_RATE})")),
            Self::CityByMonth => {
                by("date_trunc('month', started_at)", "count(*), sum(base_pay_cents), sum(duration_s)")
            }
            Self::CityMedianByMonth => by("month(started_at)", "median(hourly_pay)"),
            Self::TippedTable => by("city, service", "count(*), count(*) FILTER (WHERE tip_cents > 0)"),
            Self::ComparisonCount => query(format!("SELECT count(*) FROM trips{filter}")),
            Self::RatioMedian => by("city", "median(1000 * base_pay_cents // (distance_m + 1))"),
            Self::Median | Self::FilteredMedian | Self::DatedMedian | Self::WindowedMedian | Self::TrimmedMedian => {
                by("city", "median(hourly_pay)")
            }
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
            Self::FilteredMedian | Self::FilteredRegression => {
                (Some(format!("platform <> '{platform}'")), Box::new(move |trip| trip.platform != platform))
            }
            Self::DatedMedian | Self::DatedDriverMedian | Self::DriverFloor | Self::DatedRegression => {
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
            Self::CityByMonth => {
                let city = schema.cities()[0].clone();
                let sql = format!("city = '{city}' AND started_at >= '2025-01-01' AND started_at < '2026-01-01'");
                (Some(sql), Box::new(move |trip| trip.city == city && trip.started_at.local().year() == 2025))
            }
            Self::DriverWeek => {
                (Some("year(started_at) = 2025".into()), Box::new(|trip| trip.started_at.local().year() == 2025))
            }
            Self::CityMedianByMonth => {
                let city = schema.cities()[0].clone();
                (Some(format!("city = '{city}'")), Box::new(move |trip| trip.city == city))
            }
            _ => (None, Box::new(|_| true)),
        }
    }
}

impl Asked {
    /// Checks the job's `done` event against the trips whose receipts are at or before its version.
    pub fn check_against(&self, pool: &Pool, done: &Value) -> anyhow::Result<()> {
        self.check(done, &pool.version(done)?)
            .with_context(|| format!("the answer to {:?} failed its check", self.arguments))
    }

    fn check(&self, done: &Value, version: &Version) -> anyhow::Result<()> {
        const MEDIAN: Aggregate = Percentile(50);
        let selected = || {
            let drivers = version.iter().enumerate();
            let rows = drivers.flat_map(|(driver, trips)| trips.iter().map(move |trip| (driver, trip)));
            rows.filter(|row| (self.selects)(row.1))
        };
        let by = |key: fn(&Trip) -> &str, columns: &[Aggregate], value: fn(&Trip) -> Option<i64>| {
            check_table(
                done,
                columns,
                selected().filter_map(|(driver, trip)| Some((driver, [key(trip)], value(trip)?))),
            )
        };
        let by_city = |column, value| by(|trip| &trip.city, &[column], value);
        let city = |trip: &Trip| trip.city.clone();
        match self.kind {
            Kind::Regression | Kind::FilteredRegression | Kind::DatedRegression => {
                check_fit(done, selected().map(|row| row.1))
            }
            Kind::RobustRegression => check_robust(done, selected().map(|row| row.1)),
            Kind::ClusteredRegression => check_clustered(done, selected()),
            Kind::DriverMedian | Kind::DatedDriverMedian => check_table(done, &[MEDIAN], drivers_pay(selected(), city)),
            Kind::DriverFloor => check_table(done, &[MEDIAN, Under(FLOOR)], drivers_pay(selected(), city)),
            Kind::DriverWeek => {
                let week = |trip: &Trip| trip.started_at.local().date().week(Weekday::Mon).first_day().to_string();
                check_table(done, &[MEDIAN], drivers_pay(selected(), week))
            }
            Kind::ComparisonCount => {
                ensure!(done["rows"] == json!([[selected().count()]]), "the counts differ");
                Ok(())
            }
            Kind::Median | Kind::FilteredMedian | Kind::DatedMedian | Kind::WindowedMedian | Kind::TrimmedMedian => {
                by_city(MEDIAN, hourly_pay)
            }
            Kind::Percentile99 => by_city(Percentile(99), hourly_pay),
            Kind::RatioMedian => {
                by_city(MEDIAN, |trip| Some(1000 * i64::from(trip.base_pay_cents) / i64::from(trip.distance_m + 1)))
            }
            Kind::FloorCount => by_city(Under(FLOOR), |trip| Some(net_pay(&[trip]))),
            Kind::NetMedian => by_city(MEDIAN, |trip| Some(net_pay(&[trip]))),
            Kind::Totals => by(|trip| &trip.platform, &[Count, Sum], |trip| Some(trip.base_pay_cents.into())),
            Kind::MeanTakeRate => by(|trip| &trip.platform, &[Mean], take_rate),
            Kind::MedianTakeRate => by(|trip| &trip.platform, &[MEDIAN], take_rate),
            Kind::CityByMonth => {
                let month = |trip: &Trip| [format!("2025-{:02}-01", trip.started_at.local().month())];
                let rows =
                    |of: fn(&Trip) -> u32| selected().map(move |(driver, it)| (driver, month(it), of(it).into()));
                check_table(&only(done, &[0, 1, 2]), &[Count, Sum], rows(|trip| trip.base_pay_cents))?;
                check_table(&only(done, &[0, 3]), &[Sum], rows(|trip| trip.duration_s))
            }
            Kind::CityMedianByMonth => {
                let row =
                    |(driver, trip): (_, &Trip)| Some((driver, [trip.started_at.local().month()], hourly_pay(trip)?));
                check_table(done, &[MEDIAN], selected().filter_map(row))
            }
            Kind::TippedTable => {
                let rows =
                    selected().map(|(driver, it)| (driver, [&it.city[..], it.service.name()], it.tip_cents.into()));
                check_table(done, &[Count, Positive], rows)
            }
        }
    }
}

fn pay(trip: &Trip) -> i64 {
    (trip.base_pay_cents + trip.tip_cents + trip.bonus_cents).into()
}

fn hourly_pay(trip: &Trip) -> Option<i64> {
    (3600 * pay(trip)).checked_div(trip.duration_s.into())
}

/// In thousandths of the fare.
fn take_rate(trip: &Trip) -> Option<i64> {
    let fare = i64::from(trip.rider_fare_cents?);
    (1000 * (fare - i64::from(trip.base_pay_cents))).checked_div(fare)
}

/// For an hour online, after costs.
fn net_pay(trips: &[&Trip]) -> i64 {
    let thousandths: i64 = trips.iter().map(|trip| 1000 * pay(trip) - 42 * i64::from(trip.distance_m)).sum();
    let seconds: i64 = trips.iter().map(|trip| i64::from(trip.duration_s + trip.wait_s)).sum();
    3600 * thousandths / (1000 * seconds)
}

/// Each driver's net pay, for each value of a key.
fn drivers_pay<'a>(
    trips: impl Iterator<Item = (usize, &'a Trip)>,
    key: fn(&Trip) -> String,
) -> impl Iterator<Item = (usize, [String; 1], i64)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    trips.for_each(|(driver, trip)| groups.entry((driver, key(trip))).or_default().push(trip));
    groups.into_iter().map(|((driver, key), trips)| (driver, [key], net_pay(&trips)))
}
