//! How a driver knows the trips that it has sent before.
//!
//! A later export can give the same work with a late tip, from another start, merged with its neighbour, or in another time
//! zone. So a *tag* says on which platform and when a trip was driven, and only the rest of it is a hash.

use chrono::Timelike;
use ledgerline_query::{Origin, Schema, Timestamp, Trip};
use ledgerline_sharing::{Digest, Seed};

use super::TAG_BYTES;

/// The kind of file and the platform, the start on the wall clock, the span, the minutes to a merged trip's first drop-off,
/// a keyed hash of the distance and the pay, one of the whole trip, and the offset from UTC. A trip in Ledgerline's
/// own columns is never merged, so it has one more byte of its hash in place of those minutes.
pub(super) type Tag = [u8; TAG_BYTES];

const EXPORT: u8 = 0x80;
/// The platform is the driver's word, which they may correct.
const TOLD: u8 = 0x40;
const NO_OFFSET: i16 = i16::MIN;

/// The tag of the trip at `index` in its file. It must have passed the schema's check.
pub(super) fn tag(key: &Seed, schema: &Schema, trip: &Trip, origin: &Origin, index: usize) -> Tag {
    let platform = schema.platforms().iter().position(|it| *it == trip.platform).expect("it has been checked") as u8;
    let exported = origin.traits(index);
    let (kind, span) = exported
        .map_or((0, trip.duration_s), |it| (if it.is_platform_told { EXPORT | TOLD } else { EXPORT }, it.span_s));
    let offset = if *origin == Origin::Zoneless { NO_OFFSET } else { trip.started_at.offset_minutes() };
    let whole = digest(key, trip, trip.started_at);
    let mut tag = [kind | platform; TAG_BYTES];
    tag[1..5].copy_from_slice(&(trip.started_at.local().and_utc().timestamp() as u32).to_le_bytes());
    tag[5..7].copy_from_slice(&(span.clamp(1, u16::MAX.into()) as u16).to_le_bytes());
    tag[7] = match exported {
        Some(traits) => traits.shortest_leg_s.map_or(0, |leg| leg.div_ceil(60).clamp(1, 255) as u8),
        None => whole.0[4].max(1),
    };
    tag[8..10].copy_from_slice(&Digest::of("trip's amounts", &(key, trip.distance_m, trip.base_pay_cents)).0[..2]);
    tag[10..14].copy_from_slice(&whole.0[..4]);
    tag[14..].copy_from_slice(&offset.to_le_bytes());
    tag
}

fn digest(key: &Seed, trip: &Trip, start: Timestamp) -> Digest {
    Digest::of("trip's tag", &(key, Trip { started_at: start.without_offset(), ..trip.clone() }))
}

/// Whether the first two releases would have given a trip this tag, had its start had another fraction of a second:
/// some milliseconds, or its own and some microseconds.
pub(super) fn has_other_fraction(key: &Seed, trip: &Trip, saved: Work) -> bool {
    let (clock, own) = (trip.started_at.in_whole_seconds().local(), trip.started_at.local().nanosecond() / 1_000_000);
    let fractions = (0..1000).map(|millis| (millis, 0)).chain((1..1000).map(|micros| (own, micros)));
    let mut starts = fractions.flat_map(|(millis, micros)| format!("{clock:?}.{millis:03}{micros:03}Z").parse());
    starts.any(|start| saved.digest() == digest(key, trip, start).0[..4])
}

/// What a tag says.
#[derive(Clone, Copy)]
pub(super) struct Work<'a>(pub &'a Tag);

impl Work<'_> {
    pub fn is_export(self) -> bool {
        self.0[0] & EXPORT != 0
    }

    /// Whether it is from Ledgerline's own columns, with an offset.
    pub fn is_plain(self) -> bool {
        !self.is_export() && self.offset().is_some()
    }

    pub fn platform(self) -> u8 {
        self.0[0] & !(EXPORT | TOLD)
    }

    pub fn start(self) -> i64 {
        u32::from_le_bytes([self.0[1], self.0[2], self.0[3], self.0[4]]).into()
    }

    pub fn span(self) -> i64 {
        u16::from_le_bytes([self.0[5], self.0[6]]).into()
    }

    pub fn offset(self) -> Option<i64> {
        Some(i16::from_le_bytes([self.0[14], self.0[15]])).filter(|&minutes| minutes != NO_OFFSET).map(i64::from)
    }

    pub fn is_told(self) -> bool {
        self.0[0] & TOLD != 0
    }

    pub fn end(self) -> i64 {
        self.start() + self.span()
    }

    pub fn instant(self) -> Option<i64> {
        Some(self.start() - 60 * self.offset()?)
    }

    /// Zero unless it was merged from several.
    pub fn leg_minutes(self) -> i64 {
        if self.is_export() { self.0[7].into() } else { 0 }
    }

    /// The fifth byte of its hash. The first two releases wrote none.
    pub fn check(self) -> Option<u8> {
        Some(self.0[7]).filter(|&it| it != 0 && !self.is_export())
    }

    /// The tag without its hash of the whole trip.
    pub fn outline(self) -> Tag {
        let mut outline = *self.0;
        outline[7] = 0;
        outline[10..14].fill(0);
        outline
    }

    pub fn amounts(self) -> [u8; 2] {
        [self.0[8], self.0[9]]
    }

    pub fn digest(self) -> [u8; 4] {
        [self.0[10], self.0[11], self.0[12], self.0[13]]
    }

    /// The tag without what it says of the file. It is the same for equal trips, however they were read.
    pub fn identity(self) -> Tag {
        let mut identity = *self.0;
        identity[0] = self.platform();
        identity[5..8].fill(0);
        identity
    }
}
