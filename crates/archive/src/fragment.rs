//! One slot's part of an object, with all that is needed to check it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use crate::code::SHARD;
use crate::header::MOST_STRIPES;
use crate::slice::Slicer;
use crate::{Header, Name, SLOTS, Slot};

type Path = [Digest; SLOTS.ilog2() as usize];

/// The body comes first, so that a stripe's shard lies where a store can find it without reading the rest. Every later format
/// must keep these three fields, by which an earlier release tells it from damage.
#[derive(BorshSerialize, BorshDeserialize)]
struct Encoding {
    body: Vec<u8>,
    path: Path,
    header: Vec<u8>,
}

/// A fragment whose Merkle path leads to the root in its header, which has its object's name.
#[derive(Clone)]
pub struct Fragment {
    pub(crate) header: Header,
    pub(crate) slot: Slot,
    pub(crate) path: Path,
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

    /// Whether some bytes carry an object's very header, in a format that this release does not know.
    pub(crate) fn is_of_unknown_format(name: &Name, bytes: &[u8]) -> bool {
        borsh::from_slice(bytes).is_ok_and(|it: Encoding| Header::is_of_unknown_format(name, &it.header))
    }

    /// Its shards of some stripes with their proof, if it has such stripes.
    pub(crate) fn prove(&self, stripes: Range<usize>) -> Option<Vec<u8>> {
        let slicer = slicer(&self.header, stripes)?;
        borsh::to_vec(&(self.path, slicer.cut(&self.body))).ok()
    }

    /// The shards in such a proof, if it holds.
    pub(crate) fn proved(header: &Header, slot: Slot, stripes: Range<usize>, proof: &[u8]) -> Option<Vec<u8>> {
        let (path, slice): (Path, Vec<u8>) = borsh::from_slice(proof).ok()?;
        let (leaf, shards) = slicer(header, stripes)?.open(header.fragment_len(), &slice)?;
        header.fragments().contains(slot.index() as u64, leaf, &path).then_some(shards)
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

fn slicer(header: &Header, stripes: Range<usize>) -> Option<Slicer> {
    let exist = stripes.start < stripes.end && stripes.end <= header.stripes();
    exist.then(|| Slicer { key: leaf_key(), wanted: stripes.start * SHARD..stripes.end * SHARD })
}

fn leaf_key() -> Digest {
    Digest::of("fragment of an object", &())
}

pub(crate) fn leaf(body: &[u8]) -> Digest {
    leaf_key().keyed(body)
}
