//! What a table's headings and cells say of themselves. A unit that they do not give is never assumed, but for dollars
//! rather than cents.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use regex::Regex;

use super::amount::{own_parts, unit_called, units_of};
use super::recipe::{Check, NOT_DOLLARS, Recipe};
use super::{Source, Table, totals};
use crate::own::columns::is_currency;
use crate::text::clock::{Order, SHORT_NAMED, date_in, is_dateless, own_offset, respelt, time_of_day};
use crate::text::pattern;
use crate::text::words::{
    HEADINGS, is_a_currency, is_completed, is_rate, looks, most, names_other_money, says, usual_name, words,
};

/// Those of the United States, in minutes. Any other is hardly that of the driver's clock.
const LOCAL_OFFSETS: RangeInclusive<i64> = -600..=-240;

static YEAR_LAST: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(\d\d?)[/.-](\d\d?)[/.-]"));
static SHORT_YEAR_FIRST: LazyLock<Regex> = LazyLock::new(|| pattern(r"^[1-9]\d[/.-]\d\d?[/.-]\d\d?(\D|$)"));

/// Each field's patterns, with the names of its units in them.
static FIELDS: LazyLock<Vec<(String, Vec<Regex>)>> = LazyLock::new(|| {
    let compiled = |(field, patterns): &(String, Vec<String>)| {
        let mut units = Vec::from_iter(units_of(field).iter().flat_map(|unit| &unit.words).map(String::as_str));
        if field.ends_with("_cents") {
            units.extend([r"us|\$", &HEADINGS.other_money]);
        }
        (field.clone(), patterns.iter().map(|it| pattern(&it.replace("{unit}", &units.join("|")))).collect())
    };
    HEADINGS.fields.iter().map(compiled).collect()
});

/// Adds to a recipe each column whose heading leaves no doubt. A field that is in doubt is left for the driver to give.
pub fn guess(table: &Table, mut recipe: Recipe) -> Recipe {
    let mut free: Vec<_> = table.header.iter().collect();
    for (field, patterns) in FIELDS.iter() {
        let by_pattern = Vec::from_iter(patterns.iter().map(|it| fitting(table, field, it, &free)));
        if field == "started_at" {
            recipe.other_starts = by_pattern.concat();
        }
        let mut columns = by_pattern.into_iter().find(|it| !it.is_empty()).unwrap_or_default();
        // A date alone is no start.
        if field == "started_at" {
            let is_date = |cell: &&str| looks(&respelt(date_in(cell)), "date") && time_of_day(cell) <= Some(0);
            columns.retain(|it| !table.filled(it).iter().all(is_date));
        }
        if let [column] = &columns[..] {
            let source = Source::of(table, field, column);
            let value = recipe.fields.remove(field).and_then(|it| it.value).or(source.value.clone());
            recipe.fields.insert(field.clone(), Source { value, ..source });
            free.retain(|&it| it != column);
            continue;
        }
        if columns.is_empty() && matches!(field.as_str(), "tip_cents" | "bonus_cents") {
            columns = free
                .iter()
                .filter(|it| says(it, field) && !table.filled(it).is_empty())
                .map(|&it| it.clone())
                .collect();
        }
        // No value for one of these answers for its columns, so each is asked about by itself.
        if !columns.is_empty() && !matches!(field.as_str(), "status" | "total_cents" | "city" | "platform" | "service")
        {
            recipe.fields.insert(field.clone(), Source { candidates: columns, ..Source::default() });
        }
    }
    if recipe.column("base_pay_cents").is_some_and(|column| words(column).ends_with(" usd")) {
        recipe.fields.entry("currency".into()).or_insert(Source { value: Some("usd".into()), ..Source::default() });
    }
    if let Some(start) = recipe.fields.get_mut("started_at") {
        let has_zones = |it: &&String| {
            says(it, "zone") && most(&table.filled(it), |cell| cell.contains('/') && !cell.starts_with("Etc/"))
        };
        start.zone_column = free.iter().copied().find(has_zones).cloned();
    }
    recipe.checks = currency_checks(table, true);
    with_parts_of_total(table, &recipe, &free).unwrap_or(recipe)
}

/// The recipe with every other column of tips or incentives, if the table's own totals bear that out.
fn with_parts_of_total(table: &Table, recipe: &Recipe, free: &[&String]) -> Option<Recipe> {
    let (mut fuller, mut parts) = (recipe.clone(), Vec::new());
    for column in free.iter().filter(|it| !is_rate(it)) {
        let field = if says(column, "tip_cents") { "tip_cents" } else { "bonus_cents" };
        if says(column, "tip_cents") || says(column, "incentive") {
            let part = Source::of(table, field, column);
            fuller.add(field, part.clone());
            parts.extend(table.filled(column).iter().any(|it| !looks(it, "zero")).then_some(part));
        }
    }
    (!parts.is_empty() && parts.iter().all(|it| totals::show_apart(table, &fuller, it))).then_some(fuller)
}

