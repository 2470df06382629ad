//! The promises of `docs/promises.md`, as far as the clients' record and the log can show them.

use std::collections::{BTreeMap, HashSet};

use dashu_ratio::RBig;
use ledgerline_ledger::{Derived, Position, State};
use ledgerline_query::{Answer, Question, StandardErrors, Trip, Value};

use super::clients::{Job, Record};
use super::nodes::Nodes;

/// How a run failed.
#[derive(Debug, thiserror::Error)]
pub enum Violation {
    #[error("job {job}, at version {version}, answered {got:?} where the receipts give {wanted:?}")]
    WrongAnswer { job: usize, version: Position, got: Vec<Vec<Value>>, wanted: Vec<Vec<Value>> },
    #[error("job {job} has version {version}, but {wanted} was asked for or already acknowledged")]
    WrongVersion { job: usize, version: Position, wanted: Position },
    #[error("the log has {logged} uploads in partition {partition}, whose drivers have {receipts} receipts")]
    WrongSize { partition: u32, logged: u64, receipts: usize },
    #[error("the disks' sharing of {0:?} does not follow from their trips")]
    WrongDerivedBatch(Derived),
    #[error("the disks have {found} trips where the receipts have {wanted}, or have others")]
    WrongDisks { found: usize, wanted: usize },
    #[error("on a sound network, a driver was told that {0}")]
    FalseReason(String),
    #[error("{0} was refused: {1}")]
    Refused(String, String),
    #[error("node {0} is honest, and was named")]
    HonestNamed(usize),
    #[error("node {0} was caught lying, or lied provably on a calm network, and was never named")]
    NotNamed(usize),
    #[error("seats were given unfairly: {0}")]
    Unfair(&'static str),
    #[error("no progress on a healed network: {0}")]
    Stuck(String),
    #[error("{0}")]
    Crashed(String),
}

/// A question whose meaning is written out here, without the planner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// Any trip that is missing, extra or changed shows in it.
    Totals,
    Medians,
    FilteredMedian,
    /// Its home has far more to do than a partition of few trips has to hand over.
    Quartiles,
    /// It has many chunks for few trips.
    Sixteenths,
    /// It reads a summary, and any trip that is missing or extra shows in it.
    CountedQuartiles,
    /// A regression with a filter. This and those below read derived columns.
    Slope,
    TakeRate,
    TipsByDriver,
}

impl Query {
    /// Those that random scenarios ask.
    pub const ALL: [Self; 3] = [Self::Totals, Self::Medians, Self::FilteredMedian];

    pub fn question(self) -> Question {
        let sql = match self {
            Self::Slope => {
                let (formula, filter) = ("tip_cents ~ 0 + distance_m".into(), Some("duration_s >= 600".into()));
                return Question::Regression { formula, filter, errors: StandardErrors::Classical };
            }
            Self::Sixteenths => {
                let quantile = |nth| format!(", quantile_disc(hourly_pay, {})", f64::from(nth) / 16.0);
                let quantiles = String::from_iter((1..16).map(quantile));
                return Question::Sql(format!("SELECT hour(started_at){quantiles} FROM trips GROUP BY 1"));
            }
            Self::TakeRate => {
                "SELECT sum(1000 * (rider_fare_cents - base_pay_cents) // rider_fare_cents), \
                 count(*) FILTER (WHERE tip_cents > 0) FROM trips"
            }
            Self::TipsByDriver => {
                "SELECT sum(tipped * metres) FROM (SELECT driver_id, sum(distance_m) AS metres, \
                 count(*) FILTER (WHERE tip_cents > 0) AS tipped FROM trips GROUP BY driver_id)"
            }
            Self::Totals => "SELECT count(*), sum(distance_m), sum(base_pay_cents) FROM trips",
            Self::Medians => "SELECT city, median(hourly_pay) FROM trips GROUP BY city",
            Self::FilteredMedian => {
                "SELECT median(hourly_pay) FROM trips WHERE platform = 'bolt' AND duration_s >= 300"
            }
            Self::CountedQuartiles => {
                "SELECT city, count(*), quantile_disc(hourly_pay, 0.25), quantile_disc(hourly_pay, 0.5), \
                 quantile_disc(hourly_pay, 0.75) FROM trips GROUP BY 1"
            }
            Self::Quartiles => {
                "SELECT hour(started_at), quantile_disc(hourly_pay, 0.25), quantile_disc(hourly_pay, 0.5), \
                 quantile_disc(hourly_pay, 0.75) FROM trips GROUP BY 1"
            }
        };
        Question::Sql(sql.into())
    }

