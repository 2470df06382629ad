//! Rows that name their app and not their kind of work. One answer may not be true of all the apps.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::LazyLock;

use ledgerline_query::Service;

use super::table::Row;
use super::{Recipe, Source, Table};
use crate::text::embedded;
use crate::text::words::{slug, usual_name};

/// What each of the usual apps is mostly for.
static USUAL: LazyLock<HashMap<String, String>> =
    LazyLock::new(|| embedded(include_str!("../../recipes/services.json")));

/// The same for "DoorDash" and "door dash". Any word or symbol may tell two apps of one platform apart.
fn key(app: &str) -> String {
    app.to_lowercase().replace(|it: char| it.is_whitespace() || it == '-' || it == '_', "")
}

/// Nothing is known of an app that its driver has marked, as in "Uber 🍔".
fn is_marked(app: &str) -> bool {
    !key(app).chars().all(char::is_alphanumeric)
}

fn usual(app: &str) -> Option<&'static str> {
    let platform = usual_name("platform", app).map_or_else(|| slug(app), String::from);
    USUAL.get(&platform).map(String::as_str).filter(|_| !is_marked(app))
}

/// A row's app, as it is written.
pub fn app_in<'a>(table: &Table, recipe: &'a Recipe, row: &'a Row) -> Option<&'a str> {
    let apps = recipe.fields.get("platform")?;
    Some(apps.cell(table, row)).filter(|it| !it.is_empty()).or(apps.value.as_deref())
}

/// An answer for another spelling does, unless two such answers differ.
pub fn said_of<'a>(services: &'a Source, app: &str) -> Option<&'a String> {
    services.by_app.get(app).or_else(|| {
        let mut answers = services.by_app.iter().filter(|(it, _)| key(it) == key(app)).map(|(_, service)| service);
        answers.next().filter(|&first| answers.all(|it| it == first))
    })
}

/// What the driver has said of a row's app.
pub fn said_in<'a>(table: &Table, recipe: &Recipe, row: &Row, source: &'a Source) -> Option<&'a String> {
    said_of(source, app_in(table, recipe, row)?)
}

/// The apps of a table, and what is said of their services.
struct Apps<'a> {
    services: &'a Source,
    /// By each spelling, whether some row of it gives no service.
    has_gaps: BTreeMap<&'a str, bool>,
    keys: BTreeSet<String>,
    /// The driver's service for the whole file.
    for_all: Option<&'static str>,
}

impl<'a> Apps<'a> {
    fn of(table: &'a Table, recipe: &'a Recipe) -> Self {
        static UNSAID: LazyLock<Source> = LazyLock::new(Source::default);
        let services = recipe.fields.get("service").unwrap_or(&UNSAID);
        let mut has_gaps = BTreeMap::new();
        for row in &table.rows {
            if let Some(app) = app_in(table, recipe, row) {
                *has_gaps.entry(app).or_default() |= services.cell(table, row).is_empty();
            }
        }
        let keys = has_gaps.keys().map(|it| key(it)).collect();
        let for_all = services.value.as_deref().and_then(|it| usual_name("service", recipe.renamed(it)));
        Self { services, has_gaps, keys, for_all }
    }

    /// A service for the whole file does for its only app, unless that is named for another, and for the apps that are
    /// mostly for that service.
    fn is_covered(&self, app: &str) -> bool {
        let named = usual_name("service", app).filter(|_| self.keys.len() == 1 || !is_marked(app));
        let likely = named.or_else(|| if self.keys.len() == 1 { self.for_all } else { usual(app) });
        self.services.value.is_some() && likely == self.for_all
    }
}

/// The apps of the rows that name no kind of work, each in one spelling, and whether the driver has yet to give it.
pub fn bare_apps<'a>(table: &'a Table, recipe: &'a Recipe) -> Vec<(&'a str, bool)> {
    let apps = Apps::of(table, recipe);
    let services = apps.services;
    let is_left_to_cells = services.column.is_some() && !services.has_value();
    if recipe.column("platform").is_none() && services.by_app.is_empty() || is_left_to_cells {
        return Vec::new();
    }
    // An answer that fits no app may be meant for any.
    let all_fit = services.by_app.keys().all(|app| apps.keys.contains(&key(app)));
    let is_open = |app: &str| said_of(services, app).is_none() && !(all_fit && apps.is_covered(app));
    let mut listed = BTreeSet::new();
    let bare = apps.has_gaps.iter().filter(|it| *it.1).map(|(&app, _)| (app, is_open(app)));
    bare.filter(|&(app, is_open)| listed.insert((key(app), is_open))).collect()
}

pub fn open_apps<'a>(table: &'a Table, recipe: &'a Recipe) -> Vec<&'a str> {
    bare_apps(table, recipe).into_iter().filter(|it| it.1).map(|it| it.0).collect()
}

/// The apps on which "delivery" means groceries or parcels. The driver's answer says so, unless it may be meant for the gaps
/// between their own words. Where an export has no other word for those, so does what the app is for. That is not
/// sure of parcels, since such an app brings groceries too.
pub fn finer_deliveries(table: &Table, recipe: &Recipe) -> BTreeMap<String, (Service, bool)> {
    let apps = Apps::of(table, recipe);
    let finer = |(&app, &has_gaps): (&&str, &bool)| {
        let said = said_of(apps.services, app).and_then(|it| usual_name("service", recipe.renamed(it)));
        let told = if recipe.calls_all_deliveries {
            said.or(apps.for_all.filter(|&it| apps.keys.len() == 1 && !has_gaps && it != "ride"))
        } else {
            said.filter(|_| !has_gaps && !recipe.own_columns)
        };
        let service = told.or_else(|| usual(app).filter(|_| recipe.calls_all_deliveries))?.parse().ok()?;
        let is_sure = told.is_some() || service != Service::Parcel;
        matches!(service, Service::Grocery | Service::Parcel).then(|| (app.to_owned(), (service, is_sure)))
    };
    apps.has_gaps.iter().filter_map(finer).collect()
}
