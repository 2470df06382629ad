//! Words that came before their plan or their step.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use ledgerline_sharing::Digest;

use crate::budget::Use;
use crate::message::Word;
use crate::{Grant, Place, PublicKey, Scheduler};

/// What all of a node's tasks keep from one sender.
const NODE_EACH: usize = Use::EarlyWords.share().room / 4;
/// What one task keeps from each sender. Its oldest words make way for its newest; witnesses make up for what is lost.
const MOST_WORDS: usize = 512;
/// What a sender may have kept however much the others have, so that liars cannot fill the room for everybody.
const ASSURED: usize = 1 << 20;
/// What a word counts for beyond its length.
const OVERHEAD: usize = 512;

pub(super) struct Early {
    pub attempt: Digest,
    pub step: usize,
    pub word: Box<Word>,
    pub size: usize,
}

/// The memory that a node has for early words. Clones share it.
#[derive(Clone, Default)]
pub struct WaitingRoom {
    scheduler: Scheduler,
    each: Arc<Mutex<BTreeMap<PublicKey, usize>>>,
}

/// Some of it, which is free again once dropped.
struct Held {
    room: WaitingRoom,
    sender: PublicKey,
    bytes: usize,
    _grant: Grant,
}

impl WaitingRoom {
    /// One that draws on a node's budget.
    pub fn new(scheduler: Scheduler) -> Self {
        Self { scheduler, each: Arc::default() }
    }

    fn hold(&self, sender: PublicKey, bytes: usize) -> Option<Held> {
        let mut each = self.each();
        let own = each.get(&sender).unwrap_or(&0) + bytes;
        (own <= ASSURED || (own <= NODE_EACH && bytes <= self.scheduler.spare(Use::EarlyWords))).then(|| {
            each.insert(sender, own);
            Held { room: self.clone(), sender, bytes, _grant: self.scheduler.charge(Use::EarlyWords, bytes) }
        })
    }

    fn each(&self) -> MutexGuard<'_, BTreeMap<PublicKey, usize>> {
        self.each.lock().expect("nothing panics while it holds the waiting room")
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let mut each = self.room.each();
        if let Some(own) = each.remove(&self.sender).filter(|&own| own > self.bytes) {
            each.insert(self.sender, own - self.bytes);
        }
    }
}

#[derive(Default)]
pub(super) struct Backlog(BTreeMap<Place, VecDeque<(Early, Held)>>);

impl Backlog {
    pub fn keep(&mut self, room: &WaitingRoom, sender: PublicKey, from: Place, early: Early) {
        let queue = self.0.entry(from).or_default();
        loop {
            let fits = queue.len() < MOST_WORDS;
            if let Some(held) = fits.then(|| room.hold(sender, early.size + OVERHEAD)).flatten() {
                return queue.push_back((early, held));
            }
            if queue.pop_front().is_none() {
                return;
            }
        }
    }

    /// Takes one word whose time has come.
    pub fn take(&mut self, is_due: impl Fn(&Early) -> bool) -> Option<(Place, Early)> {
        self.0
            .iter_mut()
            .find_map(|(&from, queue)| Some((from, queue.remove(queue.iter().position(|kept| is_due(&kept.0))?)?.0)))
    }

    pub fn forget(&mut self, attempt: &Digest) {
        self.0.values_mut().for_each(|queue| queue.retain(|kept| kept.0.attempt != *attempt));
    }

    pub fn bytes(&self) -> usize {
        self.0.values().flatten().map(|kept| kept.0.size).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each of a hundred tasks keeps when `sender` sends it one word of `size`.
    fn flood(room: &WaitingRoom, sender: u8, size: usize) -> Vec<Backlog> {
        let keep = |_| {
            let early = Early { attempt: Digest::default(), step: 0, word: Box::new(Word::Differs(Vec::new())), size };
            let mut backlog = Backlog::default();
            backlog.keep(room, PublicKey([sender; 32]), 0, early);
            backlog
        };
        (0..100).map(keep).collect()
    }

    fn kept(tasks: &[Backlog]) -> usize {
        tasks.iter().map(Backlog::bytes).sum()
    }

    #[test]
    fn liars_in_many_tasks_fill_only_the_nodes_room_and_leave_everybody_some() {
        let room = WaitingRoom::default();
        let floods = Vec::from_iter((0..10).map(|liar| flood(&room, liar, (8 << 20) - OVERHEAD)));
        assert!((NODE_EACH / 2..=NODE_EACH).contains(&kept(&floods[0])));
        assert!(floods.iter().map(|tasks| kept(tasks)).sum::<usize>() <= Use::EarlyWords.share().room);
        assert_eq!((kept(&flood(&room, 10, 1000)), kept(&flood(&room, 10, 2 * ASSURED))), (100_000, 0));
        drop(floods);
        assert!(kept(&flood(&room, 10, 2 * ASSURED)) > 0);
    }
}
