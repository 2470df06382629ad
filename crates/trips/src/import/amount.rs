//! Decimal text as a whole number of seconds, metres or cents. No float is involved, so every machine agrees.

use std::sync::LazyLock;

use foldhash::HashMap;
use regex::Regex;
use serde::Deserialize;

use super::Table;
use crate::text::words::{in_lower, is_plain_figure, looks, says};
use crate::text::{embedded, pattern};

const MOST_PLACES: usize = 18;

#[derive(Deserialize)]
pub struct Unit {
    pub name: String,
    /// What headings, cells and drivers call it.
    pub words: Vec<String>,
    /// As a fraction of the field's own unit.
    is: (u128, u128),
}

/// By the last word of a field's name.
static UNITS: LazyLock<HashMap<String, Vec<Unit>>> =
    LazyLock::new(|| embedded(include_str!("../../recipes/units.json")));
static DECIMAL: LazyLock<Regex> = LazyLock::new(|| pattern(r"^([1-9]\d{0,2}(,\d{3}){1,3}|\d{1,12}|)(\.\d+)?$"));
static WITH_UNITS: LazyLock<Regex> = LazyLock::new(|| pattern(r"^([$\d.,]+ ?[a-z]+ ?)+\.?$"));
static WITH_UNIT: LazyLock<Regex> = LazyLock::new(|| pattern(r"([$\d.,]+) ?([a-z]+)"));
static STOPWATCH: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\d{1,3}(:[0-5]\d){1,2}$"));
/// A spreadsheet saves a length of 0:25:00 as 12:25:00 AM.
static AFTER_MIDNIGHT: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(?:12|0?(\d))(:\d\d:\d\d) AM$"));
/// Lengths as programs write them: pandas's 0 days 00:25:00, a stopwatch's 0:25:00.4, and PT25M.
static PROGRAMS: LazyLock<[(Regex, &str); 3]> = LazyLock::new(|| {
    [
        (pattern(r"^0 days?,? \+?(\d\d?:)"), "$1"),
        (pattern(r"^(\d+:\d\d:\d\d)\.\d+$"), "$1"),
        (pattern(r"^P(?:0D)?T((?:[\d.]+[HMS])+)$"), "$1"),
    ]
});
static DECIMAL_COMMA: LazyLock<Regex> = LazyLock::new(|| pattern(r"^[^.]*(\.\d{3})*,\d+\D*$"));
/// A number whose one mark could part the thousands or the fraction.
static EITHER_MARK: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?:^|[^\d.,])[1-9]\d{0,2}([.,])\d{3}(?:$|[^\d.,])"));
static DOLLAR_SIGN: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?i)^((US ?)?\$|USD) *[\d.,]+$|^[\d.,]+ ?\$$"));
/// With a minus, or in an accountant's brackets.
static NEGATIVE: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(\$?) *(?:[-−]([^()]+)|\(([^()]+)\))$"));

pub fn units_of(field: &str) -> &'static [Unit] {
    field.rsplit('_').next().and_then(|kind| UNITS.get(kind)).map_or(&[], Vec::as_slice)
}

pub fn unit_called(field: &str, word: &str) -> Option<&'static Unit> {
    units_of(field).iter().find(|unit| unit.words.iter().any(|it| it == word))
}

/// The amount in `field`'s own unit, with a half rounded up. Units in the text, as in 12 min 30 s, outrank `unit`.
pub fn amount(text: &str, field: &str, unit: Option<&str>) -> Result<u128, String> {
    match own_parts(text, field, unit) {
        Some(parts) if parts.iter().any(|(number, word)| number.contains('$') && !is_plain_money(word, field)) => {
            Err(format!("\"{text}\" has a word that may change its amount"))
        }
        Some(parts) => parts.iter().map(|(number, unit)| convert(number, field, Some(unit))).sum(),
        None => convert(text, field, unit),
    }
}

/// Whether dollars with this word after them are just that. "$5 cash" is, and "$5 removed" or "$8 each" is not.
fn is_plain_money(word: &str, field: &str) -> bool {
    let names_its_field = |own: &str| says(word, own) && [own, "cents", "total_cents"].contains(&field);
    looks(word, "how_paid") || ["tip_cents", "bonus_cents"].into_iter().any(names_its_field)
}

/// A value that the driver has set is in its field's unit, unless it names another. 2.00 was hardly meant as cents.
pub fn stand_in(text: &str, field: &str) -> Result<u128, String> {
    let unit = text.starts_with('$').then_some("dollars");
    if field.ends_with("_cents") && text.contains('.') && unit.is_none() && own_parts(text, field, None).is_none() {
        return Err(format!("\"{text}\" is not a whole number"));
    }
    amount(text, field, unit)
}

