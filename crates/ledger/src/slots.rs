//! Who stores which fragment of every archived object. journal/archive-fragments.md has the reasons.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use crate::{Parameters, Statement, group_cap};

/// How many fragments an object has.
pub const SLOTS: usize = 1024;
/// So many owners must say that they have an object before anything rests on it. With fewer, a quarter of the slots' withholding
/// and a storm would bring it near to loss.
pub const ENOUGH_SLOTS: usize = 640;
/// What groups that could have t of a committee's seats may have together. Repair allows for their withholding that many.
const WITHHELD: usize = SLOTS / 4;
/// How many slots are taken in an hour from owners that could keep them. A liar loses each one that it is given.
const MOVES: usize = 32;
/// Fewer owners than this lose slots in such clumps that repair must keep up at all times, even beside a quarter that lie. It was
/// seen to do so for this many rows of a partition, and not for ten times as many. See journal/archive-off-by-default.md.
const FEW_OWNERS: usize = 60;
const MOST_ROWS_ON_FEW: u64 = 180_000_000;
pub(crate) const HOUR_MS: u64 = 3_600_000;

/// The number of a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct Slot(u16);

impl Slot {
    /// The one with this number, if there is one.
    pub fn new(index: usize) -> Option<Self> {
        (index < SLOTS).then_some(Self(index as u16))
    }

    /// Every one.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..SLOTS as u16).map(Self)
    }

    /// Its number.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl BorshDeserialize for Slot {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(u16::deserialize_reader(reader)?.into()).ok_or(io::ErrorKind::InvalidData.into())
    }
}

/// A set of slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotSet([u64; SLOTS / 64]);

impl SlotSet {
    /// Adds one.
    pub fn insert(&mut self, slot: Slot) {
        self.0[slot.index() / 64] |= 1 << (slot.index() % 64);
    }

    /// Whether it has one.
    pub fn contains(&self, slot: Slot) -> bool {
        self.0[slot.index() / 64] >> (slot.index() % 64) & 1 == 1
    }

    /// How many it has.
    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Those of its slots that are not another's.
    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    /// Its slots and another's.
    #[must_use]
    pub fn with(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    /// Its slots, in order.
    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        Slot::all().filter(|&slot| self.contains(slot))
    }
}

impl FromIterator<Slot> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        let mut set = Self::default();
        slots.into_iter().for_each(|slot| set.insert(slot));
        set
    }
}

impl Parameters {
    /// The period by which slots move and fragments are repaired: an hour, or a quarter of a shorter epoch than four. Else a roster
    /// that is replaced within an hour would keep its committees and lose its objects.
    pub fn archive_hour_ms(&self) -> u64 {
        (self.epoch_ms / 4).min(HOUR_MS)
    }
}

/// A node's word on how many slots it has the disk for. One that has said nothing has room for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotRoom {
    /// The latest registration. It may speak once in each.
    pub registration: u64,
    /// With none it stands aside, and keeps its seats.
    pub slots: u16,
}

impl Statement for SlotRoom {
    const DOMAIN: &'static str = "room for slots";
    const IS_OF_AN_ERA: bool = true;
}

/// The slots that have passed from a node, whose fragments it may still have. It signs this once it has handed them all on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Passed {
    /// How many, at most.
    pub slots: u16,
    /// When the last did.
    pub time_ms: u64,
}

impl Statement for Passed {
    const DOMAIN: &'static str = "slots handed on";
    const IS_OF_AN_ERA: bool = true;
}

/// A node that may own slots: it is not named, long absent, or leaving with another to take its seat.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    /// The node.
    pub id: PublicKey,
    /// Its member group.
    pub group: PublicKey,
    /// The most slots that it has the disk for. With none it stands aside.
    pub room: usize,
}

/// Each slot's owner. A clone shares them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slots {
    /// The nodes that have any, in order.
    owners: Arc<Vec<PublicKey>>,
    /// For each slot, its owner's index. One past the end is nobody's.
    indices: Arc<Vec<u16>>,
}

impl Slots {
    /// How many slots one of so many member groups may have, beside committees of so many seats: 256/t for each seat that it may
    /// have. Those who can fill a committee then have at least 768. No node can change it, and what nobody may take stays
    /// empty, which is better than a liar's since it counts as missing.
    pub fn cap(seats: usize, groups: usize) -> usize {
        group_cap(seats, groups) * (WITHHELD / (seats / 3).max(1))
    }

    /// A slot's owner, unless nobody has room for it.
    pub fn owner(&self, slot: Slot) -> Option<PublicKey> {
        self.owners.get(usize::from(*self.indices.get(slot.index())?)).copied()
    }

    /// The nodes that have any slot.
    pub fn owners(&self) -> &[PublicKey] {
        &self.owners
    }

    /// One node's slots.
    pub fn of(&self, node: &PublicKey) -> SlotSet {
        Slot::all().filter(|&slot| self.owner(slot).as_ref() == Some(node)).collect()
    }

    /// The slots of each node that has any.
    pub fn by_owner(&self) -> BTreeMap<PublicKey, Vec<Slot>> {
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for (slot, owner) in Slot::all().filter_map(|slot| Some((slot, self.owner(slot)?))) {
            by_owner.entry(owner).or_default().push(slot);
        }
        by_owner
    }

    /// How many equal owners would lose slots in clumps as large as these do. Unlike the roster's size, a few groups cannot raise
    /// it much by enrolling many nodes.
    pub fn effective_owners(&self) -> usize {
        let counts = Vec::from_iter(self.by_owner().values().map(Vec::len));
        counts.iter().sum::<usize>().pow(2) / counts.iter().map(|count| count * count).sum::<usize>().max(1)
    }

