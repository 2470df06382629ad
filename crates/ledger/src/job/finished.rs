//! What the state remembers of jobs that are over, so that no request counts twice.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::room::Tenant;
use crate::{JobId, JobRequest, Position};

/// How far a request's time may be from the log's. A job is remembered for as long, and so cannot be replayed.
pub(super) const REQUEST_LIFE_MS: u64 = 3_600_000;

/// A job that has its outcome, or was cancelled or aborted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finished {
    /// Its name.
    pub id: JobId,
    /// The version that it was admitted at, if it was.
    pub version: Option<Position>,
    /// That version's [`crate::Version::since`].
    pub since: Option<Position>,
    /// The index of its request in the public history.
    pub request_record: u64,
    /// That of its end.
    pub record: u64,
    pub(super) made_ms: u64,
    pub(super) seen: Position,
    pub(super) tenant: Tenant,
}

impl Finished {
    /// Who asked.
    pub fn analyst(&self) -> PublicKey {
        self.tenant.analyst
    }

    /// Whether its request could still be taken for a new one, at some date.
    pub(super) fn is_live(&self, unix_ms: u64) -> bool {
        self.made_ms + REQUEST_LIFE_MS >= unix_ms
    }
}

/// The latest date and position of any of one analyst's requests that the state has let go of.
///
/// None of those may count again when the council's clocks are put back. The date alone would then shut out new ones too, and the
/// position alone would let its hasty jobs overtake a slow request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Forgotten {
    made_ms: u64,
    seen: Position,
}

impl Forgotten {
    pub(super) fn add(&mut self, job: &Finished) {
        *self = Self { made_ms: self.made_ms.max(job.made_ms), seen: self.seen.max(job.seen) };
    }

    pub(super) fn may_have(&self, request: &JobRequest) -> bool {
        request.made_ms <= self.made_ms && request.seen <= self.seen
    }
}
