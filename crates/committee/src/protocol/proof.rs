//! Each dealer's proof that it dealt the products of its own shares.
//!
//! The committee holds shares of every dealer's claim, and shares of every dealer's *shares* too: they are points of the
//! same polynomials. So it can follow the [sumcheck](ledgerline_sharing::sumcheck) without seeing anything. A dealer adds
//! to each statement a pad that it dealt beforehand, and members subtract their shares of the pad.
//!
//! While the vectors are long, the crew share their challenges, so that members halve the vectors once for all of them.
//! Then each dealer finishes alone, in one step, under challenges hashed from its own statements. It has a pair of
//! blinds to itself, summed from the whole crew's dealings, because a pair may be opened at one point only.

use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::sumcheck::{Claimed, Statement, blinded_claim, halved_claim};
use ledgerline_sharing::{Ext, Field, Fp};

use super::Judgement;
use crate::note::Purpose;
use crate::workings::{Dealer, Unproved};
use crate::{Context, Halt, Place};

/// Vectors of up to 2^this elements are finished by each dealer alone: then a step costs more than halving 2t+1 times.
const SOLO_HALVINGS: usize = 13;
/// Enough for any vector that fits in memory.
const MOST_ROUNDS: usize = 32;
/// The base elements in a statement, a pad for one, or a pair of blinds.
const PAIR: usize = 4;

impl Unproved {
    /// How many random elements each dealer has yet to deal for the proof: its own pads, then its part of everybody's blinds.
    pub(super) fn kit_wanted(&self, crew: usize) -> usize {
        if self.dealers.is_empty() { PAIR * (MOST_ROUNDS + crew) } else { 0 }
    }

    pub(super) fn equip(&mut self, kits: &[&[Fp]], own_kit: Option<&[Fp]>) {
        let kits: Vec<_> = kits.iter().map(|kit| pairs(kit)).collect();
        let dealer = |index: usize| Dealer {
            claim: Ext::ZERO,
            pads: kits[index][..MOST_ROUNDS].to_vec(),
            blinds: [0, 1].map(|side| kits.iter().map(|kit| kit[MOST_ROUNDS + index][side]).sum()),
        };
        (self.dealers, self.own_pads) = ((0..kits.len()).map(dealer).collect(), own_kit.map(pairs));
    }

    /// Adds to each dealer's claim, given this member's shares of the folds of what they dealt.
    pub(super) fn claim(&mut self, folds: impl Iterator<Item = Ext>) {
        self.dealers.iter_mut().zip(folds).for_each(|(dealer, fold)| dealer.claim += fold);
    }
}

impl Context {
    /// Proves every product since the last proof. The attempt names any dealer that fails, and does not go on.
    ///
    /// This happens anyway before anything is opened. Doing it sooner frees the memory that the products take until then.
    pub async fn prove(&mut self) -> Result<(), Halt> {
        let Some(reign) = self.unproved.as_mut().and_then(|unproved| unproved.reign.take()) else {
            return self.prove_and_open(None).await.map(drop);
        };
        let dealt = self.deal_products(2, self.rank().map(|_| Ext::to_pairs([reign.own]))).await?;
        let folds = Vec::from_iter(dealt.iter().map(|dealt| Ext::from_pairs(&dealt[..2])[0]));
        // A share of r is that share times one, so it is proved with the products.
        let unproved = self.unproved.get_or_insert_default();
        unproved.claimed.push(reign.randoms, Ext::ONE);
        unproved.claim(folds.iter().copied());
        let proved: Ext = folds.iter().zip(self.crew_weights()).map(|(&fold, weight)| fold * weight).sum();
        match self.prove_and_open(Some(proved - reign.stated)).await? {
            Some(Ext::ZERO) => Ok(()),
            _ => Err(self.inquire(&reign.batches, &folds).await),
        }
    }

