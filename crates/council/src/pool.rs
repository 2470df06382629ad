//! Entries that wait for a block. Each member has a queue and a quota of its own, so none can crowd out another.
//!
//! A queue is in the order in which its entries are *due*, and most are due as they come. But each signer's
//! [claims](Referee::claimant) fall due at a slow pace, as in Zhang's VirtualClock (1990). That holds none back while there is
//! room. When there is not, a flood of them waits behind everybody else's entries, and is the first to be dropped.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;
use tokio::sync::Notify;

use crate::allowance::{Allowance, cost};
use crate::block::Room;
use crate::referee::{Lenient, Referee};
use crate::rest::Rest;
use crate::{MAX_BLOCK_BYTES, MAX_ENTRY_BYTES, term};

const QUOTA: usize = 4 * MAX_BLOCK_BYTES;
/// What an entry counts against a quota beyond its length, for each unit of its weight.
const OVERHEAD: usize = 256;
/// How much of its quota another member may use in a second, in the long run. What an honest member has beyond it waits for that
/// member's own turn.
const RATE: f64 = (256 << 10) as f64;
/// An entry that comes this soon after its block is a straggling copy. One that comes later is meant.
const STRAGGLE: Duration = Duration::from_secs(2);
/// An entry that has waited this long may be stuck in a liar's queue, so whoever offers it again queues it too.
const STUCK: Duration = Duration::from_millis(500);
/// How fast one signer's claims fall due, for each unit of their [cost]. It takes 500 signers to use up a queue's part at that.
const PACE: Duration = Duration::from_secs(1);
const MAX_SETTLED: usize = 1 << 16;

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

pub fn name(entry: &[u8]) -> Digest {
    Digest::of("council entry", entry)
}

pub struct Pool {
    mine: usize,
    weigh: fn(&[u8]) -> usize,
    pub referee: Arc<dyn Referee>,
    state: Mutex<State>,
    /// Wakes all who wait whenever an entry is added.
    pub grown: Notify,
    /// Ends then too.
    pub rest: Rest,
}

#[derive(Default)]
struct State {
    queues: Vec<Queue>,
    /// The entries that wait, each since when and in whose queues.
    waiting: HashMap<Digest, (Instant, Vec<usize>)>,
    /// The entries in `settled`.
    done: HashSet<Digest>,
    settled: VecDeque<(Instant, Digest)>,
}

struct Queue {
    entries: VecDeque<Waiting>,
    used: usize,
    /// When all that it has taken is paid for, at the rate.
    paid: Option<Instant>,
    /// Its part of this member's blocks.
    part: Allowance,
    /// For the blocks that its member leads.
    lead: Allowance,
}

impl Queue {
    fn new(seats: usize) -> Self {
        let (part, lead) = (Allowance::of_queue(seats), Allowance::of_leader(seats));
        Self { entries: VecDeque::new(), used: 0, paid: None, part, lead }
    }

    /// When an entry that comes now is due. A short claim is due at once, unless another of its signer's waits.
    fn due(&self, claimant: Option<PublicKey>, cost: usize, now: Instant) -> Instant {
        let Some(signer) = claimant else { return now };
        let last = self.entries.iter().rfind(|waiting| waiting.claimant == Some(signer));
        last.map_or(now, |last| now.max(last.due + PACE)) + PACE * cost.saturating_sub(1) as u32
    }
}

struct Waiting {
    name: Digest,
    entry: Bytes,
    weight: usize,
    claimant: Option<PublicKey>,
    due: Instant,
    spread: Option<Instant>,
}

/// What an entry counts against a quota.
fn charge(entry: &[u8], weight: usize) -> usize {
    entry.len() + weight * OVERHEAD
}

impl Pool {
    /// The pool of the member in seat `mine`, of `seats`.
    pub fn new(seats: usize, mine: usize) -> Self {
        let queues = (0..seats).map(|_| Queue::new(seats)).collect();
        let state = Mutex::new(State { queues, ..State::default() });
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
        let queues = &mut self.state().queues;
        let leader = term::seat_of_leader(round, queues.len());
        queues[leader].lead.take(cost, Instant::now())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the pool")
    }

