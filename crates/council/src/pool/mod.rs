//! Entries that wait for a block. Each member has a queue and a quota of its own, so none can crowd out another.

mod filling;
mod holders;
mod news;
mod queue;
mod settled;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use ledgerline_sharing::Digest;
use tokio::sync::Notify;

use self::filling::Portion;
pub use self::filling::Turn;
use self::holders::Holders;
pub use self::news::News;
use self::news::Told;
use self::queue::{Entry, Queue};
pub use self::settled::MEMORY;
use self::settled::Settled;
use crate::allowance::{Allowance, cost};
use crate::block::Room;
use crate::outline::{self, PIECE_BYTES, Piece, name};
use crate::referee::{Lenient, Referee};
use crate::rest::Rest;
use crate::{MAX_ENTRY_BYTES, term};

/// An entry that comes this soon after its block is a straggling copy. One that comes later is meant.
const STRAGGLE: Duration = Duration::from_secs(2);
/// An entry that has waited this long may be stuck in a liar's queue, so whoever offers it again queues it too.
const STUCK: Duration = Duration::from_millis(500);
/// What is said again: so many bytes a second to each member, and so many at once.
const REPEATS: (u32, usize) = (1 << 10, 8 << 10);

/// Why an entry was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// It can never be taken.
    #[error("the entry is longer than {MAX_ENTRY_BYTES} bytes")]
    TooLarge,
    /// Nor can this.
    #[error("the entry is malformed or forged")]
    Rubbish,
    /// Try again later, or through another member.
    #[error("too many entries are waiting for the council")]
    Full,
    /// This member has stopped.
    #[error("this council member has stopped")]
    Stopped,
}

pub struct Pool {
    mine: usize,
    weigh: fn(&[u8]) -> usize,
    pub referee: Arc<dyn Referee>,
    state: Mutex<State>,
    /// Wakes all who wait whenever an entry is added, or a quorum comes to hold one.
    pub grown: Notify,
    /// Ends when an entry is added.
    pub rest: Rest,
}

struct State {
    queues: Vec<Queue>,
    /// The entries in the queues.
    waiting: HashMap<Digest, Waiting>,
    /// Their pieces: in which of them each is, and where.
    pieces: HashMap<Piece, HashMap<Digest, usize>>,
    holders: Holders,
    settled: Settled,
    portion: Portion,
    /// For the bytes of this member's blocks, beyond what a proposal carries.
    bulk: Allowance,
    repeats: Allowance,
    /// An entry that is never dropped for its age.
    pinned: Option<Digest>,
}

struct Waiting {
    entry: Arc<Entry>,
    since: Instant,
    /// In whose queues it is.
    seats: Vec<usize>,
    told: Told,
}

impl Pool {
    /// The pool of the member in seat `mine`, of `seats`.
    pub fn new(seats: usize, mine: usize) -> Self {
        let state = Mutex::new(State {
            queues: (0..seats).map(|seat| Queue::new(seats, seat == mine)).collect(),
            waiting: HashMap::new(),
            pieces: HashMap::new(),
            holders: Holders::new(seats),
            settled: Settled::default(),
            portion: Portion::new(seats),
            bulk: Allowance::of_bulk(seats),
            repeats: Allowance::of_bytes(REPEATS.0, REPEATS.1),
            pinned: None,
        });
        Self { mine, weigh: |_| 1, referee: Arc::new(Lenient), state, grown: Notify::new(), rest: Rest::default() }
    }

    /// The same, for entries that do not all weigh one.
    pub fn weighing(self, weigh: fn(&[u8]) -> usize) -> Self {
        Self { weigh, ..self }
    }

    /// The same, for entries that may be rubbish. None of that gets in, so this member never proposes any.
    pub fn refereed(self, referee: Arc<dyn Referee>) -> Self {
        Self { referee, ..self }
    }

    /// Whether an entry is rubbish. One that waits here is not judged again.
    pub fn is_rubbish(&self, entry: &[u8]) -> bool {
        let name = name(entry);
        let is_waiting = self.state().waiting.contains_key(&name);
        !is_waiting && self.referee.is_rubbish(entry)
    }

    /// Whether an honest leader could have put all these in one block.
    pub fn has_room_for(&self, entries: &[Bytes]) -> bool {
        let mut room = Room::of_block();
        entries.iter().all(|entry| room.take(entry, (self.weigh)(entry)))
    }

    /// Charges the leader of `round` for these, unless an honest one could not have proposed so much by now.
    pub fn charge(&self, round: u64, entries: &[Bytes]) -> bool {
        let cost = entries.iter().map(|entry| cost(entry, (self.weigh)(entry))).sum();
        let (State { queues, portion, .. }, now) = (&mut *self.state(), Instant::now());
        let bulk = entries.iter().map(Bytes::len).sum::<usize>().saturating_sub(portion.full);
        let leader = term::seat_of_leader(round, queues.len());
        queues[leader].lead_bulk.take(bulk, now) && queues[leader].lead.take(cost, now)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the pool")
    }

    pub fn submit(&self, entry: &[u8]) -> Result<(), Rejected> {
        self.add(self.mine, entry)
    }

    /// Keeps a short entry until it is in a block, though nobody offers it again, and ahead of this member's later ones.
    pub fn pin(&self, entry: &[u8]) {
        self.state().pinned = Some(name(entry));
    }

    /// Takes an entry from the member in `seat`.
    pub fn add(&self, seat: usize, entry: &[u8]) -> Result<(), Rejected> {
        if entry.len() > MAX_ENTRY_BYTES {
            return Err(Rejected::TooLarge);
        }
        let name = name(entry);
        if self.state().is_straggling(&name) {
            return Ok(());
        }
        let known = self.state().entry(&name);
        self.queue(seat, known.map_or_else(|| self.examine(name, entry), Ok)?)
    }

