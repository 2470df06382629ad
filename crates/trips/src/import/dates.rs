//! Dates that a driver writes in parts. Each row is given all of its own.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use chrono::Datelike;
use regex::Regex;

use super::consent::{Consent, Inference};
use super::guess::date_order;
use super::{Recipe, Table};
use crate::text::clock::{Hint, Order, date_in, is_dateless, respelt, timestamp};
use crate::text::pattern;
use crate::text::words::{looks, says};

/// A row may be so far out of its turn. One that seems further is in the next year.
const LATE_DAYS: i32 = 31;
/// After more days than these, a date is nearer if it is read the other way.
const LONG_BREAK_DAYS: i32 = 182;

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

/// Gives a date with no year that of the last one above it, on the driver's word. The dates go on in the way that the table runs.
pub fn years_down(table: &mut Table, recipe: &Recipe, consent: &Consent) {
    let column = recipe.column("started_on").or(recipe.column(recipe.timed()));
    let Some(at) = column.and_then(|it| table.find(it)) else { return };
    let mut lines = Vec::from_iter(table.rows.iter().chain(&table.blanks).map(|it| (it.place.row, it.cells.get(at))));
    lines.sort_unstable();
    lines.dedup_by_key(|it| date_in(it.1).to_owned());
    // A leap year has every day.
    let in_any_year = |cell: &str| whole(cell, "", "2024").filter(|_| !is_dateless(cell));
    if !lines.iter().any(|(_, cell)| in_any_year(cell).is_some()) {
        return;
    }
    let completed = Vec::from_iter(lines.iter().map(|(_, cell)| in_any_year(cell).unwrap_or((*cell).into())));
    let shown = date_order(&Vec::from_iter(completed.iter().map(String::as_str))).and_then(Order::called);
    let order = shown.unwrap_or(recipe.date_order());
    let dated = |((row, cell), text): ((usize, &str), &String)| {
        let date = timestamp(&format!("{} 12:00", date_in(text)), order, Hint::Zone("UTC")).ok()?.local();
        Some((row, (cell == text).then(|| date.year()), date.ordinal() as i32))
    };
    let dates = Vec::from_iter(lines.into_iter().zip(&completed).filter_map(dated));
    let is_backward = dates.windows(2).map(|it| (it[1].2 - it[0].2).signum()).sum::<i32>() < -1;
    let onward = if is_backward { -1 } else { 1 };
    let mut years = BTreeMap::new();
    for run in dates.chunk_by(|_, (_, written, _)| written.is_none()) {
        let carried = run[0].1.map(|year| carry(year, &Vec::from_iter(run.iter().map(|it| it.2)), onward));
        let year = |at: usize| Some(carried.as_ref()?.get(at)?.to_string());
        years.extend(run.iter().enumerate().map(|(at, (row, ..))| (*row, year(at))));
    }
    table.rewrite(at, |row, cell| {
        let date = whole(cell, "", years.range(..=row.place.row).next_back()?.1.as_ref()?)?;
        consent.allows(Inference::YearAbove, row.place.row).then_some(date)
    });
}

/// The years of some days of the year, from that of the first, for as long as they are plain. A row that is months out of its turn
/// looks like a new year and a long break, so where there are both, nothing is carried from the earlier of them on.
fn carry(first: i32, days: &[i32], onward: i32) -> Vec<i32> {
    let (mut years, mut turn, mut long_break) = (vec![first], None, None);
    for at in 1..days.len() {
        let step = onward * (days[at] - days[at - 1]) + LATE_DAYS;
        years.push(years[at - 1] - onward * step.div_euclid(365));
        turn = turn.or((years[at] != first).then_some(at));
        long_break = long_break.or((step.rem_euclid(365) - LATE_DAYS > LONG_BREAK_DAYS).then_some(at));
    }
    years.truncate(turn.zip(long_break).map_or(days.len(), |(one, other)| one.min(other)));
    years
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
