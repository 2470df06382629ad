//! Jobs: their admission, their versions and their outcomes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::{
    Abort, Accounts, Extent, JobId, JobRequest, Lane, Milestone, Moment, PartitionId, Position, Rejection, Signed,
};

/// How far a request's time may be from the log's. A job is remembered for as long, and so cannot be replayed.
const REQUEST_LIFE_MS: u64 = 3_600_000;

/// Finished jobs that are remembered however old they are. Earlier ones are only in the public history.
const RECENT_JOBS: usize = 256;

const MAX_OPEN_JOBS_OF_AN_ANALYST: usize = 256;
const MAX_QUESTION_BYTES: usize = 16 << 10;
/// Of one job's milestones together. A job that opens more on its way repeats those rounds under a new home.
const MAX_MILESTONE_BYTES: usize = 1 << 20;

/// A job may run for this long, and for twice its charge besides. It is there to free a lane that nothing else would, so it is
/// far beyond what a job needs: a median over 730,000 trips a partition is charged for two minutes.
const LEAST_RUN_MS: u64 = 4 * 3_600_000;

/// A state of the data: exactly the batches whose position is at most this one, less what is [excluded](crate::Exclusions).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    /// The position at which it was made.
    pub position: Position,
    /// Its size, over all partitions.
    pub extent: Extent,
}

/// How far an open job has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// Too few drivers have contributed since the last version.
    Waiting,
    /// Admitted at this version, but its [`Lane`] is full.
    Queued(Version),
    /// Being worked on.
    Running {
        /// What it runs on.
        version: Version,
        /// Whose committee adds up the partitions' sums, and posts the outcome.
        home: PartitionId,
    },
}

impl Stage {
    /// The job's version, once it is admitted.
    pub fn version(self) -> Option<Version> {
        match self {
            Self::Waiting => None,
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
    /// How far it has come.
    pub stage: Stage,
    /// The [`Milestone::progress`] after each of its first rounds.
    pub milestones: Vec<Arc<Vec<u8>>>,
    /// When the log will refuse it. The clock starts when it begins to run, so a queue costs it nothing.
    pub deadline_ms: Option<u64>,
    /// Why it can no longer have an outcome. Nobody works on it then, and it only waits for [`crate::Entry::Abort`].
    pub(crate) aborted: Option<Abort>,
    pub(crate) charge_ms: u64,
}

impl Job {
    /// Where it queues.
    pub fn lane(&self) -> Lane {
        Lane::of(self.request.weight)
    }

    /// Why the log should refuse it now, if it should.
    fn abort(&self, now: Moment) -> Option<Abort> {
        self.aborted.or(self.deadline_ms.filter(|&deadline| now.time_ms >= deadline).map(|_| Abort::Overdue))
    }
}

/// A job that has its outcome, or was cancelled or aborted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finished {
    /// Its name.
    pub id: JobId,
    /// The version that it was admitted at, if it was.
    pub version: Option<Position>,
    /// The index of its end in the public history.
    pub record: u64,
    made_ms: u64,
}

/// The open jobs, the recent ones, and the versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Jobs {
    open: Vec<Job>,
    finished: VecDeque<Finished>,
    /// The last of each run of versions that have the same batches, by the position of the first. So they grow with the data,
    /// and not with the jobs.
    versions: BTreeMap<Position, Version>,
    /// Who has contributed since the last version. It stops growing at the gap.
    contributors: BTreeSet<PublicKey>,
    accounts: Accounts,
}

/// What admission needs to know of the rest of the state.
#[derive(Clone, Copy)]
pub(crate) struct Present {
    /// The version that would be made now.
    pub version: Version,
    pub partitions: usize,
    pub gap: usize,
    pub time_ms: u64,
}

impl Jobs {
    /// The jobs that have no outcome yet, oldest first.
    pub fn open(&self) -> &[Job] {
        &self.open
    }

