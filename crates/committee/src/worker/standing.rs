//! What a worker makes of the bench, and how it learns who is late from attempts that it does not conduct.
//!
//! Strikes alone would have every conductor lose an attempt to every staller, and would never stop a staller from wasting
//! its own turns. Marks for lateness are no evidence, so they only break ties and shorten waits.

use std::time::Duration;

use super::{Bench, STALL, Worker};
use crate::{Committee, Place, Plan, Program, PublicKey};

/// How many marks a whole timeout of lateness earns.
pub(super) const MARKS: u32 = 4;
/// How many times as much lateness counts in an attempt's first step.
const INEXCUSABLE: u32 = 3;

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

    /// How long a roll call waits for the `unheard` once enough have answered.
    ///
    /// Liars are quick to answer, and a result that 2t+1 hold only with their help is theirs to stall. So the wait is long
    /// while too few of those present are reliable.
    pub(super) fn grace(&self, unheard: &[Place], timeout: Duration) -> Duration {
        let counts = |place: &Place| !unheard.contains(place) && self.is_reliable(*place);
        let (n, places) = (self.task.committee.n(), self.task.places());
        let is_short = (0..n).filter(counts).count() < self.task.committee.quorum()
            || (n < places && (n..places).filter(counts).count() < self.program.fewest_holders(self.task.source()));
        let grace = |&place: &Place| match (self.is_reliable(place), is_short) {
            _ if !self.host.bench.is_expected(&self.node(place)) => Duration::ZERO,
            (true, true) => timeout * (STALL + 1),
            (true, false) | (false, true) => timeout / 2,
            (false, false) => timeout / 64,
        };
        unheard.iter().map(grace).max().unwrap_or_default()
    }

    /// Marks the speakers that an attempt has been waiting for, if they are few. Returns when to look again.
    ///
    /// After the first step a speaker may be late because a liar kept something from it, so that counts for less, and only
    /// up to a point. In a laggard's attempt, it counts against nobody else.
    pub(super) fn mark_late(&mut self, conductor: Place, now: Duration) -> Option<Duration> {
        let (is_fair, few) = (!self.is_laggard(conductor), self.allowance() as usize - 1);
        let run = self.following.get_mut(&conductor)?.run.as_mut()?;
        let (since, unit) = (run.since.filter(|_| run.attempt.is_running())?, run.timeout / MARKS);
        let is_first = !run.attempt.has_reached(1);
        if run.marked >= STALL * MARKS || run.marked_later >= STALL * MARKS {
            return None;
        } else if now < since + unit * (run.marked + 1) {
            return Some(since + unit * (run.marked + 1));
        }
        run.marked += 1;
        run.marked_later += u32::from(!is_first);
        let late = Some(run.attempt.awaited()).filter(|late| late.len() <= few).unwrap_or_default();
        for place in late.into_iter().filter(|&place| is_fair || place == conductor) {
            self.host.bench.mark(self.node(place), if is_first { INEXCUSABLE } else { 1 });
        }
        Some(now + unit / 2)
    }

    /// Credits a successful attempt's conductor, and each member that it had to wait for.
    pub(super) fn credit(&self, plan: &Plan) {
        let speakers = plan.crew(&self.task).into_iter().chain(plan.senders(&self.task));
        self.host.bench.credit(self.node(plan.conductor), speakers.map(|place| self.node(place)));
    }

    fn consult(&self, place: Place, question: fn(&Bench, &Committee, &PublicKey) -> bool) -> bool {
        let committee = if self.task.computes(place) { &self.task.committee } else { self.task.source() };
        question(&self.host.bench, committee, &self.node(place))
    }
}
