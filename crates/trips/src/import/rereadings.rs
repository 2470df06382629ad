//! Where other answers would have put a trip's start. By that it is known again when its driver corrects them.

use chrono::{Datelike, NaiveDate, TimeDelta, Timelike};
use ledgerline_query::Trip;

use super::guess::date_order;
use super::row::RowReader;
use super::twelve_hours::{NOON_S, is_bare};

/// The seconds by which each would move a row's trip. They bear on the time that is written, which may be its end.
pub fn rereadings(RowReader { table, row, recipe }: &RowReader, trip: &Trip) -> Vec<i64> {
    let length = if recipe.timed() == "ended_at" { trip.duration_s } else { 0 };
    let start = trip.started_at.local() + TimeDelta::seconds(length.into());
    let written = start.date() - TimeDelta::days(recipe.next_day_rows.contains(&row.place.row).into());
    let has_order = recipe.has("dates_swapped") || date_order(&[recipe.day(table, row)]) == Some("");
    let has_half = recipe.has("clock") && is_bare(recipe.cell(table, row, recipe.timed()));
    let own = i64::from(start.num_seconds_from_midnight());
    // In the morning, in the evening, and in the night that follows.
    let halves: &[i64] = match (has_half, recipe.has("next_day") && own < NOON_S) {
        (true, _) => &[0, 1, 2],
        (false, true) => &[0, 2],
        (false, false) => &[own / NOON_S],
    };
    let dates = if has_order { orders_of(written) } else { vec![written] };
    let days = dates.into_iter().map(|date| (date - start.date()).num_seconds());
    days.flat_map(|day| halves.iter().map(move |half| day + (half - own / NOON_S) * NOON_S))
        .filter(|&it| it != 0)
        .collect()
}

/// The dates that have the same three numbers.
fn orders_of(date: NaiveDate) -> Vec<NaiveDate> {
    let (y, m, d) = (date.year().unsigned_abs() % 100, date.month(), date.day());
    let orders = [[y, m, d], [y, d, m], [m, d, y], [m, y, d], [d, m, y], [d, y, m]];
    orders
        .into_iter()
        .filter_map(|[year, month, day]| NaiveDate::from_ymd_opt(2000 + year as i32, month, day))
        .collect()
}