    /// The bytes are copied, lest a short entry keep a long message alive.
    fn examine(&self, name: Digest, entry: &[u8]) -> Result<Arc<Entry>, Rejected> {
        if self.referee.is_rubbish(entry) {
            return Err(Rejected::Rubbish);
        }
        let bytes = Bytes::copy_from_slice(entry);
        Ok(Arc::new(Entry {
            name,
            pieces: outline::cut(&bytes).map(|(piece, _)| piece).collect(),
            bytes,
            weight: (self.weigh)(entry),
            claimant: self.referee.claimant(entry),
            is_urgent: self.referee.is_urgent(entry),
        }))
    }

    fn queue(&self, seat: usize, entry: Arc<Entry>) -> Result<(), Rejected> {
        self.note_holder(seat, entry.name);
        if self.state().queue(seat, entry, Instant::now())? {
            self.grown.notify_waiters();
            self.rest.end();
        }
        Ok(())
    }

    /// Takes the offer of the member in `seat`, and says whether the entry has to be fetched for that.
    pub fn wants(&self, seat: usize, name: Digest, length: usize) -> bool {
        let known = self.state().entry(&name);
        if let Some(entry) = known {
            _ = self.queue(seat, entry);
            return false;
        }
        self.note_holder(seat, name);
        let state = self.state();
        !state.is_straggling(&name) && state.queues[seat].affords(length, Instant::now())
    }

    /// Takes note that the member in `seat` holds an entry.
    pub fn note_holder(&self, seat: usize, name: Digest) {
        let mut state = self.state();
        if seat != self.mine && !state.is_straggling(&name) && !state.holders.are_a_quorum(&name) {
            state.holders.note(seat, name);
            if state.holders.are_a_quorum(&name) {
                self.grown.notify_waiters();
            }
        }
    }

    /// The bytes of a piece of an entry that waits.
    pub fn piece(&self, piece: &Piece) -> Option<Bytes> {
        let state = self.state();
        let (name, &start) = state.pieces.get(piece)?.iter().next()?;
        Some(state.entry(name)?.bytes.slice(start..start + piece.length()))
    }

    /// Whether a block with this entry has become final after a time.
    pub fn was_settled(&self, name: &Digest, after: Instant) -> bool {
        self.state().settled.time(name).is_some_and(|time| time >= after)
    }

    pub fn is_empty(&self) -> bool {
        self.state().waiting.is_empty()
    }

    /// [Plans](Rest::plan) a rest, unless an entry waits.
    pub fn plan_rest(&self, height: u64, rest: Range<Duration>) {
        let state = self.state();
        if state.waiting.is_empty() {
            self.rest.plan(height, rest);
        }
    }

    /// This member's own entries that still wait.
    pub fn waiting(&self) -> Vec<Bytes> {
        self.state().queues[self.mine].places.iter().map(|place| place.entry.bytes.clone()).collect()
    }

    /// Drops the entries of the final block of `round`, and those that are no longer offered.
    pub fn settle(&self, round: u64, names: &[Digest], now: Instant) {
        let state = &mut *self.state();
        let (settled, seats): (HashSet<_>, _) = (names.iter().collect(), state.queues.len());
        for seat in 0..seats {
            let mut expired = state.queues[seat].pass_over(seats, now);
            expired.retain(|name| state.pinned != Some(*name));
            state.queues[seat].retain(|name| !settled.contains(name) && !expired.contains(name));
            expired.iter().for_each(|name| state.leave(seat, name));
        }
        names.iter().for_each(|name| state.forget(name));
        state.settled.note(names, now);
        state.portion.settle(round);
    }
}

impl State {
    fn entry(&self, name: &Digest) -> Option<Arc<Entry>> {
        self.waiting.get(name).map(|waiting| waiting.entry.clone())
    }

    fn is_straggling(&self, name: &Digest) -> bool {
        self.settled.time(name).is_some_and(|time| time.elapsed() <= STRAGGLE)
    }

    /// Returns whether the entry is new to that queue.
    fn queue(&mut self, seat: usize, entry: Arc<Entry>, now: Instant) -> Result<bool, Rejected> {
        if let Some(waiting) = self.waiting.get(&entry.name) {
            self.queues[seat].renew(&entry.name, now);
            if now < waiting.since + STUCK || waiting.seats.contains(&seat) {
                return Ok(false);
            }
        } else if self.is_straggling(&entry.name) {
            return Ok(false);
        }
        let mut dropped = Vec::new();
        let added = self.queues[seat].add(&entry, now, &mut dropped);
        dropped.iter().for_each(|name| self.leave(seat, name));
        added?;
        for (index, piece) in entry.pieces.iter().enumerate() {
            self.pieces.entry(*piece).or_default().insert(entry.name, index * PIECE_BYTES);
        }
        let (name, told) = (entry.name, Told::new(now));
        let new = Waiting { entry, since: now, seats: Vec::new(), told };
        self.waiting.entry(name).or_insert(new).seats.push(seat);
        Ok(true)
    }

    /// Takes note that an entry has left one queue.
    fn leave(&mut self, seat: usize, name: &Digest) {
        let Some(waiting) = self.waiting.get_mut(name) else { return };
        waiting.seats.retain(|&other| other != seat);
        if waiting.seats.is_empty() {
            self.forget(name);
        }
    }

    /// The same for all.
    fn forget(&mut self, name: &Digest) {
        self.holders.forget(name);
        for piece in self.waiting.remove(name).iter().flat_map(|waiting| &waiting.entry.pieces) {
            let Some(entries) = self.pieces.get_mut(piece) else { continue };
            entries.remove(name);
            if entries.is_empty() {
                self.pieces.remove(piece);
            }
        }
    }
}
