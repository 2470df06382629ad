//! "I never got it", settled without dropping both sides and without publishing anybody's share.
//!
//! The member tells the witnesses. They pass on the public notes that they hold. For a parcel they turn to its dealer,
//! which from then on is in debt until it hands the parcel over, encrypted to the member. If the member signs that it is
//! unusable, the debt is back, and the dealer can clear it only by proving the complaint false.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledgerline_sharing::{Digest, Seed, dealing};

use super::Attempt;
use crate::exchange::Round;
use crate::message::Word;
use crate::note::{Note, Protest, Waybill};
use crate::{EpochKey, Evidence, Place};

/// The complaints about one step.
#[derive(Default)]
pub(super) struct Witnessed {
    /// As a witness, by member and speaker. A member's first complaint fixes the speakers, so it cannot stall by drips.
    cases: BTreeMap<(Place, Place), Case>,
    complainers: BTreeSet<Place>,
    /// As a dealer, by witness and member: each demand is met once.
    handed: BTreeSet<(Place, Place)>,
    /// As a dealer, its parcels, once one has been demanded: a demand is short, and dealing again is not cheap.
    parcels: Option<Vec<Bytes>>,
    /// As a member: how often it has complained.
    complaints: usize,
}

#[derive(Clone, PartialEq)]
enum Case {
    /// The member lacks a public note, which this witness has not yet been able to pass on.
    Wanted,
    /// The dealer owes the parcel.
    Demanded,
    Served,
    /// The dealer owes a proof that the rejection is false.
    Disputed(Box<Protest>),
}

impl<O: Send> Attempt<O> {
    /// The conductor and the next t members: at least one is honest.
    fn witnesses(&self) -> Vec<Place> {
        let (plan, task) = (&self.setting.plan, &self.setting.task);
        let others = plan.members(task).into_iter().filter(|&member| member != plan.conductor);
        [plan.conductor].into_iter().chain(others).take(task.committee.t() + 1).collect()
    }

    /// A timeout has passed without progress: complain of what is missing, and press the debtors.
    pub fn grumble(&mut self) {
        if let Some(index) = self.steps.len().checked_sub(1).filter(|_| self.is_running()) {
            let step = &mut self.steps[index];
            step.witnessed.complaints += 1;
            // The conductor alone nearly always does, and each further witness costs the dealer a copy.
            let (missing, asked) = (step.missing(), if step.witnessed.complaints == 1 { 1 } else { usize::MAX });
            for witness in self.witnesses().into_iter().take(asked) {
                self.send(witness, index, Word::Missing(missing.clone()));
            }
        }
        for (step, member, dealer) in self.debts() {
            self.press(step, member, dealer);
        }
    }

    /// Says that nothing is missing from the step just finished, which gives the conductor a reason to wait.
    pub fn report(&mut self) {
        if let Some(finished) = self.steps.len().checked_sub(2).filter(|_| self.is_running()) {
            self.send(self.setting.plan.conductor, finished, Word::Missing(Vec::new()));
        }
    }

    /// Whom a stalled attempt waits for: the debtors of its earliest step in debt, else the silent of its current step.
    /// Once the network is timely these are never honest, for an honest member is only ever held up by an earlier debt.
    pub fn holding_up(&self, is_barred: impl Fn(Place) -> bool) -> Vec<Place> {
        let debts: Vec<_> = self.debts().into_iter().filter(|&(_, member, _)| !is_barred(member)).collect();
        match debts.first() {
            Some(first) => {
                // Nor has a later debtor any excuse, if it has been heard in that step.
                let is_due = |it: &&(usize, Place, Place)| it.0 == first.0 || self.steps[it.0].heard.contains(&it.2);
                Vec::from_iter(BTreeSet::from_iter(debts.iter().filter(is_due).map(|it| it.2)))
            }
            None => self.awaited(),
        }
    }

    /// Whether those who hold it up may be waiting for a liar themselves. They cannot be in the first step, or if they
    /// owe this witness a parcel.
    pub fn has_excuse(&self) -> bool {
        self.has_reached(1) && self.debts().is_empty()
    }

