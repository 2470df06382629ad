//! An export as rows of text, whether it was CSV or JSON.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use super::ImportError;
use crate::columns::COLUMNS;

/// Rows under a header. Every cell is trimmed.
pub struct Table {
    pub(super) header: Vec<String>,
    pub(super) rows: Vec<Vec<String>>,
    /// The number by which the first row is known.
    pub(super) first_row: usize,
}

impl Table {
    /// Reads CSV with a header, or a JSON list of objects, which may be the `results` of an object.
    pub fn parse(text: &str) -> Result<Self, ImportError> {
        let text = text.trim_start_matches('\u{feff}').trim_start();
        if text.starts_with(['[', '{']) { Self::json(text).ok_or(ImportError::Json) } else { Self::csv(text) }
    }

    /// The names of the columns.
    pub fn header(&self) -> &[String] {
        &self.header
    }

    /// Whether it has most of Ledgerline's own columns.
    pub fn is_canonical(&self) -> bool {
        2 * COLUMNS.iter().filter(|column| self.find(column).is_some()).count() > COLUMNS.len()
    }

    pub(super) fn find(&self, column: &str) -> Option<usize> {
        self.header.iter().position(|name| name.to_lowercase() == column.to_lowercase())
    }

    fn csv(text: &str) -> Result<Self, ImportError> {
        let mut reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(text.as_bytes());
        let records = reader.records().collect::<Result<Vec<_>, _>>()?;
        let rows = records.iter().map(|record| record.iter().map(|cell| cell.trim().to_owned()).collect::<Vec<_>>());
        let mut rows = rows.filter(|row| row.iter().any(|cell| !cell.is_empty()));
        Ok(Self { header: rows.next().unwrap_or_default(), rows: rows.collect(), first_row: 2 })
    }

    fn json(text: &str) -> Option<Self> {
        let whole: Value = serde_json::from_str(text).ok()?;
        let items = whole.get("results").unwrap_or(&whole).as_array()?.iter();
        let items: Vec<_> = items.map(|item| BTreeMap::from_iter(flatten("", item))).collect();
        let header = Vec::from_iter(items.iter().flat_map(|item| item.keys().cloned()).collect::<BTreeSet<_>>());
        let row =
            |item: &BTreeMap<_, String>| header.iter().map(|it| item.get(it).cloned().unwrap_or_default()).collect();
        Some(Self { rows: items.iter().map(row).collect(), header, first_row: 1 })
    }
}

/// Each value within an object, under a name such as `income.pay`.
fn flatten(name: &str, value: &Value) -> Vec<(String, String)> {
    let text = match value {
        Value::Object(fields) => {
            let prefix = if name.is_empty() { String::new() } else { format!("{name}.") };
            return fields.iter().flat_map(|(key, value)| flatten(&format!("{prefix}{key}"), value)).collect();
        }
        Value::String(text) => text.trim().to_owned(),
        Value::Null | Value::Array(_) => String::new(),
        other => other.to_string(),
    };
    vec![(name.to_owned(), text)]
}
