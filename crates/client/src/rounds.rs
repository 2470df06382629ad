//! What the members of a job's home tell each other and the partitions, between rounds.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::Signature;
use ledgerline_ledger::{Attested, JobId, Statement};

/// All that a job has opened so far.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Milestone {
    /// The job.
    pub job: JobId,
    /// The engine's progress, encoded.
    pub progress: Vec<u8>,
}

impl Statement for Milestone {
    const DOMAIN: &'static str = "milestone";
}

/// A home member's signature on the milestone or the outcome that a round led to. Its hearers work that out themselves.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The job.
    pub job: JobId,
    /// The round, from 0.
    pub round: u32,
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
    /// What the round follows, signed by t+1 of the home, unless it is the first.
    pub after: Option<Attested<Milestone>>,
    /// Too few members hold the same sums, so they should be made again.
    pub again: bool,
}
