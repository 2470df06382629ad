//! Sending, reading and counting fragments. Nothing that an owner says is believed but what it holds, which nobody could check:
//! one that passed an audit could still withhold.

mod gather;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use futures::{StreamExt, stream};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Seed;

use self::gather::Gathering;
use crate::code::{self, SHARD};
use crate::repair::Repair;
use crate::wire::{MOST_NAMES, Request, STORED};
use crate::{Fragment, Header, Listing, NEEDED, Name, Object, Slot, SlotSet, Slots};

/// How many owners are sent fragments, or asked what they hold, at once.
const AT_ONCE: usize = 64;

/// The way to the owners of slots.
pub trait Transport: Sync {
    /// Has a node [answer](Request::answer) a request. It gives up on a node that is silent for long, and on a reply over
    /// [`LONGEST`](crate::wire::LONGEST). Calls may be dropped before they end.
    fn call(&self, owner: PublicKey, request: Request) -> impl Future<Output = Option<Vec<u8>>> + Send;

    /// Learns that a node has sent what is not of the object. That is no evidence, and its disk may be to blame.
    fn suspect(&self, owner: PublicKey);

    /// Whether a node has lately done that, or been silent. It is then asked last.
    fn is_suspect(&self, owner: PublicKey) -> bool;
}

/// Why an object was not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Too few of its fragments are to be had just now.
    #[error("only {found} fragments of the object were found, and {NEEDED} are needed")]
    TooFew {
        /// How many are.
        found: usize,
    },
    /// Whoever named it did not build it by the rules. No honest member signs for such a name.
    #[error("the object's fragments do not bear out its header")]
    Malformed,
}

/// What the owners say that they hold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Census {
    /// The slots whose owners have answered.
    pub answered: SlotSet,
    /// Those of them that have each object's fragment.
    pub held: BTreeMap<Name, SlotSet>,
}

impl Census {
    /// The objects that cannot be read unless owners return, or somebody has a whole copy.
    pub fn out_of_reach(&self) -> impl Iterator<Item = Name> {
        self.held.iter().filter(|(_, held)| held.count() < NEEDED).map(|(&name, _)| name)
    }
}

/// The archive, as one node reaches it under one dealing of the slots.
pub struct Archive<'a, T> {
    /// The way to the owners.
    pub transport: &'a T,
    /// Who they are.
    pub slots: &'a Slots,
    /// Decides whom this reader asks first, so that readers spread over the owners.
    pub seed: Seed,
}

