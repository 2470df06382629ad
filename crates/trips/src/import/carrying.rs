//! What a driver writes only where a day begins, or where it changes. An answer for the empty cells outranks all of it.

use std::collections::{BTreeMap, HashSet};

use super::consent::{Consent, Inference};
use super::nights::{self, LONGEST_PAUSE_S};
use super::table::Row;
use super::twelve_hours::{NOON_S, first_hour, from_hour};
use super::{Recipe, Said, Table, agreeing};
use crate::text::clock::{date_in, is_dateless, time_of_day};
use crate::text::words::looks;

/// A start that is so long after the last is another shift's, which may have been on another day.
const NEW_SHIFT_S: i64 = 3 * 3600;

/// A row without a date, and the last one above it.
struct Undated {
    row: usize,
    date: String,
    /// Whether anything between them speaks of a new day.
    may_be_another_day: bool,
    /// Whether the clock has passed midnight.
    is_night: bool,
}

/// The rows that a date heads, as far as they have been followed.
struct Day<'a> {
    date: &'a str,
    last_start: Option<i64>,
    is_broken: bool,
    is_night: bool,
    /// Whether the next date leaves room for a day that has none.
    has_room: bool,
}

/// Dates the rows that a date heads, if many have none and no date is written twice running.
///
/// A date is the file's own word for the unbroken shift that it heads, and for later ones if the next date is the next day's. A gap, a
/// line of words or a total takes the driver's. Past a sign of another day, the rows stay as they are.
pub fn dates_down(table: &mut Table, recipe: &Recipe, said: &Said, consent: &Consent) {
    let dates = recipe.fields.get("started_on").filter(|it| it.value.is_none());
    let Some(at) = dates.and_then(|it| table.find(it.column.as_ref()?)) else { return };
    if consent.is_refused(Inference::DateAbove) && !raises_question(table, recipe, said, at) {
        return;
    }
    let undated = undated(table, recipe, at);
    let mut cells = BTreeMap::from_iter(undated.iter().map(|it| (it.row, it.date.as_str())));
    // The question about nights does for the rows that it is about.
    let mut asked = HashSet::new();
    if undated.iter().any(|it| it.is_night) {
        let mut dated = table.clone();
        dated.rewrite(at, |row, _| cells.get(&row.place.row).map(|&it| it.into()));
        asked.extend(nights::past_midnight(&dated, recipe).into_keys());
    }
    for it in undated.iter().filter(|it| it.may_be_another_day || it.is_night && !asked.contains(&it.row)) {
        if !consent.allows(Inference::DateAbove, it.row) {
            cells.remove(&it.row);
        }
    }
    table.rewrite(at, |row, _| cells.get(&row.place.row).map(|&it| it.into()));
}

/// Whether a no is about some rows only, which the driver may have dated since. Otherwise it is about them all.
fn raises_question(table: &Table, recipe: &Recipe, said: &Said, at: usize) -> bool {
    let has_any = |table: &Table| undated(table, recipe, at).iter().any(|it| it.may_be_another_day || it.is_night);
    let dated =
        HashSet::<_>::from_iter(said.corrections.iter().filter(|it| table.find(&it.1) == Some(at)).map(|it| it.0));
    let mut uncorrected = table.clone();
    uncorrected.rewrite(at, |row, _| dated.contains(&row.place.row).then(String::new));
    has_any(table) || has_any(&uncorrected)
}

/// Whether a trip's cell speaks of the next day, or of another in the month of a date. A store may be called Tuesday or 7/11.
fn names_another_day(cell: &str, date: &str) -> bool {
    let has = |number: u8| date.split(|it: char| !it.is_ascii_digit()).any(|it| it.parse() == Ok(number));
    let is_other = |word: &str| {
        let (one, other) = word.split_once('/')?;
        Some(has(one.parse().ok()?) != has(other.parse().ok()?))
    };
    looks(cell, "next_day") || cell.split([' ', '(', ')', ',']).any(|it| is_other(it) == Some(true))
}

