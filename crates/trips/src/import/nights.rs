//! Notes that keep an evening's date for the trips after midnight.

use std::collections::BTreeMap;

use super::clock::{own_offset, time_of_day};
use super::table::Row;
use super::twelve_hours::{NOON_S, first_hour, from_hour};
use super::{Recipe, Table};

/// Between an evening's last trip and the night's first. The night's own trips are closer.
const LONGEST_PAUSE_S: i64 = 8 * 3600;

struct Start<'a> {
    row: usize,
    day: &'a str,
    cell: &'a str,
    /// Since midnight.
    seconds: i64,
}

/// The starts that may be on the day after their date, by their rows. They carry on from an evening of that date.
pub fn past_midnight<'a>(table: &'a Table, recipe: &Recipe) -> BTreeMap<usize, &'a str> {
    let start = |row: &'a Row| {
        let cell = Some(recipe.cell(table, row, "started_at")).filter(|it| own_offset(it).is_none())?;
        let seconds = time_of_day(&first_hour(recipe).map_or(cell.into(), |first| from_hour(cell, first)))?;
        Some(Start { row: row.place.row, day: recipe.day(table, row), cell, seconds })
    };
    let starts = Vec::from_iter(table.rows.iter().take_while(|_| recipe.guessed).filter_map(start));
    let days = Vec::from_iter(starts.chunk_by(|a, b| parts(a.day).eq(parts(b.day))));
    let usual: i64 = days.iter().copied().map(direction).sum();
    let mut found = BTreeMap::new();
    for day in days {
        let mut in_turn = Vec::from_iter(day);
        if (direction(day), usual) < (0, 0) {
            in_turn.reverse();
        }
        let mut is_night = false;
        for pair in in_turn.windows(2) {
            let step = pair[1].seconds - pair[0].seconds;
            is_night = step + 2 * NOON_S < LONGEST_PAUSE_S || is_night && step.abs() < LONGEST_PAUSE_S / 2;
            found.extend((is_night && pair[1].seconds < NOON_S).then_some((pair[1].row, pair[1].cell)));
        }
    }
    found
}

/// Those of a date, without their padding.
fn parts(day: &str) -> impl Iterator<Item = &str> {
    day.split(|it: char| !it.is_ascii_alphanumeric()).map(|it| it.trim_start_matches('0'))
}

/// Negative if a day's latest rows come first. A leap may go either way round the clock, and shows nothing.
fn direction(day: &[Start]) -> i64 {
    day.windows(2).map(|it| it[1].seconds - it[0].seconds).filter(|it| it.abs() <= NOON_S).map(i64::signum).sum()
}
