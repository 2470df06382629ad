//! One member's entries.
//!
//! A queue is in the order in which its entries are *due*, and most are due as they come. But each signer's
//! [claims](crate::Referee::claimant) fall due at a slow pace, as in Zhang's VirtualClock (1990). That holds none back while there is
//! room. When there is not, a flood of them waits behind everybody else's entries, and is the first to be dropped.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use crate::allowance::{Allowance, cost};
use crate::outline::Piece;
use crate::{MAX_BLOCK_BYTES, MAX_ENTRY_BYTES, Rejected};

const QUOTA: usize = 4 * MAX_BLOCK_BYTES;
/// What an entry counts against a quota beyond its length, for each unit of its weight.
const OVERHEAD: usize = 256;
/// How much of its quota another member may use in a second, in the long run. What an honest member has beyond it waits.
pub const RATE: u32 = 256 << 10;
/// How fast one signer's claims fall due, for each unit of their [cost]. It takes 500 signers to use up a queue's part at that.
const PACE: Duration = Duration::from_secs(1);
/// An entry is dropped once its member has not offered it for this long, and a second more for each of its pieces, and as many blocks
/// have been made since as there are members. Its signatures are too old by then, or whoever wanted it has given up.
pub const LIFE: Duration = Duration::from_secs(30);
/// The [front](Queue::front) has at most so many entries, and so many bytes.
const FRONT_ENTRIES: usize = 64;
const FRONT_BYTES: usize = MAX_ENTRY_BYTES * 3 / 2;

/// An entry, with all that is worked out from its bytes.
pub struct Entry {
    pub name: Digest,
    pub bytes: Bytes,
    pub pieces: Vec<Piece>,
    pub weight: usize,
    pub claimant: Option<PublicKey>,
    pub is_urgent: bool,
}

impl Entry {
    pub fn cost(&self) -> usize {
        cost(&self.bytes, self.weight)
    }

    /// What it counts against a quota.
    fn size(&self) -> usize {
        self.bytes.len() + self.weight * OVERHEAD
    }
}

pub struct Place {
    pub entry: Arc<Entry>,
    /// An urgent entry has no such time, and comes before all that have.
    due: Option<Instant>,
    /// When it was last offered, and how many blocks have been made since.
    offered: Instant,
    passed_over: usize,
}

pub struct Queue {
    pub places: VecDeque<Place>,
    pub used: usize,
    /// For what it takes in, unless it is this member's own.
    intake: Option<Allowance>,
    /// Its part of this member's blocks.
    pub part: Allowance,
    /// For the entries that this member tells the others it holds.
    pub told: Allowance,
    /// For the blocks that its member leads: their cost, and their bytes beyond what a proposal carries.
    pub lead: Allowance,
    pub lead_bulk: Allowance,
}

impl Queue {
    pub fn new(seats: usize, is_own: bool) -> Self {
        Self {
            places: VecDeque::new(),
            used: 0,
            intake: (!is_own).then(|| Allowance::of_bytes(RATE, QUOTA)),
            part: Allowance::of_queue(seats),
            told: Allowance::of_bulk(seats),
            lead: Allowance::of_leader(seats),
            lead_bulk: Allowance::of_bulk(seats).with_slack(),
        }
    }

    /// Whether it may take in an entry of this length.
    pub fn affords(&self, length: usize, now: Instant) -> bool {
        self.intake.as_ref().is_none_or(|intake| intake.left(now) >= length + OVERHEAD)
    }

    /// Takes an entry. Those that make room for it are added to `dropped`, even if that was not enough.
    pub fn add(&mut self, entry: &Arc<Entry>, now: Instant, dropped: &mut Vec<Digest>) -> Result<(), Rejected> {
        let due = self.due(entry, now);
        if self.intake.as_ref().is_some_and(|intake| intake.left(now) < entry.size()) {
            return Err(Rejected::Full);
        }
        while self.used + entry.size() > QUOTA {
            let last = self.places.pop_back_if(|last| last.due > due).ok_or(Rejected::Full)?;
            self.used -= last.entry.size();
            dropped.push(last.entry.name);
        }
        if let Some(intake) = &mut self.intake {
            intake.take(entry.size(), now);
        }
        self.used += entry.size();
        let place = Place { entry: entry.clone(), due, offered: now, passed_over: 0 };
        self.places.insert(self.places.partition_point(|other| other.due <= due), place);
        Ok(())
    }

    /// When an entry that comes now is due. A short claim is due at once, unless another of its signer's waits.
    fn due(&self, entry: &Entry, now: Instant) -> Option<Instant> {
        if entry.claimant.is_none() {
            return (!entry.is_urgent).then_some(now);
        }
        let last = self.places.iter().rfind(|place| place.entry.claimant == entry.claimant).and_then(|last| last.due);
        Some(last.map_or(now, |last| now.max(last + PACE)) + PACE * entry.cost().saturating_sub(1) as u32)
    }

    /// Takes note that an entry has been offered again.
    pub fn renew(&mut self, name: &Digest, now: Instant) {
        if let Some(place) = self.places.iter_mut().find(|place| place.entry.name == *name) {
            (place.offered, place.passed_over) = (now, 0);
        }
    }

    /// Counts a block, and returns the entries that have outlived their [time](LIFE).
    pub fn pass_over(&mut self, members: usize, now: Instant) -> HashSet<Digest> {
        let mut expired = HashSet::new();
        for Place { entry, offered, passed_over, .. } in &mut self.places {
            *passed_over += 1;
            if *passed_over > members && *offered + LIFE + Duration::from_secs(entry.pieces.len() as u64) < now {
                expired.insert(entry.name);
            }
        }
        expired
    }

    pub fn retain(&mut self, keep: impl Fn(&Digest) -> bool) {
        self.places.retain(|place| keep(&place.entry.name));
        self.used = self.places.iter().map(|place| place.entry.size()).sum();
    }

    /// The entries that members tell each other of. So that talk goes no faster than the log. A long one holds up no shorter one.
    pub fn front(&self) -> Vec<Arc<Entry>> {
        let (mut front, mut room) = (Vec::new(), FRONT_BYTES);
        for Place { entry, .. } in &self.places {
            if front.len() == FRONT_ENTRIES {
                break;
            } else if let Some(left) = room.checked_sub(entry.bytes.len()) {
                room = left;
                front.push(entry.clone());
            }
        }
        front
    }
}
