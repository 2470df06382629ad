//! "I never got it", settled without dropping both sides and without publishing anybody's share.
//!
//! The member tells the witnesses. They pass on the public notes that they hold. For a parcel they turn to its dealer,
//! which from then on is in debt until it hands the parcel over, encrypted to a key that the member made for it. If that is
//! unusable, the member names the dealer by publishing the key. It also signs a rejection, which brings the debt back: the dealer
//! can clear that only by proving the complaint false.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledgerline_sharing::{Digest, Seed, dealing};

use super::Attempt;
use crate::exchange::Round;
use crate::handover::{Mailbox, Protest, Waybill};
use crate::message::Word;
use crate::note::{Note, dealing_context};
use crate::{EpochKey, EpochSecret, Evidence, Place};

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
    /// As a member: the speakers who have themselves sent it a note with no parcel. Anybody could pass one on.
    pub bare: BTreeSet<Place>,
}

impl Witnessed {
    pub fn bytes(&self) -> usize {
        self.parcels.iter().flatten().map(Bytes::len).sum()
    }
}

#[derive(Clone, PartialEq)]
enum Case {
    /// The member lacks a public note, which this witness has not yet been able to pass on.
    Wanted,
    /// The dealer owes the parcel.
    Demanded(Box<Mailbox>),
    Served,
    /// The dealer owes a proof that the rejection is false.
    Disputed(Box<Protest>),
}

impl<O: Send> Attempt<O> {
    /// The coordinator and the next t members: at least one is honest.
    fn witnesses(&self) -> Vec<Place> {
        let (plan, task) = (&self.setting.plan, &self.setting.task);
        let others = plan.members(task).into_iter().filter(|&member| member != plan.coordinator);
        [plan.coordinator].into_iter().chain(others).take(task.committee.t() + 1).collect()
    }

    /// A timeout has passed without progress: complain of what is missing, and press the debtors.
    pub fn grumble(&mut self) {
        self.complain();
        for (step, member, dealer) in self.debts() {
            self.press(step, member, dealer);
        }
    }

    /// A broken link would else cost a timeout at every step. Nor does a parcel follow once its dealer has [said its note again](Self::say_again).
    pub(super) fn complain_early(&mut self) {
        let Some(step) = self.steps.last().filter(|step| step.witnessed.complaints == 0) else { return };
        let is_bare = |speaker: &Place| self.setting.task.senders.is_some() && step.witnessed.bare.contains(speaker);
        let missing = step.missing();
        if !missing.is_empty() && missing.iter().all(|speaker| self.cut_off.contains(speaker) || is_bare(speaker)) {
            self.complain();
        }
    }

    /// Sends this member's notes again to one whose link has broken with some on their way. It asks for any parcel that it lacks, since
    /// it may have restarted, and have no use for them.
    pub fn say_again(&mut self, place: Place) {
        let setting = self.setting.clone();
        for index in (0..self.steps.len()).filter(|_| setting.plan.everybody().any(|it| it == place)) {
            let step = &self.steps[index];
            let note = step.notes.get(&setting.me).filter(|_| step.round.overheard || setting.is_owed_parcels(place));
            if let Some(note) = note.cloned() {
                self.send(place, index, Word::Note { note, parcel: None });
            }
        }
    }

    fn complain(&mut self) {
        let Some(index) = self.steps.len().checked_sub(1).filter(|_| self.is_running()) else { return };
        let step = &mut self.steps[index];
        step.witnessed.complaints += 1;
        // The coordinator alone nearly always does, and each further witness costs the dealer a copy.
        let (missing, asked) = (step.missing(), if step.witnessed.complaints == 1 { 1 } else { usize::MAX });
        let wants_parcels = step.round.purpose.deals() && self.setting.task.computes(self.setting.me);
        let mailbox = |&dealer| Mailbox::new(&self.label(index, dealer, self.setting.me), &self.setting.keys.epoch);
        let mailboxes = Vec::from_iter(missing.iter().filter(|_| wants_parcels).map(mailbox));
        for witness in self.witnesses().into_iter().take(asked) {
            self.send(witness, index, Word::Missing(missing.clone(), mailboxes.clone()));
        }
        self.cut_off.extend(missing.into_iter().filter(|&speaker| speaker != self.setting.me));
    }

