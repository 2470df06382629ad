//! Jobs: their admission, their versions and their outcomes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::review::{Reviewers, Templates};
use crate::sums::{Step, SumsLine, Tested};
use crate::version::Versions;
use crate::{
    Abort, Accounts, Approval, Class, JobId, JobRequest, Lane, Milestone, Moment, Opening, PartitionId, Position,
    Rejection, Signed, Version,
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

/// How long a home has to post what it opens, however near the job's deadline is.
const OPENING_MS: u64 = 3_600_000;

/// How long a job is held before the log refuses it.
const LONGEST_HOLD_MS: u64 = 30 * 86_400_000;

/// What a job is held for. Enough approvals end either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Hold {
    /// Its cells must gain enough new trips to pass the sums test.
    NewTrips,
    /// Member groups must sign for it.
    Review,
}

/// How far an open job has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// It may not run yet.
    Held(Hold),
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
            Self::Held(_) | Self::Waiting => None,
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
    /// How many of its first rounds the home may [open](Opening).
    pub openings: u32,
    /// When the log will refuse it. The clock runs while it is held, and afresh once it begins, so a queue costs it nothing.
    pub deadline_ms: Option<u64>,
    /// Set if this is the sums test of a held job: the version since which that one's cells must have gained.
    pub tests_gain_since: Option<Position>,
    /// The member groups that have signed for this very job.
    pub(crate) approvals: BTreeSet<PublicKey>,
    pub(crate) tested: Option<Tested>,
    pub(crate) asked_ms: u64,
    /// Why it must stop, once the log has any round that is being opened. It then only waits for [`crate::Entry::Abort`].
    pub(crate) aborted: Option<Abort>,
    pub(crate) charge_ms: u64,
}

impl Job {
    /// Where it queues.
    pub fn lane(&self) -> Lane {
        Lane::of(self.request.weight)
    }

    /// Whether somebody may know more of its answer than the log does.
    pub fn is_being_opened(&self) -> bool {
        self.openings as usize > self.milestones.len()
    }

    /// Why nobody works on it any more, if that is so.
    fn stopped(&self) -> Option<Abort> {
        self.aborted.filter(|_| !self.is_being_opened())
    }

    /// Why the log should refuse it now, if it should.
    fn abort(&self, now: Moment) -> Option<Abort> {
        let late = if let Stage::Held(_) = self.stage { Abort::Unapproved } else { Abort::Overdue };
        self.stopped().or(self.deadline_ms.filter(|&deadline| now.time_ms >= deadline).map(|_| late))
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
    versions: Versions,
    templates: Templates,
    sums: SumsLine,
    accounts: Accounts,
}

/// What admission needs to know of the rest of the state.
#[derive(Clone, Copy)]
pub(crate) struct Present {
    /// The version that would be made now.
    pub version: Version,
    /// The last that was made, unless some of its trips are gone.
    pub last_version: Option<Version>,
    pub partitions: usize,
    pub gap: usize,
    pub time_ms: u64,
}

impl Jobs {
    /// The jobs that have no outcome yet, oldest first.
    pub fn open(&self) -> &[Job] {
        &self.open
    }

