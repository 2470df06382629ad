//! A file as rows of text, whether it was CSV or JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::from_fn;
use std::sync::LazyLock;

use foldhash::HashMap;
use regex::{Captures, Regex};
use serde::Serialize;
use serde_json::Value;

use super::amount::unit_called;
use super::left_out::{ABOVE, BLANK, TOTALS};
use super::{ImportError, Skipped};
use crate::own::columns::{COLUMNS, is_currency};
use crate::text::clock::{Written, time_of_day};
use crate::text::header::{self, Header};
use crate::text::pattern;
use crate::text::quoting::Quoting;
use crate::text::words::{in_lower, is_amount, looks, words};

pub const MOST_COLUMNS: usize = 1000;

/// A number whose mark can only be a decimal one.
static FRACTION: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\$? ?\d+[.,]\d\d?( ?[a-z]+)?$"));
static JSON_VALUE: LazyLock<Regex> =
    LazyLock::new(|| pattern(r#""[^"\\]*(?:\\.[^"\\]*)*"|-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?"#));

/// Rows under a header. Every cell is trimmed.
#[derive(Clone, Default)]
pub struct Table {
    /// The file's name, without its folder.
    pub(super) file: String,
    pub(super) header: Vec<String>,
    /// Where each heading is, in lower case and as the file spells it.
    positions: HashMap<String, Vec<usize>>,
    pub(super) rows: Vec<Row>,
    /// The rows that add up others.
    pub(super) totals: Vec<Row>,
    /// The rows that hold no trip, such as a template's unused ones.
    pub(super) blanks: Vec<usize>,
    /// What sets some rows apart, beside their cells. The driver is asked whether those are trips.
    pub(super) signs: BTreeMap<usize, String>,
    /// The lines of words, above the header or below it, each with its row.
    pub(super) remarks: Vec<(usize, String)>,
    /// How many rows come before the header.
    pub rows_above: usize,
    /// The rows above the header that may be more than a title.
    strays: Vec<usize>,
    /// Where semicolons part the cells, a comma is a decimal point.
    pub(super) decimal_comma: bool,
    /// The decimal marks that its cells show.
    pub(super) marks: BTreeSet<String>,
    /// The zones that followed times in their cells, by row and column.
    pub(super) zones: HashMap<(usize, usize), Written>,
    /// The cells that were given the date above them, by row and column.
    pub(super) carried: Vec<(usize, usize)>,
}

#[derive(Clone)]
pub struct Row {
    pub place: Place,
    pub cells: Vec<String>,
}

/// Where a row is in an export.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Place {
    /// Without its folder.
    pub file: String,
    /// Counts from 1, as a spreadsheet does.
    pub row: usize,
}

impl Table {
    /// One with no rows yet. A column that has no heading is called by its number.
    pub(super) fn new(file: &str, header: Vec<String>) -> Self {
        let named = |(at, name): (usize, String)| if name.is_empty() { format!("column {}", at + 1) } else { name };
        let header = Vec::from_iter(header.into_iter().enumerate().map(named));
        Self { file: file.into(), positions: positions_in(&header), header, ..Self::default() }
    }

    /// Reads CSV with a header, or a JSON list of objects, which may be the `results` of an object.
    pub(super) fn parse(file: &str, text: &str) -> Result<Self, ImportError> {
        if trim(text).starts_with(['[', '{']) { Self::json(file, trim(text)) } else { Self::csv(file, text) }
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

    fn positions(&self, column: &str) -> &[usize] {
        // Mostly it is spelt as in the header.
        let found = self.positions.get(column).or_else(|| in_lower(column, |it| self.positions.get(it)));
        found.map_or(&[], Vec::as_slice)
    }

    pub(super) fn find(&self, column: &str) -> Option<usize> {
        self.positions(column).first().copied()
    }

    /// Empty if there is no such column.
    pub(super) fn cell<'a>(&self, row: &'a Row, column: &str) -> &'a str {
        self.find(column).and_then(|at| row.cells.get(at)).map_or("", String::as_str)
    }

    /// Rewrites a cell, if there is such a row.
    pub(super) fn set(&mut self, row: usize, column: usize, text: String) -> Option<()> {
        let at = self.rows.binary_search_by_key(&row, |it| it.place.row).ok()?;
        *self.rows[at].cells.get_mut(column)? = cleaned(text);
        Some(())
    }

    /// Adds a column, whose cells are made of the others. Short rows must have been filled up.
    pub(super) fn append(&mut self, heading: String, cell: impl Fn(&mut [String]) -> Option<String>) {
        let at = self.header.len();
        for row in self.rows.iter_mut().filter(|row| row.cells.len() >= at) {
            let cell = cell(&mut row.cells).unwrap_or_default();
            row.cells.insert(at, cell);
        }
        self.header.push(heading);
        self.positions = positions_in(&self.header);
    }

    pub(super) fn check_single(&self, column: &str) -> Result<(), ImportError> {
        if self.positions(column).len() > 1 { Err(ImportError::RepeatedColumn(column.into())) } else { Ok(()) }
    }

    /// The rows that have figures, and are not among `rows`.
    pub(super) fn skipped(&self) -> impl Iterator<Item = Skipped> {
        let strays = self.strays.iter().map(|&row| (row, ABOVE));
        let totals = self.totals.iter().map(|it| (it.place.row, TOTALS));
        strays
            .chain(totals)
            .chain(self.blanks.iter().map(|&row| (row, BLANK)))
            .map(|(row, why)| Skipped::new(Place { file: self.file.clone(), row }, why))
    }

    /// Whether the table leaves it open what this mark means in such as 4.800.
    pub(super) fn doubts(&self, mark: &str) -> bool {
        if self.decimal_comma { !self.marks.iter().eq([mark]) } else { self.marks.iter().eq([","]) }
    }

    /// The cells under a heading, without the empty ones.
    pub(super) fn filled(&self, column: &str) -> Vec<&str> {
        let cells =
            self.positions(column).iter().flat_map(|&at| self.rows.iter().filter_map(move |row| row.cells.get(at)));
        cells.map(String::as_str).filter(|it| !it.is_empty()).collect()
    }

    pub(super) fn check_width(&self, row: &Row) -> Result<(), String> {
        let (cells, columns) = (row.cells.len(), self.header.len());
        if cells == columns { Ok(()) } else { Err(format!("it has {cells} cells, and the header has {columns}")) }
    }

    fn csv(file: &str, whole: &str) -> Result<Self, ImportError> {
        let text = whole.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
        let Header { offset, above: titles, strays, separator } = header::find(text.as_bytes());
        let (rows_above, remarks) = (titles.len(), (1..).zip(titles).collect());
        let (above, text) = text.split_at(offset);
        let mut quoting = Quoting::new(separator);
        quoting.take(above.replace(|it| it != '\n', "").as_bytes())?;
        quoting.take(text.as_bytes()).and_then(|()| quoting.end())?;
        // The reader passes over an empty line, which a spreadsheet counts. With a carriage return none is empty.
        let text = text.replace('\n', "\r\n");
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(separator).terminator(csv::Terminator::Any(b'\n')).has_headers(false).flexible(true);
        let cells = |record: &csv::StringRecord| Vec::from_iter(record.iter().map(|it| without_returns(trim(it))));
        let (mut reader, mut record) = (builder.from_reader(text.as_bytes()), csv::StringRecord::new());
        let mut records =
            from_fn(|| reader.read_record(&mut record).map(|has| has.then(|| cells(&record))).transpose());
        let header = records.next().transpose()?.unwrap_or_default();
        check_columns(header.len())?;
        let mut table =
            Self { strays, rows_above, remarks, decimal_comma: separator == b';', ..Self::new(file, header.clone()) };
        for (row, cells) in (rows_above + 2..).zip(records) {
            let cells = cells?;
            if cells == header {
                continue;
            }
            for mark in [".", ","] {
                let shows_it = |cell: &String| cell.as_bytes().contains(&mark.as_bytes()[0]) && FRACTION.is_match(cell);
                if !table.marks.contains(mark) && cells.iter().any(shows_it) {
                    table.marks.insert(mark.into());
                }
            }
            table.push(row, cells);
        }
        table.other_headings().map_or(Ok(table), |row| Err(ImportError::OtherHeadings(row)))
    }

    /// The first row that is no trip and has several of the headings, or no time and several words where other rows have figures,
    /// or that lies between trips and gives a column of amounts another meaning.
    fn other_headings(&self) -> Option<usize> {
        let has_digit = |cell: &str| cell.bytes().any(|it| it.is_ascii_digit());
        let has_figures = Vec::from_iter(self.header.iter().map(|it| {
            let cells = self.filled(it);
            2 * cells.iter().filter(|it| has_digit(it)).count() >= cells.len().max(1)
        }));
        let is_trip = |row: &&Row| {
            row.cells.iter().any(|it| is_amount(it)) && row.cells.iter().any(|it| time_of_day(it).is_some())
        };
        let trips = self.rows.iter().find(is_trip).zip(self.rows.iter().rfind(is_trip));
        let has_amounts = |at: usize| has_figures[at] && self.filled(&self.header[at]).into_iter().any(is_amount);
        let has_amounts = Vec::from_iter((0..self.header.len()).map(has_amounts));
        let is_headings = |row: &&Row| {
            let is_word = |cell: &&String| !cell.is_empty() && !has_digit(cell) && !cell.starts_with('#');
            let misplaced = row.cells.iter().zip(&has_figures).filter(|it| *it.1).map(|it| it.0).filter(is_word);
            let shared = BTreeSet::from_iter(row.cells.iter().filter_map(|cell| self.find(cell)));
            let has_time = || row.cells.iter().any(|cell| time_of_day(cell).is_some());
            let has_amount = || row.cells.iter().any(|cell| is_amount(cell));
            let renames = trips.is_some_and(|(first, last)| {
                let mut columns = (0..self.header.len()).zip(&row.cells);
                (first.place.row..last.place.row).contains(&row.place.row)
                    && columns.any(|(at, cell)| has_amounts[at] && is_word(&cell) && self.renames(at, cell))
            });
            let heads_figures = || misplaced.clone().any(|cell| self.find(cell).is_some());
            shared.len() >= header::FEWEST_COLUMNS && (heads_figures() || !is_trip(row))
                || (renames && !has_amount() || BTreeSet::from_iter(misplaced).len() >= header::FEWEST_COLUMNS)
                    && !has_time()
        };
        // Words below the last figures head nothing.
        let last = self.rows.iter().rfind(|row| row.cells.iter().any(|it| has_digit(it)))?.place.row;
        self.rows.iter().chain(&self.totals).filter(is_headings).map(|it| it.place.row).min().filter(|&it| it <= last)
    }

    /// Whether a word is another column's heading, or a unit that this column's does not name.
    fn renames(&self, column: usize, word: &str) -> bool {
        let unit = |word: &str| ["distance_m", "duration_s"].iter().find_map(|it| Some(&unit_called(it, word)?.name));
        match unit(&words(word)) {
            Some(new) => words(&self.header[column]).split(' ').all(|it| unit(it) != Some(new)),
            None => self.find(word).is_some_and(|at| at != column),
        }
    }

    fn push(&mut self, row: usize, cells: Vec<String>) {
        let row =
            Row { place: Place { file: self.file.clone(), row }, cells: cells.into_iter().map(cleaned).collect() };
        if row.cells.iter().any(|cell| looks(cell, "total")) && row.cells.iter().any(|cell| is_amount(cell)) {
            self.totals.push(row);
        } else if row.cells.iter().any(|cell| !cell.is_empty()) {
            self.rows.push(row);
        }
    }

    fn json(file: &str, text: &str) -> Result<Self, ImportError> {
        let items = json_items(text).ok_or(ImportError::Json)?;
        let names = BTreeSet::from_iter(items.iter().flat_map(BTreeMap::keys));
        check_columns(names.len())?;
        let mut table = Self::new(file, names.iter().copied().cloned().collect());
        for (row, item) in (1..).zip(&items) {
            table.push(row, names.iter().map(|&name| item.get(name).cloned().unwrap_or_default()).collect());
        }
        Ok(table)
    }
}

