//! A trip in the clear, as only its driver ever sees it.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use chrono::Datelike;
use serde::{Deserialize, Serialize};

use crate::{Attribute, Timestamp};

/// One paid trip. Whose it is stays on the client.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Trip {
    /// When it began, in a local year from 2010 to 2041.
    pub started_at: Timestamp,
    /// A slug from the charter's list.
    pub city: String,
    /// A slug from the charter's list.
    pub platform: String,
    /// The kind of work.
    pub service: Service,
    /// Paid time: 1 to 65535.
    pub duration_s: u32,
    /// Unpaid time online before the trip: up to 65535.
    pub wait_s: u32,
    /// Up to 1048575.
    pub distance_m: u32,
    /// Up to 131071.
    pub base_pay_cents: u32,
    /// Up to 131071.
    pub tip_cents: u32,
    /// Up to 131071.
    pub bonus_cents: u32,
    /// What the customer paid, if the driver knows: up to 131071.
    pub rider_fare_cents: Option<u32>,
    /// 100 (none) to 1023.
    pub surge_pct: u32,
}

impl Trip {
    /// Cents an hour of paid time, rounded down. It is 0 for a trip of no duration, which is never valid.
    pub fn hourly_pay(&self) -> u64 {
        let pay = u64::from(self.base_pay_cents) + u64::from(self.tip_cents) + u64::from(self.bonus_cents);
        (pay * 3600).checked_div(self.duration_s.into()).unwrap_or(0)
    }

    /// Checks all that needs no charter. [`Schema::check`](crate::Schema::check) adds the city and the platform.
    pub fn check_ranges(&self) -> Result<(), TripError> {
        let year = u32::try_from(self.started_at.local().year()).unwrap_or(0);
        let numbers = [
            (Attribute::Year, year),
            (Attribute::Duration, self.duration_s),
            (Attribute::Wait, self.wait_s),
            (Attribute::Distance, self.distance_m),
            (Attribute::BasePay, self.base_pay_cents),
            (Attribute::Tip, self.tip_cents),
            (Attribute::Bonus, self.bonus_cents),
            (Attribute::RiderFare, self.rider_fare_cents.unwrap_or(0)),
            (Attribute::Surge, self.surge_pct),
        ];
        numbers.into_iter().try_for_each(|(attribute, value)| {
            let (value, (min, max)) = (value.into(), attribute.range().into_inner());
            let error = TripError::OutOfRange { column: attribute.column(), value, min, max };
            if (min..=max).contains(&value) { Ok(()) } else { Err(error) }
        })
    }
}

/// What kind of file some trips were read from, which says how far they can be told from others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// Ledgerline's own columns, which state each trip as it is to be stored.
    #[default]
    Columns,
    /// The same, with times that have no offset.
    Zoneless,
    /// An app's export, or a driver's notes. Another may give the same work with other amounts, or cut into other trips.
    Export {
        /// One for each trip. None for a trip that is just as Ledgerline's own columns state it, among others that are not.
        traits: Vec<Option<Traits>>,
    },
}

impl Origin {
    /// Those of the trip at `index`, if it has any.
    pub fn traits(&self, index: usize) -> Option<&Traits> {
        if let Self::Export { traits } = self { traits[index].as_ref() } else { None }
    }
}

/// What an export says of a trip that is not stored, but helps to know the same work again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Traits {
    /// From its start to its end, which may include pauses that its duration does not.
    pub span_s: u32,
    /// If several rides or deliveries were merged into it, the length of the shortest, each counted from the trip's start.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shortest_leg_s: Option<u32>,
    /// The seconds that were taken off its duration, since other trips were under way too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shared_s: Option<u32>,
    /// Whether its platform is the driver's word, and not the file's.
    pub is_platform_told: bool,
    /// Whether it is from the driver's own notes, where a date may be mistyped.
    pub is_typed: bool,
    /// Whether it is from Ledgerline's own columns, which the driver has completed.
    pub is_own: bool,
    /// The driver's word on whether it was driven during the saved trips that it overlaps.
    #[serde(skip)]
    pub is_at_once: Option<bool>,
    /// The seconds from its start to the other times of its row that another reading may have taken for the start.
    pub other_starts: Vec<i64>,
    /// The seconds from its start to where other answers about the clock and the dates would have put it.
    pub rereadings: Vec<i64>,
    /// Whether its date is the driver's word, and not the file's.
    pub is_day_told: bool,
}

/// The kind of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Service {
    /// A passenger.
    Ride,
    /// A meal.
    Delivery,
    /// Shopping and bringing it.
    Grocery,
    /// A package.
    Parcel,
}

impl Service {
    /// Every service, in the order of their codes.
    pub const ALL: [Self; 4] = [Self::Ride, Self::Delivery, Self::Grocery, Self::Parcel];

    /// Its name in files and queries.
    pub fn name(self) -> &'static str {
        match self {
            Self::Ride => "ride",
            Self::Delivery => "delivery",
            Self::Grocery => "grocery",
            Self::Parcel => "parcel",
        }
    }
}

impl FromStr for Service {
    type Err = TripError;

    fn from_str(name: &str) -> Result<Self, TripError> {
        Self::ALL.into_iter().find(|s| s.name() == name).ok_or_else(|| TripError::UnknownService(name.to_owned()))
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// Why a trip cannot be contributed. The message leaves the column to [`TripError::column`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum TripError {
    #[error("{value} is outside {min} to {max}")]
    OutOfRange { column: &'static str, value: u64, min: u64, max: u64 },
    #[error("{0:?} is not an RFC 3339 time with an offset, such as 2024-03-01T17:30:00-05:00")]
    BadTimestamp(String),
    #[error("{0:?} is not one of the cooperative's cities")]
    UnknownCity(String),
    #[error("{0:?} is not one of the charter's platforms")]
    UnknownPlatform(String),
    #[error("{0:?} is not ride, delivery, grocery or parcel")]
    UnknownService(String),
}

impl TripError {
    /// The column at fault.
    pub fn column(&self) -> &'static str {
        match self {
            Self::OutOfRange { column, .. } => column,
            Self::BadTimestamp(_) => "started_at",
            Self::UnknownCity(_) => "city",
            Self::UnknownPlatform(_) => "platform",
            Self::UnknownService(_) => "service",
        }
    }
}
