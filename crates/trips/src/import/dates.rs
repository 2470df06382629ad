//! Dates that a driver writes in parts, and what they write only on the first row of each day. Each row is given all of it.

use std::sync::LazyLock;

use regex::Regex;

use super::nights::DAWN_S;
use super::table::Row;
use super::{Recipe, Table};
use crate::text::clock::{date_in, is_dateless, respelt, time_of_day};
use crate::text::pattern;
use crate::text::words::{looks, says};

static YEAR: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(20\d\d)(\.0)?$"));
static DAY_AND_MONTH: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(.*\b\d\d?([/.-])\d\d?)\.?$"));
static NUMBER: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\d\d?$"));

/// Adds to the dates of a column whatever their rows have under Year and Month. Returns whether any lacked that.
pub fn complete(table: &mut Table, column: &str) -> bool {
    let headed = |what| table.header.iter().position(|it| says(it, what));
    let (Some(at), Some(years), months) = (table.find(column), headed("year"), headed("month")) else { return false };
    let mut has_changed = false;
    for Row { cells, .. } in &mut table.rows {
        let month = months.and_then(|it| cells.get(it)).map_or("", String::as_str);
        if let Some(whole) = cells.get(at).zip(cells.get(years)).and_then(|(cell, year)| whole(cell, month, year)) {
            (cells[at], has_changed) = (whole, true);
        }
    }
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

/// Gives a row with a start and no date the one above, if many have none and no date is written twice running. Where the clock goes back against
/// the run of the table, a new day may have been left unmarked, and its rows stay as they are.
pub fn carry_down(table: &mut Table, recipe: &Recipe) {
    let dates = recipe.fields.get("started_on").filter(|it| it.value.is_none());
    let Some(at) = dates.and_then(|it| table.find(it.column.as_ref()?)) else { return };
    let date = |row| recipe.cell(table, row, "started_on");
    let start = |row| time_of_day(Some(recipe.cell(table, row, recipe.timed())).filter(|it| is_dateless(it))?);
    let is_bare = |row: &Row| matches!(recipe.cell(table, row, "started_on"), "" | "\"" | "''" | "〃");
    let dates = Vec::from_iter(table.rows.iter().filter(|row| !is_bare(row)).map(date));
    if 4 * dates.len() > 3 * table.rows.len() || dates.windows(2).any(|it| it[0] == it[1]) {
        return;
    }
    let days = Vec::from_iter(table.rows.chunk_by(|_, below| is_bare(below)));
    let steps = |day: &'_ [Row]| {
        let starts = Vec::from_iter(day.iter().filter_map(|row| {
            let cell = recipe.cell(table, row, recipe.timed());
            Some((row.place.row, time_of_day(cell).filter(|_| is_dateless(cell))?))
        }));
        Vec::from_iter(starts.windows(2).map(|it| (it[1].0, it[0].1, it[1].1)))
    };
    let falls = Vec::from_iter(days.iter().flat_map(|day| steps(day)).map(|(_, above, own)| own < above));
    let is_backward = falls.len() > 1 && !falls.contains(&false);
    let mut carried = Vec::new();
    for day in days.into_iter().filter(|day| looks(date(&day[0]), "digit")) {
        let turn = steps(day).into_iter().find(|&(_, above, own)| !is_backward && (DAWN_S..above).contains(&own));
        let rows = day[1..].iter().filter(|row| start(row).is_some() && turn.is_none_or(|it| row.place.row < it.0));
        carried.extend(rows.map(|row| (row.place.row, date_in(date(&day[0])).to_owned())));
    }
    for (row, date) in carried {
        table.set(row, at, date);
        table.carried.push((row, at));
    }
}

/// Gives a row with no app, or no city, the one above. That takes several days with such rows, each of which begins with a
/// name and has none twice running.
pub fn carry_names_down(table: &mut Table, recipe: &Recipe) {
    for column in ["platform", "city"].into_iter().filter_map(|field| recipe.column(field)) {
        let name = |row| table.cell(row, column);
        let is_bare = |row: &Row| table.cell(row, column).is_empty();
        let Some(at) = table.find(column).filter(|_| table.rows.iter().any(is_bare)) else {
            continue;
        };
        let days = Vec::from_iter(table.rows.chunk_by(|one, next| recipe.day(table, one) == recipe.day(table, next)));
        let (mut carried, mut days_with_gaps, mut is_habit) = (Vec::new(), 0, true);
        for day in days {
            let runs = Vec::from_iter(day.chunk_by(|_, below| is_bare(below)));
            is_habit &= !is_bare(&day[0]) && runs.windows(2).all(|it| name(&it[0][0]) != name(&it[1][0]));
            days_with_gaps += usize::from(runs.len() < day.len());
            for run in runs {
                carried.extend(run[1..].iter().map(|row| (row.place.row, name(&run[0]).to_owned())));
            }
        }
        for (row, name) in carried.into_iter().filter(|_| is_habit && days_with_gaps > 1) {
            table.set(row, at, name);
        }
    }
}

/// Empties the dates that were carried down again, once the driver gives a date for them.
pub fn take_back(table: &mut Table) {
    for (row, at) in std::mem::take(&mut table.carried) {
        table.set(row, at, String::new());
    }
}

/// Whether a column of years or months says otherwise than some row's date. A spreadsheet puts this year after a 6/13.
pub fn contradicts(table: &Table, recipe: &Recipe, column: &str) -> bool {
    let differs = |row| {
        let own = table.cell(row, column).trim_end_matches(".0").parse::<u32>().ok()?;
        let date = respelt(recipe.day(table, row));
        let mut numbers = date.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse::<u32>);
        Some(looks(&date, "date") && numbers.all(|it| it % 100 != own % 100))
    };
    (says(column, "year") || says(column, "month")) && table.rows.iter().any(|row| differs(row) == Some(true))
}
