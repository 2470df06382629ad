//! How a driver knows the trips that it has sent before.
//!
//! A later export can give the same work with a late tip, from another start, merged with its neighbour, or in another time
//! zone. So a *tag* says on which platform and when a trip was driven, and only the rest of it is a hash.

use ledgerline_messages::saving::TAG_BYTES;
use ledgerline_query::{Origin, Schema, Trip};
use ledgerline_sharing::{Digest, Seed};

/// The kind of file and the platform, the start on the wall clock, the span, the minutes to a merged trip's first drop-off,
/// a keyed hash of the distance and the pay, one of the whole trip, and the offset from UTC.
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
    let mut tag = [kind | platform; TAG_BYTES];
    tag[1..5].copy_from_slice(&(trip.started_at.local().and_utc().timestamp() as u32).to_le_bytes());
    tag[5..7].copy_from_slice(&(span.clamp(1, u16::MAX.into()) as u16).to_le_bytes());
    tag[7] = exported.and_then(|it| it.shortest_leg_s).map_or(0, |leg| leg.div_ceil(60).clamp(1, 255) as u8);
    tag[8..10].copy_from_slice(&Digest::of("trip's amounts", &(key, trip.distance_m, trip.base_pay_cents)).0[..2]);
    // It is the same trip whichever others its file has beside it.
    let duration_s = trip.duration_s + exported.and_then(|it| it.shared_s).unwrap_or(0);
    tag[10..14].copy_from_slice(&digest(key, &Trip { duration_s, ..trip.clone() }));
    tag[14..].copy_from_slice(&offset.to_le_bytes());
    tag
}

/// A tag's hash of the whole trip.
pub(super) fn digest(key: &Seed, trip: &Trip) -> [u8; 4] {
    let stored = Trip { started_at: trip.started_at.without_offset(), ..trip.clone() };
    let [a, b, c, d, ..] = Digest::of("trip's tag", &(key, stored)).0;
    [a, b, c, d]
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
        self.0[7].into()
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

    /// That without the hash of the whole trip.
    pub fn outline(self) -> Tag {
        let mut outline = self.identity();
        outline[10..14].fill(0);
        outline
    }
}
