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
use ledgerline_sharing::{Ext, Field, Fp, Prg, Shares};

use super::Judgement;
use super::accounts::{self, Due};
use crate::exchange::Round;
use crate::note::Purpose;
use crate::workings::{Dealer, Pads, Unproved};
use crate::{Context, Halt, Place};

/// Vectors up to this length are finished by each dealer alone: then a step costs more than folding 2t+1 times.
const SOLO: usize = 1 << 17;
/// Enough for vectors of 2^27 elements, which would take 4 GB, and for the last round.
const PADS: usize = 9 * (2 * RADIX - 2) + 2;

/// The most elements that a dealing carries for the proof: a kit, and the pads of pieces.
pub(crate) fn longest_kit(crew: usize) -> usize {
    Unproved::default().kit_wanted(crew) + 4
}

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
            got: Ext::ZERO,
            sent: Ext::ZERO,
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

/// The crew's proofs, while they are under way.
struct Proofs {
    dealers: Vec<Dealer>,
    /// The accounts of what has gone through kings, until the first step has carried them.
    due: Option<Due>,
    balances: Vec<Ext>,
}

impl Proofs {
    /// What this member's next note begins with.
    fn own_accounts(&self) -> Vec<Fp> {
        self.due.as_ref().map(|due| due.mine.clone()).unwrap_or_default()
    }

    /// A step in which the crew state `len` elements after any accounts. Returns their notes, and where those elements begin.
    ///
    /// What went through kings was never dealt, so what a member has sent by its own accounts is added to its claim.
    async fn state(
        &mut self,
        cx: &mut Context,
        purpose: Purpose,
        len: usize,
        mine: Option<Vec<Fp>>,
    ) -> Result<(Vec<Shares>, usize), Halt> {
        let round = Round::new(purpose, &cx.crew(), len);
        let Some(due) = self.due.take() else { return Ok((cx.state(round, mine).await?, 0)) };
        let (accounts, stated) = cx.take_accounts(due, round, mine).await?;
        for (rank, dealer) in self.dealers.iter_mut().enumerate() {
            dealer.claim += accounts.sent(rank, dealer.sent);
            self.balances.push(accounts.balance(rank, dealer.got));
        }
        Ok((stated, accounts.len()))
    }
}

impl Context {
    /// Proves every product since the last proof. The attempt names any dealer that fails, and does not go on.
    ///
    /// This happens anyway before anything is opened. Doing it sooner frees the memory that the products take until then.
    pub async fn prove(&mut self) -> Result<(), Halt> {
        if self.unproved.as_ref().is_some_and(|unproved| unproved.padded < unproved.batches.len()) {
            // The last sums were stated, so no dealing has carried their pads.
            let round = Round::new(Purpose::Products, &self.crew(), 0);
            self.deal_with_pads(round, self.rank().map(|_| Vec::new()), None).await?;
        }
        let Some(Unproved { mut claimed, batches, dealers, mut own_pads, .. }) = self.unproved.take() else {
            return Ok(());
        };
        let due = (!batches.is_empty()).then(|| self.call_to_account(batches));
        let mut proofs = Proofs { dealers, due, balances: Vec::new() };
        while self.is_worth_steps(claimed.terms(), SOLO + 1) {
            let mine = own_pads.as_mut().map(|pads| self.uttered(Purpose::Folding, pads.hide(&claimed.statement())));
            let mine = mine.map(|statement| [proofs.own_accounts(), statement].concat());
            let (stated, start) = proofs.state(self, Purpose::Folding, 2 * (2 * RADIX - 2), mine).await?;
            let r = self.challenge().ext();
            for (dealer, stated) in proofs.dealers.iter_mut().zip(stated) {
                dealer.claim = folded_claim(dealer.claim, &dealer.pads.remove(&stated[start..]), r);
            }
            claimed = claimed.folded(r);
        }

        // Solo challenges are hashed from the transcript before the step, which is the last that their dealer has seen, and from
        // all its note so far. That has any accounts, without which its claim would not be fixed.
        let seed = self.challenge().bytes();
        let own = self.rank().map(|rank| proofs.dealers[rank].blinds).zip(own_pads);
        let mine = own.map(|(blinds, pads)| self.solo_proof(seed, proofs.own_accounts(), &claimed, pads, blinds));
        let len = 2 * (claimed.statement_lens().sum::<usize>() + 2);
        let (stated, start) = proofs.state(self, Purpose::Proof, len, mine).await?;

        let ends = self.crew().into_iter().zip(proofs.dealers).zip(stated);
        let ends = ends.flat_map(|((place, dealer), proof)| self.follow(seed, place, &claimed, dealer, &proof, start));
        let check = Ext::to_pairs(ends.chain(proofs.balances));
        drop(claimed);
        self.reveal(Purpose::ProofCheck, check).await.map(drop)
    }

    fn solo_proof(
        &self,
        seed: [u8; 32],
        accounts: Vec<Fp>,
        claimed: &Claimed,
        mut pads: Pads,
        blinds: [Ext; 2],
    ) -> Vec<Fp> {
        let (mut proof, mut claimed) = (accounts, Cow::Borrowed(claimed));
        while claimed.terms() > 1 {
            proof.extend(self.uttered(Purpose::Proof, pads.hide(&claimed.statement())));
            claimed = Cow::Owned(claimed.folded(self.solo_challenge(seed, self.place(), &proof)));
        }
        proof.extend(self.uttered(Purpose::Proof, pads.hide(&claimed.blinding_statement(blinds))));
        proof
    }

    /// Follows on shares a solo proof that begins at `start` in its note. Returns this member's shares of its two blinded values
    /// and of its last claim.
    fn follow(
        &self,
        seed: [u8; 32],
        place: Place,
        claimed: &Claimed,
        dealer: Dealer,
        proof: &[Fp],
        start: usize,
    ) -> [Ext; 3] {
        let Dealer { mut claim, mut pads, blinds, .. } = dealer;
        let (mut claimed, mut read) = (Cow::Borrowed(claimed), start);
        let mut round = |coefficients: usize| {
            let statement = pads.remove(&proof[read..][..2 * coefficients]);
            read += 2 * coefficients;
            (statement, self.solo_challenge(seed, place, &proof[..read]))
        };
        for (statement, r) in claimed.statement_lens().map(&mut round) {
            claim = folded_claim(claim, &statement, r);
            claimed = Cow::Owned(claimed.folded(r));
        }
        let (statement, r) = round(2);
        let [u, v] = claimed.blinded(blinds, r);
        [u, v, blinded_claim(claim, [statement[0], statement[1]], r)]
    }

    fn solo_challenge(&self, seed: [u8; 32], dealer: Place, stated: &[Fp]) -> Ext {
        Prg::new(&self.oracle(&("solo proof", seed, dealer, stated))).ext()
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
