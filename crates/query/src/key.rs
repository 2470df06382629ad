//! What rows can be grouped by: any expression with few enough values.

use crate::budget::spend;
use crate::expr::{COPY, MAX_CHOICES};
use crate::{Attribute, Expr, Filter, MAX_DRIVER_ROWS, Op, Ranges, Refusal, Scale, Schema, Service, Value};

/// Every cell costs the home an enough-drivers test. This is 512 cities by 24 hours.
pub(crate) const MAX_CELLS: usize = 12_288;

/// One value of a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Level {
    /// What a result calls it.
    pub label: Value,
    /// The rows that have it.
    pub rows: Filter,
}

/// An expression, with its values listed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key {
    /// As the question has it.
    pub name: String,
    /// In the order of their labels. Each row has exactly one.
    pub levels: Vec<Level>,
}

impl Key {
    pub(crate) fn new(name: String, of: &Expr) -> Result<Self, Refusal> {
        let bounds = of.bounds(MAX_DRIVER_ROWS);
        let choices = match of.choices() {
            Some(choices) => choices,
            None if of.is_number()
                && bounds.magnitude() >> 61 == 0
                && bounds.high - bounds.low < MAX_CHOICES as i128 =>
            {
                let level =
                    |value| (Value::Integer(value), Filter::Among(of.clone(), Ranges::integers(value, value), true));
                let null = bounds.is_nullable.then(|| (Value::Null, of.known().negated()));
                (bounds.low..=bounds.high).map(level).chain(null).collect()
            }
            None => return Self::relabelled(name, of),
        };
        spend(COPY * choices.len());
        Ok(Self { name, levels: choices.into_iter().map(|(label, rows)| Level { label, rows }).collect() })
    }

    /// Few values may lie far apart, as those of `x // 500 * 500` do. They are another key's under other labels.
    fn relabelled(name: String, of: &Expr) -> Result<Self, Refusal> {
        let Expr::Binary(op @ (Op::Add | Op::Subtract | Op::Multiply), sides) = of else {
            return Err(Refusal::Key(name));
        };
        let constants = sides.each_ref().map(|side| side.as_integer().map(Value::Integer));
        let fits = of.bounds(MAX_DRIVER_ROWS).magnitude() >> 61 == 0;
        let Some(constant) = constants.iter().position(Option::is_some).filter(|_| fits) else {
            return Err(Refusal::Key(name));
        };
        let mut key = Self::new(name, &sides[1 - constant])?;
        for Level { label, .. } in &mut key.levels {
            let [left, right] = constants.each_ref().map(|side| side.as_ref().unwrap_or(label));
            *label = left.with(*op, right);
        }
        key.levels.sort_by(|a, b| a.label.cmp(&b.label));
        Ok(key)
    }

    /// The position of each level, if each is one position of this scale.
    pub fn positions(&self, scale: Scale) -> Option<Vec<usize>> {
        let position = |level: &Level| match &level.rows {
            Filter::Within(on, set) if *on == scale => match *set.flips() {
                [start, end] if end == start + 1 => Some(start as usize),
                _ => None,
            },
            _ => None,
        };
        spend(self.levels.len());
        self.levels.iter().map(position).collect()
    }

    /// Whether it is the city, under any names.
    pub fn is_city(&self) -> bool {
        self.positions(Scale::City).is_some()
    }

    /// The cities of each level, if it is the city, or the city with some levels pooled.
    pub fn cities(&self) -> Option<Vec<Vec<usize>>> {
        spend(COPY * self.levels.len());
        let own = |level: &Level| match &level.rows {
            Filter::Within(Scale::City, set) if set.flips().len().is_multiple_of(2) => {
                Some(Vec::from_iter(set.flips().chunks(2).flat_map(|stretch| stretch[0] as usize..stretch[1] as usize)))
            }
            _ => None,
        };
        self.levels.iter().map(own).collect()
    }

    /// If its levels are months or quarters in a row, on the trips that a filter allows, two keys that tell them apart there: stretches of
    /// twelve months, and the parts of any year in the order in which they come. The second changes fastest, and is stored.
    pub fn by_twelve_months(&self, filter: &Filter) -> Option<[Self; 2]> {
        let sets = self
            .levels
            .iter()
            .map(|it| if let Filter::Within(Scale::Clock, set) = &it.rows { Some(set) } else { None });
        let sets: Vec<_> = sets.collect::<Option<_>>()?;
        let &[second, third] = sets.get(1)?.flips() else { return None };
        let (width, year) = (third - second, 12 * Scale::MONTH);
        ([1, 3].map(|months| months * Scale::MONTH).contains(&width) && second.is_multiple_of(width)).then_some(())?;
        let start = second.checked_sub(width)?;
        let (end, last) = (start + sets.len() as u64 * width, Attribute::Year.range().count() as u64 * year);
        let is_period = |(set, from): (&&Ranges, u64)| {
            set.window(start, end) == Ranges::between(from, from + width).window(start, end)
        };
        let allowed = allowed(filter);
        let has_strays = [(0, start), (end, last)].into_iter().any(|(from, to)| from < to && allowed.meets(from, to));
        (!has_strays && sets.iter().zip((start..).step_by(width as usize)).all(is_period)).then_some(())?;

        let stretches = (start..end).step_by(year as usize).map(|from| {
            let first = if from == start { 0 } else { from };
            Filter::Within(
                Scale::Clock,
                if from + year < end { Ranges::between(first, from + year) } else { Ranges::from(first) },
            )
        });
        let parts = (start..start + year).step_by(width as usize).map(|from| from % year / Scale::MONTH);
        let parts = parts.map(|at| {
            Filter::Within(Scale::Attribute(Attribute::Month), Ranges::between(at, at + width / Scale::MONTH))
        });
        Some([Vec::from_iter(stretches), Vec::from_iter(parts)].map(|all| Self {
            name: self.name.clone(),
            levels: all.into_iter().map(|rows| Level { label: Value::Null, rows }).collect(),
        }))
    }

