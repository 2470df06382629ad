//! Where each field of a trip is to be found in some kind of export.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::clock::Order;
use super::guess::{currency_checks, date_order, guess};
use super::{ImportError, Table, embedded};
use crate::columns::{COLUMNS, STARTED_AT};

/// The first whose marks a table has is taken.
const MARKED: [&str; 2] = [include_str!("../../recipes/canonical.json"), include_str!("../../recipes/argyle.json")];

/// Beside a trip's own fields and its `currency`, a recipe may give: the date, where `started_at` is only a time of day;
/// the end, in place of `duration_s`; and time that the duration leaves out, such as the drive to the pickup. A guessed
/// recipe with a column of tips must also say, yes or no, whether the column of pay includes them.
const OPTIONAL: [&str; 4] = ["started_on", "ended_at", "added_s", "pay_has_tips"];

pub(super) const NOT_DOLLARS: &str = "the pay is not in US dollars";

/// How to read one kind of export. The driver may add to it.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recipe {
    /// What the driver is told that the file is.
    pub name: String,
    /// What the driver should know that it lacks.
    pub note: Option<String>,
    /// Whether its columns were found by their headings alone.
    #[serde(default)]
    pub guessed: bool,
    /// Whether the file is in Ledgerline's own columns, and so states its trips as they are to be stored.
    #[serde(default)]
    pub own_columns: bool,
    /// Columns by which it is recognised.
    #[serde(default)]
    marks: Vec<String>,
    #[serde(default)]
    pub(super) checks: Vec<Check>,
    /// By the field's name.
    pub fields: BTreeMap<String, Source>,
    /// The cooperative's names for the file's cities, platforms and services, where they differ.
    #[serde(default)]
    pub renames: BTreeMap<String, String>,
}

/// A row is used only if this column, where the file has it, holds one of these.
#[derive(Clone, Debug, Deserialize)]
pub(super) struct Check {
    pub column: String,
    pub allowed: Vec<String>,
    pub otherwise: String,
}

/// Where one field comes from. With neither a column nor a value, the driver has yet to say.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Source {
    /// The column that has it.
    pub column: Option<String>,
    /// What stands in where there is no column, or the cell is empty. It is in the field's own unit, and not in `unit`.
    pub value: Option<String>,
    /// One of `recipes/units.json`. Without any, a number must be whole. Empty while the driver has yet to say.
    pub unit: Option<String>,
    /// The column that names each row's unit.
    pub unit_column: Option<String>,
    /// A cell that contains the first of a pair is read as the second.
    pub words: Vec<(String, String)>,
    /// What a cell is read as if it contains none of those.
    pub unmatched: Option<String>,
    /// The time zone, such as America/Chicago. Empty while the driver has yet to say.
    pub zone: Option<String>,
    /// The column that names each row's time zone.
    pub zone_column: Option<String>,
    /// The column with the same moment in UTC. The time's own offset is then ignored.
    pub utc_column: Option<String>,
    /// Whether the column was found by its heading alone.
    #[serde(skip)]
    pub guessed: bool,
}

impl Recipe {
    /// The recipe for a table, which may yet lack some fields.
    pub(super) fn of(table: &Table) -> Self {
        let known =
            MARKED.into_iter().map(embedded::<Self>).find(|it| it.marks.iter().all(|mark| table.find(mark).is_some()));
        let Some(mut recipe) = known else { return guess(table, Self::other()) };
        if recipe.own_columns {
            recipe.checks = currency_checks(table);
        }
        let start = recipe.fields.entry("started_at".into()).or_default();
        start.unit = start.column.as_ref().and_then(|column| date_order(&table.filled(column))).map(String::from);
        if start.zone_column.as_ref().is_some_and(|zones| table.filled(zones).len() < table.rows.len()) {
            start.zone = Some(String::new());
        }
        recipe
    }

    fn other() -> Self {
        embedded(include_str!("../../recipes/other.json"))
    }

    /// Takes back the guess that a column gives some field other than this one.
    pub(super) fn free(&mut self, column: &str, field: &str) {
        let has_it =
            |source: &Source| source.column.as_ref().is_some_and(|it| it.to_lowercase() == column.to_lowercase());
        let Some((other, _)) = self.fields.iter().find(|(name, it)| self.guessed && *name != field && has_it(it))
        else {
            return;
        };
        let other = other.clone();
        self.fields.remove(&other);
        self.fields.extend(Self::other().fields.remove_entry(&other));
    }

    /// Another duration may or may not include the time that was guessed as to be added, so that is asked.
    pub(super) fn retract_length(&mut self, column: &str, field: &str) {
        let is_other = self.column(field).is_none_or(|it| it.to_lowercase() != column.to_lowercase());
        if let Some(added) = self.fields.get_mut("added_s").filter(|it| it.guessed && is_other && field == "duration_s")
        {
            *added = Source { value: added.value.take(), ..Source::default() };
        }
    }

    pub(super) fn date_order(&self) -> Order {
        self.fields.values().filter_map(|source| Order::called(source.unit.as_deref()?)).max().unwrap_or_default()
    }

    pub(super) fn column(&self, field: &str) -> Option<&str> {
        self.fields.get(field)?.column.as_deref()
    }

    pub(super) fn pay_has_tips(&self) -> Option<bool> {
        let said = self.fields.get("pay_has_tips")?.value.as_deref()?;
        ["yes", "no"].contains(&said).then_some(said == "yes")
    }

    pub(super) fn has(&self, field: &str) -> bool {
        self.fields.get(field).is_some_and(|it| it.column.is_some() || it.value.is_some())
    }

    /// Whether it has a source for every field, and the table has every column that it cannot do without.
    pub(super) fn check(&self, table: &Table) -> Result<(), ImportError> {
        let needed = [&COLUMNS[STARTED_AT..], &["currency"]].concat();
        let is_known = |name: &str| needed.contains(&name) || OPTIONAL.contains(&name);
        if let Some(unknown) = self.fields.keys().find(|name| !is_known(name)) {
            return Err(ImportError::UnknownField(unknown.clone()));
        }
        let is_mapped = |field| self.has(field) || (field == "duration_s" && self.column("ended_at").is_some());
        let in_doubt = OPTIONAL.into_iter().filter(|&field| self.fields.contains_key(field));
        let wanted = needed.into_iter().chain(in_doubt);
        let mut unsaid: Vec<_> = wanted.filter(|&field| !is_mapped(field)).map(String::from).collect();
        if self.guessed && self.column("tip_cents").is_some() && self.pay_has_tips().is_none() {
            unsaid.push("pay_has_tips (yes or no)".into());
        }
        for (field, source) in &self.fields {
            let Some(column) = &source.column else { continue };
            if table.find(column).is_none() && source.value.is_none() {
                return Err(ImportError::MissingColumn(column.clone()));
            }
            let is_date = matches!(field.as_str(), "started_at" | "started_on" | "ended_at");
            if source.unit.as_ref().is_some_and(|unit| unit.is_empty() || is_date && Order::called(unit).is_none()) {
                unsaid.push(format!("the unit of {field}"));
            }
            if source.zone.as_deref() == Some("") {
                unsaid.push("the time zone".into());
            }
        }
        if !unsaid.is_empty() {
            return Err(ImportError::Unmapped(unsaid));
        }
        let mut columns = self.fields.values().filter_map(|source| source.column.as_deref());
        columns.try_for_each(|column| table.check_single(column))
    }
}
