//! Words that came before their plan or their step.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_sharing::Digest;

use crate::Place;
use crate::message::Word;

/// What is kept from each sender. Its oldest words make way for its newest; witnesses make up for what is lost.
const MOST_BYTES: usize = 48 << 20;
const MOST_WORDS: usize = 512;

pub(super) struct Early {
    pub attempt: Digest,
    pub step: usize,
    pub word: Box<Word>,
    pub size: usize,
}

#[derive(Default)]
pub(super) struct Backlog(BTreeMap<Place, VecDeque<Early>>);

impl Backlog {
    pub fn keep(&mut self, from: Place, early: Early) {
        let queue = self.0.entry(from).or_default();
        queue.push_back(early);
        let mut bytes: usize = queue.iter().map(|early| early.size).sum();
        while bytes > MOST_BYTES || queue.len() > MOST_WORDS {
            bytes -= queue.pop_front().map_or(0, |oldest| oldest.size);
        }
    }

    /// Takes one word whose time has come.
    pub fn take(&mut self, is_due: impl Fn(&Early) -> bool) -> Option<(Place, Early)> {
        self.0.iter_mut().find_map(|(&from, queue)| Some((from, queue.remove(queue.iter().position(&is_due)?)?)))
    }

    pub fn forget(&mut self, attempt: &Digest) {
        self.0.values_mut().for_each(|queue| queue.retain(|early| early.attempt != *attempt));
    }

    pub fn bytes(&self) -> usize {
        self.0.values().flatten().map(|early| early.size).sum()
    }
}
