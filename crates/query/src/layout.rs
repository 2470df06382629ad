//! Which attributes of a trip are indexed, and in which digits. `journal/layout.md` explains the default.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Expr, MAX_PLATFORMS, SchemaError};

const MAX_CENTS: u64 = (1 << 17) - 1;
/// No index may spell a larger number, so that 2^32 rows can be summed in the field.
const MAX_CAPACITY: u64 = 3 << 30;
const MAX_RADIX: u32 = 64;

/// An integer that every trip has. The city is not among them: it belongs to the logbook.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "most are the columns of a trip")]
pub enum Attribute {
    /// The position in the charter's list.
    Platform,
    /// The position in [`Service::ALL`](crate::Service::ALL).
    Service,
    Year,
    Month,
    Day,
    Hour,
    /// Seconds past the hour.
    Second,
    /// Sunday is 0.
    Weekday,
    Duration,
    Wait,
    Distance,
    BasePay,
    Tip,
    Bonus,
    RiderFare,
    Surge,
    HourlyPay,
}

impl Attribute {
    /// The parts of `started_at`, most significant first.
    pub const CLOCK: [Self; 5] = [Self::Year, Self::Month, Self::Day, Self::Hour, Self::Second];
    /// The numeric columns.
    pub const NUMBERS: [Self; 9] = [
        Self::Duration,
        Self::Wait,
        Self::Distance,
        Self::BasePay,
        Self::Tip,
        Self::Bonus,
        Self::RiderFare,
        Self::Surge,
        Self::HourlyPay,
    ];

    fn all() -> impl Iterator<Item = Self> {
        [Self::Platform, Self::Service].into_iter().chain(Self::CLOCK).chain([Self::Weekday]).chain(Self::NUMBERS)
    }

    /// The column of `trips` that this is, or is a part of.
    pub fn column(self) -> &'static str {
        match self {
            Self::Platform => "platform",
            Self::Service => "service",
            Self::Year | Self::Month | Self::Day | Self::Hour | Self::Second | Self::Weekday => "started_at",
            Self::Duration => "duration_s",
            Self::Wait => "wait_s",
            Self::Distance => "distance_m",
            Self::BasePay => "base_pay_cents",
            Self::Tip => "tip_cents",
            Self::Bonus => "bonus_cents",
            Self::RiderFare => "rider_fare_cents",
            Self::Surge => "surge_pct",
            Self::HourlyPay => "hourly_pay",
        }
    }

    /// The values that it may take under any charter.
    pub fn range(self) -> RangeInclusive<u64> {
        match self {
            Self::Platform => 0..=MAX_PLATFORMS as u64 - 1,
            Self::Service => 0..=3,
            Self::Year => 2010..=2041,
            Self::Month => 1..=12,
            Self::Day => 1..=31,
            Self::Hour => 0..=23,
            Self::Second => 0..=3599,
            Self::Weekday => 0..=6,
            Self::Duration => 1..=65535,
            Self::Wait => 0..=65535,
            Self::Distance => 0..=(1 << 20) - 1,
            Self::BasePay | Self::Tip | Self::Bonus | Self::RiderFare => 0..=MAX_CENTS,
            Self::Surge => 100..=1023,
            Self::HourlyPay => 0..=3 * MAX_CENTS * 3600,
        }
    }

    /// It, as an expression.
    pub(crate) fn expr(self) -> Expr {
        Expr::Column(self, *self.range().end())
    }

    /// How many values it has, under a charter that lists `platforms`.
    pub(crate) fn span(self, platforms: usize) -> u64 {
        if self == Self::Platform { platforms as u64 } else { self.range().end() - self.range().start() + 1 }
    }

    /// Whether a trip may leave it empty.
    pub fn is_nullable(self) -> bool {
        self == Self::RiderFare
    }
}

/// A stretch of an index's range: `buckets` values of the leading digit, each followed by digits of these radices.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Tier {
    /// How many values of the leading digit it takes.
    pub buckets: u32,
    /// The digits under each bucket, most significant first.
    pub radices: Vec<u32>,
}

impl Tier {
    /// How many values one bucket holds.
    pub fn bucket_width(&self) -> u64 {
        self.radices.iter().fold(1, |width, &radix| width.saturating_mul(radix.into()))
    }

    /// How many values the tier holds.
    pub fn capacity(&self) -> u64 {
        self.bucket_width().saturating_mul(self.buckets.into())
    }
}

/// How one attribute is stored.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Storage {
    /// One element, which can be summed and multiplied.
    Plain,
    /// One-hot digits of its distance from the smallest value, which can also be compared and ranked. The tiers follow
    /// one another along the range. A value lies in one only, so their digits share the same stored elements, and
    /// the value is stored beside them.
    Indexed(Vec<Tier>),
}

