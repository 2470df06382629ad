//! What the state knows of answers whose jobs it no longer has, so that each always reads the same and none is given twice.

use std::sync::Arc;

use super::State;
use crate::{Feature, JobRequest, Network, Position, Restart, Signed};

impl State {
    /// The [`crate::Version::since`] of such a version, unless it was an approved job's that earlier rules had forgotten.
    pub fn since_of(&self, version: Position) -> Option<Position> {
        self.extension.third.sinces.get(&version).copied().or_else(|| self.jobs.version(version)?.since)
    }

    /// A version that can be named has its own already.
    pub(super) fn keep_since(&mut self, version: Position, since: Option<Position>) {
        if let Some(since) = since.filter(|_| self.has(Feature::KeptSinces) && self.jobs.version(version).is_none()) {
            Arc::make_mut(&mut self.extension.third.sinces).insert(version, since);
        }
    }

    /// Whether a request that needs review may be one that a decree has dropped. Its signatures could be sent again too.
    pub(super) fn may_have_run(&self, network: &Network, request: &Signed<JobRequest>) -> bool {
        let (id, JobRequest { seen, declaration, .. }) = (request.id(network), &request.statement);
        let may_drop_it = |restart: &Restart| !restart.unpledged.is_empty() && *seen < restart.resumed();
        self.has(Feature::DroppedAnswers)
            && network.parameters().has_editions()
            && !declaration.is_standard()
            && self.council.restarts().iter().any(may_drop_it)
            && self.jobs.get(&id).is_none()
            && self.jobs.finished(&id).is_none()
    }

    /// Those of the jobs that earlier rules still remember.
    pub(super) fn keep_recent_sinces(&mut self) {
        for job in self.jobs.clone().recent() {
            job.version.into_iter().for_each(|version| self.keep_since(version, job.since));
        }
    }
}
