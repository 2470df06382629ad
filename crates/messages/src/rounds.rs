//! What the members of a job's home tell each other and the partitions between rounds, and tell its analyst.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::Signature;
use ledgerline_ledger::{Attested, JobId, Milestone, PartitionId};

/// A home member's signature on a round's opening, or on the milestone or the outcome that it led to. Its hearers work that out themselves.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The job.
    pub job: JobId,
    /// The round, from 0.
    pub round: u32,
    /// Whether it is on what the round led to.
    pub is_result: bool,
    /// The signature.
    pub signature: Signature,
    /// Whether the sender wants the hearer's in return.
    pub asking: bool,
}

/// Asks a partition for its sums in one round.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// The job.
    pub job: JobId,
    /// The round, from 0.
    pub round: u32,
    /// What it follows, signed by t+1 of the home, unless it is the first or the log has that.
    pub after: Option<Attested<Milestone>>,
    /// Too few members hold the same sums, so they should be made again.
    pub again: bool,
}

/// A member of a partition has its total of one round.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Ready {
    /// The job.
    pub job: JobId,
    /// The sender's partition.
    pub partition: PartitionId,
    /// The round, from 0.
    pub round: u32,
}

/// Asks a member of a job's home how far it has come. The member answers after [`Watch::WAIT`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Watch(pub JobId);

impl Watch {
    /// Often enough for a progress bar.
    pub const WAIT: Duration = Duration::from_millis(500);
}

/// What a member knows of a job.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct News {
    /// How much of it is done, judging by this member's own partition.
    pub thousandths: u16,
}
