//! When an attempt is crew-only, and when the work falls back to ordinary ones.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Run, SuspectList, Worker};
use crate::attempt::Effects;
use crate::{FallbackCause, Halt, Input, Place, Plan, Program, Ticket};

/// The timeouts that a coordinator is taken to waste by a crew-only attempt that is disputed after the work has fallen back.
const RELAPSE: f32 = 2.0;

/// The answers to a roll call.
type Present = BTreeMap<Place, (Ticket, Vec<Input>)>;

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
        let may_return = |place: &&Place| {
            let is_gone = self.forbearance.gone.contains(place) || self.lost.contains_key(place);
            !is_gone && !self.consult(**place, SuspectList::is_very_slow)
        };
        let could_be_made_up = self.shortfalls(present).any(|short| short <= unheard.iter().filter(may_return).count());
        if could_be_made_up && self.turns().first() == Some(&self.me) { self.forbearance.time } else { Duration::ZERO }
    }

    fn expects_crew_only(&self) -> bool {
        self.task.senders.is_none() && self.program.fallback().is_some_and(|fallback| !fallback.is_taken())
    }

    /// How many it has joined, of anybody's.
    fn attempts(&self) -> u32 {
        self.following.values().fold(0, |sum, following| sum.saturating_add(following.joined))
    }

    fn is_untried(&self) -> bool {
        self.coordinating.serial == 0 && self.attempts() == 0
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
        let own = present.get(&self.me).filter(|_| self.expects_crew_only() && self.is_untried());
        let own = own.into_iter().flat_map(|(_, held)| held);
        own.map(move |input| self.task.committee.quorum().saturating_sub(holders(input))).filter(|&short| short > 0)
    }

    /// The inputs of a crew-only attempt, if this member's next is to be one. The offers are those of `sources`, most trusted first.
    ///
    /// What a crew has kept must not bring its stallers into the next. But one who is only late costs less than all the earlier rounds,
    /// until an attempt has failed.
    pub(super) fn choose_for_crew(&self, sources: &[Place], offers: &[&[Input]]) -> Option<Vec<Input>> {
        self.expects_crew_only().then_some(())?;
        let is_good = |place: Place| {
            place == self.me || (self.is_innocent(place) && !self.consult(place, SuspectList::is_very_slow))
        };
        let (quorum, is_untried) = (self.task.committee.quorum(), self.is_untried());
        let is_wanted = |&(rank, &place): &(usize, &Place)| match is_untried {
            true => is_good(place),
            false => rank < quorum || (is_good(place) && !self.is_laggard(place)),
        };
        let wanted = Vec::from_iter(sources.iter().enumerate().filter(is_wanted).map(|(rank, _)| offers[rank]));
        let choose = |offers: &[&[Input]]| self.program.choose_for_crew(offers, quorum);
        let inputs = choose(&wanted).or_else(|| choose(offers))?;
        (sources[0] == self.me && inputs.iter().all(|input| offers[0].contains(input))).then_some(inputs)
    }

    /// Falls back if an ordinary attempt would do better than a crew-only one has just done. One that has only stalled, or lost a
    /// member, needs no more than another crew.
    ///
    /// A lying coordinator need not fall back, so that costs it its turns. A first dispute does not, since anybody can make one.
    pub(super) fn weigh_fallback(&self, plan: &Plan, effects: &Effects<P::Output>) {
        let Some(fallback) = self.program.fallback().filter(|_| plan.is_crew_only()) else { return };
        if let Some(cause) = effects.dispute {
            if fallback.is_taken() {
                self.host.suspect_list.mark_coordinator(self.node(plan.coordinator), RELAPSE);
            }
            fallback.take(cause);
        }
        match effects.ending.as_ref().filter(|_| plan.coordinator == self.me) {
            Some(Err(Halt::Abstained)) => fallback.take(FallbackCause::Abstained),
            Some(Err(_)) if self.attempts() >= self.allowance() => fallback.take(FallbackCause::Failures),
            _ => {}
        }
    }
}