    /// Whether a partition that has retired so many rows may trust these owners with more.
    pub fn can_keep_more_than(&self, rows: u64) -> bool {
        rows < MOST_ROWS_ON_FEW || self.effective_owners() >= FEW_OWNERS
    }

    /// Passes on the slots of all who are not candidates, each to a node with the fewest whose group is under the [cap](Self::cap).
    /// If it `evens`, it moves 32 more at most, and says whether it has moved any. The beacon's value breaks ties.
    pub fn deal(&mut self, candidates: &[Candidate], cap: usize, beacon: &Digest, evens: bool) -> bool {
        let (mut table, vacant) = self.table(candidates, cap, beacon);
        for slot in vacant {
            table.taker(None).into_iter().for_each(|place| table.give(slot, place));
        }
        let moved = (0..MOVES).take_while(|_| evens && table.even_one_out()).count();
        *self = table.into_slots();
        moved > 0
    }

    /// Gives some candidates the slots that they had, as far as the cap and their room allow. A dealing must follow.
    pub(crate) fn give_back(&mut self, candidates: &[Candidate], cap: usize, had: &[(PublicKey, Slot)]) {
        let (mut table, _) = self.table(candidates, cap, &Digest::default());
        had.iter().for_each(|(node, slot)| _ = table.give_back(*slot, node));
        *self = table.into_slots();
    }

    /// The candidates with the slots that they own, and all other slots.
    fn table(&self, candidates: &[Candidate], cap: usize, beacon: &Digest) -> (Table, Vec<Slot>) {
        let mut table = Table::new(candidates, cap, beacon);
        let places = BTreeMap::from_iter(table.hands.iter().enumerate().map(|(place, hand)| (hand.id, place)));
        let mut vacant = Vec::new();
        for slot in Slot::all() {
            match self.owner(slot).and_then(|owner| places.get(&owner)) {
                Some(&place) => table.give(slot, place),
                None => vacant.push(slot),
            }
        }
        (table, vacant)
    }
}

/// A dealing in progress.
struct Table {
    /// In the order that breaks ties.
    hands: Vec<Hand>,
    /// How many slots each group has.
    groups: Vec<usize>,
    cap: usize,
}

struct Hand {
    id: PublicKey,
    group: usize,
    room: usize,
    slots: Vec<Slot>,
}

impl Table {
    fn new(candidates: &[Candidate], cap: usize, beacon: &Digest) -> Self {
        let mut candidates = candidates.to_vec();
        candidates.sort_by_cached_key(|candidate| Digest::of("order for slots", &(beacon, candidate.id)));
        let (mut numbers, mut hands) = (BTreeMap::new(), Vec::new());
        for Candidate { id, group, room } in candidates {
            let next = numbers.len();
            hands.push(Hand { id, group: *numbers.entry(group).or_insert(next), room, slots: Vec::new() });
        }
        Self { hands, groups: vec![0; numbers.len()], cap }
    }

    fn give(&mut self, slot: Slot, place: usize) {
        self.hands[place].slots.push(slot);
        self.groups[self.hands[place].group] += 1;
    }

    fn take(&mut self, slot: Slot, place: usize) {
        self.hands[place].slots.retain(|&other| other != slot);
        self.groups[self.hands[place].group] -= 1;
    }

    /// Whether a hand may get a slot, which may come from one of a group.
    fn has_room(&self, hand: &Hand, from_group: Option<usize>) -> bool {
        hand.slots.len() < hand.room && self.groups[hand.group] < self.cap + usize::from(from_group == Some(hand.group))
    }

    /// Who should get it.
    fn taker(&self, from_group: Option<usize>) -> Option<usize> {
        let able = self.hands.iter().enumerate().filter(|(_, hand)| self.has_room(hand, from_group));
        able.min_by_key(|(_, hand)| hand.slots.len()).map(|(place, _)| place)
    }

    fn give_back(&mut self, slot: Slot, node: &PublicKey) -> Option<()> {
        let taker = self.hands.iter().position(|hand| hand.id == *node)?;
        let giver = self.hands.iter().position(|hand| hand.slots.contains(&slot));
        self.has_room(&self.hands[taker], giver.map(|giver| self.hands[giver].group)).then_some(())?;
        giver.into_iter().for_each(|giver| self.take(slot, giver));
        self.give(slot, taker);
        Some(())
    }

    /// Moves one slot, if that helps: first from a group over its cap, then from a node over its room, then from the fullest.
    fn even_one_out(&mut self) -> bool {
        let takers = Vec::from_iter((0..self.groups.len()).map(|group| self.taker(Some(group))));
        let moves = self.hands.iter().enumerate().filter_map(|(giver, hand)| {
            let (taker, has) = (takers[hand.group]?, hand.slots.len());
            let urgency = (self.groups[hand.group] > self.cap, has > hand.room, has);
            let helps = urgency.0 || urgency.1 || has > self.hands[taker].slots.len() + 1;
            (has > 0 && helps).then_some((urgency, giver, taker))
        });
        let Some((_, giver, taker)) = moves.max() else { return false };
        let slot = *self.hands[giver].slots.last().expect("it has one");
        self.take(slot, giver);
        self.give(slot, taker);
        true
    }

    fn into_slots(mut self) -> Slots {
        self.hands.retain(|hand| !hand.slots.is_empty());
        self.hands.sort_by_key(|hand| hand.id);
        let mut indices = vec![self.hands.len() as u16; SLOTS];
        for (index, hand) in self.hands.iter().enumerate() {
            hand.slots.iter().for_each(|slot| indices[slot.index()] = index as u16);
        }
        Slots { owners: Arc::new(self.hands.iter().map(|hand| hand.id).collect()), indices: Arc::new(indices) }
    }
}
