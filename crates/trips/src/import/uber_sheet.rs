//! Uber's tables, whatever they call their columns this year.

use std::sync::LazyLock;

use foldhash::{HashMap, HashMapExt};
use serde::Deserialize;

use super::amount::amount;
use super::table::{Row, Table};
use crate::text::clock::{is_loose, wall_seconds};
use crate::text::embedded;

/// What is known of Uber's files. All but `columns` and `completed` are patterns.
#[derive(Deserialize)]
pub struct Files {
    /// The paths in a zip that may hold a driver's trips or payments.
    pub wanted: String,
    /// The same person's trips as a rider have the same columns.
    pub unwanted: String,
    /// The headings under which each column has been seen.
    columns: HashMap<String, Vec<String>>,
    /// Fits the headings that Uber gives its other times, amounts and flags in a list of trips.
    pub own: String,
    pub completed: Vec<String>,
    /// Fits a line of a delivery's payment: its category, a space and its classification.
    pub delivery: String,
    /// A line is of the first kind that fits it.
    pub kinds: Vec<(super::uber_payments::Kind, String)>,
}

pub static FILES: LazyLock<Files> = LazyLock::new(|| embedded(include_str!("../../recipes/uber-files.json")));

pub struct Sheet<'a> {
    pub table: &'a Table,
    at: HashMap<&'static str, usize>,
}

impl<'a> Sheet<'a> {
    pub fn new(table: &'a Table) -> Self {
        let find = |names: &[String]| names.iter().find_map(|name| table.find(name));
        let at = FILES.columns.iter().filter_map(|(column, names)| Some((column.as_str(), find(names)?)));
        Self { table, at: at.collect() }
    }

    pub fn has(&self, columns: &[&str]) -> bool {
        columns.iter().all(|column| self.at.contains_key(column))
    }

    /// Its heading for a column.
    pub fn heading(&self, column: &str) -> Option<&'a String> {
        self.at.get(column).map(|&at| &self.table.header[at])
    }

    pub fn reads(&self, heading: &str) -> bool {
        self.at.values().any(|&at| self.table.header[at] == heading)
    }

    pub fn is_trips(&self) -> bool {
        self.has(&["requested", "picked_up", "dropped_off"])
    }

    pub fn is_payments(&self) -> bool {
        self.has(&["paid", "amount", "classification", "currency"])
    }

    /// A time that is not as Uber writes them. Payments are matched by the second, and 03/12 may be in March or in December.
    pub fn rewritten_time(&self) -> Option<&'a str> {
        let times =
            |row| ["requested", "requested_utc", "picked_up", "dropped_off", "paid"].map(|it| self.cell(row, it));
        let all = || self.table.rows.iter().flat_map(times);
        let lack_seconds = || all().flat_map(wall_seconds).all(|it| it % 60 == 0);
        all().find(|it| is_loose(it)).or_else(|| self.shared_request().filter(|_| lack_seconds()))
    }

    /// The time of two different rides' requests, whose payments would be taken for one.
    fn shared_request(&self) -> Option<&'a str> {
        let mut ends = HashMap::new();
        let rows = self.table.rows.iter().filter(|_| !self.has(&["courier"]));
        let mut rides = rows.map(|row| (self.cell(row, "requested"), self.cell(row, "dropped_off")));
        rides.find(|&(request, end)| !request.is_empty() && *ends.entry(request).or_insert(end) != end).map(|it| it.0)
    }

    /// Empty if there is no such column.
    pub fn cell(&self, row: &'a Row, column: &str) -> &'a str {
        self.at.get(column).map_or("", |&at| row.cells.get(at))
    }
}

pub fn signed_cents(text: &str) -> Result<i128, String> {
    let (sign, digits) = text.strip_prefix('-').map_or((1, text), |digits| (-1, digits));
    Ok(sign * amount(digits, "cents", Some("dollars"))? as i128)
}