    fn key(self, trip: &Trip) -> Option<Value> {
        match self {
            Self::Totals | Self::FilteredMedian | Self::Slope | Self::TakeRate | Self::TipsByDriver => None,
            Self::Medians | Self::CountedQuartiles => Some(Value::Text(trip.city.clone())),
            Self::Quartiles | Self::Sixteenths => {
                trip.started_at.local().format("%H").to_string().parse().ok().map(Value::Integer)
            }
        }
    }

    /// Each trip comes with its driver.
    fn rows(self, trips: &[(usize, &Trip)]) -> Vec<Vec<Value>> {
        let sum =
            |of: &dyn Fn(usize, &Trip) -> Option<i128>| trips.iter().filter_map(|it| of(it.0, it.1)).sum::<i128>();
        let row = match self {
            Self::Slope => {
                let by_distance = |of: fn(&Trip) -> u32| {
                    sum(&|_, it| (it.duration_s >= 600).then(|| i128::from(it.distance_m) * i128::from(of(it))))
                };
                let slope = RBig::from(by_distance(|it| it.tip_cents)) / RBig::from(by_distance(|it| it.distance_m));
                vec![Value::Text(format!("{}/{}", slope.numerator(), slope.denominator()))]
            }
            Self::TakeRate => {
                let taken = sum(&|_, trip| {
                    let fare = i128::from(trip.rider_fare_cents?);
                    (1000 * (fare - i128::from(trip.base_pay_cents))).checked_div(fare)
                });
                [taken, sum(&|_, trip| (trip.tip_cents > 0).then_some(1))].map(Value::Integer).into()
            }
            Self::TipsByDriver => {
                let metres = |driver| sum(&|other, trip| (other == driver).then_some(trip.distance_m.into()));
                vec![Value::Integer(sum(&|driver, trip| (trip.tip_cents > 0).then(|| metres(driver))))]
            }
            _ => return self.cells(&Vec::from_iter(trips.iter().map(|it| it.1))),
        };
        vec![row]
    }

    fn cells(self, trips: &[&Trip]) -> Vec<Vec<Value>> {
        let mut cells = BTreeMap::<_, Vec<&Trip>>::new();
        for &trip in
            trips.iter().filter(|it| self != Self::FilteredMedian || (it.platform == "bolt" && it.duration_s >= 300))
        {
            cells.entry(self.key(trip)).or_default().push(trip);
        }
        let row = |(key, cell): (Option<Value>, Vec<&Trip>)| {
            let sum = |column: fn(&Trip) -> u32| Value::Integer(cell.iter().map(|trip| i128::from(column(trip))).sum());
            let mut rates = Vec::from_iter(cell.iter().map(|trip| trip.hourly_pay()));
            rates.sort_unstable();
            let sixteenth = |which: usize| Value::Integer(rates[(which * rates.len()).div_ceil(16) - 1].into());
            let quartile = |which: usize| sixteenth(4 * which);
            match self {
                Self::Totals => vec![sum(|_| 1), sum(|trip| trip.distance_m), sum(|trip| trip.base_pay_cents)],
                Self::Quartiles => key.into_iter().chain([1, 2, 3].map(quartile)).collect(),
                Self::Sixteenths => key.into_iter().chain((1..16).map(sixteenth)).collect(),
                Self::CountedQuartiles => key.into_iter().chain([sum(|_| 1)]).chain([1, 2, 3].map(quartile)).collect(),
                _ => key.into_iter().chain([quartile(2)]).collect(),
            }
        };
        cells.into_iter().map(row).collect()
    }
}