    /// The speakers that this member has not heard in its current step.
    fn awaited(&self) -> Vec<Place> {
        self.steps.last().filter(|_| self.is_running()).map_or_else(Vec::new, |current| current.missing())
    }

    /// Step, member and dealer, earliest first.
    pub fn debts(&self) -> Vec<(usize, Place, Place)> {
        let steps = self.steps.iter().enumerate();
        let cases = steps.flat_map(|(index, step)| step.witnessed.cases.iter().map(move |case| (index, case)));
        let debts = cases.filter(|(_, (_, case))| matches!(case, Case::Demanded | Case::Disputed(_)));
        debts.map(|(index, (&(member, dealer), _))| (index, member, dealer)).collect()
    }

    pub(super) fn hear_complaint(&mut self, index: usize, member: Place, speakers: &[Place]) {
        let (setting, witnesses) = (self.setting.clone(), self.witnesses());
        if !witnesses.contains(&setting.me) || !setting.plan.everybody().any(|place| place == member) {
            return;
        }
        let step = &mut self.steps[index];
        let (computes, overheard) = (setting.task.computes(member), step.round.overheard);
        let speakers: Vec<_> = step.round.speakers.iter().copied().filter(|s| speakers.contains(s)).collect();
        if (computes || overheard) && step.witnessed.complainers.insert(member) {
            let case = if computes && step.round.purpose.deals() { Case::Demanded } else { Case::Wanted };
            // No dealer could encrypt to a degenerate key, and none should be blamed for that.
            let key = setting.task.member(member).map(|member| member.epoch_key);
            if case == Case::Wanted
                || key.is_some_and(|key| key.encrypt(&Digest::default(), &[], &Seed([0; 32])).is_some())
            {
                step.witnessed.cases.extend(speakers.iter().map(|&speaker| ((member, speaker), case.clone())));
                self.case_moved();
            }
        }
        speakers.into_iter().for_each(|speaker| self.press(index, member, speaker));
    }

    /// Gives the conductor more time before it strikes anybody. Any other witness keeps its clock, or liars could keep
    /// it too busy to make its own complaint, and have it struck.
    fn case_moved(&mut self) {
        self.effects.progress |= self.setting.me == self.setting.plan.conductor;
    }

    /// As a witness, serves those who wanted a note that has only now come. They may have stopped asking.
    pub(super) fn pass_on(&mut self, index: usize, speaker: Place) {
        let cases = self.steps[index].witnessed.cases.iter();
        let wanting = cases.filter(|(parties, case)| parties.1 == speaker && **case == Case::Wanted);
        for (member, _) in Vec::from_iter(wanting.map(|(&parties, _)| parties)) {
            self.press(index, member, speaker);
        }
    }

    /// Moves one case on, as far as this witness can.
    fn press(&mut self, index: usize, member: Place, speaker: Place) {
        let step = &mut self.steps[index];
        let Some(case) = step.witnessed.cases.get_mut(&(member, speaker)) else { return };
        match (case.clone(), step.notes.get(&speaker).cloned()) {
            (Case::Wanted, Some(note)) => {
                *case = Case::Served;
                self.send(member, index, Word::Note { note, parcel: None });
            }
            (Case::Demanded, _) => self.send(speaker, index, Word::Demand(member)),
            (Case::Disputed(protest), _) => self.send(speaker, index, Word::Rejected(*protest)),
            (Case::Wanted | Case::Served, _) => {}
        }
    }

    /// As the dealer, meets a witness's demand.
    pub(super) fn hand_over(&mut self, index: usize, witness: Place, member: Place) {
        let (setting, randomness) = (self.setting.clone(), self.randomness(index, member));
        let is_witness = self.witnesses().contains(&witness);
        let step = &mut self.steps[index];
        let Some(note) = step.notes.get(&setting.me).cloned() else { return };
        if !is_witness || !setting.task.computes(member) || !step.witnessed.handed.insert((witness, member)) {
            return;
        }
        let Some(parcel) = &self.parcel(index, member) else { return };
        let label = dealing::label(&note.header().context(), member);
        if let Some(ciphertext) = setting.task.committee.members[member].epoch_key.encrypt(&label, parcel, &randomness)
        {
            let waybill = Waybill::new(*note.header(), member, &ciphertext, &setting.keys.signing);
            self.send(witness, index, Word::Handover { note, waybill, ciphertext: ciphertext.into() });
        }
    }

