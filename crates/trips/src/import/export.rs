//! The files that a driver gives, as one table.

use std::collections::{BTreeMap, BTreeSet};

use super::amount::{either_length, units_of};
use super::guess::either_date;
use super::uber;
use super::uber_payments::Sums;
use super::unpacking::Unpacked;
use super::{
    ImportError, Place, Question, Recipe, Skipped, Source, Table, dates, layout, marks, nights, ranges, remarks,
    services, swapped_dates, twelve_hours, unused, zones,
};
use crate::text::words::is_completed;

/// A file's name, and what it holds.
pub type File = (String, Vec<u8>);

/// What an app or a driver wrote, ready to be read.
pub struct Export {
    /// A row for each trip.
    pub table: Table,
    /// As much as can be told of how to read it. The driver may have to add to it.
    pub recipe: Recipe,
    /// Rows that did not get as far as the table.
    pub(super) skipped: Vec<Skipped>,
    /// All that its payments file lists, and the part of that behind each row of the table.
    pub(super) payments: Option<(Sums, Vec<Sums>)>,
    /// What is behind each row, if the table was joined from others.
    pub(super) spans: Option<Vec<Span>>,
    /// The recipe before the driver has said anything.
    pub(super) untold: Recipe,
    pub(super) original: Original,
}

/// The table as it was opened, once an answer may have rewritten its cells.
#[derive(Default)]
pub(super) struct Original(pub Option<Table>);

impl Original {
    fn keep<'a>(&mut self, table: &'a mut Table) -> &'a mut Table {
        self.0.get_or_insert_with(|| table.clone());
        table
    }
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
pub(super) struct Span {
    /// From its start to its end, which may be more than it was worked on.
    pub seconds: u32,
    /// From its start to the first drop-off, if there are several.
    pub shortest_leg_s: Option<u32>,
    pub places: Vec<Place>,
}

impl Export {
    /// Takes one table, or Uber's zip, or the files from inside it.
    pub fn open(given: Vec<File>) -> Result<Self, ImportError> {
        Self::open_sheet(given, None)
    }

    /// The same, where a workbook may have several sheets.
    pub fn open_sheet(given: Vec<File>, sheet: Option<&str>) -> Result<Self, ImportError> {
        let mut unpacked = Unpacked::default();
        given.into_iter().try_for_each(|file| unpacked.take(file, sheet))?;
        let mut tables =
            unpacked.texts.iter().map(|it| Table::parse(&it.name, &it.text)).collect::<Result<Vec<_>, _>>()?;
        // A driver may have added their pay to Uber's list of trips.
        let is_list = matches!(&tables[..], [only] if uber::is_list(only)) && !unpacked.texts[0].was_zipped;
        if !is_list && tables.iter().any(uber::is_ubers) {
            let other = unpacked.texts.iter().zip(&tables).find(|(it, table)| !it.was_zipped && !uber::is_ubers(table));
            return other.map_or_else(|| uber::join(&tables), |(it, _)| Err(ImportError::NotUbers(it.name.clone())));
        }
        if tables.len() + unpacked.unread > 1 {
            return Err(ImportError::Several);
        }
        if unpacked.unread > 0 {
            return Err(ImportError::OtherZip);
        }
        let mut table = tables.pop().filter(|table| !table.rows.is_empty()).ok_or(ImportError::NoTable)?;
        let mut recipe = Recipe::of(&table);
        if recipe.guessed {
            recipe = tidy(&mut table, recipe);
        }
        if is_list {
            uber::fit_list(&table, &mut recipe);
        }
        remarks::heed(&mut table)?;
        marks::note(&mut table, &unpacked.marks);
        let skipped = table.skipped().collect();
        Ok(Self {
            untold: recipe.clone(),
            recipe,
            table,
            skipped,
            payments: None,
            spans: None,
            original: Original::default(),
        })
    }

