//! Finding out who is there, which comes before every draw.
//!
//! The log opens a *registration*, and each node answers with a fresh epoch key. One that has not answered within the grace
//! period is *absent*. So only a node's own silence makes it absent, and nobody's word against it. When the registration closes
//! with its [turnout](crate::Turnout), all but the lot is fixed, and the log names a round of the beacon that has not begun. That round has one value, which
//! nobody knows until a quorum of the council has reached it, so neither a node nor a leader can steer the draw.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use crate::clock::{Clock, Timer};
use crate::redraw::Plan;
use crate::turnout::Quorum;
use crate::{Moment, Network, Parameters, Statement, Turnout};

/// If no honest leader has a [`crate::Reveal`] for so long after the round, the value is lost, as when the whole council has
/// restarted. Nothing less may end the wait, or whoever disliked the draw could have another.
const PATIENCE_MS: u64 = 10_000;

/// A working council has a round in this time, or many more. A grace period in which the log stood still does not count.
const SLOWEST_ROUND_MS: u64 = 2_000;

/// A committee without its quorum waits for a tenth of the grace period, and at least this long.
const LEAST_HASTE_MS: u64 = 2_000;

/// Where the draw stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Draw {
    /// The founding nodes have not all joined.
    #[default]
    Gathering,
    /// Nodes are answering a registration.
    Registering {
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
    /// Too few answered, and every committee stays as it is. Another registration opens when enough have been heard from.
    Inquorate {
        /// When the registration closed.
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
    /// To open the registration of this number.
    Open(u64),
    /// To close it.
    Close(u64),
}

/// A member's request for a registration, because it misses some of its fellows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Alarm {
    /// The number that the registration is to have.
    pub registration: u64,
}

impl Statement for Alarm {
    const DOMAIN: &'static str = "alarm";
    const IS_OF_AN_ERA: bool = true;
}

/// When a registration opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Opening {
    round: u64,
    timer: Timer,
}

impl Opening {
    pub fn is_older_than(self, ms: u64, clock: &Clock, now: Moment) -> bool {
        now.round >= self.round.saturating_add(ms / SLOWEST_ROUND_MS) && self.timer.has_run(clock, ms)
    }
}

/// The registrations and epochs so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Registrations {
    /// Of the latest. The founding nodes answer number 0 by joining.
    pub number: u64,
    pub draw: Draw,
    pub epoch: u64,
    epoch_began_ms: u64,
    /// For the answers, and then for the beacon.
    timer: Timer,
    pub quorum: Quorum,
    pub thin_draw: Option<Turnout>,
    /// Of the draw that is due.
    plan: Arc<Plan>,
    /// The nodes that have been replaced in this epoch.
    pub vacated: Arc<BTreeSet<PublicKey>>,
    /// How many alarms each node has raised in this epoch, and when it raised the last.
    alarms: Arc<BTreeMap<PublicKey, (u32, u64)>>,
}

impl Registrations {
    /// Whether a registration has been open for its grace period.
    pub fn is_overdue(&self, parameters: &Parameters, clock: &Clock, now: Moment) -> bool {
        self.has_been_open(parameters.grace_ms, clock, now)
    }

    /// Whether it has been open for as long as a committee without its quorum must wait.
    pub fn may_be_cut_short(&self, parameters: &Parameters, clock: &Clock, now: Moment) -> bool {
        self.has_been_open(LEAST_HASTE_MS.max(parameters.grace_ms / 10), clock, now)
    }

    fn has_been_open(&self, ms: u64, clock: &Clock, now: Moment) -> bool {
        self.opening().is_some_and(|opening| opening.is_older_than(ms, clock, now))
    }

    pub fn opening(&self) -> Option<Opening> {
        let Draw::Registering { since } = self.draw else { return None };
        Some(Opening { round: since.round, timer: self.timer })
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
        (self.number, self.draw, self.timer) =
            (self.number + 1, Draw::Registering { since: now }, Timer::new(now.time_ms));
    }

    /// Closes a registration that has had its turnout.
    pub fn close(&mut self, network: &Network, plan: Plan, turnout: Turnout, quorum: Quorum, now: Moment) {
        self.thin_draw = Some(turnout).filter(Turnout::is_thin).or(self.thin_draw.filter(|_| !plan.renews));
        self.quorum = quorum;
        self.plan = Arc::new(plan);
        self.name_round(network, now);
    }

    /// Lying leaders in a row could drop the block that names the round, after seeing the values of their own. By f+1
    /// rounds later an honest leader has made it final.
    fn name_round(&mut self, network: &Network, now: Moment) {
        self.draw = Draw::Due { round: now.round + network.council_faults() as u64 + 1 };
        self.timer = Timer::new(now.time_ms);
    }

    /// Keeps the time after a block. Names another round if the awaited one is lost, and returns whether it has.
    pub fn end_block(&mut self, network: &Network, clock: &Clock, now: Moment) -> bool {
        let awaited = self.draw.awaited_round();
        self.timer = match awaited {
            Some(round) if now.round <= round => Timer::new(now.time_ms),
            _ => self.timer.after(clock, now.time_ms),
        };
        let is_lost = awaited.is_some() && self.timer.has_run(clock, PATIENCE_MS);
        if is_lost {
            self.name_round(network, now);
        }
        is_lost
    }

    /// Takes the beacon's value, and returns the draw that is to be made with it.
    pub fn reveal(&mut self, seed: Digest, now: Moment) -> Arc<Plan> {
        self.draw = Draw::Made { seed, time_ms: now.time_ms };
        if self.plan.renews {
            (self.epoch, self.epoch_began_ms, self.alarms) = (self.epoch + 1, now.time_ms, Arc::default());
        }
        std::mem::take(&mut self.plan)
    }

    pub fn may_open(&self, parameters: &Parameters, now: Moment) -> bool {
        let (Draw::Made { time_ms, .. } | Draw::Inquorate { time_ms }) = self.draw else { return false };
        now.time_ms >= time_ms.saturating_add(parameters.grace_ms / 4)
    }

    pub fn is_epoch_over(&self, parameters: &Parameters, now: Moment) -> bool {
        self.epoch == 0 || now.time_ms >= self.epoch_began_ms.saturating_add(parameters.epoch_ms)
    }
}
