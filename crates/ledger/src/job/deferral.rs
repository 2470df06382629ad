//! Jobs that wait for a rescue do so in the queue, and leave their places to those that a summary can answer meanwhile.
//!
//! The log cannot plan a question, so the members who lack its batches say which jobs those are.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Job, JobId, Jobs, LEAST_RUN_MS, Stage};
use crate::present::Present;
use crate::sums::Testing;
use crate::{Lane, Partition, PartitionId, Rejection, Seats, Statement};

/// A member's word that a running job needs old batches which its committee has yet to be given. It takes t+1 to defer the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deferral {
    /// The job, or its sums test.
    pub job: JobId,
    /// On whose committee the member sits.
    pub partition: PartitionId,
    /// Which of its committees that is.
    pub tenure: u64,
    /// The oldest batch that the job reads there.
    pub first: u64,
}

impl Statement for Deferral {
    const DOMAIN: &'static str = "deferral";
    const IS_OF_AN_ERA: bool = true;
    const IS_OF_RULES: bool = true;
}

/// What one committee's members have said of one job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Awaited {
    tenure: u64,
    /// The oldest that any has named. By the newest, a liar could have the job begin in vain whenever a batch arrives.
    first: u64,
    seats: Seats,
    defers: bool,
}

/// What the state has of one job's deferrals.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Awaiting {
    partitions: BTreeMap<PartitionId, Awaited>,
    /// When it was first deferred. Each new committee of a partition that cannot be rescued defers it afresh.
    since_ms: Option<u64>,
}

impl Partition {
    /// Whether a committee sits, and has yet to be given some batch from `first` on.
    fn awaits(&self, tenure: u64, first: u64) -> bool {
        self.tenure == tenure && self.unshared().as_slice().last().is_some_and(|last| last.end > first)
    }
}

impl Job {
    /// Whether it is back in the queue until some partition has been rescued.
    pub fn is_deferred(&self) -> bool {
        self.awaiting.partitions.values().any(|it| it.defers)
    }

    /// Whether it has been deferred for as long as it could have run. No erasure waits for it then, since the rescue may never end.
    pub(crate) fn is_long_deferred(&self, now_ms: u64) -> bool {
        self.is_deferred() && self.awaiting.since_ms.is_some_and(|since_ms| now_ms >= since_ms + LEAST_RUN_MS)
    }

    /// A round that liars may have seen must reach the log first. And one that reads the archive keeps no other from a place.
    pub fn may_be_deferred(&self) -> bool {
        !self.is_being_opened() && self.lane() != Lane::Archive
    }
}

impl Jobs {
    /// Checks the word of the member in some seat, and returns the index of the job that it is about.
    pub(crate) fn check_deferral(
        &self,
        word: Deferral,
        partition: &Partition,
        seat: usize,
    ) -> Result<usize, Rejection> {
        self.running(&word.job)?;
        let subject = self.tested_by(&word.job).unwrap_or(word.job);
        let index = self.open.iter().position(|job| job.id == subject).ok_or(Rejection::NotRunning)?;
        if !partition.awaits(word.tenure, word.first) {
            Err(Rejection::Outdated)
        } else if !self.open[index].may_be_deferred() {
            Err(Rejection::NotDue)
        } else if self.open[index].awaiting.partitions.get(&word.partition).is_some_and(|it| it.seats.contains(seat)) {
            Err(Rejection::Repeated)
        } else {
            Ok(index)
        }
    }

    /// Takes that word. Like any in the queue, a deferred job has no deadline.
    pub(crate) fn defer(&mut self, index: usize, word: Deferral, (seat, t): (usize, usize), present: Present) {
        let (job, Deferral { partition, tenure, first, .. }) = (&mut self.open[index], word);
        let (first, seats) = job
            .awaiting
            .partitions
            .get(&partition)
            .map_or((first, Seats::default()), |it| (first.min(it.first), it.seats));
        let defers = seats.count() == t;
        job.awaiting.partitions.insert(partition, Awaited { tenure, first, seats: seats.with(seat), defers });
        if !defers {
            return;
        }
        job.stage = Stage::Queued(job.stage.version().expect("a running job is admitted"));
        job.deadline_ms = None;
        job.awaiting.since_ms.get_or_insert(present.time_ms);
        job.unable.clear();
        if job.testing == Testing::Begun {
            job.testing = Testing::Due;
            self.sums.end(&job.id);
        }
        self.fill_places(present);
    }

    /// Whether any job awaits what has come, or a committee that sits no more.
    pub(crate) fn has_stale_deferrals<'a>(&self, partition: impl Fn(PartitionId) -> &'a Partition) -> bool {
        self.open
            .iter()
            .flat_map(|job| &job.awaiting.partitions)
            .any(|(&id, it)| !partition(id).awaits(it.tenure, it.first))
    }

    /// Forgets those, and begins the jobs that can go on.
    pub(crate) fn resume<'a>(&mut self, partition: impl Fn(PartitionId) -> &'a Partition, present: Present) {
        for job in &mut self.open {
            job.awaiting.partitions.retain(|&id, it| partition(id).awaits(it.tenure, it.first));
        }
        self.fill_places(present);
    }

    pub(crate) fn write_deferrals(&self, writer: &mut impl Write) -> io::Result<()> {
        self.open.iter().try_for_each(|job| crate::sparse::write(&job.awaiting, writer))
    }

    pub(crate) fn read_deferrals(&mut self, reader: &mut impl Read) -> io::Result<()> {
        self.open.iter_mut().try_for_each(|job| crate::sparse::read(reader).map(|it| job.awaiting = it))
    }
}
