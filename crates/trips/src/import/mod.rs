//! One driver's export from an app, turned into trips by a [`Recipe`]. A row that cannot be used is set aside with the
//! reason, since an export always has some.
//!
//! `web/src/trips` does the same in a browser, from the same `recipes/`. The two must agree to the cent, or a trip that
//! is sent from both would count twice. `tests/exports` holds them together.

mod amount;
mod clock;
mod recipe;
mod row;
mod table;

use ledgerline_query::{Schema, Trip};
use serde::Serialize;

pub use self::recipe::{Recipe, Source};
use self::row::Row;
pub use self::table::Table;

/// Why nothing can be read from an export.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum ImportError {
    #[error("it is not a CSV file: {0}")]
    Csv(#[from] csv::Error),
    #[error("it is not a JSON list of activities")]
    Json,
    #[error("a trip has no field {0}")]
    UnknownField(String),
    #[error("there is no column {0}")]
    MissingColumn(String),
    #[error("nothing says where to find {}", .0.join(", "))]
    Unmapped(Vec<&'static str>),
}

/// What an export holds.
#[derive(Debug, Default, Serialize)]
pub struct Imported {
    /// In the order of the file.
    pub trips: Vec<Trip>,
    /// The rows that make no trip.
    pub skipped: Vec<Skipped>,
}

/// A row that makes no trip.
#[derive(Debug, Serialize)]
pub struct Skipped {
    /// Counts from 1, with a CSV file's header and without its blank lines.
    pub row: usize,
    /// For the driver to read.
    pub reason: String,
}

/// Reads every row of `table`.
pub fn import(table: &Table, recipe: &Recipe, schema: &Schema) -> Result<Imported, ImportError> {
    recipe.check(table)?;
    let mut imported = Imported::default();
    for (row, cells) in (table.first_row..).zip(&table.rows) {
        match (Row { table, cells, recipe }).trip(schema) {
            Ok(trip) => imported.trips.push(trip),
            Err(reason) => imported.skipped.push(Skipped { row, reason }),
        }
    }
    Ok(imported)
}
