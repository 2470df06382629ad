//! One trip in several rows that differ, as when two exports are pasted together.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use ledgerline_query::{Timestamp, Trip};

use super::doubts::earned;
use super::left_out::REPEATED;
use super::row::Fault;
use super::stacks::span;
use super::table::Row;
use super::{Recipe, Table};
use crate::text::clock::wall_seconds;
use crate::text::words::says;

/// The same for one trip in any time zone.
pub fn zoneless(trip: &Trip) -> Trip {
    Trip { started_at: Timestamp::from_unix(span(trip).0, 0).unwrap_or(trip.started_at), ..trip.clone() }
}

/// Of an app's records with one id, keeps the last that it updated, or else the best paid, since tips come late.
/// One at another time is left for the driver to judge.
pub fn keep_latest(table: &Table, recipe: &Recipe, read: &mut [Result<Trip, Fault>]) {
    let Some([ids, updates]) = &recipe.record_columns else { return };
    let mut by_id = HashMap::<_, Vec<_>>::new();
    for (index, row) in table.rows.iter().enumerate() {
        by_id.entry(table.cell(row, ids)).or_default().push(index);
    }
    by_id.remove("");
    for copies in by_id.into_values().filter(|it| it.len() > 1) {
        let rank = |&index: &usize| {
            let updated = wall_seconds(table.cell(&table.rows[index], updates)).ok();
            (updated, read[index].as_ref().ok().map(earned), Reverse(index))
        };
        let Some(kept) = copies.iter().copied().max_by_key(rank) else { continue };
        for index in copies.into_iter().filter(|&it| it != kept) {
            if read[index].as_ref().is_ok_and(|copy| read[kept].as_ref().ok().is_none_or(|it| overlap(it, copy))) {
                read[index] = Err(REPEATED.into());
            }
        }
    }
}

fn overlap(one: &Trip, other: &Trip) -> bool {
    span(one).0 < span(other).1 && span(other).0 < span(one).1
}

/// Whether the file itself says that two rows with one trip are one: by an id, or by being a program's.
pub fn is_certain(table: &Table, recipe: &Recipe, first: &Row, other: &Row) -> bool {
    let [one, two] = [first, other].map(|row| ids(table, recipe).map_or("", |it| table.cell(row, it)));
    if recipe.guessed {
        one.len() > 2 && first.cells == other.cells
    } else {
        one == two || one.is_empty() || two.is_empty()
    }
}

/// The same trip, so many seconds later.
pub fn delayed(trip: &Trip, seconds: i64) -> Option<Trip> {
    let offset_s = 60 * i32::from(trip.started_at.offset_minutes());
    Some(Trip { started_at: Timestamp::from_unix(span(trip).0 + seconds, offset_s)?, ..trip.clone() })
}

fn ids<'a>(table: &'a Table, recipe: &'a Recipe) -> Option<&'a String> {
    let own = || table.header.iter().find(|it| recipe.guessed && says(&it.replace('#', " id"), "trip_id"));
    recipe.record_columns.as_ref().map(|it| &it[0]).or_else(own)
}

/// The rows that may be copies of earlier ones, each with the reason. An app's have the same id, or the same start, distance
/// and pay. A driver's may number each day's orders anew, so theirs need the same id, distance and pay.
pub fn likely(table: &Table, recipe: &Recipe, read: &[(&Row, &Trip)]) -> BTreeMap<usize, String> {
    let Some(ids) = ids(table, recipe) else { return BTreeMap::new() };
    let (mut firsts, mut found) = (HashMap::new(), BTreeMap::new());
    for &(row, trip) in read {
        let id = Some(table.cell(row, ids)).filter(|it| !it.is_empty());
        let figures = Some((&trip.platform, trip.distance_m, trip.base_pay_cents));
        let keys = if recipe.guessed {
            [id.filter(|it| it.len() > 2).map(|id| (id, figures, 0)), None]
        } else {
            [id.map(|id| (id, None, 0)), Some(("", figures, span(trip).0))]
        };
        for key in keys.into_iter().flatten() {
            let (first, its_trip) = *firsts.entry(key).or_insert((row.place.row, trip));
            if zoneless(its_trip) != zoneless(trip) {
                found.insert(row.place.row, copy_of(first));
            }
        }
    }
    found
}

pub fn copy_of(row: usize) -> String {
    format!("it may be a copy of row {row}")
}
