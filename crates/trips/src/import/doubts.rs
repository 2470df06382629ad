//! Rows of a driver's table that can be read as trips, though arithmetic or their looks speak against it. The driver decides.

use std::collections::{BTreeMap, HashSet};

use ledgerline_query::{Schema, Service, Trip};
use serde::Serialize;

use super::amount::stand_in;
use super::row::RowReader;
use super::stacks::span;
use super::sums::{Summand, sums_among};
use super::table::Row;
use super::totals::EARNED;
use super::{Recipe, Table, copies};
use crate::text::clock::time_of_day;
use crate::text::words::looks;

const TOTAL: &str = "it looks like a total of other rows";
const SHIFT_S: u32 = 3 * 3600;

/// A row that is saved only if the driver says that it is a trip.
#[derive(Clone, Debug, Serialize)]
pub struct Doubt {
    /// Counts from 1, as a spreadsheet does.
    pub row: usize,
    /// For the driver to read.
    pub reason: String,
    /// What it would be saved as.
    pub trip: Trip,
}

/// The reason for each, by its row.
pub fn find(table: &Table, recipe: &Recipe, schema: &Schema, read: &[(&Row, &Trip)]) -> BTreeMap<usize, String> {
    if !recipe.guessed {
        let reason = |&(row, trip): &(&Row, &Trip)| {
            // An app's own record of a delivery or a batch is seldom as long as a ride may be.
            let count = recipe.count_column.as_ref().and_then(|it| stand_in(table.cell(row, it), "count").ok());
            let most_s = if trip.service == Service::Delivery || count > Some(1) { SHIFT_S / 2 } else { SHIFT_S };
            let length = shift_length(trip, most_s).filter(|_| recipe.shift_columns.is_some()).map(String::from);
            Some((row.place.row, length.or_else(|| table.signs.get(&row.place.row).cloned())?))
        };
        let mut found = copies::likely(table, recipe, read);
        found.extend(read.iter().filter_map(reason));
        let records = read.iter().map(|(row, trip)| (row.place.row, *trip)).filter(|_| recipe.record_columns.is_some());
        for [shorter, longer] in overlapping(records.filter(|it| !found.contains_key(&it.0)).collect()) {
            found.extend(may_be_one(shorter.1, longer.1).then(|| (shorter.0, copies::copy_of(longer.0))));
        }
        return found;
    }
    let trips = read.iter().map(|(row, trip)| summand(row, trip)).collect();
    let sums = &sums_among(trips) | &sums_of_offers(table, recipe, schema, read.len());
    let mut found = copies::likely(table, recipe, read);
    for (row, trip) in read {
        let is_total = sums.contains(&row.place.row)
            || row.cells.texts().any(|it| looks(it, "mentions_total") || looks(it, "total"));
        let sign = table.signs.get(&row.place.row).cloned().or_else(|| unread_cell(table, recipe, row));
        found.extend(
            is_total.then_some(TOTAL).or(impossibility(trip)).or(sign.as_deref()).map(|it| (row.place.row, it.into())),
        );
    }
    let rest = read.iter().map(|(row, trip)| (row.place.row, *trip)).filter(|it| !found.contains_key(&it.0));
    let overlapping = overlapping(rest.collect());
    found.extend(overlapping.into_iter().map(|[_, (row, _)]| (row, "it overlaps another row".into())));
    found
}

/// Whether two records of one time may be of one trip. Orders are often carried together, and riders seldom.
fn may_be_one(one: &Trip, other: &Trip) -> bool {
    let shares_a_figure = one.base_pay_cents == other.base_pay_cents || one.distance_m == other.distance_m;
    one.platform == other.platform && (shares_a_figure || one.service == Service::Ride)
}

/// A total may also count the rows that were not completed, or cannot be read.
fn sums_of_offers(table: &Table, recipe: &Recipe, schema: &Schema, trips: usize) -> HashSet<usize> {
    if trips == table.rows.len() {
        return HashSet::new();
    }
    let mut recipe = recipe.clone();
    recipe.fields.remove("status");
    let offer = |row: &Row| {
        let sum = |field| recipe.fields.get(field).and_then(|it| it.sum(table, row, field)).unwrap_or(0) as i64;
        let cents = EARNED.into_iter().map(sum).sum();
        let written =
            Summand { row: row.place.row, cents, metres: sum("distance_m"), seconds: sum("duration_s"), start: None };
        RowReader { table, row, recipe: &recipe }
            .trip(schema)
            .map_or(written, |trip| Summand { cents, ..summand(row, &trip) })
    };
    sums_among(table.rows.iter().map(offer).collect())
}

fn summand(row: &Row, trip: &Trip) -> Summand {
    let (metres, seconds) = (trip.distance_m.into(), trip.duration_s.into());
    Summand { row: row.place.row, cents: earned(trip), metres, seconds, start: Some(trip.started_at.local()) }
}

/// A total that is no amount, or an end that was not needed and is no time, may say what became of the trip.
fn unread_cell(table: &Table, recipe: &Recipe, row: &Row) -> Option<String> {
    let total = recipe.fields.get("total_cents").filter(|it| it.sum(table, row, "total_cents").is_none());
    let end = recipe.fields.get("ended_at").filter(|it| time_of_day(it.cell(table, row)).is_none());
    let mut cells = total.into_iter().chain(end).map(|it| it.cell(table, row));
    cells.find(|it| !it.is_empty() && !it.starts_with('#')).map(|it| format!("it has \"{it}\" in place of a figure"))
}

pub fn earned(trip: &Trip) -> i64 {
    (trip.base_pay_cents + trip.tip_cents + trip.bonus_cents).into()
}

fn impossibility(trip: &Trip) -> Option<&'static str> {
    if trip.distance_m > 45 * trip.duration_s {
        Some("it goes at over 100 miles an hour")
    } else if trip.hourly_pay() > if earned(trip) > 10_000 { 30_000 } else { 60_000 } {
        Some("it pays over $300 an hour")
    } else if earned(trip) == 0 {
        Some("it pays nothing")
    } else if trip.rider_fare_cents == Some(trip.base_pay_cents) {
        Some("its pay is all that the customer paid, before the app's cut")
    } else {
        shift_length(trip, SHIFT_S)
    }
}

fn shift_length(trip: &Trip, shift_s: u32) -> Option<&'static str> {
    (trip.duration_s >= shift_s).then_some("it is as long as a shift")
}

/// Each two rows that share over half of the shorter's time, with that one first.
fn overlapping(mut rows: Vec<(usize, &Trip)>) -> Vec<[(usize, &Trip); 2]> {
    let (start, end) = (|trip| span(trip).0, |trip| span(trip).1);
    rows.sort_by_key(|it| start(it.1));
    let Some(mut last) = rows.first().copied() else { return Vec::new() };
    let mut found = Vec::new();
    for next in rows {
        let (shorter, longer) = if next.1.duration_s < last.1.duration_s { (next, last) } else { (last, next) };
        let overlaps = 2 * (end(last.1).min(end(next.1)) - start(next.1)) > shorter.1.duration_s.into();
        if overlaps && copies::zoneless(next.1) != copies::zoneless(last.1) {
            found.push([shorter, longer]);
            last = shorter;
        } else if end(next.1) > end(last.1) {
            last = next;
        }
    }
    found
}
