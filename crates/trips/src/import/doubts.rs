//! Rows of a driver's table that can be read as trips, though arithmetic or their looks speak against it. The driver decides.

use std::collections::{BTreeMap, HashMap, HashSet};

use ledgerline_query::{Schema, Trip};
use serde::Serialize;

use super::row::RowReader;
use super::table::Row;
use super::words::looks;
use super::{Recipe, Table};

const TOTAL: &str = "it looks like a total of other rows";

/// A row that is saved only if the driver says that it is a trip.
#[derive(Clone, Debug, Serialize)]
pub struct Doubt {
    /// Counts from 1, as a spreadsheet does.
    pub row: usize,
    /// For the driver to read.
    pub reason: String,
}

/// The reason for each, by its row.
pub fn find(table: &Table, recipe: &Recipe, schema: &Schema, read: &[(&Row, &Trip)]) -> BTreeMap<usize, String> {
    if !recipe.guessed {
        let reason = |&(row, trip): &(&Row, &Trip)| {
            let length = shift_length(trip).filter(|_| recipe.shift_columns.is_some()).map(String::from);
            Some((row.place.row, length.or_else(|| table.signs.get(&row.place.row).cloned())?))
        };
        return read.iter().filter_map(reason).collect();
    }
    let sums = &sums_among(read) | &sums_of_offers(table, recipe, schema, read.len());
    let mut found = BTreeMap::new();
    for (row, trip) in read {
        let is_total = sums.contains(&row.place.row) || row.cells.iter().any(|it| looks(it, "mentions_total"));
        let sign = table.signs.get(&row.place.row).map(String::as_str);
        found.extend(is_total.then_some(TOTAL).or(impossibility(trip)).or(sign).map(|it| (row.place.row, it.into())));
    }
    let rest = read.iter().map(|(row, trip)| (row.place.row, *trip)).filter(|it| !found.contains_key(&it.0));
    let overlapping = overlapping(rest.collect());
    found.extend(overlapping.into_iter().map(|row| (row, "it overlaps another row".into())));
    found
}

fn sums_among(read: &[(&Row, &Trip)]) -> HashSet<usize> {
    let sums = Sums::new(read.iter().map(|it| it.1).collect());
    (0..read.len()).filter(|&at| sums.is_total(at)).map(|at| read[at].0.place.row).collect()
}

/// A total may also count the rows that were not completed.
fn sums_of_offers(table: &Table, recipe: &Recipe, schema: &Schema, trips: usize) -> HashSet<usize> {
    let mut recipe = recipe.clone();
    if recipe.fields.remove("status").is_none() || trips == table.rows.len() {
        return HashSet::new();
    }
    let offer = |row| Some((row, RowReader { table, row, recipe: &recipe }.trip(schema).ok()?));
    let offers = Vec::from_iter(table.rows.iter().filter_map(offer));
    sums_among(&Vec::from_iter(offers.iter().map(|(row, trip)| (*row, trip))))
}

/// Whether the driver says that a row in doubt is a trip, by an answer such as 4,7-9, all or none.
pub fn is_real(recipe: &Recipe, row: usize) -> Option<bool> {
    let has_row = |part: &str| match part {
        "all" | "none" => Some(part == "all"),
        _ => {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            Some((first.parse().ok()?..=last.parse().ok()?).contains(&row))
        }
    };
    recipe.said("real_trips")?.split(',').try_fold(false, |found, part| Some(has_row(part.trim())? || found))
}

fn earned(trip: &Trip) -> i64 {
    (trip.base_pay_cents + trip.tip_cents + trip.bonus_cents).into()
}

fn start(trip: &Trip) -> i64 {
    trip.started_at.local().and_utc().timestamp() - 60 * i64::from(trip.started_at.offset_minutes())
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
        shift_length(trip)
    }
}

fn shift_length(trip: &Trip) -> Option<&'static str> {
    (trip.duration_s >= 3 * 3600).then_some("it is as long as a shift")
}

/// The longer of each two rows that share over half of the shorter's time.
fn overlapping(mut rows: Vec<(usize, &Trip)>) -> Vec<usize> {
    let end = |trip| start(trip) + i64::from(trip.duration_s);
    rows.sort_by_key(|it| start(it.1));
    let Some(mut last) = rows.first().copied() else { return Vec::new() };
    let mut found = Vec::new();
    for next in rows {
        let (shorter, longer) = if next.1.duration_s < last.1.duration_s { (next, last) } else { (last, next) };
        if next.1 != last.1 && 2 * (end(last.1).min(end(next.1)) - start(next.1)) > shorter.1.duration_s.into() {
            found.push(longer.0);
            last = shorter;
        } else if end(next.1) > end(last.1) {
            last = next;
        }
    }
    found
}

/// Running sums, by which a run of trips with some pay is found at once.
struct Sums<'a> {
    trips: Vec<&'a Trip>,
    /// The cents, metres and seconds before each trip, and after the last.
    before: Vec<[i64; 3]>,
    by_cents: HashMap<i64, usize>,
}

impl<'a> Sums<'a> {
    fn new(trips: Vec<&'a Trip>) -> Self {
        let mut before = vec![[0; 3]];
        for (at, trip) in trips.iter().enumerate() {
            let [cents, metres, seconds] = before[at];
            before.push([
                cents + earned(trip),
                metres + i64::from(trip.distance_m),
                seconds + i64::from(trip.duration_s),
            ]);
        }
        Self { by_cents: before.iter().zip(0..).map(|(sums, at)| (sums[0], at)).collect(), trips, before }
    }

    /// Whether a trip has the pay of several just above or below it, and their start or their distance too.
    fn is_total(&self, at: usize) -> bool {
        let trip = self.trips[at];
        let above = self.by_cents.get(&(self.before[at][0] - earned(trip))).map(|&first| (first, at));
        let below = self.by_cents.get(&(self.before[at + 1][0] + earned(trip))).map(|&end| (at + 1, end));
        let (figure, own) = if trip.distance_m > 0 { (1, trip.distance_m) } else { (2, trip.duration_s) };
        above.into_iter().chain(below).filter(|&(first, end)| first + 2 <= end).any(|(first, end)| {
            let sum = self.before[end][figure] - self.before[first][figure];
            // Each was rounded by itself.
            sum.abs_diff(own.into()) <= (end - first) as u64
                || [first, end - 1].iter().any(|&it| start(self.trips[it]) == start(trip))
        })
    }
}
