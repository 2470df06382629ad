//! Counting fragments. Signatures and repairs go by the owners' word, since a liar can claim only its own slots. Whether an object is
//! out of reach or lost goes by every node's, since a fragment stays with its last owner for as long as the next does not take it.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_committee::PublicKey;
use ledgerline_ledger::ENOUGH_SLOTS;
use ledgerline_sharing::Digest;

use super::flight::{Event, Flight};
use super::{AT_ONCE, Archive, ReadError, Transport, window};
use crate::wire::{MOST_PAIRS, Request, read_slots};
use crate::{NEEDED, Name, SLOTS, Slot, SlotSet};

/// For so many ticks a search waits for nodes that are slow. They then count as silent.
const SEARCH_TICKS: usize = 15;

/// What the owners say that they hold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Census {
    /// The slots whose owners have answered.
    pub answered: SlotSet,
    /// Those of them that have each object's fragment.
    pub held: BTreeMap<Name, SlotSet>,
    /// The objects of which they have too few, and other nodes the rest. Only [`Archive::census`] looks for those.
    pub strayed: BTreeSet<Name>,
}

impl Census {
    /// Whether an object can be read without the return of nodes, and without a whole copy.
    pub fn reaches(&self, name: &Name) -> bool {
        self.held.get(name).is_some_and(|held| held.count() >= NEEDED) || self.strayed.contains(name)
    }

    /// The objects that cannot.
    pub fn out_of_reach(&self) -> impl Iterator<Item = Name> {
        self.held.keys().copied().filter(|name| !self.reaches(name))
    }
}

/// Which objects may be given up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// Those that could not be read even if every silent node had all the fragments that it may have.
    pub lost: BTreeSet<Name>,
    /// The silent nodes, and those whose disks give errors, that may have some, if another object depends on them.
    pub awaited: BTreeSet<PublicKey>,
}

/// What some nodes say that they hold, whoever owns the slots.
struct Search {
    answered: BTreeSet<PublicKey>,
    held: BTreeMap<Name, SlotSet>,
    /// The same, but with no more of each node's than may have passed from it.
    credible: BTreeMap<Name, SlotSet>,
}

/// For each of a node's slots, a bit for each name.
type Bitmaps = Vec<(Slot, Vec<u8>)>;

impl<T: Transport> Archive<T> {
    /// Asks every owner which of some objects it holds. Once [enough](ENOUGH_SLOTS) have answered, the rest have about as long again.
    pub async fn held(&self, names: &[Name]) -> Census {
        let mut by_owner = self.slots.by_owner();
        let order = self.owners_places(names.first().unwrap_or(&Name(Digest::default()))).into_iter();
        let mut owners = order.filter_map(|it| by_owner.remove_entry(&it.node)).collect::<Vec<_>>().into_iter();
        let mut flight = Flight::new(&self.transport, AT_ONCE * names.len() * size_of::<u64>());
        let (mut answered, mut held) = (SlotSet::default(), vec![SlotSet::default(); names.len()]);
        let mut last_tick = None;
        while last_tick.is_none_or(|last| flight.ticks < last) {
            let room = window(flight.ticks) - flight.calls.len();
            flight.calls.extend(owners.by_ref().take(room).map(|(owner, own)| self.bitmaps(owner, own, names)));
            let Some(event) = flight.next().await else { break };
            let Event::Ended(Some(bitmaps)) = event else { continue };
            bitmaps.iter().for_each(|&(slot, _)| answered.insert(slot));
            note(&mut held, bitmaps);
            if answered.count() >= ENOUGH_SLOTS && owners.len() == 0 {
                last_tick.get_or_insert(2 * flight.ticks + 2);
            }
        }
        Census { answered, held: names.iter().copied().zip(held).collect(), strayed: BTreeSet::new() }
    }

    /// The same, but it then asks all nodes about the objects of which the owners have too few.
    pub async fn census(&self, names: &[Name]) -> Census {
        let census = self.held(names).await;
        let search = self.search(&Vec::from_iter(census.out_of_reach()), |_| 0).await;
        let strayed = search.held.into_iter().filter(|(name, held)| held.with(&census.held[name]).count() >= NEEDED);
        Census { strayed: strayed.map(|(name, _)| name).collect(), ..census }
    }

