//! Dates that a driver writes in parts. Each row is given all of its own.

use std::sync::LazyLock;

use regex::Regex;

use super::consent::{Consent, Inference};
use super::{Recipe, Table};
use crate::text::clock::{date_in, respelt};
use crate::text::pattern;
use crate::text::words::{looks, says};

static YEAR: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(20\d\d)(\.0)?$"));
static DAY_AND_MONTH: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(.*\b\d\d?([/.-])\d\d?)\.?$"));
static NUMBER: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\d\d?$"));

/// Adds to the dates whatever their rows have under Year and Month. Returns whether any lacked that.
pub fn complete(table: &mut Table, recipe: &Recipe, consent: &Consent) -> bool {
    let is_ignored = |heading: &String| recipe.ignored.iter().any(|it| it.eq_ignore_ascii_case(heading));
    let headed = |what| table.header.iter().position(|it| says(it, what) && !is_ignored(it));
    let (Some(years), months, cars) = (headed("year"), headed("month"), headed("car")) else { return false };
    let mut has_changed = false;
    for column in ["started_on", recipe.timed()].into_iter().filter_map(|it| recipe.column(it)) {
        let Some(at) = table.find(column) else { continue };
        has_changed |= table.rewrite(at, |row, cell| {
            let date = whole(cell, months.map_or("", |it| row.cells.get(it)), row.cells.get(years))?;
            (cars.is_none() || consent.allows(Inference::Year, row.place.row)).then_some(date)
        });
    }
    table.date_parts.extend(months.into_iter().chain([years]).filter(|_| has_changed));
    has_changed
}

fn whole(cell: &str, month: &str, year: &str) -> Option<String> {
    let year = &YEAR.captures(year)?[1];
    let part = date_in(cell);
    let is_date = |text: &str| looks(&respelt(text), "date");
    let date = match DAY_AND_MONTH.captures(part) {
        _ if is_date(part) => return None,
        Some(parts) => format!("{}{}{year}", &parts[1], &parts[2]),
        None if NUMBER.is_match(part) && NUMBER.is_match(month) => format!("{year}-{month:0>2}-{part:0>2}"),
        None if NUMBER.is_match(part) => format!("{month} {part}, {year}"),
        None => format!("{part} {year}"),
    };
    is_date(&date).then(|| date + &cell[part.len()..])
}