    /// Proves the claims, and opens with their ends the `gap` between what was proved and what kings have stated.
    async fn prove_and_open(&mut self, gap: Option<Ext>) -> Result<Option<Ext>, Halt> {
        let Some(Unproved { mut claimed, mut dealers, own_pads, .. }) = self.unproved.take() else { return Ok(None) };
        let mut round = 0;
        while claimed.halvings() > SOLO_HALVINGS {
            let mine = own_pads.as_ref().map(|pads| self.padded(Purpose::Halving, claimed.statement(), pads[round]));
            let stated = self.state(Purpose::Halving, PAIR, mine).await?;
            let r = self.challenge().ext();
            for (dealer, stated) in dealers.iter_mut().zip(stated) {
                dealer.claim = halved_claim(dealer.claim, unpadded(&stated, dealer.pads[round]), r);
            }
            (claimed, round) = (claimed.halved(r), round + 1);
        }

        // Solo challenges are hashed from the view before the step, which is the last that their dealer has seen.
        let (crew, start) = (self.crew(), self.challenge().bytes());
        let own = self.rank().zip(own_pads);
        let mine = own.map(|(index, pads)| self.solo_proof(start, &claimed, &pads[round..], dealers[index].blinds));
        let proofs = self.state(Purpose::Proof, PAIR * (claimed.halvings() + 1), mine).await?;

        let ends = crew.into_iter().zip(&dealers).zip(proofs);
        let ends = ends.flat_map(|((place, dealer), proof)| self.follow(start, place, &claimed, dealer, round, &proof));
        let opened = self.reveal(Purpose::ProofCheck, Ext::to_pairs(ends.chain(gap))).await?;
        Ok(gap.and(Ext::from_pairs(&opened).pop()))
    }

    fn solo_proof(&self, start: [u8; 32], claimed: &Claimed, pads: &[Statement], blinds: [Ext; 2]) -> Vec<Fp> {
        let (mut proof, mut claimed, mut pads) = (Vec::new(), claimed.clone(), pads.iter());
        for &pad in pads.by_ref().take(claimed.halvings()) {
            proof.extend(self.padded(Purpose::Proof, claimed.statement(), pad));
            claimed = claimed.halved(self.solo_challenge(start, self.place(), &proof));
        }
        let pad = *pads.next().expect("no vector needs more rounds than there are pads");
        proof.extend(self.padded(Purpose::Proof, claimed.blinding_statement(blinds), pad));
        proof
    }

    /// Follows a solo proof on shares. Returns this member's shares of its two blinded values and of its last claim.
    fn follow(
        &self,
        start: [u8; 32],
        place: Place,
        claimed: &Claimed,
        dealer: &Dealer,
        first_round: usize,
        proof: &[Fp],
    ) -> [Ext; 3] {
        let (halvings, mut claim, mut claimed) = (claimed.halvings(), dealer.claim, claimed.clone());
        let round = |k: usize| {
            let statement = unpadded(&proof[PAIR * k..][..PAIR], dealer.pads[first_round + k]);
            (statement, self.solo_challenge(start, place, &proof[..PAIR * (k + 1)]))
        };
        for (statement, r) in (0..halvings).map(round) {
            (claim, claimed) = (halved_claim(claim, statement, r), claimed.halved(r));
        }
        let (statement, r) = round(halvings);
        let [u, v] = claimed.blinded(dealer.blinds, r);
        [u, v, blinded_claim(claim, statement, r)]
    }

    fn solo_challenge(&self, start: [u8; 32], dealer: Place, stated: &[Fp]) -> Ext {
        self.oracle(&("solo proof", start, dealer, stated)).ext()
    }

    fn padded(&self, purpose: Purpose, statement: Statement, pad: Statement) -> Vec<Fp> {
        self.uttered(purpose, Ext::to_pairs([statement[0] + pad[0], statement[1] + pad[1]]))
    }
}

/// A dealer is honest if its claim is the product of *its own* shares of the two blinded values.
pub(super) fn judge(crew: &[Place], shares: &[(Place, impl AsRef<[Fp]>)]) -> Option<Judgement> {
    let secrets = Ext::from_pairs(&interpolate(shares, Point::SECRET));
    // A gap may follow.
    if !(3 * crew.len()..=3 * crew.len() + 1).contains(&secrets.len()) {
        return None;
    }
    let fails = |&(index, dealer): &(usize, Place)| {
        let its_own = Ext::from_pairs(&interpolate(shares, Point::seat(dealer)));
        its_own[3 * index] * its_own[3 * index + 1] != secrets[3 * index + 2]
    };
    let culprits: Vec<_> = crew.iter().copied().enumerate().filter(fails).map(|failed| failed.1).collect();
    Some(Judgement { spoilt: !culprits.is_empty(), culprits })
}

fn pairs(elements: &[Fp]) -> Vec<[Ext; 2]> {
    Ext::from_pairs(elements).as_chunks().0.to_vec()
}

fn unpadded(stated: &[Fp], pad: Statement) -> Statement {
    let stated = Ext::from_pairs(stated);
    [stated[0] - pad[0], stated[1] - pad[1]]
}
