//! A column that says again a part of a row's date or its city does no harm only while the two agree.

use std::collections::HashMap;
use std::sync::LazyLock;

use chrono::{Datelike, NaiveDate, TimeDelta};
use serde::Deserialize;

use super::nights::DAWN_S;
use super::swapped_dates::as_meant;
use super::table::Row;
use super::{Recipe, Table, zones};
use crate::text::clock::{Hint, date_in, own_offset, time_of_day, timestamp};
use crate::text::embedded;
use crate::text::words::{CELLS, most, says, slug, usual_name, words};

#[derive(Deserialize)]
struct States {
    /// By their codes.
    names: HashMap<String, String>,
    /// The codes of those that each usual city's drivers work in.
    cities: HashMap<String, Vec<String>>,
    /// Their codes again, by the first digit of their ZIP codes.
    zips: [String; 10],
}

/// Words in the heading of a column of names.
const PEOPLE: [&str; 7] = ["customer", "client", "cliente", "name", "nombre", "rider", "passenger"];

static STATES: LazyLock<States> = LazyLock::new(|| embedded(include_str!("../../recipes/states.json")));

/// The field that a column contradicts, if any.
pub fn contradicted(table: &Table, recipe: &Recipe, column: &str) -> Option<&'static str> {
    if contradicts_dates(table, recipe, column) {
        return Some("started_on");
    }
    let is_headed_so = says(column, "us_state");
    let has_zips = says(column, "zip");
    let has_people = words(column).split(' ').any(|it| PEOPLE.contains(&it));
    let own = |row: &Row| STATES.cities.get(usual_name("city", zones::city_in(table, recipe, row)?)?);
    let agrees = |row: &Row| {
        let cell = table.cell(row, column);
        // A spreadsheet drops a first zero. A name that the file gives may be a namesake's, so then that is suspected too.
        if has_zips && (cell.len() >= 5 || recipe.column("city").is_some()) {
            let zip: usize = cell.split(['-', '.']).next()?.parse().ok()?;
            let states = STATES.zips.get(zip / 10_000)?;
            return Some(own(row)?.iter().any(|it| states.contains(it)));
        }
        // Elsewhere OK is a word, LA a city and Virginia a customer.
        let is_place = is_headed_so || cell.contains(',') && !has_people;
        let state = if is_street(cell) { state_of_street(cell) } else { state_in(cell).filter(|_| is_place) }?;
        Some(own(row)?.contains(state))
    };
    let verdicts = Vec::from_iter(table.rows.iter().filter_map(agrees));
    // A ride may end far away.
    let mostly_differs = || 2 * verdicts.len() > table.rows.len() && most(&verdicts, |it| !it);
    let is_wholly_away = |row: &Row| {
        let states = Vec::from_iter(row.cells.texts().filter(|it| is_street(it)).filter_map(state_of_street));
        states.len() > 1 && own(row).is_some_and(|own| !states.iter().any(|it| own.contains(it)))
    };
    let some_are_away = || table.rows.iter().any(|row| agrees(row) == Some(false) && is_wholly_away(row));
    let differs = verdicts.contains(&false) && (is_headed_so || mostly_differs() || some_are_away());
    differs.then_some("city")
}

/// Whether an app's record has both its ends in states that a city's drivers do not work in.
pub fn is_in_other_state(table: &Table, recipe: &Recipe, row: &Row, city: &str) -> bool {
    let is_away = |column: &String| {
        let address = table.cell(row, column);
        // With no town before it, Washington is one.
        let state = state_in(address).filter(|&code| address.matches(',').count() > 1 || address.contains(code))?;
        Some(!STATES.cities.get(usual_name("city", city)?)?.contains(state))
    };
    recipe.address_columns.as_ref().is_some_and(|ends| ends.iter().all(|it| is_away(it) == Some(true)))
}

/// Whether it begins with a house's number.
fn is_street(cell: &str) -> bool {
    cell.starts_with(|it: char| it.is_ascii_digit())
        && cell.ends_with(|it: char| it.is_alphanumeric())
        && cell.contains(' ')
}

