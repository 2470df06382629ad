//! A schema, worked out: which bit of an upload means what, and how to read each attribute from the stored columns.
//!
//! # Logbooks
//!
//! An upload is a list of *runs*, one for each city that its trips are in. Each run is a logbook of its own, and comes
//! with a header. Nothing counts logbooks: drivers are counted by pseudonym. A trip has no city of its own, so it is in
//! exactly one.

mod advice;
mod builder;
#[cfg(test)]
mod hostile;
mod pack;
mod spelling;

use std::sync::OnceLock;

use chrono::{Datelike, Timelike};
use ledgerline_sharing::{Field, Fp};
use serde::Serialize;

use self::advice::Advice;
use self::builder::Builder;
pub use self::pack::{Gates, PackFormat, Staged};
use self::spelling::Spelling;
use crate::{Attribute, DerivedColumns, Encoding, Form, PRESENT, Schema, Tier, Trip, TripError, padded_rows};

/// Limb `i` of a number has weight `2^(i * LIMB_BITS)`.
pub const LIMB_BITS: u32 = 16;

/// One digit, as a form for each of its values that is 1 on the trips that have it.
pub type Digit = Vec<Form>;

/// How to read an attribute from a stored trip. Every form is zero on padding.
#[derive(Clone, Debug)]
pub struct Column {
    /// Which attribute it is.
    pub attribute: Attribute,
    /// Its value, or zero for NULL.
    pub value: Form,
    /// The value in pieces that are narrow enough to be multiplied. Their bounds hold for hostile drivers too.
    pub limbs: Vec<Limb>,
    /// 1 where it is not NULL.
    pub known: Form,
    /// Its digits, if it is indexed.
    pub index: Option<Index>,
}

/// A piece of a number.
#[derive(Clone, Debug)]
pub struct Limb {
    /// How to read it.
    pub form: Form,
    /// The most that a valid row can hold.
    pub max: u64,
}

/// The digits of an attribute's distance from its smallest value.
#[derive(Clone, Debug)]
pub struct Index {
    /// The leading digit: the buckets of all tiers, in order.
    pub lead: Digit,
    /// Each tier with its digits. On a trip of another tier each of their forms is still 0 or 1, but means nothing.
    pub tiers: Vec<(Tier, Vec<Digit>)>,
}

/// The encodings that a schema gives to trips and to logbooks' headers. Build it once and keep it.
#[derive(Clone, Debug)]
pub struct Format {
    schema: Schema,
    trips: Encoding,
    headers: Encoding,
    columns: Vec<(Column, Spelling)>,
    advice: Vec<(Advice, Spelling)>,
    derived: DerivedColumns,
    pack: OnceLock<PackFormat>,
}

impl Format {
    /// Works a schema out.
    pub fn new(schema: &Schema) -> Self {
        let mut builder = Builder::new();
        let platforms = schema.platforms().len();
        let entries = schema.layout().0.iter();
        let columns = entries.map(|(attribute, storage)| builder.column(*attribute, storage, platforms)).collect();
        let (trips, advice) = builder.finish();
        let derived = DerivedColumns::new(schema, trips.stored_width());
        Self {
            schema: schema.clone(),
            trips,
            headers: headers(schema.places()),
            columns,
            advice,
            derived,
            pack: OnceLock::new(),
        }
    }

    /// The columns that a committee may store after a trip's own.
    pub fn derived(&self) -> &DerivedColumns {
        &self.derived
    }

    /// How old rows are packed.
    pub fn pack(&self) -> &PackFormat {
        self.pack.get_or_init(|| PackFormat::new(self))
    }

    /// The schema that it came from.
    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// The encoding of trips.
    pub fn trips(&self) -> &Encoding {
        &self.trips
    }

    /// The encoding of headers. Stored column `i` is 1 if the logbook is in city `i`.
    pub fn headers(&self) -> &Encoding {
        &self.headers
    }

    /// The form of a header that is zero when its logbook is in one of the first so many cities. A logbook in a place that
    /// has no name yet would count in a total and in no city.
    pub fn beyond(&self, cities: usize) -> Form {
        Form::sum(&Vec::from_iter((1 + cities..self.headers.width).map(Form::element)))
    }

