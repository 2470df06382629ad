//! A file as rows of text, whether it was CSV or JSON.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use foldhash::HashMap;
use regex::{Captures, Regex};
use serde::Serialize;
use serde_json::Value;

use super::amount::unit_called;
use super::cells::Cells;
use super::{ImportError, OddCell};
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
    /// The columns in which any row has had anything.
    used: BTreeSet<usize>,
    /// The rows that add up others.
    pub(super) totals: Vec<Row>,
    /// The rows that hold no trip, such as a template's unused ones.
    pub(super) blanks: Vec<Row>,
    /// What sets some rows apart, beside their cells. The driver is asked whether those are trips.
    pub(super) signs: BTreeMap<usize, String>,
    /// The lines of words, above the header or below it, each with its row.
    pub(super) remarks: Vec<(usize, String)>,
    /// The cells of those above it.
    titles: Vec<Vec<String>>,
    /// How many rows come before the header.
    pub rows_above: usize,
    /// The rows above the header that may be more than a title.
    pub(super) strays: Vec<usize>,
    is_json: bool,
    /// Where semicolons part the cells, a comma is a decimal point.
    pub(super) decimal_comma: bool,
    /// The decimal marks that its cells show.
    pub(super) marks: BTreeSet<String>,
    /// The zones that followed times in their cells, by row and column.
    pub(super) zones: HashMap<(usize, usize), Written>,
    /// Those that headings seem to end in, by column. EST may as well stand for an estimate.
    pub(super) heading_zones: HashMap<usize, Written>,
    /// The column that gave some of those instead.
    pub(super) zone_column: Option<String>,
    /// What the file has in the cells that were rewritten, by row and column.
    written: BTreeMap<(usize, usize), Box<str>>,
    /// The columns that were split off others, each with that other.
    split: Vec<(usize, usize)>,
    /// The columns that completed its dates.
    pub(super) date_parts: Vec<usize>,
}

