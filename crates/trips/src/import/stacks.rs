//! Trips that were driven at once. No second counts twice: each is divided evenly among the trips that were under way in it.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_query::Trip;

use crate::text::clock::{instant, nears_change_of_clocks};

/// A second has so many parts, which up to 16 trips share exactly.
const PARTS: i128 = 720_720 << 16;

/// A trip may be accepted as the last one ends. An app's own times show that, where a driver's may just be wrong.
const HANDOVER_S: i64 = 5 * 60;

/// The Unix times at which a trip began and ended.
pub fn span(trip: &Trip) -> (i64, i64) {
    (instant(trip.started_at), instant(trip.started_at) + i64::from(trip.duration_s))
}

/// The seconds to take off each trip that overlaps others, by its index. `clocked` gives the seconds of
/// the trip at an index that run from its start. The rest of it, such as a drive to the pickup, may have been before.
/// One that is noted, or overlaps by more than a handover, shares only what the driver `allows`.
pub fn shared(
    trips: &[Trip],
    are_noted: bool,
    clocked: impl Fn(usize, &Trip) -> u32,
    allows: impl Fn(usize) -> bool,
) -> Vec<(usize, u32)> {
    let mut spans = Vec::from_iter(trips.iter().enumerate().map(|(index, it)| (span(it).0, span(it).1, index)));
    spans.sort_unstable();
    if spans.windows(2).all(|it| it[0].1 <= it[1].0) {
        return Vec::new();
    }
    spans.iter_mut().for_each(|(start, end, index)| *end = *start + i64::from(clocked(*index, &trips[*index])));
    let stacked = stacked(trips, &spans, if are_noted { 0 } else { HANDOVER_S });
    spans.retain(|(.., index)| !stacked.contains(index) || allows(*index));
    let mut changes = BTreeMap::<_, i128>::new();
    for &(start, end, _) in &spans {
        *changes.entry(start).or_default() += 1;
        *changes.entry(end).or_default() -= 1;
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

/// The trips that overlap by more than a handover, or in a night whose clock leaves their order open.
fn stacked(trips: &[Trip], spans: &[(i64, i64, usize)], handover_s: i64) -> BTreeSet<usize> {
    let (mut found, mut last) = (BTreeSet::new(), spans[0]);
    for &next @ (start, end, index) in &spans[1..] {
        let (overlap, clock) = (last.1.min(end) - start, trips[index].started_at.local().and_utc().timestamp());
        let is_handover = overlap <= handover_s && 2 * overlap <= (end - start).min(last.1 - last.0);
        if overlap > 0 && (!is_handover || nears_change_of_clocks(clock, clock + overlap)) {
            found.extend([last.2, index]);
        }
        if end > last.1 {
            last = next;
        }
    }
    found
}
