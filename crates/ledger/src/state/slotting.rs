//! When the archive's [`Slots`] are dealt. A network that has never drafted an object has none, and spends one byte on them.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use super::State;
use crate::slots::HOUR_MS;
use crate::{
    Candidate, Draw, Entry, Feature, Moment, Network, Node, Passed, Rejection, SLOTS, Signed, Slot, SlotRoom, SlotSet,
    Slots,
};

/// Absent owners keep their slots for an hour, but only while they have no more than this. Nothing can be repaired into those slots,
/// and a roster may be replaced as fast as its committees are repaired.
const MOST_ABSENT: usize = SLOTS / 8;

/// The slots, and what their next dealing depends on besides the roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Slotting {
    slots: Slots,
    /// When they are next dealt, once there is an archive.
    due_ms: Option<u64>,
    /// When a slot may next be taken from an owner that could keep it.
    evening_ms: u64,
    /// The latest draw's.
    beacon: Digest,
    /// Since when each absent owner has been so.
    absent_ms: BTreeMap<PublicKey, u64>,
    /// The last word of each node that has been short of disk.
    rooms: BTreeMap<PublicKey, SlotRoom>,
}

/// The slots that have passed from an absent owner before its hour was up. It still has their fragments, if it has only restarted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Loan {
    /// Since when it has been absent.
    since_ms: u64,
    slots: Vec<Slot>,
}

impl State {
    /// Who stores the archive's fragments.
    pub fn slots(&self) -> &Slots {
        &self.fourth.slotting.slots
    }

    /// Has the slots dealt at the end of this block, and from then on.
    pub fn begin_slots(&mut self) {
        if !self.has_slots() {
            Arc::make_mut(&mut self.fourth.slotting).due_ms = Some(0);
        }
    }

    /// Whether they are being dealt. Even so none may have an owner.
    pub fn has_slots(&self) -> bool {
        self.fourth.slotting.due_ms.is_some()
    }

    /// The slots that have passed from a node, unless it has said that it has handed on their fragments.
    pub fn passed_slots(&self, node: &PublicKey) -> Option<Passed> {
        self.fifth.passed.get(node).copied()
    }

    /// The slots that go back to an absent node when it returns.
    pub fn lent_slots(&self, node: &PublicKey) -> &[Slot] {
        self.fifth.lent.get(node).map_or(&[], |loan| &loan.slots)
    }

    pub(super) fn note_handed_on(&mut self, network: &Network, word: &Signed<Passed>) -> Result<(), Rejection> {
        self.passed_slots(&word.signer).filter(|passed| *passed == word.statement).ok_or(Rejection::Repeated)?;
        word.verify(network)?;
        Arc::make_mut(&mut self.fifth.passed).remove(&word.signer);
        Ok(())
    }

    /// Earlier rules left slots without owners, and did not note whose they had been. So any other node may have an owner's share.
    pub(super) fn mend_slots(&mut self) {
        if self.has_slots() {
            let owners = self.slots().owners();
            let share = Passed { slots: (SLOTS / owners.len().max(1)) as u16, time_ms: 0 };
            let others = self.roster.nodes().filter(|node| !owners.contains(&node.id));
            self.fifth.passed = Arc::new(others.map(|node| (node.id, share)).collect());
            Arc::make_mut(&mut self.fourth.slotting).due_ms = Some(0);
        }
    }

    /// How many a node has said that it has the disk for.
    pub fn slot_room(&self, node: &PublicKey) -> usize {
        self.fourth.slotting.rooms.get(node).map_or(SLOTS, |room| room.slots.into())
    }

    pub(super) fn note_slot_room(&mut self, network: &Network, word: &Signed<SlotRoom>) -> Result<(), Rejection> {
        let (Slotting { due_ms, rooms, .. }, registration) = (&*self.fourth.slotting, word.statement.registration);
        self.roster.node(&word.signer).ok_or(Rejection::NotAMember)?;
        if registration < self.registration()
            || rooms.get(&word.signer).is_some_and(|it| it.registration == registration)
        {
            return Err(Rejection::Repeated);
        } else if registration > self.registration() || due_ms.is_none() {
            return Err(Rejection::Premature);
        }
        word.verify(network)?;
        Arc::make_mut(&mut self.fourth.slotting).rooms.insert(word.signer, word.statement);
        Ok(())
    }

    /// Whether the owners are due for a registration. Only fellows on a committee raise the alarm, so nothing else finds that one
    /// without a seat has died.
    pub(super) fn are_owners_due(&self, now: Moment) -> bool {
        let is_long_ago =
            matches!(self.draw(), Draw::Made { time_ms, .. } if now.time_ms >= time_ms.saturating_add(HOUR_MS));
        is_long_ago && !self.slots().owners().is_empty()
    }

    /// Brings their next dealing forward, after an entry by which an owner may have ceased to be a candidate.
    pub(super) fn hasten_slots(&mut self, entry: &Entry) {
        let is_due = match entry {
            _ if !self.has_slots() => false,
            Entry::Node { contact, .. } => {
                let node = &contact.signer;
                (self.roster.is_leaving(node) && self.slots().owners().contains(node))
                    || self.fifth.lent.contains_key(node)
            }
            Entry::Draw(_) | Entry::Verdict(_) | Entry::Resolution(_) => true,
            _ => false,
        };
        if is_due {
            Arc::make_mut(&mut self.fourth.slotting).due_ms = Some(0);
        }
    }

