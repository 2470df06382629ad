//! Notes that keep an evening's date for the trips after midnight.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use super::clock::{Hint, own_offset, time_of_day, timestamp};
use super::swapped_dates::as_meant;
use super::table::Row;
use super::twelve_hours::{NOON_S, first_hour, from_hour};
use super::{Recipe, Table};

struct Start<'a> {
    row: usize,
    day: &'a str,
    cell: &'a str,
    /// Since midnight.
    seconds: i64,
}

/// The starts that may be on the day after their date, by their rows. Each follows a later one of that date, which would then be
/// under twelve hours before it.
pub fn past_midnight<'a>(table: &'a Table, recipe: &Recipe) -> BTreeMap<usize, &'a str> {
    let start = |row: &'a Row| {
        let cell = Some(recipe.cell(table, row, "started_at")).filter(|it| own_offset(it).is_none())?;
        let seconds = time_of_day(&first_hour(recipe).map_or(cell.into(), |first| from_hour(cell, first)))?;
        Some(Start { row: row.place.row, day: recipe.day(table, row), cell, seconds })
    };
    let mut starts = Vec::from_iter(table.rows.iter().take_while(|_| recipe.guessed).filter_map(start));
    if starts.windows(2).map(|it| step(recipe, &it[0], &it[1]) as i64).sum::<i64>() < 0 {
        starts.reverse();
    }
    let mut found = BTreeMap::new();
    for day in starts.chunk_by(|a, b| a.day == b.day) {
        let evening = day.windows(2).position(|it| it[1].seconds + NOON_S < it[0].seconds).unwrap_or(day.len());
        found.extend(day[evening..].iter().filter(|it| it.seconds < NOON_S).map(|it| (it.row, it.cell)));
    }
    found
}

/// Whether a row is later than the one above it. A leap within one date may go either way round the clock.
fn step(recipe: &Recipe, above: &Start, own: &Start) -> Ordering {
    let date = |it: &Start| {
        let noon = format!("{} 12:00", as_meant(recipe, it.day));
        timestamp(&noon, recipe.date_order(), Hint::Zone("UTC")).ok().map(|it| it.local())
    };
    if above.day != own.day {
        date(own).cmp(&date(above))
    } else if (own.seconds - above.seconds).abs() > NOON_S {
        Ordering::Equal
    } else {
        own.seconds.cmp(&above.seconds)
    }
}