    pub fn submit(&self, entry: &[u8]) -> Result<(), Rejected> {
        self.add(self.mine, entry)
    }

    /// Takes an entry from the member in `seat`. It is copied, lest a short one keep a long message alive.
    pub fn add(&self, seat: usize, entry: &[u8]) -> Result<(), Rejected> {
        if entry.len() > MAX_ENTRY_BYTES {
            return Err(Rejected::TooLarge);
        }
        let (name, weight) = (name(entry), (self.weigh)(entry));
        if self.state().is_done(&name) {
            return Ok(());
        } else if self.is_rubbish(entry) {
            return Err(Rejected::Rubbish);
        }
        let (size, claimant) = (charge(entry, weight), self.referee.claimant(entry));
        let state = &mut *self.state();
        let is_queued = |(since, seats): &(Instant, Vec<usize>)| since.elapsed() < STUCK || seats.contains(&seat);
        if state.is_done(&name) || state.waiting.get(&name).is_some_and(is_queued) {
            return Ok(());
        }
        let queue = &mut state.queues[seat];
        let (now, time_for) = (Instant::now(), |bytes: usize| Duration::from_secs_f64(bytes as f64 / RATE));
        let paid = queue.paid.unwrap_or(now).max(now) + time_for(size);
        if seat != self.mine && paid > now + time_for(QUOTA) {
            return Err(Rejected::Full);
        }
        let due = queue.due(claimant, cost(entry, weight), now);
        while queue.used + size > QUOTA {
            let dropped = queue.entries.pop_back_if(|last| last.due > due).ok_or(Rejected::Full)?;
            queue.used -= charge(&dropped.entry, dropped.weight);
            if let Some((since, mut seats)) = state.waiting.remove(&dropped.name) {
                seats.retain(|&other| other != seat);
                state.waiting.extend((!seats.is_empty()).then_some((dropped.name, (since, seats))));
            }
        }
        queue.paid = Some(paid);
        queue.used += size;
        let waiting = Waiting { name, entry: Bytes::copy_from_slice(entry), weight, claimant, due, spread: None };
        queue.entries.insert(queue.entries.partition_point(|other| other.due <= due), waiting);
        state.waiting.entry(name).or_insert_with(|| (Instant::now(), Vec::new())).1.push(seat);
        self.grown.notify_waiters();
        self.rest.end();
        Ok(())
    }

    /// [Plans](Rest::plan) a rest, unless an entry waits.
    pub fn plan_rest(&self, height: u64, rest: Range<Duration>) {
        let state = self.state();
        if state.waiting.is_empty() {
            self.rest.plan(height, rest);
        }
    }

    /// Fills a block, leaving out `proposed`. The queues take turns, from this member's own on, each in its order, and
    /// while its [allowance](crate::allowance) lasts.
    pub fn fill(&self, proposed: &HashSet<Digest>) -> Vec<Bytes> {
        let (mut state, now) = (self.state(), Instant::now());
        let mut turns: VecDeque<_> = state.queues.iter_mut().map(|it| (it.entries.iter(), &mut it.part)).collect();
        turns.rotate_left(self.mine);
        let (mut room, mut entries, mut taken) = (Room::of_block(), Vec::new(), HashSet::new());
        while let Some((mut queue, part)) = turns.pop_front() {
            if let Some(next) =
                queue.find(|waiting| !proposed.contains(&waiting.name) && !taken.contains(&waiting.name))
                && room.fits(&next.entry, next.weight)
                && part.take(cost(&next.entry, next.weight), now)
            {
                room.take(&next.entry, next.weight);
                taken.insert(next.name);
                entries.push(next.entry.clone());
                turns.push_back((queue, part));
            }
        }
        entries
    }

