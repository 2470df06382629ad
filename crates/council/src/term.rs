//! Terms. Each has its own members, shares, links and disk, and is an agreement of its own. Only the lasting key and the
//! chain of headers run through all of them.
//!
//! A term ends with its [last](crate::Stage::Last) block, which is the next term's [`Opening`].

use commonware_consensus::types::{Epoch, EpochInfo, Epocher, Height, Round, View};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use crate::{GroupKey, Header, Stage};

/// A round's number is its term and its view in that term, so rounds only ever grow.
const VIEW_BITS: u32 = 32;

pub fn number_of(round: Round) -> u64 {
    round.epoch().get() << VIEW_BITS | round.view().get()
}

pub fn round_of(number: u64) -> Round {
    Round::new(Epoch::new(number >> VIEW_BITS), View::new(number & ((1 << VIEW_BITS) - 1)))
}

/// Which of a term's members leads a round. They take turns in the order of their keys, and vote for no other's block.
pub fn leader(round: u64, mut members: Vec<PublicKey>) -> PublicKey {
    members.sort();
    members[seat_of_leader(round, members.len())]
}

pub fn seat_of_leader(round: u64, seats: usize) -> usize {
    let round = round_of(round);
    ((round.epoch().get() + round.view().get()) % seats as u64) as usize
}

/// The block that a term's first block follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    /// Its height.
    pub height: u64,
    /// Its time.
    pub time_ms: u64,
    /// Its header's digest.
    pub digest: Digest,
}

impl Opening {
    /// Before the first block of all.
    pub fn genesis(group: &GroupKey) -> Self {
        Self { height: 0, time_ms: 0, digest: Digest::of("council genesis", group) }
    }

    /// After a term's last block.
    pub fn after(last: &Header) -> Self {
        Self { height: last.height, time_ms: last.time_ms, digest: last.digest() }
    }

    /// The engine starts from a whole block that nobody signed. This empty one stands in for the real one.
    pub fn stand_in(&self) -> Header {
        let Self { height, time_ms, digest: parent } = *self;
        Header { height, round: 0, parent, time_ms, stage: Stage::Within, entries: Header::commit(&[]) }
    }
}

/// To the engine a term is one epoch without end, whose heights count from the opening.
#[derive(Clone, Copy)]
pub struct Endless(pub Epoch);

impl Epocher for Endless {
    fn containing(&self, height: Height) -> Option<EpochInfo> {
        Some(EpochInfo::new(self.0, height, Height::zero(), Height::new(u64::MAX - 1)))
    }

    fn first(&self, epoch: Epoch) -> Option<Height> {
        (epoch == self.0).then_some(Height::zero())
    }

    fn last(&self, epoch: Epoch) -> Option<Height> {
        (epoch == self.0).then_some(Height::new(u64::MAX - 1))
    }
}
