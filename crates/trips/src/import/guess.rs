//! What a table's headings and cells say of themselves. A unit that they do not give is never assumed, but for dollars
//! rather than cents.

use std::sync::LazyLock;

use regex_lite::Regex;
use serde::Deserialize;

use super::amount::{own_parts, unit_called, units_of};
use super::recipe::{DAY_FIRST, Recipe, Source};
use super::{Table, embedded, pattern};

#[derive(Deserialize)]
struct Headings {
    /// Each field in turn takes a column that is still free, by the first of its patterns that fits one.
    fields: Vec<(String, Vec<String>)>,
    other_money: String,
}

static HEADINGS: LazyLock<Headings> = LazyLock::new(|| embedded(include_str!("../../recipes/headings.json")));
static OTHER_MONEY: LazyLock<Regex> = LazyLock::new(|| pattern(&HEADINGS.other_money));
static HUMP: LazyLock<Regex> = LazyLock::new(|| pattern("([a-z])([A-Z])"));
static WORD: LazyLock<Regex> = LazyLock::new(|| pattern("[a-z0-9à-ÿ]+|[$€£¥₹₱]"));
static LOCAL_TIME: LazyLock<Regex> = LazyLock::new(|| pattern(r":\d\d(\.\d+)? ?[+-](0[1-9]|1\d):?\d\d$"));
static YEAR_LAST: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(\d\d?)[/-](\d\d?)[/-]"));

/// A heading as lower-case words: "TripDistance (km)" is "trip distance km".
fn words(heading: &str) -> String {
    let parted = HUMP.replace_all(heading, "$1 $2").to_lowercase();
    WORD.find_iter(&parted).map(|it| it.as_str()).collect::<Vec<_>>().join(" ")
}

pub fn names_other_money(text: &str) -> bool {
    OTHER_MONEY.is_match(&words(text))
}

/// Adds to a recipe each column whose heading leaves no doubt.
pub fn guess(table: &Table, mut recipe: Recipe) -> Recipe {
    let mut free: Vec<_> = table.header.iter().collect();
    for (field, patterns) in &HEADINGS.fields {
        // A table's own duration often leaves out the drive to the pickup, and its two times do not.
        if matches!(field.as_str(), "duration_s" | "added_s") && recipe.fields.contains_key("ended_at") {
            continue;
        }
        let mut patterns = patterns.iter().map(|it| pattern(it));
        if let Some(column) = patterns.find_map(|fits| free.iter().copied().find(|it| fits.is_match(&words(it)))) {
            let value = recipe.fields.remove(field).and_then(|it| it.value);
            recipe.fields.insert(field.clone(), Source { value, ..Source::of(table, field, column) });
            free.retain(|&it| it != column);
        }
    }
    if recipe.column("base_pay_cents").is_some_and(|column| words(column).ends_with(" usd")) {
        recipe.fields.entry("currency".into()).or_insert(Source { value: Some("usd".into()), ..Source::default() });
    }
    recipe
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
    named.map_or(if field.ends_with("_cents") { "dollars" } else { "" }, |unit| &unit.name)
}

/// Empty unless the dates allow just one order. A default could be overturned by a longer file, which would then count twice.
fn date_order(cells: &[&str]) -> Option<&'static str> {
    let pairs: Vec<_> = cells.iter().filter_map(|cell| YEAR_LAST.captures(cell)).collect();
    let beyond = |at: usize| pairs.iter().any(|pair| pair[at].parse().is_ok_and(|it: u8| it > 12));
    (!pairs.is_empty()).then(|| match (beyond(1), beyond(2)) {
        (true, false) => DAY_FIRST,
        (false, true) => "month-first",
        _ => "",
    })
}
