//! A table of trips, and what is open about it.

use std::collections::{BTreeMap, BTreeSet};

use super::amount::either_length;
use super::guess::either_date;
use super::uber_payments::Sums;
use super::{Place, Question, Recipe, Skipped, Source, Table, nights, services, swapped_dates, twelve_hours, unused};
use crate::text::words::is_completed;

/// What an app or a driver wrote, ready to be read.
#[derive(Clone)]
pub struct Export {
    /// A row for each trip.
    pub table: Table,
    /// How to read it, as far as it and the driver have told.
    pub recipe: Recipe,
    /// Rows that did not get as far as the table.
    pub(super) skipped: Vec<Skipped>,
    /// All that its payments file lists, and the part of that behind each row of the table.
    pub(super) payments: Option<(Sums, Vec<Sums>)>,
    /// What is behind each row, if the table was joined from others.
    pub(super) spans: Option<Vec<Span>>,
    /// The recipe without what the driver has said.
    pub(super) untold: Recipe,
}

/// Something that can be read in two ways, with a cell that shows it.
#[expect(missing_docs, reason = "the fields' names say it")]
#[derive(serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Ambiguity<'a> {
    /// A column's unit, or the order of its dates.
    Unit { field: &'a str, column: &'a str, sample: &'a str },
    /// AM or PM.
    Clock(Option<&'a str>),
    /// Whether a spreadsheet has taken days for months.
    Swapped(&'a str),
    /// Whether the starts of some rows are on the day after their date.
    Night { rows: Vec<usize>, sample: &'a str },
    /// The kind of work on each of these apps.
    Services(Vec<&'a str>),
}

/// The rides or deliveries that make one row.
#[derive(Clone)]
pub(super) struct Span {
    /// From its start to its end, which may be more than it was worked on.
    pub seconds: u32,
    /// From its start to the first drop-off, if there are several.
    pub shortest_leg_s: Option<u32>,
    pub places: Vec<Place>,
}

impl Export {
    pub(super) fn new(table: Table, recipe: Recipe) -> Self {
        Self { untold: recipe.clone(), recipe, table, skipped: Vec::new(), payments: None, spans: None }
    }

    /// The columns that nothing reads, but for those that the driver has said to ignore.
    pub fn unused(&self) -> Vec<&String> {
        let mut columns = unused::unused(&self.table, &self.recipe);
        columns.retain(|it| self.table.find(it).is_none_or(|at| !self.table.date_parts.contains(&at)));
        columns
    }

    /// Those of them that could change a trip.
    pub fn questions(&self) -> Vec<Question> {
        unused::questions(&self.table, &self.recipe)
    }

    /// What can be read in two ways, and the driver has yet to settle.
    pub fn ambiguities(&self) -> Vec<Ambiguity<'_>> {
        let Self { table, recipe, .. } = self;
        let mut found = Vec::new();
        for (field, source) in recipe.fields.iter().filter(|(field, _)| !recipe.is_outranked(table, field)) {
            for column in source.parts().filter(|it| it.lacks_unit(table, field)).flat_map(|it| &it.column) {
                let cells = table.filled(column);
                let sample = either_length(&cells)
                    .or_else(|| either_date(&cells))
                    .or(cells.first().copied())
                    .unwrap_or_default();
                found.push(Ambiguity::Unit { field, column, sample });
            }
        }
        if twelve_hours::is_open(table, recipe) {
            found.push(Ambiguity::Clock(twelve_hours::example(table, recipe)));
        }
        let swapped = swapped_dates::example(table, recipe).filter(|_| recipe.answer("dates_swapped").is_none());
        found.extend(swapped.map(Ambiguity::Swapped));
        let night = nights::past_midnight(table, recipe);
        let sample = night.values().next().filter(|_| recipe.answer("next_day").is_none());
        found.extend(sample.map(|&sample| Ambiguity::Night { rows: night.keys().copied().collect(), sample }));
        found.extend(Some(services::open_apps(table, recipe)).filter(|it| !it.is_empty()).map(Ambiguity::Services));
        found
    }

    /// Each word of its column of statuses, the empty one too, and whether it is known to mean a completed trip or not to.
    pub fn statuses(&self) -> BTreeMap<&str, Option<bool>> {
        let Some(Source { column: Some(column), value, .. }) = self.recipe.fields.get("status") else {
            return BTreeMap::new();
        };
        let meaning = |word: &str| {
            let word = value.as_deref().filter(|_| word.is_empty()).unwrap_or(word);
            is_completed(column, self.recipe.renamed(word))
        };
        let words = BTreeSet::from_iter(self.table.rows.iter().map(|row| self.table.cell(row, column)));
        words.into_iter().map(|word| (word, meaning(word))).collect()
    }
}