    /// Which of some objects are lost. `passed` says of how many slots a node may have fragments besides its own, or that the groups
    /// have disowned it. Of any more that it claims, only what it really sends counts. So a liar has no more say than by silence.
    pub async fn losses(&self, names: &[Name], passed: impl Fn(&PublicKey) -> Option<usize>) -> Losses {
        let names = Vec::from_iter(self.held(names).await.out_of_reach());
        if names.is_empty() {
            return Losses::default();
        }
        let trusted = Vec::from_iter(self.transport.nodes().into_iter().filter(|it| passed(it).is_some()));
        let (failing, passed) = (self.failing_slots(&trusted).await, |node: &PublicKey| passed(node).unwrap_or(0));
        // A disk that gives errors is as good as silent.
        let failing_strays = |node: &PublicKey| {
            failing.get(node).map_or(SLOTS, |slots| slots.without(&self.slots.of(node)).count()).min(passed(node))
        };
        let search = self.search(&names, |node| passed(node) - failing_strays(node)).await;
        // This comes last, so that a fragment which is being handed on is seen at one end or the other.
        let census = self.held(&names).await;

        let is_unseen = |&slot: &Slot| {
            let fails = |owner| trusted.contains(&owner) && failing.get(&owner).is_none_or(|it| it.contains(slot));
            self.slots.owner(slot).is_some_and(|owner| !census.answered.contains(slot) || fails(owner))
        };
        let unseen = SlotSet::from_iter(Slot::all().filter(is_unseen));
        let unseen_strays = |node| if search.answered.contains(node) { failing_strays(node) } else { passed(node) };
        let strays: usize = trusted.iter().map(unseen_strays).sum();
        let mut silent = BTreeSet::from_iter(unseen.iter().filter_map(|slot| self.slots.owner(slot)));
        silent.extend(trusted.iter().filter(|node| unseen_strays(node) > 0));

        let mut losses = Losses::default();
        for name in names {
            let held = search.credible[&name].with(&census.held[&name]);
            let mut found = held.count();
            if found < NEEDED && search.held[&name].without(&held).count() > 0 {
                found = found.max(self.proved(&name).await);
            }
            if found + unseen.without(&held).count() + strays < NEEDED {
                losses.lost.insert(name);
            } else if found < NEEDED {
                losses.awaited.extend(&silent);
            }
        }
        losses
    }

    /// The slots for which the disks of some nodes give errors, as far as those answer.
    async fn failing_slots(&self, nodes: &[PublicKey]) -> BTreeMap<PublicKey, SlotSet> {
        let ask = async |node| {
            let slots = read_slots(&self.transport.call(node, Request::FailingSlots).await?)?;
            Some((node, SlotSet::from_iter(slots)))
        };
        let (mut flight, mut found) = (Flight::new(&self.transport, 0), BTreeMap::new());
        flight.calls.extend(nodes.iter().copied().map(ask));
        while flight.ticks < SEARCH_TICKS
            && let Some(event) = flight.next().await
        {
            if let Event::Ended(answer) = event {
                found.extend(answer);
            }
        }
        found
    }

    /// Of how many of an object's fragments some node really sends a part, up to as many as are needed.
    async fn proved(&self, name: &Name) -> usize {
        match async { self.proved_shards(&self.header(name).await?, 0..1).await }.await {
            Err(ReadError::TooFew { found }) => found,
            _ => NEEDED,
        }
    }

    async fn search(&self, names: &[Name], passed: impl Fn(&PublicKey) -> usize) -> Search {
        let ask = async |node| {
            let slots = read_slots(&self.transport.call(node, Request::Slots).await?)?;
            Some((node, self.bitmaps(node, slots, names).await?))
        };
        let mut flight = Flight::new(&self.transport, AT_ONCE * names.len() * size_of::<u64>());
        flight.calls.extend(self.transport.nodes().into_iter().filter(|_| !names.is_empty()).map(ask));
        let none = BTreeMap::from_iter(names.iter().map(|&name| (name, SlotSet::default())));
        let mut search = Search { answered: BTreeSet::new(), held: none.clone(), credible: none };
        while flight.ticks < SEARCH_TICKS
            && let Some(event) = flight.next().await
        {
            let Event::Ended(Some((node, bitmaps))) = event else { continue };
            let (mut claims, own) = (vec![SlotSet::default(); names.len()], self.slots.of(&node));
            note(&mut claims, bitmaps);
            search.answered.insert(node);
            for (&name, claim) in names.iter().zip(claims).filter(|(_, claim)| claim.count() > 0) {
                let credible = claim.without(&claim.without(&own).iter().skip(passed(&node)).collect());
                search.held.entry(name).and_modify(|held| *held = held.with(&claim));
                search.credible.entry(name).and_modify(|held| *held = held.with(&credible));
            }
        }
        search
    }

    async fn bitmaps(&self, node: PublicKey, slots: Vec<Slot>, names: &[Name]) -> Option<Bitmaps> {
        let mut bitmaps = vec![Vec::new(); slots.len()];
        let Some(at_once) = MOST_PAIRS.checked_div(slots.len()) else { return Some(Vec::new()) };
        for names in names.chunks(at_once / 8 * 8) {
            let request = Request::Held(slots.iter().copied().collect(), names.iter().map(Name::short).collect());
            let (reply, each) = (self.transport.call(node, request).await?, names.len().div_ceil(8));
            let reply = Some(reply).filter(|reply| reply.len() == slots.len() * each)?;
            bitmaps.iter_mut().zip(reply.chunks(each)).for_each(|(bitmap, more)| bitmap.extend_from_slice(more));
        }
        Some(slots.into_iter().zip(bitmaps).collect())
    }
}

fn note(held: &mut [SlotSet], bitmaps: Bitmaps) {
    for (slot, bitmap) in bitmaps {
        let sets = held.iter_mut().enumerate().filter(|(at, _)| bitmap[at / 8] >> (at % 8) & 1 == 1);
        sets.for_each(|(_, set)| set.insert(slot));
    }
}
