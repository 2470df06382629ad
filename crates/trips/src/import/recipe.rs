//! Where each field of a trip is to be found in some kind of export.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::{ImportError, Table};
use crate::columns::{COLUMNS, STARTED_AT};

/// The first whose marks a table has is taken. The last has none.
const RECIPES: [&str; 4] = [
    include_str!("../../recipes/canonical.json"),
    include_str!("../../recipes/uber.json"),
    include_str!("../../recipes/argyle.json"),
    include_str!("../../recipes/other.json"),
];

/// How to read one kind of export. The driver may add to it.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recipe {
    /// What the driver is told that the file is.
    pub name: String,
    /// What the driver should know that it lacks.
    pub note: Option<String>,
    /// Columns by which it is recognised.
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
#[derive(Debug, Deserialize)]
pub(super) struct Check {
    pub column: String,
    pub allowed: Vec<String>,
    pub otherwise: String,
}

/// Where one field comes from.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Source {
    /// The column that has it.
    pub column: Option<String>,
    /// What stands in where there is no column, the cell is empty, or none of the `words` is in it.
    pub value: Option<String>,
    /// One of `recipes/units.json`. Without any, a number must be whole.
    pub unit: Option<String>,
    /// The column that names each row's unit.
    pub unit_column: Option<String>,
    /// A cell that contains the first of a pair is read as the second.
    pub words: Vec<(String, String)>,
    /// The time zone, such as America/Chicago.
    pub zone: Option<String>,
    /// The column that names each row's time zone.
    pub zone_column: Option<String>,
    /// The column with the same moment in UTC. The time's own offset is then ignored: Uber writes local times with a Z.
    pub utc_column: Option<String>,
}

impl Recipe {
    /// The recipe for a table, which may yet lack some fields.
    pub fn of(table: &Table) -> Self {
        let mut recipes = RECIPES.iter().map(|text| serde_json::from_str::<Self>(text).expect("the tests read each"));
        recipes.find(|it| it.marks.iter().all(|mark| table.find(mark).is_some())).expect("the last has no marks")
    }

    /// Whether it has a source for every field, and the table has every column that it cannot do without.
    pub(super) fn check(&self, table: &Table) -> Result<(), ImportError> {
        let fields = &COLUMNS[STARTED_AT..];
        if let Some(unknown) = self.fields.keys().find(|name| !fields.contains(&name.as_str())) {
            return Err(ImportError::UnknownField(unknown.clone()));
        }
        let is_mapped =
            |field| self.fields.get(field).is_some_and(|it: &Source| it.column.is_some() || it.value.is_some());
        let unmapped: Vec<_> = fields.iter().copied().filter(|&field| !is_mapped(field)).collect();
        if !unmapped.is_empty() {
            return Err(ImportError::Unmapped(unmapped));
        }
        let mut needed = self.fields.values().filter(|it| it.value.is_none()).filter_map(|it| it.column.as_ref());
        needed
            .find(|column| table.find(column).is_none())
            .map_or(Ok(()), |it| Err(ImportError::MissingColumn(it.clone())))
    }
}
