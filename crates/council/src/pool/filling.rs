//! What goes into a proposal.
//!
//! Its leader must send it to everybody within the view, so it has a small *portion* of bytes. An entry that a quorum holds takes
//! only its name of that, and the others their length. The queues share the block by *dominant resource fairness* (Ghodsi and others,
//! 2011): the next entry is from the queue that then has the least of whichever it has most of, portion, bytes or weight.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet};
use std::time::Instant;

use bytes::Bytes;
use ledgerline_sharing::Digest;

use super::holders::Holders;
use super::queue::Entry;
use super::{Pool, State};
use crate::MAX_BLOCK_ENTRIES;
use crate::block::Room;
use crate::outline::{NAME_BYTES, name};

/// All copies of a proposal together. That takes 0.4 s at 10 Mbit/s.
const ALL_COPIES: usize = 512 << 10;
const LARGEST: usize = 48 << 10;
const SMALLEST: usize = 1 << 10;
/// The most that an entry's length takes in a block.
const LENGTH_BYTES: usize = 3;

/// How long this member's proposals may be. That halves when one fails, and doubles when one is final.
pub struct Portion {
    pub full: usize,
    bytes: usize,
    /// The round and the length of a proposal whose fate is not known yet.
    pending: Option<(u64, usize)>,
}

impl Portion {
    pub fn new(seats: usize) -> Self {
        let full = LARGEST.min(ALL_COPIES / seats);
        Self { full, bytes: full, pending: None }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes note of a final block.
    pub fn settle(&mut self, round: u64) {
        match self.pending.take_if(|(proposed, _)| *proposed <= round) {
            Some((proposed, _)) if proposed == round => self.bytes = self.full.min(2 * self.bytes),
            Some((_, length)) if length > SMALLEST => self.bytes = SMALLEST.max(self.bytes.min(length) / 2),
            _ => {}
        }
    }
}

/// The view that a block is filled for.
#[derive(Default)]
pub struct Turn {
    pub round: u64,
    /// How many views have failed since its parent's. Each halves the portion.
    pub failures: u64,
    /// The entries of the blocks before it that are not final yet.
    pub proposed: HashSet<Digest>,
}

fn is_named(holders: &Holders, name: &Digest, length: usize) -> bool {
    length > NAME_BYTES && holders.are_a_quorum(name)
}

/// What an entry takes of a portion, unless it must wait until a quorum holds it.
fn length_in_proposal(holders: &Holders, entry: &Entry, portion: usize) -> Option<usize> {
    if is_named(holders, &entry.name, entry.bytes.len()) {
        Some((NAME_BYTES * entry.pieces.len()).min(portion / 2))
    } else {
        Some(entry.bytes.len() + LENGTH_BYTES).filter(|&length| length <= portion)
    }
}

impl Pool {
    /// Whether a proposal names this entry, and does not carry it.
    pub fn goes_by_name(&self, entry: &[u8]) -> bool {
        let (name, state) = (name(entry), self.state());
        entry.len() > state.portion.full || is_named(&state.holders, &name, entry.len())
    }

    /// Fills a block, each queue in its order and while its [allowance](crate::allowance) lasts. The first entry is this member's own,
    /// so shorter ones cannot keep a long one out for ever.
    pub fn fill(&self, turn: &Turn) -> Vec<Bytes> {
        let (State { queues, holders, portion, bulk, .. }, now) = (&mut *self.state(), Instant::now());
        let whole = SMALLEST.max(portion.bytes >> turn.failures.min(16));
        let (mut left, mut room) = (whole, Room::of_bytes(portion.full + bulk.left(now)));
        let mut queues = Vec::from_iter(queues.iter_mut().map(|queue| {
            let fresh = queue.places.iter().map(|it| &*it.entry).filter(|it| !turn.proposed.contains(&it.name));
            let ready = fresh.filter_map(|entry| Some((entry, length_in_proposal(holders, entry, whole)?)));
            (ready.peekable(), &mut queue.part, 0)
        }));
        queues.rotate_left(self.mine);

        let share = |(entry, length): &(&Entry, usize)| entry.cost().max(length * MAX_BLOCK_ENTRIES / whole);
        let first = |(index, (ready, ..)): (usize, &mut (std::iter::Peekable<_>, _, _))| {
            Some(Reverse((share(ready.peek()?) * index.min(1), index)))
        };
        let mut turns = BinaryHeap::from_iter(queues.iter_mut().enumerate().filter_map(first));
        let (mut entries, mut taken) = (Vec::new(), HashSet::new());
        while let Some(Reverse((_, index))) = turns.pop() {
            let (ready, part, had) = &mut queues[index];
            let Some((entry, length)) = ready.next() else { continue };
            if !taken.contains(&entry.name) && length <= left && room.fits(&entry.bytes, entry.weight) {
                if !part.take(entry.cost(), now) {
                    continue;
                }
                room.take(&entry.bytes, entry.weight);
                left -= length;
                *had += share(&(entry, length));
                taken.insert(entry.name);
                entries.push(entry.bytes.clone());
            }
            turns.extend(ready.peek().map(|next| Reverse((*had + share(next), index))));
        }
        bulk.take(entries.iter().map(Bytes::len).sum::<usize>().saturating_sub(portion.full), now);
        if portion.pending.is_none_or(|(round, _)| round == turn.round) {
            portion.pending = Some((turn.round, whole - left));
        }
        entries
    }
}
