//! The files that a driver gives, as one table.

use std::io::{Cursor, Read};

use zip::ZipArchive;
use zip::result::ZipResult;

use super::uber::{self, Sums};
use super::{ImportError, Place, Recipe, Skipped, Source, Table};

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
        Ok(Self { untold: recipe.clone(), recipe, table, skipped: Vec::new(), payments: None, spans: None })
    }

    /// Adds what the driver says of a field to the recipe: its column, its value, its unit or its zone.
    pub fn tell(&mut self, field: String, said: Source) -> Result<(), ImportError> {
        if let Some(column) = &said.column {
            self.table.find(column).ok_or_else(|| ImportError::MissingColumn(column.clone()))?;
            self.recipe.free(column, &field);
            self.recipe.retract_length(column, &field);
        }
        let mapped = said.column.map(|column| Source::of(&self.table, &field, &column));
        let source = self.recipe.fields.entry(field).or_default();
        if let Some(mapped) = mapped {
            *source = Source { value: source.value.take(), ..mapped };
        }
        source.value = said.value.or(source.value.take());
        source.unit = said.unit.or(source.unit.take());
        source.zone = said.zone.or(source.zone.take());
        Ok(())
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
