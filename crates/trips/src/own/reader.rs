//! A file as a stream of contributions.

use std::fs::File;
use std::io::{Cursor, Read};
use std::path::Path;

use ledgerline_query::{Origin, Schema, Trip};

use super::columns::{DRIVER_ID, Source};
use super::csv_file::CsvSource;
use super::error::{Problem, ReadError};
use super::extra::Extra;
use super::parquet_file::ParquetSource;
use crate::text::GZIP;

/// Consecutive rows with one `driver_id`: one contribution.
#[derive(Debug)]
pub struct Run {
    /// Whose they are.
    pub driver_id: String,
    /// The index of the first, counting the file's trips from 0.
    pub first_row: u64,
    /// How many there are.
    pub rows: u64,
    /// All of them, or else the first malformed value among them, or else the first that is not allowed.
    pub trips: Result<Vec<Trip>, ReadError>,
    /// What kind of file they are from.
    pub origin: Origin,
}

/// The size of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Its contributions.
    pub runs: u64,
    /// Its trips.
    pub rows: u64,
}

/// Yields a file's runs. A bad value spoils only its own run. An error in the file's structure ends the stream, without
/// the run that it interrupts, which may not be whole.
pub struct Reader {
    source: Option<Box<dyn Source>>,
    /// The source's, less those that are to be ignored.
    extras: Vec<Option<Extra>>,
    needs_driver: bool,
    schema: Schema,
    origin: Origin,
    current: Option<Run>,
    rows_read: u64,
}

impl Reader {
    /// Opens a CSV or Parquet file, whatever its name, whose trips are to be checked against `schema`.
    pub fn open(path: impl AsRef<Path>, schema: &Schema) -> Result<Self, ReadError> {
        Self::new(path.as_ref(), schema, true)
    }

    /// Opens one driver's own file. If it has no `driver_id` column, it is one run with an empty id.
    pub fn own(path: impl AsRef<Path>, schema: &Schema) -> Result<Self, ReadError> {
        Self::new(path.as_ref(), schema, false)
    }

    fn new(path: &Path, schema: &Schema, needs_driver: bool) -> Result<Self, ReadError> {
        let (file, mut magic) = (File::open(path)?, Vec::new());
        (&file).take(4).read_to_end(&mut magic)?;
        let source: Box<dyn Source> = match magic.as_slice() {
            b"PAR1" => Box::new(ParquetSource::new(file, needs_driver)?),
            start if start.starts_with(GZIP) => return Err(ReadError::Gzip),
            _ => Box::new(CsvSource::new(Cursor::new(magic).chain(file), needs_driver)?),
        };
        let origin = if source.is_zoneless() { Origin::Zoneless } else { Origin::Columns };
        let extras = source.extras().iter().cloned().map(Some).collect();
        Ok(Self {
            source: Some(source),
            extras,
            needs_driver,
            schema: schema.clone(),
            origin,
            current: None,
            rows_read: 0,
        })
    }

    /// Passes over these columns, though they may be money or a status.
    pub fn ignoring(mut self, columns: &[String]) -> Self {
        for extra in &mut self.extras {
            extra.take_if(|it| columns.iter().any(|column| column.to_lowercase() == it.heading.to_lowercase()));
        }
        self
    }

    /// Reads to the end, so that a bad file can be refused before any of it is sent.
    pub fn check(mut self) -> Result<Totals, ReadError> {
        self.try_fold(Totals::default(), |totals, run| {
            Ok(Totals { runs: totals.runs + 1, rows: totals.rows + run?.trips?.len() as u64 })
        })
    }

    fn next_run(&mut self) -> Result<Option<Run>, ReadError> {
        let Some(source) = &mut self.source else { return Ok(None) };
        while let Some(record) = source.next()? {
            for (extra, value) in self.extras.iter_mut().zip(&record.extras) {
                let Some(extra) = extra else { continue };
                let Ok(value) = str::from_utf8(value.trim_ascii()) else {
                    return Err(ReadError::ExtraNotText { place: record.place, column: extra.heading.clone() });
                };
                if extra.matters(value, &record) {
                    let value = value.chars().take(40).collect();
                    return Err(ReadError::Extra { place: record.place, column: extra.heading.clone(), value });
                }
            }
            let driver_id = String::from_utf8_lossy(record.cells[DRIVER_ID]);
            // It may be the last driver's row, whose run would then not be whole.
            if self.needs_driver && driver_id.trim().is_empty() {
                return Err(ReadError::Value { place: record.place, column: "driver_id", problem: Problem::Empty });
            }
            // Trimming would give another key to a driver who was loaded with the spaces.
            if self.needs_driver && driver_id.trim() != driver_id {
                let problem = Problem::Padded(driver_id.into());
                return Err(ReadError::Value { place: record.place, column: "driver_id", problem });
            }
            let driver_id = driver_id.trim();
            let ended = self.current.take_if(|run| run.driver_id != driver_id);
            let run = self.current.get_or_insert_with(|| Run {
                driver_id: driver_id.into(),
                first_row: self.rows_read,
                rows: 0,
                trips: Ok(Vec::new()),
                origin: self.origin.clone(),
            });
            run.rows += 1;
            self.rows_read += 1;
            match (&mut run.trips, record.trip(&self.schema)) {
                (Ok(trips), Ok(trip)) => trips.push(trip),
                (Ok(_), Err(error)) => run.trips = Err(error),
                (Err(first), Err(error)) if error.is_malformed() && !first.is_malformed() => *first = error,
                (Err(_), _) => {}
            }
            if ended.is_some() {
                return Ok(ended);
            }
        }
        Ok(self.current.take())
    }
}

impl Iterator for Reader {
    type Item = Result<Run, ReadError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_run().inspect_err(|_| self.source = None).transpose()
    }
}
