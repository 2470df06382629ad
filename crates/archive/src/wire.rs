//! What an owner of slots is asked, and how it answers. A reply is bare bytes, and is empty if the owner lacks or refuses the thing.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Fragment, Name, Slot, Store};

/// The most bytes in a request or a reply.
pub const LONGEST: usize = 1 << 20;
/// The most objects that one request asks about. A partition makes so many in eleven years.
pub(crate) const MOST_NAMES: usize = LONGEST * 8 / crate::SLOTS;
/// The reply to a fragment that is on disk.
pub(crate) const STORED: &[u8] = &[1];

const _: () = assert!(Fragment::LONGEST + 64 <= LONGEST);

/// What an owner is asked.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// To store a fragment's bytes.
    Put(Name, Slot, Vec<u8>),
    /// For a fragment.
    Fragment(Name, Slot),
    /// For the header that it carries.
    Header(Name, Slot),
    /// For its shards of some stripes.
    Shards(Name, Slot, Range<u32>),
    /// For a bit for each of these slots and each of the objects with these [short names](Name::short): whether it is held.
    Held(BTreeSet<Slot>, Vec<u64>),
}

impl Request {
    /// Reads one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let request = borsh::from_slice(Some(bytes).filter(|it| it.len() <= LONGEST)?).ok();
        request.filter(|it| !matches!(it, Self::Held(_, names) if names.len() > MOST_NAMES))
    }

    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("a vector accepts every write")
    }

    /// An owner's reply. It stores a sound fragment if it `wants` that: the slot is its own, and a committee has signed for the
    /// object or a catalogue has it.
    pub fn answer(
        self,
        store: &mut impl Store,
        wants: impl FnOnce(&Name, Slot) -> bool,
    ) -> ledgerline_disk::Result<Vec<u8>> {
        let reply = match self {
            Self::Put(name, slot, bytes) => {
                let fragment = wants(&name, slot).then(|| Fragment::decode(&name, slot, &bytes)).flatten();
                fragment.map(|fragment| store.put(&fragment).map(|()| STORED.to_vec())).transpose()?
            }
            Self::Fragment(name, slot) => store.get(&name, slot)?.map(|fragment| fragment.encode()),
            Self::Header(name, slot) => store.get(&name, slot)?.map(|fragment| fragment.header().encode()),
            Self::Shards(name, slot, stripes) => {
                let bytes = Fragment::locate(stripes.start as usize..stripes.end as usize);
                bytes.map(|bytes| store.get_part(&name, slot, bytes)).transpose()?.flatten()
            }
            Self::Held(slots, names) => {
                let byte = |slot, names: &[u64]| {
                    names.iter().rfold(0, |byte, &name| byte << 1 | u8::from(store.holds(name, slot)))
                };
                Some(slots.iter().flat_map(|&slot| names.chunks(8).map(move |names| byte(slot, names))).collect())
            }
        };
        Ok(reply.unwrap_or_default())
    }
}
