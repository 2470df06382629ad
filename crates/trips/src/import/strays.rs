//! The lines of a table that make no trip: titles, captions, totals and unused rows. No amount in them is dropped unseen.

use std::collections::HashSet;
use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::amount::signed_in;
use super::left_out::{ABOVE, BLANK, TOTALS};
use super::table::Row;
use super::totals::{EARNED, SLACK_CENTS};
use super::{Place, Recipe, Skipped, Table, inert};
use crate::text::pattern;
use crate::text::words::{is_amount, is_rate, looks, says};

/// Dates, years and the name of a law. What is captured is an amount, whose digits are none of those.
static NO_AMOUNT: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?i)(\$ ?[\d.,]+)|\b\d{1,4}(?:/\d{1,4}){1,2}\b|\b\d{1,4}[.-]\d\d?[.-]\d{1,4}\b|\bprop\.? ?22\b",
        r"|\b(?:1[0-2]|0?[1-9])\.(?:[12]\d|3[01]|0?[1-9]) ?(?:-|–|to) ?\d\d?\.(?:[12]\d|3[01]|0?[1-9])\b",
        r"|(\d+[.,]\d\d\b)|\b20[1-3]\d\b",
    ))
});

/// A text without the figures that are plainly not money.
fn undated(text: &str) -> String {
    NO_AMOUNT.replace_all(text, |it: &Captures| it.get(1).or(it.get(2)).map_or("_", |it| it.as_str()).to_owned()).into()
}

/// Whether a text has an amount beside any dates, and that is no program's version.
fn has_money(text: &str) -> bool {
    let text = undated(text);
    let is_version = looks(&text, "credit") && !looks(&text, "dollars");
    looks(&text, "something") && (looks(&text, "money") && !is_version || looks(&text, "award"))
}

/// Each with its reason. That of a line with an amount which nothing accounts for is one that the driver must agree to.
pub fn skipped(table: &Table, recipe: &Recipe) -> Vec<Skipped> {
    let books = Books::of(table, recipe);
    let listed = |row, stray: Option<String>, otherwise: Option<&str>| {
        Some(Skipped::new(Place { file: table.file.clone(), row }, stray.or(otherwise.map(String::from))?))
    };
    let titles = table.remarks.iter().filter(|(row, _)| *row <= table.rows_above).filter_map(|(row, text)| {
        let is_money = looks(text, "dollars") || says(text, "money") || !looks(text, "measure");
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
    /// Those in which it is in dollars.
    priced: HashSet<usize>,
}

impl<'a> Books<'a> {
    fn of(table: &'a Table, recipe: &'a Recipe) -> Self {
        let has_titles = table.remarks.iter().any(|(_, text)| looks(text, "money"));
        let rows = table.rows.iter().take_while(|_| has_titles || !table.totals.is_empty());
        let sum = |field| rows.clone().filter_map(|row| recipe.fields.get(field)?.sum(table, row, field)).sum();
        let [pay, tips, bonuses]: [i128; 3] = EARNED.map(sum);
        let (mut summed, mut priced) = (HashSet::new(), HashSet::new());
        for (at, cell) in rows.flat_map(|row| row.cells.filled()) {
            if !summed.contains(&at) && is_amount(cell) && looks(cell, "something") {
                summed.insert(at);
            }
            priced.extend(cell.contains('$').then_some(at));
        }
        Self { table, recipe, sums: vec![pay, tips, bonuses, pay + tips, pay + tips + bonuses], summed, priced }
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
        has_money(text) && !is_total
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
                return self.is_beside_total(row, at, &heading, cell);
            }
            let is_figure = has_money(cell)
                || looks(cell, "remark")
                || looks(cell, "number") && is_amount(cell)
                || says(&heading, "money");
            let counts_trips = || says(row.cells.get(0), "count") && cell.parse() == Ok(self.table.rows.len());
            looks(cell, "something") && is_figure && !self.is_label(at, &heading, cell) && !counts_trips()
        };
        let (at, cell) = row.cells.filled().find(is_stray)?;
        Some(format!("it has \"{cell}\" under {}, and is no trip", heading(at)))
    }

    /// Whether a cell in a row of totals is money that no trip has. Money does not add up a column of times or miles.
    fn is_beside_total(&self, row: &Row, at: usize, heading: &str, cell: &str) -> bool {
        let is_figure = signed_in(self.table, cell, "cents", Some("dollars")).is_ok();
        let is_alone = row.cells.texts().filter(|it| looks(it, "something")).count() == 1;
        let is_called_money = is_figure && is_alone && says(&row.cells.joined(), "money");
        let is_of_money = self.priced.contains(&at)
            || ["money", "total"].iter().any(|it| says(heading, it))
            || is_rate(heading)
            || EARNED.into_iter().chain(["total_cents", "rider_fare_cents"]).any(|it| self.is_read_as(at, it));
        let is_length = says(heading, "length") && !(is_alone && self.is_read_as(at, "started_at"));
        let may_add_up = is_of_money || !is_called_money && !looks(cell, "dollars");
        if may_add_up && (is_figure && self.summed.contains(&at) || is_length) {
            return false;
        }
        let is_bare_money = is_called_money || is_figure && says(heading, "money");
        self.is_other_money(cell)
            || cell.contains('+') && looks(cell, "remark")
            || is_bare_money && self.is_other_money(&format!("${}", cell.trim_start_matches('$')))
    }

    fn is_read_as(&self, at: usize, field: &str) -> bool {
        let mut columns = self.recipe.fields.get(field).into_iter().flat_map(|it| it.columns());
        columns.any(|it| self.table.find(it) == Some(at))
    }

    /// Whether it is what a template has in its unused rows, or heads a day: a number, an id or a date.
    fn is_label(&self, at: usize, heading: &str, cell: &str) -> bool {
        let is_figure = ["money", "total", "length"].iter().any(|it| says(heading, it))
            || EARNED.into_iter().chain(["duration_s", "added_s", "distance_m"]).any(|it| self.is_read_as(at, it));
        let labels_trips = self.table.rows.first().is_some_and(|row| !row.cells.get(at).is_empty());
        let numbers_rows = cell.bytes().all(|it| it.is_ascii_digit())
            && (at == 0 || says(heading, "numbering") || says(heading, "label"));
        let is_id = !is_figure && labels_trips && (numbers_rows || inert::is_inert(heading, &[cell], 1));
        let is_money = ["dollars", "award"].iter().any(|it| looks(&undated(cell), it));
        !is_money && (looks(cell, "names_a_day") && !has_money(cell) || is_id)
    }
}