    /// Adds what the driver says of a field to the recipe: its column, its value, its unit or its zone.
    pub fn tell(&mut self, field: String, said: Source) -> Result<(), ImportError> {
        if let Some(column) = &said.column {
            self.table.find(column).ok_or_else(|| ImportError::MissingColumn(column.clone()))?;
            self.recipe.free(column, Some(&field));
            if self.recipe.guessed && (field == "started_at" || field == "started_on") {
                dates::complete(self.original.keep(&mut self.table), column);
            }
            if self.recipe.guessed && field == "started_at" {
                split_ranges(self.original.keep(&mut self.table), &mut self.recipe, column);
            }
        }
        if field == "started_on" && said.value.is_some() {
            dates::take_back(self.original.keep(&mut self.table));
        }
        let is_remapped =
            said.column.is_some() && matches!(&*field, "started_at" | "started_on" | "ended_at" | "platform" | "city");
        let mapped = said.column.map(|column| Source::of(&self.table, &field, &column));
        // What an empty status means depends on its column.
        let is_status = field == "status";
        let usual = Recipe::usual_value(&field).filter(|_| self.recipe.guessed);
        let source = self.recipe.fields.entry(field.clone()).or_default();
        if let Some(mapped) = mapped {
            let Source { value, zone, zone_column, .. } = std::mem::take(source);
            let zone = if zone_column.is_some() { zone } else { mapped.zone.clone() };
            let value = value.filter(|_| !is_status).or(usual);
            *source = Source { value, zone, zone_column, is_told: true, ..mapped };
        }
        source.value = said.value.or(source.value.take());
        source.by_app.extend(said.by_app);
        source.unit = said.unit.or(source.unit.take());
        source.zone = said.zone.or(source.zone.take());
        said.plus.into_iter().try_for_each(|part| self.add(&field, part))?;
        self.recipe.settle_end(&self.table);
        if is_remapped && self.recipe.guessed {
            dates::carry_down(self.original.keep(&mut self.table), &self.recipe);
            dates::carry_names_down(&mut self.table, &self.recipe);
        }
        Ok(())
    }

    /// Reads a cell as the driver now gives it. A table that was joined from others has none of theirs.
    pub fn correct(&mut self, row: usize, column: &str, text: &str) -> Result<(), ImportError> {
        let at = self
            .table
            .find(column)
            .filter(|_| self.spans.is_none())
            .ok_or_else(|| ImportError::MissingColumn(column.into()))?;
        self.original.keep(&mut self.table).set(row, at, text.trim().into()).ok_or(ImportError::MissingRow(row))
    }

    fn add(&mut self, field: &str, said: Source) -> Result<(), ImportError> {
        let column = said.column.unwrap_or_default();
        self.table.find(&column).ok_or_else(|| ImportError::MissingColumn(column.clone()))?;
        if units_of(field).is_empty() || field == "surge_pct" {
            return Err(ImportError::NoSum(field.into()));
        }
        self.recipe.free(&column, None);
        // Time is added to a trip's length however that is known, and an end is not asked to give way to it.
        let field = if field == "duration_s" && self.recipe.column("ended_at").is_some() { "added_s" } else { field };
        let part = Source::of(&self.table, field, &column);
        let unit = said.unit.or(part.unit.clone());
        self.recipe.add(field, Source { unit, is_subtracted: said.is_subtracted, is_told: true, ..part });
        Ok(())
    }

    /// Leaves a column unread, on the driver's word.
    pub fn ignore(&mut self, column: &str) -> Result<(), ImportError> {
        self.table.find(column).ok_or_else(|| ImportError::MissingColumn(column.into()))?;
        self.recipe.free(column, None);
        self.recipe.ignored.push(column.into());
        self.recipe.settle_end(&self.table);
        Ok(())
    }

    /// The columns that nothing reads, but for those that the driver has said to ignore.
    pub fn unused(&self) -> Vec<&String> {
        unused::unused(&self.table, &self.recipe)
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

/// Brings a driver's table to one shape by a first guess at its columns, and guesses again.
fn tidy(table: &mut Table, mut first: Recipe) -> Recipe {
    let dated = first.column("started_on").or(first.column(first.timed()));
    if zones::take_from_cells(table) | dated.is_some_and(|it| dates::complete(table, it)) {
        first = Recipe::of(table);
    }
    dates::carry_down(table, &first);
    layout::sort_rows(table, &first);
    let mut recipe = Recipe::of(table);
    if let Some(column) = recipe.column("started_at").map(String::from)
        && split_ranges(table, &mut recipe, &column)
    {
        recipe.fields.insert("started_at".into(), Source::of(table, "started_at", &column));
    }
    recipe.settle_end(table);
    dates::carry_names_down(table, &recipe);
    recipe
}

/// Whether a column of starts had ends in it too. They are the trips' ends, unless another column gives those.
fn split_ranges(table: &mut Table, recipe: &mut Recipe, column: &str) -> bool {
    let Some(ends) = ranges::split(table, column) else { return false };
    recipe.fields.entry("ended_at".into()).or_insert_with(|| Source::of(table, "ended_at", &ends));
    true
}
