//! What an owner of slots is asked, and how it answers. A reply is bare bytes, and is empty if the owner lacks or refuses the thing.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Fragment, Name, Slot, Store};

/// The most bytes in a request or a reply.
pub const LONGEST: usize = 1 << 20;
/// The most pairs of a slot and an object that one request asks about.
pub(crate) const MOST_PAIRS: usize = 1 << 16;
/// The reply to a fragment that is on disk.
pub(crate) const STORED: &[u8] = &[1];

const _: () = assert!(Fragment::LONGEST + 64 <= LONGEST);

/// What an owner is asked.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// To store a fragment's bytes.
    Put(Name, Slot, Vec<u8>),
    /// For the header that a fragment carries.
    Header(Name, Slot),
    /// For its shards of some stripes.
    Shards(Name, Slot, Range<u32>),
    /// For the same with their proof, for which the owner must read the whole fragment.
    Proved(Name, Slot, Range<u32>),
    /// For a bit for each of these slots and each of the objects with these [short names](Name::short): whether it is held.
    Held(BTreeSet<Slot>, Vec<u64>),
    /// For the slots of which it has any fragment, its own or not.
    Slots,
    /// For those for which its disk gives errors.
    FailingSlots,
}

impl Request {
    /// Reads one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let request = borsh::from_slice(Some(bytes).filter(|it| it.len() <= LONGEST)?).ok();
        request.filter(|it| !matches!(it, Self::Held(slots, names) if slots.len() * names.len() > MOST_PAIRS))
    }

    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("a vector accepts every write")
    }

    /// An owner's reply. It stores any sound fragment, so its caller must have checked that the slot is its own, and that the log
    /// vouches for the object.
    pub fn answer(self, store: &impl Store) -> ledgerline_disk::Result<Vec<u8>> {
        let numbers = |stripes: Range<u32>| stripes.start as usize..stripes.end as usize;
        let reply = match self {
            Self::Put(name, slot, bytes) => {
                let fragment = Fragment::decode(&name, slot, &bytes);
                fragment.map(|fragment| store.put(&fragment).map(|()| STORED.to_vec())).transpose()?
            }
            Self::Header(name, slot) => store.get(&name, slot)?.map(|fragment| fragment.header().encode()),
            Self::Shards(name, slot, stripes) => {
                let bytes = Fragment::locate(numbers(stripes));
                bytes.map(|bytes| store.get_part(&name, slot, bytes)).transpose()?.flatten()
            }
            Self::Proved(name, slot, stripes) => store.get(&name, slot)?.and_then(|it| it.prove(numbers(stripes))),
            Self::Held(slots, names) => {
                let byte = |slot, names: &[u64]| {
                    names.iter().rfold(0, |byte, &name| byte << 1 | u8::from(store.holds(name, slot)))
                };
                Some(slots.iter().flat_map(|&slot| names.chunks(8).map(move |names| byte(slot, names))).collect())
            }
            Self::Slots => borsh::to_vec(&BTreeSet::from_iter(store.slots())).ok(),
            Self::FailingSlots => borsh::to_vec(&store.failing_slots()).ok(),
        };
        Ok(reply.unwrap_or_default())
    }
}

/// Reads the reply to [`Request::Slots`] or [`Request::FailingSlots`], in order.
pub(crate) fn read_slots(reply: &[u8]) -> Option<Vec<Slot>> {
    borsh::from_slice::<BTreeSet<Slot>>(reply).ok().map(Vec::from_iter)
}
