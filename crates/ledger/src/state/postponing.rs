//! Postponing a job that fails while a round is being opened.
//!
//! t liars can open a round with one honest share, and the honest need 2t+1 shares. So with one honest member out of the job, the liars
//! alone may know the round. Such a job is not refused: it gives up its place, and runs again until the log has the round too.

use std::sync::Arc;

use super::State;
use crate::{Abort, Feature, Hindrance, Inability, Job, JobId, Moment, Network};

const DAY_MS: u64 = 86_400_000;
/// Between these, each pause is as long as all the time since the first began.
const SHORTEST_PAUSE_MS: u64 = 60_000;
const LONGEST_PAUSE_MS: u64 = DAY_MS;
/// No pause begins later than this after the first.
const PATIENCE_MS: u64 = 30 * DAY_MS;
/// The same after a try that t+1 members gave up. One of them is honest, and still cannot do the job, so it ends within a day.
const PATIENCE_IF_GIVEN_UP_MS: u64 = DAY_MS / 3;
/// Each try takes one of its analyst's turns, for hours at worst, and is not charged for.
const MOST_OF_AN_ANALYST: usize = 2;
/// What such jobs have opened so far stays in the state, and no group's room counts it.
const MOST_PROGRESS_BYTES: usize = 2 << 20;

impl State {
    /// Postpones a job that is due to be refused, if it should be. Says whether it did.
    pub(super) fn postpone(&mut self, network: &Network, now: Moment, id: JobId) -> bool {
        let first_ms = self.extension.postponed.get(&id).copied().unwrap_or(now.time_ms);
        let waited_ms = now.time_ms - first_ms;
        let is_owed = |job: &Job| {
            job.is_being_opened()
                && job.abort(now).is_some()
                && !self.is_hopeless(job)
                && self.has_room_to_postpone(job)
        };
        let is_given_up = self.has(Feature::Hindrances) && self.jobs.get(&id).is_some_and(|job| self.is_given_up(job));
        let patience_ms = if is_given_up { PATIENCE_IF_GIVEN_UP_MS } else { PATIENCE_MS };
        let is_too_late = waited_ms >= patience_ms && self.believed(now).is_some();
        if !self.has(Feature::Postponements) || is_too_late || !self.jobs.get(&id).is_some_and(is_owed) {
            return false;
        }
        self.extension.postponed.insert(id, first_ms);
        let until_ms = now.time_ms + waited_ms.clamp(SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS);
        let present = self.present(network, now);
        Arc::make_mut(&mut self.jobs).postpone(&id, until_ms, present);
        true
    }

    /// Whether more than t members of some committee have given this try up.
    fn is_given_up(&self, job: &Job) -> bool {
        job.unable.iter().any(|(&id, (_, seats))| self.partition(id).is_ok_and(|it| seats.count() > it.committee.t()))
    }

    fn has_room_to_postpone(&self, job: &Job) -> bool {
        let others = || self.extension.postponed.keys().filter(|&&id| id != job.id).filter_map(|id| self.jobs.get(id));
        others().filter(|other| other.analyst == job.analyst).count() < MOST_OF_AN_ANALYST
            && others().chain([job]).map(|it| it.progress.len()).sum::<usize>() <= MOST_PROGRESS_BYTES
    }

    /// Messages are as long at one member as at the next. Any other hindrance may pass.
    pub(super) fn note_hindrance(&mut self, word: Inability) {
        if self.has(Feature::Postponements)
            && word.hindrance != Hindrance::Messages
            && self.jobs.get(&word.job).is_some()
        {
            self.extension.hindered.insert(word.job);
        }
        if self.has(Feature::Hindrances) {
            let given =
                self.extension.third.hindrances.entry(self.jobs.tested_by(&word.job).unwrap_or(word.job)).or_default();
            *given = given.with(word.hindrance);
        }
    }

    /// Any one of those who gave a job up may be a liar, so its refusal has the reasons of all.
    pub(super) fn with_all_hindrances(&self, job: &JobId, why: Abort) -> Abort {
        match (why, self.extension.third.hindrances.get(job)) {
            (Abort::GivenUp(_), Some(&all)) if all.differ() => Abort::GivenUpForSeveral(all),
            _ => why,
        }
    }

    /// Whether its version must go, an honest member finds its messages too long, or more than t honest members of a committee cannot do it.
    fn is_hopeless(&self, job: &Job) -> bool {
        let bar = job.stage.version().and_then(|it| self.exclusions.bars(it.position, job.request.without_lost));
        let is_quorum = |id, count| self.partition(id).is_ok_and(|partition| count >= partition.committee.quorum());
        let is_too_long =
            job.aborted == Some(Abort::GivenUp(Hindrance::Messages)) && !self.extension.hindered.contains(&job.id);
        bar.is_some() || is_too_long || job.unable.iter().any(|(&id, (_, seats))| is_quorum(id, seats.count()))
    }
}
