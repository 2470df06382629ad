//! The columns of a file, and how their text becomes a trip. Both formats come through here, so both allow the same.

use ledgerline_query::{Attribute, Schema, Service, Timestamp, Trip, TripError};

use super::error::{Place, Problem, ReadError};
use super::extra::Extra;
use crate::text::words::words;

/// In the order in which they are written. They are read in any order, and others are ignored, but for [`CURRENCIES`]
/// and any [`Extra`].
pub(crate) const COLUMNS: [&str; WIDTH] = [
    "driver_id",
    "started_at",
    "city",
    "platform",
    "service",
    "duration_s",
    "wait_s",
    "distance_m",
    "base_pay_cents",
    "tip_cents",
    "bonus_cents",
    "rider_fare_cents",
    "surge_pct",
];
pub(crate) const WIDTH: usize = 13;
pub(crate) const DRIVER_ID: usize = 0;
pub(crate) const STARTED_AT: usize = 1;
/// The columns before this one are text, and the rest are numbers.
pub(crate) const FIRST_NUMBER: usize = 5;
/// Those numbers.
const NUMBERS: [Attribute; WIDTH - FIRST_NUMBER] = {
    use Attribute::*;
    [Duration, Wait, Distance, BasePay, Tip, Bonus, RiderFare, Surge]
};

/// What a column of currencies may be called, as in `recipes/headings.json`. Only the words of its heading matter.
const CURRENCIES: [&str; 4] = ["currency", "currency code", "moneda", "divisa"];

pub(crate) fn is_currency(heading: &str) -> bool {
    CURRENCIES.contains(&words(heading).as_str())
}

/// The columns that are read: [`COLUMNS`], and then those that a file need not have.
pub(crate) const READ: [&str; WIDTH + CURRENCIES.len()] = {
    let mut read = [""; WIDTH + CURRENCIES.len()];
    read.split_at_mut(WIDTH).1.copy_from_slice(&CURRENCIES);
    read.split_at_mut(WIDTH).0.copy_from_slice(&COLUMNS);
    read
};

/// Where a file has each of [`READ`].
pub(crate) type Positions = [Option<usize>; READ.len()];

pub(crate) fn find(header: &[String], needs_driver: bool) -> Result<Positions, ReadError> {
    let mut positions = [None; READ.len()];
    for (index, column) in READ.into_iter().enumerate() {
        let fits = |it: &str| it.trim().eq_ignore_ascii_case(column) || index >= WIDTH && words(it) == column;
        let mut matches = (0..header.len()).filter(|&position| fits(&header[position]));
        positions[index] = matches.next();
        if matches.next().is_some() {
            return Err(ReadError::RepeatedColumn(column));
        }
        if positions[index].is_none() && index < WIDTH && (index != DRIVER_ID || needs_driver) {
            return Err(ReadError::MissingColumn(column));
        }
    }
    Ok(positions)
}

/// One row's values, in the order of [`READ`]. A missing value is empty.
pub(crate) struct Record<'a> {
    pub place: Place,
    pub cells: [&'a [u8]; READ.len()],
    /// In the order of [`Source::extras`].
    pub extras: Vec<&'a [u8]>,
}

/// A file, row by row.
pub(crate) trait Source: Send {
    fn next(&mut self) -> Result<Option<Record<'_>>, ReadError>;

    fn extras(&self) -> &[Extra];

    /// Whether its times are without an offset.
    fn is_zoneless(&self) -> bool {
        false
    }
}