    /// Those that are running, each with its version and its home.
    pub fn under_way(&self) -> impl Iterator<Item = (&Job, Version, PartitionId)> {
        self.open.iter().filter(|job| job.aborted.is_none()).filter_map(|job| match job.stage {
            Stage::Running { version, home } => Some((job, version, home)),
            Stage::Waiting | Stage::Queued(_) => None,
        })
    }

    /// The next job that the log should refuse. Those that hold a place in a lane come first.
    pub fn to_abort(&self, now: Moment) -> Option<JobId> {
        let due = self.open.iter().filter(|job| job.abort(now).is_some());
        due.min_by_key(|job| !matches!(job.stage, Stage::Running { .. })).map(|job| job.id)
    }

    /// One open job.
    pub fn get(&self, id: &JobId) -> Option<&Job> {
        self.open.iter().find(|job| job.id == *id)
    }

    /// A job that finished recently.
    pub fn finished(&self, id: &JobId) -> Option<&Finished> {
        self.finished.iter().rev().find(|job| job.id == *id)
    }

    /// The version at a position, if one was made there, or on both sides of it with no batch between.
    pub fn version(&self, position: Position) -> Option<Version> {
        let (_, last) = self.versions.range(..=position).next_back()?;
        (position <= last.position).then_some(Version { position, ..*last })
    }

    /// The last version made.
    pub fn last_version(&self) -> Option<Version> {
        self.versions.values().next_back().copied()
    }

    /// How many distinct drivers have contributed since the last version, counted only up to the charter's gap.
    pub fn contributors(&self) -> usize {
        self.contributors.len()
    }

    /// The analysts' budgets.
    pub fn accounts(&self) -> &Accounts {
        &self.accounts
    }

    pub(crate) fn ask(
        &mut self,
        id: JobId,
        request: &Signed<JobRequest>,
        now: Moment,
        present: Present,
    ) -> Result<(), Rejection> {
        let (analyst, request) = (request.signer, &request.statement);
        if self.get(&id).is_some() || self.finished(&id).is_some() {
            return Err(Rejection::Repeated);
        } else if request.made_ms.abs_diff(now.time_ms) > REQUEST_LIFE_MS {
            return Err(Rejection::Expired);
        } else if !borsh::object_length(&request.question).is_ok_and(|length| length <= MAX_QUESTION_BYTES) {
            return Err(Rejection::TooLarge);
        }
        // Counted apart, so that an analyst whose jobs all wait for drivers can still ask about an earlier version.
        let alike = |job: &&Job| job.analyst == analyst && job.request.version.is_some() == request.version.is_some();
        if self.open.iter().filter(alike).count() >= MAX_OPEN_JOBS_OF_AN_ANALYST {
            return Err(Rejection::TooManyJobs);
        }
        let stage = match request.version {
            Some(named) => Stage::Queued(self.version(named).ok_or(Rejection::UnknownVersion(named))?),
            None => Stage::Waiting,
        };
        let rows = stage.version().unwrap_or(present.version).extent.rows;
        let charge_ms = Accounts::charge_ms(request.weight, rows, present.partitions);
        self.accounts.charge(analyst, charge_ms, now.time_ms)?;
        let (request, asked) = (request.clone(), present.version.position);
        let (milestones, deadline_ms, aborted) = Default::default();
        self.open.push(Job { id, analyst, request, asked, stage, milestones, deadline_ms, aborted, charge_ms });
        self.admit_waiting(present);
        self.fill_places(present);
        Ok(())
    }

    pub(crate) fn note_contributors(&mut self, drivers: &[PublicKey], present: Present) {
        for &driver in drivers {
            if self.contributors.len() < present.gap {
                self.contributors.insert(driver);
            }
        }
        self.admit_waiting(present);
        self.fill_places(present);
    }

    /// Makes a version for the waiting jobs, unless its difference from the last would be the work of a few drivers.
    fn admit_waiting(&mut self, present: Present) {
        if !self.versions.is_empty() && (1..present.gap).contains(&self.contributors.len()) {
            return;
        }
        for index in 0..self.open.len() {
            if self.open[index].stage == Stage::Waiting && self.open[index].aborted.is_none() {
                self.open[index].stage = Stage::Queued(present.version);
                let alike = self.versions.last_key_value().filter(|(_, last)| last.extent == present.version.extent);
                self.versions.insert(alike.map_or(present.version.position, |(&first, _)| first), present.version);
                self.contributors.clear();
            }
        }
    }

