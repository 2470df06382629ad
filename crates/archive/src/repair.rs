//! When to make an object's missing fragments again. A repair reads the whole object however few are missing, so it waits
//! until many are. This is pure logic: see journal/archive-fragments.md for its numbers.

use ledgerline_ledger::ENOUGH_SLOTS;
use ledgerline_sharing::Prg;

use crate::{Census, NEEDED, Name, SLOTS, Slot, SlotSet, Slots};

/// Each further member waits until so many fewer are held. So t that shirk delay a repair, and two seldom make the same one.
const LATER_BY: usize = 4;

/// An object is late once it has so many fewer than it was due at. Among 800 owners that leaves about [`ENOUGH_SLOTS`]. Among few,
/// to wait for that would undo what their higher threshold is for.
const LATE_BY: usize = 64;

/// So many of a member's repairs overlap, since slow owners can draw out the end of each.
pub const AT_ONCE: usize = 8;
/// So many of those read at once, since slow owners can draw that out too.
pub const READS_AT_ONCE: usize = 3;

/// With how many fragments left an object is due, among so many [owners](Slots::effective_owners). The fewer they are, the more each
/// takes with it.
pub fn due_at(owners: usize) -> usize {
    let spread = (3600 * 3600 / owners.max(1)).isqrt().div_ceil(2);
    (ENOUGH_SLOTS + spread).min(SLOTS)
}

/// The bytes that a member may spend on repair between one census and the next: a fifth of its link.
pub fn allowance(link_bytes_a_second: u64, census_ms: u64) -> u64 {
    link_bytes_a_second.saturating_mul(census_ms) / 5000
}

/// One object to read, and the slots to send its fragments to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Repair {
    /// The object.
    pub name: Name,
    /// The slots whose owners have answered, and lack it.
    pub missing: SlotSet,
    /// How many slots have it.
    pub held: usize,
    /// Whether it has waited for so long that repair is plainly behind.
    pub is_late: bool,
}

impl Repair {
    /// How many fragments it reads and writes.
    pub fn traffic(&self) -> usize {
        NEEDED + self.missing.count()
    }

    /// What it takes of an [`allowance`], if each fragment has so many bytes. A late object's counts for a third, so those may
    /// have three fifths of the link. Else liars who ask for every fragment keep the queue so long that one which they claim starves.
    pub fn cost(&self, fragment_bytes: usize) -> u64 {
        let discount = if self.is_late { 3 } else { 1 };
        self.traffic() as u64 * fragment_bytes as u64 / discount
    }
}

/// The repairs that a member should make, the scarcest first. It makes as many as its allowance has room for, in a [fair order](in_fair_order),
/// and takes a census of each object alone just before, since a fellow may have got there first.
///
/// `turn` is how many members come before it for an object. That counts in the order too, or after a storm all would begin with
/// the same. An object that is [out of reach](Census::out_of_reach) is left out, or it would go first for ever.
pub fn due(census: &Census, slots: &Slots, turn: impl Fn(&Name) -> usize) -> Vec<Repair> {
    let (mut due, threshold) = (Vec::new(), due_at(slots.effective_owners()));
    for (&name, held) in census.held.iter().filter(|(name, _)| census.reaches(name)) {
        let (ease, missing) = (held.count() + LATER_BY * turn(&name), census.answered.without(held));
        if ease <= threshold && missing.count() > 0 {
            let is_late = held.count() <= ENOUGH_SLOTS.max(threshold - LATE_BY);
            due.push((ease, Repair { name, missing, held: held.count(), is_late }));
        }
    }
    due.sort_by_key(|&(ease, _)| ease);
    due.into_iter().map(|(_, repair)| repair).collect()
}

/// Slots take turns, in an order drawn by lot, and each has the first repair made that it still waits for.
///
/// Among honest owners that changes little, since a slot that lacks one object lacks all scarcer ones. But liars can claim one object
/// and deny the rest, so that it looks fuller than any. The honest slots that lack only that one then have it repaired at once, and
/// the liars decide no more of the order than their part of the slots that wait. A slot whose repair costs more has worse odds.
pub fn in_fair_order(repairs: Vec<Repair>, coins: &mut Prg) -> Vec<Repair> {
    let first_cost = |slot| repairs.iter().find(|it| it.missing.contains(slot)).map_or(0, |it| it.cost(3));
    let mut slots = Vec::from_iter(Slot::all().map(|slot| (slot, 0..repairs.len())));
    slots.sort_by_cached_key(|&(slot, _)| coins.below(1 << 32) * first_cost(slot));
    let (mut waiting, mut order) = (Vec::from_iter(repairs.into_iter().map(Some)), Vec::new());
    while !slots.is_empty() {
        slots.retain_mut(|(slot, unseen)| {
            let next = unseen.find_map(|at| waiting[at].take_if(|repair| repair.missing.contains(*slot)));
            order.extend(next);
            next.is_some()
        });
    }
    order
}
