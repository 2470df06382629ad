//! A file as rows of text, whether it was CSV or JSON.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde_json::Value;

use super::ImportError;
use crate::columns::COLUMNS;

/// Rows under a header. Every cell is trimmed.
pub struct Table {
    pub(super) header: Vec<String>,
    pub(super) rows: Vec<Row>,
    /// Where semicolons part the cells, a comma is a decimal point.
    pub(super) decimal_comma: bool,
}

pub struct Row {
    pub place: Place,
    pub cells: Vec<String>,
}

/// Where a row is in an export.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Place {
    /// Without its folder.
    pub file: String,
    /// Counts from 1, with a CSV file's header and without its blank lines.
    pub row: usize,
}

impl Table {
    /// Reads CSV with a header, or a JSON list of objects, which may be the `results` of an object.
    pub(super) fn parse(file: &str, text: &str) -> Result<Self, ImportError> {
        let text = text.trim_start_matches('\u{feff}').trim_start();
        if text.starts_with(['[', '{']) {
            Self::json(file, text).ok_or(ImportError::Json)
        } else {
            Self::csv(file, text)
        }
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

    /// A column's cells, without the empty ones.
    pub(super) fn filled(&self, column: &str) -> Vec<&str> {
        let at = self.find(column);
        self.rows.iter().filter_map(|row| row.cells.get(at?)).map(String::as_str).filter(|it| !it.is_empty()).collect()
    }

    pub(super) fn check_width(&self, row: &Row) -> Result<(), String> {
        let (cells, columns) = (row.cells.len(), self.header.len());
        if cells == columns { Ok(()) } else { Err(format!("it has {cells} cells, and the header has {columns}")) }
    }

    fn csv(file: &str, text: &str) -> Result<Self, ImportError> {
        let separator = separator(text);
        let mut builder = csv::ReaderBuilder::new();
        let mut reader = builder.delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes());
        let records = reader.records().collect::<Result<Vec<_>, _>>()?;
        let rows = records.iter().map(|record| record.iter().map(|cell| cell.trim().to_owned()).collect::<Vec<_>>());
        let mut rows = rows.filter(|row| row.iter().any(|cell| !cell.is_empty()));
        Ok(Self {
            header: rows.next().unwrap_or_default(),
            rows: numbered(file, 2, rows),
            decimal_comma: separator == b';',
        })
    }

    fn json(file: &str, text: &str) -> Option<Self> {
        let whole: Value = serde_json::from_str(text).ok()?;
        let items = whole.get("results").unwrap_or(&whole).as_array()?.iter();
        let items: Vec<_> = items.map(|item| BTreeMap::from_iter(flatten("", item))).collect();
        let header = Vec::from_iter(items.iter().flat_map(|item| item.keys().cloned()).collect::<BTreeSet<_>>());
        let row =
            |item: &BTreeMap<_, String>| header.iter().map(|it| item.get(it).cloned().unwrap_or_default()).collect();
        Some(Self { rows: numbered(file, 1, items.iter().map(row)), header, decimal_comma: false })
    }
}

/// The one that the header has most of, outside quotes. A tie goes to the last.
fn separator(text: &str) -> u8 {
    let header: String = text.split(['\r', '\n']).next().unwrap_or_default().split('"').step_by(2).collect();
    b"|\t;,".iter().copied().max_by_key(|&it| header.matches(char::from(it)).count()).unwrap_or(b',')
}

fn numbered(file: &str, first: usize, rows: impl Iterator<Item = Vec<String>>) -> Vec<Row> {
    (first..).zip(rows).map(|(row, cells)| Row { place: Place { file: file.into(), row }, cells }).collect()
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
