//! What the state keeps for good of a version that has given an answer, so that the answer always reads the same.

use std::sync::Arc;

use super::State;
use crate::{Position, Rules};

impl State {
    /// The [`crate::Version::since`] of such a version, unless it was an approved job's that earlier rules had forgotten.
    pub fn since_of(&self, version: Position) -> Option<Position> {
        self.extension.third.sinces.get(&version).copied().or_else(|| self.jobs.version(version)?.since)
    }

    /// A version that can be named has its own already.
    pub(super) fn keep_since(&mut self, version: Position, since: Option<Position>) {
        if let Some(since) = since.filter(|_| self.rules() >= Rules(3) && self.jobs.version(version).is_none()) {
            Arc::make_mut(&mut self.extension.third.sinces).insert(version, since);
        }
    }

    /// Those of the jobs that earlier rules still remember.
    pub(super) fn keep_recent_sinces(&mut self) {
        for job in self.jobs.clone().recent() {
            job.version.into_iter().for_each(|version| self.keep_since(version, job.since));
        }
    }
}
