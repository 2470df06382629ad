//! Which studies may be revised. `docs/design/privacy.md` says why a revision needs no new drivers.
//!
//! Each of a study's audits must assume all that has passed before it. So a revision's admission closes the study, and only its answer
//! opens that again. A decree may drop blocks with either, and other rules may audit otherwise, so both close every study.

use std::sync::Arc;

use ledgerline_query::Revision;
use ledgerline_sharing::Digest;

use super::State;
use crate::{BadRevision, Feature, JobId, JobRequest, Rejection, Revisable, Version};

/// The state remembers the studies that were answered last, and no more than so many.
const MOST_REVISABLE: usize = 1024;

impl State {
    /// A study that could be revised now, but for any erasure or loss of its trips.
    pub fn revisable(&self, study: &JobId) -> Result<&Revisable, BadRevision> {
        let found = self.jobs.revisable.iter().find(|it| it.study == *study).ok_or(BadRevision::Closed)?;
        let is_decreed = self.council.restarts().iter().any(|restart| found.asked <= restart.resumed());
        (!is_decreed && self.rules_at(found.asked) == self.rules()).then_some(found).ok_or(BadRevision::Lapsed)
    }

    /// The version of the study that a revision continues, if it could be admitted now.
    pub fn check_revision(&self, revision: &Revision) -> Result<Version, BadRevision> {
        let found = self.revisable(&JobId(Digest(revision.study)))?;
        (found.digest == revision.digest()).then_some(found.version).ok_or(BadRevision::Overtaken)
    }

    /// Checks a request, if it is a revision's. That names its study's version, and so an erasure or a loss bars it like any other.
    pub(super) fn check_revising(&self, request: &JobRequest) -> Result<(), Rejection> {
        let Some(revision) = request.question.revision() else { return Ok(()) };
        let version = self.check_revision(revision)?;
        let is_sound = request.version == Some(version.position) && !request.declaration.is_standard();
        is_sound.then_some(()).ok_or(Rejection::Malformed)
    }

    /// Takes the outputs of a job that is about to end.
    pub(super) fn keep_revisable(&mut self, id: &JobId, outputs: &[u8]) {
        let Some(job) = self.jobs.get(id).filter(|_| self.has(Feature::Revisions)) else { return };
        let next = Revision::after(id.0.0, &job.request.question, outputs);
        let (Some(next), Some(version)) = (next.filter(|it| it.earlier.len() <= Revision::MOST), job.stage.version())
        else {
            return;
        };
        let study = JobId(Digest(next.study));
        let kept = Revisable { study, latest: *id, version, asked: job.asked, digest: next.digest() };
        let all = Arc::make_mut(&mut Arc::make_mut(&mut self.jobs).revisable);
        all.drain(..all.len().saturating_sub(MOST_REVISABLE - 1));
        all.push(kept);
    }
}
