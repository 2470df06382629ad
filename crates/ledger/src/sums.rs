//! When the sums test runs, and for which job. `engine/src/gain.rs` is the test, and `docs/privacy.md` says what it is for.
//!
//! A sums job is admitted at a version in which each of its cells has gained enough since the *baseline*, the version of the
//! last one. An admission uses up those new trips for everybody. So the held jobs stand in a line, analysts by turns, and the
//! trips collect for whichever is first, until it passes or goes to review.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_query::Sums;
use ledgerline_sharing::Digest;

use crate::job::Present;
use crate::version::Versions;
use crate::{Class, Extent, Hold, Job, JobId, PartitionId, Position, Stage, Version};

/// A job goes to review when it has waited so long, with no other taking the new trips.
const PATIENCE_MS: u64 = 60_000;
/// An analyst whose job has kept others waiting in vain goes behind them for so long.
const SETBACK_MS: u64 = 4 * PATIENCE_MS;
/// A test that takes longer sends its job to review, and makes way.
const LONGEST_TEST_MS: u64 = 600_000;
/// How many of the latest sums jobs' versions can be named without review.
const REMEMBERED: usize = 1024;

/// A job's last test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tested {
    extent: Extent,
    began_ms: u64,
    /// Whether it has been heard to fail. One that was abandoned has not.
    has_failed: bool,
    /// How many of the job's tests have.
    pub failures: u32,
}

impl Tested {
    pub fn fail(&mut self) {
        (self.has_failed, self.failures) = (true, self.failures + 1);
    }
}

/// The line's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SumsLine {
    baseline: Version,
    /// When a test last moved the baseline.
    passed_ms: u64,
    /// By version, the cells that passed there, and their baseline.
    passed: BTreeMap<Position, (Digest, Position)>,
    /// When each analyst's last turn ended. The earliest goes first.
    turns: BTreeMap<PublicKey, u64>,
    running: Option<Test>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Test {
    /// The held job.
    subject: JobId,
    /// What the committees run in its place.
    job: Job,
}

/// What the line has to do. An index is among the open jobs.
pub(crate) enum Step {
    /// Test a job on a version, for its gain since another.
    Test(usize, Version, Position),
    /// Leave a job to the reviewers.
    Review(usize),
    /// Stop a test whose result is of no more use.
    Abandon,
}

fn is_in_line(job: &Job) -> bool {
    job.stage == Stage::Held(Hold::NewTrips) && job.aborted.is_none()
}

impl SumsLine {
    /// The test that is running.
    pub fn test(&self) -> Option<&Job> {
        self.running.as_ref().map(|test| &test.job)
    }

    pub fn test_mut(&mut self) -> Option<&mut Job> {
        self.running.as_mut().map(|test| &mut test.job)
    }

    pub fn is_testing(&self, job: &JobId) -> bool {
        self.running.as_ref().is_some_and(|test| test.subject == *job)
    }

    /// Takes note of a version that an approved job may have summed anything of.
    pub fn raise_baseline(&mut self, version: Version) {
        self.baseline = std::cmp::max_by_key(self.baseline, version, |it| it.position);
    }

    /// If a job names the version of an earlier one that had the same cells, that one's baseline. It needs no new trips.
    fn shared_baseline(&self, job: &Job) -> Option<Position> {
        let &(cells, baseline) = self.passed.get(&job.request.version?)?;
        (job.request.declaration.class == Class::Sums(cells)).then_some(baseline)
    }

    /// The job that the running test is for, unless that has left the line, or the test has been overtaken.
    pub fn subject(&self, open: &[Job]) -> Option<usize> {
        let Test { subject, job } = self.running.as_ref().filter(|test| test.job.aborted.is_none())?;
        let baseline = self.shared_baseline(job).unwrap_or(self.baseline.position);
        open.iter().position(|it| it.id == *subject && is_in_line(it) && job.tests_gain_since == Some(baseline))
    }