    /// Up to a block of this member's own entries that the others have not been sent yet.
    pub fn unspread(&self) -> Vec<Bytes> {
        self.spread(|spread| spread.is_none())
    }

    /// Up to a block of this member's own entries that still wait, though they were sent more than `patience` ago.
    pub fn overdue(&self, patience: Duration) -> Vec<Bytes> {
        self.spread(|spread| spread.is_some_and(|at| at.elapsed() > patience))
    }

    fn spread(&self, due: impl Fn(Option<Instant>) -> bool) -> Vec<Bytes> {
        let mut room = Room::of_block();
        let mut state = self.state();
        let due = state.queues[self.mine].entries.iter_mut().filter(|waiting| due(waiting.spread));
        due.take_while(|waiting| room.take(&waiting.entry, 1))
            .map(|waiting| {
                waiting.spread = Some(Instant::now());
                waiting.entry.clone()
            })
            .collect()
    }

    /// This member's own entries that still wait.
    pub fn waiting(&self) -> Vec<Bytes> {
        self.state().queues[self.mine].entries.iter().map(|waiting| waiting.entry.clone()).collect()
    }

    /// Drops the entries of a final block.
    pub fn settle(&self, names: &[Digest]) {
        let settled: HashSet<_> = names.iter().copied().collect();
        let state = &mut *self.state();
        for Queue { entries, used, .. } in &mut state.queues {
            entries.retain(|waiting| {
                let keep = !settled.contains(&waiting.name);
                if !keep {
                    *used -= charge(&waiting.entry, waiting.weight);
                    state.waiting.remove(&waiting.name);
                }
                keep
            });
        }
        let now = Instant::now();
        state.settled.extend(names.iter().filter(|name| state.done.insert(**name)).map(|name| (now, *name)));
        state.forget_settled();
    }
}

impl State {
    fn is_done(&mut self, name: &Digest) -> bool {
        self.forget_settled();
        self.done.contains(name)
    }

