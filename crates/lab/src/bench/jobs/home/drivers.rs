//! The trips that are loaded first.

use chrono::{NaiveDate, NaiveDateTime, TimeDelta};
use ledgerline_query::{Schema, Trip};
use ledgerline_trips::{Driver, synthesize};

/// Made-up drivers with `rows` trips between them. The last makes $150 an hour, on 2% of the largest city's trips if
/// there are 512 cities. Without that driver no city's 99th percentile reaches $100, beyond which ranking costs more.
pub fn drivers(schema: &Schema, rows: u64, seed: u64) -> Vec<Driver> {
    let well_paid = rows * 3 / 1000;
    let mut drivers = Vec::from_iter(synthesize(schema, rows - well_paid, seed));
    let new_year = NaiveDateTime::from(NaiveDate::from_ymd_opt(2025, 1, 1).expect("it is a date"));
    let trips = Vec::from_iter((0..well_paid).map(|number| {
        let start = new_year + TimeDelta::seconds((number * 365 * 86_400 / well_paid) as i64);
        Trip {
            started_at: format!("{}T{}Z", start.date(), start.time()).parse().expect("it is a time"),
            city: schema.cities()[0].clone(),
            duration_s: 600,
            base_pay_cents: 2500,
            tip_cents: 0,
            bonus_cents: 0,
            rider_fare_cents: None,
            ..drivers[0].trips[0].clone()
        }
    }));
    drivers.extend((well_paid > 0).then(|| Driver { id: "well-paid".into(), trips }));
    drivers
}

#[cfg(test)]
mod tests {
    use ledgerline_trips::{cities, default_platforms};

    use super::*;

    #[test]
    fn the_largest_citys_99th_percentile_passes_100_dollars_and_its_95th_does_not() {
        let schema = Schema::new(cities(512), default_platforms()).unwrap();
        let mut trips = Vec::from_iter(drivers(&schema, 50_000, 1).into_iter().flat_map(|driver| driver.trips));
        assert_eq!(trips.len(), 50_000);
        trips.retain(|trip| trip.city == schema.cities()[0]);
        let over = trips.iter().filter(|trip| 3600 * trip.base_pay_cents / trip.duration_s > 10_000).count();
        assert!((trips.len() / 100 + 1..trips.len() / 20).contains(&over), "{over} of {}", trips.len());
    }
}
