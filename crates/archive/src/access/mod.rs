//! Sending, reading and counting fragments. Nothing that an owner says is believed but what it holds, which nobody could check:
//! one that passed an audit could still withhold.

mod counting;
mod flight;
mod gather;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use ledgerline_committee::PublicKey;
use ledgerline_sharing::{Digest, Seed};

pub use self::counting::{Census, Losses};
use self::flight::{Event, Flight};
use self::gather::{Gathered, Gathering};
use crate::code::{self, SHARD};
use crate::repair::Repair;
use crate::wire::{Request, STORED};
use crate::{Fragment, Header, Listing, NEEDED, Name, Object, SLOTS, Slot, SlotSet, Slots};

/// How many fragments are sent, or owners asked what they hold, at once. Each [tick](flight) allows as many more.
pub const AT_ONCE: usize = 64;

/// The way to the nodes that store fragments.
pub trait Transport: Sync {
    /// Every node on the roster. Any may have fragments of slots that are not its own.
    fn nodes(&self) -> Vec<PublicKey>;

    /// Has a node [answer](Request::answer) a request. It gives up on a node that is silent for long, and on a reply over
    /// [`LONGEST`](crate::wire::LONGEST). Calls may be dropped before they end.
    fn call(&self, owner: PublicKey, request: Request) -> impl Future<Output = Option<Vec<u8>>> + Send;

    /// Waits until calls that move so many bytes in all should have ended.
    fn pause(&self, bytes: usize) -> impl Future<Output = ()> + Send;

    /// Does some long work where it keeps no link waiting.
    fn compute<V: Send + 'static>(&self, work: impl FnOnce() -> V + Send + 'static) -> impl Future<Output = V> + Send;

    /// Learns that a node is late, or has sent what is not of the object. That is no evidence, and its disk may be to blame.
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

/// The fragments that some slots lack.
pub struct Remade {
    object: Object,
    slots: SlotSet,
}

/// An object's bytes, which its header bears out.
pub struct Fetched {
    header: Header,
    stripes: Vec<u8>,
}

impl Fetched {
    /// The most bytes that it takes to get them: the shards, and the stripes.
    pub fn memory(header: &Header) -> usize {
        2 * NEEDED * header.fragment_len()
    }

    fn rebuild(self) -> Result<Object, ReadError> {
        Object::rebuild(&self.header, &self.stripes).map_err(|_| ReadError::Malformed)
    }
}

impl Remade {
    /// The most bytes that it takes to make them: the object twice, and all its fragments.
    pub fn memory(header: &Header) -> usize {
        (2 * NEEDED + SLOTS) * header.fragment_len()
    }

    /// The bytes of each.
    pub fn fragment_len(&self) -> usize {
        self.object.header().fragment_len()
    }
}

/// The archive, as one node reaches it under one dealing of the slots.
pub struct Archive<T> {
    /// The way to the owners.
    pub transport: T,
    /// Who they are.
    pub slots: Slots,
    /// Decides whom this reader asks first, so that readers spread over the owners.
    pub seed: Seed,
}

impl<T: Transport> Archive<T> {
    /// Sends the owners of some slots their fragments. Returns the slots whose owners say that they have stored them.
    pub async fn put(&self, object: &Object, slots: &SlotSet) -> SlotSet {
        let header = object.header();
        let mut order = self.owners_places(&header.name()).into_iter().filter(|it| slots.contains(it.slot));
        let mut flight = Flight::new(&self.transport, AT_ONCE * header.fragment_len());
        let (mut stored, mut given_up) = (SlotSet::default(), BTreeSet::new());
        loop {
            let room = window(flight.ticks) - flight.calls.len();
            for Place { slot, node: owner, .. } in order.by_ref().filter(|it| !given_up.contains(&it.node)).take(room) {
                let sending = self.send(owner, &object.fragment(slot));
                flight.calls.push(async move { (slot, owner, sending.await) });
            }
            match flight.next().await {
                None => return stored,
                Some(Event::Ended((slot, _, true))) => stored.insert(slot),
                Some(Event::Ended((_, owner, false))) => _ = given_up.insert(owner),
                Some(Event::Tick) => {}
            }
        }
    }

    /// Sends a fragment to its slot's owner, and says whether another node than the `sender` has stored it.
    pub async fn hand_on(&self, fragment: &Fragment, sender: &PublicKey) -> bool {
        let Some(owner) = self.slots.owner(fragment.slot()).filter(|owner| owner != sender) else { return false };
        self.send(owner, fragment).await
    }

