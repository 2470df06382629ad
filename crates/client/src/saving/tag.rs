//! How a driver knows the trips that it has sent before.
//!
//! A later export can give the same work with a late tip, from another start, merged with its neighbour, or in another time
//! zone. So a *tag* says on which platform and when a trip was driven, and only the rest of it is a hash.

use std::collections::{HashMap, HashSet};

use ledgerline_query::{Origin, Schema, Trip};
use ledgerline_sharing::{Digest, Seed};

use super::TAG_BYTES;

/// The kind of file and the platform, the start on the wall clock, the span, the minutes to a merged trip's first drop-off,
/// a keyed hash of the distance and the pay, one of the whole trip, and the offset from UTC.
pub(super) type Tag = [u8; TAG_BYTES];

const EXPORT: u8 = 0x80;
/// The platform is the driver's word, which they may correct.
const TOLD: u8 = 0x40;
const NO_OFFSET: i16 = i16::MIN;
/// No two trips that start further apart can be one: it is more than a span, or than the difference of two offsets.
const REACH_S: i64 = 2 * 86_400;

/// The tag of the trip at `index` in its file. It must have passed the schema's check.
pub(super) fn tag(key: &Seed, schema: &Schema, trip: &Trip, origin: &Origin, index: usize) -> Tag {
    let platform = schema.platforms().iter().position(|it| *it == trip.platform).expect("it has been checked") as u8;
    let exported = if let Origin::Export { traits } = origin { traits[index] } else { None };
    let (kind, span) = exported
        .map_or((0, trip.duration_s), |it| (if it.is_platform_told { EXPORT | TOLD } else { EXPORT }, it.span_s));
    let offset = if *origin == Origin::Zoneless { NO_OFFSET } else { trip.started_at.offset_minutes() };
    let stored = Trip { started_at: trip.started_at.without_offset(), ..trip.clone() };
    let mut tag = [kind | platform; TAG_BYTES];
    tag[1..5].copy_from_slice(&(trip.started_at.local().and_utc().timestamp() as u32).to_le_bytes());
    tag[5..7].copy_from_slice(&(span.clamp(1, u16::MAX.into()) as u16).to_le_bytes());
    tag[7] = exported.and_then(|it| it.shortest_leg_s).map_or(0, |leg| leg.div_ceil(60).clamp(1, 255) as u8);
    tag[8..10].copy_from_slice(&Digest::of("trip's amounts", &(key, trip.distance_m, trip.base_pay_cents)).0[..2]);
    tag[10..14].copy_from_slice(&Digest::of("trip's tag", &(key, stored)).0[..4]);
    tag[14..].copy_from_slice(&offset.to_le_bytes());
    tag
}

/// What is to become of a trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing<P> {
    New,
    /// It has been saved, there.
    Saved(P),
    /// It differs from a trip that was saved there, but would count the same work again.
    Rival(P),
}

impl<P> Standing<P> {
    pub fn place(self) -> Option<P> {
        match self {
            Self::New => None,
            Self::Saved(place) | Self::Rival(place) => Some(place),
        }
    }
}

/// The standing of each of one file's trips. A saved trip that the file repeats is nobody's rival: the file itself says
/// that its other trips are other work, however they overlap. So it makes no difference in how many uploads a file is sent.
pub(super) fn sift<P: Copy + Ord>(saved: &HashMap<Tag, P>, file: &[Tag]) -> Vec<Standing<P>> {
    let (repeated, is_plain) = (HashSet::<&Tag>::from_iter(file), file.iter().all(|tag| Work(tag).is_plain()));
    let others = saved.iter().filter(|(tag, _)| !(is_plain && Work(tag).is_plain() || repeated.contains(tag)));
    let mut others = Vec::from_iter(others.map(|(tag, &place)| (Work(tag), place)));
    others.sort_by_key(|(other, _)| other.start());
    let has_exports = others.iter().any(|(other, _)| other.is_export());
    let standing = |tag: &Tag| {
        if let Some(&place) = saved.get(tag) {
            return Standing::Saved(place);
        }
        let (work, reach) = (Work(tag), if has_exports || Work(tag).is_export() { REACH_S } else { 0 });
        let later = others[others.partition_point(|(other, _)| other.start() < work.start() - reach)..].iter();
        let near = later.take_while(|(other, _)| other.start() <= work.start() + reach);
        near.filter(|(other, _)| work.rivals(*other)).map(|it| it.1).min().map_or(Standing::New, Standing::Rival)
    };
    file.iter().map(standing).collect()
}

