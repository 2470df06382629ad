//! Having a disputed piece shown, though the end that lied says nothing more.
//!
//! Its receiver shows it unasked. Its sender may have left before anything was opened, so it is summoned, and believes t+1
//! members. The sender's commitment tells the true piece from any other, so it does not matter who brings it.

use bytes::Bytes;
use ledgerline_sharing::{Digest, Fp, dealing};

use super::Attempt;
use crate::Place;
use crate::message::{Summons, Word};
use crate::note::dealing_context;

impl<O: Send> Attempt<O> {
    /// If the current step is a hearing, asks the sender for the piece.
    pub(super) fn summon(&mut self) {
        let hearing = self.steps.len() - 1;
        if let Some((step, sender, receiver)) = self.dispute(hearing) {
            let summons =
                Summons::new(&self.label(step, sender, receiver), receiver, hearing, &self.setting.keys.epoch);
            self.send(sender, step, Word::Summons(summons));
        }
    }

    /// As the receiver, shows the piece to all the members.
    pub(super) fn show_piece(&mut self, piece: &[Fp]) {
        let hearing = self.steps.len() - 1;
        let Some((step, sender, receiver)) = self.dispute(hearing) else { return };
        let parcel = Bytes::from([&self.label(step, sender, receiver).0, Fp::as_bytes(piece)].concat());
        for member in self.setting.plan.members(&self.setting.task) {
            self.send(member, hearing, Word::Shown(parcel.clone()));
        }
    }

    /// As the sender, shows a piece to each member that asks, once an honest one must be among them.
    pub(super) fn hear_summons(&mut self, step: usize, from: Place, summons: Summons) {
        let (setting, receiver) = (self.setting.clone(), summons.receiver);
        let (label, here) = (self.label(step, setting.me, receiver), &mut self.steps[step]);
        if !here.round.purpose.scatters() || !setting.task.computes(from) || here.summonses.contains_key(&from) {
            return;
        }
        let is_genuine = summons.is_genuine(&setting.task, from, &label);
        here.summonses.insert(from, is_genuine.then_some(summons));
        let alike = here.summonses.iter().filter_map(|(&member, &summons)| Some((member, summons?)));
        let alike = Vec::from_iter(alike.filter(|(_, summons)| summons.receiver == receiver));
        let needed = setting.task.committee.t() + 1;
        if is_genuine
            && alike.len() >= needed
            && let Some(parcel) = self.parcel(step, receiver)
        {
            for (member, summons) in alike.iter().filter(|(member, _)| alike.len() == needed || *member == from) {
                self.send(*member, summons.hearing, Word::Shown(parcel.clone()));
            }
        }
    }

    /// Ends a hearing, if this is the parcel that it waits for. Each sender has one try.
    pub(super) fn take_exhibit(&mut self, hearing: usize, from: Place, parcel: Bytes) {
        let is_open = self.steps[hearing].exhibit.is_none() && self.steps[hearing].exhibitors.insert(from);
        let Some((step, sender, receiver)) = self.dispute(hearing).filter(|_| is_open) else { return };
        let note = self.steps[step].notes[&sender].clone();
        let Some(piece) = self.unpack(step, &note, receiver, parcel.clone()) else { return };
        self.steps[hearing].exhibit = Some(parcel);
        for end in [sender, receiver] {
            self.steps[hearing].hear(end, piece.clone());
            self.pass_on(hearing, end);
        }
    }

    /// If a step is a hearing: the step in which its piece was sent, its sender and its receiver.
    fn dispute(&self, hearing: usize) -> Option<(usize, Place, Place)> {
        let round = &self.steps[hearing].round;
        round.disputed.map(|step| (step, round.speakers[0], round.speakers[1]))
    }

    /// The label of a parcel in this attempt.
    pub(super) fn label(&self, step: usize, dealer: Place, member: Place) -> Digest {
        dealing::label(&dealing_context(&self.setting.id, step, dealer), member)
    }
}
