//! What a worker makes of the suspect list, and how it learns who wastes its time, in anybody's attempts.
//!
//! Strikes alone would have every coordinator lose an attempt to every staller, and would never stop a staller from wasting
//! its own turns. Lost time is no evidence, so it only shortens waits, and has its say in the first attempts.

use std::time::Duration;

use super::{DEFERRED, STALL, Slowness, SuspectList, Worker};
use crate::{Committee, Grant, Halt, Place, Program, PublicKey};

/// How many times as much a wait counts when its cause has no excuse.
const INEXCUSABLE: f32 = 3.0;
/// How often in a timeout a member looks at whom it is waiting for, if nothing happens.
const LOOKS: u32 = 4;

/// One attempt's account of the time that it has lost.
#[derive(Default)]
pub(super) struct Vigil {
    began: Option<Duration>,
    /// Whom it was waiting for at the last look, since when, and how much that counts.
    waiting: Option<(Vec<Place>, Duration, f32)>,
    lost: Duration,
    /// The part of that for which there may be an excuse.
    excusable: Duration,
    /// Whether this member has stopped holding back for it.
    pub disowned: bool,
}

impl<P: Program> Worker<P> {
    /// Whoever starts a task with a sole coordinator has decided to let that one coordinate.
    ///
    /// A barred member is served only by its like, and by those who want no result themselves. It may have been mended and be
    /// needed, and if it is left out, nobody else will have the task done again.
    pub(super) fn may_coordinate(&self, place: Place) -> bool {
        let is_served = || !self.is_barred(place) || self.is_barred(self.me) || self.coordinating.is_stopped();
        self.task.computes(place) && self.program.sole_coordinator().map_or_else(is_served, |sole| sole == place)
    }

    pub(super) fn is_barred(&self, place: Place) -> bool {
        self.consult(place, SuspectList::is_barred)
    }

    pub(super) fn is_slow(&self, place: Place) -> bool {
        self.consult(place, SuspectList::is_slow)
    }

    pub(super) fn is_laggard(&self, place: Place) -> bool {
        self.consult(place, SuspectList::is_laggard)
    }

    /// Whether a member's turns and attempts are not worth waiting for.
    pub(super) fn coordinates_badly(&self, place: Place) -> bool {
        let is_barred = || self.program.sole_coordinator().is_none() && self.is_barred(place);
        let lags = self.is_laggard(place) && !self.bears_with(place);
        place != self.me && (lags || is_barred() || self.consult(place, SuspectList::wastes_turns))
    }

    pub(super) fn is_reliable(&self, place: Place) -> bool {
        place == self.me || self.consult(place, SuspectList::is_reliable)
    }

    /// Orders those who answer a roll call. It is least for a member in good standing.
    ///
    /// Honest members earn a strike now and then, while known laggards are in no crew and earn none. So laggards come last
    /// at first. But liars can get the honest marked, so in the end strikes decide.
    pub(super) fn distrust(&self, place: Place) -> (bool, u64, Option<(bool, Slowness)>) {
        let (strike, lag) =
            (self.host.suspect_list.latest_strike(&self.node(place)), self.consult(place, SuspectList::lag));
        (self.coordinating.serial < DEFERRED && (lag.is_some() || self.is_barred(place)), strike, lag)
    }

    /// Whether a sender is worth waiting for, though there are enough without it.
    pub(super) fn is_wanted(&self, sender: Place) -> bool {
        self.distrust(sender) == Default::default() || (self.is_needed(sender) && self.is_innocent(sender))
    }

    pub(super) fn is_innocent(&self, place: Place) -> bool {
        self.host.suspect_list.latest_strike(&self.node(place)) == 0 && !self.is_barred(place)
    }

    fn is_needed(&self, place: Place) -> bool {
        !self.task.computes(place) && self.is_slow(place) && self.host.suspect_list.is_needed(&self.node(place))
    }