    fn send<'a>(&'a self, owner: PublicKey, fragment: &Fragment) -> impl Future<Output = bool> + use<'a, T> {
        let request = Request::Put(fragment.header().name(), fragment.slot(), fragment.encode());
        async move { self.transport.call(owner, request).await.is_some_and(|reply| reply == STORED) }
    }

    /// An object's header.
    pub async fn header(&self, name: &Name) -> Result<Header, ReadError> {
        let gathering = Gathering { archive: self, name, needed: 1, spare: 1, bytes: Header::LONGEST };
        let found = gathering.run(|slot| Request::Header(*name, slot), |_, it| Header::decode(name, &it)).await?;
        Ok(found.values.into_values().next().expect("one was needed"))
    }

    /// An object's listings of the drivers in a range of [sample hashes](crate::sample_hash). Only their stripes are fetched.
    pub async fn read(&self, header: &Header, drivers: RangeInclusive<u64>) -> Result<Vec<Listing>, ReadError> {
        let extent = header.extent(&drivers);
        let stripes = self.stripes(header, extent.stripes.clone()).await?;
        self.transport.compute(move || extent.listings(&stripes, &drivers)).await.ok_or(ReadError::Malformed)
    }

    /// A whole object, with all its fragments made again.
    pub async fn fetch(&self, header: &Header) -> Result<Object, ReadError> {
        let fetched = self.fetch_bytes(header).await?;
        self.transport.compute(|| fetched.rebuild()).await
    }

    /// Makes a repair. Returns the slots that now have their fragments too.
    pub async fn repair(&self, repair: &Repair) -> Result<SlotSet, ReadError> {
        let fetched = self.fetch_bytes(&self.header(&repair.name).await?).await?;
        Ok(self.deliver(self.remake(fetched, repair.missing).await?).await)
    }

    /// A repair's first step. Slow owners can draw this out.
    pub async fn fetch_bytes(&self, header: &Header) -> Result<Fetched, ReadError> {
        Ok(Fetched { header: header.clone(), stripes: self.stripes(header, 0..header.stripes()).await? })
    }

    /// Its second, which takes much [memory](Remade::memory), and waits for nobody.
    pub async fn remake(&self, fetched: Fetched, slots: SlotSet) -> Result<Remade, ReadError> {
        let mut object = self.transport.compute(|| fetched.rebuild()).await?;
        object.keep_only(&slots);
        Ok(Remade { object, slots })
    }

    /// Its last, which holds only the missing fragments. Slow owners can draw this out too.
    pub async fn deliver(&self, remade: Remade) -> SlotSet {
        self.put(&remade.object, &remade.slots).await
    }

    /// Shards are first asked for without proofs, so wrong ones show only in the stripes' hashes. Proved ones then tell whose they were.
    async fn stripes(&self, header: &Header, numbers: Range<usize>) -> Result<Vec<u8>, ReadError> {
        if numbers.is_empty() {
            return Ok(Vec::new());
        }
        let (name, asked) = (&header.name(), numbers.start as u32..numbers.end as u32);
        let gathering = self.gathering_shards(name, numbers.len());
        let ask = |slot| Request::Shards(*name, slot, asked.clone());
        let Gathered { values, senders } =
            gathering.run(ask, |_, it| (it.len() == gathering.bytes).then_some(it)).await?;
        let unproved = match self.decode(header, &numbers, values).await {
            Ok(stripes) => return Ok(stripes),
            Err(shards) => shards,
        };

        let shards = self.proved_shards(header, numbers.clone()).await?;
        let stripes = self.decode(header, &numbers, shards).await.map_err(|_| ReadError::Malformed)?;
        let blame = move || {
            let right = code::encode(&stripes);
            (
                SlotSet::from_iter(unproved.iter().filter(|(slot, it)| **it != right[slot.index()]).map(|it| *it.0)),
                stripes,
            )
        };
        let (wrong, stripes) = self.transport.compute(blame).await;
        wrong.iter().for_each(|slot| self.transport.suspect(senders[&slot]));
        Ok(stripes)
    }

    async fn proved_shards(&self, header: &Header, numbers: Range<usize>) -> Result<Shards, ReadError> {
        let (name, asked) = (&header.name(), numbers.start as u32..numbers.end as u32);
        let ask = |slot| Request::Proved(*name, slot, asked.clone());
        let check = |slot, reply: Vec<u8>| Fragment::proved(header, slot, numbers.clone(), &reply);
        Ok(self.gathering_shards(name, numbers.len()).run(ask, check).await?.values)
    }

    fn gathering_shards<'a>(&'a self, name: &'a Name, stripes: usize) -> Gathering<'a, T> {
        Gathering { archive: self, name, needed: NEEDED, spare: NEEDED / 16, bytes: stripes * SHARD }
    }

    /// The stripes of some shards. It gives the shards back if those are not the object's.
    async fn decode(&self, header: &Header, numbers: &Range<usize>, shards: Shards) -> Result<Vec<u8>, Shards> {
        let (header, numbers) = (header.clone(), numbers.clone());
        let decode = move || Some(code::decode(&shards)).filter(|it| header.has_stripes(numbers, it)).ok_or(shards);
        self.transport.compute(decode).await
    }

    /// The slots that have owners.
    fn owners_places(&self, name: &Name) -> BTreeSet<Place> {
        self.slots.by_owner().into_iter().flat_map(|(owner, own)| self.places(name, owner, own)).collect()
    }

    fn places(
        &self,
        name: &Name,
        node: PublicKey,
        slots: impl IntoIterator<Item = Slot>,
    ) -> impl Iterator<Item = Place> {
        let (is_suspect, lot) = (self.transport.is_suspect(node), Digest::of("whom to ask", &(&self.seed, name, node)));
        slots.into_iter().enumerate().map(move |(nth, slot)| Place { is_suspect, nth, lot, slot, node })
    }
}

/// Where a fragment may be. They sort in an order that nodes cannot choose: suspects come last, and every node's first slot comes
/// before any second.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    is_suspect: bool,
    nth: usize,
    lot: Digest,
    slot: Slot,
    node: PublicKey,
}

/// It grows until it has room for a quarter of the slots' being slow, and no further, since this node's own link may be the slow one.
fn window(ticks: usize) -> usize {
    AT_ONCE + (AT_ONCE * ticks).min(NEEDED)
}

type Shards = BTreeMap<Slot, Vec<u8>>;
