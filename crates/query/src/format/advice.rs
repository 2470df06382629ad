//! The rules between a trip's attributes: hourly pay follows from pay and duration, and the date is in the calendar and has
//! its own weekday.
//!
//! A quotient is dear to compute on shares and cheap to check. So the driver adds *advice* to each row, numbers that are
//! tested with it and never stored. The rules see an attribute only as a value, whatever its digits. Every term is far below
//! the field's order, so an equation that holds in the field holds in the integers.

use chrono::Datelike;
use serde::Serialize;

use crate::{Attribute, Form, PRESENT, Trip};

const HOUR: i64 = 3600;

/// Years are counted from 1 March of this one, so that a leap day is the last of every fourth. That holds until 2100.
const EPOCH: i64 = 2008;
/// The weekday of the day before the epoch's 1 March.
const EPOCH_WEEKDAY: i64 = 5;
/// The months from March on, in quarters of a day. February's odd quarter makes a day with the three that earlier years left.
const QUARTERS: [i64; 12] = [124, 120, 124, 120, 124, 124, 120, 124, 120, 124, 124, 113];
/// January's place among them.
const JANUARY: i64 = 10;

/// A number that only the validity test needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Advice {
    /// What dividing the pay for an hour by the duration leaves.
    Remainder,
    /// How much more it could have left.
    Headroom,
    /// The month, with March as 0. It is one-hot, so any function of it is linear.
    MonthFromMarch,
    /// Whole cycles of four years since the epoch.
    Cycles,
    /// Whole years since then.
    YearOfCycle,
    /// Quarters of a day from the day's end to the month's.
    QuartersLeft,
    /// How many sevens were taken away to leave the weekday.
    Weeks,
}

impl Advice {
    pub const ALL: [Self; 7] = [
        Self::Remainder,
        Self::Headroom,
        Self::MonthFromMarch,
        Self::Cycles,
        Self::YearOfCycle,
        Self::QuartersLeft,
        Self::Weeks,
    ];

    /// The most that it may be. The least is zero.
    pub fn max(self) -> u64 {
        match self {
            Self::Remainder | Self::Headroom => Attribute::Duration.range().end() - 1,
            Self::MonthFromMarch => 11,
            Self::Cycles | Self::Weeks => 15,
            Self::YearOfCycle => 3,
            Self::QuartersLeft => 127,
        }
    }

    /// What an honest driver gives, for a trip that is within its ranges.
    pub fn of(self, trip: &Trip) -> u64 {
        let duration = i64::from(trip.duration_s);
        let remainder = HOUR * i64::from(trip.base_pay_cents + trip.tip_cents + trip.bonus_cents) % duration;
        let date = trip.started_at.local();
        let (month, day) = ((i64::from(date.month0()) + JANUARY) % 12, i64::from(date.day()));
        let years = i64::from(date.year()) - EPOCH - i64::from(month >= JANUARY);
        let value = match self {
            Self::Remainder => remainder,
            Self::Headroom => duration - 1 - remainder,
            Self::MonthFromMarch => month,
            Self::Cycles => years / 4,
            Self::YearOfCycle => years % 4,
            Self::QuartersLeft => QUARTERS[month as usize] + years % 4 - 4 * day,
            Self::Weeks => (years + years / 4 + weekday_before(month) + day) / 7,
        };
        value as u64
    }
}

/// The weekday of the day before a month, in the first year. Each year moves it on by one, and each leap day by another.
fn weekday_before(month: i64) -> i64 {
    (EPOCH_WEEKDAY + QUARTERS[..month as usize].iter().sum::<i64>() / 4) % 7
}

/// How to read all that the rules speak of, from an upload row.
pub(super) struct Variables {
    /// In the order of [`Attribute`].
    pub attributes: Vec<Form>,
    /// In the order of [`Advice`].
    pub advice: Vec<Form>,
    /// The bits of [`Advice::MonthFromMarch`].
    pub months: Vec<Form>,
}

impl Variables {
    /// Whether the rules here keep an attribute within its range, whatever its digits could spell.
    pub fn bound(attribute: Attribute) -> bool {
        matches!(attribute, Attribute::Day | Attribute::HourlyPay)
    }

    /// hourly pay × duration = 3600 × pay − remainder.
    pub fn product(&self) -> [Form; 3] {
        let pay = Form::sum([Attribute::BasePay, Attribute::Tip, Attribute::Bonus].map(|part| self.value(part)));
        let whole = weigh([(HOUR, &pay), (-1, self.advised(Advice::Remainder))]);
        [self.value(Attribute::HourlyPay).clone(), self.value(Attribute::Duration).clone(), whole]
    }

    /// The forms that must be zero.
    pub fn zeros(&self) -> [Form; 5] {
        let one = &Form::element(PRESENT);
        let [year, month, day, weekday, duration] =
            [Attribute::Year, Attribute::Month, Attribute::Day, Attribute::Weekday, Attribute::Duration]
                .map(|attribute| self.value(attribute));
        let [remainder, headroom, _, cycles, year_of_cycle, quarters_left, weeks] =
            Advice::ALL.map(|advice| self.advised(advice));
        let by_month = |table: fn(i64) -> i64| weigh((0..12).map(table).zip(&self.months));
        let years = &weigh([(4, cycles), (1, year_of_cycle)]);
        [
            // The remainder is less than the duration.
            weigh([(1, remainder), (1, headroom), (1, one), (-1, duration)]),
            // The advice is of this month, and of this year.
            by_month(|month| (month + 12 - JANUARY) % 12 + 1).plus(-1, month),
            by_month(|month| EPOCH + i64::from(month >= JANUARY)).plus(1, years).plus(-1, year),
            // The month has such a day.
            weigh([
                (1, &by_month(|month| QUARTERS[month as usize])),
                (1, year_of_cycle),
                (-4, day),
                (-1, quarters_left),
            ]),
            // It falls on that weekday.
            weigh([(1, years), (1, cycles), (1, &by_month(weekday_before)), (1, day), (-7, weeks), (-1, weekday)]),
        ]
    }

    fn value(&self, attribute: Attribute) -> &Form {
        &self.attributes[attribute as usize]
    }

    fn advised(&self, advice: Advice) -> &Form {
        &self.advice[advice as usize]
    }
}

fn weigh<'a>(terms: impl IntoIterator<Item = (i64, &'a Form)>) -> Form {
    terms.into_iter().fold(Form::default(), |sum, (weight, form)| sum.plus(weight, form))
}
