//! Where each field of a trip is to be found in some kind of export.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_query::Service;
use serde::Deserialize;

use super::consent::Consent;
use super::guess::{currency_checks, date_order, guess};
use super::table::Row;
use super::{Source, Table, swapped_dates, zones};
use crate::text::clock::{Order, date_in, is_dateless};
use crate::text::embedded;
use crate::text::words::{names_other_money, says};

/// The first whose marks a table has is taken.
const MARKED: [&str; 2] = [include_str!("../../recipes/canonical.json"), include_str!("../../recipes/argyle.json")];

/// Beside a trip's own fields and its `currency`, a recipe may give: the date, where `started_at` is only a time of day;
/// the end, in place of `duration_s`; time that the duration leaves out, such as the drive to the pickup; whether the trip
/// was completed; and all that it earned, as a check.
pub(super) const OPTIONAL: [&str; 5] = ["started_on", "ended_at", "added_s", "status", "total_cents"];
pub(super) const NOT_DOLLARS: &str = "the pay is not in US dollars";

/// How to read one kind of export. The driver may add to it.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recipe {
    /// What the driver is told that the file is.
    pub name: String,
    /// What the driver should know that it lacks.
    pub note: Option<String>,
    /// Whether its columns were found by their headings alone.
    #[serde(default)]
    pub guessed: bool,
    /// Whether the file is in Ledgerline's own columns, and so states its trips as they are to be stored.
    #[serde(default)]
    pub own_columns: bool,
    /// Columns by which it is recognised.
    #[serde(default)]
    marks: Vec<String>,
    #[serde(default)]
    pub(super) checks: Vec<Check>,
    /// A pattern for the app's own columns that are known not to matter.
    pub(super) known: Option<String>,
    /// The columns that are to be left unread.
    #[serde(default)]
    pub(super) ignored: Vec<String>,
    /// The start and the end of a row's shift. A row that lasts from one to the other is that shift.
    pub(super) shift_columns: Option<[String; 2]>,
    /// The id of an app's record, and when the app last changed it.
    pub(super) record_columns: Option<[String; 2]>,
    /// Where an app's record began and ended.
    pub(super) address_columns: Option<[String; 2]>,
    /// The column that says whether a trip had a surge, but not how large.
    pub(super) surge_mark: Option<String>,
    /// Whether it has one word for meals, groceries and parcels.
    #[serde(default)]
    pub(super) calls_all_deliveries: bool,
    /// What that word means instead, by the app, and whether that is sure.
    #[serde(skip)]
    pub(super) finer_deliveries: BTreeMap<String, (Service, bool)>,
    /// The column that says how many trips a row stands for.
    pub(super) count_column: Option<String>,
    /// The columns that another reading of the file may have taken for the start.
    #[serde(default)]
    pub(super) other_starts: Vec<String>,
    /// Whether its table is Uber's list of trips, without the payments.
    #[serde(skip)]
    pub(super) is_ubers_list: bool,
    /// Whether its table has dates with the year first.
    #[serde(skip)]
    pub(super) has_stored_dates: bool,
    /// Whether its table's cities are in several time zones.
    #[serde(skip)]
    pub(super) has_several_zones: bool,
    /// Whether all its table's rows have one time.
    #[serde(skip)]
    pub(super) has_one_start: bool,
    /// Whether its table's totals outrank the driver's word on what the pay includes.
    #[serde(skip)]
    pub(super) is_overruled: bool,
    /// The rows that the driver says began on the day after their date.
    #[serde(skip)]
    pub(super) next_day_rows: BTreeSet<usize>,
    #[serde(skip)]
    pub(super) consent: Consent,
    /// By the field's name.
    pub fields: BTreeMap<String, Source>,
    /// The cooperative's names for the file's cities, platforms and services, where they differ.
    #[serde(default)]
    pub renames: BTreeMap<String, String>,
}

/// A row is used only if this column, where the file has it, holds one of these.
#[derive(Clone, Debug, Deserialize)]
pub(super) struct Check {
    pub column: String,
    pub allowed: Vec<String>,
    pub otherwise: String,
}

