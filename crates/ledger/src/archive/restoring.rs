//! How much of the archive a job may read, and what it is charged for that.
//!
//! The log cannot plan a question, and what a job needs also depends on the boundary and the summary when it runs. So the members of
//! each partition say how many rows they must restore. Once t+1 of one committee have, one of them is honest, and the log *allows* that
//! many in every partition. The job then queues again, in a [lane](crate::Lane::Archive) of its own, until the daily allowance has room.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{JobId, PartitionId, Statement};

const DAY_MS: u64 = 86_400_000;

/// A member's word that a running job needs some of its partition's retired rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    /// The job, or its sums test.
    pub job: JobId,
    /// On whose committee the member sits.
    pub partition: PartitionId,
    /// Which of its committees that is.
    pub tenure: u64,
    /// How many, padding included.
    pub rows: u64,
}

impl Reading {
    /// The most that a question may read in one partition. It is three days of full intake, and under an hour of a committee's links.
    pub const MOST_ROWS: u64 = 1_500_000;
    /// Whether a question reads too much is [judged](crate::Scan) from the log alone. It may really read up to this.
    pub const CEILING: u64 = 2 * Self::MOST_ROWS;
    /// What all jobs together may read of one partition in a day.
    pub const ROWS_A_DAY: u64 = 3_000_000;
    /// About the products that it takes to restore a row and unpack it.
    pub(crate) const WEIGHT: u32 = 1000;
}

impl Statement for Reading {
    const DOMAIN: &'static str = "reading";
    const IS_OF_AN_ERA: bool = true;
    const IS_OF_RULES: bool = true;
}

/// What the state has of one job's reading.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Restoring {
    /// For a partition, a tenure and what each of its seats has asked for beyond the rows that are allowed.
    asked: BTreeMap<PartitionId, (u64, BTreeMap<u8, u64>)>,
    /// The rows of each partition that it is allowed, and has been charged for.
    pub rows: u64,
    /// How many of those the daily allowance has been.
    booked: u64,
}

impl Restoring {
    /// Takes the word of one seat of a committee with up to `t` liars, unless it adds nothing.
    pub fn note(&mut self, word: Reading, seat: usize, t: usize) -> Option<()> {
        let known = self.asked.get(&word.partition).filter(|known| known.0 == word.tenure);
        let mut seats = known.map(|known| known.1.clone()).unwrap_or_default();
        // A seat speaks once for each rise, so no liar fills the log.
        (word.rows > self.rows && seats.insert(seat as u8, word.rows).is_none()).then_some(())?;
        if seats.len() > t {
            self.rows = seats.values().copied().min()?;
        }
        self.asked.insert(word.partition, (word.tenure, seats));
        self.asked.values_mut().for_each(|(_, seats)| seats.retain(|_, rows| *rows > self.rows));
        self.asked.retain(|_, (_, seats)| !seats.is_empty());
        Some(())
    }
}

/// When the network's daily allowance will be whole again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Allowance(u64);

impl Allowance {
    /// When it next has room for the largest job. Smaller ones wait for that too, or they could keep it waiting for ever.
    pub fn opens_ms(self) -> u64 {
        self.0.saturating_sub(DAY_MS - Reading::MOST_ROWS * DAY_MS / Reading::ROWS_A_DAY)
    }

    /// Takes out what a running job is allowed, and has not taken yet.
    pub fn book(&mut self, job: &mut Restoring, now_ms: u64) {
        let rows = job.rows - std::mem::replace(&mut job.booked, job.rows);
        if rows > 0 {
            self.0 = self.0.max(now_ms) + rows * DAY_MS / Reading::ROWS_A_DAY;
        }
    }
}
