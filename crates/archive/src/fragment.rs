//! One slot's part of an object, with all that is needed to check it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use crate::code::SHARD;
use crate::header::MOST_STRIPES;
use crate::{Header, Name, SLOTS, Slot};

/// The body comes first, so that a stripe's shard lies where a store can find it without reading the rest.
#[derive(BorshSerialize, BorshDeserialize)]
struct Encoding {
    body: Vec<u8>,
    path: [Digest; SLOTS.ilog2() as usize],
    header: Vec<u8>,
}

/// A fragment whose Merkle path leads to the root in its header, which has its object's name.
#[derive(Clone)]
pub struct Fragment {
    pub(crate) header: Header,
    pub(crate) slot: Slot,
    pub(crate) path: [Digest; SLOTS.ilog2() as usize],
    /// A shard of each stripe.
    pub(crate) body: Vec<u8>,
}

impl Fragment {
    /// The most bytes that one takes.
    pub const LONGEST: usize = MOST_STRIPES * SHARD + size_of::<Encoding>() + Header::LONGEST;

    /// Reads that fragment of that object, and nothing else.
    pub fn decode(name: &Name, slot: Slot, bytes: &[u8]) -> Option<Self> {
        let bytes = Some(bytes).filter(|it| it.len() <= Self::LONGEST)?;
        let Encoding { body, path, header } = borsh::from_slice(bytes).ok()?;
        let header = Header::decode(name, &header).filter(|header| header.fragment_len() == body.len())?;
        let is_proved = header.fragments().contains(slot.index() as u64, leaf(&body), &path);
        is_proved.then_some(Self { header, slot, path, body })
    }

    /// Its bytes, on the wire and on disk.
    pub fn encode(&self) -> Vec<u8> {
        let encoding = Encoding { body: self.body.clone(), path: self.path, header: self.header.encode() };
        borsh::to_vec(&encoding).expect("a vector accepts every write")
    }

    /// Its object's header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Which fragment it is.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// Where those bytes have the shards of some stripes, unless no object has such stripes.
    pub(crate) fn locate(stripes: Range<usize>) -> Option<Range<usize>> {
        let offset = |stripe: usize| size_of::<u32>() + stripe * SHARD;
        (stripes.start < stripes.end && stripes.end <= MOST_STRIPES).then(|| offset(stripes.start)..offset(stripes.end))
    }
}

pub(crate) fn leaf(body: &[u8]) -> Digest {
    Digest::of("fragment of an object", &()).keyed(body)
}
