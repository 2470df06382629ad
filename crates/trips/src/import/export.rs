//! The files that a driver gives, as one table.

use std::io::{Cursor, Read};

use zip::ZipArchive;
use zip::result::ZipResult;

use super::amount::units_of;
use super::uber::{self, Sums};
use super::{ImportError, Place, Question, Recipe, Skipped, Source, Table, unused};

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
        let mut files: Vec<(String, String)> = Vec::new();
        for (name, bytes) in given.into_iter().map(unzipped).collect::<Result<Vec<_>, _>>()?.into_iter().flatten() {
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
}

fn unzipped((name, bytes): File) -> Result<Vec<File>, ImportError> {
    let files = if bytes.starts_with(b"PK\x03\x04") {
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
