//! What members ask each other on the way to an [`Amendment`].

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_ledger::{Amendment, History, PartitionId, Ranges};

/// Asks which records of a history a member lacks. It names none until it has long looked for them.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Gaps(pub History);

/// Asks a member that has such gaps for the stand-ins that it can make, from its book or its store. It gives as many as fit a reply.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StandIns {
    /// The partition.
    pub partition: PartitionId,
    /// The batches' numbers.
    pub batches: Ranges,
}

/// Asks a fellow member to work an amendment out for itself, and to sign it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Amend(pub Amendment);
