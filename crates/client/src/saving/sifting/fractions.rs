//! The first two releases hashed a start with its fraction of a second, which a later file may round or drop.

use std::collections::HashMap;

use chrono::Timelike;
use ledgerline_query::{Timestamp, Trip};
use ledgerline_sharing::Seed;

use super::Sent;
use crate::saving::tag::{Tag, Work, digest};

/// Each fraction may fit a saved trip by chance, so they are tried against no more than these.
const MOST_ALIKE: usize = 4;

/// A file whose trips have the tags under which an earlier release saved them with another fraction.
pub(in crate::saving) fn with_former_tags<'a, 't>(
    key: &Seed,
    former: impl Iterator<Item = &'t Tag>,
    file: &[Sent<'a>],
) -> Vec<Sent<'a>> {
    let mut by_outline = HashMap::<_, Vec<_>>::new();
    former.map(Work).for_each(|work| by_outline.entry(work.outline()).or_default().push(work));
    let former_tag = |sent: &Sent| {
        let alike = by_outline.get(&Work(&sent.tag).outline()).filter(|it| it.len() <= MOST_ALIKE)?;
        if sent.identities().any(|own| alike.iter().any(|it| it.identity() == own)) {
            return None;
        }
        let trips = other_starts(sent.trip.started_at).map(|started_at| Trip { started_at, ..sent.trip.clone() });
        trips.map(|trip| digest(key, &trip)).find_map(|own| Some(*alike.iter().find(|it| it.digest() == own)?.0))
    };
    file.iter().map(|sent| Sent { former_tag: former_tag(sent).or(sent.former_tag), ..*sent }).collect()
}

/// Each millisecond of a start's second, and each microsecond of its millisecond.
fn other_starts(start: Timestamp) -> impl Iterator<Item = Timestamp> {
    let (clock, own) = (start.in_whole_seconds().local(), start.local().nanosecond() / 1_000_000);
    let fractions = (0..1000).map(|millis| (millis, 0)).chain((1..1000).map(move |micros| (own, micros)));
    fractions.flat_map(move |(millis, micros)| format!("{clock:?}.{millis:03}{micros:03}Z").parse())
}
