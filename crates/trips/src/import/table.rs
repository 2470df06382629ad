//! A file as rows of text, whether it was CSV or JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex_lite::{Captures, Regex};
use serde::Serialize;
use serde_json::Value;

use super::{ImportError, pattern};
use crate::columns::{COLUMNS, is_currency};
use crate::quoting::Quoting;

/// A number whose mark can only be a decimal one.
static FRACTION: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\$?\d+([.,])\d\d?( ?[a-z]+)?$"));
static JSON_VALUE: LazyLock<Regex> =
    LazyLock::new(|| pattern(r#""[^"\\]*(?:\\.[^"\\]*)*"|-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?"#));

/// Rows under a header. Every cell is trimmed.
#[derive(Default)]
pub struct Table {
    /// The file's name, without its folder.
    pub(super) file: String,
    pub(super) header: Vec<String>,
    pub(super) rows: Vec<Row>,
    /// Where semicolons part the cells, a comma is a decimal point.
    pub(super) decimal_comma: bool,
    /// The decimal marks that its cells show.
    pub(super) marks: BTreeSet<String>,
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
        if trim(text).starts_with(['[', '{']) {
            Self::json(file, trim(text)).ok_or(ImportError::Json)
        } else {
            Self::csv(file, text)
        }
    }

    /// The names of the columns.
    pub fn header(&self) -> &[String] {
        &self.header
    }

    /// Whether it has most of Ledgerline's own columns. Those are in US dollars, so a table that gives currencies is another kind.
    pub fn is_canonical(&self) -> bool {
        let shared = COLUMNS.iter().filter(|column| self.find(column).is_some()).count();
        2 * shared > COLUMNS.len() && !self.header.iter().any(|it| is_currency(it))
    }

    pub(super) fn find(&self, column: &str) -> Option<usize> {
        self.header.iter().position(|name| name.to_lowercase() == column.to_lowercase())
    }

    pub(super) fn check_single(&self, column: &str) -> Result<(), ImportError> {
        let count = self.header.iter().filter(|name| name.to_lowercase() == column.to_lowercase()).count();
        if count > 1 { Err(ImportError::RepeatedColumn(column.into())) } else { Ok(()) }
    }

    /// Whether the table leaves it open what this mark means in such as 4.800.
    pub(super) fn doubts(&self, mark: &str) -> bool {
        if self.decimal_comma { !self.marks.iter().eq([mark]) } else { self.marks.iter().eq([","]) }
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

    fn csv(file: &str, whole: &str) -> Result<Self, ImportError> {
        let text = whole.replace("\r\n", "\n").replace('\r', "\n");
        let separator = separator(trim(&text));
        let (text, mut quoting) = (text.trim_start_matches('\u{feff}'), Quoting::new(separator));
        quoting.take(text.as_bytes()).and_then(|()| quoting.end())?;
        let mut builder = csv::ReaderBuilder::new();
        let mut reader = builder.delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes());
        let records = reader.records().collect::<Result<Vec<_>, _>>()?;
        let rows = records.iter().map(|record| record.iter().map(|cell| trim(cell).to_owned()).collect::<Vec<_>>());
        let mut rows = rows.filter(|row| row.iter().any(|cell| !cell.is_empty()));
        let (header, rows) = (rows.next().unwrap_or_default(), numbered(file, 2, rows));
        let cells = rows.iter().flat_map(|row| &row.cells);
        let marks = cells.filter_map(|cell| Some(FRACTION.captures(cell)?[1].to_owned())).collect();
        Ok(Self { file: file.into(), header, rows, decimal_comma: separator == b';', marks })
    }

    fn json(file: &str, text: &str) -> Option<Self> {
        // Numbers are put in quotes, so that they keep their digits and meet no float.
        let quote = |it: &Captures| if it[0].starts_with('"') { it[0].to_owned() } else { format!("\"{}\"", &it[0]) };
        let whole: Value = serde_json::from_str(&JSON_VALUE.replace_all(text, quote)).ok()?;
        let by_name = |item| {
            let values = flatten("", item);
            let count = values.len();
            Some(BTreeMap::from_iter(values)).filter(|named| named.len() == count)
        };
        let items: Vec<_> =
            whole.get("results").unwrap_or(&whole).as_array()?.iter().map(by_name).collect::<Option<_>>()?;
        let header = Vec::from_iter(items.iter().flat_map(|item| item.keys().cloned()).collect::<BTreeSet<_>>());
        let row =
            |item: &BTreeMap<_, String>| header.iter().map(|it| item.get(it).cloned().unwrap_or_default()).collect();
        Some(Self { file: file.into(), rows: numbered(file, 1, items.iter().map(row)), header, ..Self::default() })
    }
}

/// As a browser trims.
fn trim(text: &str) -> &str {
    text.trim_matches(|c: char| (c.is_whitespace() && c != '\u{85}') || c == '\u{feff}')
}

/// The one that the header has most of, outside quotes. A tie goes to the last.
fn separator(text: &str) -> u8 {
    let header: String = text.split('\n').next().unwrap_or_default().split('"').step_by(2).collect();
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
        Value::String(text) => trim(text).to_owned(),
        Value::Null | Value::Array(_) => String::new(),
        other => other.to_string(),
    };
    vec![(name.to_owned(), text)]
}
