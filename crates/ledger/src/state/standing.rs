//! What the log does about a study's frame: when it is asked, when it is approved, and at each run of one that stands.

use std::sync::Arc;

use ledgerline_query::{Days, Frame, Schedule};
use ledgerline_sharing::Digest;

use super::State;
use super::sampling::today;
use crate::series::run_of;
use crate::{
    Abort, Feature, Job, JobId, JobRequest, Moment, Network, Rejection, Routine, Series, SeriesRun, Signed, Stage,
};

impl State {
    /// That of a standing study, once it has been approved.
    pub fn series(&self, standing: &JobId) -> Option<&Series> {
        self.fourth.series.get(standing)
    }

    /// Those of all the standing studies that have ever been approved.
    pub fn all_series(&self) -> impl Iterator<Item = (&JobId, &Series)> {
        self.fourth.series.iter()
    }

    /// The series that a job's request is a run of.
    pub fn series_of(&self, request: &JobRequest) -> Option<&Series> {
        self.series(&standing_of(request)?)
    }

    /// A request for some run that is due.
    pub fn next_run(&self, network: &Network, now: Moment) -> Option<Signed<JobRequest>> {
        let request = self.runs_due(now).next()?;
        Some(Routine::sign(network, JobRequest { made_ms: now.unix_ms(), seen: self.position, ..request }))
    }

    /// The first request of each standing study that is due. A period is run only once, so none is run on a date that is in doubt.
    pub fn runs_due(&self, now: Moment) -> impl Iterator<Item = JobRequest> {
        self.standing().filter_map(move |(job, frame, series)| {
            let period = series.to_come(frame.schedule()?).next()?;
            let is_due = |now| Schedule::with_grace(period).end <= today(now);
            let day = self.has(Feature::LateRuns).then(|| today(now));
            (is_due(now) && self.believed(now).is_some()).then(|| run_of(job, frame, period, day))
        })
    }

    /// The period that a standing study is to run next, if any.
    pub fn next_period(&self, standing: &JobId) -> Option<Days> {
        let (_, frame, series) = self.standing().find(|(job, ..)| job.id == *standing)?;
        series.to_come(frame.schedule()?).next()
    }

    pub(super) fn standing(&self) -> impl Iterator<Item = (&Job, Frame, &Series)> {
        let standing = self.jobs.open().iter().filter(|job| job.stage == Stage::Standing && job.aborted.is_none());
        standing.filter_map(|job| Some((job, job.request.question.frame()?, self.series(&job.id)?)))
    }

    /// Checks a request's frame, if it has one. Returns whether it is a run.
    pub(super) fn check_frame(
        &self,
        network: &Network,
        now: Moment,
        Signed { signer, statement: request, .. }: &Signed<JobRequest>,
    ) -> Result<bool, Rejection> {
        let Some(frame) = request.question.frame() else { return Ok(false) };
        if frame.series().is_some() || *signer == Routine::analyst() {
            let undated = JobRequest { made_ms: 0, seen: Default::default(), ..request.clone() };
            let is_due = *signer == Routine::analyst() && self.runs_due(now).any(|due| due == undated);
            return is_due.then_some(true).ok_or(Rejection::NotDue);
        } else if frame.check().is_err() || request.declaration.is_standard() {
            return Err(Rejection::Malformed);
        } else if frame.schedule().is_some() && request.version.is_some() {
            return Err(Rejection::NotStandard);
        }
        Ok(self.check_sample(network, now, frame).map(|()| false)?)
    }

    /// Follows a job's request, or a signature for it. It does nothing unless that has ended the hold of a study with a frame.
    pub(super) fn follow_release(&mut self, network: &Network, id: JobId) {
        let Some(job) = self.jobs.get(&id).filter(|job| job.stage != Stage::Held) else { return };
        let Some(frame) = job.request.question.frame() else { return };
        let (asked, request_record) = (job.asked, job.request_record);
        if let Some(standing) = standing_of(&job.request) {
            let series = Arc::make_mut(&mut self.fourth.series).get_mut(&standing);
            series.expect("its run was due").runs.push(SeriesRun { job: id, request_record, record: None });
            if self.next_period(&standing).is_none() {
                Arc::make_mut(&mut self.jobs).stop(|job| (job.id == standing).then_some(Abort::LastRun));
            }
        }
        if frame.schedule().is_some() {
            Arc::make_mut(&mut self.fourth.series).insert(id, Series { asked, request_record, runs: Vec::new() });
        } else if let Some(sample) = frame.sample.filter(|_| network.parameters().has_editions()) {
            self.hold(sample, frame.saved(), frame.series().map(|it| JobId(Digest(it))));
        }
    }

    /// Notes where the public history is about to have the end of a job, if that is a run.
    pub(super) fn note_end_of_run(&mut self, id: &JobId) {
        let Some(standing) = self.jobs.get(id).and_then(|job| standing_of(&job.request)) else { return };
        let series = Arc::make_mut(&mut self.fourth.series).get_mut(&standing).expect("its run was due");
        series.runs.iter_mut().filter(|run| run.job == *id).for_each(|run| run.record = Some(self.public.count()));
    }
}

fn standing_of(request: &JobRequest) -> Option<JobId> {
    Some(JobId(Digest(request.question.frame()?.series()?)))
}
