//! The attacks that are made by rewriting, withholding and inventing messages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_committee::handover::{Mailbox, Protest, Waybill};
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::{Header, Note};
use ledgerline_committee::{Input, Keys, Moment, Place, Plan, Task, Ticket};
use ledgerline_sharing::{Digest, Fp, Prg, dealing};

use super::{Attack, Liar, babble, redeal, repledge, spoil_parcel};
use crate::sim::Tap;

/// How many attempts a tyrant starts. It would never stop, but a simulation has to.
const TYRANNY: u32 = 12;

/// A liar's links.
pub struct LyingTap {
    liar: Arc<Liar>,
    task: Arc<Task>,
    me: Place,
    keys: Arc<Keys>,
    accomplices: Vec<Place>,
    coins: Prg,
    /// The attempts in which a staller has fallen silent.
    stalled: BTreeSet<Digest>,
    /// A tyrant's roll call, and the plans that it has made.
    present: BTreeMap<Place, (Ticket, Vec<Input>)>,
    plans: Vec<Plan>,
    called: u32,
}

impl LyingTap {
    /// Taps the links of the liar at `me`, who knows its `accomplices`.
    pub fn new(liar: Arc<Liar>, task: Arc<Task>, me: Place, keys: Arc<Keys>, accomplices: Vec<Place>) -> Self {
        let coins = Prg::new(&liar.seed.derive(&"tap"));
        let (stalled, present, plans) = Default::default();
        Self { liar, task, me, keys, accomplices, coins, stalled, present, plans, called: 0 }
    }

    /// What `to` gets in place of one of the liar's own notes.
    fn own_note(&mut self, to: Place, note: Note, parcel: Option<Bytes>) -> Option<Word> {
        let (at, key) = (moment(note.header()), &self.keys);
        let Some(mut coins) = self.liar.chance(at) else { return Some(Word::Note { note, parcel }) };
        let victim = self.liar.victim(at, self.me, self.task.committee.n());
        let slighted = slights(self.liar.attack, at.attempt, self.task.committee.n(), victim, to);
        let (note, parcel) = match self.liar.attack {
            Attack::BadParcel if at.purpose.scatters() => {
                self.liar.confess(at);
                let (note, ragged) = repledge(&note, victim, &[0], key)?;
                (note, if to == victim { Some(ragged) } else { parcel })
            }
            Attack::TwoFaced if at.purpose.scatters() && slighted => {
                self.liar.confess(at);
                (repledge(&note, self.me % self.task.committee.n(), &[], key)?.0, parcel)
            }
            Attack::BadParcel if at.purpose.deals() => {
                let (note, mut parcels) = redeal(&note, key, &mut coins)?;
                self.liar.confess(at);
                (spoil_parcel(&note, &mut parcels, victim, key)?, parcels.get(to).cloned())
            }
            Attack::TwoFaced if at.purpose.deals() && slighted => {
                self.liar.confess(at);
                redeal(&note, key, &mut coins).map(|(note, parcels)| (note, parcels.get(to).cloned()))?
            }
            Attack::TwoFaced if !note.body.is_empty() && slighted => {
                self.liar.confess(at);
                let body = Fp::as_bytes(&coins.elements(note.body.len() / 8)).to_vec();
                (Note::new(*note.header(), body.into(), key), None)
            }
            Attack::Scribbler => {
                self.liar.confess(at);
                let len =
                    if note.body.is_empty() || coins.below(2) == 0 { note.body.len() + 8 } else { note.body.len() };
                (Note::new(*note.header(), vec![0xff; len].into(), key), parcel)
            }
            Attack::Grudging | Attack::Withholder | Attack::Garbler if slighted => return None,
            Attack::Staller => {
                self.stalled.insert(at.attempt);
                return None;
            }
            _ => (note, parcel),
        };
        Some(Word::Note { note, parcel })
    }

    fn rewrite(&mut self, to: Place, word: Word) -> Option<Word> {
        match (self.liar.attack, word) {
            (_, Word::Note { note, parcel }) if note.header().speaker == self.me => self.own_note(to, note, parcel),
            // These would hand over the version that the honest worker inside made, and give the game away.
            (
                Attack::Withholder | Attack::BadParcel | Attack::TwoFaced | Attack::Scribbler,
                Word::Handover { .. } | Word::Differs(_),
            ) => None,
            (Attack::Garbler, Word::Handover { note, waybill, .. }) if note.header().speaker == self.me => {
                self.liar.confess(moment(note.header()));
                let ciphertext = Bytes::copy_from_slice(&self.coins.bytes::<80>());
                let waybill = Waybill::new(waybill.dealing, waybill.member, waybill.mailbox, &ciphertext, &self.keys);
                Some(Word::Handover { note, waybill, ciphertext })
            }
            (_, word) => Some(word),
        }
    }

    fn accuse_falsely(&mut self, attempt: Digest, step: usize, word: &Word) -> Vec<Envelope> {
        let word = match word {
            Word::Note { note, parcel: Some(_) } if self.liar.chance(moment(note.header())).is_some() => {
                let mailbox = Mailbox::new(&dealing::label(&note.header().context(), self.me), &self.keys.epoch);
                Word::Missing(vec![note.header().speaker], vec![mailbox])
            }
            Word::Handover { waybill, .. }
                if waybill.member == self.me && !self.accomplices.contains(&waybill.dealing.speaker) =>
            {
                self.liar.confess(moment(&waybill.dealing));
                Word::Rejected(Protest::new(*waybill, &self.keys))
            }
            _ => return Vec::new(),
        };
        self.to_all(&Message::Step { attempt, step, word: Box::new(word) })
    }