impl Record<'_> {
    /// A malformed value outranks one that is only not allowed.
    pub fn trip(&self, schema: &Schema) -> Result<Trip, ReadError> {
        self.read(schema).map_err(|first| self.malformation().unwrap_or(first))
    }

    pub fn earned(&self) -> Option<u32> {
        [Attribute::BasePay, Attribute::Tip, Attribute::Bonus].into_iter().map(|it| self.number(it).ok()).sum()
    }

    fn malformation(&self) -> Option<ReadError> {
        let texts = READ.map(|column| self.text(column).err());
        let numbers = NUMBERS.map(|attribute| self.number(attribute).err());
        [self.start().err()].into_iter().chain(texts).chain(numbers).flatten().find(ReadError::is_malformed)
    }

    fn start(&self) -> Result<Timestamp, ReadError> {
        self.required("started_at")?.parse().map_err(|error: TripError| self.error("started_at", error.into()))
    }

    fn read(&self, schema: &Schema) -> Result<Trip, ReadError> {
        for column in CURRENCIES {
            if !["", "usd"].contains(&self.text(column)?.to_lowercase().as_str()) {
                return Err(self.error(column, Problem::NotDollars));
            }
        }
        let invalid = |error: TripError| self.error(error.column(), error.into());
        let others = (
            self.start()?,
            self.required("city")?.to_owned(),
            self.required("platform")?.to_owned(),
            self.required("service")?.parse().map_err(invalid)?,
        );
        let trip = with_numbers(others, || Ok(!self.text("rider_fare_cents")?.is_empty()), |it| self.number(it))?;
        self.text("driver_id")?;
        schema.check(&trip).map_err(invalid)?;
        Ok(trip)
    }

    fn text(&self, column: &'static str) -> Result<&str, ReadError> {
        let index = READ.iter().position(|&name| name == column).expect("a trip's attributes are among the columns");
        str::from_utf8(self.cells[index]).map(str::trim).map_err(|_| self.error(column, Problem::NotText))
    }

    fn required(&self, column: &'static str) -> Result<&str, ReadError> {
        Some(self.text(column)?).filter(|text| !text.is_empty()).ok_or_else(|| self.error(column, Problem::Empty))
    }

    /// Takes "12.0" too, which is how pandas writes a column that has gaps.
    fn number(&self, attribute: Attribute) -> Result<u32, ReadError> {
        let (text, (min, max)) = (self.required(attribute.column())?, attribute.range().into_inner());
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        match whole.parse() {
            Ok(value) if fraction.bytes().all(|digit| digit == b'0') && (min..=max).contains(&u64::from(value)) => {
                Ok(value)
            }
            _ => Err(self.error(attribute.column(), Problem::NotInRange { text: text.to_owned(), min, max })),
        }
    }

    fn error(&self, column: &'static str, problem: Problem) -> ReadError {
        ReadError::Value { place: self.place, column, problem }
    }
}

/// Makes a trip of its other fields and its numbers, which are read in the order of [`COLUMNS`].
pub(crate) fn with_numbers<E>(
    (started_at, city, platform, service): (Timestamp, String, String, Service),
    has_fare: impl FnOnce() -> Result<bool, E>,
    number: impl Fn(Attribute) -> Result<u32, E>,
) -> Result<Trip, E> {
    Ok(Trip {
        started_at,
        city,
        platform,
        service,
        duration_s: number(Attribute::Duration)?,
        wait_s: number(Attribute::Wait)?,
        distance_m: number(Attribute::Distance)?,
        base_pay_cents: number(Attribute::BasePay)?,
        tip_cents: number(Attribute::Tip)?,
        bonus_cents: number(Attribute::Bonus)?,
        rider_fare_cents: has_fare()?.then(|| number(Attribute::RiderFare)).transpose()?,
        surge_pct: number(Attribute::Surge)?,
    })
}

/// A row to be written, in the order of [`COLUMNS`].
pub(crate) struct Row {
    pub texts: [String; FIRST_NUMBER],
    pub numbers: [Option<u32>; WIDTH - FIRST_NUMBER],
}

impl Row {
    pub fn new(driver_id: &str, trip: &Trip) -> Self {
        let texts = [driver_id, &trip.started_at.to_string(), &trip.city, &trip.platform, trip.service.name()]
            .map(String::from);
        let numbers = [
            Some(trip.duration_s),
            Some(trip.wait_s),
            Some(trip.distance_m),
            Some(trip.base_pay_cents),
            Some(trip.tip_cents),
            Some(trip.bonus_cents),
            trip.rider_fare_cents,
            Some(trip.surge_pct),
        ];
        Self { texts, numbers }
    }
}
