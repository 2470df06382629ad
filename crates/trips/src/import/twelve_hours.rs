//! Times such as 5:30, which may be in the morning or in the evening.

use std::sync::LazyLock;

use regex_lite::{Captures, Regex};

use super::words::looks;
use super::{Recipe, Table, pattern};

static BARE: LazyLock<Regex> = LazyLock::new(|| pattern(r"(^| )(0?[1-9]|1[0-2])(:\d\d?){1,2}$"));
static ANSWER: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(?:from-([1-9]|1[0-2]))?([ap])m$"));

fn answer(recipe: &Recipe) -> String {
    recipe.fields.get("clock").and_then(|it| it.value.as_deref()).unwrap_or_default().to_lowercase()
}

/// The first of the twelve hours in which the driver says that such times lie.
pub fn first_hour(recipe: &Recipe) -> Option<u32> {
    let answer = answer(recipe);
    let parts = ANSWER.captures(&answer)?;
    let hour = parts.get(1).and_then(|it| it.as_str().parse().ok()).unwrap_or(0);
    Some(hour % 12 + if &parts[2] == "p" { 12 } else { 0 })
}

/// Whether the driver has yet to say, and the starts in their notes show neither AM or PM nor a clock of 24 hours.
pub fn is_open(table: &Table, recipe: &Recipe) -> bool {
    let starts = recipe.column("started_at").map(|it| table.filled(it)).unwrap_or_default();
    let any = |what| starts.iter().any(|it| looks(it, what));
    // People write 09:00 for the morning. A spreadsheet pads 5:30 too, which is seldom meant as that.
    let is_shown = any("half_day") || any("full_day") || any("padded_morning") && !any("small_hours");
    let is_said = answer(recipe) == "24-hour" || first_hour(recipe).is_some();
    recipe.guessed && !is_said && !is_shown && starts.iter().any(|it| BARE.is_match(it))
}

/// Gives a time the AM or PM that puts it in the twelve hours from `first`, unless it needs none.
pub fn from_hour(text: &str, first: u32) -> String {
    let complete = |parts: &Captures| {
        let hour = first + (parts[2].parse::<u32>().unwrap_or(0) + 24 - first) % 12;
        format!("{} {}", &parts[0], if hour % 24 < 12 { "AM" } else { "PM" })
    };
    BARE.replace(text, complete).into_owned()
}
