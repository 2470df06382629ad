//! Which members have said that they hold which entries. They may say so before this one has heard of the entry.

use std::collections::{BTreeSet, HashMap, VecDeque};

use ledgerline_sharing::Digest;

use crate::MAX_BLOCK_ENTRIES;

/// So many of each member's latest words are kept.
const KEPT: usize = MAX_BLOCK_ENTRIES;

pub struct Holders {
    seats: HashMap<Digest, BTreeSet<usize>>,
    /// By seat, the oldest first.
    said: Vec<VecDeque<Digest>>,
}

impl Holders {
    pub fn new(seats: usize) -> Self {
        Self { seats: HashMap::new(), said: vec![VecDeque::new(); seats] }
    }

    /// Takes another member's word.
    pub fn note(&mut self, seat: usize, name: Digest) {
        if self.seats.entry(name).or_default().insert(seat) {
            self.said[seat].push_back(name);
        }
        if self.said[seat].len() > KEPT
            && let Some(oldest) = self.said[seat].pop_front()
            && let Some(seats) = self.seats.get_mut(&oldest)
        {
            seats.remove(&seat);
            if seats.is_empty() {
                self.forget(&oldest);
            }
        }
    }

    pub fn forget(&mut self, name: &Digest) {
        self.seats.remove(name);
    }

    /// Whether they make a quorum with this member.
    pub fn are_a_quorum(&self, name: &Digest) -> bool {
        let members = self.said.len();
        self.seats.get(name).map_or(0, BTreeSet::len) + 1 >= members - (members - 1) / 3
    }
}