    /// Deals them if that is due, which it is four times an hour at least. Without a turnout they stay where they are, or whoever
    /// could silence the honest would be given theirs.
    pub(super) fn deal_slots(&mut self, network: &Network, now: Moment) {
        if self.fourth.slotting.due_ms.is_none_or(|due_ms| now.time_ms < due_ms) {
            return;
        }
        let hour_ms = network.parameters().archive_hour_ms();
        let mut next = Slotting::clone(&self.fourth.slotting);
        next.due_ms = Some(now.time_ms.saturating_add(hour_ms / 4));
        next.rooms.retain(|id, _| self.roster.node(id).is_some());
        if let Draw::Made { seed, .. } = self.draw() {
            next.beacon = seed;
        }
        if self.turnout(network).is_met() || next.slots.owners().is_empty() {
            let absent = next.slots.owners().iter().filter(|id| self.roster.is_merely_absent(id));
            next.absent_ms = absent.map(|id| (*id, *next.absent_ms.get(id).unwrap_or(&now.time_ms))).collect();
            let lately_ms = now.time_ms.saturating_sub(hour_ms);
            let candidates = self.slot_candidates(network, &next, lately_ms);
            let groups = self.roster.groups().members(network).len();
            let cap = Slots::cap(network.parameters().committee_size as usize, groups);
            if self.has(Feature::LentSlots) {
                self.settle_loans(&mut next, (&candidates, cap), lately_ms);
            }
            if next.slots.deal(&candidates, cap, &next.beacon, now.time_ms >= next.evening_ms) {
                next.evening_ms = now.time_ms.saturating_add(hour_ms);
            }
        }
        if next.slots != *self.slots() {
            self.changed_ms = now.time_ms;
        }
        if self.has(Feature::KeptSlots) {
            self.note_passed(&next.slots, now);
        }
        self.fourth.slotting = Arc::new(next);
    }

    /// Gives those who are back their slots, and notes those that absent owners are about to lose before their hour is up.
    fn settle_loans(&mut self, next: &mut Slotting, (candidates, cap): (&[Candidate], usize), lately_ms: u64) {
        let mut loans = BTreeMap::clone(&self.fifth.lent);
        loans.retain(|_, loan| loan.since_ms > lately_ms);
        let lent = SlotSet::from_iter(loans.values().flat_map(|loan| &loan.slots).copied());
        let is_candidate = |node: &PublicKey| candidates.iter().any(|candidate| candidate.id == *node);
        for (&node, &since_ms) in next.absent_ms.iter().filter(|&(node, &ms)| ms > lately_ms && !is_candidate(node)) {
            loans.insert(node, Loan { since_ms, slots: next.slots.of(&node).without(&lent).iter().collect() });
        }
        let ended = loans.extract_if(.., |node, _| !self.roster.is_merely_absent(node));
        let had = Vec::from_iter(ended.flat_map(|(node, loan)| loan.slots.into_iter().map(move |slot| (node, slot))));
        if !had.is_empty() {
            next.slots.give_back(candidates, cap, &had);
        }
        self.fifth.lent = Arc::new(loans);
    }

    fn note_passed(&mut self, next: &Slots, now: Moment) {
        let mut all = BTreeMap::clone(&self.fifth.passed);
        let last_owner = |slot| self.slots().owner(slot).filter(|&last| next.owner(slot) != Some(last));
        for node in Slot::all().filter_map(last_owner) {
            let passed = all.entry(node).or_default();
            *passed = Passed { slots: (passed.slots + 1).min(SLOTS as u16), time_ms: now.time_ms };
        }
        all.retain(|id, _| self.roster.node(id).is_some());
        self.fifth.passed = Arc::new(all);
    }

    /// A node that nobody can replace keeps its slots, as it keeps its seat. Those who fill a committee can own three quarters.
    ///
    /// No registration waits for a leaver, so it is gone only once it has missed two.
    fn must_keep_slots(&self, network: &Network, node: &Node) -> bool {
        self.has(Feature::KeptSlots)
            && self.is_stranded(network, &node.id)
            && self.roster.has_served_since(self.roster.counted().saturating_sub(1), &node.id)
    }

    /// An owner that has been absent only since `lately_ms` may keep its slots, and gets no more. If those are too many, the groups
    /// that have most of them lose theirs. So liars who stay away push out no group that has fewer absent than each of them.
    fn slot_candidates(&self, network: &Network, slotting: &Slotting, lately_ms: u64) -> Vec<Candidate> {
        let lately_absent = |node: &Node| {
            slotting.absent_ms.get(&node.id).filter(|&&since_ms| since_ms > lately_ms)?;
            Some(slotting.slots.of(&node.id).count())
        };
        let mut absent = BTreeMap::<PublicKey, usize>::new();
        self.roster.nodes().for_each(|node| *absent.entry(node.group).or_default() += lately_absent(node).unwrap_or(0));
        let fits = |own: usize| absent.values().filter(|&&other| other <= own).sum::<usize>() <= MOST_ABSENT;
        let candidate = |node: &Node| {
            let room = match self.roster.is_candidate(&node.id) || self.must_keep_slots(network, node) {
                true => self.slot_room(&node.id),
                false => lately_absent(node).filter(|_| fits(absent[&node.group]))?,
            };
            Some(Candidate { id: node.id, group: node.group, room })
        };
        self.roster.nodes().filter_map(candidate).collect()
    }
}
