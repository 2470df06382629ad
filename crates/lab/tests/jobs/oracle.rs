//! Random trips and questions, each question with its meaning in plain Rust. Nothing here uses the planner.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use chrono::{Datelike, NaiveDateTime, TimeDelta, Timelike};
use dashu_ratio::RBig;
use ledgerline_query::{Schema, Service, Trip};
use ledgerline_sharing::{Prg, Seed};
use serde_json::{Value, json};

pub const CITIES: [&str; 5] = ["oslo", "lima", "pune", "accra", "nowhere"];
pub const PLATFORMS: [&str; 3] = ["uber", "lyft", "bolt"];

pub fn schema() -> Schema {
    Schema::new(CITIES.map(Into::into).into(), PLATFORMS.map(Into::into).into()).unwrap()
}

/// Each with its driver.
pub type Trips = Vec<(u64, Trip)>;
pub type Key = (&'static str, fn(&Trip) -> Value);
pub type Number = (&'static str, fn(&Trip) -> Option<u64>);
pub type Test = Rc<dyn Fn(&Trip) -> bool>;

type Relation = (&'static str, fn(Ordering) -> bool);

const RELATIONS: [Relation; 6] = [
    ("=", Ordering::is_eq),
    ("<>", Ordering::is_ne),
    ("<", Ordering::is_lt),
    ("<=", Ordering::is_le),
    (">", Ordering::is_gt),
    (">=", Ordering::is_ge),
];

pub const KEYS: [Key; 10] = [
    ("city", |t| json!(t.city)),
    ("platform", |t| json!(t.platform)),
    ("service", |t| json!(t.service.name())),
    ("quarter(started_at)", |t| json!(t.started_at.local().month().div_ceil(3))),
    ("dayofweek(started_at)", |t| json!(t.started_at.local().weekday().num_days_from_sunday())),
    ("isodow(started_at)", |t| json!(t.started_at.local().weekday().number_from_monday())),
    ("month(started_at)", |t| json!(t.started_at.local().month())),
    ("hour(started_at)", |t| json!(t.started_at.local().hour())),
    ("day(started_at)", |t| json!(t.started_at.local().day())),
    ("year(started_at)", |t| json!(t.started_at.local().year())),
];

/// The first two are indexed.
pub const NUMBERS: [Number; 9] = [
    ("hourly_pay", |t| {
        Some(u64::from(t.base_pay_cents + t.tip_cents + t.bonus_cents) * 3600 / u64::from(t.duration_s))
    }),
    ("duration_s", |t| Some(t.duration_s.into())),
    ("wait_s", |t| Some(t.wait_s.into())),
    ("distance_m", |t| Some(t.distance_m.into())),
    ("base_pay_cents", |t| Some(t.base_pay_cents.into())),
    ("tip_cents", |t| Some(t.tip_cents.into())),
    ("bonus_cents", |t| Some(t.bonus_cents.into())),
    ("rider_fare_cents", |t| t.rider_fare_cents.map(Into::into)),
    ("surge_pct", |t| Some(t.surge_pct.into())),
];

pub struct Dice(Prg);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Prg::new(&Seed([0; 32]).derive(&seed)))
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.below(bound as u64) as usize
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    /// Often an end of the range, often one of a few usual values, and otherwise anything.
    fn number(&mut self, min: u32, usual: u32, max: u32) -> u32 {
        match self.below(12) {
            0 => min,
            1 => max,
            2 => min + self.below((max - min + 1) as usize) as u32,
            3..=7 => usual,
            _ => usual + self.below(usual as usize) as u32,
        }
    }

    pub fn trip(&mut self) -> Trip {
        let (month, day, hour) = (1 + self.below(12), 1 + self.below(28), self.below(24));
        let any = format!("2024-{month:02}-{day:02}T{hour:02}:{:02}:{:02}+05:30", self.below(60), self.below(60));
        let edges =
            ["2010-01-01T00:00:00+14:00", "2041-12-31T23:59:59-12:00", "2024-02-29T23:59:59Z", "2024-03-01T00:00:00Z"];
        let city = self.below(4).min(self.below(5));
        Trip {
            started_at: if self.below(3) == 0 { self.pick(&edges) } else { &any }.parse().unwrap(),
            city: CITIES[city].into(),
            platform: self.pick(&PLATFORMS).into(),
            service: self.pick(&Service::ALL),
            duration_s: self.number(1, 1200, 65535),
            wait_s: self.number(0, 300, 65535),
            distance_m: self.number(0, 5000, 1_048_575),
            base_pay_cents: self.number(0, 700, 131_071),
            tip_cents: self.number(0, 200, 131_071),
            bonus_cents: self.number(0, 1, 131_071),
            rider_fare_cents: (self.below(3) > 0).then(|| self.number(0, 1500, 131_071)),
            surge_pct: self.number(100, 100, 1023),
        }
    }

    pub fn trips(&mut self, drivers: usize, count: usize) -> Trips {
        (0..count).map(|_| (self.below(drivers).min(self.below(2 * drivers)) as u64, self.trip())).collect()
    }

    /// Its constants are taken from the trips, or are one off, so that ties are hit.
    pub fn condition(&mut self, trips: &Trips, depth: usize) -> (String, Test) {
        if depth > 0 && self.below(3) > 0 {
            let ((a, first), (b, second)) = (self.condition(trips, depth - 1), self.condition(trips, depth - 1));
            return match self.below(3) {
                0 => (format!("({a} AND {b})"), Rc::new(move |t| first(t) && second(t))),
                1 => (format!("({a} OR {b})"), Rc::new(move |t| first(t) || second(t))),
                _ => (format!("NOT ({a} AND {b})"), Rc::new(move |t| !(first(t) && second(t)))),
            };
        }
        let ((op, holds), (_, sample), nudge) = (self.pick(&RELATIONS), self.pick(trips), self.pick(&[-1, 0, 0, 1]));
        match self.below(7) {
            0 | 1 => {
                let (name, of) = self.pick(&NUMBERS[..2]);
                let bound = of(&sample).unwrap() as i64 + nudge;
                (format!("{name} {op} {bound}"), Rc::new(move |t| holds((of(t).unwrap() as i64).cmp(&bound))))
            }
            2 | 3 => {
                let exact = sample.started_at.local() + TimeDelta::seconds(nudge);
                let bound: NaiveDateTime = self.pick(&[exact, exact.date().into()]);
                (format!("started_at {op} '{bound}'"), Rc::new(move |t| holds(t.started_at.local().cmp(&bound))))
            }
            4 | 5 => {
                let (name, of) = self.pick(&KEYS);
                let options = [of(&sample), of(&self.pick(trips).1)];
                let text = format!("{name} IN ({}, {})", options[0], options[1]).replace('"', "'");
                (text, Rc::new(move |t| options.contains(&of(t))))
            }
            _ => ("rider_fare_cents IS NULL".into(), Rc::new(|t| t.rider_fare_cents.is_none())),
        }
    }
}

#[derive(Clone, Copy)]
pub enum Aggregate {
    Count,
    Sum,
    Avg,
    Thousandths(usize),
}

pub struct Query {
    pub keys: Vec<Key>,
    pub aggregates: Vec<(Aggregate, Number)>,
    pub condition: (String, Test),
}

pub fn everything() -> (String, Test) {
    ("true".into(), Rc::new(|_| true))
}

pub fn drivers<'a>(trips: impl IntoIterator<Item = &'a &'a (u64, Trip)>) -> usize {
    trips.into_iter().map(|(driver, _)| driver).collect::<BTreeSet<_>>().len()
}

