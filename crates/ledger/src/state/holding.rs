//! How a job comes to run: by approvals, an edition, and the sums test.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::State;
use super::apply::Filing;
use crate::review::Reviewers;
use crate::{
    Abort, Answer, Approval, Event, Feature, JobId, JobRequest, Moment, Network, Outcome, Rejection, Signed, Stage,
};

impl State {
    pub(super) fn reviewers(&self, network: &Network) -> Reviewers {
        Reviewers { groups: self.roster.groups().members(network), needed: network.parameters().reviewers as usize }
    }

    pub(super) fn approve(
        &mut self,
        network: &Network,
        now: Moment,
        approval: &Signed<Approval>,
    ) -> Result<Filing, Rejection> {
        let (reviewers, present) = (self.reviewers(network), self.present(network, now));
        if !reviewers.groups.contains(&approval.signer) {
            return Err(Rejection::UnknownGroup);
        }
        approval.verify(network)?;
        let Approval(id) = approval.statement;
        let held = self.jobs.get(&id).filter(|job| job.stage == Stage::Held);
        held.map_or(Ok(()), |job| self.check_free(network, now, &job.request))?;
        let has_rivals = held.is_some_and(|job| job.request.question.is_study()) && self.has(Feature::RivalStudies);
        let before = has_rivals.then(|| self.barred_while_held(network, now));
        Arc::make_mut(&mut self.jobs).approve(approval.signer, approval.statement, &reviewers, present)?;
        self.follow_release(network, id);
        if let Some(before) = before {
            let overtaken = &self.barred_while_held(network, now) - &before;
            Arc::make_mut(&mut self.jobs).stop(|job| overtaken.contains(&job.id).then_some(Abort::Overtaken));
        }
        Ok(self.publish(Event::Approved(approval.clone())))
    }

    /// Another study may have taken a request's sample since it was asked, or another revision its turn.
    fn check_free(&self, network: &Network, now: Moment, request: &JobRequest) -> Result<(), Rejection> {
        request.question.frame().map_or(Ok(()), |frame| self.check_sample(network, now, frame))?;
        self.check_revising(request)
    }

    /// The held jobs that can take no signature.
    fn barred_while_held(&self, network: &Network, now: Moment) -> BTreeSet<JobId> {
        let held = self.jobs.open().iter().filter(|job| job.stage == Stage::Held);
        held.filter(|job| self.check_free(network, now, &job.request).is_err()).map(|job| job.id).collect()
    }

    /// Makes an edition whose time has come, and begins the jobs whose turn has. That is no entry's doing, but takes
    /// a position as one does, since it is by position that members vouch for the log and decrees keep it.
    pub(super) fn make_edition(&mut self, network: &Network, now: Moment) {
        let present = self.present(network, now);
        if self.jobs.is_due(present) {
            Arc::make_mut(&mut self.jobs).admit_waiting(present);
            (self.position, self.changed_ms) = (self.next(), now.time_ms);
        }
    }

    /// The home refuses a test that fails, and so the job is refused too.
    pub(super) fn conclude_test(&mut self, network: &Network, now: Moment, job: JobId, outcome: &Outcome) -> Filing {
        if let Answer::Refused(_) = outcome.answer {
            return self.close(network, now, job, Event::Answered(Outcome { job, ..outcome.clone() }));
        }
        let present = self.present(network, now);
        Arc::make_mut(&mut self.jobs).pass(&job, present);
        None
    }
}
