//! The part of the charter that says what trips look like.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Attribute, Layout, Trip, TripError};

/// The most cities that a charter may have places for.
pub const MAX_CITIES: usize = 512;
/// The most platforms that a charter may list.
pub const MAX_PLATFORMS: usize = 16;
/// With a free choice of cost, two medians would spell out a trip.
const MAX_COSTS: usize = 3;
/// Cents a kilometre. It is the 67 cents a mile that the United States allowed against tax in 2024.
const USUAL_COST: u32 = 42;
const MAX_SLUG_BYTES: usize = 64;

/// The lists and the layout. It is valid however it was made or decoded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Schema {
    cities: Vec<String>,
    spare: usize,
    platforms: Vec<String>,
    layout: Layout,
    costs: Vec<u32>,
}

#[derive(BorshDeserialize, Deserialize)]
struct Unchecked {
    cities: Vec<String>,
    spare: usize,
    platforms: Vec<String>,
    layout: Layout,
    costs: Vec<u32>,
}

/// Why some lists and a layout make no schema.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum SchemaError {
    #[error("the list of {list} has {found} entries, and must have 1 to {max}")]
    ListLength { list: &'static str, found: usize, max: usize },
    #[error("{0:?} is no slug: it must have 1 to {MAX_SLUG_BYTES} bytes, and no spaces, commas or quotes")]
    BadSlug(String),
    #[error("{0:?} is listed twice")]
    Repeated(String),
    #[error("there is room for {room} more cities, and not for {wanted}")]
    NoPlace { room: usize, wanted: usize },
    #[error("the layout must give every attribute once, in order")]
    IncompleteLayout,
    #[error("the layout's storage cannot hold {0:?}")]
    UnfitStorage(Attribute),
}

impl Schema {
    /// A schema with the standard layout.
    pub fn new(cities: Vec<String>, platforms: Vec<String>) -> Result<Self, SchemaError> {
        let layout = Layout::standard(platforms.len());
        Self::with_layout(cities, platforms, layout)
    }

    /// A schema that indexes other columns, or in other digits.
    pub fn with_layout(cities: Vec<String>, platforms: Vec<String>, layout: Layout) -> Result<Self, SchemaError> {
        check_list("cities", &cities, MAX_CITIES)?;
        check_list("platforms", &platforms, MAX_PLATFORMS)?;
        layout.check(platforms.len())?;
        Ok(Self { cities, spare: 0, platforms, layout, costs: vec![USUAL_COST] })
    }

    /// Lists other costs of driving, in cents a kilometre.
    pub fn with_costs(self, costs: Vec<u32>) -> Result<Self, SchemaError> {
        let too_many = SchemaError::ListLength { list: "costs", found: costs.len(), max: MAX_COSTS };
        (1..=MAX_COSTS).contains(&costs.len()).then_some(Self { costs, ..self }).ok_or(too_many)
    }

    /// The costs, in cents a kilometre, that a standard question may take from pay.
    pub fn costs(&self) -> &[u32] {
        &self.costs
    }

    /// Keeps so many places in a logbook's header for cities that have no name yet.
    pub fn with_spare(self, spare: usize) -> Result<Self, SchemaError> {
        let room = MAX_CITIES - self.cities.len();
        (spare <= room).then_some(Self { spare, ..self }).ok_or(SchemaError::NoPlace { room, wanted: spare })
    }

    /// Gives the next spare places to some cities.
    pub fn with_cities(mut self, added: impl IntoIterator<Item = String>) -> Result<Self, SchemaError> {
        let added = Vec::from_iter(added);
        let no_place = SchemaError::NoPlace { room: self.spare, wanted: added.len() };
        self.spare = self.spare.checked_sub(added.len()).ok_or(no_place)?;
        self.cities.extend(added);
        check_list("cities", &self.cities, MAX_CITIES).map(|()| self)
    }

    /// How many more cities can be added.
    pub fn spare(&self) -> usize {
        self.spare
    }

    /// The places of a logbook's header, named and spare. Adding a city does not change it.
    pub fn places(&self) -> usize {
        self.cities.len() + self.spare
    }

    /// The cities, in the order of a logbook's header.
    pub fn cities(&self) -> &[String] {
        &self.cities
    }

    /// The platforms, in the order of their codes.
    pub fn platforms(&self) -> &[String] {
        &self.platforms
    }

    /// How trips are stored.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// A city's place in the list.
    pub fn city(&self, slug: &str) -> Result<usize, TripError> {
        self.cities.iter().position(|city| city == slug).ok_or_else(|| TripError::UnknownCity(slug.to_owned()))
    }

    /// A platform's place in the list.
    pub fn platform(&self, slug: &str) -> Result<usize, TripError> {
        self.platforms.iter().position(|known| known == slug).ok_or_else(|| TripError::UnknownPlatform(slug.to_owned()))
    }

    /// Whether a trip may be contributed under this charter.
    pub fn check(&self, trip: &Trip) -> Result<(), TripError> {
        self.city(&trip.city)?;
        self.platform(&trip.platform)?;
        trip.check_ranges()
    }
}

fn check_list(list: &'static str, slugs: &[String], max: usize) -> Result<(), SchemaError> {
    if !(1..=max).contains(&slugs.len()) {
        return Err(SchemaError::ListLength { list, found: slugs.len(), max });
    }
    let awkward = |c: char| c.is_whitespace() || c.is_control() || matches!(c, ',' | '"' | '\'');
    let mut seen = BTreeSet::new();
    for slug in slugs {
        if !(1..=MAX_SLUG_BYTES).contains(&slug.len()) || slug.contains(awkward) {
            return Err(SchemaError::BadSlug(slug.clone()));
        }
        if !seen.insert(slug) {
            return Err(SchemaError::Repeated(slug.clone()));
        }
    }
    Ok(())
}

impl TryFrom<Unchecked> for Schema {
    type Error = SchemaError;

    fn try_from(Unchecked { cities, spare, platforms, layout, costs }: Unchecked) -> Result<Self, SchemaError> {
        Self::with_layout(cities, platforms, layout)?.with_costs(costs)?.with_spare(spare)
    }
}

impl BorshDeserialize for Schema {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Unchecked::deserialize_reader(reader)?.try_into().map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))
    }
}
