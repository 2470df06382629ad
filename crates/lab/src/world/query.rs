//! The analyst's questions, and their answers as worked out in the clear.

use std::collections::BTreeMap;

use dashu_ratio::RBig;
use ledgerline_query::{Question, StandardErrors, Trip, Value};

use super::drawn::Drawn;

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
    /// It reads running figures, and any driver who is missing or extra shows in it.
    MedianDriver,
    Drawn(Drawn),
}

impl Query {
    /// Those that random scenarios ask.
    pub const ALL: [Self; 3] = [Self::Totals, Self::Medians, Self::FilteredMedian];

    pub fn question(self) -> Question {
        let sql = match self {
            Self::Drawn(drawn) => return Question::Sql(drawn.sql()),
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
            Self::MedianDriver => {
                "SELECT city, count(*), median(net) FROM (SELECT city, 18 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) \
                 - 42 * distance_m) // (5 * sum(duration_s + wait_s)) AS net FROM trips GROUP BY driver_id, city) GROUP BY city"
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
            Self::Drawn(_) => unreachable!("it has cells of its own"),
            Self::Medians | Self::CountedQuartiles | Self::MedianDriver => Some(Value::Text(trip.city.clone())),
            Self::Quartiles | Self::Sixteenths => {
                trip.started_at.local().format("%H").to_string().parse().ok().map(Value::Integer)
            }
        }
    }

    /// Each trip comes with its driver.
    pub(super) fn rows(self, trips: &[(usize, &Trip)]) -> Vec<Vec<Value>> {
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
            Self::Drawn(drawn) => return drawn.rows(trips),
            Self::MedianDriver => return median_drivers(trips),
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

fn median_drivers(trips: &[(usize, &Trip)]) -> Vec<Vec<Value>> {
    let mut cities = BTreeMap::<_, BTreeMap<_, (i128, i128)>>::new();
    for &(driver, trip) in trips {
        let (net, seconds) = cities.entry(&trip.city).or_default().entry(driver).or_default();
        let pay = i128::from(trip.base_pay_cents + trip.tip_cents + trip.bonus_cents);
        *net += 1000 * pay - 42 * i128::from(trip.distance_m);
        *seconds += i128::from(trip.duration_s + trip.wait_s);
    }
    let row = |(city, drivers): (&String, BTreeMap<_, _>)| {
        let mut rates = Vec::from_iter(drivers.into_values().map(|(net, seconds)| 18 * net / (5 * seconds)));
        rates.sort_unstable();
        let [count, median] = [rates.len() as i128, rates[(rates.len() - 1) / 2]].map(Value::Integer);
        vec![Value::Text(city.clone()), count, median]
    };
    cities.into_iter().map(row).collect()
}