    /// Says that nothing is missing from the step just finished. That gives the coordinator a reason to wait, and so it does
    /// any followers who hear no steps.
    pub fn report(&mut self) {
        let Some(finished) = self.steps.len().checked_sub(2).filter(|_| self.is_running()) else { return };
        let setting = self.setting.clone();
        for place in setting.plan.members(&setting.task).into_iter().filter(|&place| place != setting.me) {
            if place == setting.plan.coordinator || !setting.is_owed_parcels(place) {
                self.send(place, finished, Word::Missing(Vec::new(), Vec::new()));
            }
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

    /// Those whose shares have come in its last opening. That waits only for the first 2t+1.
    pub fn prompt_openers(&self) -> impl Iterator<Item = Place> {
        self.steps.iter().rfind(|step| step.round.purpose.opens()).into_iter().flat_map(|step| &step.heard).copied()
    }

    /// The speakers that this member has not heard in its current step.
    fn awaited(&self) -> Vec<Place> {
        self.steps.last().filter(|_| self.is_running()).map_or_else(Vec::new, |current| current.missing())
    }

    /// Step, member and dealer, earliest first.
    pub fn debts(&self) -> Vec<(usize, Place, Place)> {
        let steps = self.steps.iter().enumerate();
        let cases = steps.flat_map(|(index, step)| step.witnessed.cases.iter().map(move |case| (index, case)));
        let debts = cases.filter(|(_, (_, case))| matches!(case, Case::Demanded(_) | Case::Disputed(_)));
        debts.map(|(index, (&(member, dealer), _))| (index, member, dealer)).collect()
    }

    pub(super) fn hear_complaint(&mut self, index: usize, member: Place, speakers: &[Place], mailboxes: &[Mailbox]) {
        let (setting, witnesses) = (self.setting.clone(), self.witnesses());
        if !witnesses.contains(&setting.me) || !setting.plan.everybody().any(|place| place == member) {
            return;
        }
        let step = &mut self.steps[index];
        let (round, witnessed) = (&step.round, &mut step.witnessed);
        let (computes, lacked) =
            (setting.is_owed_parcels(member), |speaker| speakers.iter().position(|&it| it == speaker));
        let lacked = Vec::from_iter(round.speakers.iter().filter_map(|&speaker| Some((speaker, lacked(speaker)?))));
        let wants_parcels = computes && round.purpose.deals();
        if (computes || (round.overheard && !setting.task.computes(member))) && witnessed.complainers.insert(member) {
            for &(speaker, position) in &lacked {
                let case = match mailboxes.get(position) {
                    _ if !wants_parcels => Case::Wanted,
                    Some(mailbox) if self.is_usable(index, speaker, member, mailbox) => {
                        Case::Demanded(Box::new(*mailbox))
                    }
                    _ => continue,
                };
                self.steps[index].witnessed.cases.insert((member, speaker), case);
            }
            self.case_moved();
        }
        lacked.into_iter().for_each(|(speaker, _)| self.press(index, member, speaker));
    }

    /// No dealer would encrypt to a forged key, or could to a degenerate one, and none should be blamed for that.
    fn is_usable(&self, step: usize, dealer: Place, member: Place, mailbox: &Mailbox) -> bool {
        mailbox.is_genuine(&self.setting.task, member, &self.label(step, dealer, member))
            && mailbox.key.encrypt(&Digest::default(), &[], &Seed([0; 32])).is_some()
    }

    /// Gives the coordinator more time before it strikes anybody. Any other witness keeps its clock, or liars could keep
    /// it too busy to make its own complaint, and have it struck.
    fn case_moved(&mut self) {
        self.effects.progress |= self.setting.me == self.setting.plan.coordinator;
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
        let note = step.notes.get(&speaker).map(|note| Word::Note { note: note.clone(), parcel: None });
        match (case.clone(), note) {
            (Case::Wanted, Some(word)) => {
                *case = Case::Served;
                self.send(member, index, word);
            }
            (Case::Demanded(mailbox), _) => self.send(speaker, index, Word::Demand(member, *mailbox)),
            (Case::Disputed(protest), _) => self.send(speaker, index, Word::Rejected(*protest)),
            (Case::Wanted | Case::Served, _) => {}
        }
    }

    /// As the dealer, meets a witness's demand.
    pub(super) fn hand_over(&mut self, index: usize, witness: Place, member: Place, mailbox: Mailbox) {
        let (setting, is_witness) = (self.setting.clone(), self.witnesses().contains(&witness));
        let (label, step) = (self.label(index, setting.me, member), &mut self.steps[index]);
        let Some(note) = step.notes.get(&setting.me).cloned() else { return };
        let is_new = is_witness && setting.is_owed_parcels(member) && step.witnessed.handed.insert((witness, member));
        if is_new
            && mailbox.is_genuine(&setting.task, member, &label)
            && let Some(parcel) = self.parcel(index, member)
            && let Some(ciphertext) = mailbox.key.encrypt(&label, &parcel, &self.randomness(index, member, mailbox))
        {
            let waybill = Waybill::new(*note.header(), member, mailbox, &ciphertext, &setting.keys);
            self.send(witness, index, Word::Handover { note, waybill, ciphertext: ciphertext.into() });
        }
    }

    /// As a witness, passes a parcel on; as its member, opens it.
    pub(super) fn take_handover(&mut self, index: usize, from: Place, note: Note, waybill: Waybill, ciphertext: Bytes) {
        let (setting, (member, dealer)) = (self.setting.clone(), (waybill.member, note.header().speaker));
        let demanded = matches!(self.steps[index].witnessed.cases.get(&(member, dealer)), Some(Case::Demanded(_)));
        let signed_for = || {
            waybill.dealing == *note.header()
                && waybill.ciphertext == dealing::hash(&ciphertext)
                && waybill.is_genuine()
        };
        let Round { purpose, len, .. } = self.steps[index].round;
        let fits = purpose.deals() && ciphertext.len() <= dealing::longest_parcel(len) + EpochKey::OVERHEAD;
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
            self.open_handover(index, if demanded { member } else { from }, note, waybill, ciphertext);
        }
    }

    fn open_handover(&mut self, index: usize, witness: Place, note: Note, waybill: Waybill, ciphertext: Bytes) {
        let (setting, dealer) = (self.setting.clone(), note.header().speaker);
        let secret = Mailbox::secret(&waybill.label(), &setting.keys.epoch);
        if let Some(parcel) = EpochSecret::new(&secret).decrypt(&waybill.label(), &ciphertext) {
            self.take_note(index, note.clone(), Some(parcel.into()));
        }
        // A member that has lost its epoch key cannot tell whose fault this is, and would be named for a guess.
        let has_key = setting.task.member(setting.me) == Some(&setting.keys.member());
        if has_key && !self.steps[index].heard.contains(&dealer) {
            // Every handover gets its answer: a witness that heard none would take the debt for paid.
            self.send(witness, index, Word::Rejected(Protest::new(waybill, &setting.keys)));
            self.accuse(dealer, Evidence::BadHandover { note, waybill, ciphertext, secret });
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
                let randomness = self.randomness(index, member, rejection.waybill.mailbox);
                self.accuse(member, Evidence::FalseComplaint { note, rejection, parcel, randomness });
            }
        } else if let Some(case @ (Case::Demanded(_) | Case::Served)) =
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

    fn label(&self, step: usize, dealer: Place, member: Place) -> Digest {
        dealing::label(&dealing_context(&self.setting.id, step, dealer), member)
    }

    fn randomness(&self, step: usize, member: Place, mailbox: Mailbox) -> Seed {
        self.secret.derive(&("handover", step, member, mailbox.key))
    }
}
