//! Acting on a broken link at once. Most nodes that leave close their sockets, and need not cost anybody a timeout.
//! Nor need a member that abstains, say because another coordinator has just had the mask batch that the plan names.
//!
//! A liar can break only its own links, and abstain only for itself. Both are ways of stalling, and earn the same strike.

use std::time::Duration;

use ledgerline_sharing::Digest;

use super::{Run, STALL, SuspectList, Worker};
use crate::{Halt, Place, Plan, Program, PublicKey};

/// The timeouts that a coordinator is taken to waste by giving an attempt up. The honest do so now and then, and a liar must not
/// escape the marks for a stalled one.
const GIVING_UP: f32 = 1.0;

impl<P: Program> Worker<P> {
    /// Learns that the link to a node has broken.
    pub fn lose(&mut self, node: &PublicKey) {
        self.host.suspect_list.miss(*node);
        let places: Vec<_> =
            (0..self.task.places()).filter(|&place| place != self.me && self.node(place) == *node).collect();
        places.iter().for_each(|&place| self.coordinating.strike_off(place));
        places.iter().for_each(|&place| _ = self.lost.entry(place).or_insert(self.now));
        // A repair's timeouts follow its lag, which on narrow lines makes them minutes.
        let repair = self.program.sole_coordinator();
        if let Some((leader, run)) = repair.and_then(|it| Some((it, self.following.get_mut(&it)?.run.as_mut()?))) {
            places.iter().for_each(|&place| run.attempt.say_again(place));
            self.follow_up(leader);
        }
        let places = Vec::from_iter(places.into_iter().filter(|&place| !self.cannot_spare(place)));
        for run in self.following.values_mut().filter_map(|following| following.run.as_mut()) {
            let was_alive = run.is_alive();
            run.lost.retain(|place| !places.contains(place));
            run.lost.extend(&places);
            if was_alive && run.is_orphaned() {
                self.coordinating.stop_holding_back();
            }
        }
        if self.following.values().all(|following| following.tickets.serials().next().is_none()) {
            self.volunteer();
        }
    }

    /// Whether a member that keeps pausing is in an attempt, though one has been given up for that. Others may then only seem able to
    /// take its place, and lack the inputs. So its pauses are waited out, or no attempt that outlasts the gaps between them would end.
    fn cannot_spare(&mut self, place: Place) -> bool {
        let speaks = |plan: &Plan| plan.rank(&self.task, place).is_some() || plan.senders(&self.task).contains(&place);
        let is_held_up =
            |run: &Run<_>| run.is_alive() && !run.lost.contains(&place) && speaks(&run.attempt.setting.plan);
        self.following.values().filter_map(|following| following.run.as_ref()).any(is_held_up)
            && self.program.sole_coordinator().is_none()
            && self.consult(place, SuspectList::is_better_spared)
            && !self.spared.insert(place)
    }

    /// Those whose links have broken, and who have since said nothing in this task for some time, in which this member's own attempt
    /// got no further. They may have restarted, and so forgotten the task.
    pub fn missed(&self, time: Duration) -> Vec<Place> {
        self.lost.iter().filter(|(_, since)| **since + time <= self.now).map(|(&place, _)| place).collect()
    }

    /// Learns that a member takes no further part in an attempt of its own, or of this one's.
    pub(super) fn take_abstention(&mut self, member: Place, attempt: &Digest) {
        let theirs = self.following.get_mut(&member).and_then(|following| following.run.as_mut());
        if let Some(run) = theirs.filter(|run| run.attempt.setting.id == *attempt && run.attempt.is_running()) {
            run.attempt.halt(Halt::Spoilt);
            // One that has stalled has had its marks, and one that has lost a member had no choice. Else a single fault would cost honest
            // coordinators their turns.
            let has_lost_one = run.attempt.setting.plan.crew(&self.task).iter().any(|place| run.lost.contains(place));
            if run.waited < STALL - 1 && !has_lost_one {
                self.host.suspect_list.mark_coordinator(self.node(member), GIVING_UP);
            }
            return self.follow_up(member);
        }
        let own = self.following.get_mut(&self.me).and_then(|following| following.run.as_mut());
        if let Some(run) = own.filter(|run| run.attempt.setting.id == *attempt && !run.lost.contains(&member)) {
            run.lost.push(member);
        }
    }

    /// Ends this member's own attempt if it has come to wait for somebody who is lost.
    pub(super) fn cut_losses(&mut self, coordinator: Place) {
        let own = self.following.get_mut(&coordinator).filter(|_| coordinator == self.me);
        let Some(run) = own.and_then(|following| following.run.as_mut()) else { return };
        let Some(&lost) = run.lost.iter().find(|&&place| run.attempt.waits_for(place)) else { return };
        run.attempt.halt(Halt::Spoilt);
        self.host.suspect_list.strike(self.node(lost));
        self.follow_up(coordinator);
    }
}

impl<O: Send> Run<O> {
    /// Whether the attempt may yet give a result.
    pub(super) fn is_alive(&self) -> bool {
        self.attempt.is_running() && self.waited < STALL && !self.is_orphaned()
    }

    pub(super) fn is_orphaned(&self) -> bool {
        self.lost.contains(&self.attempt.setting.plan.coordinator)
    }
}