    fn forget_settled(&mut self) {
        while let Some(&(at, name)) = self.settled.front()
            && (self.settled.len() > MAX_SETTLED || at.elapsed() > STRAGGLE)
        {
            self.settled.pop_front();
            self.done.remove(&name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flood(pool: &Pool, seat: usize) {
        let refusal = (0u64..).find_map(|i| pool.add(seat, &i.to_le_bytes().repeat(1000)).err());
        assert_eq!(refusal, Some(Rejected::Full));
    }

    #[test]
    fn a_flooding_member_keeps_nobody_out_of_the_pool_or_of_the_next_block() {
        let pool = Pool::new(4, 0);
        flood(&pool, 1);
        pool.add(2, b"modest").unwrap();
        let block = pool.fill(&HashSet::new());
        assert!(block.contains(&Bytes::from("modest")));
        assert!(block.iter().map(Bytes::len).sum::<usize>() <= MAX_BLOCK_BYTES);
    }

    #[test]
    fn a_liar_cannot_hold_an_entry_back_by_queueing_it_first_behind_a_flood() {
        let pool = Pool::new(4, 0);
        (0..6).for_each(|byte| pool.add(1, &vec![byte; MAX_ENTRY_BYTES]).unwrap());
        pool.add(1, b"victim").unwrap();
        std::thread::sleep(STUCK);
        pool.submit(b"victim").unwrap();
        pool.add(2, b"victim").unwrap();
        assert_eq!(pool.unspread(), ["victim"]);
        assert_eq!(pool.fill(&HashSet::new()).iter().filter(|entry| *entry == "victim").count(), 1);
        pool.settle(&[name(b"victim")]);
        assert!(!pool.fill(&HashSet::new()).contains(&Bytes::from("victim")));
    }

    #[test]
    fn entries_that_are_dear_to_check_fill_a_block_sooner_and_keep_nobody_out_of_it() {
        let pool = Pool::new(4, 0).weighing(|entry| if entry.len() == 8 { 64 } else { 1 });
        let dear = Vec::from_iter((0..100u64).map(|index| Bytes::copy_from_slice(&index.to_le_bytes())));
        dear.iter().for_each(|entry| pool.add(1, entry).unwrap());
        pool.add(2, b"modest").unwrap();
        let block = pool.fill(&HashSet::new());
        assert!(block.len() == 64 && block.contains(&Bytes::from("modest")));
        assert!(pool.has_room_for(&block) && !pool.has_room_for(&dear));
    }

    #[test]
    fn rubbish_is_never_proposed_whoever_sends_it_and_even_if_a_final_block_held_it() {
        struct Strict;
        impl Referee for Strict {
            fn is_rubbish(&self, entry: &[u8]) -> bool {
                entry == b"rubbish"
            }
        }
        let pool = Pool::new(4, 0).refereed(Arc::new(Strict));
        assert_eq!([0, 1].map(|seat| pool.add(seat, b"rubbish")), [Err(Rejected::Rubbish); 2]);
        pool.settle(&[name(b"rubbish")]);
        _ = (pool.submit(b"rubbish"), pool.submit(b"good"));
        assert_eq!(pool.fill(&HashSet::new()), ["good"]);
        assert!(pool.is_rubbish(b"rubbish"));
    }

    #[test]
    fn settling_frees_the_quota() {
        let pool = Pool::new(4, 0);
        flood(&pool, 0);
        assert_eq!(pool.submit(&[7; 9000]), Err(Rejected::Full));
        pool.settle(&pool.fill(&HashSet::new()).iter().map(|entry| name(entry)).collect::<Vec<_>>());
        assert_eq!(pool.submit(&[7; 9000]), Ok(()));
    }

    #[test]
    fn another_members_rubbish_fills_a_few_blocks_and_then_only_trickles() {
        let (pool, began, mut carried) = (Pool::new(4, 0), Instant::now(), 0);
        for block in 0..100u8 {
            _ = pool.add(1, &vec![block; MAX_ENTRY_BYTES]);
            let entries = pool.fill(&HashSet::new());
            carried += entries.iter().map(Bytes::len).sum::<usize>();
            pool.settle(&Vec::from_iter(entries.iter().map(|entry| name(entry))));
        }
        let trickle = (began.elapsed().as_secs_f64() * RATE / 4.0) as usize;
        assert!((MAX_BLOCK_BYTES..=MAX_BLOCK_BYTES + trickle).contains(&carried));
    }

    /// They can send each leader other entries, so what one leader takes of theirs spares no other.
    #[test]
    fn liars_who_have_used_up_their_parts_hold_back_no_entry_however_large_or_many() {
        let pool = Pool::new(31, 0).weighing(|entry| if entry.len() == 9 { 128 } else { 1 });
        let drain = || {
            let blocks = std::iter::repeat_with(|| {
                let block = pool.fill(&HashSet::new());
                pool.settle(&Vec::from_iter(block.iter().map(|entry| name(entry))));
                block
            });
            blocks.take_while(|block| !block.is_empty()).collect::<Vec<_>>()
        };
        let large = Bytes::from(vec![7; MAX_ENTRY_BYTES]);
        for liar in 1..=10u8 {
            (0..200u64).for_each(|i| pool.add(liar.into(), &[&[liar][..], &i.to_le_bytes()].concat()).unwrap());
        }
        assert!(drain().concat().len() < 1000, "the liars' entries are not rationed");
        pool.add(30, &large).unwrap();
        (0..800u32).for_each(|answer| pool.add(29, &answer.to_le_bytes()).unwrap());
        let block = &drain()[0];
        assert!(block.contains(&large) && block.iter().filter(|entry| entry.len() == 4).count() == 800);
    }

    #[test]
    fn an_entry_is_proposed_once_however_many_members_send_it() {
        let pool = Pool::new(4, 0);
        (0..4).for_each(|seat| pool.add(seat, b"same").unwrap());
        assert_eq!(pool.fill(&HashSet::new()), ["same"]);
        assert!(pool.fill(&[name(b"same")].into()).is_empty());
    }

    #[test]
    fn only_own_entries_are_spread_and_again_only_when_overdue() {
        let pool = Pool::new(4, 0);
        pool.submit(b"mine").unwrap();
        pool.add(1, b"theirs").unwrap();
        assert_eq!(pool.unspread(), ["mine"]);
        assert!(pool.unspread().is_empty() && pool.overdue(Duration::from_secs(3600)).is_empty());
        std::thread::sleep(Duration::from_millis(1));
        assert_eq!(pool.overdue(Duration::ZERO), ["mine"]);
    }

    /// An entry that begins with a byte under 100 is a claim of that signer's.
    struct Claims;

    impl Referee for Claims {
        fn claimant(&self, entry: &[u8]) -> Option<PublicKey> {
            (entry[0] < 100).then_some(PublicKey([entry[0]; 32]))
        }
    }

    fn claim(signer: u8, number: u16, length: usize) -> Vec<u8> {
        let mut claim = [&[signer][..], &number.to_le_bytes()].concat();
        claim.resize(length, 0);
        claim
    }

    /// The entries of the next four blocks.
    fn four_blocks(pool: &Pool) -> Vec<Bytes> {
        let block = |_| {
            let block = pool.fill(&HashSet::new());
            pool.settle(&Vec::from_iter(block.iter().map(|entry| name(entry))));
            block
        };
        (0..4).flat_map(block).collect()
    }

    /// Each signer sends the burst that a relay allows it. The shortest would all fit four blocks, and the others fill the quota.
    #[test]
    fn sixty_colluders_cannot_hold_an_entry_back_in_an_honest_members_queue() {
        for (colluders, burst, length) in [(60, 256, 8), (60, 256, 511), (60, 1, 140_000), (11, 1, 800_000)] {
            let pool = Pool::new(31, 0).refereed(Arc::new(Claims));
            for (number, signer) in (0..burst).flat_map(|number| (0..colluders).map(move |signer| (number, signer))) {
                _ = pool.submit(&claim(signer, number, length));
            }
            let honest = [b"honest".to_vec(), vec![200; 500_000], claim(99, 0, 100)];
            honest.iter().for_each(|entry| pool.submit(entry).expect("the colluders' claims keep an entry out"));
            let proposed = four_blocks(&pool);
            let is_proposed = |entry: &Vec<u8>| proposed.iter().any(|it| it == entry);
            assert!(honest.iter().all(is_proposed), "an honest entry waits behind the colluders' of {length} bytes");
        }
    }

    #[test]
    fn other_entries_and_short_claims_keep_their_order_and_so_do_one_signers_claims() {
        let pool = Pool::new(4, 0).refereed(Arc::new(Claims));
        let (long, next) = (claim(1, 0, 300_000), claim(1, 1, 8));
        let rest = [vec![200; 50_000], claim(2, 0, 200), vec![201; 9], claim(3, 0, 8)];
        [&long, &next].into_iter().chain(&rest).for_each(|entry| pool.submit(entry).unwrap());
        assert_eq!(pool.fill(&HashSet::new()), [&rest[..], &[long, next]].concat());
    }

    #[test]
    fn only_claims_are_dropped_for_room_and_one_that_was_is_taken_again() {
        let (pool, long) = (Pool::new(4, 0).refereed(Arc::new(Claims)), claim(1, 0, 800_000));
        pool.submit(&long).unwrap();
        let others = (100..=255).map(|byte| vec![byte; 100_000]);
        let taken = Vec::from_iter(others.take_while(|entry| pool.submit(entry).is_ok()));
        assert_eq!(pool.submit(&long), Err(Rejected::Full));
        assert_eq!(pool.waiting(), taken);

        pool.settle(&Vec::from_iter(taken.iter().map(|entry| name(entry))));
        assert_eq!(pool.state().queues[0].used, 0);
        pool.submit(&long).unwrap();
        assert_eq!(pool.waiting(), [long]);
    }
}
