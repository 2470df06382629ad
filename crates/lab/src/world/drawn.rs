//! Questions about quantiles of pay that are put together at random, and their answers as worked out in the clear.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_query::{Rate, Trip, Value};

/// Those of every simulated charter.
pub const CITIES: [&str; 3] = ["accra", "lima", "oslo"];
const PAY: &str = "(base_pay_cents + tip_cents + bonus_cents)";

/// One question, with as much of the charter as its answer depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Drawn {
    pub cost: u32,
    pub min_drivers: u32,
    /// Drivers' rates in their cities are ranked, or else trips' hourly pay.
    pub rate: Option<Rate>,
    /// A column of the subquery that nothing reads.
    pub unused: &'static str,
    pub quarters: usize,
    pub by_city: bool,
    /// A city that WHERE leaves out.
    pub without: Option<&'static str>,
    /// The only one that the quantile's FILTER lets through.
    pub only: Option<&'static str>,
    pub counts: bool,
}

/// A driver, its city, and what is ranked.
type Row<'a> = (usize, &'a str, i128);

impl Drawn {
    pub fn sql(self) -> String {
        let Self { cost, min_drivers: _, rate, unused, quarters, by_city, without, only, counts } = self;
        let rate = rate.map(|rate| match rate {
            Rate::Net if cost > Rate::MOST_COST => {
                format!("3600 * sum({PAY} - {} * distance_m) // sum(duration_s + wait_s)", cost / 1000)
            }
            Rate::Net => format!("3600 * sum(1000 * {PAY} - {cost} * distance_m) // (1000 * sum(duration_s + wait_s))"),
            Rate::Online => format!("3600 * sum({PAY}) // sum(duration_s + wait_s)"),
            Rate::OnTrips => format!("3600 * sum({PAY}) // sum(duration_s)"),
        });
        let subquery = |rate| format!("(SELECT city, {rate} AS rate, {unused} FROM trips GROUP BY driver_id, city)");
        let (of, from) = rate.map_or(("hourly_pay", "trips".into()), |rate| ("rate", subquery(rate)));
        let [key, count] = [(by_city, "city, "), (counts, ", count(*)")].map(|it| if it.0 { it.1 } else { "" });
        let filter = only.map(|city| format!(" FILTER (WHERE city = '{city}')")).unwrap_or_default();
        let chosen = without.map(|city| format!(" WHERE city <> '{city}'")).unwrap_or_default();
        let fraction = quarters as f64 / 4.0;
        format!("SELECT {key}quantile_disc({of}, {fraction}){filter}{count} FROM {from}{chosen} GROUP BY ALL")
    }

    /// A value that is withheld is NULL, and a cell with no other has no row. Each trip comes with its driver.
    pub fn rows(self, trips: &[(usize, &Trip)]) -> Vec<Vec<Value>> {
        let mut cells = BTreeMap::<_, Vec<_>>::new();
        for row in self.ranked(trips).into_iter().filter(|row| Some(row.1) != self.without) {
            cells.entry(self.by_city.then_some(row.1)).or_default().push(row);
        }
        let row = |(city, mut rows): (Option<&str>, Vec<Row>)| {
            let count = self.counts.then(|| self.has_enough(&rows).then_some(rows.len() as i128));
            rows.retain(|row| self.only.is_none_or(|city| row.1 == city));
            let values = Vec::from_iter([self.quantile(rows)].into_iter().chain(count));
            let shown = values.iter().map(|value| value.map_or(Value::Null, Value::Integer));
            values
                .iter()
                .any(Option::is_some)
                .then(|| city.map(|it| Value::Text(it.into())).into_iter().chain(shown).collect())
        };
        cells.into_iter().filter_map(row).collect()
    }

    fn ranked<'a>(self, trips: &[(usize, &'a Trip)]) -> Vec<Row<'a>> {
        let Some(rate) = self.rate else {
            return trips.iter().map(|&(driver, trip)| (driver, &*trip.city, trip.hourly_pay().into())).collect();
        };
        let mut sums = BTreeMap::<_, (i128, i128)>::new();
        for &(driver, trip) in trips {
            let (pay, seconds) = sums.entry((driver, &*trip.city)).or_default();
            let cost = if rate == Rate::Net { i128::from(self.cost) * i128::from(trip.distance_m) } else { 0 };
            *pay += 1000 * i128::from(trip.base_pay_cents + trip.tip_cents + trip.bonus_cents) - cost;
            *seconds += i128::from(trip.duration_s + if rate == Rate::OnTrips { 0 } else { trip.wait_s });
        }
        sums.into_iter().map(|((driver, city), (pay, seconds))| (driver, city, 18 * pay / (5 * seconds))).collect()
    }

    fn has_enough(self, rows: &[Row]) -> bool {
        BTreeSet::from_iter(rows.iter().map(|row| row.0)).len() >= self.min_drivers as usize
    }

    /// It is withheld too if it is nearer an end than the median of the smallest cell.
    fn quantile(self, mut rows: Vec<Row>) -> Option<i128> {
        self.has_enough(&rows).then_some(())?;
        rows.sort_by_key(|row| row.2);
        let below = (self.quarters * rows.len()).div_ceil(4) - 1;
        (below.min(rows.len() - 1 - below) >= (self.min_drivers as usize - 1) / 2).then_some(rows[below].2)
    }
}
