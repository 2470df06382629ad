//! What a table's headings and cells say of themselves. A unit that they do not give is never assumed, but for dollars
//! rather than cents.

use std::collections::HashMap;
use std::sync::LazyLock;

use regex_lite::Regex;
use serde::Deserialize;

use super::amount::{own_parts, unit_called, units_of};
use super::clock::Order;
use super::recipe::{Check, NOT_DOLLARS, Recipe, Source};
use super::row::amount_in;
use super::{Table, embedded, pattern};
use crate::columns::is_currency;

#[derive(Deserialize)]
struct Headings {
    /// Each field in turn takes a column that is still free, by the first of its patterns that fits any. `{unit}` stands for
    /// the names of its units.
    fields: Vec<(String, Vec<String>)>,
    /// A field that would count as none is asked for instead, if a free column mentions it.
    mentions: HashMap<String, String>,
    /// Fits the heading of the seconds beyond a duration's minutes, and also that of the whole duration.
    bare_seconds: String,
    /// Fits the heading of a share or a rate.
    no_money: String,
    /// The codes, names and signs of other currencies.
    other_money: String,
}

static HEADINGS: LazyLock<Headings> = LazyLock::new(|| embedded(include_str!("../../recipes/headings.json")));
static OTHER_MONEY: LazyLock<Regex> = LazyLock::new(|| pattern(&format!("(^| )({})( |$)", HEADINGS.other_money)));
static NO_MONEY: LazyLock<Regex> = LazyLock::new(|| pattern(&HEADINGS.no_money));
static BARE_SECONDS: LazyLock<Regex> = LazyLock::new(|| pattern(&HEADINGS.bare_seconds));
static HUMP: LazyLock<Regex> = LazyLock::new(|| pattern("([a-z])([A-Z])"));
static WORD: LazyLock<Regex> = LazyLock::new(|| pattern("[a-z0-9à-ž]+|[%$£¥฿₠-₿]"));
static LOCAL_TIME: LazyLock<Regex> = LazyLock::new(|| pattern(r":\d\d(\.\d+)? ?[+-](0[1-9]|1\d):?\d\d$"));
static YEAR_LAST: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(\d\d?)[/.-](\d\d?)[/.-]"));
static SHORT_YEAR_FIRST: LazyLock<Regex> = LazyLock::new(|| pattern(r"^[1-9]\d[/.-]\d\d?[/.-]\d\d?(\D|$)"));

/// A heading as lower-case words: "TripDistance (km)" is "trip distance km".
pub fn words(heading: &str) -> String {
    let parted = HUMP.replace_all(heading, "$1 $2").to_lowercase();
    WORD.find_iter(&parted).map(|it| it.as_str()).collect::<Vec<_>>().join(" ")
}

pub fn names_other_money(text: &str) -> bool {
    OTHER_MONEY.is_match(&words(text))
}

/// Whether a heading says that its times are not on the driver's clock.
pub fn names_utc(heading: &str) -> bool {
    words(heading).split(' ').any(|word| word == "utc" || word == "gmt")
}

/// Adds to a recipe each column whose heading leaves no doubt. A field that is in doubt is left for the driver to give.
pub fn guess(table: &Table, mut recipe: Recipe) -> Recipe {
    let mut free: Vec<_> = table.header.iter().collect();
    for (field, patterns) in &HEADINGS.fields {
        // A table's own duration often leaves out the drive to the pickup, and its two times do not.
        if matches!(field.as_str(), "duration_s" | "added_s") && recipe.column("ended_at").is_some() {
            continue;
        }
        if field == "added_s" {
            free.retain(|column| !is_whole_duration(table, column));
        }
        let columns = patterns.iter().map(|it| fitting(field, it, &free)).find(|it| !it.is_empty()).unwrap_or_default();
        let is_mentioned = HEADINGS.mentions.get(field).is_some_and(|it| !fitting(field, it, &free).is_empty());
        if let [column] = columns[..]
            && !(field == "added_s" && is_in_doubt(table, column))
        {
            let value = recipe.fields.remove(field).and_then(|it| it.value);
            recipe.fields.insert(field.clone(), Source { value, guessed: true, ..Source::of(table, field, column) });
            free.retain(|&it| it != column);
        } else if !columns.is_empty() || is_mentioned {
            recipe.fields.insert(field.clone(), Source::default());
        }
    }
    if recipe.column("base_pay_cents").is_some_and(|column| words(column).ends_with(" usd")) {
        recipe.fields.entry("currency".into()).or_insert(Source { value: Some("usd".into()), ..Source::default() });
    }
    recipe.checks = currency_checks(table);
    recipe
}

