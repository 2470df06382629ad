//! One open job: its stage, and its deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::archive::Restoring;
use crate::room::Tenant;
use crate::sums::{LONGEST_TEST_MS, Testing};
use crate::{Abort, Declaration, Extent, JobId, JobRequest, Lane, Moment, PartitionId, Position, Seats, Version};

/// A job may run for this long, and for twice its charge besides. It is there to free a lane that nothing else would, so it is
/// far beyond what a job needs: a median over 730,000 trips a partition is charged for two minutes.
pub(super) const LEAST_RUN_MS: u64 = 4 * 3_600_000;

/// How far an open job has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// Member groups must sign for it.
    Held,
    /// No version may be made for it yet.
    Waiting,
    /// Admitted at this version, but its [`Lane`] is full, it has yet to pass the sums test, or it is postponed or deferred.
    Queued(Version),
    /// Being worked on.
    Running {
        /// What it runs on.
        version: Version,
        /// Whose committee adds up the partitions' sums, and posts the outcome.
        home: PartitionId,
    },
    /// It is a standing study that has been approved. Its [runs](crate::Series) are jobs of their own.
    Standing,
}

impl Stage {
    /// The job's version, once it is admitted.
    pub fn version(self) -> Option<Version> {
        match self {
            Self::Held | Self::Waiting | Self::Standing => None,
            Self::Queued(version) | Self::Running { version, .. } => Some(version),
        }
    }
}

/// A job that has no outcome yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Job {
    /// Its name.
    pub id: JobId,
    /// Who asked.
    pub analyst: PublicKey,
    /// What was asked.
    pub request: JobRequest,
    /// The position of the request.
    pub asked: Position,
    /// Its index in the public history.
    pub request_record: u64,
    /// How far it has come.
    pub stage: Stage,
    /// How many of its rounds have a [`crate::Milestone`].
    pub milestones: u32,
    /// The [`crate::Milestone::progress`] of the last, from which that of the others follows.
    pub progress: Arc<Vec<u8>>,
    /// How many of its first rounds the home may [open](crate::Opening).
    pub openings: u32,
    /// When the log will refuse it. The clock runs until it is admitted, and afresh once it or its test begins, so a queue costs it nothing.
    pub deadline_ms: Option<u64>,
    /// Whether this is only the sums test of another, which is queued.
    pub is_test: bool,
    /// Once it runs, the most that any partition can have had of its version, as the log knew then.
    pub widest: Extent,
    /// The member groups that have signed for it.
    pub(crate) approvals: BTreeSet<PublicKey>,
    pub(crate) testing: Testing,
    /// Why it must stop, once the log has any round that is being opened. It then only waits for [`crate::Entry::Abort`].
    pub(crate) aborted: Option<Abort>,
    /// For a partition, a tenure and those of its committee who have given the job up.
    pub(crate) unable: BTreeMap<PartitionId, (u64, Seats)>,
    /// When it last began to run, or may again if it is postponed.
    pub began_ms: u64,
    pub(crate) charge_ms: u64,
    pub(crate) tenant: Tenant,
    /// Its bytes are in the section of rules 4.
    #[borsh(skip)]
    pub(crate) restoring: Restoring,
    /// And these in that of rules 5.
    #[borsh(skip)]
    pub(crate) awaiting: super::deferral::Awaiting,
}

impl Job {
    /// Where it queues.
    pub fn lane(&self) -> Lane {
        if self.archived_rows() > 0 { Lane::Archive } else { Lane::of(self.request.weight) }
    }

    /// The position with whose cities its reviewers read it. A revision has those of its study.
    pub fn reviewed_at(&self) -> Position {
        self.request.version.filter(|_| self.request.question.revision().is_some()).unwrap_or(self.asked)
    }

    /// Whether it is admitted, and may not begin until it has passed the sums test.
    pub fn awaits_test(&self) -> bool {
        matches!(self.testing, Testing::Due | Testing::Begun)
    }

    /// Those of some member groups that have signed for it.
    pub fn approvers(&self, groups: &BTreeSet<PublicKey>) -> Vec<PublicKey> {
        self.approvals.intersection(groups).copied().collect()
    }

    pub(super) fn is_standard(&self) -> bool {
        self.request.declaration.is_standard()
    }

    /// One that is falsely declared standard has had no review, and so must use nothing up.
    pub(super) fn is_a_study(&self) -> bool {
        !self.is_standard() && self.request.question.is_study()
    }

    pub(super) fn waits(&self) -> bool {
        self.stage == Stage::Waiting && self.aborted.is_none()
    }

    pub(super) fn admit(&mut self, version: Version) {
        (self.stage, self.deadline_ms) = (Stage::Queued(version), None);
        if self.request.declaration == Declaration::Sums && version.since.is_some() {
            self.testing = Testing::Due;
        }
    }

    pub(super) fn begin(&mut self, time_ms: u64) {
        self.began_ms = time_ms;
        self.deadline_ms = Some(time_ms.saturating_add(self.longest_run_ms()));
    }

    /// That of its test, while it waits for one.
    pub(super) fn longest_run_ms(&self) -> u64 {
        if self.testing == Testing::Begun { LONGEST_TEST_MS } else { LEAST_RUN_MS + 2 * self.charge_ms }
    }

    /// Whether somebody may know more of its answer than the log does.
    pub fn is_being_opened(&self) -> bool {
        self.openings > self.milestones
    }

    /// When it may run again, if it has failed while it was being opened.
    pub fn postponed_until_ms(&self) -> Option<u64> {
        (matches!(self.stage, Stage::Queued(_)) && self.is_being_opened()).then_some(self.began_ms)
    }

    /// Whether it waits for nothing but a place.
    pub(crate) fn is_ready(&self, now_ms: u64) -> bool {
        let is_new = matches!(self.stage, Stage::Queued(_)) && self.aborted.is_none() && !self.awaits_test();
        !self.is_deferred() && self.postponed_until_ms().map_or(is_new, |until_ms| now_ms >= until_ms)
    }

    /// Why nobody works on it any more, if that is so.
    pub(crate) fn stopped(&self) -> Option<Abort> {
        self.aborted.filter(|_| !self.is_being_opened())
    }

    /// Why the log should refuse it now, if it should.
    pub(crate) fn abort(&self, now: Moment) -> Option<Abort> {
        let late = match self.stage {
            Stage::Held => Abort::Unapproved,
            Stage::Waiting => Abort::NoNewTrips,
            Stage::Queued(_) | Stage::Running { .. } | Stage::Standing => Abort::Overdue,
        };
        self.stopped()
            .or(self.deadline_ms.filter(|&deadline| now.time_ms >= deadline).map(|_| self.aborted.unwrap_or(late)))
    }
}
