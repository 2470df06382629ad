//! Notes that keep an evening's date for the trips after midnight.

use std::collections::{BTreeMap, HashMap};

use super::swapped_dates::as_meant;
use super::table::Row;
use super::twelve_hours::{NOON_S, first_hour, from_hour};
use super::{Recipe, Table};
use crate::text::clock::{Hint, own_offset, time_of_day, timestamp};

/// Between an evening's last trip and the night's first. After dawn, half of that ends the night.
pub const LONGEST_PAUSE_S: i64 = 8 * 3600;
pub const DAWN_S: i64 = 6 * 3600;
/// A trip that is further from the evening may be an early run.
const EVENINGS_END_S: i64 = 2 * 3600;

struct Start<'a> {
    row: usize,
    /// The midnight at which its date begins, or else the date as it is written.
    day: Result<i64, &'a str>,
    cell: &'a str,
    /// Since midnight.
    seconds: i64,
}

/// The starts that may be on the day after their date, by their rows. They carry on from an evening of that date.
pub fn past_midnight<'a>(table: &'a Table, recipe: &Recipe) -> BTreeMap<usize, &'a str> {
    let (first_hour, mut midnights) = (first_hour(recipe), HashMap::new());
    let midnight = |date| {
        let time = timestamp(&format!("{} 00:00", as_meant(recipe, date)), recipe.date_order(), Hint::Zone("UTC"));
        time.map(|it| it.local().and_utc().timestamp()).or(Err(date))
    };
    let start = |row: &'a Row| {
        let cell = Some(recipe.cell(table, row, recipe.timed())).filter(|it| own_offset(it).is_none())?;
        let seconds = time_of_day(&first_hour.map_or(cell.into(), |first| from_hour(cell, first)))?;
        let date = recipe.day(table, row);
        let day = *midnights.entry(date).or_insert_with(|| midnight(date));
        Some(Start { row: row.place.row, day, cell, seconds })
    };
    let has_moments = recipe.fields.get("started_on").is_some_and(|it| it.has_moments);
    let starts = Vec::from_iter(table.rows.iter().take_while(|_| recipe.guessed && !has_moments).filter_map(start));
    let days = Vec::from_iter(starts.chunk_by(|a, b| a.day == b.day));
    let hours: i64 = days.iter().copied().map(direction).sum();
    let dates: i64 = days.windows(2).filter_map(|it| between(&it[0][0], &it[1][0])).map(i64::signum).sum();
    let is_backward = (hours, dates) < (0, 0);
    // One step back may be a trip that was noted late.
    let is_surely_backward = hours < -1 || hours <= 0 && days.windows(2).any(|it| turns_at_midnight(it[0], it[1]));
    let night = |day: &'_ [Start<'a>]| {
        let own = direction(day);
        let down = if is_surely_backward && own <= 0 { Vec::new() } else { night_in(day.iter()) };
        let up = if is_backward || own < 0 { night_in(day.iter().rev()) } else { Vec::new() };
        if down.is_empty() || !up.is_empty() && own <= 0 { up } else { down }
    };
    days.into_iter().flat_map(night).collect()
}

/// The rows that follow an evening through midnight, with their cells.
fn night_in<'a: 'b, 'b>(in_turn: impl Iterator<Item = &'b Start<'a>>) -> Vec<(usize, &'a str)> {
    let (mut is_night, mut found) = (false, Vec::new());
    for pair in Vec::from_iter(in_turn).windows(2) {
        let step = pair[1].seconds - pair[0].seconds;
        let goes_on = pair[1].seconds < DAWN_S || step.abs() < LONGEST_PAUSE_S / 2;
        is_night = step + 2 * NOON_S < LONGEST_PAUSE_S || is_night && goes_on;
        found.extend((is_night && pair[1].seconds < NOON_S).then_some((pair[1].row, pair[1].cell)));
    }
    found
}

/// The seconds from one to the other, as they are dated.
fn between(from: &Start, to: &Start) -> Option<i64> {
    Some(to.day.ok()? + to.seconds - from.day.ok()? - from.seconds)
}

/// Whether a date has only the end of the evening that is listed below it, and so nights have their own dates.
fn turns_at_midnight(day: &[Start], below: &[Start]) -> bool {
    day.iter().all(|it| between(&below[0], it).is_some_and(|it| (0..EVENINGS_END_S).contains(&it)))
}

/// Negative if a day's latest rows come first. A leap may go either way round the clock, and shows nothing.
fn direction(day: &[Start]) -> i64 {
    day.windows(2).map(|it| it[1].seconds - it[0].seconds).filter(|it| it.abs() <= NOON_S).map(i64::signum).sum()
}
