//! Finding out who is there, which comes before every draw.
//!
//! The log opens a *muster*, and each node answers with a fresh epoch key. One that has not answered within the grace
//! period is *absent*. So only a node's own silence makes it absent, and nobody's word against it. When the muster closes
//! the candidates are fixed, and the log names a round of the beacon that has not begun. That round has one value, which
//! nobody knows until a quorum of the council has reached it, so neither a node nor a leader can steer the draw.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use crate::{Moment, Node, Parameters, Roster, Statement};

/// How far ahead the named round lies. The next leader may already know the value of the round after this one.
const LEAD: u64 = 2;

/// After this many rounds without a [`crate::Reveal`], the value is taken for lost, as when the whole council has restarted.
/// Each term's rounds begin far beyond the last's, so a new term does that too.
const PATIENCE: u64 = 16;

/// A working council has a round in this time, or many more. A grace period in which the log stood still does not count.
const SLOWEST_ROUND_MS: u64 = 2_000;

/// Where the draw stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Draw {
    /// The founding nodes have not all joined.
    #[default]
    Gathering,
    /// Nodes are answering a muster.
    Mustering {
        /// When it opened.
        since: Moment,
    },
    /// The candidates are fixed, and the beacon is awaited.
    Due {
        /// The named round.
        round: u64,
    },
    /// Committees were drawn, if any were needed. Whoever has the state before can draw them again.
    Made {
        /// The beacon's value.
        seed: Digest,
        /// When that was.
        time_ms: u64,
    },
}

impl Draw {
    /// The round whose value is to be revealed, if a draw is due.
    pub fn awaited_round(&self) -> Option<u64> {
        let Self::Due { round } = *self else { return None };
        Some(round)
    }
}

/// Tells the state that the time has come for something. The state checks that for itself, so anybody may post it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Chime {
    /// To open the muster of this number.
    Open(u64),
    /// To close it.
    Close(u64),
}

/// A member's request for a muster, because it misses some of its fellows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Alarm {
    /// The number that the muster is to have.
    pub muster: u64,
}

impl Statement for Alarm {
    const DOMAIN: &'static str = "alarm";
}

/// The musters and epochs so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Musters {
    /// Of the latest. The founding nodes answer number 0 by joining.
    pub number: u64,
    pub draw: Draw,
    pub epoch: u64,
    epoch_began_ms: u64,
    /// Fixed at the close, so that nothing that is posted once the beacon is known can change them.
    candidates: Arc<Vec<Node>>,
    /// Whether the draw that is due begins an epoch.
    renews: bool,
    /// The nodes that have been replaced in this epoch.
    pub vacated: Arc<BTreeSet<PublicKey>>,
    /// How many alarms each node has raised in this epoch, and when it raised the last.
    alarms: Arc<BTreeMap<PublicKey, (u32, u64)>>,
}

impl Musters {
    /// What the clock calls for. `needed` says whether some committee could be and should be repaired.
    pub fn chime(&self, parameters: &Parameters, now: Moment, needed: impl FnOnce() -> bool) -> Option<Chime> {
        let grace_ms = parameters.grace_ms;
        match self.draw {
            Draw::Mustering { since } => {
                let ran = now.round >= since.round.saturating_add(grace_ms / SLOWEST_ROUND_MS);
                (ran && now.time_ms >= since.time_ms.saturating_add(grace_ms)).then_some(Chime::Close(self.number))
            }
            Draw::Made { .. } if self.may_open(parameters, now) => {
                (self.is_epoch_over(parameters, now) || needed()).then_some(Chime::Open(self.number + 1))
            }
            _ => None,
        }
    }

    /// Whether a node may raise an alarm. Each costs every node an entry, so it must wait four times as long for the next.
    pub fn may_alarm(&self, parameters: &Parameters, node: &PublicKey, now: Moment) -> bool {
        let rested = |&(count, last_ms): &(u32, u64)| {
            now.time_ms >= last_ms.saturating_add(parameters.grace_ms.saturating_mul(4u64.saturating_pow(count)))
        };
        self.may_open(parameters, now) && self.alarms.get(node).is_none_or(rested)
    }

    pub fn alarm(&mut self, by: PublicKey, now: Moment) {
        let raised = Arc::make_mut(&mut self.alarms).entry(by).or_default();
        *raised = (raised.0 + 1, now.time_ms);
        self.open(now);
    }

    pub fn open(&mut self, now: Moment) {
        (self.number, self.draw) = (self.number + 1, Draw::Mustering { since: now });
    }

    /// Whether all whom the muster waits for have answered.
    pub fn is_answered(&self, parameters: &Parameters, roster: &Roster) -> bool {
        match self.draw {
            Draw::Gathering => roster.candidates().count() >= parameters.founding_nodes as usize,
            Draw::Mustering { .. } => roster.willing().all(|node| node.contact.muster == self.number),
            _ => false,
        }
    }

    pub fn close(&mut self, parameters: &Parameters, roster: &mut Roster, now: Moment) {
        roster.count(self.number);
        let mut candidates: Vec<_> = roster.candidates().copied().collect();
        // Fresh shares with a known liar among the holders are better than stale ones with the same liar.
        let size = parameters.committee_size as usize;
        let named = roster.willing().filter(|node| !roster.is_candidate(&node.id));
        candidates.extend(named.take(size.saturating_sub(candidates.len()).min(size / 3)));
        self.candidates = Arc::new(candidates);
        self.renews = self.epoch == 0 || self.is_epoch_over(parameters, now);
        self.draw = Draw::Due { round: now.round + LEAD };
    }

    /// Names another round if the awaited one is long past. Returns whether it has.
    pub fn lapse(&mut self, now: Moment) -> bool {
        let is_lost = self.draw.awaited_round().is_some_and(|round| now.round >= round.saturating_add(PATIENCE));
        if is_lost {
            self.draw = Draw::Due { round: now.round + LEAD };
        }
        is_lost
    }

    /// Takes the beacon's value. Returns the candidates, and whether an epoch begins.
    pub fn reveal(&mut self, seed: Digest, now: Moment) -> (Arc<Vec<Node>>, bool) {
        self.draw = Draw::Made { seed, time_ms: now.time_ms };
        if self.renews {
            (self.epoch, self.epoch_began_ms, self.alarms) = (self.epoch + 1, now.time_ms, Arc::default());
        }
        (std::mem::take(&mut self.candidates), self.renews)
    }

    fn may_open(&self, parameters: &Parameters, now: Moment) -> bool {
        matches!(self.draw, Draw::Made { time_ms, .. } if now.time_ms >= time_ms.saturating_add(parameters.grace_ms / 4))
    }

    fn is_epoch_over(&self, parameters: &Parameters, now: Moment) -> bool {
        now.time_ms >= self.epoch_began_ms.saturating_add(parameters.epoch_ms)
    }
}