    /// As a witness, passes a parcel on; as its member, opens it.
    pub(super) fn take_handover(&mut self, index: usize, from: Place, note: Note, waybill: Waybill, ciphertext: Bytes) {
        let (setting, (member, dealer)) = (self.setting.clone(), (waybill.member, note.header().speaker));
        let demanded = self.steps[index].witnessed.cases.get(&(member, dealer)) == Some(&Case::Demanded);
        let signed_for = || {
            waybill.dealing == *note.header()
                && waybill.ciphertext == dealing::hash(&ciphertext)
                && waybill.is_genuine(&setting.task)
        };
        let Round { purpose, len, .. } = self.steps[index].round;
        let fits = purpose.deals()
            && ciphertext.len() <= dealing::longest_parcel(len) + EpochKey::OVERHEAD
            && note.commitment().is_some_and(|c| c.fits(setting.task.committee.n(), len));
        if !(demanded || member == setting.me) || !self.record(index, &note) || !fits || !signed_for() {
            return;
        }
        if demanded {
            self.steps[index].witnessed.cases.insert((member, dealer), Case::Served);
            self.case_moved();
        }
        if member != setting.me {
            self.send(member, index, Word::Handover { note, waybill, ciphertext });
        } else if setting.task.computes(member) {
            self.open_handover(index, if demanded { member } else { from }, note, waybill, &ciphertext);
        }
    }

    fn open_handover(&mut self, index: usize, witness: Place, note: Note, waybill: Waybill, ciphertext: &[u8]) {
        let (setting, dealer) = (self.setting.clone(), note.header().speaker);
        if let Some(parcel) = setting.keys.epoch.decrypt(&waybill.label(), ciphertext) {
            self.take_note(index, note, Some(parcel.into()));
        }
        // A member that has lost its epoch key cannot tell whose fault this is, and would be named for a guess.
        let has_key = setting.task.member(setting.me) == Some(&setting.keys.member());
        // Every handover gets its answer: a witness that heard none would take the debt for paid.
        if has_key && !self.steps[index].heard.contains(&dealer) && !self.accused.contains(&dealer) {
            self.send(witness, index, Word::Rejected(Protest::new(waybill, &setting.keys)));
        }
    }

    /// As the dealer, refutes a rejection; as a witness, asks the dealer to.
    pub(super) fn hear_rejection(&mut self, index: usize, protest: Protest) {
        let rejection = protest.rejection;
        let (Waybill { dealing, member, .. }, step) = (rejection.waybill, &mut self.steps[index]);
        let Some(note) = step.notes.get(&dealing.speaker).filter(|note| *note.header() == dealing).cloned() else {
            return;
        };
        if !protest.is_genuine(&self.setting.task) {
            return;
        }
        if dealing.speaker == self.setting.me {
            // Only a liar rejects what an honest dealer signed for, so this parcel is no secret from the liars.
            if let Some(parcel) = (!self.accused.contains(&member)).then(|| self.parcel(index, member)).flatten() {
                let randomness = self.randomness(index, member);
                self.accuse(member, Evidence::FalseComplaint { note, rejection, parcel, randomness });
            }
        } else if let Some(case @ (Case::Demanded | Case::Served)) =
            step.witnessed.cases.get_mut(&(member, dealing.speaker))
        {
            *case = Case::Disputed(Box::new(protest));
            self.case_moved();
            self.press(index, member, dealing.speaker);
        }
    }

    fn parcel(&mut self, step: usize, member: Place) -> Option<Bytes> {
        if let Some(dealt) = self.steps[step].dealt.take() {
            self.steps[step].witnessed.parcels = self.dealing(step, &dealt).map(|dealing| dealing.parcels);
        }
        self.steps[step].witnessed.parcels.as_ref()?.get(member).cloned()
    }

    fn randomness(&self, step: usize, member: Place) -> Seed {
        self.secret.derive(&("handover", step, member))
    }
}
