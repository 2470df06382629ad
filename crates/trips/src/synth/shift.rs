//! A driver's working life: shifts of trips, and what each trip pays.

use ledgerline_query::{Attribute, Service, Timestamp, Trip};

use super::dice::Dice;
use super::market::{City, Market, Platform};

const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;
/// 1 January 2025. Careers begin in the year that follows.
const FIRST_DAY: i64 = 20_089;

/// Demand by the hour of the day, where 1 is the evening peak.
#[rustfmt::skip]
const DEMAND: [f64; 24] = [
    0.40, 0.30, 0.20, 0.10, 0.10, 0.20, 0.45, 0.75, 0.80, 0.55, 0.45, 0.60,
    0.70, 0.55, 0.50, 0.60, 0.80, 1.00, 1.00, 0.85, 0.70, 0.65, 0.60, 0.50,
];

/// A service's usual trip, and its rates in cents.
struct Tariff {
    metres: f64,
    /// Time not spent driving: boarding, queueing or shopping.
    handling_s: f64,
    per_trip: f64,
    per_km: f64,
    per_minute: f64,
    tip_chance: f64,
    /// The usual tip, as a fraction of base pay.
    tip: f64,
}

impl Tariff {
    fn of(service: Service) -> Self {
        let (metres, handling_s, per_trip, per_km, per_minute, tip_chance, tip) = match service {
            Service::Ride => (6500.0, 180.0, 120.0, 42.0, 17.0, 0.30, 0.35),
            Service::Delivery => (4200.0, 540.0, 150.0, 25.0, 9.0, 0.85, 0.75),
            Service::Grocery => (6000.0, 1900.0, 350.0, 25.0, 11.0, 0.90, 0.70),
            Service::Parcel => (11_000.0, 900.0, 200.0, 28.0, 21.0, 0.04, 0.20),
        };
        Self { metres, handling_s, per_trip, per_km, per_minute, tip_chance, tip }
    }
}

pub(super) struct Career<'a> {
    /// The first is home.
    cities: Vec<&'a City>,
    platforms: Vec<&'a Platform>,
    /// How well this driver picks trips, where 1 is usual. It makes one driver's trips alike.
    knack: f64,
    city: &'a City,
    /// The local wall clock, in seconds since 1970.
    clock: i64,
    left_in_shift: usize,
}

impl<'a> Career<'a> {
    pub fn new(market: &'a Market, dice: &mut Dice) -> Self {
        let cities: Vec<_> = (0..=dice.weighted(&[0.92, 0.06, 0.02])).map(|_| market.city(dice)).collect();
        let platforms = (0..=dice.weighted(&[0.45, 0.4, 0.15])).map(|_| market.platform(dice)).collect();
        let clock = (FIRST_DAY + dice.below(365) as i64) * DAY;
        Self { city: cities[0], cities, platforms, knack: dice.around(1.0, 0.08), clock, left_in_shift: 0 }
    }

    fn start_shift(&mut self, dice: &mut Dice) {
        let day = self.clock / DAY + 2 + dice.below(3) as i64;
        self.clock = day * DAY + dice.weighted(&DEMAND) as i64 * HOUR - dice.below(2 * HOUR as usize) as i64;
        self.city = self.cities[dice.weighted(&[2.0, 1.0, 1.0][..self.cities.len()])];
        self.left_in_shift = 2 + dice.below(9);
    }

    fn demand(&self) -> f64 {
        DEMAND[(self.clock % DAY / HOUR) as usize]
    }

    pub fn next_trip(&mut self, dice: &mut Dice) -> Trip {
        if self.left_in_shift == 0 {
            self.start_shift(dice);
        }
        self.left_in_shift -= 1;
        let wait_s = fit(dice.around(520.0 - 340.0 * self.demand(), 0.8), Attribute::Wait);
        self.clock += i64::from(wait_s);
        let trip = self.trip(wait_s, dice);
        self.clock += i64::from(trip.duration_s);
        trip
    }

    fn trip(&self, wait_s: u32, dice: &mut Dice) -> Trip {
        let (city, demand) = (self.city, self.demand());
        let platform = self.platforms[dice.below(self.platforms.len())];
        let service = platform.services[dice.below(platform.services.len())];
        let tariff = Tariff::of(service);

        let metres = dice.around(tariff.metres, 0.65);
        // Long trips reach the motorway, and rush hours are slow.
        let speed = dice.around(city.pace * (9.5 - 3.0 * demand + (metres / 4000.0).min(10.0)), 0.18);
        let seconds = metres / speed + dice.around(tariff.handling_s, 0.35);

        let surge = if dice.chance(0.3 * demand * demand) { 1.0 + dice.around(0.3, 0.7) } else { 1.0 };
        let surge_pct = fit((surge * 20.0).round() * 5.0, Attribute::Surge);
        let metered = tariff.per_trip + tariff.per_km * metres / 1000.0 + tariff.per_minute * seconds / 60.0;
        let base = dice.around(metered * city.pay * platform.pay * self.knack, 0.12) * f64::from(surge_pct) / 100.0;
        let tip = if dice.chance(tariff.tip_chance) { dice.around(base * tariff.tip, 0.5) } else { 0.0 };
        // Most people tip whole dollars.
        let tip = if dice.chance(0.6) { (tip / 100.0).round() * 100.0 } else { tip };
        let bonus = if dice.chance(0.07) { 50.0 * (2 + dice.below(9)) as f64 } else { 0.0 };
        let fare = dice.chance(platform.openness).then(|| 200.0 + base * dice.around(1.45, 0.15));

        let started_at = Timestamp::from_unix(self.clock - i64::from(city.offset_s), city.offset_s);
        Trip {
            started_at: started_at.expect("the longest career ends within a few years"),
            city: city.name.clone(),
            platform: platform.name.clone(),
            service,
            duration_s: fit(seconds, Attribute::Duration),
            wait_s,
            distance_m: fit(metres, Attribute::Distance),
            base_pay_cents: fit(base, Attribute::BasePay),
            tip_cents: fit(tip, Attribute::Tip),
            bonus_cents: fit(bonus, Attribute::Bonus),
            rider_fare_cents: fare.map(|fare| fit(fare, Attribute::RiderFare)),
            surge_pct,
        }
    }
}

fn fit(value: f64, attribute: Attribute) -> u32 {
    let (min, max) = attribute.range().into_inner();
    (value.round() as u64).clamp(min, max) as u32
}
