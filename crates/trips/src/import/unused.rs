//! The columns that a recipe does not read. Any that could change a trip is put to the driver.
//!
//! No list of headings is ever complete, so a column of numbers, of times or of a few words is asked about unless it is known
//! not to matter.

use std::collections::HashSet;

use serde::Serialize;

use super::amount::{amount_in, own_parts, unit_called};
use super::clock::{respelt, time_of_day};
use super::table::Row;
use super::words::{is_completed, is_rate, looks, most, names_other_money, says, usual_name};
use super::{Recipe, Source, Table, pattern};

const DAY_S: i128 = 86_400;
/// Times and lengths are often rounded to the minute.
const SLACK_S: i128 = 90;
/// A column with more different words than these is no status.
const MOST_STATUSES: usize = 8;

/// A column that the driver must use or ignore.
#[derive(Clone, Debug, Serialize)]
pub struct Question {
    /// Its heading.
    pub column: String,
    /// The field that it most likely belongs to.
    pub field: &'static str,
    /// One of its cells.
    pub sample: String,
}

/// Those that the recipe neither reads nor has been told to ignore.
pub fn unused<'a>(table: &'a Table, recipe: &Recipe) -> Vec<&'a String> {
    let sources = recipe.fields.iter().filter(|(field, _)| !recipe.is_outranked(table, field));
    let read = sources.flat_map(|(_, source)| source.columns().chain(&source.candidates));
    let settled = read.chain(recipe.checks.iter().map(|it| &it.column)).chain(&recipe.ignored);
    let mut settled = HashSet::<String>::from_iter(settled.map(|it| it.to_lowercase()));
    table.header.iter().filter(|it| settled.insert(it.to_lowercase())).collect()
}

/// What must be answered before anything is saved.
pub fn questions(table: &Table, recipe: &Recipe) -> Vec<Question> {
    let asked = pattern(&recipe.asked);
    let question = |heading: &String| {
        let column = Column { table, recipe, heading, cells: table.filled(heading) };
        let field = column.choice().or_else(|| column.figure()).or_else(|| column.sorts_rows().then_some("status"))?;
        let telling = column.cells.iter().find(|it| looks(it, "undone") || looks(it, "digit") && !looks(it, "zero"));
        Some(Question { column: heading.clone(), field, sample: telling.or(column.cells.first())?.to_string() })
    };
    unused(table, recipe).into_iter().filter(|it| asked.is_match(it)).filter_map(question).collect()
}

struct Column<'a> {
    table: &'a Table,
    recipe: &'a Recipe,
    heading: &'a str,
    cells: Vec<&'a str>,
}