impl Storage {
    fn digits(lead: u32, rest: &[u32]) -> Self {
        Self::Indexed(vec![Tier { buckets: lead, radices: rest.to_vec() }])
    }

    fn tiers(&self) -> Option<&[Tier]> {
        match self {
            Self::Plain => None,
            Self::Indexed(tiers) => Some(tiers),
        }
    }

    fn can_hold(&self, attribute: Attribute, span: u64) -> bool {
        let is_number = Attribute::NUMBERS.contains(&attribute);
        let Some(tiers) = self.tiers() else { return is_number };
        let capacity = tiers.iter().fold(0, |sum: u64, tier| sum.saturating_add(tier.capacity()));
        let lead: u64 = tiers.iter().map(|tier| u64::from(tier.buckets)).sum();
        let sound = |tier: &Tier| tier.buckets > 0 && tier.radices.iter().all(|radix| (2..=MAX_RADIX).contains(radix));
        // Only a number has tiers or a value of its own, and a comparison with NULL is not planned for.
        let shaped = (is_number || tiers.len() == 1) && !attribute.is_nullable();
        shaped && tiers.iter().all(sound) && lead <= MAX_RADIX.into() && (span..=MAX_CAPACITY).contains(&capacity)
    }
}

/// The storage of every attribute, in the order of [`Attribute`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Layout(pub Vec<(Attribute, Storage)>);

impl Layout {
    /// Indexes the categories, the calendar, `duration_s` and `hourly_pay`, in 178 elements with 16 platforms.
    pub fn standard(platforms: usize) -> Self {
        let storage = |attribute| match attribute {
            Attribute::Platform => Storage::digits(platforms as u32, &[]),
            Attribute::Service => Storage::digits(4, &[]),
            Attribute::Year | Attribute::Day => Storage::digits(4, &[8]),
            Attribute::Month => Storage::digits(12, &[]),
            Attribute::Hour => Storage::digits(4, &[6]),
            Attribute::Second => Storage::digits(2, &[2; 11]),
            Attribute::Weekday => Storage::digits(2, &[2; 2]),
            // The leading digit changes at each of the first five minutes, so leaving out short trips takes no product.
            Attribute::Duration => Storage::Indexed(vec![
                Tier { buckets: 1, radices: vec![2; 5] },
                Tier { buckets: 1, radices: vec![3; 3] },
                Tier { buckets: 4, radices: vec![2, 2, 3, 5] },
                Tier { buckets: 1, radices: vec![2; 16] },
            ]),
            // Three digits up to $100.50 an hour, five up to $1,044.30, and plain bits from there on.
            Attribute::HourlyPay => Storage::Indexed(vec![
                Tier { buckets: 19, radices: vec![23, 23] },
                Tier { buckets: 5, radices: vec![13, 12, 11, 11] },
                Tier { buckets: 1, radices: vec![2; 31] },
            ]),
            _ => Storage::Plain,
        };
        Self(Attribute::all().map(|attribute| (attribute, storage(attribute))).collect())
    }

    /// The standard one of the first release, which its charters keep. Hourly pay is plain bits from $100.80 on.
    pub fn first(platforms: usize) -> Self {
        let mut layout = Self::standard(platforms);
        layout.0[Attribute::HourlyPay as usize].1 = Storage::Indexed(vec![
            Tier { buckets: 24, radices: vec![21, 20] },
            Tier { buckets: 1, radices: vec![2; 31] },
        ]);
        layout
    }

    /// Indexes the same in narrower digits, and so in 128 elements. Handoffs are cheaper, and quantiles and filters dearer.
    pub fn compact(platforms: usize) -> Self {
        let narrower = |(attribute, standard)| {
            let storage = match attribute {
                Attribute::Year | Attribute::Day => Storage::digits(2, &[4, 4]),
                Attribute::Month => Storage::digits(4, &[3]),
                Attribute::Duration => Storage::digits(2, &[2; 15]),
                Attribute::HourlyPay => Storage::Indexed(vec![
                    Tier { buckets: 9, radices: vec![11, 10, 10] },
                    Tier { buckets: 1, radices: vec![2; 31] },
                ]),
                _ => standard,
            };
            (attribute, storage)
        };
        Self(Self::standard(platforms).0.into_iter().map(narrower).collect())
    }

    pub(crate) fn check(&self, platforms: usize) -> Result<(), SchemaError> {
        if !self.0.iter().map(|(attribute, _)| *attribute).eq(Attribute::all()) {
            return Err(SchemaError::IncompleteLayout);
        }
        let unfit = self.0.iter().find(|(attribute, storage)| !storage.can_hold(*attribute, attribute.span(platforms)));
        unfit.map_or(Ok(()), |(attribute, _)| Err(SchemaError::UnfitStorage(*attribute)))
    }
}
