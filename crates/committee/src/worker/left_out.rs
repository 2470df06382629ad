//! Telling a member that a chunk was done without it. It would else wait for its turn, when nobody ahead of it will coordinate.

use std::collections::BTreeMap;

use super::{Event, Worker};
use crate::message::Message;
use crate::{Place, Plan, Program};

/// Who has told this member so, and whether each excuses it.
#[derive(Default)]
pub(super) struct Notices(BTreeMap<Place, bool>);

impl<P: Program> Worker<P> {
    /// Tells those whom a successful plan left out.
    pub(super) fn notify_left_out(&mut self, plan: &Plan) {
        if !self.program.is_chunk() {
            return;
        }
        let members = plan.members(&self.task);
        for place in (0..self.task.committee.n()).filter(|place| !members.contains(place)) {
            self.send(place, Message::LeftOut { excused: self.program.excuses(place) });
        }
    }

    /// It takes t+1 members who say the same, so that liars can neither call a task off nor have it done twice. Each has one say.
    pub(super) fn take_notice(&mut self, from: Place, excused: bool) {
        let was_settled = self.is_excused().is_some();
        if was_settled || !self.task.computes(from) {
            return;
        }
        self.notices.0.entry(from).or_insert(excused);
        if self.is_excused().is_some() {
            // The calls that it has put off are over.
            self.following.values_mut().for_each(|following| following.put_off = None);
        }
        match self.is_excused() {
            Some(true) => {
                self.coordinating.stop();
                self.events.push_back(Event::Excused);
            }
            Some(false) => {
                self.coordinating.stop_holding_back();
                self.coordinating.take_turn();
            }
            None => {}
        }
    }

    /// `None` unless it is known to have been left out.
    pub(super) fn is_excused(&self) -> Option<bool> {
        let saying = |excused: &bool| self.notices.0.values().filter(|&said| said == excused).count();
        [true, false].into_iter().find(|excused| saying(excused) > self.task.committee.t())
    }
}