/// What a tag says.
#[derive(Clone, Copy)]
struct Work<'a>(&'a Tag);

impl Work<'_> {
    fn is_export(self) -> bool {
        self.0[0] & EXPORT != 0
    }

    /// Whether it is from Ledgerline's own columns, with an offset. Two such are one trip only if their tags are equal.
    fn is_plain(self) -> bool {
        !self.is_export() && self.offset().is_some()
    }

    fn platform(self) -> u8 {
        self.0[0] & !(EXPORT | TOLD)
    }

    fn start(self) -> i64 {
        u32::from_le_bytes([self.0[1], self.0[2], self.0[3], self.0[4]]).into()
    }

    fn span(self) -> i64 {
        u16::from_le_bytes([self.0[5], self.0[6]]).into()
    }

    fn offset(self) -> Option<i64> {
        Some(i16::from_le_bytes([self.0[14], self.0[15]])).filter(|&minutes| minutes != NO_OFFSET).map(i64::from)
    }

    /// Trips that follow each other may overlap a little, by rounding or because one was accepted during the other.
    fn rivals(self, other: Self) -> bool {
        if !self.is_export() && !other.is_export() {
            return self.0[..14] == other.0[..14] && !(self.is_plain() && other.is_plain());
        }
        let shared = (self.start() + self.span()).min(other.start() + other.span()) - self.start().max(other.start());
        let instant = |it: Self| Some(it.start() - 60 * it.offset()?);
        let is_same_instant = instant(self) == instant(other);
        if self.platform() != other.platform() {
            // A driver can work for two at once. It is one trip only if it may have been put under the wrong one.
            let is_alike = self.0[8..10] == other.0[8..10] && (is_same_instant || self.start() == other.start());
            return is_alike && (self.0[0] | other.0[0]) & TOLD != 0;
        }
        // Two merged trips can have a leg in common, though it is a small part of either. It ends within both, so the
        // later one must have dropped something off before the earlier one ends.
        let later = if self.start() > other.start() { self } else { other };
        let may_share_a_leg = self.0[7].min(other.0[7]) > 0 && shared > 60 * (i64::from(later.0[7]) - 1);
        2 * shared > self.span().min(other.span()) || is_same_instant || may_share_a_leg
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_query::Service;

    use super::*;

    /// The other rules are held by `web/test/overlaps.test.ts`, for this client and the page at once.
    #[test]
    fn a_time_without_an_offset_is_the_same_trip_as_that_time_with_any() {
        let schema = Schema::new(vec!["boston".into()], vec!["lyft".into()]).unwrap();
        let tagged = |offset: &str, tip_cents, origin| {
            let trip = Trip {
                started_at: format!("2024-03-01T17:30:00{offset}").parse().unwrap(),
                city: "boston".into(),
                platform: "lyft".into(),
                service: Service::Ride,
                duration_s: 600,
                wait_s: 0,
                distance_m: 4000,
                base_pay_cents: 900,
                tip_cents,
                bonus_cents: 0,
                rider_fare_cents: None,
                surge_pct: 100,
            };
            tag(&Seed([1; 32]), &schema, &trip, &origin, 0)
        };
        let standing = |saved, sent| sift(&HashMap::from([(saved, 7)]), &[sent])[0];
        let (text, zoneless) = (tagged("-05:00", 0, Origin::Columns), tagged("Z", 0, Origin::Zoneless));
        assert_eq!([standing(text, zoneless), standing(zoneless, text)], [Standing::Rival(7); 2]);
        assert_eq!(standing(zoneless, zoneless), Standing::Saved(7));
        assert_eq!(standing(text, tagged("Z", 0, Origin::Columns)), Standing::New);
        assert_eq!(standing(text, tagged("Z", 1, Origin::Zoneless)), Standing::New);
    }
}
