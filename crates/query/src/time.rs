//! When a trip started.

use std::fmt;
use std::str::FromStr;

use chrono::{DateTime, Datelike, FixedOffset, NaiveDate, NaiveDateTime, NaiveTime, SecondsFormat, Timelike};
use serde::{Deserialize, Serialize};

use super::Refusal;
use crate::TripError;

/// A moment, with the offset that the driver's clock had. Queries see the wall clock, in whole seconds.
///
/// One instant under two offsets is two timestamps, since queries tell them apart.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Timestamp(DateTime<FixedOffset>);

impl Timestamp {
    /// The moment `unix_seconds` on a clock `offset_seconds` east of UTC, if RFC 3339 can write it.
    pub fn from_unix(unix_seconds: i64, offset_seconds: i32) -> Option<Self> {
        let offset = FixedOffset::east_opt(offset_seconds)?;
        let utc = DateTime::from_timestamp(unix_seconds, 0)?;
        let writable = offset_seconds % 60 == 0 && (0..=9999).contains(&chrono::Datelike::year(&utc));
        writable.then(|| Self(utc.with_timezone(&offset)))
    }

    /// What the driver's clock showed.
    pub fn local(self) -> NaiveDateTime {
        self.0.naive_local()
    }

    /// How far that clock was ahead of UTC.
    pub fn offset_minutes(self) -> i16 {
        (self.0.offset().local_minus_utc() / 60) as i16
    }

    /// The same reading, on a clock that shows UTC.
    pub fn without_offset(self) -> Self {
        Self(self.local().and_utc().fixed_offset())
    }

    /// Without any fraction of a second, which is not stored.
    pub fn in_whole_seconds(self) -> Self {
        Self::from_unix(self.0.timestamp(), self.0.offset().local_minus_utc()).unwrap_or(self)
    }

    fn identity(self) -> (DateTime<FixedOffset>, i32) {
        (self.0, self.0.offset().local_minus_utc())
    }
}

impl PartialEq for Timestamp {
    fn eq(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }
}

impl Eq for Timestamp {}

impl std::hash::Hash for Timestamp {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.identity().hash(state);
    }
}

impl FromStr for Timestamp {
    type Err = TripError;

    fn from_str(text: &str) -> Result<Self, TripError> {
        DateTime::parse_from_rfc3339(text).map(Self).map_err(|_| TripError::BadTimestamp(text.to_owned()))
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0.to_rfc3339_opts(SecondsFormat::AutoSi, false))
    }
}

impl TryFrom<String> for Timestamp {
    type Error = TripError;

    fn try_from(text: String) -> Result<Self, TripError> {
        text.parse()
    }
}

impl From<Timestamp> for String {
    fn from(timestamp: Timestamp) -> Self {
        timestamp.to_string()
    }
}

/// The canonical text, so that a trip's digest does not depend on how its file spelt the time.
impl borsh::BorshSerialize for Timestamp {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        borsh::BorshSerialize::serialize(&self.to_string(), writer)
    }
}

impl borsh::BorshDeserialize for Timestamp {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        String::deserialize_reader(reader)?.parse().map_err(std::io::Error::other)
    }
}

/// A wall-clock time. A date is its midnight.
pub(crate) fn parse_moment(text: &str) -> Result<NaiveDateTime, Refusal> {
    let parse = || {
        let (date, time) = text.split_once([' ', 'T']).unwrap_or((text, "00:00"));
        let date = NaiveDate::parse_from_str(date, "%Y-%m-%d").ok().filter(|date| (1..=9999).contains(&date.year()))?;
        let time = ["%H:%M:%S%.f", "%H:%M"].iter().find_map(|format| NaiveTime::parse_from_str(time, format).ok())?;
        // DuckDB knows neither leap seconds nor nanoseconds.
        let time = time.with_nanosecond(time.nanosecond() / 1000 * 1000).filter(|t| t.nanosecond() < 1_000_000_000)?;
        Some(date.and_time(time))
    };
    let expected = "a local time with no offset, such as '2024-03-01' or '2024-03-01 17:30:00'";
    parse().ok_or_else(|| Refusal::Constant { found: format!("'{text}'"), expected })
}