/// These stay, whatever the driver then says of the currency.
pub(super) fn currency_checks(table: &Table) -> Vec<Check> {
    let check = |column: &String| Check {
        column: column.clone(),
        allowed: vec!["usd".into(), String::new()],
        otherwise: NOT_DOLLARS.into(),
    };
    table.header.iter().filter(|it| is_currency(it)).map(check).collect()
}

/// Whether a column of bare seconds has too many to be those beyond the minutes. A number that cannot be read does not
/// count against it: its row is then listed, and not saved short.
fn is_whole_duration(table: &Table, column: &str) -> bool {
    has_mostly_minutes(table, column, |cell| !cell.contains(|it: char| it.is_ascii_digit()))
}

/// Whether it would have too many, were such numbers counted against it.
fn is_in_doubt(table: &Table, column: &str) -> bool {
    has_mostly_minutes(table, column, |_| true)
}

fn has_mostly_minutes(table: &Table, column: &str, if_unread: fn(&str) -> bool) -> bool {
    let cells = if BARE_SECONDS.is_match(&words(column)) { table.filled(column) } else { Vec::new() };
    let is_unfit =
        |cell: &str| amount_in(table, cell, "added_s", Some("seconds")).map_or(if_unread(cell), |it| it >= 60);
    2 * cells.iter().filter(|cell| is_unfit(cell)).count() > cells.len()
}

/// The headings that fit one of a field's patterns. One in another currency gives way to any that is not.
fn fitting<'a>(field: &str, text: &str, headings: &[&'a String]) -> Vec<&'a String> {
    let mut units = Vec::from_iter(units_of(field).iter().flat_map(|unit| &unit.words).map(String::as_str));
    if field.ends_with("_cents") {
        units.extend([r"us|\$", &HEADINGS.other_money]);
    }
    let fits = pattern(&text.replace("{unit}", &units.join("|")));
    let fitting = headings.iter().copied().filter(|it| fits.is_match(&words(it)));
    let (foreign, others): (Vec<_>, Vec<_>) = fitting.partition(|it| names_other_money(it));
    if others.is_empty() { foreign } else { others }
}

impl Source {
    /// A column as the source of a field, with whatever it says of its unit.
    pub fn of(table: &Table, field: &str, column: &str) -> Self {
        let cells = table.filled(column);
        let first = cells.first().copied().unwrap_or_default();
        let unit = match field {
            "started_at" | "started_on" => date_order(&cells),
            _ if units_of(field).is_empty() => None,
            _ => Some(unit(field, column, first)),
        };
        let zone = (field == "started_at" && !LOCAL_TIME.is_match(first)).then(String::new);
        Self { column: Some(column.into()), unit: unit.map(String::from), zone, ..Self::default() }
    }
}

fn unit(field: &str, heading: &str, cell: &str) -> &'static str {
    let in_heading = words(heading).rsplit(' ').find_map(|word| unit_called(field, word));
    let named = in_heading.or_else(|| unit_called(field, &own_parts(cell, field, None)?[0].1));
    let is_money = field.ends_with("_cents") && !NO_MONEY.is_match(&words(heading));
    named.map_or(if is_money { "dollars" } else { "" }, |unit| &unit.name)
}

/// Empty unless the dates allow just one order. A default could be overturned by a longer file, which would then count twice.
pub fn date_order(cells: &[&str]) -> Option<&'static str> {
    let pairs: Vec<_> = cells.iter().filter_map(|cell| YEAR_LAST.captures(cell)).collect();
    let beyond = |at: usize| pairs.iter().any(|pair| pair[at].parse().is_ok_and(|it: u8| it > 12));
    let may_be_years = cells.iter().filter(|cell| SHORT_YEAR_FIRST.is_match(cell)).count() == pairs.len();
    (!pairs.is_empty()).then(|| match (beyond(1), beyond(2)) {
        (true, false) if !may_be_years => Order::Day.name(),
        (false, true) => Order::Month.name(),
        _ => "",
    })
}
