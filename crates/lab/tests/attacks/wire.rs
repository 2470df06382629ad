//! Every message that was sent, and what can be worked out from them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::{Note, Purpose};
use ledgerline_committee::{Place, Plan, Program};
use ledgerline_lab::sim::{Cast, Sim};
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Fp, Shares};

pub struct Wire {
    cast: Cast,
    sent: Rc<RefCell<Vec<Envelope>>>,
}

impl Wire {
    pub fn attach<P: Program>(sim: &mut Sim<P>) -> Self {
        let wire = Self { cast: sim.cast.clone(), sent: Rc::default() };
        let sent = wire.sent.clone();
        sim.watch(move |_, envelope| sent.borrow_mut().push(envelope.clone()));
        wire
    }

    pub fn sent(&self) -> Vec<Envelope> {
        self.sent.borrow().clone()
    }

    /// Each plan that a worker made, once, in order.
    pub fn plans(&self) -> Vec<Plan> {
        let plan = |envelope: &Envelope| match &envelope.message {
            Message::Plan(plan) => Some(plan.clone()),
            _ => None,
        };
        let mut plans: Vec<_> = self.sent.borrow().iter().filter_map(plan).collect();
        plans.dedup();
        plans
    }

    /// Each word, with its recipient.
    pub fn words(&self) -> Vec<(Place, Word)> {
        let word = |envelope: &Envelope| match &envelope.message {
            Message::Step { word, .. } => Some((envelope.to, Word::clone(word))),
            _ => None,
        };
        self.sent.borrow().iter().filter_map(word).collect()
    }

    /// Each copy of each note, with its recipient and its parcel.
    pub fn notes(&self) -> Vec<(Place, Note, Option<Bytes>)> {
        let note = |(to, word)| match word {
            Word::Note { note, parcel } => Some((to, note, parcel)),
            _ => None,
        };
        self.words().into_iter().filter_map(note).collect()
    }

    /// What `speaker` said in one step of an attempt, and the parcels that it sent.
    pub fn speech(&self, plan: &Plan, step: usize, speaker: Place) -> (Note, BTreeMap<Place, Bytes>) {
        let wanted = (plan.attempt(&self.cast.task), step, speaker);
        let mut copies = self.notes();
        copies.retain(|(_, note, _)| (note.header().attempt, note.header().step, note.header().speaker) == wanted);
        let note = copies.first().expect("it spoke").1.clone();
        (note, copies.into_iter().filter_map(|(to, _, parcel)| Some((to, parcel?))).collect())
    }

    /// The shares that `dealer` sent to the others in the first step of an attempt.
    pub fn dealt(&self, plan: &Plan, dealer: Place) -> Vec<(Place, Shares)> {
        let (note, parcels) = self.speech(plan, 0, dealer);
        let (commitment, context) = (note.commitment().unwrap(), note.header().context());
        parcels.into_iter().map(|(seat, parcel)| (seat, commitment.unpack(&context, seat, &parcel).unwrap())).collect()
    }

    /// All that an onlooker in the committee can reconstruct: a vector for each transcript under which t+1 gave shares.
    pub fn opened(&self, purpose: Purpose) -> Vec<Vec<Fp>> {
        let mut openings = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (_, note, _) in self.notes().into_iter().filter(|(_, note, _)| note.header().purpose == purpose) {
            let (header, shares) = (note.header(), Fp::from_bytes(&note.body).unwrap());
            openings
                .entry((header.attempt, header.step, header.transcript))
                .or_default()
                .insert(header.speaker, shares);
        }
        let t = self.cast.task.committee.t();
        let bases = openings.into_values().map(Vec::from_iter).filter(|shares| shares.len() > t);
        bases.map(|shares| interpolate(&shares[..=t], Point::SECRET)).collect()
    }

    /// Whether the parcel of `member` went in the clear to anybody else.
    pub fn exposed(&self, member: Place, parcel: &[u8]) -> bool {
        let sent = self.sent.borrow();
        let mut to_others = sent.iter().filter(|envelope| envelope.to != member).map(Envelope::encode);
        to_others.any(|bytes| bytes.windows(parcel.len()).any(|window| window == parcel))
    }
}
