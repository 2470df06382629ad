//! Robust opening. Each member's vector is reduced to one element by a fingerprint that only this member knows, so one
//! small decoding tells whose vectors are right.

use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::vector::Fingerprint;
use ledgerline_sharing::{Decoded, Ext, Fp, Prg, Shares, decode};

use super::Attempt;
use crate::note::{Note, Purpose};
use crate::protocol::judge;
use crate::{Evidence, Halt, Place};

/// The shares of one opening, as fingerprints.
pub(super) struct Tally {
    fingerprint: Fingerprint,
    prints: Vec<(Place, Ext)>,
    decoded: Option<Decoded<Ext>>,
}

impl Tally {
    /// The first 2t+1 members found to agree.
    pub fn agreeing(&self) -> Option<&[Place]> {
        self.decoded.as_ref().map(|decoded| &decoded.on[..])
    }

    /// Adds a member's vector. Returns the members who are now known to be wrong and were not before.
    fn add(&mut self, member: Place, shares: &[Fp], t: usize) -> Vec<Place> {
        let print = self.fingerprint.of(shares);
        if let Some(decoded) = &self.decoded {
            return Vec::from_iter((decoded.polynomial.at(Point::seat(member)) != print).then_some(member));
        }
        self.prints.push((member, print));
        self.decoded = decode(&self.prints, t);
        self.decoded.as_ref().map(|decoded| decoded.off.clone()).unwrap_or_default()
    }
}

impl<O: Send> Attempt<O> {
    /// Counts the share that `member` has just given. Latecomers are checked too.
    pub(super) fn weigh_share(&mut self, index: usize, member: Place) {
        let (step, secret) = (&mut self.steps[index], &self.secret);
        let tally = step.tally.get_or_insert_with(|| {
            let fingerprint = Fingerprint::new(step.round.len, &mut Prg::new(&secret.derive(&("tally", index))));
            Tally { fingerprint, prints: Vec::new(), decoded: None }
        });
        let late = tally.decoded.is_some();
        let wrong = tally.add(member, &step.vectors[&member], self.setting.task.committee.t());
        // Only the crew has shares, so no other can come that would settle it.
        let is_hopeless = self.setting.plan.is_crew_only() && tally.decoded.is_none() && step.missing().is_empty();
        if is_hopeless {
            self.dispute();
            return self.halt(Halt::Spoilt);
        } else if late {
            step.vectors.remove(&member);
        }
        for culprit in wrong {
            if let Some(evidence) = self.wrong_share(index, culprit) {
                self.accuse(culprit, evidence);
            }
        }
    }

    /// Quotes the first block in which `culprit` is off the polynomials of those who agree.
    fn wrong_share(&self, index: usize, culprit: Place) -> Option<Evidence> {
        let (step, t) = (&self.steps[index], self.setting.task.committee.t());
        let agreeing = step.tally.as_ref()?.agreeing()?;
        let base = agreeing[..=t].iter().map(|member| Some((*member, Fp::from_bytes(&step.notes[member].body)?)));
        let right = interpolate(&base.collect::<Option<Vec<_>>>()?, Point::seat(culprit));
        let mut blocks = Fp::as_bytes(&right).chunks(Note::BLOCK).zip(step.notes[&culprit].body.chunks(Note::BLOCK));
        let block = blocks.position(|(right, given)| right != given)?;
        let quote = |member| step.notes[member].excerpt(block);
        Some(Evidence::WrongOpening { block, agreeing: agreeing.iter().map(quote).collect(), off: quote(&culprit) })
    }

    /// Reconstructs what 2t+1 members agree on. If it is a check, those who fail it are named.
    pub(super) fn conclude_opening(&mut self, index: usize, vectors: Vec<Shares>) -> Shares {
        let setting = self.setting.clone();
        let agreeing = self.steps[index].tally.as_ref().and_then(Tally::agreeing).unwrap_or_default().to_vec();
        let base: Vec<_> = agreeing.iter().copied().zip(vectors).take(setting.task.committee.t() + 1).collect();
        let purpose = self.steps[index].round.purpose;
        let opened = interpolate(&base, Point::SECRET).into();
        let Some(judgement) = judge(purpose, &setting.task, &setting.plan, &base) else { return opened };
        for culprit in judgement.culprits {
            let notes = agreeing.iter().map(|member| self.steps[index].notes[member].clone()).collect();
            if let Some(took_part) =
                self.last_signed(culprit, &[Purpose::Proof, Purpose::Shares, Purpose::Fingerprints])
            {
                self.accuse(culprit, Evidence::FailedCheck { notes, took_part });
            }
        }
        if judgement.spoilt {
            self.halt(Halt::Spoilt);
        }
        opened
    }
}
