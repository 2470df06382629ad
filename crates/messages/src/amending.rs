//! What members ask each other on the way to an [`Amendment`].

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_ledger::{Amendment, History, PartitionId, Ranges};
use ledgerline_sharing::Digest;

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

/// Asks any node what is left of its copy of a finished volume. Only one that has had all of it answers.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Glean(pub u64);

/// The answer to [`Glean`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Remains {
    /// Every record's leaf. They are checked against the volume's root, and each record against its own.
    pub leaves: Vec<Digest>,
    /// The records that are absent or damaged there.
    pub gaps: Ranges,
}

/// Asks a fellow member to work an amendment out for itself, and to sign it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Amend(pub Amendment);
