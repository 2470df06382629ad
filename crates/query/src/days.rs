//! The days on which a question's trips were saved.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use chrono::{DateTime, NaiveDate};

pub(crate) const DAY_S: i64 = 86_400;

/// The days on which a question's trips were saved, in UTC, counted from 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Days {
    /// The earliest.
    pub first: u32,
    /// The one after the latest.
    pub end: u32,
}

impl Days {
    /// Those of a question with no such bounds.
    pub const ALL: Self = Self { first: 0, end: u32::MAX };

    /// Whether both have some day.
    pub fn meets(self, other: Self) -> bool {
        self.first.max(other.first) < self.end.min(other.end)
    }
}

/// The date of a day that is counted from 1970.
pub fn date_of(day: u32) -> NaiveDate {
    DateTime::from_timestamp(i64::from(day) * DAY_S, 0).unwrap_or_default().date_naive()
}

pub(crate) fn day_of(date: NaiveDate) -> u32 {
    (date - NaiveDate::default()).num_days().max(0) as u32
}

impl fmt::Display for Days {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let since = (self.first > Self::ALL.first).then(|| format!("on or after {}", date_of(self.first)));
        let before = (self.end < Self::ALL.end).then(|| format!("before {}", date_of(self.end)));
        f.write_str(&Vec::from_iter(since.into_iter().chain(before)).join(" and "))
    }
}
