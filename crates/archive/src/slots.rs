//! Who stores which fragment of every object.
//!
//! This is a pure function of the roster, with no I/O and nothing else of this crate, so that the log's state can hold it.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::group_cap;
use ledgerline_sharing::Digest;

/// How many fragments an object has.
pub const SLOTS: usize = 1024;
/// What t groups may have together. Repair allows for their withholding that many.
const WITHHELD: usize = SLOTS / 4;
/// How many slots are taken in an hour from owners that could keep them. A liar loses each one that it is given.
const MOVES: usize = 32;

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

/// The time, and the archive's periods. Those shrink with the epoch, or a roster that is replaced within an hour would keep
/// its committees and lose its objects.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The log's time.
    pub now_ms: u64,
    /// The length of an epoch.
    pub epoch_ms: u64,
}

impl Clock {
    /// An hour, or a quarter of a shorter epoch than four. A node that is absent for so long is no [`Candidate`].
    pub fn hour_ms(self) -> u64 {
        (self.epoch_ms / 4).min(3_600_000)
    }

    /// How often each member takes a [census](crate::Census).
    pub fn census_ms(self) -> u64 {
        self.hour_ms() / 2
    }
}

/// A node that may own slots: it is seatable, and not named, leaving or long absent.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    /// The node.
    pub id: PublicKey,
    /// Its member group.
    pub group: PublicKey,
    /// The most slots that it has the disk for. With none it stands aside.
    pub room: usize,
}

/// Each slot's owner.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slots {
    owners: Box<[Option<PublicKey>; SLOTS]>,
    /// When a slot was last taken from a candidate.
    evened_ms: Option<u64>,
}

impl Default for Slots {
    fn default() -> Self {
        Self { owners: Box::new([None; SLOTS]), evened_ms: None }
    }
}

impl Slots {
    /// A slot's owner, unless nobody has room for it.
    pub fn owner(&self, slot: Slot) -> Option<PublicKey> {
        self.owners[slot.index()]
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

    /// Passes on the slots of all who are not candidates, each to a node with the fewest whose group is under its cap. Once
    /// an hour it also evens out 32 more. Committees have `t` liars, and the beacon's value breaks ties.
    pub fn deal(&mut self, candidates: &[Candidate], t: usize, beacon: &Digest, clock: Clock) {
        let mut table = Table::new(candidates, t, beacon);
        let places = BTreeMap::from_iter(table.hands.iter().enumerate().map(|(place, hand)| (hand.id, place)));
        let mut vacant = Vec::new();
        for slot in Slot::all() {
            match self.owner(slot).and_then(|owner| places.get(&owner)) {
                Some(&place) => table.give(slot, place),
                None => vacant.push(slot),
            }
        }
        for slot in vacant {
            table.taker(None).into_iter().for_each(|place| table.give(slot, place));
        }
        if self.evened_ms.is_none_or(|evened| clock.now_ms.saturating_sub(evened) >= clock.hour_ms()) {
            let moved = (0..MOVES).take_while(|_| table.even_one_out()).count();
            self.evened_ms = if moved > 0 { Some(clock.now_ms) } else { self.evened_ms };
        }
        self.owners.fill(None);
        for hand in table.hands {
            hand.slots.iter().for_each(|slot| self.owners[slot.index()] = Some(hand.id));
        }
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
    fn new(candidates: &[Candidate], t: usize, beacon: &Digest) -> Self {
        let mut candidates = candidates.to_vec();
        candidates.sort_by_cached_key(|candidate| Digest::of("order for slots", &(beacon, candidate.id)));
        let (mut numbers, mut rooms, mut hands) = (BTreeMap::new(), Vec::new(), Vec::new());
        for Candidate { id, group, room } in candidates {
            let (group, room) = (*numbers.entry(group).or_insert(rooms.len()), room.min(SLOTS));
            rooms.resize(numbers.len(), 0);
            rooms[group] += room;
            hands.push(Hand { id, group, room, slots: Vec::new() });
        }
        Self { hands, groups: vec![0; rooms.len()], cap: cap(&rooms, t) }
    }

    fn give(&mut self, slot: Slot, place: usize) {
        self.hands[place].slots.push(slot);
        self.groups[self.hands[place].group] += 1;
    }

    /// Who should get a slot, which may come from one of a group.
    fn taker(&self, from_group: Option<usize>) -> Option<usize> {
        let fits = |hand: &Hand| self.groups[hand.group] < self.cap + usize::from(from_group == Some(hand.group));
        let able = self.hands.iter().enumerate().filter(|(_, hand)| hand.slots.len() < hand.room && fits(hand));
        able.min_by_key(|(_, hand)| hand.slots.len()).map(|(place, _)| place)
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
        let slot = self.hands[giver].slots.pop().expect("it has one");
        self.groups[self.hands[giver].group] -= 1;
        self.give(slot, taker);
        true
    }
}

/// The most slots for one group, given the room that each has. Where too few groups have room for t of them to be kept to a
/// quarter, a group may have the part that it could of a committee's seats, or else what it takes to leave no slot empty.
fn cap(rooms: &[usize], t: usize) -> usize {
    let fills = |cap: &usize| rooms.iter().map(|room| room.min(cap)).sum::<usize>() >= SLOTS;
    let groups = rooms.iter().filter(|&&room| room > 0).count().max(1);
    // Where the roster is one committee, any t+1 members must have a quarter, which gives an object.
    let fallback = group_cap(SLOTS, groups).max(group_cap(3 * t + 1, groups) * (SLOTS / 4).div_ceil(t + 1));
    let safe = WITHHELD / t.max(1);
    [safe].into_iter().chain(fallback.max(safe)..SLOTS).find(fills).unwrap_or(SLOTS)
}
