//! Forged verdicts.

use ledgerline_committee::handover::Mailbox;
use ledgerline_committee::note::{Excerpt, Header, Note, Purpose, Shape, Signed};
use ledgerline_committee::{Evidence, Place, Recipe, Task, Terms, Verdict};
use ledgerline_sharing::{Digest, Ext, Field, Outline, Seed};

use super::Forger;

impl Forger {
    /// A verdict like a real one, or made of notes that were seen.
    pub fn verdict(&mut self) -> Option<Verdict> {
        let Verdict { mut task, mut plan, culprit, evidence } = self.model_verdict()?;
        if self.dice.one_in(4) {
            self.dice.disturb(&mut task.committee.members);
            task.senders.iter_mut().for_each(|senders| self.dice.disturb(&mut senders.members));
            task.senders.take_if(|_| self.dice.one_in(8));
        }
        self.dice.disturb(&mut plan.roll);
        let (culprit, attempt) = (self.dice.near(culprit), plan.attempt(&task));
        let evidence = self.evidence(evidence, attempt, culprit);
        Some(Verdict { task, plan, culprit, evidence })
    }

    /// A real verdict, or one that is put together from real notes as they are.
    pub fn model_verdict(&mut self) -> Option<Verdict> {
        if let Some(real) = self.dice.recent(&self.verdicts).filter(|_| !self.dice.one_in(4)) {
            return Some(real);
        }
        let ((note, parcel), plan, member) =
            (self.dice.recent(&self.notes)?, self.dice.recent(&self.plans)?, self.place());
        let (culprit, parcel) = (note.header().speaker, parcel.unwrap_or_default());
        let mut notes: Vec<_> = self
            .notes
            .iter()
            .map(|seen| seen.0.clone())
            .filter(|seen| seen.header().transcript == note.header().transcript)
            .collect();
        notes.sort_by_key(|note| note.header().speaker);
        notes.dedup_by_key(|note| note.header().speaker);
        let evidence = match self.dice.below(8) {
            0 => Evidence::TwoVersions([note.signed, self.dice.recent(&self.notes)?.0.signed]),
            1 => Evidence::BadParcel { note, member, parcel },
            2 => Evidence::FalseComplaint {
                rejection: self.protest(&note).rejection,
                note,
                parcel,
                randomness: Seed([0; 32]),
            },
            3 => Evidence::WrongOpening {
                block: 0,
                agreeing: notes.iter().map(|note| note.excerpt(0)).collect(),
                off: note.excerpt(0),
            },
            4 => {
                let Header { attempt, purpose, .. } = *note.header();
                let len = note.commitment().map_or(note.body.len() / 8, |commitment| commitment.len as usize);
                Evidence::BadNote { shape: Shape { before: attempt, purpose, len }, block: 0, excerpt: note.excerpt(0) }
            }
            5 => {
                let (waybill, ciphertext) = self.waybill(&note, member, &parcel);
                Evidence::BadHandover { note, waybill, ciphertext, secret: Seed([0; 32]) }
            }
            6 => {
                let (t, slice) = (self.cast.task.committee.t(), note.commitment().map_or(0, |it| it.len as usize));
                let (Header { step, transcript, .. }, len) = (*note.header(), slice.saturating_mul(t + 1));
                let products = vec![Outline { left: 1, right: 1, symmetric: false, each: len }; self.dice.below(3)];
                let recipes = vec![Recipe { scattered: step, len, challenge: Seed([0; 32]), products }];
                let terms = Terms { before: transcript, by_pad: Ext::ONE, recipes };
                Evidence::FalseAccount { terms, accounts: note.clone(), batch: 0, note, member, parcel }
            }
            _ => Evidence::FailedCheck { notes, took_part: note.signed },
        };
        Some(Verdict { task: Task::clone(&self.cast.task), plan, culprit, evidence })
    }