impl Recipe {
    /// The recipe for a table, which may yet lack some fields.
    pub(super) fn of(table: &Table) -> Self {
        let known =
            MARKED.into_iter().map(embedded::<Self>).find(|it| it.marks.iter().all(|mark| table.find(mark).is_some()));
        let mut recipe = known.map_or_else(|| guess(table, Self::other()), |known| known.fitted(table));
        recipe.has_stored_dates = swapped_dates::has_stored(table);
        let named = recipe.count_column.take();
        let counts = table.header.iter().rev().filter(|&it| Some(it) == named.as_ref() || says(it, "count"));
        recipe.count_column = counts.max_by_key(|it| table.filled(it).len()).cloned();
        if let Some(start) = recipe.fields.get_mut("started_at")
            && let Some(zones) = &start.zone_column
        {
            start.zone = (table.filled(zones).len() < table.rows.len()).then(String::new);
        }
        recipe
    }

    /// A known recipe, without the columns that only other editions of its export have.
    fn fitted(mut self, table: &Table) -> Self {
        for source in self.fields.values_mut() {
            while source.column.as_ref().is_some_and(|it| table.find(it).is_none()) && !source.or.is_empty() {
                source.column = Some(source.or.remove(0));
            }
        }
        self.fields
            .retain(|field, it| !OPTIONAL.contains(&field.as_str()) || it.columns().any(|it| table.find(it).is_some()));
        if self.own_columns {
            self.checks = currency_checks(table, false);
        }
        let start = self.fields.entry("started_at".into()).or_default();
        start.unit = start.column.as_ref().and_then(|column| date_order(&table.filled(column))).map(String::from);
        self
    }

    fn other() -> Self {
        embedded(include_str!("../../recipes/other.json"))
    }

    /// Takes back whatever was guessed or said of a column, unless it is the one of `field`.
    pub(super) fn free(&mut self, column: &str, field: Option<&str>) {
        let is_it = |other: &String| other.to_lowercase() == column.to_lowercase();
        self.ignored.retain(|it| !is_it(it));
        self.count_column.take_if(|it| is_it(it));
        let (mut usual, is_loose) = (Self::other().fields, self.guessed || field.is_none());
        self.fields.retain(|name, source| {
            source.plus.retain(|part| !part.column.as_ref().is_some_and(is_it));
            if !is_loose || Some(name.as_str()) == field || !source.column.as_ref().is_some_and(is_it) {
                return true;
            }
            usual
                .remove(name)
                .map(|usual| *source = Source { plus: std::mem::take(&mut source.plus), ..usual })
                .is_some()
        });
    }

    /// What stands in for a field's empty cells, unless the driver says otherwise.
    pub(super) fn usual_value(field: &str) -> Option<String> {
        Self::other().fields.remove(field)?.value
    }

    /// Adds a column to a field, which may have had none. It never becomes the tip or the bonus that the pay may include.
    pub(super) fn add(&mut self, field: &str, part: Source) {
        let source = self.fields.entry(field.into()).or_default();
        source.candidates.clear();
        if source.column.is_none() {
            source.value = source.value.take().or_else(|| Self::usual_value(field));
        }
        if source.column.is_some() || part.is_subtracted || matches!(field, "tip_cents" | "bonus_cents") {
            source.plus.push(part);
        } else {
            *source = Source { value: source.value.take(), plus: std::mem::take(&mut source.plus), ..part };
        }
    }

    pub(super) fn date_order(&self) -> Order {
        self.fields.values().filter_map(|source| Order::called(source.unit.as_deref()?)).max().unwrap_or_default()
    }

    pub(super) fn column(&self, field: &str) -> Option<&str> {
        self.fields.get(field)?.column.as_deref()
    }

    /// The driver's answer to one of the questions about the whole table, in lower case.
    pub(super) fn said(&self, question: &str) -> Option<String> {
        Some(self.fields.get(question)?.value.as_ref()?.to_lowercase())
    }