impl Query {
    pub fn random(dice: &mut Dice, trips: &Trips) -> Self {
        let keys = match dice.below(6) {
            0 => vec![],
            1 | 2 => vec![KEYS[0]],
            3 | 4 => vec![dice.pick(&KEYS)],
            _ => dice.pick(&[[0, 1], [2, 0], [1, 3]]).map(|key| KEYS[key]).into(),
        };
        let aggregates = (0..1 + dice.below(3)).map(|_| match dice.below(5) {
            0 | 1 => (Aggregate::Thousandths(dice.pick(&[500, 500, 10, 250, 333, 900])), dice.pick(&NUMBERS[..2])),
            _ => (dice.pick(&[Aggregate::Count, Aggregate::Sum, Aggregate::Avg]), dice.pick(&NUMBERS)),
        });
        let aggregates = aggregates.collect();
        Self { keys, aggregates, condition: if dice.below(5) == 0 { everything() } else { dice.condition(trips, 2) } }
    }

    pub fn sql(&self) -> String {
        let aggregates = self.aggregates.iter().map(|(aggregate, (x, _))| match aggregate {
            Aggregate::Count => format!("count({x})"),
            Aggregate::Sum => format!("sum({x})"),
            Aggregate::Avg => format!("avg({x})"),
            Aggregate::Thousandths(500) => format!("median({x})"),
            Aggregate::Thousandths(q) => format!("quantile_disc({x}, 0.{q:03})"),
        });
        let columns: Vec<_> = self.keys.iter().map(|key| key.0.to_owned()).chain(aggregates).collect();
        format!("SELECT {} FROM trips WHERE {} GROUP BY ALL", columns.join(", "), self.condition.0)
    }