impl Column<'_> {
    fn says(&self, what: &str) -> bool {
        says(self.heading, what)
    }

    fn any(&self, what: &str) -> bool {
        self.cells.iter().any(|cell| looks(cell, what))
    }

    /// The field, if it looks like a status, a service, a platform or a city.
    fn choice(&self) -> Option<&'static str> {
        let is_flag = |cell: &&str| !looks(cell, "digit") || is_completed(self.heading, cell).is_some();
        let is_full = self.cells.len() == self.table.rows.len() || self.says("undone");
        let are_completed = || is_full && self.cells.iter().all(|it| is_completed(self.heading, it) == Some(true));
        if self.says("status") && most(&self.cells, is_flag) && !are_completed()
            || self.any("undone") && self.recipe.column("status").is_none()
            || self.cells.iter().any(|it| usual_name("status", it) == Some("not-completed"))
        {
            return Some("status");
        }
        let is_named = |field| field == "service" && self.says(field) && !most(&self.cells, |it| looks(it, "digit"));
        // A pickup may well be in another city than the market's.
        let is_of = |field, cell: &&str| usual_name(field, cell).is_some();
        let fits = |field| match field {
            "city" => most(&self.cells, |it| is_of(field, it)),
            _ => is_named(field) || self.cells.iter().any(|it| is_of(field, it)),
        };
        ["platform", "service", "city"].into_iter().find(|&field| self.recipe.column(field).is_none() && fits(field))
    }

    /// The field, if it looks like money or time, or has numbers that nothing explains.
    fn figure(&self) -> Option<&'static str> {
        let is_label = (self.says("label") || self.heading.ends_with('#')) && !self.any("dollars");
        let is_foreign = names_other_money(self.heading) && (self.says("money") || self.says("total"));
        if is_label || is_foreign || is_rate(self.heading) || self.cells.iter().all(|it| looks(it, "zero")) {
            return None;
        }
        let money = match (self.says("tip_cents"), self.says("incentive")) {
            (true, _) => "tip_cents",
            (_, true) => "bonus_cents",
            _ => "base_pay_cents",
        };
        if self.any("dollars") {
            Some(money)
        } else if self.says("zone") || most(&self.cells, |it| looks(it, "of_a_time")) {
            Some("started_at")
        } else if most(&self.cells, |it| looks(&respelt(it), "date")) {
            (!self.repeats_the_date()).then_some("started_on")
        } else if most(&self.cells, |it| time_of_day(it).is_some()) {
            let field = if self.recipe.column("ended_at").is_some() { "started_at" } else { "ended_at" };
            let is_length = self.is_guessed_for("duration_s") || self.is_guessed_for("added_s");
            let is_counted = if is_length { self.is_length_counted() } else { self.is_time_within_trips() };
            (!is_counted).then_some(if is_length { "added_s" } else { field })
        } else if self.says("money") && self.any("digit") {
            Some(money)
        } else if self.says("length") && self.any("digit") || self.has_units_of("added_s") && !self.says("harmless") {
            (!self.is_length_counted()).then_some("added_s")
        } else {
            let is_whole = (self.says("numbering") || self.says("count")) && !self.any("fraction");
            let is_known = is_whole || self.says("harmless") || self.has_units_of("distance_m");
            let has_numbers = !most(&self.cells, |it| !looks(it, "number"));
            (has_numbers && !is_known && !self.counts_rows()).then_some(money)
        }
    }

    /// Whether it sorts a driver's own rows by a few words, which may be their way to mark an offer that they did not take.
    fn sorts_rows(&self) -> bool {
        let cells = self.table.rows.iter().map(|row| self.table.cell(row, self.heading).to_lowercase());
        let is_explained = ["describes", "label", "numbering", "harmless", "money"].iter().any(|it| self.says(it));
        self.recipe.guessed
            && self.recipe.column("status").is_none()
            && !is_explained
            && !most(&self.cells, |it| looks(it, "digit"))
            && (2..=MOST_STATUSES).contains(&HashSet::<String>::from_iter(cells).len())
    }

    fn is_guessed_for(&self, field: &str) -> bool {
        self.recipe.fields.get(field).is_some_and(|source| source.columns().any(|it| it == self.heading))
    }

    fn has_units_of(&self, field: &str) -> bool {
        let has_unit =
            |cell: &&str| own_parts(cell, field, None).is_some_and(|it| unit_called(field, &it[0].1).is_some());
        most(&self.cells, has_unit)
    }

    /// Whether it numbers the rows, under no heading, as pandas and R do.
    fn counts_rows(&self) -> bool {
        let counts_from = |first: usize| (first..).zip(&self.cells).all(|(number, cell)| number.to_string() == *cell);
        self.heading == "column 1" && (counts_from(0) || counts_from(1))
    }

    /// Whether over half of the rows that fill it pass.
    fn mostly(&self, passes: impl Fn(&Row, &str) -> Option<bool>) -> bool {
        let cells = self.table.rows.iter().map(|row| (row, self.table.cell(row, self.heading)));
        most(&Vec::from_iter(cells.filter(|it| !it.1.is_empty())), |(row, cell)| passes(row, cell) == Some(true))
    }

    fn cell_of<'r>(&self, field: &str, row: &'r Row) -> Option<&'r str> {
        Some(self.recipe.fields.get(field)?.cell(self.table, row))
    }

    fn repeats_the_date(&self) -> bool {
        self.mostly(|row, cell| {
            Some(self.cell_of("started_on", row).or(self.cell_of("started_at", row))?.starts_with(cell))
        })
    }

    /// The seconds from a row's start until the clock next shows a time.
    fn since_start(&self, row: &Row, time: &str) -> Option<i128> {
        Some(i128::from(time_of_day(time)? - time_of_day(self.cell_of("started_at", row)?)?).rem_euclid(DAY_S))
    }

    fn span(&self, row: &Row) -> Option<i128> {
        self.since_start(row, self.cell_of("ended_at", row)?)
    }

    /// Whether it lies between the start and the end, as the pickup does, or is the time from one to the other.
    fn is_time_within_trips(&self) -> bool {
        self.mostly(|row, cell| {
            let span = self.span(row)?;
            Some(
                self.since_start(row, cell)? <= span
                    || !self.says("pickup") && (i128::from(time_of_day(cell)?) - span).abs() < 60,
            )
        })
    }

    /// A length whose unit may be open. That is good enough to choose a question by, and nothing is saved by it.
    fn rough_length(&self, column: &str) -> impl Fn(&Row) -> Option<i128> {
        let unit = Source::of(self.table, "added_s", column).unit.filter(|it| !it.is_empty());
        move |row| {
            let read = |unit| amount_in(self.table, self.table.cell(row, column), "added_s", Some(unit)).ok();
            let likely = || read("minutes").filter(|&it| it < 3 * 3600).or_else(|| read("seconds"));
            unit.as_deref().map_or_else(likely, read).map(|it| it as i128)
        }
    }

    /// Whether it is the trip's length over again, or fits between its start and its end.
    fn is_length_counted(&self) -> bool {
        let length = self.rough_length(self.heading);
        let duration = self.recipe.column("duration_s").map(|column| self.rough_length(column));
        let is_after_accepting =
            self.says("pickup") && self.recipe.column("started_at").is_some_and(|it| says(it, "accepted"));
        // A start may be the pickup's. Other time is within the trip only if there is room for it beside the ride.
        let is_apart = !self.is_guessed_for("duration_s") && !is_after_accepting;
        let may_be_whole = !self.says("pickup");
        self.mostly(|row, _| {
            let sum = |field| self.recipe.fields.get(field).map_or(Some(0), |it| it.sum(self.table, row, field));
            let whole = self.span(row).or_else(|| Some(sum("duration_s")? + sum("added_s")?))?;
            if may_be_whole && (length(row)? - whole).abs() < 60 {
                return Some(true);
            }
            let rest = if is_apart { duration.as_ref()?(row)? } else { 0 };
            Some(length(row)? + rest <= self.span(row)? + SLACK_S)
        })
    }
}