impl<T: Transport> Archive<'_, T> {
    /// Sends the owners of some slots their fragments. Returns the slots whose owners say that they have stored them.
    pub async fn put(&self, object: &Object, slots: &SlotSet) -> SlotSet {
        let to_owner = async |(owner, own): (PublicKey, Vec<Slot>)| {
            let mut stored = Vec::new();
            for slot in own.into_iter().filter(|&slot| slots.contains(slot)) {
                if !self.send(owner, &object.fragment(slot)).await {
                    break;
                }
                stored.push(slot);
            }
            stream::iter(stored)
        };
        let sends = Vec::from_iter(self.slots.by_owner().into_iter().map(&to_owner));
        let stored: Vec<_> = stream::iter(sends).buffer_unordered(AT_ONCE).flatten().collect().await;
        stored.into_iter().collect()
    }

    /// Sends a fragment to its slot's owner. Once that has stored it, the slot's last owner may delete its own.
    pub async fn hand_on(&self, fragment: &Fragment) -> bool {
        let Some(owner) = self.slots.owner(fragment.slot()) else { return false };
        self.send(owner, fragment).await
    }

    async fn send(&self, owner: PublicKey, fragment: &Fragment) -> bool {
        let request = Request::Put(fragment.header().name(), fragment.slot(), fragment.encode());
        self.transport.call(owner, request).await.is_some_and(|reply| reply == STORED)
    }

    /// Asks every owner which of some objects it holds.
    pub async fn held(&self, names: &[Name]) -> Census {
        let ask = async |(owner, own): (PublicKey, Vec<Slot>)| {
            let mut bitmaps = vec![Vec::new(); own.len()];
            for names in names.chunks(MOST_NAMES) {
                let request = Request::Held(own.iter().copied().collect(), names.iter().map(Name::short).collect());
                let (reply, each) = (self.transport.call(owner, request).await?, names.len().div_ceil(8));
                let reply = Some(reply).filter(|reply| reply.len() == own.len() * each)?;
                bitmaps.iter_mut().zip(reply.chunks(each)).for_each(|(bitmap, more)| bitmap.extend_from_slice(more));
            }
            Some(own.into_iter().zip(bitmaps))
        };
        let calls = Vec::from_iter(self.slots.by_owner().into_iter().map(&ask));
        let mut replies = stream::iter(calls).buffer_unordered(AT_ONCE);
        let (mut answered, mut held) = (SlotSet::default(), vec![SlotSet::default(); names.len()]);
        while let Some(reply) = replies.next().await {
            for (slot, bitmap) in reply.into_iter().flatten() {
                answered.insert(slot);
                let sets = held.iter_mut().enumerate().filter(|(at, _)| bitmap[at / 8] >> (at % 8) & 1 == 1);
                sets.for_each(|(_, set)| set.insert(slot));
            }
        }
        Census { answered, held: names.iter().copied().zip(held).collect() }
    }

    /// An object's header.
    pub async fn header(&self, name: &Name) -> Result<Header, ReadError> {
        let gathering = Gathering { archive: self, name, needed: 1, spare: 1 };
        let found = gathering.run(|slot| Request::Header(*name, slot), |_, it| Header::decode(name, &it)).await?;
        Ok(found.into_values().next().expect("one was needed"))
    }

    /// An object's listings of the drivers in a range of [sample hashes](crate::sample_hash). Only their stripes are fetched,
    /// unless an owner sends wrong ones.
    pub async fn read(&self, header: &Header, drivers: RangeInclusive<u64>) -> Result<Vec<Listing>, ReadError> {
        let extent = header.extent(&drivers);
        let stripes = self.stripes(header, extent.stripes.clone()).await?;
        extent.listings(&stripes, &drivers).ok_or(ReadError::Malformed)
    }

    /// A whole object, with all its fragments made again.
    pub async fn fetch(&self, header: &Header) -> Result<Object, ReadError> {
        Object::rebuild(header, &self.stripes(header, 0..header.stripes()).await?).map_err(|_| ReadError::Malformed)
    }

    /// Makes a repair. Returns the slots that now have their fragments too.
    pub async fn repair(&self, repair: &Repair) -> Result<SlotSet, ReadError> {
        let object = self.fetch(&self.header(&repair.name).await?).await?;
        Ok(self.put(&object, &repair.missing).await)
    }

    /// Shards carry no proof, so wrong ones show only in the stripes' hashes. Whole fragments then tell whose they were.
    async fn stripes(&self, header: &Header, numbers: Range<usize>) -> Result<Vec<u8>, ReadError> {
        if numbers.is_empty() {
            return Ok(Vec::new());
        }
        let (name, part) = (&header.name(), numbers.start * SHARD..numbers.end * SHARD);
        let gathering = Gathering { archive: self, name, needed: NEEDED, spare: NEEDED / 16 };
        let ask = |slot| Request::Shards(*name, slot, numbers.start as u32..numbers.end as u32);
        let shards = gathering.run(ask, |_, it| (it.len() == part.len()).then_some(it)).await?;
        let stripes = code::decode(&shards);
        if header.has_stripes(numbers.clone(), &stripes) {
            return Ok(stripes);
        }

        let check = |slot, it: Vec<u8>| Some(Fragment::decode(name, slot, &it)?.body[part.clone()].to_vec());
        let stripes = code::decode(&gathering.run(|slot| Request::Fragment(*name, slot), check).await?);
        if !header.has_stripes(numbers, &stripes) {
            return Err(ReadError::Malformed);
        }
        let right = code::encode(&stripes);
        let wrong = shards.iter().filter(|(slot, sent)| **sent != right[slot.index()]);
        wrong.filter_map(|(&slot, _)| self.slots.owner(slot)).for_each(|owner| self.transport.suspect(owner));
        Ok(stripes)
    }
}