fn undated(table: &Table, recipe: &Recipe, at: usize) -> Vec<Undated> {
    let is_bare = |row: &Row| matches!(row.cells.get(at), "" | "\"" | "''" | "〃");
    if !table.rows.iter().any(is_bare) {
        return Vec::new();
    }
    let mut lines = Vec::from_iter(table.rows.iter().chain(&table.blanks));
    lines.sort_by_key(|row| row.place.row);
    let dates = Vec::from_iter(lines.iter().filter(|row| !is_bare(row)).map(|row| row.cells.get(at)));
    if 4 * dates.len() > 3 * lines.len() || dates.windows(2).any(|it| it[0] == it[1]) {
        return Vec::new();
    }
    let first_hour = first_hour(recipe);
    let start = |row: &Row| {
        let cell = Some(recipe.cell(table, row, recipe.timed())).filter(|it| is_dateless(it))?;
        time_of_day(&first_hour.map_or(cell.into(), |first| from_hour(cell, first)))
    };
    let steps = lines.windows(2).filter(|it| is_bare(it[1])).filter_map(|it| Some(start(it[1])? - start(it[0])?));
    let steps = Vec::from_iter(steps);
    let is_backward = steps.len() > 1 && steps.iter().all(|&it| it < 0);

    let is_trip = |row: &Row| table.row(row.place.row).is_some();
    let (mut day, mut above, mut found) = (None, 0, Vec::new());
    let mut dates = dates.into_iter().map(|it| agreeing::date_of(recipe, it)).peekable();
    for row in lines {
        let follows = std::mem::replace(&mut above, row.place.row) + 1 == row.place.row;
        if !is_bare(row) {
            let date = Some(date_in(row.cells.get(at))).filter(|it| looks(it, "digit"));
            let own_and_next = dates.next().flatten().zip(dates.peek().copied().flatten());
            let has_room = own_and_next.is_none_or(|(own, next)| (next - own).num_days().abs() != 1);
            day = date.map(|date| Day { date, last_start: start(row), is_broken: false, is_night: false, has_room });
            continue;
        }
        day.take_if(|_| !is_trip(row) && row.cells.texts().any(|it| looks(it, "names_a_day")));
        let step = day.as_ref().and_then(|it| Some(start(row)? - it.last_start?)).unwrap_or(0);
        day.take_if(|_| step < 0 && step + 2 * NOON_S >= LONGEST_PAUSE_S && !is_backward);
        let Some(day) = &mut day else { continue };
        day.is_broken |= !follows || !is_trip(row) || is_backward || day.has_room && step >= NEW_SHIFT_S;
        day.is_broken |= row.cells.texts().any(|it| names_another_day(it, day.date));
        day.is_night |= step < 0;
        day.last_start = start(row).or(day.last_start);
        if is_trip(row) && start(row).is_some() {
            let Day { date, is_broken, is_night, .. } = *day;
            found.push(Undated { row: row.place.row, date: date.into(), may_be_another_day: is_broken, is_night });
        }
    }
    found
}

/// Gives a row with no app, or no city, the one above, on the driver's word. They are asked if several days have such rows, and
/// each begins with a name and has none twice running.
pub fn names_down(table: &mut Table, recipe: &Recipe, consent: &Consent) {
    for (field, inference) in [("platform", Inference::AppAbove), ("city", Inference::CityAbove)] {
        let names = recipe.fields.get(field).filter(|it| it.value.is_none());
        let Some(at) = names.and_then(|it| table.find(it.column.as_ref()?)) else { continue };
        let is_bare = |row: &Row| row.cells.get(at).is_empty();
        if !table.rows.iter().any(is_bare) {
            continue;
        }
        let (mut carried, mut days_with_gaps, mut is_habit) = (BTreeMap::new(), 0, true);
        for day in table.rows.chunk_by(|one, next| recipe.day(table, one) == recipe.day(table, next)) {
            let runs = Vec::from_iter(day.chunk_by(|_, below| is_bare(below)));
            is_habit &= !is_bare(&day[0]) && runs.windows(2).all(|it| it[0][0].cells.get(at) != it[1][0].cells.get(at));
            days_with_gaps += usize::from(runs.len() < day.len());
            for run in runs {
                carried.extend(run[1..].iter().map(|row| (row.place.row, run[0].cells.get(at).to_owned())));
            }
        }
        if is_habit && days_with_gaps > 1 {
            carried.retain(|&row, _| consent.allows(inference, row));
            table.rewrite(at, |row, _| carried.remove(&row.place.row));
        }
    }
}
