//! The files that a driver gives, as one table.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Cursor, Read};

use zip::ZipArchive;
use zip::result::ZipResult;

use super::amount::units_of;
use super::uber::{self, Sums};
use super::words::is_completed;
use super::workbook::{is_workbook, sheet_as_csv};
use super::{ImportError, Place, Question, Recipe, Skipped, Source, Table, twelve_hours, unused};

pub const MOST_MEGABYTES: u64 = 100;

/// A file's name, and what it holds.
pub type File = (String, Vec<u8>);

/// What an app or a driver wrote, ready to be read.
pub struct Export {
    /// A row for each trip.
    pub table: Table,
    /// As much as can be told of how to read it. The driver may have to add to it.
    pub recipe: Recipe,
    /// Rows that did not get as far as the table.
    pub(super) skipped: Vec<Skipped>,
    /// All that its payments file lists, and the part of that behind each row of the table.
    pub(super) payments: Option<(Sums, Vec<Sums>)>,
    /// What is behind each row, if the table was joined from others.
    pub(super) spans: Option<Vec<Span>>,
    /// The recipe before the driver has said anything.
    pub(super) untold: Recipe,
}

/// The rides or deliveries that make one row.
pub(super) struct Span {
    /// From its start to its end, which may be more than it was worked on.
    pub seconds: u32,
    /// From its start to the first drop-off, if there are several.
    pub shortest_leg_s: Option<u32>,
    pub places: Vec<Place>,
}

impl Export {
    /// Takes one table, or Uber's zip, or the files from inside it.
    pub fn open(given: Vec<File>) -> Result<Self, ImportError> {
        Self::open_sheet(given, None)
    }

    /// The same, where a workbook may have several sheets.
    pub fn open_sheet(given: Vec<File>, sheet: Option<&str>) -> Result<Self, ImportError> {
        let unpacked = given.into_iter().map(|file| unpacked(file, sheet)).collect::<Result<Vec<_>, _>>()?;
        let mut files: Vec<(String, String)> = Vec::new();
        for (name, bytes) in unpacked.into_iter().flatten() {
            let (name, text) = (name.rsplit('/').next().unwrap_or(&name), String::from_utf8_lossy(&bytes));
            let text = text.strip_prefix('\u{feff}').unwrap_or(&text);
            if text.contains('\0') && name.to_lowercase().ends_with(".csv") {
                return Err(ImportError::NoTable);
            }
            // A file that is given twice must not pay twice.
            if !text.contains('\0') && files.iter().all(|(_, earlier)| earlier != text) {
                files.push((name.into(), text.into()));
            }
        }
        let parse = |(name, text): &(String, String)| Table::parse(name, text);
        let mut tables = files.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        if tables.iter().any(uber::is_ubers) {
            return uber::join(&tables);
        }
        if tables.len() > 1 {
            return Err(ImportError::Several);
        }
        let table = tables.pop().filter(|table| !table.rows.is_empty()).ok_or(ImportError::NoTable)?;
        let recipe = Recipe::of(&table);
        let skipped = table.skipped().collect();
        Ok(Self { untold: recipe.clone(), recipe, table, skipped, payments: None, spans: None })
    }

    /// Adds what the driver says of a field to the recipe: its column, its value, its unit or its zone.
    pub fn tell(&mut self, field: String, said: Source) -> Result<(), ImportError> {
        if let Some(column) = &said.column {
            self.table.find(column).ok_or_else(|| ImportError::MissingColumn(column.clone()))?;
            self.recipe.free(column, Some(&field));
            self.recipe.retract_length(column, &field);
        }
        let mapped = said.column.map(|column| Source::of(&self.table, &field, &column));
        // What an empty status means depends on its column.
        let is_status = field == "status";
        let source = self.recipe.fields.entry(field.clone()).or_default();
        if let Some(mapped) = mapped {
            let Source { value, zone, zone_column, .. } = std::mem::take(source);
            let zone = if zone_column.is_some() { zone } else { mapped.zone.clone() };
            let value = if is_status { mapped.value.clone() } else { value };
            *source = Source { value, zone, zone_column, is_told: true, ..mapped };
        }
        source.value = said.value.or(source.value.take());
        source.unit = said.unit.or(source.unit.take());
        source.zone = said.zone.or(source.zone.take());
        said.plus.into_iter().try_for_each(|part| self.add(&field, part))
    }

