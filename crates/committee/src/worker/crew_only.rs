//! When an attempt is crew-only, and when the work falls back to ordinary ones.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Run, SuspectList, Worker};
use crate::{Fallback, Input, Place, Plan, Program, Ticket};

/// The timeouts that a coordinator is taken to waste by a crew-only attempt that fails after the work has fallen back.
const RELAPSE: f32 = 2.0;

/// The answers to a roll call.
type Present = BTreeMap<Place, (Ticket, Vec<Input>)>;

/// A crew-only plan that a member has joined.
pub(super) struct Joined {
    plan: Plan,
    /// Whether it had fallen back by then.
    is_relapse: bool,
}

/// How long a pause is borne, and who is known to be gone.
#[derive(Default)]
pub(super) struct Forbearance {
    pub time: Duration,
    gone: Vec<Place>,
    /// Who was first in turn as the task began.
    first: Option<Place>,
}

impl Forbearance {
    /// Whether to put off a second complaint, which goes to every witness. A dealer that is only pausing would on waking send each of
    /// them a copy of each parcel. An honest coordinator is witness enough, and any other can spoil a crew-only attempt anyway.
    pub fn spares_witnesses<O: Send>(&self, run: &Run<O>) -> bool {
        run.waited > 1 && run.timeout * run.waited < self.time && run.attempt.setting.plan.is_crew_only()
    }
}

impl<P: Program> Worker<P> {
    /// Has it bear a member's pause for so long, where going on without that would repeat earlier work. Those who are `gone` are not pausing.
    pub fn forbear(&mut self, time: Duration, gone: Vec<Place>) {
        let first = self.forbearance.first.or_else(|| self.turns().first().copied());
        self.forbearance = Forbearance { time, gone, first };
    }

    /// Whether a coordinator's attempt is waited for though it is a laggard. One pause since the task began may have made it one, so
    /// its first attempt counts until that has [lost time](Self::lose_patience) too.
    pub(super) fn bears_with(&self, coordinator: Place) -> bool {
        let following = self.following.get(&coordinator).filter(|it| it.joined == 1);
        let is_under_way = |run: &Run<_>| run.is_alive() && !run.vigil.disowned;
        self.forbearance.first == Some(coordinator)
            && following.and_then(|it| it.run.as_ref()).is_some_and(is_under_way)
    }

    /// The same wait, if some of the `unheard` may only be pausing, and could complete a crew.
    ///
    /// Without one of it the earlier rounds are repeated. So a liar that uses up this wait costs less than one that stays away.
    /// Only the first in turn waits, or each would give way to the next, which would begin to wait anew.
    pub(super) fn wait_for_crew(&self, present: &Present, unheard: &[Place]) -> Duration {
        let may_return = |place: &&Place| !self.forbearance.gone.contains(place) && !self.lost.contains_key(place);
        let could_be_made_up = self.shortfalls(present).any(|short| short <= unheard.iter().filter(may_return).count());
        if could_be_made_up && self.turns().first() == Some(&self.me) { self.forbearance.time } else { Duration::ZERO }
    }

    fn expects_crew_only(&self) -> bool {
        let is_first = self.coordinating.serial == 0 && self.following.values().all(|following| following.joined == 0);
        is_first && self.task.senders.is_none() && self.program.fallback().is_some_and(|fallback| !fallback.is_taken())
    }

    /// Whether this member is likely to have nothing to do in the task's next attempt but take its result.
    pub(super) fn expects_to_idle(&self) -> bool {
        let mut crew = self.turns().into_iter().take(self.task.committee.quorum());
        self.program.rotation().is_some() && self.expects_crew_only() && crew.all(|seat| seat != self.me)
    }

    /// Whether this member has something that too few of those present have, such as what the crew of the round before has kept.
    pub(super) fn awaits_crew(&self, present: &Present) -> bool {
        self.shortfalls(present).next().is_some()
    }

    /// How many holders each such thing lacks.
    fn shortfalls(&self, present: &Present) -> impl Iterator<Item = usize> {
        let holders = |input| present.values().filter(|(_, held)| held.contains(input)).count();
        let own = present.get(&self.me).filter(|_| self.expects_crew_only()).into_iter().flat_map(|(_, held)| held);
        own.map(move |input| self.task.committee.quorum().saturating_sub(holders(input))).filter(|&short| short > 0)
    }

    /// The inputs of a crew-only attempt, if this member's next is to be one. The offers are those of `sources`.
    ///
    /// What a crew has kept must not bring its stallers into the next. But one who is only late costs less than all the earlier rounds.
    pub(super) fn choose_for_crew(&self, sources: &[Place], offers: &[&[Input]]) -> Option<Vec<Input>> {
        self.expects_crew_only().then_some(())?;
        let is_good = |place: Place| {
            place == self.me || (self.is_innocent(place) && !self.consult(place, SuspectList::is_very_slow))
        };
        let good = Vec::from_iter(sources.iter().zip(offers).filter(|it| is_good(*it.0)).map(|it| *it.1));
        let quorum = self.task.committee.quorum();
        let inputs = self.program.choose_for_crew(if good.len() < quorum { offers } else { &good }, quorum)?;
        (sources[0] == self.me && inputs.iter().all(|input| offers[0].contains(input))).then_some(inputs)
    }

    /// Falls back if a plan that this member joins shows a crew-only attempt to have failed somebody who was in it.
    ///
    /// A member that was lost or fell silent before the check is no reason to, since any attempt would have failed there.
    ///
    /// A liar need not fall back, and its attempts can fail without stalling or naming anybody. So that costs it its turns.
    pub(super) fn weigh_fallback(&mut self, plan: &Plan) {
        let earlier = self.crew_only.take_if(|earlier| earlier.plan.everybody().any(|place| place == plan.coordinator));
        if let Some((Joined { plan: earlier, is_relapse }, fallback)) = earlier.zip(self.program.fallback()) {
            let is_cut_short = |run: &Run<_>| {
                let is_gone =
                    |place| run.lost.contains(&place) || !self.host.suspect_list.is_expected(&self.node(place));
                earlier.crew(&self.task).into_iter().any(is_gone) && !run.attempt.has_reached_check()
            };
            if !self.following[&earlier.coordinator].run.as_ref().is_some_and(is_cut_short) {
                fallback.take();
                if is_relapse {
                    self.host.suspect_list.mark_coordinator(self.node(earlier.coordinator), RELAPSE);
                }
            }
        }
        if plan.is_crew_only() {
            let is_relapse = self.program.fallback().is_some_and(Fallback::is_taken);
            self.crew_only = Some(Joined { plan: plan.clone(), is_relapse });
        }
    }
}
