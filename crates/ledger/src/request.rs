//! What is signed about a job: by its analyst, and then by its home.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::Question;
use ledgerline_sharing::Digest;

use crate::{Declaration, Network, PartitionId, Position, Signed, Statement};

/// What an analyst signs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JobRequest {
    /// In the analyst's own words. Each member plans it for itself.
    pub question: Question,
    /// An earlier job's version, or `None` for all that has been acknowledged.
    pub version: Option<Position>,
    /// When it was made, in Unix time.
    pub made_ms: u64,
    /// A position that the log had reached by then. It shows that the request is new, where a wrong clock has spoilt the dates.
    pub seen: Position,
    /// Tells apart requests that are otherwise equal.
    pub nonce: u64,
    /// What it costs for each row, in products. The log cannot plan a question, so it queues and charges the job by this,
    /// and the home refuses a job that is heavier.
    pub weight: u32,
    /// Its class. The log holds the job by this, and the home refuses it if it is not its plan's.
    pub declaration: Declaration,
    /// Whether it may go on without batches that the member groups have given up as lost.
    pub without_lost: bool,
}

impl Statement for JobRequest {
    const DOMAIN: &'static str = "job request";
}

/// Names a job. Its analyst knows it before the log does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct JobId(pub Digest);

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Signed<JobRequest> {
    /// The name of the job that this asks for.
    pub fn id(&self, network: &Network) -> JobId {
        JobId(Digest::of("job", &(self.signer, self.statement.digest(network))))
    }
}

/// A home's notice that it is about to open what a round publishes. No honest member opens anything before the log has it,
/// and the job then cannot end until the log has what was opened. So nobody sees a result, and then keeps it from the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    /// The job.
    pub job: JobId,
    /// The round, from 0.
    pub round: u32,
}

impl Statement for Opening {
    const DOMAIN: &'static str = "opening of a round";
    const IS_OF_AN_ERA: bool = true;
    const IS_OF_RULES: bool = true;
}

/// All that a job has opened so far, which is part of its answer. In the log, it outlives the home that opened it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Milestone {
    /// The job.
    pub job: JobId,
    /// The round that led to it, from 0.
    pub round: u32,
    /// The engine's progress, encoded.
    pub progress: Vec<u8>,
}

impl Statement for Milestone {
    const DOMAIN: &'static str = "milestone";
    const IS_OF_AN_ERA: bool = true;
    const IS_OF_RULES: bool = true;
}

/// An analyst's word that it no longer wants one of its jobs. A group that signed for a standing study may give it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cancellation(pub JobId);

impl Statement for Cancellation {
    const DOMAIN: &'static str = "cancellation";
}

/// A member's word that it takes no more part in a running job. Once t+1 of a committee have said so, too few are left to go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inability {
    /// The job, or its sums test.
    pub job: JobId,
    /// On whose committee the member sits.
    pub partition: PartitionId,
    /// Which of its committees that is.
    pub tenure: u64,
    /// Why.
    pub hindrance: Hindrance,
}

impl Statement for Inability {
    const DOMAIN: &'static str = "inability";
    const IS_OF_AN_ERA: bool = true;
    const IS_OF_RULES: bool = true;
}

/// Why a member cannot do a job. It only helps the analyst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Hindrance {
    #[error("it takes more memory than they have; ask for less")]
    Memory,
    #[error("its messages are longer than their links carry; ask for less")]
    Messages,
    #[error("it made them fail, which is a bug")]
    Bug,
    #[error("it would read over 1.5 million archived rows of one partition; bound saved_at, or take a sample")]
    Archive,
    #[error("some of its archived trips cannot be read just now; `ledgerline status` says how the archive stands")]
    Unreadable,
}

/// The reasons that members have given for one job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hindrances(u8);

impl Hindrances {
    /// These, and another.
    pub fn with(self, hindrance: Hindrance) -> Self {
        Self(self.0 | 1 << hindrance as u8)
    }

    pub(crate) fn differ(self) -> bool {
        self.0.count_ones() > 1
    }
}

impl std::fmt::Display for Hindrances {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        use Hindrance::*;
        let given = [Memory, Messages, Bug, Archive, Unreadable].into_iter().filter(|&it| self.with(it) == *self);
        f.write_str(&Vec::from_iter(given.map(|it| it.to_string())).join(". Or "))
    }
}

/// Why the log itself refuses a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Abort {
    #[error("it ran past its deadline")]
    Overdue,
    #[error("no member group vouches for its analyst any more")]
    Revoked,
    #[error("its version holds trips that their driver has since withdrawn, and that are erased; ask about a new one")]
    Erased,
    #[error("its version holds trips that have since been lost; ask about a new one, with --without-lost")]
    Lost,
    #[error("some trips have been lost; pass --without-lost for an answer that leaves them out, and says so")]
    Incomplete,
    #[error("it was held for a month, and too few member groups approved it")]
    Unapproved,
    #[error("it waited for a month, and too few drivers contributed for a new version to be made")]
    NoNewTrips,
    #[error("too many members of a committee have given it up: {0}")]
    GivenUp(Hindrance),
    #[error("every copy of the record of its end has been lost; ask again")]
    RecordLost,
    #[error("too many members of a committee have given it up. Their reasons differ, and at least one is true: {0}")]
    GivenUpForSeveral(Hindrances),
    #[error(
        "a decree has dropped blocks in which it may have been answered, and an approval holds only once; ask again"
    )]
    MayHaveRun,
    #[error("it is a standing study, and has had its last run")]
    LastRun,
    #[error(
        "another revision or study was approved first, and has taken its turn, its sample or its periods; ask again"
    )]
    Overtaken,
}

/// What became of a job.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// The outputs that its plan publishes, encoded.
    Published(Vec<u8>),
    /// Why there are none, for the analyst to read.
    Refused(String),
}

/// What a home committee signs. t+1 signatures are enough, since one of them is honest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    /// The job.
    pub job: JobId,
    /// The version that it ran on.
    pub version: Position,
    /// What came out.
    pub answer: Answer,
}

impl Statement for Outcome {
    const DOMAIN: &'static str = "outcome";
    const IS_OF_AN_ERA: bool = true;
    const IS_OF_RULES: bool = true;
}