    /// Calls the roll whenever anybody else is heard from, and plans as soon as it can.
    fn tyrannise(&mut self, from: Place, message: &Message) -> Vec<Envelope> {
        const FIRST_SERIAL: u32 = 1000;
        if let Message::Present { serial, ticket, holdings } = message
            && *serial == FIRST_SERIAL + self.called
        {
            self.present.insert(from, (*ticket, holdings.clone()));
            let members = self.present.keys().filter(|&&place| self.task.computes(place)).count();
            if members + 1 < self.task.committee.quorum() {
                return Vec::new();
            }
            let present = std::mem::take(&mut self.present);
            let inputs = present.values().map(|answer| answer.1.clone()).max().unwrap_or_default();
            let mut roll: Vec<_> = present.into_iter().map(|(place, answer)| (place, answer.0)).collect();
            roll.push((self.me, Ticket([0; 16])));
            roll.sort_by_key(|entry| !self.accomplices.contains(&entry.0));
            self.plans.push(Plan { coordinator: self.me, serial: u32::MAX, roll, inputs });
            return self
                .plans
                .iter()
                .rev()
                .take(2)
                .flat_map(|plan| self.to_all(&Message::Plan(plan.clone())))
                .collect();
        }
        if self.called == TYRANNY
            || !matches!(message, Message::Call { .. } | Message::Plan(_))
            || !self.task.computes(self.me)
        {
            return Vec::new();
        }
        (self.called, self.present) = (self.called + 1, BTreeMap::new());
        self.to_all(&Message::Call { serial: FIRST_SERIAL + self.called })
    }

    /// Sometimes, a damaged copy for somebody.
    fn babble(&mut self, envelope: &Envelope) -> Option<Envelope> {
        let to =
            if self.coins.below(2) == 0 { envelope.to } else { self.coins.below(self.task.places() as u64) as usize };
        let copy = babble(&Envelope { from: self.me, to, ..envelope.clone() }, &mut self.coins)?;
        (!self.accomplices.contains(&copy.to)).then_some(copy)
    }

    fn to_all(&self, message: &Message) -> Vec<Envelope> {
        to_all(&self.task, self.me, message)
    }
}

/// A copy of a message for each of a task's other places.
pub fn to_all(task: &Task, from: Place, message: &Message) -> Vec<Envelope> {
    let (others, task) = ((0..task.places()).filter(|&to| to != from), task.id());
    others.map(|to| Envelope { task, from, to, message: message.clone() }).collect()
}

impl Tap for LyingTap {
    fn outgoing(&mut self, envelope: Envelope) -> Vec<Envelope> {
        let babbled = (self.liar.attack == Attack::Babbler).then(|| self.babble(&envelope)).flatten();
        let message = match envelope.message {
            _ if self.liar.attack == Attack::Mute => None,
            // Liars do not help to name each other, or themselves.
            Message::Verdict(_) => None,
            Message::Step { attempt, .. } if self.stalled.contains(&attempt) => None,
            Message::Step { attempt, step, word } => {
                self.rewrite(envelope.to, *word).map(|word| Message::Step { attempt, step, word: Box::new(word) })
            }
            other => Some(other),
        };
        babbled.into_iter().chain(message.map(|message| Envelope { message, ..envelope })).collect()
    }

    fn incoming(&mut self, envelope: &Envelope) -> Vec<Envelope> {
        match (self.liar.attack, &envelope.message) {
            (Attack::FalseAccuser, Message::Step { attempt, step, word }) => self.accuse_falsely(*attempt, *step, word),
            (Attack::Tyrant, message) => self.tyrannise(envelope.from, message),
            (Attack::Babbler, _) if self.coins.below(2) == 0 => Vec::from_iter(self.babble(envelope)),
            _ => Vec::new(),
        }
    }
}

fn moment(header: &Header) -> Moment {
    Moment { attempt: header.attempt, step: header.step, purpose: header.purpose }
}

/// Whether the liar treats `to` as it does its victim. If a quorum saw its second face, they would rightly take that for its only one.
fn slights(attack: Attack, attempt: Digest, n: usize, victim: Place, to: Place) -> bool {
    let is_drawn = |place: &Place| *place == victim || Digest::of("slight", &(attempt, place)).0[0] < 100;
    let is_quorum = attack == Attack::TwoFaced && (0..n).filter(is_drawn).count() > n / 3 * 2;
    if is_quorum { to == victim } else { is_drawn(&to) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_two_faced_liar_shows_its_second_face_to_some_and_never_to_a_quorum() {
        for (n, number) in [4, 7, 13].into_iter().flat_map(|n| (0..1000u32).map(move |number| (n, number))) {
            let shown = (0..n).filter(|&to| slights(Attack::TwoFaced, Digest::of("attempt", &number), n, 1, to));
            assert!((1..=n / 3 * 2).contains(&shown.count()));
        }
    }
}