    /// Those that are running, and any sums test, each with its version and its home.
    pub fn under_way(&self) -> impl Iterator<Item = (&Job, Version, PartitionId)> {
        self.open.iter().chain(self.sums.test()).filter(|job| job.stopped().is_none()).filter_map(|job| {
            match job.stage {
                Stage::Running { version, home } => Some((job, version, home)),
                Stage::Held(_) | Stage::Waiting | Stage::Queued(_) => None,
            }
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
        self.versions.get(position)
    }

    /// The last version made.
    pub fn last_version(&self) -> Option<Version> {
        self.versions.last()
    }

    /// How many distinct drivers have contributed since the last version, counted only up to the charter's gap.
    pub fn contributors(&self) -> usize {
        self.versions.contributors()
    }

    /// What a job is held for, unless it only waits for the result of its first sums test.
    pub fn hold(&self, job: &Job) -> Option<Hold> {
        let is_first_test = self.sums.is_testing(&job.id) && job.tested.is_some_and(|tested| tested.failures == 0);
        if let (Stage::Held(hold), false) = (job.stage, is_first_test) { Some(hold) } else { None }
    }

    /// Those of some member groups that have signed for a job, or for its template.
    pub fn approvers(&self, job: &Job, groups: &BTreeSet<PublicKey>) -> Vec<PublicKey> {
        let template = &job.request.declaration.template;
        let approves = |group: &PublicKey| job.approvals.contains(group) || self.templates.approves(group, template);
        groups.iter().copied().filter(approves).collect()
    }

    /// The analysts' budgets.
    pub fn accounts(&self) -> &Accounts {
        &self.accounts
    }

    pub(crate) fn ask(
        &mut self,
        id: JobId,
        request: &Signed<JobRequest>,
        reviewers: &Reviewers,
        present: Present,
    ) -> Result<(), Rejection> {
        let (analyst, request) = (request.signer, &request.statement);
        if self.get(&id).is_some() || self.finished(&id).is_some() {
            return Err(Rejection::Repeated);
        } else if request.made_ms.abs_diff(present.time_ms) > REQUEST_LIFE_MS {
            return Err(Rejection::Expired);
        } else if !borsh::object_length(&request.question).is_ok_and(|length| length <= MAX_QUESTION_BYTES) {
            return Err(Rejection::TooLarge);
        }
        // Counted apart, so that an analyst whose jobs all wait can still ask about rates, or about an earlier version.
        let kind = |request: &JobRequest| (request.version.is_some(), request.declaration.class == Class::Rates);
        let alike = |job: &&Job| job.analyst == analyst && kind(&job.request) == kind(request);
        if self.open.iter().filter(alike).count() >= MAX_OPEN_JOBS_OF_AN_ANALYST {
            return Err(Rejection::TooManyJobs);
        }
        let named = request.version.map(|named| self.version(named).ok_or(Rejection::UnknownVersion(named)));
        let rows = named.transpose()?.unwrap_or(present.version).extent.rows;
        let charge_ms = Accounts::charge_ms(request.weight, rows, present.partitions);
        self.accounts.charge(analyst, charge_ms, present.time_ms)?;
        let hold = if let Class::Sums(_) = request.declaration.class { Hold::NewTrips } else { Hold::Review };
        self.open.push(Job {
            id,
            analyst,
            request: request.clone(),
            asked: present.version.position,
            stage: Stage::Held(hold),
            milestones: Vec::new(),
            openings: 0,
            deadline_ms: Some(present.time_ms + LONGEST_HOLD_MS),
            tests_gain_since: None,
            approvals: BTreeSet::new(),
            tested: None,
            asked_ms: present.time_ms,
            aborted: None,
            charge_ms,
        });
        self.release(self.open.len() - 1, reviewers, present);
        self.admit_waiting(present);
        Ok(())
    }

    /// Takes a member group's signature.
    pub(crate) fn approve(
        &mut self,
        group: PublicKey,
        approval: Approval,
        reviewers: &Reviewers,
        present: Present,
    ) -> Result<(), Rejection> {
        match approval {
            Approval::Template(template) => self.templates.sign(group, template, true)?,
            Approval::Retraction(template) => self.templates.sign(group, template, false)?,
            Approval::Job(id) => {
                self.named(&id)?;
                let held = self.open.iter_mut().find(|job| job.id == id && matches!(job.stage, Stage::Held(_)));
                held.is_some_and(|job| job.approvals.insert(group)).then_some(()).ok_or(Rejection::Repeated)?;
            }
        }
        (0..self.open.len()).for_each(|index| self.release(index, reviewers, present));
        self.admit_waiting(present);
        Ok(())
    }

    /// Ends a job's hold, if it has its approvals or needs none.
    fn release(&mut self, index: usize, reviewers: &Reviewers, present: Present) {
        let job = &self.open[index];
        let is_free = || match job.request.declaration.class {
            Class::Rates => true,
            Class::Sums(_) if present.gap == 0 => true,
            Class::Sums(_) | Class::Review => self.approvers(job, &reviewers.groups).len() >= reviewers.needed,
        };
        if matches!(job.stage, Stage::Held(_)) && job.aborted.is_none() && is_free() {
            match job.request.version.and_then(|named| self.version(named)) {
                Some(named) => self.admit(index, named),
                None => (self.open[index].stage, self.open[index].deadline_ms) = (Stage::Waiting, None),
            }
        }
    }

    /// Reviewers judge a job beside the earlier ones, so later sums must not cancel it. A template is judged beside any.
    fn admit(&mut self, index: usize, version: Version) {
        let job = &mut self.open[index];
        (job.stage, job.deadline_ms) = (Stage::Queued(version), None);
        if !job.approvals.is_empty() {
            self.sums.raise_baseline(version);
        }
    }

    pub(crate) fn note_contributors(&mut self, drivers: &[PublicKey], present: Present) {
        self.versions.note_contributors(drivers, present.gap);
        self.admit_waiting(present);
    }

    /// Makes a version for the waiting jobs, if one may be made.
    fn admit_waiting(&mut self, present: Present) {
        for index in 0..self.open.len() {
            let job = &self.open[index];
            if job.stage == Stage::Waiting && job.aborted.is_none() && self.versions.may_make(present.gap) {
                self.versions.make(present.version);
                self.admit(index, present.version);
            }
        }
        self.fill_places(present);
    }

    /// What the line of sums jobs has to do now.
    pub(crate) fn next_step(&self, present: Present) -> Option<Step> {
        self.sums.next_step(&self.open, &self.versions, present)
    }

    pub(crate) fn take_step(&mut self, step: Step, present: Present) {
        self.sums.end_test();
        self.versions.forget_provisional();
        self.admit_waiting(present);
        match step {
            Step::Test(index, version, baseline) => {
                if self.versions.get(version.position).is_none() {
                    self.versions.make_provisional(version);
                }
                self.sums.begin_test(&mut self.open[index], version, baseline, present);
            }
            Step::Review(index) => {
                self.sums.leave(&self.open[index], &self.open, present.time_ms);
                self.open[index].stage = Stage::Held(Hold::Review);
            }
            Step::Abandon => {}
        }
    }

    /// Whether a name is that of the running sums test.
    pub(crate) fn is_test(&self, id: &JobId) -> bool {
        self.sums.test().is_some_and(|test| test.id == *id)
    }

    /// Takes the running test's result, and returns the job that it was for, if that is still held.
    pub(crate) fn conclude_test(&mut self, has_passed: bool, present: Present) -> Option<JobId> {
        let (subject, version) = (self.sums.subject(&self.open), self.sums.end_test()?);
        match subject {
            Some(index) if has_passed => {
                self.versions.confirm_provisional();
                self.sums.pass(&self.open[index], version, present.time_ms);
                self.admit(index, version);
            }
            Some(index) => self.open[index].tested.iter_mut().for_each(Tested::fail),
            None => {}
        }
        self.versions.forget_provisional();
        self.admit_waiting(present);
        subject.map(|index| self.open[index].id)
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
        match self.sums.test().filter(|test| test.id == *id).map_or_else(|| self.named(id), Ok)? {
            job @ Job { stage: Stage::Running { version, home }, .. } if job.stopped().is_none() => {
                Ok((version.position, *home))
            }
            _ => Err(Rejection::NotRunning),
        }
    }

    /// Lets a running job's home open a round.
    pub(crate) fn begin_opening(&mut self, opening: Opening, now: Moment) -> Result<(), Rejection> {
        let job = self.open.iter_mut().find(|job| job.id == opening.job).ok_or(Rejection::NotRunning)?;
        if opening.round < job.openings {
            return Err(Rejection::Repeated);
        } else if job.aborted.is_some() {
            return Err(Rejection::NotRunning);
        }
        job.openings = opening.round.saturating_add(1);
        job.deadline_ms = job.deadline_ms.max(Some(now.time_ms + OPENING_MS));
        Ok(())
    }

    /// Waits for no round of the jobs whose versions may hold batches that are lost, since none could be summed again.
    pub(crate) fn forgo_openings(&mut self, first_lost: Position) {
        let needs_lost = |job: &&mut Job| job.stage.version().is_some_and(|version| version.position >= first_lost);
        self.open.iter_mut().filter(needs_lost).for_each(|job| job.openings = 0);
    }

    /// All that an open job has opened so far, as the log has it.
    pub(crate) fn opened(&self, id: &JobId) -> Vec<u8> {
        self.get(id).and_then(|job| job.milestones.last()).map(|progress| progress.to_vec()).unwrap_or_default()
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

    /// Checks that `analyst` may cancel a job, and gives back its charge if no work has been done for it. Returns its version.
    pub(crate) fn withdraw(&mut self, id: &JobId, analyst: PublicKey) -> Result<Option<Position>, Rejection> {
        let job = Some(self.named(id)?).filter(|job| job.analyst == analyst).ok_or(Rejection::NotTheAnalyst)?;
        let version = job.stage.version().map(|version| version.position);
        if !matches!(job.stage, Stage::Running { .. }) && job.tested.is_none() {
            self.accounts.refund(analyst, job.charge_ms);
        }
        Ok(version)
    }

    /// Stops the open jobs for which there is a reason to.
    pub(crate) fn stop(&mut self, why: impl Fn(&Job) -> Option<Abort>) {
        self.open.iter_mut().chain(self.sums.test_mut()).for_each(|job| job.aborted = job.aborted.or_else(|| why(job)));
    }

    /// Checks that a job is to be refused, and treats it as if it were cancelled. Returns its version, and the reason.
    pub(crate) fn abort(&mut self, id: &JobId, now: Moment) -> Result<(Option<Position>, Abort), Rejection> {
        let job = self.named(id)?;
        let why = job.abort(now).ok_or(Rejection::NotDue)?;
        Ok((self.withdraw(id, job.analyst)?, why))
    }

    /// Closes a job, and gives its place to the next.
    pub(crate) fn finish(&mut self, id: JobId, record: u64, now: Moment, present: Present) {
        if let Some(job) = self.open.iter().position(|job| job.id == id).map(|index| self.open.remove(index)) {
            if job.stage == Stage::Held(Hold::NewTrips) {
                self.sums.leave(&job, &self.open, now.time_ms);
            }
            let version = job.stage.version().map(|version| version.position);
            self.finished.push_back(Finished { id, version, record, made_ms: job.request.made_ms });
        }
        while self.finished.len() > RECENT_JOBS && self.finished[0].made_ms + REQUEST_LIFE_MS < now.time_ms {
            self.finished.pop_front();
        }
        self.fill_places(present);
    }
}
