//! Each dealer's proof that it dealt the products of its own shares.
//!
//! The committee holds shares of every dealer's claim, and shares of every dealer's *shares* too: they are points of the
//! same polynomials. So it can follow the [sumcheck](ledgerline_sharing::sumcheck) without seeing anything. A dealer adds
//! to each statement a pad that it dealt beforehand, and members subtract their shares of the pad.
//!
//! While the vectors are long, the crew share their challenges, so that members fold the vectors once for all of them.
//! Then each dealer finishes alone, in one step, under challenges hashed from its own statements (Fiat and Shamir). It has
//! a pair of blinds to itself, summed from the whole crew's dealings, because a pair may be opened at one point only.

use std::borrow::Cow;

use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::sumcheck::{Claimed, RADIX, blinded_claim, folded_claim};
use ledgerline_sharing::{Ext, Field, Fp, Prg};

use super::{Judgement, accounts};
use crate::exchange::Round;
use crate::note::Purpose;
use crate::workings::{Dealer, Pads, Unproved};
use crate::{Context, Halt, Place};

/// Vectors up to this length are finished by each dealer alone: then a step costs more than folding 2t+1 times.
const SOLO: usize = 1 << 15;
/// Enough for vectors of 2^27 elements, which would take 4 GB, and for the last round.
const PADS: usize = 9 * (2 * RADIX - 2) + 2;

impl Unproved {
    /// How many random elements each dealer has yet to deal for the proof: its own pads, then its part of everybody's blinds.
    pub(super) fn kit_wanted(&self, crew: usize) -> usize {
        if self.dealers.is_empty() { 2 * (PADS + 2 * crew) } else { 0 }
    }

    pub(super) fn equip(&mut self, kits: &[&[Fp]], own_kit: Option<&[Fp]>) {
        let pads = |kit: &[Fp]| Pads(Ext::from_pairs(&kit[..2 * PADS]).into());
        let blinds = Vec::from_iter(kits.iter().map(|kit| Ext::from_pairs(&kit[2 * PADS..])));
        let dealer = |(rank, kit): (usize, &&[Fp])| Dealer {
            claim: Ext::ZERO,
            pads: pads(kit),
            blinds: [0, 1].map(|side| blinds.iter().map(|parts| parts[2 * rank + side]).sum()),
        };
        self.dealers = kits.iter().enumerate().map(dealer).collect();
        self.own_pads = own_kit.map(pads);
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
        let Some(kings) = self.unproved.as_mut().and_then(|unproved| unproved.through_kings.take()) else {
            return self.prove_and_open(Vec::new()).await;
        };
        // What went through kings was never dealt, so each of the crew deals its fold now, with its pads, and proves that.
        let fold = |_| self.uttered(Purpose::Products, Ext::to_pairs([kings.own]));
        let mine = self.rank().map(fold).map(|fold| [fold, self.pads(&kings.batches)].concat());
        let dealt = self.deal_products(accounts::DEALT, mine).await?;
        self.unproved.get_or_insert_default().claim(dealt.iter().map(|dealt| Ext::from_pairs(&dealt[..2])[0]));
        let balances = self.balances(&kings.batches, &Vec::from_iter(dealt.iter().map(AsRef::as_ref))).await?;
        drop(kings);
        self.prove_and_open(balances).await
    }

