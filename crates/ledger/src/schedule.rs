//! Which jobs run now, and how much an analyst may ask for.
//!
//! The log decides both, so that every committee works on the same few jobs without a word between them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::{Job, Rejection, Stage};

const DAY_MS: u64 = 86_400_000;
/// An analyst's job gives way to its cheaper ones that are asked within so many times the difference of their charges.
const GIVING_WAY: u64 = 16;
/// On few rows a job's time is that of its rounds, which its charge leaves out.
const LEAST_TURN_MS: u64 = 5_000;

/// Jobs of about one weight. Each lane has places of its own, so that no job waits for a far heavier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    /// Counts, sums and plain regressions.
    Light,
    /// Quantiles of indexed columns, and most filters.
    Middle,
    /// All else.
    Heavy,
    /// Those that have been allowed to [read the archive](crate::archive::Reading), whatever their weight.
    Archive,
}

impl Lane {
    /// The least weight that is heavy.
    pub(crate) const HEAVY_WEIGHT: u32 = 97;

    /// The lane of a job's [weight](crate::JobRequest::weight).
    pub fn of(weight: u32) -> Self {
        match weight {
            0..=6 => Self::Light,
            7..Self::HEAVY_WEIGHT => Self::Middle,
            _ => Self::Heavy,
        }
    }

    /// How many of its jobs run at once. With two, the partitions have work while one job's home concludes a round.
    pub fn places(self) -> usize {
        if self >= Self::Heavy { 1 } else { 2 }
    }

    /// How many more may run, that have outlasted their charges. Quantiles of one weight can take four times the rounds, or far more
    /// for their logbooks, and two such would hold up all the others. Heavy jobs are too large to run side by side.
    pub fn spare_places(self) -> usize {
        if self == Self::Middle { 2 } else { 0 }
    }
}

/// What each analyst has had.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Accounts {
    /// When each one's budget will be whole again.
    booked_ms: BTreeMap<PublicKey, u64>,
    /// The number of each one's, and each member group's, last job to begin in each lane.
    turns: BTreeMap<(PublicKey, Lane), u64>,
    /// How many jobs have begun.
    begun: u64,
    /// The network's, for reading the archive. Its bytes are in the section of rules 4.
    #[borsh(skip)]
    pub(crate) allowance: crate::archive::Allowance,
}

impl Accounts {
    /// What a budget gains in a millisecond, in a job's weight times the rows of an average partition. That is about
    /// 800 medians a day, over 730,000 trips a partition. A budget holds a day's gain at most.
    const GAIN: u64 = 128;

    /// For how many milliseconds a job takes up a budget's gain.
    pub(crate) fn charge_ms(weight: u32, rows: u64, partitions: usize) -> u64 {
        u64::from(weight).saturating_mul(rows / partitions as u64) / Self::GAIN
    }

    /// How much of its budget an analyst has left, from 0 to 1.
    pub fn left(&self, analyst: &PublicKey, now_ms: u64) -> f64 {
        1.0 - self.owed_ms(analyst, now_ms).min(DAY_MS) as f64 / DAY_MS as f64
    }

    fn owed_ms(&self, analyst: &PublicKey, now_ms: u64) -> u64 {
        self.booked_ms.get(analyst).map_or(0, |booked| booked.saturating_sub(now_ms))
    }

    pub(crate) fn charge(&mut self, analyst: PublicKey, charge_ms: u64, now_ms: u64) -> Result<(), Rejection> {
        let owed_ms = self.owed_ms(&analyst, now_ms).saturating_add(charge_ms);
        if charge_ms > DAY_MS {
            return Err(Rejection::TooCostly);
        } else if owed_ms > DAY_MS {
            return Err(Rejection::OverBudget { minutes: (owed_ms - DAY_MS).div_ceil(60_000) });
        }
        self.booked_ms.insert(analyst, now_ms + owed_ms);
        Ok(())
    }

    /// Charges for what a job could not be refused for any more, since an approval holds only once. Its analyst may then be in debt.
    pub(crate) fn overdraw(&mut self, analyst: PublicKey, charge_ms: u64, now_ms: u64) {
        self.booked_ms.insert(analyst, now_ms + self.owed_ms(&analyst, now_ms) + charge_ms);
    }

    /// When the next job that reads the archive may begin.
    pub fn archive_opens_ms(&self) -> u64 {
        self.allowance.opens_ms()
    }

    /// Whether time alone has given back whatever was charged then.
    pub(crate) fn has_refilled(charged_ms: u64, now_ms: u64) -> bool {
        now_ms.saturating_sub(charged_ms) >= DAY_MS
    }

    pub(crate) fn refund(&mut self, analyst: PublicKey, charge_ms: u64) {
        self.booked_ms.entry(analyst).and_modify(|booked| *booked = booked.saturating_sub(charge_ms));
    }

    /// Picks a queued job whose lane has a free place: of the group, and then the analyst, that has gone longest without a turn there.
    /// Its cheaper ones go first, though not for ever. Returns its index.
    pub(crate) fn next(&self, open: &[Job], now_ms: u64) -> Option<usize> {
        let running = Vec::from_iter(open.iter().filter(|job| matches!(job.stage, Stage::Running { .. })));
        let has_room = |lane: Lane| {
            let own = || running.iter().filter(|job| job.lane() == lane);
            let late = own().filter(|job| now_ms >= job.began_ms + job.charge_ms.max(LEAST_TURN_MS)).count();
            let is_open = lane != Lane::Archive || now_ms >= self.archive_opens_ms();
            is_open && own().count() < lane.places() + late.min(lane.spare_places())
        };
        let ready = open.iter().enumerate().filter(|(_, job)| job.is_ready(now_ms) && has_room(job.lane()));
        let due_ms = |job: &Job| job.request.made_ms + GIVING_WAY * job.charge_ms;
        let last_turns = |job: &Job| job.tenant.takers().map(|taker| self.turns.get(&(taker, job.lane())));
        ready.min_by_key(|(_, job)| (last_turns(job), due_ms(job))).map(|(index, _)| index)
    }

    /// Notes that a job begins, and returns how many began before it.
    pub(crate) fn take_turn(&mut self, job: &Job) -> u64 {
        self.turns.extend(job.tenant.takers().map(|taker| ((taker, job.lane()), self.begun)));
        self.begun += 1;
        self.begun - 1
    }
}
