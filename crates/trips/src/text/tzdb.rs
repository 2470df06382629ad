//! The time zones. They are built in, so that the page and every machine read a time alike.

use std::sync::LazyLock;

use chrono::NaiveDateTime;
use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, TimeZone, TimeZoneDatabase};

static ZONES: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// Its offsets are in seconds ahead of UTC.
pub struct Zone(TimeZone);

impl Zone {
    /// Browsers take a name in any case. They differ on short ones such as CST, which mean several things.
    pub fn called(name: &str) -> Option<Self> {
        ZONES.get(name).ok().filter(|it| name.contains('/') && !it.is_unknown() || name == "UTC").map(Self)
    }

    /// Its offset at a Unix time.
    pub fn offset_at(&self, moment: i64) -> Option<i32> {
        Some(self.0.to_offset(Timestamp::from_second(moment).ok()?).seconds())
    }

    /// Its offsets when its clock first and last showed a time, unless the clock skipped that.
    pub fn offsets_showing(&self, wall: NaiveDateTime) -> Option<[i32; 2]> {
        let wall = TimeZone::UTC.to_datetime(Timestamp::from_second(wall.and_utc().timestamp()).ok()?);
        match self.0.to_ambiguous_timestamp(wall).offset() {
            AmbiguousOffset::Unambiguous { offset } => Some([offset.seconds(); 2]),
            AmbiguousOffset::Fold { before, after } => Some([before.seconds(), after.seconds()]),
            AmbiguousOffset::Gap { .. } => None,
        }
    }
}