    /// The key as a column of the cells, of which it is key number `at`.
    pub(crate) fn of_cells(&self, at: usize) -> Expr {
        labelled(Scale::Level(at), 1, self.levels.iter().map(|level| level.label.clone()))
    }
}

/// Names each stretch of `width` positions of a scale.
pub(crate) fn labelled(scale: Scale, width: u64, labels: impl IntoIterator<Item = Value>) -> Expr {
    let arm = |(label, i): (Value, u64)| {
        (Filter::Within(scale, Ranges::between(i * width, (i + 1) * width)), Expr::Constant(label))
    };
    Expr::case(labels.into_iter().zip(0..).map(arm))
}

/// The column of `trips` with this name, unless it is `driver_id` or `started_at`.
pub(crate) fn column(schema: &Schema, name: &str) -> Option<Expr> {
    let texts = |scale, names: &[String]| labelled(scale, 1, names.iter().cloned().map(Value::Text));
    Some(match name {
        "city" => texts(Scale::City, schema.cities()),
        "platform" => texts(Scale::Attribute(Attribute::Platform), schema.platforms()),
        "service" => {
            texts(Scale::Attribute(Attribute::Service), &Service::ALL.map(|service| service.name().to_owned()))
        }
        _ => Attribute::NUMBERS.into_iter().find(|number| number.column() == name)?.expr(),
    })
}

/// Some keys, and so a list of *cells*: every combination of their levels, the last key changing fastest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Grouping(Vec<Key>);

impl Grouping {
    pub(crate) fn new(keys: Vec<Key>) -> Result<Self, Refusal> {
        let grouping = Self(keys);
        Refusal::at_most(MAX_CELLS, grouping.cells(), "cells")?;
        // Each costs a product a trip.
        let cities = grouping.0.iter().filter_map(Key::cities).map(|sets| sets.len()).max().unwrap_or(1);
        Refusal::at_most(
            MAX_CHOICES + 1,
            grouping.cells() / cities,
            "combinations of keys other than city (a calendar key has the periods that WHERE allows)",
        )?;
        Ok(grouping)
    }

    /// Of any number of cells.
    pub(crate) fn unchecked(keys: Vec<Key>) -> Self {
        Self(keys)
    }

    /// The keys.
    pub fn keys(&self) -> &[Key] {
        &self.0
    }

    /// How many cells there are. With no keys, one.
    pub fn cells(&self) -> usize {
        self.0.iter().fold(1, |cells: usize, key| cells.saturating_mul(key.levels.len()))
    }

    /// A cell's level of each key.
    pub fn coordinates(&self, mut cell: usize) -> Vec<usize> {
        spend(2 + self.0.len());
        let mut coordinates = vec![0; self.0.len()];
        for (coordinate, Key { levels, .. }) in coordinates.iter_mut().zip(&self.0).rev() {
            (*coordinate, cell) = (cell % levels.len(), cell / levels.len());
        }
        coordinates
    }

    /// A cell's label under each key.
    pub fn labels(&self, cell: usize) -> Vec<Value> {
        self.coordinates(cell).into_iter().zip(&self.0).map(|(at, key)| key.levels[at].label.clone()).collect()
    }

    /// For summing by driver and cell: whether the city is a key, the other keys, and this grouping as one of those sums.
    pub fn by_driver(&self) -> (bool, Self, Self) {
        let (city, mut others, mut again) = (self.0.iter().position(Key::is_city), Vec::new(), self.clone());
        for (_, key) in again.0.iter_mut().enumerate().filter(|(at, _)| Some(*at) != city) {
            others.push(key.clone());
            for (level, at) in key.levels.iter_mut().zip(0..) {
                level.rows = Filter::Within(Scale::Level(others.len() - 1), Ranges::between(at, at + 1));
            }
        }
        (city.is_some(), Self(others), again)
    }

    /// A cell as R would name its term.
    pub(crate) fn name(&self, cell: usize) -> String {
        let names = self.0.iter().zip(self.labels(cell)).map(|(key, label)| format!("{}{label}", key.name));
        Vec::from_iter(names).join(":")
    }
}

/// Positions on the clock that hold every trip which a filter may choose.
pub(crate) fn allowed(filter: &Filter) -> Ranges {
    let (always, years) = (Ranges::from(0), 0..Attribute::Year.range().count() as u64);
    let months = |is_in: &dyn Fn(u64, u64) -> bool| {
        let months = years.clone().flat_map(|year| (0..12).map(move |month| (year, month)));
        Ranges::of_blocks(Scale::MONTH, months.map(|(year, month)| is_in(year, month)))
    };
    match filter {
        Filter::All(parts) => parts.iter().fold(always, |set, part| set.combine(&allowed(part), |a, b| a && b)),
        Filter::Any(parts) => {
            parts.iter().fold(Ranges::default(), |set, part| set.combine(&allowed(part), |a, b| a || b))
        }
        Filter::Within(Scale::Clock, set) => set.clone(),
        Filter::Within(Scale::Attribute(Attribute::Year), set) => months(&|year, _| set.contains(year)),
        Filter::Within(Scale::Attribute(Attribute::Month), set) => months(&|_, month| set.contains(month)),
        _ => always,
    }
}
