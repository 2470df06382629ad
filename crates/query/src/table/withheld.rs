//! Why a table's cells are withheld, as far as its question and its edition tell. The outputs say only that they are.

use crate::filter::conjuncts;
use crate::{Attribute, Filter, Key, Ranges, Scale, Table, Value};

pub(super) struct Reasons<'a> {
    table: &'a Table,
    /// The cities that the question allows.
    cities: Ranges,
    /// For each level of each key, whether the question allows it.
    levels: Vec<Vec<bool>>,
}

impl<'a> Reasons<'a> {
    pub fn of(table: &'a Table) -> Self {
        let mut conditions = vec![table.filter.clone()];
        if let Some(subquery) = &table.subquery {
            conditions.push(Filter::Within(Scale::City, subquery.filter.cities()));
            for (at, key) in subquery.grouping.keys().iter().enumerate() {
                let levels = Ranges::of_blocks(1, allowed(key, &subquery.filter));
                conditions.push(Filter::Within(Scale::Level(at), levels));
            }
        }
        let filter = Filter::all(conditions);
        let cities = filter.cities().combine(&Ranges::between(0, table.cities as u64), |a, b| a && b);
        Self {
            table,
            cities,
            levels: table.grouping.keys().iter().map(|key| allowed(key, &filter).collect()).collect(),
        }
    }

    pub fn is_unasked(&self, cell: usize) -> bool {
        self.levels.iter().zip(self.table.grouping.coordinates(cell)).any(|(allowed, level)| !allowed[level])
    }

    /// For each city in which a cell can have trips, whether it is a small one whose drivers do not count.
    pub fn uncounted(&self, cell: usize) -> Vec<bool> {
        let Some(small) = self.table.small_cities.uncounted().filter(|_| !self.is_unasked(cell)) else {
            return Vec::new();
        };
        let levels = self.table.grouping.keys().iter().zip(self.table.grouping.coordinates(cell));
        let own = levels.map(|(key, level)| key.levels[level].rows.cities());
        let cities = own.fold(self.cities.clone(), |all, own| all.combine(&own, |a, b| a && b));
        cities.flips().chunks(2).flat_map(|it| it[0] as usize..it[1] as usize).map(|it| small.contains(&it)).collect()
    }

    /// The keys of the cells that were not computed, since the filter rules their year out. They are empty, so withheld.
    pub fn other_years(&self) -> Vec<Vec<Value>> {
        let Some(key) = self.table.year else { return Vec::new() };
        let years = Attribute::Year.range().map(|year| Value::Integer(year.into()));
        let others =
            years.filter(|year| self.table.grouping.keys()[key].levels.iter().all(|level| level.label != *year));
        let of_one_year =
            (0..self.table.grouping.cells()).filter(|&cell| self.table.grouping.coordinates(cell)[key] == 0);
        let in_other_years = |cell| {
            others.clone().map(move |year| {
                let mut labels = self.table.grouping.labels(cell);
                labels[key] = year;
                labels
            })
        };
        of_one_year.flat_map(in_other_years).collect()
    }
}

/// Whether a row at each level of a key may meet a filter.
fn allowed(key: &Key, filter: &Filter) -> impl Iterator<Item = bool> {
    let own = key.levels.first().and_then(|it| if let Filter::Within(scale, _) = it.rows { Some(scale) } else { None });
    let implied = [Scale::City].into_iter().chain(own).map(|scale| Filter::Within(scale, filter.positions(scale)));
    let filter = Filter::all([filter.clone()].into_iter().chain(implied));
    // Alternatives never merge with a level, and may be long.
    let plain = Vec::from_iter(
        conjuncts(&filter).iter().filter(|it| !matches!(it, Filter::Any(any) if !any.is_empty())).cloned(),
    );
    let meets = move |rows: &Filter| Filter::all(plain.iter().chain([rows]).cloned()) != Filter::NOTHING;
    key.levels.iter().map(move |level| meets(&level.rows))
}