    /// Begins queued jobs while their lanes have room. Partitions take turns to be home.
    fn fill_places(&mut self, present: Present) {
        while let Some((index, turn)) = self.accounts.next_turn(&self.open) {
            let (job, home) = (&mut self.open[index], PartitionId((turn % present.partitions as u64) as u32));
            job.stage = Stage::Running { version: job.stage.version().expect("a queued job is admitted"), home };
            job.deadline_ms = Some(present.time_ms.saturating_add(LEAST_RUN_MS + 2 * job.charge_ms));
        }
    }

    /// A job that an entry speaks of.
    fn named(&self, id: &JobId) -> Result<&Job, Rejection> {
        self.get(id).ok_or_else(|| self.finished(id).map_or(Rejection::NotRunning, |_| Rejection::Repeated))
    }

    /// The version and the home of a running job.
    pub(crate) fn running(&self, id: &JobId) -> Result<(Position, PartitionId), Rejection> {
        match self.named(id)? {
            Job { stage: Stage::Running { version, home }, aborted: None, .. } => Ok((version.position, *home)),
            _ => Err(Rejection::NotRunning),
        }
    }

    /// Takes a running job's next milestone.
    pub(crate) fn reach(&mut self, milestone: &Milestone) -> Result<(), Rejection> {
        let job = self.open.iter_mut().find(|job| job.id == milestone.job).ok_or(Rejection::NotRunning)?;
        let bytes = job.milestones.iter().map(|progress| progress.len()).sum::<usize>() + milestone.progress.len();
        if (milestone.round as usize) < job.milestones.len() {
            return Err(Rejection::Repeated);
        } else if milestone.round as usize > job.milestones.len() {
            return Err(Rejection::Premature);
        } else if bytes > MAX_MILESTONE_BYTES {
            return Err(Rejection::TooLarge);
        }
        job.milestones.push(Arc::new(milestone.progress.clone()));
        Ok(())
    }

    /// Checks that `analyst` may cancel a job, and gives back its charge if it has not begun. Returns its version.
    pub(crate) fn withdraw(&mut self, id: &JobId, analyst: PublicKey) -> Result<Option<Position>, Rejection> {
        let job = Some(self.named(id)?).filter(|job| job.analyst == analyst).ok_or(Rejection::NotTheAnalyst)?;
        let version = job.stage.version().map(|version| version.position);
        if !matches!(job.stage, Stage::Running { .. }) {
            self.accounts.refund(analyst, job.charge_ms);
        }
        Ok(version)
    }

    /// Stops the open jobs for which there is a reason to.
    pub(crate) fn stop(&mut self, why: impl Fn(&Job) -> Option<Abort>) {
        self.open.iter_mut().for_each(|job| job.aborted = job.aborted.or_else(|| why(job)));
    }

    /// Checks that a job is to be refused, and treats it as if it were cancelled. Returns its version, and the reason.
    pub(crate) fn abort(&mut self, id: &JobId, now: Moment) -> Result<(Option<Position>, Abort), Rejection> {
        let job = self.named(id)?;
        let why = job.abort(now).ok_or(Rejection::NotDue)?;
        Ok((self.withdraw(id, job.analyst)?, why))
    }

    /// Closes a job, and gives its place to the next.
    pub(crate) fn finish(&mut self, id: JobId, record: u64, now: Moment, present: Present) {
        for job in self.open.extract_if(.., |job| job.id == id) {
            let version = job.stage.version().map(|version| version.position);
            self.finished.push_back(Finished { id, version, record, made_ms: job.request.made_ms });
        }
        while self.finished.len() > RECENT_JOBS && self.finished[0].made_ms + REQUEST_LIFE_MS < now.time_ms {
            self.finished.pop_front();
        }
        self.fill_places(present);
    }
}
