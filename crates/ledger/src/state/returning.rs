//! An approved job uses up its uploads when it is admitted. If its home refuses it before anything is opened, it gives them back.
//!
//! That befalls a job whose meaning or audit has changed since it was signed, by an added city or a switch of rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::State;
use crate::{Feature, Job, JobId, Position, Version};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Returns {
    /// When each version's uploads were given back. Each took an approval.
    made: Arc<BTreeMap<Position, Position>>,
    /// The open jobs that may have opened something before a switch made them begin again.
    opened_earlier: BTreeSet<JobId>,
}

impl Returns {
    /// Whether a version's uploads were given back before a position.
    pub fn has(&self, version: Position, before: Position) -> bool {
        self.made.get(&version).is_some_and(|&at| at < before)
    }
}

/// The version by which a job has used uploads up. A revision's is its study's.
fn own_version(job: &Job) -> Option<Version> {
    let is_own = !job.request.declaration.is_standard() && job.request.version.is_none();
    job.stage.version().filter(|version| is_own && version.since.is_some())
}

impl State {
    /// Takes the home's refusal of a job that is about to end.
    pub(super) fn return_uploads(&mut self, id: &JobId) {
        let job = self.jobs.get(id).filter(|job| self.has(Feature::ReturnedUploads) && !self.may_have_opened(job));
        let Some(version) = job.and_then(own_version) else { return };
        let now = self.next();
        let made = Arc::make_mut(&mut self.fifth.returns.made);
        made.insert(version.position, now);
        Arc::make_mut(&mut self.jobs).extension.used_up.retreat(|version| made.contains_key(&version));
    }

    /// A decree may have dropped the block that let it open a round.
    fn may_have_opened(&self, job: &Job) -> bool {
        job.openings > 0
            || self.fifth.returns.opened_earlier.contains(&job.id)
            || self.council.restarts().iter().any(|restart| job.asked <= restart.resumed())
    }

    /// Forgets what only jobs that have ended had need of.
    pub(super) fn tidy_returns(&mut self) {
        self.fifth.returns.opened_earlier.retain(|id| self.jobs.get(id).is_some());
        if !self.jobs.open().iter().any(|job| own_version(job).is_some()) {
            Arc::make_mut(&mut self.jobs).extension.used_up.earlier.clear();
        }
    }

    /// Comes just before a switch has the jobs begin again, which forgets their rounds.
    pub(super) fn note_opened_jobs(&mut self) {
        // An earlier switch has forgotten those of any job that was admitted before it.
        let last_switch = self.extension.ended.iter().rev().nth(1).map(|&(_, position)| position);
        let may_have =
            |job: &&Job| own_version(job).is_some_and(|it| job.openings > 0 || Some(it.position) < last_switch);
        self.fifth.returns.opened_earlier = self.jobs.open().iter().filter(may_have).map(|job| job.id).collect();
    }

    /// Works out what was used up before each of the last approved jobs that are still open.
    pub(super) fn recall_earlier_versions(&mut self) {
        let before = |version: &Version| {
            let own = self.jobs.open().iter().filter_map(own_version).find(|it| it.position == version.position)?;
            Some(self.jobs.recall_version(own.since.filter(|&since| since < own.position)?))
        };
        let mut earlier = Vec::from_iter(std::iter::successors(before(&self.jobs.used_up()), before));
        earlier.reverse();
        Arc::make_mut(&mut self.jobs).extension.used_up.earlier = earlier;
    }
}