    pub(super) fn answer(&self, question: &str) -> Option<bool> {
        self.said(question).filter(|it| it == "yes" || it == "no").map(|it| it == "yes")
    }

    /// What the driver calls one of the file's names.
    pub(super) fn renamed<'a>(&'a self, text: &'a str) -> &'a str {
        self.renames.get(text).map_or(text, String::as_str)
    }

    /// A field's own cell in a row.
    pub(super) fn cell<'a>(&self, table: &Table, row: &'a Row, field: &str) -> &'a str {
        self.fields.get(field).map_or("", |it| it.cell(table, row))
    }

    /// A row's date, as it is written.
    pub(super) fn day<'a>(&self, table: &Table, row: &'a Row) -> &'a str {
        let start = self.cell(table, row, self.timed());
        date_in(if is_dateless(start) { self.cell(table, row, "started_on") } else { start })
    }

    pub(super) fn has(&self, field: &str) -> bool {
        self.fields.get(field).is_some_and(|it| it.column.is_some() || it.has_value())
    }

    /// The field that says when a trip was. A table with only an end and a length is read back from its end.
    pub(super) fn timed(&self) -> &'static str {
        let has_start =
            self.has("started_at") || self.fields.get("started_at").is_some_and(|it| !it.candidates.is_empty());
        if has_start || self.column("ended_at").is_none() || !self.has("duration_s") {
            "started_at"
        } else {
            "ended_at"
        }
    }

    /// Has the end asked about as a start is, for as long as it stands in for one.
    pub(super) fn settle_end(&mut self, table: &Table) {
        let stands_in = self.timed() == "ended_at";
        let Some(end) = self.fields.get_mut("ended_at") else { return };
        end.unit.take_if(|it| it.is_empty());
        if let Some(column) = end.column.as_ref().filter(|_| stands_in) {
            let Source { unit, zone, has_half_days, .. } = Source::of(table, "started_at", column);
            (end.unit, end.has_half_days) = (end.unit.take().or(unit), has_half_days);
            let start = self.fields.entry("started_at".into()).or_default();
            start.zone = start.zone.take().or(zone);
        }
    }

    /// With what follows from the rest, and so is never asked. Cities of the United States pay in dollars, and have their zone.
    pub(super) fn implied(&self, table: &Table) -> Self {
        let mut recipe = self.clone();
        let Some(zones) = zones::of_cities(table, self) else { return recipe };
        let names_other_money = table.header.iter().any(|it| names_other_money(it));
        if self.guessed
            && !names_other_money
            && !self.has("currency")
            && self.fields.get("currency").is_none_or(|it| it.candidates.is_empty())
        {
            recipe.fields.entry("currency".into()).or_default().value = Some("usd".into());
        }
        if let Some(start) = recipe.fields.get_mut("started_at").filter(|it| it.zone.as_deref() == Some(""))
            && zones::are_on_the_clock(table, self)
        {
            start.zone = zones.first().map(|&it| it.into());
        }
        recipe
    }

    /// Whether a field is a length that no row needs, since an end gives all of it.
    pub fn is_outranked(&self, table: &Table, field: &str) -> bool {
        if field != "duration_s" || self.timed() == "ended_at" || self.fields.get(field).is_some_and(|it| it.is_told) {
            return false;
        }
        let is_filled =
            |field, row| self.fields.get(field).is_some_and(|it| it.parts().any(|it| !it.cell(table, row).is_empty()));
        self.column("ended_at").is_some()
            && table.rows.iter().all(|row| is_filled("ended_at", row) || !is_filled(field, row))
    }

    /// Each source that some row needs, and each that is added to one, with its field.
    pub(super) fn parts_read(&self, table: &Table) -> impl Iterator<Item = (&str, &Source)> {
        let read = self.fields.iter().filter(|(field, _)| !self.is_outranked(table, field));
        read.flat_map(|(field, source)| source.parts().map(move |part| (field.as_str(), part)))
    }
}