#[derive(Clone)]
pub struct Row {
    pub place: Place,
    pub cells: Cells,
    /// Whether the cells that it lacks at its end are taken to be empty.
    pub is_padded: bool,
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
        self.find(column).map_or("", |at| row.cells.get(at))
    }

    /// The row of a number, if it may be a trip.
    pub(super) fn row(&self, number: usize) -> Option<&Row> {
        self.rows.binary_search_by_key(&number, |it| it.place.row).ok().map(|at| &self.rows[at])
    }

    /// Puts the driver's text in a cell, before anything is made of the table.
    pub(super) fn correct(&mut self, row: usize, column: &str, text: &str) -> Result<(), ImportError> {
        let at = self.find(column).ok_or_else(|| ImportError::MissingColumn(column.into()))?;
        if let Some(cells) = row.checked_sub(1).and_then(|it| self.titles.get_mut(it)) {
            cells.resize(cells.len().max(at + 1), String::new());
            cells[at] = text.into();
            self.remarks[row - 1].1 = header::words_in(&cells.join(" "));
            let is_stray = cells.iter().filter(|it| looks(it, "digit")).count() >= header::FEWEST_COLUMNS;
            self.strays.retain(|&it| it != row);
            self.strays.extend(is_stray.then_some(row));
            return Ok(());
        }
        let index = self.rows.binary_search_by_key(&row, |it| it.place.row).or(Err(ImportError::MissingRow(row)))?;
        self.rows[index].cells.set(at, &cleaned(trim(text)));
        self.used.insert(at);
        Ok(())
    }

    /// Gives a column's cells any new text that there is for them. Returns whether there was some.
    pub(super) fn rewrite(&mut self, at: usize, mut text: impl FnMut(&Row, &str) -> Option<String>) -> bool {
        let mut has_changed = false;
        for row in self.rows.iter_mut().chain(&mut self.blanks) {
            let Some(text) = text(row, row.cells.get(at)) else { continue };
            self.written.entry((row.place.row, at)).or_insert_with(|| row.cells.get(at).into());
            row.cells.set(at, &text);
            has_changed = true;
        }
        has_changed
    }

    /// Moves the second half of a column's cells to a new column, and returns its heading.
    pub(super) fn split(&mut self, at: usize, halves: impl Fn(&str) -> Option<[String; 2]>) -> String {
        let (new, heading) = (self.header.len(), format!("{} (end)", self.header[at]));
        let mut ends = HashMap::default();
        self.rewrite(at, |row, cell| {
            let [start, end] = halves(cell)?;
            ends.insert(row.place.row, end);
            Some(start)
        });
        for row in &mut self.rows {
            row.cells.insert(new, &ends.remove(&row.place.row).unwrap_or_default());
        }
        self.split.push((new, at));
        self.used.insert(new);
        self.header.push(heading.clone());
        self.positions = positions_in(&self.header);
        heading
    }

    pub(super) fn is_rewritten(&self, row: &Row, column: &str) -> bool {
        self.find(column).is_some_and(|at| self.written.contains_key(&(row.place.row, at)))
    }

    fn written<'a>(&'a self, row: &'a Row, at: usize) -> &'a str {
        self.written.get(&(row.place.row, at)).map_or(row.cells.get(at), |it| it)
    }

    /// The cells that the file has in a row, each with its column.
    pub(super) fn as_written<'a>(&'a self, row: &'a Row) -> Vec<(usize, &'a str)> {
        let own = row.cells.filled().filter(|(at, _)| self.split.iter().all(|(new, _)| new != at));
        own.map(|(at, _)| (at, self.written(row, at))).filter(|(_, cell)| !cell.is_empty()).collect()
    }

    /// The cell of the file that a row's column comes from.
    pub(super) fn odd_cell(&self, row: &Row, column: &str) -> OddCell {
        let Some(at) = self.find(column) else { return OddCell { column: column.into(), text: String::new() } };
        match self.split.iter().find(|(new, _)| *new == at) {
            Some(&(_, whole)) => OddCell { column: self.header[whole].clone(), text: self.written(row, whole).into() },
            None => OddCell { column: column.into(), text: self.written(row, at).into() },
        }
    }

    pub(super) fn check_single(&self, column: &str) -> Result<(), ImportError> {
        if self.positions(column).len() > 1 { Err(ImportError::RepeatedColumn(column.into())) } else { Ok(()) }
    }

    /// Whether the table leaves it open what this mark means in such as 4.800.
    pub(super) fn doubts(&self, mark: &str) -> bool {
        if self.decimal_comma { !self.marks.iter().eq([mark]) } else { self.marks.iter().eq([","]) }
    }

    /// The cells under a heading, without the empty ones.
    pub(super) fn filled(&self, column: &str) -> Vec<&str> {
        let used = self.positions(column).iter().filter(|it| self.used.contains(it));
        used.flat_map(|&at| self.rows.iter().map(move |row| row.cells.get(at))).filter(|it| !it.is_empty()).collect()
    }

    pub(super) fn check_width(&self, row: &Row) -> Result<(), String> {
        let (cells, columns) = (row.cells.width(), self.header.len());
        if cells == columns || cells < columns && row.is_padded {
            return Ok(());
        }
        Err(format!("it has {cells} cells, and the header has {columns}"))
    }

    /// Finds the decimal marks and the rows that are called totals, and refuses a second table.
    pub(super) fn survey(&mut self) -> Result<(), ImportError> {
        for mark in [".", ","].into_iter().filter(|_| !self.is_json) {
            let shows_it = |cell: &str| cell.as_bytes().contains(&mark.as_bytes()[0]) && FRACTION.is_match(cell);
            self.marks.extend(self.rows.iter().any(|row| row.cells.texts().any(shows_it)).then(|| mark.into()));
        }
        self.rows.retain(|row| !row.cells.is_empty());
        let is_total =
            |row: &mut Row| row.cells.texts().any(|it| looks(it, "total")) && row.cells.texts().any(is_amount);
        self.totals = self.rows.extract_if(.., is_total).collect();
        match if self.is_json { None } else { self.other_headings() } {
            Some(row) => Err(ImportError::OtherHeadings(row)),
            None if self.rows.is_empty() && !self.totals.is_empty() => Err(ImportError::NoTable),
            None => Ok(()),
        }
    }

    fn csv(file: &str, whole: &str) -> Result<Self, ImportError> {
        let text = whole.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
        let Header { offset, above, lines, strays, separator } = header::find(text.as_bytes());
        let (rows_above, remarks) = (above.len(), (1..).zip(above).collect());
        let titles = lines.iter().map(|it| it.split(char::from(separator)).map(String::from).collect()).collect();
        let (above, text) = text.split_at(offset);
        let mut quoting = Quoting::new(separator);
        quoting.take(above.replace(|it| it != '\n', "").as_bytes())?;
        quoting.take(text.as_bytes()).and_then(|()| quoting.end())?;
        // The reader passes over an empty line, which a spreadsheet counts. With a carriage return none is empty.
        let text = text.replace('\n', "\r\n");
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(separator).terminator(csv::Terminator::Any(b'\n')).has_headers(false).flexible(true);
        let (mut reader, mut record) = (builder.from_reader(text.as_bytes()), csv::StringRecord::new());
        reader.read_record(&mut record)?;
        check_columns(record.len())?;
        let header = Vec::from_iter(record.iter().map(|it| without_returns(trim(it)).into_owned()));
        let mut table = Self {
            strays,
            rows_above,
            remarks,
            titles,
            decimal_comma: separator == b';',
            ..Self::new(file, header.clone())
        };
        let mut row = rows_above + 1;
        while reader.read_record(&mut record)? {
            row += 1;
            let cells = || record.iter().map(|it| without_returns(trim(it)));
            if !cells().eq(header.iter().map(String::as_str)) {
                table.push(Place { file: file.into(), row }, record.len(), cells().enumerate());
            }
        }
        Ok(table)
    }

    /// The first row that is no trip and has several of the headings, or no time and several words where other rows have figures,
    /// or that lies between trips and gives a column of amounts another meaning.
    fn other_headings(&self) -> Option<usize> {
        let has_digit = |cell: &str| cell.bytes().any(|it| it.is_ascii_digit());
        let has_figures = Vec::from_iter(self.header.iter().map(|it| {
            let cells = self.filled(it);
            2 * cells.iter().filter(|it| has_digit(it)).count() >= cells.len().max(1)
        }));
        let is_trip =
            |row: &&Row| row.cells.texts().any(is_amount) && row.cells.texts().any(|it| time_of_day(it).is_some());
        let trips = self.rows.iter().find(is_trip).zip(self.rows.iter().rfind(is_trip));
        let has_amounts = |at: usize| has_figures[at] && self.filled(&self.header[at]).into_iter().any(is_amount);
        let has_amounts = Vec::from_iter((0..self.header.len()).map(has_amounts));
        let is_headings = |row: &&Row| {
            let is_word = |cell: &&str| !has_digit(cell) && !cell.starts_with('#');
            let among = |columns: &[bool], at: usize| columns.get(at) == Some(&true);
            let misplaced = row.cells.filled().filter(|it| among(&has_figures, it.0)).map(|it| it.1).filter(is_word);
            let shared = BTreeSet::from_iter(row.cells.texts().filter_map(|cell| self.find(cell)));
            let has_time = || row.cells.texts().any(|cell| time_of_day(cell).is_some());
            let has_amount = || row.cells.texts().any(is_amount);
            let renames = trips.is_some_and(|(first, last)| {
                let mut columns = row.cells.filled();
                (first.place.row..last.place.row).contains(&row.place.row)
                    && columns.any(|(at, cell)| among(&has_amounts, at) && is_word(&cell) && self.renames(at, cell))
            });
            let heads_figures = || misplaced.clone().any(|cell| self.find(cell).is_some());
            shared.len() >= header::FEWEST_COLUMNS && (heads_figures() || !is_trip(row))
                || (renames && !has_amount() || BTreeSet::from_iter(misplaced).len() >= header::FEWEST_COLUMNS)
                    && !has_time()
        };
        // Words below the last figures head nothing.
        let last = self.rows.iter().rfind(|row| row.cells.texts().any(has_digit))?.place.row;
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

    /// Adds a row of so many cells, unless all are empty. They come in order, each with its column.
    pub(super) fn push<'a>(&mut self, place: Place, width: usize, cells: impl Iterator<Item = (usize, Cow<'a, str>)>) {
        let clean = |cell| match cell {
            Cow::Borrowed(cell) => cleaned(cell),
            Cow::Owned(cell) => cleaned(&cell).into_owned().into(),
        };
        let cells = Cells::new(width, cells.map(|(at, cell)| (at, clean(cell))));
        self.used.extend(cells.filled().map(|(at, _)| at));
        self.rows.extend((!cells.is_empty()).then_some(Row { place, cells, is_padded: false }));
    }

    fn json(file: &str, text: &str) -> Result<Self, ImportError> {
        let items = json_items(text).ok_or(ImportError::Json)?;
        let names = Vec::from_iter(BTreeSet::from_iter(items.iter().flat_map(BTreeMap::keys)));
        check_columns(names.len())?;
        let mut table = Self { is_json: true, ..Self::new(file, names.iter().copied().cloned().collect()) };
        for (row, item) in (1..).zip(&items) {
            let cells = item.iter().map(|(name, text)| (names.partition_point(|&it| it < name), text.into()));
            table.push(Place { file: file.into(), row }, names.len(), cells);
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

fn without_returns(cell: &str) -> Cow<'_, str> {
    if cell.contains('\r') { cell.replace('\r', "").into() } else { cell.into() }
}

fn check_columns(count: usize) -> Result<(), ImportError> {
    if count > MOST_COLUMNS { Err(ImportError::TooWide) } else { Ok(()) }
}

/// A cell with plain spaces, and without the ways in which people write that there is nothing.
fn cleaned(cell: &str) -> Cow<'_, str> {
    match if cell.is_ascii() { Cow::from(cell) } else { cell.replace(['\u{a0}', '\u{2009}', '\u{202f}'], " ").into() } {
        cell if cell.is_empty() || cell.bytes().any(|it| it.is_ascii_digit()) => cell,
        cell if looks(&cell, "nothing") => "".into(),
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