/// A cell's amount, by the decimal mark of its table.
pub fn amount_in(table: &Table, text: &str, field: &str, unit: Option<&str>) -> Result<u128, String> {
    if EITHER_MARK.is_match(text) && EITHER_MARK.captures(text).is_some_and(|it| table.doubts(&it[1])) {
        return Err(format!("\"{text}\" could be thousands, or a fraction"));
    }
    if unit == Some("miles") && own_parts(text, field, unit).is_some_and(|parts| parts[0].1 == "m") {
        return Err(format!("\"{text}\" could be miles, or metres"));
    }
    if table.decimal_comma && DECIMAL_COMMA.is_match(text) {
        return amount(&text.replace('.', "").replacen(',', ".", 1), field, unit);
    }
    amount(text, field, unit)
}

/// The same for a cell that may be negative.
pub fn signed_in(table: &Table, text: &str, field: &str, unit: Option<&str>) -> Result<i128, String> {
    if NEGATIVE.is_match(text) {
        return Ok(-(amount_in(table, &NEGATIVE.replace(text, "$1$2$3"), field, unit)? as i128));
    }
    Ok(amount_in(table, text, field, unit)? as i128)
}

/// A cell such as 1:05 in a column of minutes, unless another has a first number too large for a trip's hours.
pub fn either_length<'a>(cells: &[&'a str]) -> Option<&'a str> {
    let mut pairs = cells.iter().copied().filter(|it| STOPWATCH.is_match(it) && it.split(':').count() == 2);
    let is_minutes = |cell: &str| cell.trim_start_matches('0').find(':') > Some(1);
    if pairs.clone().any(is_minutes) { None } else { pairs.find(|it| looks(it, "something")) }
}

/// The numbers of a text that names its own units, each with its unit. 16:55 needs `unit` to say what the 16 is.
pub fn own_parts(text: &str, field: &str, unit: Option<&str>) -> Option<Vec<(String, String)>> {
    if is_plain_figure(text) {
        return None;
    }
    let rewrite = |text: String, (from, to): &(Regex, &str)| from.replace(&text, *to).into_owned();
    let is_programs = field.ends_with("_s") && text.contains([':', 'P']);
    let text = &if is_programs { PROGRAMS.iter().fold(text.into(), rewrite) } else { text.to_owned() };
    if field.ends_with("_s")
        && let text = AFTER_MIDNIGHT.replace(text, "0$1$2")
        && STOPWATCH.is_match(&text)
    {
        let units: &[&str] = match (text.split(':').count(), unit) {
            (3, _) | (_, Some("hours" | "h:mm" | "hh:mm")) => &["hours", "minutes", "seconds"],
            (_, Some("minutes" | "m:ss" | "mm:ss")) => &["minutes", "seconds"],
            _ => return None,
        };
        return Some(text.split(':').zip(units).map(|(number, &unit)| (number.into(), unit.into())).collect());
    }
    let lower = text.to_lowercase().replace(", ", " ");
    WITH_UNITS
        .is_match(&lower)
        .then(|| WITH_UNIT.captures_iter(&lower).map(|it| (it[1].into(), it[2].into())).collect())
}

fn convert(text: &str, field: &str, unit: Option<&str>) -> Result<u128, String> {
    // A dollar sign outranks a heading, and is no unit of time or distance.
    let (bare, unit) = match DOLLAR_SIGN.is_match(text) {
        true => (text.trim_matches(|it: char| !it.is_ascii_digit() && it != '.' && it != ','), Some("dollars")),
        false => (text, unit),
    };
    if bare.is_empty() || !DECIMAL.is_match(bare) {
        return Err(format!("\"{text}\" is not a number of zero or more"));
    }
    let (whole, fraction) = bare.split_once('.').unwrap_or((bare, ""));
    let fraction = &fraction[..fraction.len().min(MOST_PLACES)];
    let figures = whole.bytes().filter(u8::is_ascii_digit).chain(fraction.bytes());
    let digits = figures.fold(0, |number, digit| 10 * number + u128::from(digit - b'0'));
    let places = fraction.len() as u32;
    let (times, over) = match unit {
        Some(unit) => {
            in_lower(unit, |it| unit_called(field, it)).ok_or_else(|| format!("\"{unit}\" is not a unit for it"))?.is
        }
        None if digits.is_multiple_of(10u128.pow(places)) => (1, 1),
        None => return Err(format!("\"{text}\" is not a whole number")),
    };
    let over = over * 10u128.pow(places);
    Ok((digits * times + over / 2) / over)
}
