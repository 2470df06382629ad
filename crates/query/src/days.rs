//! The days on which a question's trips were saved.

use std::fmt;

use chrono::DateTime;

pub(crate) const DAY_S: i64 = 86_400;

/// The days on which a question's trips were saved, in UTC, counted from 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Days {
    /// The earliest.
    pub first: u32,
    /// The one after the latest.
    pub end: u32,
}

impl Days {
    /// Those of a question with no such bounds.
    pub const ALL: Self = Self { first: 0, end: u32::MAX };
}

impl fmt::Display for Days {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let date = |day: u32| DateTime::from_timestamp(i64::from(day) * DAY_S, 0).unwrap_or_default().date_naive();
        let since = (self.first > Self::ALL.first).then(|| format!("on or after {}", date(self.first)));
        let before = (self.end < Self::ALL.end).then(|| format!("before {}", date(self.end)));
        f.write_str(&Vec::from_iter(since.into_iter().chain(before)).join(" and "))
    }
}
