//! One driver's export from an app, turned into trips by a [`Recipe`]. A row that cannot be used is set aside with the
//! reason, since an export always has some.
//!
//! Nothing is saved on a guess:
//!
//! 1. Every cell is used, or agrees with what is used, or cannot change a trip, or is put to the driver. `unused` and `agreeing`
//!    see to that for columns, and `strays` and `left_out` for rows.
//! 2. What the driver has [`Said`] is heard before anything is made of the file. A value that its row does not state needs their `consent`.
//! 3. The checks come last: only `Reading::vet` gives out trips, and it changes none.
//!
//! The driver's page runs this too, as WebAssembly, through a [`Form`]. It translates each message by its template.

mod agreeing;
mod amount;
mod carrying;
mod cells;
mod consent;
mod copies;
mod dates;
mod doubts;
mod export;
mod form;
mod guess;
mod inert;
mod layout;
mod left_out;
mod marks;
mod nights;
mod opened;
mod plausible;
mod ranges;
mod reading;
mod recipe;
mod remarks;
mod rereadings;
mod row;
mod said;
mod services;
mod shaping;
mod source;
mod stacks;
mod strays;
mod sums;
mod swapped_dates;
mod table;
mod times;
mod totals;
mod twelve_hours;
mod uber;
mod uber_matching;
mod uber_payments;
mod uber_sheet;
mod unpacking;
mod unsaid;
mod unused;
mod workbook;
mod workbook_xml;
mod zones;

use ledgerline_query::{Origin, Schema, Traits, Trip};
use serde::Serialize;

pub use self::consent::{Change, Proposal};
pub use self::doubts::Doubt;
pub use self::export::{Ambiguity, Export};
pub use self::form::{Form, Sitting};
pub use self::opened::{Contents, File, Opened};
pub use self::plausible::oddity;
use self::reading::Reading;
pub use self::recipe::Recipe;
pub use self::said::Said;
pub use self::source::Source;
pub use self::table::{Place, Table};
pub use self::totals::dollars;
pub use self::uber_payments::Sums;
pub use self::unused::Question;
pub use self::workbook::is_workbook;
use crate::text::quoting::StrayQuote;
pub use crate::text::words::slug;

/// Why nothing can be read from an export.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum ImportError {
    #[error("it is not a CSV file: {0}")]
    Csv(#[from] csv::Error),
    #[error(transparent)]
    Quote(#[from] StrayQuote),
    #[error("there are two columns named {0}")]
    RepeatedColumn(String),
    #[error("it is not a JSON list of activities")]
    Json,
    #[error("line {line} of {file} is not UTF-8 text. In your spreadsheet, save it as CSV UTF-8, or as .xlsx")]
    NotText { file: String, line: usize },
    #[error("{0} is a gzip file. Unpack it first")]
    Gzip(String),
    #[error("{0} is not one of Uber's files. Choose one at a time")]
    NotUbers(String),
    #[error("a spreadsheet has rewritten its dates and times, such as \"{0}\". Give the export as it came")]
    Resaved(String),
    #[error("the zip is not Uber's. Unpack it first")]
    OtherZip,
    #[error("the zip is damaged")]
    Zip,
    #[error("its tables are over {} MB", unpacking::MOST_MEGABYTES)]
    TooLarge,
    #[error("the workbook is damaged. Open it in your spreadsheet, and save it again")]
    Workbook,
    #[error("the workbook is empty")]
    EmptyWorkbook,
    #[error(
        "the workbook unpacks to over {} MB, or has cells beyond column CZ or row 99,999. Save the sheet of trips as CSV",
        workbook::MOST_MEGABYTES
    )]
    LargeWorkbook,
    #[error("it is in Excel's old format, or has a password. Save it as .xlsx, with no password")]
    OldWorkbook,
    #[error("it is not known which sheet has the trips: {}", .0.join(", "))]
    Sheets(Vec<String>),
    #[error("it has over {} columns", table::MOST_COLUMNS)]
    TooWide,
    #[error("row {0} has other headings. Put each table in a file of its own")]
    OtherHeadings(usize),
    #[error("row {0} says that the pay is not in US dollars. If it is, correct that row")]
    OtherMoney(usize),
    #[error("it holds no table of trips. Save a spreadsheet as CSV first, in UTF-8")]
    NoTable,
    #[error("it has several tables, and is not Uber's. Choose one at a time")]
    Several,
    #[error("Uber's list of trips does not say what you were paid. Give the whole zip, or its payments file too")]
    NoPayments,
    #[error("Uber's payments do not say how long you worked. Give the whole zip, or its trips file too")]
    NoTrips,
    #[error("it has several files of payments. Give one export at a time")]
    SeveralPayments,
    #[error("row {row} of its payments: {why}")]
    Payment { row: usize, why: String },
    #[error("{0}")]
    Implausible(String),
    #[error("a trip has no field {0}")]
    UnknownField(String),
    #[error("there is no column {0}")]
    MissingColumn(String),
    #[error("row {0} is not among its trips")]
    MissingRow(usize),
    #[error("it does not give {}", .0.join(", "))]
    Unmapped(Vec<String>),
    #[error("{0} is not an amount that columns can be added to")]
    NoSum(String),
    #[error("it is not known what to do with {}", Vec::from_iter(.0.iter().map(|it| it.column.as_str())).join(", "))]
    Unused(Vec<Question>),
    #[error("{column} is added on top of the pay, and yet the pay is said to include such amounts")]
    MayBeIncluded { column: String, field: &'static str, question: &'static str },
    #[error("{0} has amounts of both signs. Write those that are to be taken off with a minus, and add the column")]
    BothSigns(String),
    #[error("in row {row}, {column} is {stated}, but the pay, the tip and the bonus come to {found}")]
    Total { row: usize, column: String, stated: String, found: String },
    #[error(
        "row {row} gives {stated} as the total of {column}, but the rows above it come to {found}. Correct it, or delete that row"
    )]
    Sum { row: usize, column: String, stated: String, found: String },
    #[error("its rows are shifts or days, since {0} counts several trips in each. The pool takes a row for each trip")]
    Shifts(String),
    #[error("its rows look like shifts or days. The pool takes a row for each trip")]
    MayBeShifts,
    #[error("it is not known whether some rows are trips, such as row {}: {}", .0[0].row, .0[0].reason)]
    Doubts(Vec<Doubt>),
    #[error("some rows need your word, such as row {}", .0[0].rows[0].row)]
    Proposals(Vec<Proposal>),
    #[error("{} of its rows would be left out, and the rest may misstate your pay", .0.len())]
    LeftOut(Vec<Skipped>),
}