    fn evidence(&mut self, model: Evidence, attempt: Digest, culprit: Place) -> Evidence {
        let moved = |signed: Signed| Header { attempt, ..signed.header };
        match model {
            Evidence::TwoVersions(pair) => {
                Evidence::TwoVersions(pair.map(|signed| self.signed(moved(signed), culprit)))
            }
            Evidence::BadParcel { mut note, member, parcel } => {
                note.signed.header.attempt = attempt;
                let member = self.dice.near(member);
                let (note, forged) = self.note(&note, culprit, member);
                Evidence::BadParcel { note, member, parcel: forged.unwrap_or(parcel) }
            }
            Evidence::FalseComplaint { mut note, parcel, .. } => {
                note.signed.header.attempt = attempt;
                let (note, forged) = self.note(&note, note.header().speaker, culprit);
                let parcel = forged.unwrap_or(parcel);
                let rejection = self.waybill(&note, culprit, &parcel).0.reject(&self.keys(culprit).signing);
                Evidence::FalseComplaint { note, rejection, parcel, randomness: Seed([0; 32]) }
            }
            Evidence::WrongOpening { block, agreeing, off } => {
                let quoted = agreeing
                    .into_iter()
                    .chain([off])
                    .map(|excerpt| Note { signed: excerpt.signed, body: excerpt.text });
                let mut agreeing: Vec<Excerpt> =
                    self.shares(quoted, attempt).iter().map(|note| note.excerpt(0)).collect();
                let off = agreeing.pop().expect("the culprit's share is the last");
                self.dice.disturb(&mut agreeing);
                Evidence::WrongOpening { block: self.dice.near(block), agreeing, off }
            }
            Evidence::FailedCheck { notes, took_part } => {
                let mut notes = self.shares(notes.into_iter(), attempt);
                self.dice.disturb(&mut notes);
                Evidence::FailedCheck { notes, took_part: self.signed(moved(took_part), culprit) }
            }
            Evidence::BadNote { mut shape, block, mut excerpt } => {
                shape.len = if self.dice.one_in(6) { self.dice.edge() } else { self.dice.near(shape.len) };
                if self.dice.one_in(2) {
                    excerpt.signed =
                        self.signed(Header { transcript: shape.transcript(), ..moved(excerpt.signed) }, culprit);
                }
                self.dice.disturb(&mut excerpt.hashes);
                Evidence::BadNote { shape, block: self.dice.near(block), excerpt }
            }
            Evidence::BadHandover { mut note, waybill, .. } => {
                note.signed.header.attempt = attempt;
                let (note, parcel) = self.note(&note, culprit, waybill.member);
                let (waybill, ciphertext) = self.waybill(&note, waybill.member, &parcel.unwrap_or_default());
                let secret = Mailbox::secret(&waybill.label(), &self.keys(waybill.member).epoch);
                Evidence::BadHandover { note, waybill, ciphertext, secret }
            }
            Evidence::FalseAccount { mut terms, accounts, batch, note, member, parcel } => {
                terms.recipes.iter_mut().for_each(|recipe| self.disturb(recipe));
                let len = 2 * self.cast.task.committee.quorum() * terms.recipes.len();
                let transcript = Shape { before: terms.digest(), purpose: Purpose::Accounts, len }.transcript();
                let (header, body) =
                    (Header { transcript, ..moved(accounts.signed) }, self.garbled(&vec![0; 8 * len], 0));
                let accounts = Note::new(header, body, self.keys(culprit));
                let (batch, member) = (self.dice.near(batch), self.dice.near(member));
                Evidence::FalseAccount { terms, accounts, batch, note, member, parcel }
            }
        }
    }

    fn disturb(&mut self, recipe: &mut Recipe) {
        let mut odd = |size: usize| if self.dice.one_in(8) { self.dice.edge() } else { self.dice.near(size) };
        recipe.len = odd(recipe.len);
        for Outline { left, right, symmetric, each } in &mut recipe.products {
            (*left, *right, *each, *symmetric) = (odd(*left), odd(*right), odd(*each), odd(0) != 0);
        }
    }

    /// The shares of an opening, all changed alike so that they still agree, and signed again.
    fn shares(&mut self, notes: impl Iterator<Item = Note>, attempt: Digest) -> Vec<Note> {
        let purpose = self.dice.one_in(4).then(|| self.purpose());
        let elements = self.dice.one_in(3).then(|| self.dice.below(24));
        let resign = |note: Note| {
            let header = Header { attempt, purpose: purpose.unwrap_or(note.header().purpose), ..*note.header() };
            let mut body = note.body.to_vec();
            body.resize(elements.map_or(body.len(), |elements| 8 * elements), 0);
            let body = if self.dice.one_in(4) { self.garbled(&body, 0) } else { body.into() };
            Note::new(header, body, self.keys(header.speaker))
        };
        notes.map(resign).collect()
    }
}
