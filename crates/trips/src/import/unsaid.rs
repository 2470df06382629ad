//! What a driver has yet to say before their rows can be read.

use super::consent::Inference;
use super::recipe::OPTIONAL;
use super::{ImportError, Recipe, Source, Table, nights, services, swapped_dates, totals, twelve_hours, zones};
use crate::own::columns::{COLUMNS, STARTED_AT};
use crate::text::clock::is_dateless;
use crate::text::words::{looks, most, says};

/// What a driver may have to answer of the whole table.
const ANSWERS: [&str; 8] = [
    "pay_has_tips",
    "pay_has_bonus",
    "rows_are_trips",
    "clock",
    "dates_swapped",
    "next_day",
    "real_trips",
    "leave_out",
];

fn needed<'a>() -> impl Iterator<Item = &'a str> {
    COLUMNS[STARTED_AT..].iter().copied().chain(["currency"])
}

/// The fields and the questions that are open, each with the words for what it lacks.
pub fn all<'a>(table: &Table, recipe: &'a Recipe) -> Vec<(&'a str, String)> {
    let is_mapped = |field| {
        recipe.has(field) || recipe.is_outranked(table, field) || field == "started_at" && recipe.timed() != field
    };
    let lacks_dates = recipe.column(recipe.timed()).is_some_and(|it| most(&table.filled(it), |it| is_dateless(it)));
    let in_doubt =
        OPTIONAL.into_iter().filter(|&it| recipe.fields.contains_key(it) || it == "started_on" && lacks_dates);
    let unmapped = needed().chain(in_doubt).filter(|&field| !is_mapped(field));
    let mut unsaid = Vec::from_iter(unmapped.map(|it| (it, it.into())));
    let lacks_services = recipe.has("service") && !services::open_apps(table, recipe).is_empty();
    unsaid.extend(lacks_services.then(|| ("service", "the service of each app".into())));
    unsaid.extend(open_answers(table, recipe).into_iter().map(|it| (it, format!("{it} (yes or no)"))));
    unsaid.extend(twelve_hours::is_open(table, recipe).then(|| ("clock", "clock (AM or PM)".into())));
    for (field, source) in recipe.parts_read(table) {
        if source.lacks_unit(table, field) {
            unsaid.push((field, format!("the unit of {field}")));
        }
        if source.zone.as_deref() == Some("") && recipe.has(recipe.timed()) {
            unsaid.push((field, "the time zone".into()));
        }
    }
    if zones::are_foreign(table, recipe) {
        unsaid.push(("started_at", "the time zone (the file's may not be its city's)".into()));
    }
    unsaid
}

/// The questions of yes or no that matter and are not settled, or whose answer is neither.
fn open_answers(table: &Table, recipe: &Recipe) -> Vec<&'static str> {
    let pay_says = |what| recipe.column("base_pay_cents").is_some_and(|it| says(it, what));
    let is_bare = !recipe.guessed || pay_says("base") && !pay_says("inclusive");
    let may_include = |field| {
        !is_bare
            && recipe.column(field).is_some_and(|it| table.filled(it).iter().any(|cell| !looks(cell, "zero")))
            && !totals::show_apart(table, recipe, &recipe.fields[field])
    };
    let asked = [
        ("pay_has_tips", may_include("tip_cents")),
        ("pay_has_bonus", may_include("bonus_cents")),
        ("dates_swapped", swapped_dates::example(table, recipe).is_some()),
        ("next_day", !nights::past_midnight(table, recipe).is_empty()),
        ("rows_are_trips", false),
    ];
    let is_open = |&(name, matters): &(&str, bool)| (matters || recipe.has(name)) && recipe.answer(name).is_none();
    asked.into_iter().filter(is_open).map(|it| it.0).collect()
}

/// Whether nothing is open, and the table has every column that the recipe cannot do without.
pub fn check(table: &Table, recipe: &Recipe) -> Result<(), ImportError> {
    let answers = || ANSWERS.into_iter().chain(Inference::ALL.map(Inference::key));
    let is_known = |name: &str| needed().chain(OPTIONAL).chain(answers()).any(|it| it == name);
    if let Some(unknown) = recipe.fields.keys().find(|name| !is_known(name)) {
        return Err(ImportError::UnknownField(unknown.clone()));
    }
    let mut columns = recipe.parts_read(table).filter(|(_, it)| !it.has_value()).flat_map(|(_, it)| &it.column);
    if let Some(column) = columns.find(|it| table.find(it).is_none()) {
        return Err(ImportError::MissingColumn(column.clone()));
    }
    let unsaid = all(table, recipe);
    if !unsaid.is_empty() {
        return Err(ImportError::Unmapped(unsaid.into_iter().map(|(_, words)| words).collect()));
    }
    recipe.fields.values().flat_map(Source::columns).try_for_each(|column| table.check_single(column))
}
