//! Rows that name their app and not their kind of work. One answer may not be true of all the apps.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::LazyLock;

use super::table::Row;
use super::words::{slug, usual_name};
use super::{Recipe, Source, Table, embedded};

/// What each of the usual apps is mostly for. That only ever saves a question.
static USUAL: LazyLock<HashMap<String, String>> =
    LazyLock::new(|| embedded(include_str!("../../recipes/services.json")));

/// The same for "DoorDash" and "door dash". Uber and Uber Eats are one platform, and two apps.
fn key(app: &str) -> String {
    slug(app).replace('-', "")
}

fn app_in<'a>(table: &Table, recipe: &'a Recipe, row: &'a Row) -> Option<&'a str> {
    let apps = recipe.fields.get("platform")?;
    Some(apps.cell(table, row)).filter(|it| !it.is_empty()).or(apps.value.as_deref())
}

pub fn said_of<'a>(services: &'a Source, app: &str) -> Option<&'a String> {
    services.by_app.iter().find(|(it, _)| key(it) == key(app)).map(|(_, service)| service)
}

/// What the driver has said of a row's app.
pub fn said_in<'a>(table: &Table, recipe: &Recipe, row: &Row, source: &'a Source) -> Option<&'a String> {
    said_of(source, app_in(table, recipe, row)?)
}

/// The apps of those rows, by their keys.
pub fn all_apps<'a>(table: &'a Table, recipe: &'a Recipe) -> BTreeMap<String, &'a str> {
    let services = &recipe.fields.get("service").cloned().unwrap_or_default();
    let is_left_to_cells = services.column.is_some() && !services.has_value();
    if recipe.column("platform").is_none() && services.by_app.is_empty() || is_left_to_cells {
        return BTreeMap::new();
    }
    let bare = table.rows.iter().filter(|row| services.cell(table, row).is_empty());
    let spellings = BTreeSet::from_iter(bare.filter_map(|row| app_in(table, recipe, row)));
    BTreeMap::from_iter(spellings.into_iter().rev().map(|app| (key(app), app)))
}

/// The apps whose kind of work the driver has yet to give. A service for the whole file does for its only app, unless that
/// is named for another, and for the apps that are mostly for that service.
pub fn open_apps<'a>(table: &'a Table, recipe: &'a Recipe) -> Vec<&'a str> {
    let services = &recipe.fields.get("service").cloned().unwrap_or_default();
    let apps = all_apps(table, recipe);
    let for_all = services.value.as_deref().and_then(|it| usual_name("service", recipe.renamed(it)));
    // An answer that fits no app may be meant for any.
    let all_fit = services.by_app.keys().all(|app| apps.contains_key(&key(app)));
    let is_covered = |app: &str| {
        let usual = || Some(USUAL.get(usual_name("platform", app)?)?.as_str());
        let likely = usual_name("service", app).or_else(|| if apps.len() == 1 { for_all } else { usual() });
        all_fit && services.value.is_some() && likely == for_all
    };
    apps.values().copied().filter(|app| said_of(services, app).is_none() && !is_covered(app)).collect()
}
