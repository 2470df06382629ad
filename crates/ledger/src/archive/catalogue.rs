//! How objects are named and listed.

use std::fmt;
use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use crate::{PartitionId, Position};

/// Orders the drivers in an object. A sample of drivers is a range of it, and so one run of each object. It is independent
/// of the hash that gives a driver its partition, so a sample is spread over all committees.
pub fn sample_hash(driver: &PublicKey) -> u64 {
    u64::from_be_bytes(*Digest::of("sample of a driver", driver).0.first_chunk().expect("a digest is longer"))
}

/// The hash of an object's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Name(pub Digest);

impl Name {
    /// Stands for that of an object which has yet to be encrypted.
    pub const NONE: Self = Self(Digest([0; 32]));

    /// Enough of it to ask whether an object is held. Only committees name objects, so nobody can search for a collision.
    pub fn short(&self) -> u64 {
        u64::from_be_bytes(*self.0.0.first_chunk().expect("a digest is longer"))
    }

    /// All the names that have one short name.
    pub fn shortened_to(short: u64) -> RangeInclusive<Self> {
        let ending_in = |byte| Self(Digest(std::array::from_fn(|at| *short.to_be_bytes().get(at).unwrap_or(&byte))));
        ending_in(0)..=ending_in(u8::MAX)
    }

    /// Reads one as it is displayed, and in no other spelling.
    pub fn parse(text: &str) -> Option<Self> {
        hex::FromHex::from_hex(text).ok().map(|bytes| Self(Digest(bytes))).filter(|name| name.to_string() == text)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Which uploads an object has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Scope {
    /// The partition that archived them. It may have split since.
    pub partition: PartitionId,
    /// The numbers of their batches.
    pub batches: Range<u64>,
}

/// An object, as a catalogue lists it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalogued {
    /// Its name.
    pub name: Name,
    /// Its batches.
    pub scope: Scope,
    /// The positions that saved the first of those and the last.
    pub positions: RangeInclusive<Position>,
    /// The rows of its uploads, padding included.
    pub rows: u64,
    /// The number of its key in the key table.
    pub key: u64,
}

impl Catalogued {
    pub(super) fn leaf(&self) -> Digest {
        Digest::of("catalogued object", self)
    }
}