    fn add(&mut self, field: &str, said: Source) -> Result<(), ImportError> {
        let column = said.column.unwrap_or_default();
        self.table.find(&column).ok_or_else(|| ImportError::MissingColumn(column.clone()))?;
        if units_of(field).is_empty() || field == "surge_pct" {
            return Err(ImportError::NoSum(field.into()));
        }
        self.recipe.free(&column, None);
        // Time is added to a trip's length however that is known, and an end is not asked to give way to it.
        let field = if field == "duration_s" && self.recipe.column("ended_at").is_some() { "added_s" } else { field };
        if field == "added_s" && self.recipe.column("ended_at").is_some() {
            self.recipe.fields.retain(|name, source| name != field || source.is_told);
        }
        let part = Source::of(&self.table, field, &column);
        let unit = said.unit.or(part.unit.clone());
        self.recipe.add(field, Source { unit, is_subtracted: said.is_subtracted, is_told: true, ..part });
        Ok(())
    }

    /// Leaves a column unread, on the driver's word.
    pub fn ignore(&mut self, column: &str) -> Result<(), ImportError> {
        self.table.find(column).ok_or_else(|| ImportError::MissingColumn(column.into()))?;
        self.recipe.free(column, None);
        self.recipe.ignored.push(column.into());
        Ok(())
    }

    /// The columns that nothing reads, but for those that the driver has said to ignore.
    pub fn unused(&self) -> Vec<&String> {
        unused::unused(&self.table, &self.recipe)
    }

    /// Those of them that could change a trip.
    pub fn questions(&self) -> Vec<Question> {
        unused::questions(&self.table, &self.recipe)
    }

    /// Whether the driver has yet to say if its times are AM or PM.
    pub fn lacks_clock(&self) -> bool {
        twelve_hours::is_open(&self.table, &self.recipe)
    }

    /// Each word of its column of statuses, the empty one too, and whether it is known to mean a completed trip or not to.
    pub fn statuses(&self) -> BTreeMap<&str, Option<bool>> {
        let Some(Source { column: Some(column), value, .. }) = self.recipe.fields.get("status") else {
            return BTreeMap::new();
        };
        let meaning = |word: &str| {
            let word = value.as_deref().filter(|_| word.is_empty()).unwrap_or(word);
            is_completed(column, self.recipe.renames.get(word).map_or(word, String::as_str))
        };
        let words = BTreeSet::from_iter(self.table.rows.iter().map(|row| self.table.cell(row, column)));
        words.into_iter().map(|word| (word, meaning(word))).collect()
    }
}

fn unpacked((name, bytes): File, sheet: Option<&str>) -> Result<Vec<File>, ImportError> {
    let files = if bytes.starts_with(b"\xd0\xcf\x11\xe0") {
        return Err(ImportError::OldWorkbook);
    } else if is_workbook(&name, &bytes) {
        vec![(name, sheet_as_csv(&bytes, sheet)?.into())]
    } else if bytes.starts_with(b"PK\x03\x04") {
        entries(&bytes).map_err(|_| ImportError::Zip)?
    } else {
        vec![(name, bytes)]
    };
    let size: u64 = files.iter().map(|(_, bytes)| bytes.len() as u64).sum();
    if size > MOST_MEGABYTES << 20 { Err(ImportError::TooLarge) } else { Ok(files) }
}

/// Most of a zip is places and devices, which are never unpacked. It stops a byte past the limit.
fn entries(zip: &[u8]) -> ZipResult<Vec<File>> {
    let mut archive = ZipArchive::new(Cursor::new(zip))?;
    let names: Vec<_> = archive.file_names().flatten().filter(|name| uber::is_wanted(name)).map(String::from).collect();
    let mut left = (MOST_MEGABYTES << 20) + 1;
    let read = |name: String| {
        let mut bytes = Vec::new();
        left -= archive.by_name(&name)?.take(left).read_to_end(&mut bytes)? as u64;
        Ok((name, bytes))
    };
    names.into_iter().map(read).collect()
}
