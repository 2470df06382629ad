//! The parts of the log that grow without bound, and that only some nodes keep.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use crate::{
    Abort, Accumulator, Accusation, Approval, Batch, JobId, JobRequest, Outcome, PartitionId, Position, Ranges,
    Resharing, Rules, Seats, Signed,
};

/// Names a list of [`Record`]s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum History {
    /// One of the [volumes](crate::Volumes) of questions, answers and verdicts.
    Public(u64),
    /// A partition's batches, each at the index that is its number. Its committees keep it, and every node its latest part.
    Partition(PartitionId),
    /// The re-sharings of a partition's committee of some tenure. Every node keeps it, until Release.
    Custody(PartitionId, u64),
}

impl History {
    /// The partition whose committees keep it.
    pub fn partition(self) -> Option<PartitionId> {
        match self {
            Self::Public(_) => None,
            Self::Partition(id) | Self::Custody(id, _) => Some(id),
        }
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Public(volume) => write!(f, "public-{volume}"),
            Self::Partition(id) => write!(f, "partition-{id}"),
            Self::Custody(id, tenure) => write!(f, "partition-{id}-tenure-{tenure}"),
        }
    }
}

/// What is remembered of an entry that counted. A job that ends early, or that an upgrade starts again, leaves its last
/// [milestone](crate::Milestone), as `opened`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Event {
    Saved { batch: Batch, signers: Seats },
    Reshared { resharing: Resharing, signers: Seats, taken: Ranges },
    Asked(Signed<JobRequest>),
    Answered(Outcome),
    Named(Accusation),
    Cancelled { job: JobId, version: Option<Position>, opened: Vec<u8> },
    Aborted { job: JobId, version: Option<Position>, why: Abort, opened: Vec<u8> },
    Approved(Signed<Approval>),
    Upgraded { rules: Rules, opened: Vec<(JobId, Vec<u8>)> },
}

/// An event, and when it happened.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// Its entry's position.
    pub position: Position,
    /// Its block's time.
    pub time_ms: u64,
    /// What happened.
    pub event: Event,
}

impl Record {
    /// Its leaf in its history's Merkle forest.
    pub fn leaf(&self) -> Digest {
        Digest::of("record", self)
    }
}

/// A record, and where it belongs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filed {
    /// In which history.
    pub history: History,
    /// How many records come before it there.
    pub index: u64,
    /// The record.
    pub record: Record,
}

/// A record with the proof that a history holds it. For a batch, this is its uploads' receipt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proved {
    /// The record.
    pub record: Record,
    /// From [`crate::Tree::path`].
    pub path: Vec<Digest>,
}

impl Proved {
    /// Whether the record is number `index` of that history.
    pub fn holds(&self, history: &Accumulator, index: u64) -> bool {
        history.contains(index, self.record.leaf(), &self.path)
    }

    /// The record, if it is.
    pub fn verify(self, history: &Accumulator, index: u64) -> Option<Record> {
        self.holds(history, index).then_some(self.record)
    }
}
