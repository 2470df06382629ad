//! Whether a file's usual trip could have happened. A wrong unit or currency moves every trip by a large factor, so
//! the median shows it, and one odd trip does not.

use std::collections::HashSet;

use ledgerline_query::Trip;

use super::amount::amount;
use super::{ImportError, Recipe, Table};
use crate::text::words::{looks, most, says};

/// No more orders or riders than these are carried together.
pub const MOST_AT_ONCE: u128 = 4;
/// Few drivers' usual trip is as long, and few shifts are shorter.
const SHIFT_S: u32 = 90 * 60;
/// Shorter ones show by there being one a day, on at least so many days, or by their round lengths.
const SHORT_SHIFT_S: u32 = 45 * 60;
const FEWEST_DAYS: usize = 3;

/// Refuses a table that itself counts several trips in its usual row. An app's own row may be a batch.
pub fn check_counts(table: &Table, recipe: &Recipe) -> Result<(), ImportError> {
    let usual = if recipe.guessed { 2 } else { MOST_AT_ONCE };
    let column = recipe
        .count_column
        .clone()
        .filter(|_| can_have_shifts(recipe) && most(&counts(table, recipe), |&it| it > usual));
    column.map_or(Ok(()), |column| Err(ImportError::Shifts(column)))
}

/// How many trips each row stands for, of those that say.
fn counts(table: &Table, recipe: &Recipe) -> Vec<u128> {
    let cells = recipe.count_column.iter().flat_map(|it| table.filled(it));
    cells.filter(|it| !looks(it, "zero")).map(|cell| amount(cell, "count", None).unwrap_or(0)).collect()
}

/// Whether rows that may be shifts are as long as shifts, are called so or mostly count several trips, and the driver has not
/// said that they are trips.
pub fn may_be_shifts(table: &Table, recipe: &Recipe, trips: &[Trip]) -> bool {
    let is_called_so =
        ["started_at", "ended_at", "duration_s"].iter().filter_map(|it| recipe.column(it)).any(|it| says(it, "shift"));
    let kept = Vec::from_iter(counts(table, recipe).into_iter().filter(|&it| it <= MOST_AT_ONCE));
    let are_several = most(&kept, |&it| it > 1);
    let days = HashSet::<_>::from_iter(trips.iter().map(|trip| trip.started_at.local().date())).len();
    let is_daily = days == trips.len() && days >= FEWEST_DAYS;
    let shift_s = if is_daily || is_timed_roughly(recipe, trips) { SHORT_SHIFT_S } else { SHIFT_S };
    let looks_so =
        can_have_shifts(recipe) && (is_called_so || are_several || most(trips, |trip| trip.duration_s >= shift_s));
    recipe.answer("rows_are_trips").map_or(looks_so, |are_trips| !are_trips)
}

fn can_have_shifts(recipe: &Recipe) -> bool {
    recipe.guessed || recipe.shift_columns.is_some()
}

/// Whether lengths are given in hours, or differ but are all whole quarters of one. Trips are timed to the minute.
fn is_timed_roughly(recipe: &Recipe, trips: &[Trip]) -> bool {
    let lengths = HashSet::<_>::from_iter(trips.iter().map(|trip| trip.duration_s));
    recipe.fields.get("duration_s").is_some_and(|it| it.unit.as_deref() == Some("hours"))
        || trips.len() >= FEWEST_DAYS && lengths.len() > 1 && lengths.iter().all(|it| it % (15 * 60) == 0)
}

/// Why the driver should look at a trip again, though it is just as the file has it. `now_s` is the Unix time.
pub fn oddity(trip: &Trip, now_s: i64) -> Option<&'static str> {
    if trip.started_at.local().and_utc().timestamp() > now_s + 86_400 {
        Some("it is in the future")
    } else if trip.hourly_pay() > 30_000 && trip.base_pay_cents + trip.tip_cents + trip.bonus_cents > 10_000 {
        Some("it pays over $300 an hour")
    } else {
        (trip.duration_s > 6 * 3600).then_some("it lasts over 6 hours")
    }
}

/// Why these trips must not be sent, if there is a reason.
pub fn doubt(trips: &[Trip]) -> Option<String> {
    let usual = |of: fn(&Trip) -> Option<u64>| {
        let mut all: Vec<_> = trips.iter().filter_map(of).collect();
        all.sort_unstable();
        Some(all[all.len().checked_sub(1)? / 2])
    };
    let minutes = usual(|trip| Some(u64::from(trip.duration_s) / 60))?;
    // A file that has no distances gives them as zero.
    let speed = usual(|trip| {
        (trip.distance_m > 0).then(|| u64::from(trip.distance_m) * 36 / (u64::from(trip.duration_s) * 10))
    });
    let dollars = usual(|trip| Some(trip.hourly_pay() / 100))?;
    if !(2..=600).contains(&minutes) {
        Some(format!("the usual trip here takes {minutes} minutes. Check the unit of its time"))
    } else if let Some(speed) = speed.filter(|speed| !(1..=130).contains(speed)) {
        Some(format!("the usual trip here goes at {speed} km an hour. Check the units"))
    } else if !(3..=120).contains(&dollars) {
        Some(format!("the usual trip here pays {dollars} dollars an hour. Check the currency and the units"))
    } else {
        None
    }
}