/// Checks a record in which everything has ended: nothing was refused, each version has all that was acknowledged before its
/// job was asked, and each answer is exactly that of the receipts up to its version.
pub fn check_record(record: &Record) -> Result<(), Violation> {
    for (index, contribution) in record.contributions.iter().enumerate() {
        if let Some((_, Err(why))) = &contribution.outcome {
            return Err(Violation::Refused(format!("contribution {index}"), why.clone()));
        }
    }
    if let Some(blame) = record.blames.first() {
        return Err(Violation::FalseReason(blame.clone()));
    }
    for (index, withdrawal) in record.withdrawals.iter().enumerate() {
        if let Some((_, Err(why))) = &withdrawal.outcome {
            return Err(Violation::Refused(format!("withdrawal {index}"), why.clone()));
        }
    }
    record.jobs.iter().enumerate().try_for_each(|(index, job)| check_job(record, index, job))
}

/// The trips that a version must have, each with its driver.
pub fn counted(record: &Record, version: Position) -> HashSet<(usize, &Trip)> {
    let is_withdrawn = |driver, saved| record.withdrawn().any(|it| it.0 == driver && (saved..=version).contains(&it.2));
    let saved = record.receipts().filter(|receipt| receipt.2 <= version && !is_withdrawn(receipt.0.driver, receipt.2));
    let saved = saved.filter(|receipt| record.lost.iter().all(|&(batch, at)| batch != receipt.2 || version < at));
    saved.flat_map(|(it, ..)| it.trips.iter().map(|trip| (it.driver, trip))).collect()
}

fn check_job(record: &Record, index: usize, job: &Job) -> Result<(), Violation> {
    let (version, answer) = match &job.outcome {
        Some((_, Ok((version, answer)))) => (*version, answer),
        Some((_, Err(why))) => return Err(Violation::Refused(format!("job {index}"), why.clone())),
        None => return Ok(()),
    };
    let told = record.receipts().map(|it| (it.1, it.2)).chain(record.withdrawn().map(|it| (it.1, it.2)));
    let acknowledged = told.filter(|it| it.0 <= job.asked).map(|it| it.1).max();
    if let Some(wanted) =
        job.named.map_or(acknowledged.filter(|&it| it > version), |it| Some(it).filter(|&it| it != version))
    {
        return Err(Violation::WrongVersion { job: index, version, wanted });
    }
    let wanted = job.query.rows(&Vec::from_iter(counted(record, version)));
    let mut got = match answer {
        Answer::Rows(table) => table.rows.clone(),
        Answer::Study(_) => unreachable!("no study is asked"),
        Answer::Fit(fit) => match &fit.coef[..] {
            [(_, Value::Fraction(slope))] => vec![vec![Value::Text(slope.to_string())]],
            _ => Vec::new(),
        },
    };
    got.sort();
    if got == wanted { Ok(()) } else { Err(Violation::WrongAnswer { job: index, version, got, wanted }) }
}

/// The nodes that the log has named, which must all be liars.
pub fn check_verdicts(nodes: &Nodes, state: &State) -> Result<Vec<usize>, Violation> {
    let named = Vec::from_iter(
        (0..nodes.all.len()).filter(|&index| state.verdicts().iter().any(|it| it.node == nodes.all[index].id)),
    );
    named
        .iter()
        .find(|&&index| nodes.all[index].lies.is_none())
        .map_or(Ok(named.clone()), |&index| Err(Violation::HonestNamed(index)))
}

/// The first partition whose sitting committee has no quorum of serving members who hold everything, if there is one.
pub fn short_of_holders(state: &State) -> Option<u32> {
    let mut partitions = state.partitions();
    let short =
        partitions.find(|it| it.holders().among(state.roster().serving(&it.committee)).count() < it.committee.quorum());
    short.map(|partition| partition.id.0)
}