    /// The published rows as JSON, in no particular order, if every trip is there `copies` times.
    pub fn rows(&self, trips: &Trips, min_drivers: usize, copies: u64) -> BTreeSet<String> {
        let labels = |trip: &Trip| Vec::from_iter(self.keys.iter().map(|key| key.1(trip)));
        let mut cells = BTreeMap::<_, Vec<_>>::new();
        for row in trips.iter().filter(|(_, trip)| self.condition.1(trip)) {
            cells.entry(json!(labels(&row.1)).to_string()).or_default().push(row);
        }
        let row = |cell: &Vec<&(u64, Trip)>| {
            let value = |&(aggregate, (_, of)): &(Aggregate, Number)| {
                (drivers(cell.iter().filter(|(_, trip)| of(trip).is_some())) >= min_drivers).then_some(())?;
                let mut values: Vec<_> = cell.iter().filter_map(|(_, trip)| of(trip)).collect();
                values.sort_unstable();
                let (count, sum) = (values.len() as u64 * copies, values.iter().sum::<u64>() * copies);
                let mean = RBig::from(sum) / RBig::from(count);
                Some(match aggregate {
                    Aggregate::Count => json!(count),
                    Aggregate::Sum => json!(sum),
                    Aggregate::Avg => json!(format!("{}/{}", mean.numerator(), mean.denominator())),
                    Aggregate::Thousandths(q) => {
                        let below = (count * q as u64).div_ceil(1000) - 1;
                        (below.min(count - 1 - below) >= (min_drivers as u64 - 1) / 2).then_some(())?;
                        json!(values[(below / copies) as usize])
                    }
                })
            };
            // A thin aggregate is withheld alone, and a row only if it has nothing else.
            let values = Vec::from_iter(self.aggregates.iter().map(value));
            values.iter().any(Option::is_some).then_some(())?;
            let row = labels(&cell[0].1).into_iter().chain(values.into_iter().map(Option::unwrap_or_default));
            Some(json!(Vec::from_iter(row)).to_string())
        };
        cells.values().filter_map(row).collect()
    }
}

/// A trip of an hour, so that it pays `cents` an hour.
pub fn paying(cents: u32, city: &str) -> Trip {
    let trip = Dice::new(0).trip();
    Trip { city: city.into(), duration_s: 3600, base_pay_cents: cents, tip_cents: 0, bonus_cents: 0, ..trip }
}