    /// How long a roll call waits for the `unheard` once enough have answered.
    ///
    /// Liars are quick to answer, and a result that 2t+1 hold only with their help is theirs to stall. So the wait is long
    /// while too few of those present are reliable.
    pub(super) fn grace(&self, unheard: &[Place], awaits_crew: bool, timeout: Duration) -> Duration {
        let counts = |place: &Place| !unheard.contains(place) && self.is_reliable(*place);
        let (n, places) = (self.task.committee.n(), self.task.places());
        let is_short = (0..n).filter(counts).count() < self.task.committee.quorum()
            || (n < places && (n..places).filter(counts).count() < self.program.fewest_holders(self.task.source()));
        let wants_everybody = !unheard.is_empty() && self.program.wants_everybody();
        let is_first_of_a_job = self.coordinating.serial == 0 && self.program.sole_coordinator().is_none();
        let grace = |&place: &Place| match (self.is_reliable(place) || self.is_needed(place), is_short) {
            _ if !self.host.suspect_list.is_expected(&self.node(place)) => Duration::ZERO,
            (true, true) => timeout * (STALL + 1),
            (true, false) if wants_everybody => timeout * 3,
            // A sender loses nothing by being left out, and is needed only if a liar spoils the first attempt.
            (true, false) if is_first_of_a_job && !self.task.computes(place) => timeout / 8,
            (true, false) | (false, true) => timeout / 2,
            (false, false) if wants_everybody => timeout / 2,
            (false, false) if awaits_crew && !self.consult(place, SuspectList::is_very_slow) => timeout / 2,
            // A whole load is dealt again for a receiver that is left out of one of its parts.
            (false, false) if self.program.sole_coordinator().is_some() && self.task.computes(place) => timeout / 2,
            (false, false) if self.program.is_chunk() && !self.consult(place, SuspectList::is_better_spared) => {
                timeout / 8
            }
            (false, false) => timeout / 64,
        };
        unheard.iter().map(grace).max().unwrap_or_default()
    }

    /// Charges the time up to `until` to those that an attempt was waiting for, if they were few, and notes whom it waits
    /// for now. Returns when to look again.
    ///
    /// After the first step a speaker may be late because a liar kept something from it, unless a witness has asked it for
    /// a parcel. So that counts for less, and only up to a point. A bad coordinator's attempt counts against nobody else.
    pub(super) fn mark_late(&mut self, coordinator: Place, until: Duration, now: Duration) -> Option<Duration> {
        let (is_fair, few) = (!self.coordinates_badly(coordinator), self.allowance() as usize - 1);
        let run = self.following.get_mut(&coordinator)?.run.as_mut()?;
        let (vigil, look) = (&mut run.vigil, run.timeout / LOOKS);
        vigil.began.get_or_insert(now);
        if let Some((late, since, weight)) = vigil.waiting.take() {
            // Any more was lost to a pause of this member's own.
            let lost = until.saturating_sub(since).min(look);
            vigil.lost += lost;
            vigil.excusable += if weight < INEXCUSABLE { lost } else { Duration::ZERO };
            // While one of several large attempts waits, the others have the link. Counted in full, those waits would make a laggard
            // of whoever is in one more crew than the rest.
            let weight = weight / run.grant.as_ref().map_or(1, Grant::attempts_of_its_class) as f32;
            for member in late.into_iter().filter_map(|place| self.task.member(place)) {
                self.host.suspect_list.mark(member.id, weight * lost.div_duration_f32(run.timeout));
            }
        }
        let since = run.since.filter(|_| run.attempt.is_running() && run.waited < STALL)?.max(now);
        let (mut late, has_excuse) = (run.attempt.holding_up(|_| false), run.attempt.has_excuse());
        if late.len() <= few && !(has_excuse && vigil.excusable >= run.timeout * STALL) {
            late.retain(|&place| is_fair || place == coordinator);
            vigil.waiting = Some((late, since, if has_excuse { 1.0 } else { INEXCUSABLE }));
        }
        Some(since + look)
    }