/// These stay, whatever the driver then says of the currency.
pub(super) fn currency_checks(table: &Table, is_notes: bool) -> Vec<Check> {
    let check = |column: &String| Check {
        column: column.clone(),
        allowed: ["usd", ""].into_iter().chain(is_notes.then_some("$")).map(String::from).collect(),
        otherwise: NOT_DOLLARS.into(),
    };
    let has_currencies = |column| {
        let cells = table.filled(column);
        // Sterling may be a town, so in notes such a column is asked about as any other is.
        let is_uniform = cells.len() == table.rows.len() && cells.iter().all(|it| *it == cells[0]);
        let is_plain = |cell: &&str| {
            !is_notes || !looks(cell, "everyday_word") || is_uniform && cell.len() == 3 && **cell == cell.to_uppercase()
        };
        cells.iter().all(|it| is_a_currency(it))
            && (cells.iter().any(is_plain) || !cells.is_empty() && says(column, "currency"))
    };
    table.header.iter().filter(|it| is_currency(it) || has_currencies(it)).map(check).collect()
}

/// The columns that fit one of a field's patterns. One in another currency gives way to any that is not.
fn fitting(table: &Table, field: &str, fits: &Regex, headings: &[&String]) -> Vec<String> {
    let fitting = headings.iter().copied().filter(|it| fits.is_match(&words(it)) && could_give(table, field, it));
    let (foreign, others): (Vec<_>, Vec<_>) = fitting.cloned().partition(|it| names_other_money(it));
    if others.is_empty() && field != "total_cents" { foreign } else { others }
}

/// Whether a column's cells are of a field's kind. Under "Dropoff" there may be times, or streets.
fn could_give(table: &Table, field: &str, column: &str) -> bool {
    let cells = table.filled(column);
    match field {
        "ended_at" => cells.iter().any(|it| time_of_day(it).is_some()),
        "started_at" => cells.iter().any(|it| time_of_day(it).is_some() || looks(it, "figures")),
        "started_on" | "total_cents" => cells.iter().any(|it| looks(it, "digit")),
        "status" => {
            // Beside one that was delivered, an order that was only accepted may not have been.
            let done = cells.iter().filter(|it| is_completed(column, it) == Some(true));
            let kinds = BTreeSet::from_iter(done.map(|it| says(it, "accepted")));
            !cells.is_empty() && kinds.len() < 2 && cells.iter().all(|it| is_completed(column, it).is_some())
        }
        "city" | "platform" => !cells.is_empty(),
        "service" => !cells.is_empty() && cells.iter().all(|it| usual_name(field, it).is_some()),
        // Pesos have that sign too, so the driver must say.
        "currency" => !cells.contains(&"$"),
        // Under "Tip?" a 1 is a yes.
        _ => !column.contains('?') || !cells.iter().all(|it| looks(it, "yes") || looks(it, "no")),
    }
}

impl Source {
    /// A column as the source of a field, with whatever it says of its unit.
    pub fn of(table: &Table, field: &str, column: &str) -> Self {
        let cells = table.filled(column);
        let mut source = Self { column: Some(column.into()), ..Self::default() };
        match field {
            "started_on" => {
                source.unit = date_order(&cells).map(String::from);
                source.has_moments = are_moments(&cells);
            }
            "started_at" => {
                source.unit = date_order(&cells).map(String::from);
                source.zone = (!are_local(&cells)).then(String::new);
                source.has_half_days = cells.iter().any(|it| looks(it, "half_day"));
            }
            _ if units_of(field).is_empty() => {}
            _ => source.unit = Some(unit(table, field, column, &cells).into()),
        }
        source
    }
}

/// Whether dates have times that mean something. A program may put one placeholder after them all, or the driver's midnight
/// in UTC, which moves by an hour with the season.
fn are_moments(cells: &[&str]) -> bool {
    let times = BTreeSet::from_iter(cells.iter().filter(|it| it.contains(':')).filter_map(|it| time_of_day(it)));
    let Some((&first, &last)) = times.first().zip(times.last()) else { return false };
    let is_midnight = LOCAL_OFFSETS.contains(&(-first / 60)) && last - first <= 3600;
    times.iter().any(|it| it % 3600 != 0) || !(is_midnight || first == last && first % (12 * 3600) == 0)
}

