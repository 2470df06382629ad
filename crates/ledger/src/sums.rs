//! When the sums test runs, and for which job. `engine/src/gain.rs` is the test, and `docs/design/privacy.md` says what it is for.
//!
//! A standard question about sums is admitted at its edition like any other, and stays queued until it has passed. The
//! committees run one test at a time, as a job of its own, and analysts take turns.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use crate::present::Present;
use crate::{Feature, Job, JobId, Moment, Stage};

/// A job whose test takes longer is refused, and makes way.
pub(crate) const LONGEST_TEST_MS: u64 = 600_000;

/// Where an admitted job stands with the sums test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Testing {
    Needless,
    Due,
    Begun,
    Passed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SumsTests {
    /// The number of each analyst's, and each member group's, last test.
    turns: BTreeMap<PublicKey, u64>,
    begun: u64,
    /// The job that is being tested, and what the committees run in its place.
    running: Option<(JobId, Job)>,
}

impl SumsTests {
    pub fn running(&self) -> Option<&Job> {
        self.running.as_ref().map(|(_, test)| test)
    }

    pub fn running_mut(&mut self) -> Option<&mut Job> {
        self.running.as_mut().map(|(_, test)| test)
    }

    /// The job that the running test is for, if the test has this name.
    pub fn subject(&self, id: &JobId) -> Option<JobId> {
        self.running.as_ref().filter(|(_, test)| test.id == *id).map(|(subject, _)| *subject)
    }

    /// Begins the next test, unless one is running.
    pub fn begin(&mut self, open: &mut [Job], present: Present) {
        let due =
            open.iter_mut().filter(|job| job.testing == Testing::Due && job.aborted.is_none() && !job.is_deferred());
        let next = due
            .min_by_key(|job| job.tenant.takers().map(|taker| self.turns.get(&taker).copied()))
            .filter(|_| self.running.is_none());
        let Some((version, job)) = next.and_then(|job| Some((job.stage.version()?, job))) else { return };
        (job.testing, job.deadline_ms) = (Testing::Begun, Some(present.time_ms + LONGEST_TEST_MS));
        let (id, home) = (JobId(Digest::of("sums test", &job.id)), present.home(self.begun));
        let stage = Stage::Running { version, home };
        let widest = present.widest.each(version.extent, u64::min);
        let began_ms = if present.rules.has(Feature::OwnTestClock) { present.time_ms } else { job.began_ms };
        self.running = Some((
            job.id,
            Job { id, stage, is_test: true, widest, began_ms, awaiting: Default::default(), ..job.clone() },
        ));
        self.turns.extend(job.tenant.takers().map(|taker| (taker, self.begun)));
        self.begun += 1;
    }

    /// Has the running test, if any, begin afresh.
    pub fn restart(&mut self, open: &mut [Job], now: Moment) {
        let Some((subject, test)) = &mut self.running else { return };
        test.unable.clear();
        for job in open.iter_mut().filter(|job| job.id == *subject) {
            job.deadline_ms = Some(now.time_ms + LONGEST_TEST_MS);
        }
    }

    /// Ends a job's test, if that is running.
    pub fn end(&mut self, job: &JobId) {
        self.running.take_if(|(subject, _)| subject == job);
    }
}