    pub fn next_step(&self, open: &[Job], versions: &Versions, present: Present) -> Option<Step> {
        if let Some(test) = self.test() {
            let is_overdue = test.deadline_ms.is_some_and(|deadline| present.time_ms >= deadline);
            return self.subject(open).map_or(Some(Step::Abandon), |index| is_overdue.then_some(Step::Review(index)));
        }
        let mut line = Vec::from_iter(open.iter().enumerate().filter(|(_, job)| is_in_line(job)));
        line.sort_by_key(|(_, job)| self.turns.get(&job.analyst));
        let mut is_first = true;
        line.into_iter().find_map(|(index, job)| {
            let named = job.request.version.and_then(|position| versions.get(position));
            match (named, self.shared_baseline(job)) {
                (Some(_), _) if job.tested.is_some_and(|tested| tested.has_failed) => Some(Step::Review(index)),
                (Some(named), Some(baseline)) => Some(Step::Test(index, named, baseline)),
                (Some(named), None) if !self.may_have_gained(named, present.gap) => Some(Step::Review(index)),
                _ if !std::mem::take(&mut is_first) => None,
                (Some(named), None) => Some(Step::Test(index, named, self.baseline.position)),
                (None, _) => self.step_of_first(index, job, versions, present),
            }
        })
    }

    /// The first in line is tested whenever there are new trips, at growing intervals, and once more when its time is up.
    fn step_of_first(&self, index: usize, job: &Job, versions: &Versions, present: Present) -> Option<Step> {
        let since_ms = job.asked_ms.max(self.passed_ms);
        let last_ms = since_ms + PATIENCE_MS;
        let is_due = |version: &Version| {
            job.tested.is_none_or(|Tested { extent, began_ms, has_failed, .. }| {
                let due_ms = last_ms.min(began_ms + began_ms.saturating_sub(since_ms) / 3);
                !has_failed || (extent != version.extent && began_ms < last_ms && present.time_ms >= due_ms)
            })
        };
        // Other jobs may take each new version the moment that it can be made.
        let others = present.last_version.filter(|last| last.position >= job.asked);
        let latest = if versions.may_make(present.gap) { Some(present.version) } else { others };
        if let Some(version) = latest.filter(|&version| self.may_have_gained(version, present.gap)).filter(is_due) {
            return Some(Step::Test(index, version, self.baseline.position));
        }
        (present.time_ms >= last_ms).then_some(Step::Review(index))
    }

    /// Whether the public counts leave room for one cell to have gained enough.
    fn may_have_gained(&self, Version { position, extent }: Version, gap: usize) -> bool {
        let (before, gap) = (self.baseline.extent, gap as u64);
        position > self.baseline.position
            && extent.uploads >= before.uploads + gap
            && extent.rows >= before.rows + gap * Sums::TRIPS_A_DRIVER
    }

    pub fn begin_test(&mut self, subject: &mut Job, version: Version, baseline: Position, present: Present) {
        let id = JobId(Digest::of("sums test", &(subject.id, version, baseline, present.time_ms)));
        let home = PartitionId((version.position.0 % present.partitions as u64) as u32);
        let job = Job {
            id,
            stage: Stage::Running { version, home },
            deadline_ms: Some(present.time_ms + LONGEST_TEST_MS),
            tests_gain_since: Some(baseline),
            ..subject.clone()
        };
        let failures = subject.tested.map_or(0, |tested| tested.failures);
        subject.tested =
            Some(Tested { extent: version.extent, began_ms: present.time_ms, has_failed: false, failures });
        self.running = Some(Test { subject: subject.id, job });
    }

    /// Ends the running test, and returns its version.
    pub fn end_test(&mut self) -> Option<Version> {
        self.running.take()?.job.stage.version()
    }

    /// Takes note that a job has passed at a version.
    pub fn pass(&mut self, job: &Job, version: Version, now_ms: u64) {
        if let (Class::Sums(cells), None) = (job.request.declaration.class, self.shared_baseline(job)) {
            self.passed.insert(version.position, (cells, self.baseline.position));
            (self.baseline, self.passed_ms) = (version, now_ms);
        }
        if self.passed.len() > REMEMBERED {
            self.passed.pop_first();
        }
        self.end_turn(job.analyst, now_ms);
    }

    /// Takes note that a job leaves the line without having passed: for review, or because it has ended.
    pub fn leave(&mut self, job: &Job, open: &[Job], now_ms: u64) {
        let was_behind = self.turns.get(&job.analyst).is_some_and(|&turn_ms| turn_ms > now_ms);
        let kept_others = open.iter().any(|other| is_in_line(other) && other.analyst != job.analyst);
        let waited_in_vain = job.request.version.is_none() && job.tested.is_some();
        self.end_turn(job.analyst, now_ms + if waited_in_vain && (kept_others || was_behind) { SETBACK_MS } else { 0 });
    }

    fn end_turn(&mut self, analyst: PublicKey, at_ms: u64) {
        let turn_ms = self.turns.entry(analyst).or_default();
        *turn_ms = at_ms.max(*turn_ms);
    }
}