/// Whether starts need no time zone. A stray one in UTC, or with no offset, is left out by itself.
fn are_local(cells: &[&str]) -> bool {
    let mut offsets = cells.iter().map(|it| own_offset(it).unwrap_or(0)).peekable();
    offsets.peek().is_some_and(|&it| it != 0) && offsets.all(|it| it == 0 || LOCAL_OFFSETS.contains(&it))
}

/// The unit of a column's bare numbers, or nothing if that is open.
fn unit(table: &Table, field: &str, heading: &str, cells: &[&str]) -> &'static str {
    let (lower, plain) = (heading.to_lowercase(), words(heading));
    let patterns = lower.split([' ', '(', ')']).filter(|it| it.contains(':'));
    if let Some(unit) = patterns.chain(plain.rsplit(' ')).find_map(|word| unit_called(field, word)) {
        return &unit.name;
    }
    if field.ends_with("_cents") {
        let are_whole =
            cells.iter().all(|it| it.bytes().all(|it| it.is_ascii_digit())) && cells.iter().any(|it| it.len() > 1);
        let may_be_cents = are_whole && table.header.iter().any(|it| says(it, "cents"));
        return if may_be_cents || says(heading, "no_money") || is_rate(heading) { "" } else { "dollars" };
    }
    let parts = Vec::from_iter(cells.iter().filter(|it| looks(it, "digit")).map(|it| own_parts(it, field, None)));
    let units = parts.iter().flatten().flatten().filter_map(|(_, word)| unit_called(field, word));
    let named = BTreeSet::from_iter(units.map(|unit| unit.name.as_str()));
    // Beside "20 min" a bare 15 is minutes. Beside "1 hr" it is hardly hours.
    let is_plain =
        parts.iter().all(Option::is_some) || named.len() == 1 && (named.contains("minutes") || field.ends_with("_m"));
    named.first().filter(|_| is_plain).unwrap_or(&"")
}

/// Empty unless the dates allow just one order. A default could be overturned by a longer file, which would then count twice.
pub fn date_order(cells: &[&str]) -> Option<&'static str> {
    // A day's rows have one date, and a time of day has none.
    let runs = cells.chunk_by(|one, next| one == next).map(|it| it[0]);
    let mut cells = Vec::from_iter(runs.filter(|it| !is_dateless(it)).map(date_in));
    cells.dedup();
    if may_begin_with_years(&cells) {
        return Some("");
    }
    let cells = Vec::from_iter(cells.into_iter().map(respelt));
    let pairs: Vec<_> = cells.iter().filter_map(|cell| YEAR_LAST.captures(cell)).collect();
    let beyond = |at: usize| pairs.iter().any(|pair| pair[at].parse().is_ok_and(|it: u8| it > 12));
    let may_be_years = cells.iter().filter(|cell| SHORT_YEAR_FIRST.is_match(cell)).count() == pairs.len();
    let numbers =
        |day: usize| Vec::from_iter(pairs.iter().map(|it| [day, 3 - day].map(|at| it[at].parse().unwrap_or(0))));
    (!pairs.is_empty()).then(|| match (beyond(1), beyond(2)) {
        (true, false) if !may_be_years && !has_turned(&numbers(1)) => Order::Day.name(),
        (false, true) if !has_turned(&numbers(2)) => Order::Month.name(),
        _ => "",
    })
}

/// Spreadsheets write 15-Jun-24. That reading is in doubt if it gives one day of several years, or of a year before 2020.
fn may_begin_with_years(cells: &[&str]) -> bool {
    let dates = Vec::from_iter(cells.iter().filter_map(|cell| SHORT_NAMED.captures(cell)));
    let [days, years] = [1, 3].map(|at| BTreeSet::from_iter(dates.iter().flat_map(|it| it[at].parse::<u8>())));
    days.len() < years.len() || days.len() == 1 && years.first() < Some(&20) && days.first() > years.first()
}

/// Whether some of these days and months is far from the dates that are certain, and would be among them the other way round.
fn has_turned(dates: &[[u8; 2]]) -> bool {
    let months = BTreeSet::from_iter(dates.iter().filter(|[day, _]| *day > 12).map(|[_, month]| *month));
    let is_near = |month: u8| months.iter().any(|it| matches!(it.abs_diff(month), 0 | 1 | 11));
    dates.iter().any(|[day, month]| months.contains(day) && !is_near(*month))
}

/// A date whose first two numbers could each be the month.
pub fn either_date<'a>(cells: &[&'a str]) -> Option<&'a str> {
    cells.iter().copied().find(|it| date_order(&[it]) == Some(""))
}