    /// How to read an attribute.
    pub fn column(&self, attribute: Attribute) -> &Column {
        &self.columns[attribute as usize].0
    }

    /// Where each attribute's bits lie in an upload row, and the advice's, for a client that is written in another language.
    pub fn row(&self) -> impl Serialize {
        #[derive(Serialize)]
        struct Row<'a> {
            width: usize,
            attributes: Vec<Spelt<'a>>,
            advice: &'a [(Advice, Spelling)],
        }
        #[derive(Serialize)]
        struct Spelt<'a> {
            name: Attribute,
            min: u64,
            max: u64,
            spelling: &'a Spelling,
        }
        let attributes = self.columns.iter().map(|(Column { attribute, .. }, spelling)| {
            let (min, max) = attribute.range().into_inner();
            Spelt { name: *attribute, min, max, spelling }
        });
        Row { width: self.trips.width, attributes: attributes.collect(), advice: &self.advice }
    }

    /// The upload row that opens a logbook.
    pub fn encode_header(&self, city: &str) -> Result<Vec<Fp>, TripError> {
        let city = self.schema.city(city)?;
        Ok((0..self.headers.width).map(|at| Fp::from(at == PRESENT || at == 1 + city)).collect())
    }

    /// The upload rows of one run, one after another, with its padding. Grouping trips by city is up to the caller.
    pub fn encode_run<'a>(&self, trips: impl IntoIterator<Item = &'a Trip>) -> Result<Vec<Fp>, TripError> {
        let mut rows = Vec::new();
        for trip in trips {
            rows.extend(self.encode_trip(trip)?);
        }
        rows.resize(padded_rows(rows.len() / self.trips.width) * self.trips.width, Fp::ZERO);
        Ok(rows)
    }

    /// The upload row of one trip.
    pub fn encode_trip(&self, trip: &Trip) -> Result<Vec<Fp>, TripError> {
        trip.check_ranges()?;
        let platform = self.schema.platform(&trip.platform)?;
        let mut row = vec![Fp::ZERO; self.trips.width];
        row[PRESENT] = Fp::ONE;
        for (column, spelling) in &self.columns {
            if let Some(value) = value_of(column.attribute, trip, platform) {
                spelling.write(value - column.attribute.range().start(), &mut row);
            }
        }
        self.advice.iter().for_each(|(advice, spelling)| spelling.write(advice.of(trip), &mut row));
        Ok(row)
    }
}

fn value_of(attribute: Attribute, trip: &Trip, platform: usize) -> Option<u64> {
    let clock = trip.started_at.local();
    let value = match attribute {
        Attribute::Platform => platform as u32,
        Attribute::Service => trip.service as u32,
        Attribute::Year => clock.year().unsigned_abs(),
        Attribute::Month => clock.month(),
        Attribute::Day => clock.day(),
        Attribute::Hour => clock.hour(),
        Attribute::Second => clock.minute() * 60 + clock.second(),
        Attribute::Weekday => clock.weekday().num_days_from_sunday(),
        Attribute::Duration => trip.duration_s,
        Attribute::Wait => trip.wait_s,
        Attribute::Distance => trip.distance_m,
        Attribute::BasePay => trip.base_pay_cents,
        Attribute::Tip => trip.tip_cents,
        Attribute::Bonus => trip.bonus_cents,
        Attribute::RiderFare => trip.rider_fare_cents?,
        Attribute::Surge => trip.surge_pct,
        Attribute::HourlyPay => return Some(trip.hourly_pay()),
    };
    Some(value.into())
}

/// A header is `present` and a one-hot city. One that is all zero would pass as padding and leave its trips in no city,
/// so it is stored as the first city.
fn headers(places: usize) -> Encoding {
    let present = Form::element(PRESENT);
    let one_hot: Vec<_> = (1..=places).map(Form::element).collect();
    let zeros = vec![Form::sum(&one_hot).plus(-1, &present)];
    let mut stored: Vec<_> = one_hot.into_iter().map(|form| (Fp::ZERO, form)).collect();
    stored[0] = (Fp::ONE, Form::element(1).plus(-1, &present));
    Encoding { width: 1 + places, zeros, products: Vec::new(), stored }
}
