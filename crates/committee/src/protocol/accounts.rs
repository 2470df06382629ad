//! Checking a [resharing](super::kings) so that the one opening which shows a lie also shows whose it is.
//!
//! Each sender states what each of its pieces adds to the fold, under a pad that only the piece's ends know. A receiver holds
//! that against its piece, which is evidence if they differ. So by the endorsement both ends stand behind one public number, and no
//! dispute is left to settle, as there is in dispute control (Beerliová-Trubíniová and Hirt, 2006). Members then open each one's
//! *balance*: what it has accounted for, less what it has dealt. That is zero for the honest, and known to a liar.

use ledgerline_sharing::{Ext, Field, Fp, Shares, packing};

use crate::exchange::{Objection, Round};
use crate::fold::Terms;
use crate::note::Purpose;
use crate::workings::Batch;
use crate::{Context, Halt, Place};

/// How many elements each party deals: the fold of its points, and its pads.
pub(super) const DEALT: usize = 4;

/// Those who have a balance: the senders, and then those of the crew who are none.
pub(super) fn parties(senders: &[Place], crew: &[Place]) -> Vec<Place> {
    senders.iter().chain(crew.iter().filter(|member| !senders.contains(member))).copied().collect()
}

/// Those whose balances are not zero, if there is one for each party.
pub(super) fn unbalanced(parties: Vec<Place>, balances: &[Ext]) -> Option<Vec<Place>> {
    let is_whole = balances.is_empty() || balances.len() == parties.len();
    let amiss = parties.into_iter().zip(balances).filter(|(_, balance)| **balance != Ext::ZERO);
    is_whole.then(|| amiss.map(|(party, _)| party).collect())
}

impl Context {
    /// The pads of the pieces that this member has sent in some batches, less those of the pieces that it has got.
    pub(super) fn pads(&self, batches: &[Batch]) -> Vec<Fp> {
        let sum = |pieces: &[Shares]| pieces.iter().map(|piece| packing::pad(piece)).sum::<Ext>();
        let sent: Ext = batches.iter().filter_map(|batch| batch.reshared.sent.as_deref()).map(sum).sum();
        let got = batches.iter().filter(|_| self.rank().is_some()).map(|batch| sum(&batch.reshared.got));
        self.uttered(Purpose::Pads, Ext::to_pairs([sent - got.sum::<Ext>()]))
    }

    /// Has the senders of some batches give their accounts, and returns this member's shares of the balances.
    ///
    /// `dealt` is what each of the [`parties`] has just dealt. The pads' weight comes after that, so no pad can make up for a lie.
    pub(super) async fn balances(&mut self, batches: &[Batch], dealt: &[&[Fp]]) -> Result<Vec<Ext>, Halt> {
        let (senders, weights, crew) = (&batches[0].reshared.senders, &batches[0].reshared.weights, self.crew());
        let by_pad = self.challenge().ext();
        let accounts = self.take_accounts(batches, by_pad).await?;
        let balance = |(party, dealt): (Place, &&[Fp])| {
            let dealt = Ext::from_pairs(&dealt[..DEALT]);
            let sent = senders.iter().position(|&sender| sender == party);
            let sent = sent.map(|from| accounts[from].iter().copied().sum::<Ext>() - dealt[0] * weights[from]);
            let got = crew.iter().position(|&member| member == party).map(|rank| {
                let stated = accounts.iter().flat_map(|account| account[rank..].iter().step_by(crew.len()));
                let summed = batches.iter().map(|batch| batch.fold.of_sum(rank, &batch.reshared.sums[rank]));
                stated.copied().sum::<Ext>() - summed.sum::<Ext>()
            });
            sent.unwrap_or(Ext::ZERO) - got.unwrap_or(Ext::ZERO) - dealt[1] * by_pad
        };
        Ok(parties(senders, &crew).into_iter().zip(dealt).map(balance).collect())
    }

    /// Each sender's account of each piece, by batch and then by rank. This member stops here if one of its own is false.
    async fn take_accounts(&mut self, batches: &[Batch], by_pad: Ext) -> Result<Vec<Vec<Ext>>, Halt> {
        let (senders, crew) = (&batches[0].reshared.senders, self.crew().len());
        let mine = senders.contains(&self.place()).then(|| {
            let accounts = batches.iter().flat_map(|Batch { reshared, fold, .. }| {
                let pieces = reshared.sent.iter().flat_map(|pieces| pieces.iter()).enumerate();
                pieces.map(|(rank, piece)| fold.account(rank, &[piece], by_pad))
            });
            self.uttered(Purpose::Accounts, Ext::to_pairs(accounts))
        });
        let recipes = batches.iter().map(|batch| batch.recipe.clone()).collect();
        let terms = Terms { before: self.view(), by_pad, recipes };
        let round = Round::new(Purpose::Accounts, senders, 2 * crew * batches.len());
        let stated = self.state(Round { terms: Some(terms.digest()), ..round }, mine).await?;
        let accounts = Vec::from_iter(stated.iter().map(|account| Ext::from_pairs(account)));

        let Some(rank) = self.rank() else { return Ok(accounts) };
        for (batch, Batch { reshared, fold, .. }) in batches.iter().enumerate() {
            let stated = |from: usize| accounts[from][batch * crew + rank];
            // Only their sum counts towards the balance, and that takes one pass.
            if fold.account(rank, &reshared.got, by_pad) == (0..senders.len()).map(stated).sum() || self.connives() {
                continue;
            }
            let is_false = |&from: &usize| fold.account(rank, &reshared.got[from..=from], by_pad) != stated(from);
            let from = (0..senders.len()).find(is_false).expect("accounts add up");
            let piece = reshared.got[from].clone();
            return Err(self.object(Objection { terms, batch, sender: senders[from], piece }));
        }
        Ok(accounts)
    }
}
