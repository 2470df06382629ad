//! Makes messages that are nearly right: modelled on real ones, odd in a few fields, and validly signed.

mod evidence;

use bytes::Bytes;
use ledgerline_committee::handover::{Mailbox, Protest, Waybill};
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::{Header, Note, Purpose, Signed};
use ledgerline_committee::{Input, Keys, Place, Plan, Ticket, Verdict};
use ledgerline_sharing::dealing::{self, Dealing};
use ledgerline_sharing::{Digest, Prg, Seed};

use super::Dice;
use crate::sim::Cast;

/// Some members' keys, and what they have seen.
pub struct Forger {
    /// What decides its choices.
    pub dice: Dice,
    cast: Cast,
    ours: Vec<Place>,
    coins: Prg,
    serial: u32,
    /// The latest answer of each place that has answered a call.
    present: Vec<(Place, Ticket)>,
    inputs: Vec<Input>,
    plans: Vec<Plan>,
    notes: Vec<(Note, Option<Bytes>)>,
    waybills: Vec<Waybill>,
    verdicts: Vec<Verdict>,
}

impl Forger {
    /// A forger with the keys of the places that are `ours`, of which there is at least one.
    pub fn new(cast: Cast, ours: Vec<Place>, dice: Dice) -> Self {
        let (serial, present, inputs, plans, notes, waybills, verdicts) = Default::default();
        Self {
            dice,
            cast,
            ours,
            coins: Prg::new(&Seed([0; 32])),
            serial,
            present,
            inputs,
            plans,
            notes,
            waybills,
            verdicts,
        }
    }

    /// Takes a real message as a model.
    pub fn observe(&mut self, envelope: &Envelope) {
        match envelope.message.clone() {
            Message::Call { serial } => self.serial = serial,
            Message::Present { ticket, holdings, .. } => {
                self.present.retain(|answer| answer.0 != envelope.from);
                self.present.push((envelope.from, ticket));
                self.inputs = self.inputs.clone().max(holdings);
            }
            Message::Plan(plan) => self.plans.push(plan),
            Message::Verdict(verdict) => self.verdicts.push(*verdict),
            Message::Step { word, .. } => match *word {
                Word::Note { note, parcel } => self.notes.push((note, parcel)),
                Word::Handover { waybill, .. } => self.waybills.push(waybill),
                _ => {}
            },
            Message::YourTurn | Message::Abstention(_) | Message::LeftOut { .. } => {}
        }
    }

    /// The kind of step that the work was last seen to be in.
    pub fn stage(&self) -> Option<Purpose> {
        self.notes.last().map(|(note, _)| note.header().purpose)
    }

    /// A message of any kind, to be sent by `from`.
    pub fn message(&mut self, from: Place) -> Option<Message> {
        let serial = self.dice.near(self.serial as usize) as u32;
        Some(match self.dice.below(16) {
            0 | 1 => Message::Call { serial },
            2 => Message::Present { serial, ticket: Ticket(self.coins.bytes()), holdings: self.inputs() },
            3 => Message::YourTurn,
            4 | 5 => Message::Plan(self.plan(from)),
            6 => Message::Verdict(Box::new(self.verdict()?)),
            _ => {
                let (model, parcel) = self.dice.recent(&self.notes)?;
                let Header { attempt, step, .. } = *model.header();
                Message::Step { attempt, step: self.dice.near(step), word: Box::new(self.word(from, model, parcel)?) }
            }
        })
    }

    fn word(&mut self, from: Place, model: Note, parcel: Option<Bytes>) -> Option<Word> {
        let (member, speaker) = (self.place(), model.header().speaker);
        Some(match self.dice.below(9) {
            0 => Word::Note { note: model, parcel },
            1 | 2 => {
                let (note, parcel) = self.note(&model, from, member);
                Word::Note { note, parcel }
            }
            3 => {
                let speakers = Vec::from_iter((0..self.dice.below(12)).map(|_| self.place()).chain([speaker]));
                let mailbox = |&speaker| self.mailbox(&Header { speaker, ..*model.header() }, from);
                let mut mailboxes = Vec::from_iter(speakers.iter().map(mailbox));
                self.dice.disturb(&mut mailboxes);
                Word::Missing(speakers, mailboxes)
            }
            4 => Word::Demand(member, self.mailbox(model.header(), member)),
            5 => {
                let (note, parcel) = if speaker == from { (model, parcel) } else { self.note(&model, from, member) };
                let (waybill, ciphertext) = self.waybill(&note, member, &parcel.unwrap_or_default());
                Word::Handover { note, waybill, ciphertext }
            }
            6 => Word::Rejected(self.protest(&model)),
            7 => Word::Dispute,
            _ => Word::Differs(vec![
                model.signed,
                self.signed(*model.header(), from),
                self.signed(*model.header(), from),
            ]),
        })
    }