/// With no town before them, NE and CT are parts of a street's name.
fn state_of_street(cell: &str) -> Option<&'static String> {
    let last_word = || {
        let code = cell.trim_end_matches(|it: char| it.is_ascii_digit() || " -".contains(it)).rsplit(' ').next()?;
        STATES.names.get_key_value(code).map(|(code, _)| code)
    };
    state_in(cell).or_else(last_word).filter(|it| cell.matches(',').count() > 1 || !matches!(it.as_str(), "NE" | "CT"))
}

/// The code of the state that a cell is, or that ends its address.
fn state_in(cell: &str) -> Option<&'static String> {
    let place = cell.trim_end_matches(", USA").trim_end_matches(|it: char| it.is_ascii_digit() || " -".contains(it));
    let last = place.rsplit(',').next()?.trim().trim_start_matches("US-");
    if last.len() == 2 {
        return STATES.names.get_key_value(&last.to_uppercase()).map(|(code, _)| code);
    }
    let name = Some(last).filter(|it| it.starts_with(char::is_alphabetic)).map(slug)?;
    STATES.names.iter().find(|(_, own)| **own == name).map(|(code, _)| code)
}

fn contradicts_dates(table: &Table, recipe: &Recipe, column: &str) -> bool {
    let dated = if recipe.column("started_on").is_some() { "started_on" } else { recipe.timed() };
    let is_order_open = recipe.fields.get(dated).is_some_and(|it| it.lacks_unit(table, dated));
    let differs = |row: &Row| {
        let cell = Some(table.cell(row, column)).filter(|it| !it.is_empty())?;
        let part = Part::of(recipe, column, cell)?;
        Some(!days_of(table, recipe, row)?.any(|day| part.fits(day)))
    };
    says(column, "calendar")
        && !is_order_open
        && (table.rows.iter().any(|row| differs(row) == Some(true))
            || miscounts(table, recipe, column)
            || changes_within_a_day(table, recipe, column))
}

/// Whether the figures under Day or Week change between two rows of one date.
fn changes_within_a_day(table: &Table, recipe: &Recipe, column: &str) -> bool {
    let changes = |pair: &[Row]| {
        let cells = [&pair[0], &pair[1]].map(|row| table.cell(row, column));
        let days = |row| days_of(table, recipe, row).map(Vec::from_iter).filter(|it| it.len() == 1);
        cells[0] != cells[1]
            && cells.iter().all(|it| it.starts_with(|it: char| it.is_ascii_digit()))
            && days(&pair[0]).is_some_and(|it| Some(it) == days(&pair[1]))
    };
    matches!(words(column).split(' ').next(), Some("day" | "día" | "week" | "semana"))
        && table.rows.windows(2).any(changes)
}

/// Whether the numbers under Day or Week fit none of the ways in which those are numbered.
fn miscounts(table: &Table, recipe: &Recipe, column: &str) -> bool {
    let numbered = |row: &Row| {
        let number: i32 = table.cell(row, column).trim_end_matches(".0").parse().ok()?;
        Some((number, Vec::from_iter(days_of(table, recipe, row)?)))
    };
    let rows = Vec::from_iter(table.rows.iter().filter_map(numbered));
    let all = |fits: &dyn Fn(i32, NaiveDate) -> bool| {
        rows.iter().all(|(number, days)| days.iter().any(|&day| fits(*number, day)))
    };
    // A count may go on from an earlier file. Numbers that are the months show a date that was read the wrong way round.
    let goes_on = || rows.windows(2).any(|it| it[0].0 != it[1].0) && !all(&|number, day| day.month() as i32 == number);
    let counts_worked =
        || (rows.iter().any(|it| it.0 <= 1) || goes_on()) && rows.windows(2).all(|it| (it[1].0 - it[0].0).abs() <= 1);
    match words(column).split(' ').next() {
        Some("day" | "día" | "weekday" | "dow") => {
            let counts_from = |first: i32| all(&|number, day| (day.num_days_from_ce() - number).rem_euclid(7) == first);
            !all(&|number, day| day.day() as i32 == number) && !(0..7).any(counts_from) && !counts_worked()
        }
        Some("week" | "semana") => {
            let is_near =
                |number, day: NaiveDate| matches!((day.iso_week().week() as i32).abs_diff(number), 0 | 1 | 51..);
            !all(&is_near) && !rows.iter().all(|it| it.0 <= 6) && !counts_worked()
        }
        _ => false,
    }
}

