//! What trips can be grouped by.

use std::fmt;

use crate::{Attribute, Ranges, Refusal, Scale, Schema, Service, Value};

/// Every cell costs the home an enough-drivers test. This is 512 cities by 24 hours.
pub(crate) const MAX_CELLS: usize = 12_288;
/// Each combination of keys other than the city costs a product a trip.
const MAX_COMBINATIONS: usize = 1024;

/// A category or a part of the calendar.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Key {
    City,
    Platform,
    Service,
    Year,
    Quarter,
    Month,
    Day,
    Hour,
    /// Sunday is 0.
    DayOfWeek,
    /// Sunday is 7.
    IsoDow,
}

/// One value of a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Level {
    /// What a result calls it.
    pub label: Value,
    /// Its positions on the key's scale.
    pub positions: Ranges,
}

impl Key {
    /// The scale that it divides.
    pub fn scale(self) -> Scale {
        Scale::Attribute(match self {
            Self::City => return Scale::City,
            Self::Platform => Attribute::Platform,
            Self::Service => Attribute::Service,
            Self::Year => Attribute::Year,
            Self::Quarter | Self::Month => Attribute::Month,
            Self::Day => Attribute::Day,
            Self::Hour => Attribute::Hour,
            Self::DayOfWeek | Self::IsoDow => Attribute::Weekday,
        })
    }

    /// Its levels, in the order of their positions. They cover the scale.
    pub fn levels(self, schema: &Schema) -> Vec<Level> {
        let texts = |names: &[String]| names.iter().cloned().map(Value::Text).collect();
        let labels: Vec<_> = match (self, self.scale()) {
            (Self::Platform, _) => texts(schema.platforms()),
            (Self::Service, _) => texts(&Service::ALL.map(|service| service.name().to_owned())),
            (Self::Quarter, _) => (1..=4).map(Value::Integer).collect(),
            (Self::IsoDow, _) => [7, 1, 2, 3, 4, 5, 6].map(Value::Integer).into(),
            (_, Scale::Attribute(attribute)) => attribute.range().map(Value::Integer).collect(),
            _ => texts(schema.cities()),
        };
        let width = if self == Self::Quarter { 3 } else { 1 };
        let level = |(label, i): (Value, u64)| Level { label, positions: Ranges::between(i * width, (i + 1) * width) };
        labels.into_iter().zip(0..).map(level).collect()
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let name = format!("{self:?}").to_lowercase();
        match self {
            Self::City | Self::Platform | Self::Service => f.write_str(&name),
            _ => write!(f, "{name}(started_at)"),
        }
    }
}

/// Some keys, and so a list of *cells*: every combination of their levels, the last key changing fastest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Grouping(Vec<(Key, Vec<Level>)>);

impl Grouping {
    pub(crate) fn new(schema: &Schema, keys: &[Key]) -> Result<Self, Refusal> {
        let grouping = Self(keys.iter().map(|&key| (key, key.levels(schema))).collect());
        Refusal::at_most(MAX_CELLS, grouping.cells(), "cells")?;
        let cities = if keys.contains(&Key::City) { schema.cities().len() } else { 1 };
        Refusal::at_most(MAX_COMBINATIONS, grouping.cells() / cities, "combinations of keys other than city")?;
        Ok(grouping)
    }

    /// The keys with their levels.
    pub fn keys(&self) -> &[(Key, Vec<Level>)] {
        &self.0
    }

    /// How many cells there are. With no keys, one.
    pub fn cells(&self) -> usize {
        self.0.iter().fold(1, |cells: usize, (_, levels)| cells.saturating_mul(levels.len()))
    }

    /// A cell's level of each key.
    pub fn coordinates(&self, mut cell: usize) -> Vec<usize> {
        let mut coordinates = vec![0; self.0.len()];
        for (coordinate, (_, levels)) in coordinates.iter_mut().zip(&self.0).rev() {
            (*coordinate, cell) = (cell % levels.len(), cell / levels.len());
        }
        coordinates
    }

    /// A cell's label under each key.
    pub fn labels(&self, cell: usize) -> Vec<Value> {
        self.coordinates(cell).into_iter().zip(&self.0).map(|(at, (_, levels))| levels[at].label.clone()).collect()
    }
}
