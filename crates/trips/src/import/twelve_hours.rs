//! Times such as 5:30, which may be in the morning or in the evening.

use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::{Recipe, Table};
use crate::text::clock::time_of_day;
use crate::text::pattern;
use crate::text::words::looks;

pub const NOON_S: i64 = 12 * 3600;

static BARE: LazyLock<Regex> = LazyLock::new(|| pattern(r"(^| )(0?[1-9]|1[0-2])(:\d\d?){1,2}$"));
static ANSWER: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(?:from-([1-9]|1[0-2]))?([ap])m$"));

/// Whether the driver's word on the clock bears on a time.
pub fn is_bare(text: &str) -> bool {
    BARE.is_match(text)
}

/// The first of the twelve hours in which the driver says that such times lie.
pub fn first_hour(recipe: &Recipe) -> Option<u32> {
    let answer = recipe.said("clock")?;
    let parts = ANSWER.captures(&answer)?;
    let hour = parts.get(1).and_then(|it| it.as_str().parse().ok()).unwrap_or(0);
    Some(hour % 12 + if &parts[2] == "p" { 12 } else { 0 })
}

/// Whether the driver has yet to say, or has said something that is no clock.
pub fn is_open(table: &Table, recipe: &Recipe) -> bool {
    match recipe.said("clock") {
        Some(said) => said != "24-hour" && first_hour(recipe).is_none(),
        None => example(table, recipe).is_some(),
    }
}

/// A start in a driver's notes that could be either. None can if the notes show a clock of 24 hours, and keep to it.
pub fn example<'a>(table: &'a Table, recipe: &Recipe) -> Option<&'a str> {
    let starts = table.filled(recipe.column(recipe.timed()).filter(|_| recipe.guessed)?);
    let any = |what| starts.iter().any(|it| looks(it, what));
    let is_shown = any("full_day") && !any("half_day");
    let open = starts.iter().copied().find(|it| BARE.is_match(it) && (!is_shown || looks(it, "unpadded")));
    open.or_else(|| out_of_turn(table, recipe))
}

/// A start that would follow the one above it if it were PM, unless the latest rows come first throughout.
fn out_of_turn<'a>(table: &'a Table, recipe: &Recipe) -> Option<&'a str> {
    let starts = Vec::from_iter(table.rows.iter().filter_map(|row| {
        let start = recipe.cell(table, row, recipe.timed());
        Some((recipe.day(table, row), time_of_day(start)?, start))
    }));
    let steps = Vec::from_iter(starts.windows(2).filter(|it| it[0].0 == it[1].0).map(|it| (it[0].1, it[1].1, it[1].2)));
    let is_reversed = steps.len() > 1 && steps.iter().all(|(above, own, _)| own <= above);
    let fits_as_pm = |&(above, own, cell): &(i64, i64, &str)| {
        own < NOON_S && (NOON_S..own + NOON_S).contains(&above) && BARE.is_match(cell)
    };
    steps.into_iter().find(fits_as_pm).filter(|_| !is_reversed).map(|it| it.2)
}

/// Gives a time the AM or PM that puts it in the twelve hours from `first`, unless it needs none.
pub fn from_hour(text: &str, first: u32) -> String {
    let complete = |parts: &Captures| {
        let hour = first + (parts[2].parse::<u32>().unwrap_or(0) + 24 - first) % 12;
        format!("{} {}", &parts[0], if hour % 24 < 12 { "AM" } else { "PM" })
    };
    BARE.replace(text, complete).into_owned()
}