    /// Proves the claims, and opens with their ends the crew's `balances`, if anything came from kings.
    async fn prove_and_open(&mut self, balances: Vec<Ext>) -> Result<(), Halt> {
        let Some(Unproved { mut claimed, mut dealers, mut own_pads, .. }) = self.unproved.take() else { return Ok(()) };
        let crew = self.crew();
        while claimed.terms() > SOLO {
            let mine = own_pads.as_mut().map(|pads| self.uttered(Purpose::Folding, pads.hide(&claimed.statement())));
            let stated = self.state(Round::new(Purpose::Folding, &crew, 2 * (2 * RADIX - 2)), mine).await?;
            let r = self.challenge().ext();
            for (dealer, stated) in dealers.iter_mut().zip(stated) {
                dealer.claim = folded_claim(dealer.claim, &dealer.pads.remove(&stated), r);
            }
            claimed = claimed.folded(r);
        }

        // Solo challenges are hashed from the view before the step, which is the last that their dealer has seen.
        let start = self.challenge().bytes();
        let own = self.rank().zip(own_pads);
        let mine = own.map(|(rank, pads)| self.solo_proof(start, &claimed, pads, dealers[rank].blinds));
        let len = 2 * (claimed.statement_lens().sum::<usize>() + 2);
        let proofs = self.state(Round::new(Purpose::Proof, &crew, len), mine).await?;

        let ends = crew.into_iter().zip(dealers).zip(proofs);
        let ends = ends.flat_map(|((place, dealer), proof)| self.follow(start, place, &claimed, dealer, &proof));
        self.reveal(Purpose::ProofCheck, Ext::to_pairs(ends.chain(balances))).await.map(drop)
    }

    fn solo_proof(&self, start: [u8; 32], claimed: &Claimed, mut pads: Pads, blinds: [Ext; 2]) -> Vec<Fp> {
        let (mut proof, mut claimed) = (Vec::new(), Cow::Borrowed(claimed));
        while claimed.terms() > 1 {
            proof.extend(self.uttered(Purpose::Proof, pads.hide(&claimed.statement())));
            claimed = Cow::Owned(claimed.folded(self.solo_challenge(start, self.place(), &proof)));
        }
        proof.extend(self.uttered(Purpose::Proof, pads.hide(&claimed.blinding_statement(blinds))));
        proof
    }

    /// Follows a solo proof on shares. Returns this member's shares of its two blinded values and of its last claim.
    fn follow(&self, start: [u8; 32], place: Place, claimed: &Claimed, dealer: Dealer, proof: &[Fp]) -> [Ext; 3] {
        let Dealer { mut claim, mut pads, blinds } = dealer;
        let (mut claimed, mut read) = (Cow::Borrowed(claimed), 0);
        let mut round = |coefficients: usize| {
            let statement = pads.remove(&proof[read..][..2 * coefficients]);
            read += 2 * coefficients;
            (statement, self.solo_challenge(start, place, &proof[..read]))
        };
        for (statement, r) in claimed.statement_lens().map(&mut round) {
            claim = folded_claim(claim, &statement, r);
            claimed = Cow::Owned(claimed.folded(r));
        }
        let (statement, r) = round(2);
        let [u, v] = claimed.blinded(blinds, r);
        [u, v, blinded_claim(claim, [statement[0], statement[1]], r)]
    }

    fn solo_challenge(&self, start: [u8; 32], dealer: Place, stated: &[Fp]) -> Ext {
        Prg::new(&self.oracle(&("solo proof", start, dealer, stated))).ext()
    }
}

/// A dealer is honest if its claim is the product of *its own* shares of the two blinded values, and any balance is zero.
pub(super) fn judge(crew: &[Place], shares: &[(Place, impl AsRef<[Fp]>)]) -> Option<Judgement> {
    let secrets = Ext::from_pairs(&interpolate(shares, Point::SECRET));
    let unbalanced = accounts::unbalanced(crew.to_vec(), secrets.get(3 * crew.len()..)?)?;
    let fails = |&(index, dealer): &(usize, Place)| {
        let its_own = Ext::from_pairs(&interpolate(shares, Point::seat(dealer)));
        its_own[3 * index] * its_own[3 * index + 1] != secrets[3 * index + 2] || unbalanced.contains(&dealer)
    };
    let culprits: Vec<_> = crew.iter().copied().enumerate().filter(fails).map(|failed| failed.1).collect();
    Some(Judgement { spoilt: !culprits.is_empty(), culprits })
}
