//! How a held job comes to be admitted: by approvals, or by the sums test.

use std::sync::Arc;

use ledgerline_query::Outputs;

use super::State;
use super::apply::Filing;
use crate::review::Reviewers;
use crate::{Answer, Approval, Event, Moment, Network, Outcome, Rejection, Signed};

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
        Arc::make_mut(&mut self.jobs).approve(approval.signer, approval.statement, &reviewers, present)?;
        Ok(self.publish(Event::Approved(approval.clone())))
    }

    /// Moves the line of sums jobs on. That is no entry's doing, so a version made here has the last entry's position.
    pub(super) fn test_sums(&mut self, network: &Network, now: Moment) {
        let mut present = self.present(network, now);
        present.version.position = self.position;
        while let Some(step) = self.jobs.next_step(present) {
            Arc::make_mut(&mut self.jobs).take_step(step, present);
            self.changed_ms = now.time_ms;
        }
    }

    /// If the home refuses a test, it is for what is wrong with the question, and so the job is refused too.
    pub(super) fn conclude_test(&mut self, network: &Network, now: Moment, outcome: &Outcome) -> Filing {
        let has_passed = matches!(&outcome.answer, Answer::Published(outputs)
            if matches!(borsh::from_slice(outputs), Ok(Outputs::Gain { is_enough: true, .. })));
        let present = self.present(network, now);
        let job = Arc::make_mut(&mut self.jobs).conclude_test(has_passed, present)?;
        let Answer::Refused(_) = outcome.answer else { return None };
        self.close(network, now, job, Event::Answered(Outcome { job, ..outcome.clone() }))
    }
}