    /// A note like `model` in the name of `speaker`, with a parcel for `member` if it is a dealing.
    pub fn note(&mut self, model: &Note, speaker: Place, member: Place) -> (Note, Option<Bytes>) {
        let header = self.signed(*model.header(), speaker).header;
        let (mut body, mut parcel) = (model.body.to_vec(), None);
        if let Some(like) =
            model.commitment().filter(|like| like.fits(self.cast.task.committee.n(), like.len.min(1 << 16) as usize))
        {
            let values = self.coins.elements(like.len as usize);
            let Dealing { mut commitment, parcels } =
                Dealing::new(&header.context(), like.hashes.len(), self.dice.below(8), &values, &mut self.coins);
            parcel = parcels.get(member).map(|parcel| self.garbled(parcel, 64));
            commitment
                .hashes
                .iter_mut()
                .skip(member)
                .zip(&parcel)
                .for_each(|(hash, parcel)| *hash = dealing::hash(parcel));
            commitment.len = if self.dice.one_in(6) { self.dice.edge() } else { self.dice.near(values.len()) } as u32;
            self.dice.disturb(&mut commitment.hashes);
            self.dice.disturb(&mut commitment.check);
            body = borsh::to_vec(&commitment).expect("a vector accepts every write");
        }
        let body = self.garbled(&body, 0);
        (Note::new(header, body, self.keys(header.speaker)), parcel)
    }

    fn plan(&mut self, coordinator: Place) -> Plan {
        let mut roll = self.present.clone();
        roll.retain(|answer| answer.0 != coordinator);
        // Those who have not answered are listed all the same, and will never speak.
        let silent = (0..self.cast.task.places())
            .filter(|&place| self.present.iter().all(|answer| answer.0 != place) || place == coordinator);
        roll.extend(silent.map(|place| (place, Ticket([0; 16]))));
        roll.rotate_left(self.dice.below(self.cast.task.places()));
        self.dice.disturb(&mut roll);
        roll.iter_mut().take(1).for_each(|first| first.0 = self.dice.near(first.0));
        let plan = Plan {
            coordinator: self.dice.near(coordinator),
            serial: self.dice.near(0) as u32,
            roll,
            inputs: self.inputs(),
        };
        self.plans.push(plan.clone());
        plan
    }

    fn inputs(&mut self) -> Vec<Input> {
        let mut inputs = self.inputs.clone();
        self.dice.disturb(&mut inputs);
        inputs.iter_mut().take(1).for_each(|input| input.slot = self.dice.near(input.slot));
        inputs
    }

    fn signed(&mut self, like: Header, speaker: Place) -> Signed {
        let purpose = if self.dice.one_in(8) { self.purpose() } else { like.purpose };
        let transcript = if self.dice.one_in(8) { Digest(self.coins.bytes()) } else { like.transcript };
        let header =
            Header { step: self.dice.near(like.step), speaker: self.dice.near(speaker), purpose, transcript, ..like };
        header.sign(self.keys(header.speaker))
    }

    fn waybill(&mut self, note: &Note, member: Place, parcel: &[u8]) -> (Waybill, Bytes) {
        let (label, mailbox) = (dealing::label(&note.header().context(), member), self.mailbox(note.header(), member));
        let ciphertext = mailbox.key.encrypt(&label, parcel, &Seed([0; 32]));
        let ciphertext = self.garbled(&ciphertext.unwrap_or_default(), 0);
        (Waybill::new(*note.header(), member, mailbox, &ciphertext, self.keys(note.header().speaker)), ciphertext)
    }

    /// Mailboxes are public, so any member's may have been seen.
    fn mailbox(&self, dealing: &Header, member: Place) -> Mailbox {
        self.cast.mailbox(dealing, member.min(self.cast.keys.len() - 1))
    }

    fn protest(&mut self, note: &Note) -> Protest {
        let (real, member) = (self.dice.recent(&self.waybills), self.place());
        let waybill = real.filter(|_| !self.dice.one_in(3)).unwrap_or_else(|| self.waybill(note, member, &[]).0);
        Protest::new(waybill, self.keys(waybill.member))
    }

    /// Usually the same bytes. Else they are changed, cut or lengthened, past the first `spared`.
    fn garbled(&mut self, bytes: &[u8], spared: usize) -> Bytes {
        let mut bytes = bytes.to_vec();
        let at = (spared + self.dice.below(4) * self.dice.below(16)).min(bytes.len());
        match self.dice.below(16) {
            ..7 => {}
            7..=10 => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1),
            11 => bytes.iter_mut().skip(at).take(16).for_each(|byte| *byte = 0xff),
            12 => bytes.truncate(at),
            13 => bytes.truncate(bytes.len().saturating_sub(8)),
            14 => bytes.resize(bytes.len() + [1, 8, 32, 40_000][self.dice.below(4)], 0),
            _ => bytes.truncate(self.dice.below(80)),
        }
        bytes.into()
    }

    fn place(&mut self) -> Place {
        let place = self.dice.below(self.cast.task.places());
        self.dice.near(place)
    }

    fn purpose(&mut self) -> Purpose {
        let has_kings = self.notes.iter().any(|(note, _)| note.header().purpose.scatters());
        let kinds = 1 + if has_kings { Purpose::Accounts } else { Purpose::Values } as usize;
        let kind = self.dice.below(kinds + 2);
        borsh::from_slice(&[kind as u8]).ok().filter(|_| kind < kinds).unwrap_or(Purpose::Values)
    }

    /// The place's keys if it is ours, and else wrong ones.
    fn keys(&self, place: Place) -> &Keys {
        &self.cast.keys[if self.ours.contains(&place) { place } else { self.ours[0] }]
    }
}
