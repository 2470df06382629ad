//! What names an object, and lets any part of it be found and checked without the rest.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_ledger::Accumulator;
use ledgerline_sharing::Digest;

use crate::code::{SHARD, STRIPE};
use crate::{Listing, Name, SLOTS, Scope, sample_hash};

/// An object has 128 MiB at most. Eight row groups take an eighth of that, or half if every upload has one row.
pub(crate) const MOST_STRIPES: usize = 1024;
/// The numbers of the [cipher](crate::cipher), and of the code with its listings. Any change to either needs another.
pub(crate) const FORMAT: Format = Format { cipher: 1, code: 1 };
/// Those that can be read. None may ever be taken off this list.
const KNOWN: [Format; 1] = [Format { cipher: 1, code: 1 }];

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Format {
    cipher: u8,
    code: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Stripe {
    hash: Digest,
    /// The [sample hash](sample_hash) of the listing that has the stripe's first byte.
    first_driver: u64,
    /// Where that listing lies in the object.
    first_listing: Range<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Fields {
    format: Format,
    scope: Scope,
    /// The bytes of the listings. Zeros fill the last stripe.
    len: u32,
    stripes: Vec<Stripe>,
    fragments: Accumulator,
}

/// An object's header. It has been checked against its name, and its offsets lie within the object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    fields: Fields,
    name: Name,
}

/// Where the listings of some drivers lie.
pub(crate) struct Extent {
    pub stripes: Range<usize>,
    /// Whole listings, counted from the first of those stripes. Other drivers' may be among them.
    pub bytes: Range<usize>,
}

impl Header {
    /// The most bytes that one takes.
    pub const LONGEST: usize = 128 + MOST_STRIPES * size_of::<Stripe>();

    /// Describes some whole stripes, given each listing's sample hash and end.
    pub(crate) fn new(
        format: Format,
        scope: Scope,
        stripes: &[u8],
        ends: &[(u64, u32)],
        fragments: Accumulator,
    ) -> Self {
        let describe = |(number, stripe): (usize, &[u8])| {
            let listing = ends.partition_point(|&(_, end)| end as usize <= number * STRIPE);
            let (start, (first_driver, end)) = (ends[..listing].last().map_or(0, |it| it.1), ends[listing]);
            Stripe { hash: hash_stripe(stripe), first_driver, first_listing: start..end }
        };
        let stripes = stripes.chunks(STRIPE).enumerate().map(describe).collect();
        Self::named(Fields { format, scope, len: ends[ends.len() - 1].1, stripes, fragments })
    }

    fn named(fields: Fields) -> Self {
        Self { name: name_of(&fields), fields }
    }

    /// Whether these are the bytes that have this name, and begin with a format that this release does not know.
    pub(crate) fn is_of_unknown_format(name: &Name, bytes: &[u8]) -> bool {
        Format::deserialize(&mut &*bytes).is_ok_and(|format| !KNOWN.contains(&format)) && name_of(&Raw(bytes)) == *name
    }

    /// Reads the header that has this name.
    pub fn decode(name: &Name, bytes: &[u8]) -> Option<Self> {
        let fields: Fields = borsh::from_slice(Some(bytes).filter(|it| it.len() <= Self::LONGEST)?).ok()?;
        let has_first_byte = |(number, stripe): (usize, &Stripe)| {
            stripe.first_listing.contains(&((number * STRIPE) as u32)) && stripe.first_listing.end <= fields.len
        };
        let is_sound = KNOWN.contains(&fields.format)
            && fields.fragments.count() == SLOTS as u64
            && (1..=MOST_STRIPES).contains(&fields.stripes.len())
            && fields.stripes.len() == (fields.len as usize).div_ceil(STRIPE)
            && fields.stripes.iter().enumerate().all(has_first_byte)
            && fields.stripes.is_sorted_by_key(|stripe| stripe.first_driver);
        is_sound.then(|| Self::named(fields)).filter(|header| header.name == *name)
    }

    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(&self.fields).expect("a vector accepts every write")
    }

    /// The object's name.
    pub fn name(&self) -> Name {
        self.name
    }

    /// Which uploads the object has.
    pub fn scope(&self) -> &Scope {
        &self.fields.scope
    }

    /// How many stripes it has.
    pub fn stripes(&self) -> usize {
        self.fields.stripes.len()
    }

    /// The bytes of a fragment, without this header and its path.
    pub fn fragment_len(&self) -> usize {
        self.stripes() * SHARD
    }

    pub(crate) fn format(&self) -> Format {
        self.fields.format
    }

    pub(crate) fn listings_len(&self) -> usize {
        self.fields.len as usize
    }

    pub(crate) fn fragments(&self) -> &Accumulator {
        &self.fields.fragments
    }

    /// Whether these are the object's stripes with those numbers.
    pub(crate) fn has_stripes(&self, numbers: Range<usize>, bytes: &[u8]) -> bool {
        self.fields.stripes[numbers].iter().map(|stripe| stripe.hash).eq(bytes.chunks(STRIPE).map(hash_stripe))
    }

    /// The sample hashes whose listings are read with one driver's, at no further cost.
    pub fn drivers_beside(&self, driver: u64) -> RangeInclusive<u64> {
        let Range { start, end } = self.extent(&(driver..=driver)).stripes;
        let first_of = |stripe: usize| self.fields.stripes.get(stripe).map(|it| it.first_driver);
        if start == end {
            return driver..=driver;
        }
        let first = first_of(start).filter(|_| start > 0).map_or(0, |hash| hash.saturating_add(1));
        first.min(driver)..=first_of(end).map_or(u64::MAX, |hash| hash.saturating_sub(1)).max(driver)
    }

    /// The fewest stripes that are sure to have all the listings of a range of sample hashes.
    pub(crate) fn extent(&self, drivers: &RangeInclusive<u64>) -> Extent {
        let stripes = &self.fields.stripes;
        let before = stripes[..stripes.partition_point(|it| it.first_driver < *drivers.start())].last();
        let after = stripes.get(stripes.partition_point(|it| it.first_driver <= *drivers.end()));
        let start = before.map_or(0, |it| it.first_listing.end) as usize;
        let end = after.map_or(self.fields.len, |it| it.first_listing.start) as usize;
        if start >= end {
            return Extent { stripes: 0..0, bytes: 0..0 };
        }
        let first = start / STRIPE;
        Extent { stripes: first..end.div_ceil(STRIPE), bytes: start % STRIPE..end - first * STRIPE }
    }
}

impl Extent {
    /// The listings of `drivers` in its stripes, unless those hold something else.
    pub fn listings(&self, stripes: &[u8], drivers: &RangeInclusive<u64>) -> Option<Vec<Listing>> {
        let (mut rest, mut listings) = (&stripes[self.bytes.clone()], Vec::new());
        while !rest.is_empty() {
            let listing = Listing::deserialize(&mut rest).ok()?;
            listings.extend(drivers.contains(&sample_hash(&listing.upload.driver)).then_some(listing));
        }
        Some(listings)
    }
}

/// Bytes that are already an encoding.
struct Raw<'a>(&'a [u8]);

impl BorshSerialize for Raw<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(self.0)
    }
}

fn name_of(header: &impl BorshSerialize) -> Name {
    Name(Digest::of("archived object", header))
}

fn hash_stripe(stripe: &[u8]) -> Digest {
    Digest::of("stripe of an object", &()).keyed(stripe)
}
