//! The files that a driver gives, as one table.

use std::io::{Cursor, Read};

use zip::ZipArchive;
use zip::result::ZipResult;

use super::uber::{self, Sums};
use super::{ImportError, Recipe, Skipped, Table};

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
}

impl Export {
    /// Takes one table, or Uber's zip, or the files from inside it.
    pub fn open(given: Vec<File>) -> Result<Self, ImportError> {
        let mut files: Vec<File> = Vec::new();
        for file in given {
            for (name, bytes) in unzipped(file)? {
                // A file that is given twice must not pay twice.
                if !bytes.contains(&0) && files.iter().all(|(_, earlier)| *earlier != bytes) {
                    files.push((name, bytes));
                }
            }
        }
        let parse = |(name, bytes): &File| {
            Table::parse(name.rsplit('/').next().unwrap_or(name), &String::from_utf8_lossy(bytes))
        };
        let mut tables = files.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        if tables.iter().any(uber::is_ubers) {
            return uber::join(&tables);
        }
        if tables.len() > 1 {
            return Err(ImportError::Several);
        }
        let table = tables.pop().filter(|table| !table.rows.is_empty()).ok_or(ImportError::NoTable)?;
        Ok(Self { recipe: Recipe::of(&table), table, skipped: Vec::new(), payments: None })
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