    /// Gives up on an attempt that has lost a timeout, and most of its time, to members who are now known as laggards.
    ///
    /// Its coordinator starts again without them, and strikes nobody. It does so only once for each liar that there could
    /// be, so that on a slow network some attempt is given its full time. One pause can make a laggard, so any that its job
    /// [bears](Self::forbear) is waited out first. A laggard may have an excuse, but not one that is very slow by its own word.
    pub(super) fn lose_patience(&mut self, coordinator: Place, now: Duration) {
        let Some(run) = self.following.get(&coordinator).and_then(|following| following.run.as_ref()) else { return };
        let (Vigil { began, lost, disowned, .. }, plan) = (&run.vigil, &run.attempt.setting.plan);
        let patience = run.timeout.max(self.forbearance.time);
        if *disowned || *lost < patience.max((now - began.unwrap_or(now)) / 2) || !run.attempt.is_running() {
            return;
        }
        let others = |places: Vec<Place>| places.into_iter().filter(|&place| !self.is_laggard(place)).count();
        let is_replaceable = |&place: &Place| {
            let has_others = match self.task.computes(place) {
                true => others(plan.members(&self.task)) >= self.task.committee.quorum(),
                false => !self.is_slow(place) || self.has_spare_senders(),
            };
            // A later attempt has it only for want of others.
            let is_spare = plan.serial == 0 && self.consult(place, SuspectList::is_very_slow);
            let has_excuse = run.attempt.has_excuse() && !is_spare;
            has_others && self.is_laggard(place) && !has_excuse
        };
        let is_own = coordinator == self.me;
        // A part of a repair is dear, and a member that is merely late may have a broken link, which witnesses make up for.
        let is_worth_it = |&place: &Place| {
            let is_silent = !self.host.suspect_list.is_expected(&self.node(place));
            self.program.sole_coordinator().is_none() || is_silent || (self.is_slow(place) && !run.attempt.has_excuse())
        };
        let is_hopeless = match is_own {
            true => {
                let late = run.attempt.holding_up(|_| false);
                plan.serial + 1 < self.allowance() && late.iter().any(|it| is_replaceable(it) && is_worth_it(it))
            }
            false => self.is_laggard(coordinator) || self.coordinates_badly(coordinator),
        };
        let run = self.following.get_mut(&coordinator).and_then(|following| following.run.as_mut());
        match run.filter(|_| is_hopeless) {
            Some(run) if is_own => run.attempt.halt(Halt::Spoilt),
            Some(run) => {
                run.vigil.disowned = true;
                self.coordinating.stop_holding_back();
            }
            None => return,
        }
        self.follow_up(coordinator);
    }

    /// Ends a slow member's own attempt once another's has served it. The crew would else go on with it between its pauses.
    pub(super) fn withdraw(&mut self, coordinator: Place) {
        if coordinator == self.me && self.coordinating.is_stopped() && self.is_slow(self.me) {
            let own = self.following.get_mut(&coordinator).and_then(|following| following.run.as_mut());
            if let Some(run) = own.filter(|run| run.attempt.is_running()) {
                run.attempt.halt(Halt::Spoilt);
                self.follow_up(coordinator);
            }
        }
    }

    /// `None` while somebody may yet finish this member's last attempt. Then each member that is still owed a parcel in it,
    /// with the dealer that owes it. Those dealers have been struck.
    pub fn aftermath(&self) -> Option<Vec<(Place, Place)>> {
        let Some(run) = &self.following.get(&self.me)?.run else { return Some(Vec::new()) };
        let debts = || run.attempt.debts().into_iter().map(|(_, member, dealer)| (member, dealer)).collect();
        (run.waited >= STALL).then(debts)
    }

    /// Credits a successful attempt's coordinator, each member that it had to wait for, and any other that was prompt.
    pub(super) fn credit(&self, coordinator: Place) {
        let Some(run) = &self.following[&coordinator].run else { return };
        let (plan, committee) = (&run.attempt.setting.plan, &self.task.committee);
        for place in run.attempt.prompt_openers().filter(|&place| self.task.computes(place)) {
            self.host.suspect_list.note_promptness(committee, self.node(place));
        }
        let speakers = plan.crew(&self.task).into_iter().chain(plan.senders(&self.task));
        self.host.suspect_list.credit(self.node(plan.coordinator), speakers.map(|place| self.node(place)));
    }

    pub(super) fn consult<T>(&self, place: Place, question: fn(&SuspectList, &Committee, &PublicKey) -> T) -> T {
        let committee = if self.task.computes(place) { &self.task.committee } else { self.task.source() };
        question(&self.host.suspect_list, committee, &self.node(place))
    }
}
