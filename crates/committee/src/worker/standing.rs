//! What a worker makes of the bench, and how it learns who is late from attempts that it does not conduct.
//!
//! Strikes alone would have every conductor lose an attempt to every staller, and would never stop a staller from wasting
//! its own turns. Marks for lateness are no evidence, so they only break ties and shorten waits.

use std::time::Duration;

use super::{Bench, STALL, Worker};
use crate::{Committee, Place, Plan, Program, PublicKey};

/// How many marks a whole timeout of lateness earns.
pub(super) const MARKS: u32 = 4;

impl<P: Program> Worker<P> {
    /// Whoever starts a task with a sole conductor has decided to let that one conduct.
    pub(super) fn may_conduct(&self, place: Place) -> bool {
        self.task.computes(place) && self.program.sole_conductor().map_or(!self.is_barred(place), |sole| sole == place)
    }

    pub(super) fn is_barred(&self, place: Place) -> bool {
        self.consult(place, Bench::is_barred)
    }

    pub(super) fn is_laggard(&self, place: Place) -> bool {
        self.consult(place, Bench::is_laggard)
    }

    pub(super) fn is_reliable(&self, place: Place) -> bool {
        place == self.me || self.consult(place, Bench::is_reliable)
    }

    /// Marks the speakers that an attempt has been waiting for, if they are few. Returns when to look again.
    pub(super) fn mark_late(&mut self, conductor: Place, now: Duration) -> Option<Duration> {
        let run = self.following.get_mut(&conductor)?.run.as_mut()?;
        let (since, unit) = (run.since.filter(|_| run.attempt.is_running())?, run.timeout / MARKS);
        if run.marked >= STALL * MARKS {
            return None;
        } else if now < since + unit * (run.marked + 1) {
            return Some(since + unit * (run.marked + 1));
        }
        run.marked += 1;
        let (late, next) = (run.attempt.awaited(), now.max(since + unit * run.marked) + unit / 2);
        if late.len() <= self.task.committee.t() + self.task.senders.as_ref().map_or(0, Committee::t) {
            late.into_iter().for_each(|place| self.host.bench.mark(self.node(place), 1));
        }
        Some(next)
    }

    /// Takes a mark off each member that an attempt had to wait for, and that saw it through.
    pub(super) fn credit(&self, plan: &Plan) {
        let speakers = plan.crew(&self.task).into_iter().chain(plan.senders(&self.task));
        speakers.for_each(|place| self.host.bench.mark(self.node(place), -1));
    }

    fn consult(&self, place: Place, question: fn(&Bench, &Committee, &PublicKey) -> bool) -> bool {
        let committee = if self.task.computes(place) { &self.task.committee } else { self.task.source() };
        question(&self.host.bench, committee, &self.node(place))
    }
}
