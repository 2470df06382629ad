//! Cities and platforms. Their characters follow from their names alone, so every seed samples one world.

use ledgerline_query::Service::{self, Delivery, Grocery, Parcel, Ride};
use ledgerline_query::{MAX_CITIES, Schema};

use super::dice::Dice;

/// A name, its standard time's hours east of UTC, and its pay as a percentage of the usual.
#[rustfmt::skip]
const CITIES: [(&str, i32, u32); 32] = [
    ("new-york", -5, 128), ("los-angeles", -8, 112), ("chicago", -6, 104), ("houston", -6, 86),
    ("san-francisco", -8, 132), ("miami", -5, 88), ("atlanta", -5, 87), ("washington", -5, 108),
    ("boston", -5, 121), ("dallas", -6, 90), ("seattle", -8, 136), ("philadelphia", -5, 98),
    ("phoenix", -7, 92), ("denver", -7, 106), ("san-diego", -8, 109), ("las-vegas", -8, 94),
    ("minneapolis", -6, 111), ("austin", -6, 96), ("detroit", -5, 89), ("orlando", -5, 82),
    ("portland", -8, 107), ("baltimore", -5, 95), ("nashville", -6, 93), ("charlotte", -5, 88),
    ("pittsburgh", -5, 97), ("sacramento", -8, 102), ("san-antonio", -6, 80), ("new-orleans", -6, 91),
    ("columbus", -5, 90), ("kansas-city", -6, 87), ("salt-lake-city", -7, 95), ("honolulu", -10, 118),
];

#[rustfmt::skip]
const TOWN_STEMS: [&str; 24] = [
    "alder", "ash", "birch", "bright", "cedar", "clear", "deer", "elm", "fair", "fox", "glen", "green",
    "hazel", "iron", "lake", "maple", "mill", "oak", "pine", "red", "rock", "silver", "stone", "willow",
];

#[rustfmt::skip]
const TOWN_ENDINGS: [&str; 20] = [
    "bank", "bridge", "brook", "burg", "bury", "crest", "dale", "field", "ford", "gate",
    "haven", "hurst", "land", "mont", "port", "ridge", "ton", "view", "ville", "wood",
];

/// A name, and its services. One that is listed twice is twice as common.
const PLATFORMS: [(&str, &[Service]); 6] = [
    ("uber", &[Ride, Ride, Ride, Delivery]),
    ("lyft", &[Ride]),
    ("doordash", &[Delivery, Delivery, Delivery, Delivery, Grocery]),
    ("instacart", &[Grocery]),
    ("grubhub", &[Delivery]),
    ("amazon-flex", &[Parcel, Parcel, Parcel, Grocery]),
];

/// The first `count` of 512 cities: 32 real ones, and then made-up towns.
pub fn cities(count: usize) -> Vec<String> {
    let towns = TOWN_ENDINGS.iter().flat_map(|ending| TOWN_STEMS.map(|stem| format!("{stem}{ending}")));
    CITIES.iter().map(|(name, ..)| (*name).to_owned()).chain(towns).take(count.min(MAX_CITIES)).collect()
}

/// The 32 real cities.
pub fn default_cities() -> Vec<String> {
    cities(CITIES.len())
}

/// Six platforms, which between them offer every service.
pub fn default_platforms() -> Vec<String> {
    PLATFORMS.map(|(name, _)| name.to_owned()).into()
}

pub(super) struct City {
    pub name: String,
    pub offset_s: i32,
    pub pay: f64,
    /// How fast its traffic moves, where 1 is usual.
    pub pace: f64,
}

pub(super) struct Platform {
    pub name: String,
    pub services: &'static [Service],
    pub pay: f64,
    /// How often it shows the driver what the customer paid.
    pub openness: f64,
}

pub(super) struct Market {
    cities: Vec<City>,
    platforms: Vec<Platform>,
    /// By rank, following Zipf's law.
    popularity: Vec<f64>,
}

impl Market {
    pub fn new(schema: &Schema) -> Self {
        let ranks = 1..=schema.cities().len().max(schema.platforms().len());
        Self {
            cities: schema.cities().iter().map(|name| City::new(name)).collect(),
            platforms: schema.platforms().iter().map(|name| Platform::new(name)).collect(),
            popularity: ranks.map(|rank| 1.0 / rank as f64).collect(),
        }
    }

    pub fn city(&self, dice: &mut Dice) -> &City {
        &self.cities[dice.weighted(&self.popularity[..self.cities.len()])]
    }

    pub fn platform(&self, dice: &mut Dice) -> &Platform {
        &self.platforms[dice.weighted(&self.popularity[..self.platforms.len()])]
    }
}

impl City {
    fn new(name: &str) -> Self {
        let mut dice = Dice::new(&("city", name));
        let (hours, pay) = match CITIES.iter().find(|(known, ..)| *known == name) {
            Some(&(_, hours, percent)) => (hours, f64::from(percent) / 100.0),
            None => (-5 - dice.below(4) as i32, dice.between(0.75, 1.2)),
        };
        Self { name: name.to_owned(), offset_s: hours * 3600, pay, pace: dice.between(0.9, 1.1) }
    }
}

impl Platform {
    fn new(name: &str) -> Self {
        let mut dice = Dice::new(&("platform", name));
        let known = PLATFORMS.iter().find(|(known, _)| *known == name);
        Self {
            name: name.to_owned(),
            services: known.map_or(&[Ride, Ride, Delivery, Delivery, Grocery, Parcel], |(_, services)| services),
            pay: dice.between(0.92, 1.08),
            openness: dice.between(0.7, 0.95),
        }
    }
}
