//! The lines of a table that make no trip: titles, captions, totals and unused rows. No amount in them is dropped unseen.

use std::collections::HashSet;

use super::amount::signed_in;
use super::left_out::{ABOVE, BLANK, TOTALS};
use super::table::Row;
use super::totals::{EARNED, SLACK_CENTS};
use super::{Place, Recipe, Skipped, Table, inert};
use crate::text::words::{is_amount, looks, says};

/// Each with its reason. That of a line with an amount which nothing accounts for is one that the driver must agree to.
pub fn skipped(table: &Table, recipe: &Recipe) -> Vec<Skipped> {
    let books = Books::of(table, recipe);
    let listed = |row, stray: Option<String>, otherwise: Option<&str>| {
        Some(Skipped::new(Place { file: table.file.clone(), row }, stray.or(otherwise.map(String::from))?))
    };
    let titles = table.remarks.iter().filter(|(row, _)| *row <= table.rows_above).filter_map(|(row, text)| {
        let is_money = looks(text, "dollars") || says(text, "money");
        let stray =
            (is_money && books.is_other_money(text)).then(|| format!("it has money in \"{text}\", and is no trip"));
        listed(*row, stray, table.strays.contains(row).then_some(ABOVE))
    });
    let blanks = table.blanks.iter().filter_map(|it| listed(it.place.row, books.stray(it, false), Some(BLANK)));
    let totals = table.totals.iter().filter_map(|it| listed(it.place.row, books.stray(it, true), Some(TOTALS)));
    titles.chain(blanks).chain(totals).collect()
}

/// What the trips account for.
struct Books<'a> {
    table: &'a Table,
    recipe: &'a Recipe,
    /// The cents of each kind that they earned, and those together.
    sums: Vec<i128>,
    /// The columns in which some trip has an amount, or a time that is a length.
    summed: HashSet<usize>,
}

impl<'a> Books<'a> {
    fn of(table: &'a Table, recipe: &'a Recipe) -> Self {
        let has_titles = table.remarks.iter().any(|(_, text)| looks(text, "money"));
        let rows = table.rows.iter().take_while(|_| has_titles || !table.totals.is_empty());
        let sum = |field| rows.clone().filter_map(|row| recipe.fields.get(field)?.sum(table, row, field)).sum();
        let [pay, tips, bonuses]: [i128; 3] = EARNED.map(sum);
        let mut summed = HashSet::new();
        for (at, cell) in rows.flat_map(|row| row.cells.filled()) {
            if !summed.contains(&at) && is_amount(cell) && looks(cell, "something") {
                summed.insert(at);
            }
        }
        Self { table, recipe, sums: vec![pay, tips, bonuses, pay + tips, pay + tips + bonuses], summed }
    }

    /// Whether a text has money in it that is not what the trips come to.
    fn is_other_money(&self, text: &str) -> bool {
        let figures = text.split(' ').filter(|it| looks(it, "something") && looks(it, "money"));
        let is_sum = |figure: &str| {
            let cents = signed_in(self.table, figure, "cents", Some("dollars"));
            cents.is_ok_and(|cents| self.sums.iter().any(|sum| (sum - cents).abs() <= SLACK_CENTS))
        };
        // Beside dollars, a bare number is miles or hours.
        let figures = Vec::from_iter(figures.filter(|it| it.contains('$') || !text.contains('$')));
        // Any amount may equal a sum by chance.
        let may_be_total = !text.contains(char::is_alphabetic)
            || says(text, "total") && !says(text, "cash") && !says(text, "incentive");
        let is_total = may_be_total && !figures.is_empty() && figures.into_iter().all(is_sum);
        looks(text, "something") && looks(text, "money") && !is_total
    }

    /// The first such cell of a row, in words. A total may add up any column of amounts.
    fn stray(&self, row: &Row, is_total: bool) -> Option<String> {
        let heading = |at: usize| self.table.header.get(at).cloned().unwrap_or_else(|| format!("column {}", at + 1));
        let is_stray = |&(at, cell): &(usize, &str)| {
            let heading = heading(at);
            if self.recipe.ignored.iter().any(|it| it.to_lowercase() == heading.to_lowercase()) {
                return false;
            }
            if is_total {
                let is_figure = signed_in(self.table, cell, "cents", Some("dollars")).is_ok();
                let is_checked = is_figure && self.summed.contains(&at) || says(&heading, "length");
                return !is_checked && (self.is_other_money(cell) || is_figure && self.is_extra(&heading, cell));
            }
            let is_figure =
                ["money", "remark"].iter().any(|it| looks(cell, it)) || is_amount(cell) || says(&heading, "money");
            looks(cell, "something") && is_figure && !self.is_label(at, &heading, cell)
        };
        let (at, cell) = row.cells.filled().find(is_stray)?;
        Some(format!("it has \"{cell}\" under {}, and is no trip", heading(at)))
    }

    /// Whether a bare number is money that no trip has.
    fn is_extra(&self, heading: &str, cell: &str) -> bool {
        says(heading, "money") && self.is_other_money(&format!("${}", cell.trim_start_matches('$')))
    }

    /// Whether it is what a template has in its unused rows, or heads a day: a number, an id or a date.
    fn is_label(&self, at: usize, heading: &str, cell: &str) -> bool {
        let is_read_as = |field| {
            let mut columns = self.recipe.fields.get(field).into_iter().flat_map(|it| it.columns());
            columns.any(|it| self.table.find(it) == Some(at))
        };
        let is_figure = ["money", "total", "length"].iter().any(|it| says(heading, it))
            || EARNED.into_iter().chain(["duration_s", "added_s", "distance_m"]).any(is_read_as);
        let labels_trips = self.table.rows.first().is_some_and(|row| !row.cells.get(at).is_empty());
        let numbers_rows = cell.bytes().all(|it| it.is_ascii_digit())
            && (at == 0 || says(heading, "numbering") || says(heading, "label"));
        let is_id = !is_figure && labels_trips && (numbers_rows || inert::is_inert(heading, &[cell], 1));
        !looks(cell, "dollars") && (looks(cell, "names_a_day") || is_id)
    }
}
