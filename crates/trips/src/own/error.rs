//! What can be wrong with a file of trips.

use std::{fmt, io};

use ledgerline_query::TripError;

use super::columns::COLUMNS;

/// Where in a file, counting from 1 as people do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// A line of a CSV file, whose header is line 1.
    Line(u64),
    /// A row of a Parquet file.
    Row(u64),
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Line(line) => write!(f, "line {line}"),
            Self::Row(row) => write!(f, "row {row}"),
        }
    }
}

/// Why a file, or one run of it, cannot be contributed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum ReadError {
    #[error("cannot read the file: {0}")]
    Io(#[from] io::Error),
    #[cfg(not(target_family = "wasm"))]
    #[error("cannot read the Parquet file: {0}")]
    Parquet(#[from] parquet::errors::ParquetError),
    #[error("the Parquet file is damaged")]
    Damaged,
    #[error(
        "its schema has over 10,000 columns, or nests them over 100 deep; save the columns of the trips by themselves"
    )]
    LargeSchema,
    #[error("its lines end in a carriage return alone; save it with line feeds")]
    BareReturn,
    #[error("it is not UTF-8 text; save it as CSV in UTF-8")]
    NotText,
    #[error("it is a gzip file; unpack it first")]
    Gzip,
    #[error("line {0} names another currency; if the pay is in US dollars, delete that line")]
    OtherMoney(usize),
    #[error(
        "{place}, column {column:?}: it is not UTF-8 text; save it as CSV in UTF-8, or give --ignore and the column's name"
    )]
    ExtraNotText { place: Place, column: String },
    #[error("there is no column {0}; a file of trips has the columns {all}", all = COLUMNS.join(", "))]
    MissingColumn(&'static str),
    #[error("there are two columns named {0}")]
    RepeatedColumn(&'static str),
    #[error("column {0} is of a type that cannot be read; store it as text or as whole numbers")]
    ColumnType(&'static str),
    #[error(
        "column started_at holds instants in UTC, so the local time of day is lost; \
         store it as text with the local offset, such as 2024-03-01T17:30:00-05:00"
    )]
    NoLocalTime,
    #[error("{place}, column {column}: the line ends before this column")]
    ShortLine { place: Place, column: String },
    #[error("{place}, column {column}: the header names no such column; put quotes round a value that has a comma")]
    LongLine { place: Place, column: usize },
    #[error(
        "{place}, column {column:?}: {value:?} may be money, a currency or a status, but no such column is read; \
         bring it into the other columns or delete the trips that fell through, or else give --ignore and the column's name"
    )]
    Extra { place: Place, column: String, value: String },
    #[error("{place}, column {column}: {problem}")]
    Value { place: Place, column: &'static str, problem: Problem },
}

impl ReadError {
    /// Whether it is more than a value that is not allowed. One that is not even of its column's kind casts doubt on how
    /// the whole file was written.
    pub fn is_malformed(&self) -> bool {
        let Self::Value { problem, .. } = self else { return true };
        match problem {
            Problem::NotInRange { text, .. } => !is_whole_number(text),
            Problem::Trip(error) => matches!(error, TripError::BadTimestamp(_)),
            Problem::NotText | Problem::Padded(_) => true,
            Problem::Empty | Problem::NotDollars => false,
        }
    }
}

fn is_whole_number(text: &str) -> bool {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = whole.strip_prefix(['+', '-']).unwrap_or(whole);
    !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_digit()) && fraction.bytes().all(|it| it == b'0')
}

/// What is wrong with one value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Problem {
    #[error("it is empty, which only rider_fare_cents may be")]
    Empty,
    #[error("it is not UTF-8 text")]
    NotText,
    #[error(
        "{0:?} has a space beside it, which would make another driver; take the spaces out, and if trips were loaded with \
         them, first withdraw that id, spaces and all"
    )]
    Padded(String),
    #[error("the pay is not in US dollars")]
    NotDollars,
    #[error("{text:?} is not a whole number from {min} to {max}")]
    NotInRange { text: String, min: u64, max: u64 },
    #[error(transparent)]
    Trip(#[from] TripError),
}
