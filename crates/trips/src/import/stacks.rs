//! Trips that were driven at once. No second counts twice: each is divided evenly among the trips that were under way in it.

use std::collections::BTreeMap;

use ledgerline_query::Trip;

use crate::text::clock::instant;

/// A second has so many parts, which up to 16 trips share exactly.
const PARTS: i128 = 720_720 << 16;

/// The Unix times at which a trip began and ended.
pub fn span(trip: &Trip) -> (i64, i64) {
    (instant(trip.started_at), instant(trip.started_at) + i64::from(trip.duration_s))
}

/// The seconds to take off each trip that overlaps others, by its index. `clocked` gives the seconds of
/// the trip at an index that run from its start. The rest of it, such as a drive to the pickup, may have been before.
pub fn shared(trips: &[Trip], clocked: impl Fn(usize, &Trip) -> u32) -> Vec<(usize, u32)> {
    let mut spans = Vec::from_iter(trips.iter().enumerate().map(|(index, it)| (span(it).0, span(it).1, index)));
    spans.sort_unstable();
    if spans.windows(2).all(|it| it[0].1 <= it[1].0) {
        return Vec::new();
    }
    let mut changes = BTreeMap::<_, i128>::new();
    for (start, end, index) in &mut spans {
        *end = *start + i64::from(clocked(*index, &trips[*index]));
        *changes.entry(*start).or_default() += 1;
        *changes.entry(*end).or_default() -= 1;
    }
    // What a trip that was always under way would have been given, by each of those moments.
    let mut given = BTreeMap::new();
    let (mut sum, mut under_way, mut since) = (0, 0, 0);
    for (moment, change) in changes {
        sum += (i128::from(moment - since) * PARTS).checked_div(under_way).unwrap_or(0);
        given.insert(moment, sum);
        (under_way, since) = (under_way + change, moment);
    }
    // The running total is rounded, so that a stack keeps its length to the second.
    let rounded = |parts: i128| ((parts + PARTS / 2) / PARTS) as i64;
    let (mut total, mut shared) = (0, Vec::new());
    for (start, end, index) in spans {
        let before = rounded(total);
        total += given[&end] - given[&start];
        let lost = (end - start - (rounded(total) - before)).clamp(0, i64::from(trips[index].duration_s) - 1);
        shared.extend((lost > 0).then_some((index, lost as u32)));
    }
    shared
}
