//! One driver's export from an app, turned into trips by a [`Recipe`]. A row that cannot be used is set aside with the
//! reason, since an export always has some.
//!
//! The driver's page runs this too, as WebAssembly, through a [`Form`]. It translates each message by its template.

mod amount;
mod clock;
mod doubts;
mod export;
mod form;
mod guess;
mod layout;
mod left_out;
mod marks;
mod nights;
mod offsets;
mod plausible;
mod recipe;
mod remarks;
mod rereadings;
mod row;
mod services;
mod source;
mod sums;
mod swapped_dates;
mod table;
mod totals;
mod twelve_hours;
mod uber;
mod unpacking;
mod unused;
mod words;
mod workbook;
mod workbook_xml;

use std::collections::HashMap;

use ledgerline_query::{Origin, Schema, Traits, Trip};
use regex_lite::Regex;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::clock::time_of_day;
pub use self::doubts::Doubt;
pub use self::export::{Ambiguity, Export, File};
pub use self::form::{Form, Said};
pub use self::plausible::oddity;
pub use self::recipe::Recipe;
use self::row::RowReader;
pub use self::source::Source;
pub use self::table::{Place, Table};
pub use self::totals::dollars;
pub use self::uber::Sums;
pub use self::unused::Question;
pub use self::words::slug;
pub(crate) use self::words::{
    answers_heading, heads_undone, is_a_currency, is_bare_rate, is_completed, is_undone, looks, says, shows_statuses,
    speaks_of_other_money, words,
};
pub use self::workbook::is_workbook;
use crate::StrayQuote;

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
    /// If it has a file of payments.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payments: Option<Payments>,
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
}

/// Reads every row, unless something has yet to be said about them or the trips make no sense.
pub fn import(export: &Export, schema: &Schema) -> Result<Imported, ImportError> {
    let imported = read(export, schema)?;
    vet(export, &imported).map(|()| imported)
}

/// The trips, which are yet to be vetted.
fn read(export: &Export, schema: &Schema) -> Result<Imported, ImportError> {
    let Export { table, recipe, .. } = export;
    plausible::check_counts(table, recipe)?;
    recipe.check(table)?;
    let questions = export.questions();
    if !questions.is_empty() {
        return Err(ImportError::Unused(questions));
    }
    totals::check_included(table, recipe)?;
    totals::check_signs(table, recipe)?;
    totals::check_columns(table, recipe)?;
    read_rows(export, schema)
}

/// Whether the trips may be sent.
fn vet(export: &Export, imported: &Imported) -> Result<(), ImportError> {
    let Export { table, recipe, .. } = export;
    if let Some(why) = plausible::doubt(&imported.trips) {
        return Err(ImportError::Implausible(why));
    }
    if plausible::may_be_shifts(table, recipe, &imported.trips) {
        return Err(ImportError::MayBeShifts);
    }
    if imported.doubts.first().is_some_and(|it| doubts::is_real(recipe, it.row).is_none()) {
        return Err(ImportError::Doubts(imported.doubts.clone()));
    }
    let lost = left_out::unagreed(export, imported);
    if lost.is_empty() { Ok(()) } else { Err(ImportError::LeftOut(lost)) }
}

/// The rows that are in doubt are among the trips, unless the driver has said otherwise.
fn read_rows(export: &Export, schema: &Schema) -> Result<Imported, ImportError> {
    let Export { table, recipe, skipped, payments, spans, .. } = export;
    let mut recipe = recipe.clone();
    recipe.is_overruled = totals::overrule(table, &recipe);
    if recipe.answer("next_day") == Some(true) {
        recipe.next_day_rows = nights::past_midnight(table, &recipe).into_keys().collect();
    }
    let recipe = &recipe;
    let read = Vec::from_iter(table.rows.iter().map(|row| RowReader { table, row, recipe }.trip(schema)));
    let readable = table.rows.iter().zip(&read).filter_map(|(row, trip)| Some((row, trip.as_ref().ok()?)));
    let doubts = doubts::find(table, recipe, schema, &Vec::from_iter(readable));
    let mut imported = Imported { skipped: skipped.clone(), ..Imported::default() };
    let (mut used, mut seen) = (Vec::new(), HashMap::new());
    for (index, (row, trip)) in table.rows.iter().zip(read).enumerate() {
        let places = spans.as_ref().map_or_else(|| vec![row.place.clone()], |spans| spans[index].places.clone());
        if let (Some(reason), Ok(trip)) = (doubts.get(&row.place.row), &trip) {
            imported.doubts.push(Doubt { row: row.place.row, reason: reason.clone(), trip: trip.clone() });
        }
        let kept = |trip: Trip| {
            if doubts.contains_key(&row.place.row) && doubts::is_real(recipe, row.place.row) == Some(false) {
                return Err(left_out::DISOWNED.into());
            }
            match *seen.entry(trip.clone()).or_insert(index) {
                first if first == index => Ok(trip),
                first if recipe.guessed && table.rows[first].cells != row.cells => Err(left_out::TWIN.into()),
                _ => Err(left_out::REPEATED.into()),
            }
        };
        match trip.and_then(kept) {
            Ok(trip) => {
                totals::check_row(
                    table,
                    recipe,
                    row,
                    (trip.base_pay_cents + trip.tip_cents + trip.bonus_cents).into(),
                )?;
                imported.places.push(places);
                imported.trips.push(trip);
                used.push(index);
            }
            Err(reason) => {
                imported.skipped.extend(places.into_iter().map(|place| Skipped { place, reason: reason.clone() }))
            }
        }
    }
    let traits = |(&index, trip)| traits(export, recipe, schema, index, trip);
    imported.origin = Origin::Export { traits: used.iter().zip(&imported.trips).map(traits).collect() };
    imported.skipped.sort_by(|a, b| a.place.cmp(&b.place));
    imported.payments = payments
        .as_ref()
        .map(|(all, by_row)| Payments { all: *all, imported: used.iter().map(|&index| by_row[index]).sum() });
    Ok(imported)
}

/// A trip that rests on the driver's word may come again with another word, and so is known by its time, as an export's is.
fn traits(export: &Export, recipe: &Recipe, schema: &Schema, index: usize, trip: &Trip) -> Option<Traits> {
    let Export { table, spans, untold, .. } = export;
    let stated = RowReader { table, row: &table.rows[index], recipe: untold };
    let told = RowReader { recipe, ..stated };
    let span = spans.as_ref().map(|spans| &spans[index]);
    (!recipe.own_columns || stated.trip(schema).as_ref() != Ok(trip)).then(|| Traits {
        span_s: span.map_or(trip.duration_s, |it| it.seconds),
        shortest_leg_s: span.and_then(|it| it.shortest_leg_s),
        is_platform_told: stated.platform(schema) != Some(&trip.platform),
        is_typed: recipe.guessed,
        other_starts: told.other_starts(trip.started_at),
        rereadings: rereadings::rereadings(&told, trip.started_at.local()),
        is_day_told: recipe.day(table, told.row).is_empty(),
    })
}

fn embedded<T: DeserializeOwned>(json: &str) -> T {
    serde_json::from_str(json).expect("the tests read each file of recipes/")
}

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("the tests compile each")
}