/// A row's date. After midnight a driver may still count the evening's, and a time with an offset may be dated elsewhere.
fn days_of(table: &Table, recipe: &Recipe, row: &Row) -> Option<impl Iterator<Item = NaiveDate>> {
    let (date, start) = (date_of(recipe, recipe.day(table, row))?, recipe.cell(table, row, recipe.timed()));
    let is_early = time_of_day(start).is_some_and(|it| it < DAWN_S) || own_offset(start) == Some(0);
    Some(std::iter::once(date).chain(date.pred_opt().filter(|_| is_early)))
}

pub fn date_of(recipe: &Recipe, text: &str) -> Option<NaiveDate> {
    let noon = format!("{} 12:00", date_in(&as_meant(recipe, text)));
    Some(timestamp(&noon, recipe.date_order(), Hint::Zone("UTC")).ok()?.local().date())
}

/// Whether a date begins with a weekday that is not its own.
pub fn has_wrong_weekday(recipe: &Recipe, text: &str) -> bool {
    let first = text.split(|it: char| !it.is_alphabetic()).next().unwrap_or_default().to_lowercase();
    let weekday = named(&CELLS.weekdays, &first).filter(|_| named(&CELLS.months, &first).is_none());
    weekday.and_then(|it| Some(date_of(recipe, text)?.weekday().number_from_monday() != it)) == Some(true)
}

/// The place, from 1, of the names that a word begins.
fn named(all: &[Vec<String>], word: &str) -> Option<u32> {
    let at = all.iter().position(|names| word.len() > 2 && names.iter().any(|it| it.starts_with(word)))?;
    Some(at as u32 + 1)
}

/// What a cell says of its row's date.
#[derive(Default)]
struct Part {
    /// Within its century.
    year: Option<u32>,
    quarter: Option<u32>,
    month: Option<u32>,
    weekday: Option<u32>,
    /// A day at either end of its week.
    week: Option<NaiveDate>,
}

impl Part {
    fn of(recipe: &Recipe, heading: &str, cell: &str) -> Option<Self> {
        let text = words(cell.trim_end_matches(".0"));
        let numbers = Vec::from_iter(text.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse::<u32>));
        let first = text.split(' ').next()?;
        let year = numbers.iter().find(|&&it| it > 999).map(|it| it % 100);
        let small = numbers.iter().copied().find(|&it| it < 100);
        let is = |what: &str| words(heading).split(' ').any(|it| what.split('|').any(|word| word == it));
        Some(if let Some(weekday) = named(&CELLS.weekdays, first).filter(|_| !is("month|mo|mes")) {
            Self { weekday: Some(weekday), ..Self::default() }
        } else if is("month|mo|mes") && !is("day|día") {
            Self { year, month: named(&CELLS.months, first).or(small), ..Self::default() }
        } else if is("quarter") {
            Self { year, quarter: small, ..Self::default() }
        } else if is("week|semana") {
            Self { week: Some(date_of(recipe, cell)?), ..Self::default() }
        } else {
            Self { year: year.or(small).filter(|_| is("year|yr|año") && !is("day|día")), ..Self::default() }
        })
    }

    fn fits(&self, day: NaiveDate) -> bool {
        let own = [day.year().unsigned_abs() % 100, day.quarter(), day.month(), day.weekday().number_from_monday()];
        let said = [self.year, self.quarter, self.month, self.weekday];
        said.into_iter().zip(own).all(|(said, own)| said.is_none_or(|it| it == own))
            && self.week.is_none_or(|it| (it - day).abs() <= TimeDelta::days(7))
    }
}