fn positions_in(header: &[String]) -> HashMap<String, Vec<usize>> {
    let mut positions = HashMap::<_, Vec<_>>::default();
    header.iter().enumerate().for_each(|(at, name)| positions.entry(name.to_lowercase()).or_default().push(at));
    let spelt = Vec::from_iter(header.iter().map(|name| (name.clone(), positions[&name.to_lowercase()].clone())));
    positions.extend(spelt);
    positions
}

fn without_returns(cell: &str) -> String {
    if cell.contains('\r') { cell.replace('\r', "") } else { cell.into() }
}

fn check_columns(count: usize) -> Result<(), ImportError> {
    if count > MOST_COLUMNS { Err(ImportError::TooWide) } else { Ok(()) }
}

/// A cell with plain spaces, and without the ways in which people write that there is nothing.
fn cleaned(cell: String) -> String {
    match if cell.is_ascii() { cell } else { cell.replace(['\u{a0}', '\u{2009}', '\u{202f}'], " ") } {
        cell if cell.is_empty() || cell.bytes().any(|it| it.is_ascii_digit()) => cell,
        cell if looks(&cell, "nothing") => String::new(),
        cell if looks(&cell, "accountants_zero") => "$0".into(),
        cell => cell,
    }
}

fn json_items(text: &str) -> Option<Vec<BTreeMap<String, String>>> {
    // Numbers are put in quotes, so that they keep their digits and meet no float.
    let quote = |it: &Captures| if it[0].starts_with('"') { it[0].to_owned() } else { format!("\"{}\"", &it[0]) };
    let whole: Value = serde_json::from_str(&JSON_VALUE.replace_all(text, quote)).ok()?;
    let by_name = |item| {
        let values = flatten("", item);
        let count = values.len();
        Some(BTreeMap::from_iter(values)).filter(|named| named.len() == count)
    };
    whole.get("results").unwrap_or(&whole).as_array()?.iter().map(by_name).collect()
}

/// As a browser trims.
fn trim(text: &str) -> &str {
    text.trim_matches(|c: char| (c.is_whitespace() && c != '\u{85}') || c == '\u{feff}')
}

/// Each value within an object, under a name such as `income.pay`.
fn flatten(name: &str, value: &Value) -> Vec<(String, String)> {
    let text = match value {
        Value::Object(fields) => {
            let prefix = if name.is_empty() { String::new() } else { format!("{name}.") };
            return fields.iter().flat_map(|(key, value)| flatten(&format!("{prefix}{key}"), value)).collect();
        }
        Value::String(text) => trim(text).to_owned(),
        Value::Array(items) if !items.is_empty() => "[…]".into(),
        Value::Null | Value::Array(_) => String::new(),
        other => other.to_string(),
    };
    vec![(name.to_owned(), text)]
}