/// What an export holds.
#[derive(Debug, Default, Serialize)]
pub struct Imported {
    /// In the order of the file, or Uber's in order of time.
    pub trips: Vec<Trip>,
    /// Where each of them is in the export. One that was merged has several rows.
    #[serde(skip)]
    pub places: Vec<Vec<Place>>,
    /// How they are to be known again.
    #[serde(skip)]
    pub origin: Origin,
    /// The rows that make no trip.
    pub skipped: Vec<Skipped>,
    /// The rows that the driver is asked about, or has been.
    #[serde(skip)]
    pub doubts: Vec<Doubt>,
    /// The seconds that were taken off trips which were driven at once, so that none counts twice.
    #[serde(skip)]
    pub shared_s: u64,
    /// If it has a file of payments.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payments: Option<Payments>,
}

/// A trip, with all that its tag is made of.
#[derive(Clone, Debug, Serialize)]
pub struct Read {
    /// As it is stored.
    #[serde(flatten)]
    pub trip: Trip,
    #[serde(flatten)]
    traits: Option<Traits>,
}

/// How the trips square with the export's own payments.
#[derive(Debug, Serialize)]
pub struct Payments {
    /// All that are in US dollars.
    pub all: Sums,
    /// Those behind the trips.
    pub imported: Sums,
}

/// A row that makes no trip.
#[derive(Clone, Debug, Serialize)]
pub struct Skipped {
    /// Which.
    #[serde(flatten)]
    pub place: Place,
    /// For the driver to read.
    pub reason: String,
    /// The one cell that is to blame, which the driver can correct.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cell: Option<OddCell>,
}

/// A cell that cannot be read.
#[derive(Clone, Debug, Serialize)]
pub struct OddCell {
    /// Its heading.
    pub column: String,
    /// What it holds, which may be nothing.
    pub text: String,
}

impl Skipped {
    fn new(place: Place, reason: impl Into<String>) -> Self {
        Self { place, reason: reason.into(), cell: None }
    }
}

/// Reads every row, unless something has yet to be said about them or the trips make no sense.
pub fn import(export: &Export, schema: &Schema) -> Result<Imported, ImportError> {
    Reading::of(export, schema)?.vet()
}
