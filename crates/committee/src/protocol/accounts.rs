//! Checking a [resharing](super::kings) so that the one opening which shows a lie also shows whose it is.
//!
//! Each sender states what each of its pieces adds to the fold, under a pad that only the piece's ends know. A receiver holds
//! that against its piece, which is evidence if they differ. So by the endorsement both ends stand behind one public number, and no
//! dispute is left to settle, as there is in dispute control (Beerliová-Trubíniová and Hirt, 2006). Both ends have dealt the sums
//! of their pads, so members have shares of what each has sent, and of each receiver's *balance*: what it got, less what it
//! dealt. That is zero for the honest, and known to a liar.

use ledgerline_sharing::{Ext, Field, Fp, Shares, packing};

use crate::exchange::{Objection, Round};
use crate::fold::Terms;
use crate::note::Purpose;
use crate::workings::{Batch, Reshared};
use crate::{Context, Halt, Place};

/// Those whose balances are not zero, if there is one for each party.
pub(super) fn unbalanced(parties: Vec<Place>, balances: &[Ext]) -> Option<Vec<Place>> {
    let is_whole = balances.is_empty() || balances.len() == parties.len();
    let amiss = parties.into_iter().zip(balances).filter(|(_, balance)| **balance != Ext::ZERO);
    is_whole.then(|| amiss.map(|(party, _)| party).collect())
}

impl Reshared {
    /// The sums of the pads of the pieces that this member has got, and of those that it has sent.
    pub(super) fn pads(&self) -> [Ext; 2] {
        let sum = |pieces: &[Shares]| pieces.iter().filter(|it| !it.is_empty()).map(|it| packing::pad(it)).sum();
        [sum(&self.got), sum(self.sent.as_deref().unwrap_or_default())]
    }
}

/// The accounts that are due of some batches with the same senders.
pub(super) struct Due {
    batches: Vec<Batch>,
    terms: Terms,
    /// This member's own, which its next note begins with. There are none if it is no sender.
    pub mine: Vec<Fp>,
}

/// Accounts that this member's pieces bear out.
pub(super) struct Accounts {
    batches: Vec<Batch>,
    by_pad: Ext,
    /// Each sender's, by batch and then by rank.
    stated: Vec<Vec<Ext>>,
}

impl Accounts {
    /// How many elements each sender has stated.
    pub fn len(&self) -> usize {
        2 * self.stated[0].len()
    }

    /// A share of the fold of the points that a sender has packed, given one of its pads.
    pub fn sent(&self, from: usize, pads: Ext) -> Ext {
        let weight = self.batches[0].reshared.weights[from].inverse().expect("no seat's weight is zero");
        (self.stated[from].iter().copied().sum::<Ext>() - pads * self.by_pad) * weight
    }

    /// A share of the balance of one of the crew, given one of its pads.
    pub fn balance(&self, rank: usize, pads: Ext) -> Ext {
        let crew = self.batches[0].dealt.len();
        let got = self.stated.iter().flat_map(|accounts| accounts[rank..].iter().step_by(crew));
        let dealt = self.batches.iter().map(|batch| batch.dealt[rank]);
        got.copied().sum::<Ext>() - pads * self.by_pad - dealt.sum::<Ext>()
    }
}

impl Context {
    /// Draws the weight of the pads. They must all have been dealt, so that none can make up for a lie.
    pub(super) fn call_to_account(&mut self, batches: Vec<Batch>) -> Due {
        let by_pad = self.challenge().ext();
        let accounts = batches.iter().flat_map(|Batch { reshared, sent, .. }| {
            let pieces = reshared.sent.iter().flat_map(|pieces| pieces.iter());
            pieces.zip(sent).map(|(piece, &fold)| fold + packing::pad(piece) * by_pad)
        });
        let mine = Some(Ext::to_pairs(accounts)).filter(|mine| !mine.is_empty());
        let mine = mine.map(|mine| self.uttered(Purpose::Accounts, mine)).unwrap_or_default();
        let recipes = batches.iter().map(|batch| batch.recipe.clone()).collect();
        Due { terms: Terms { before: self.transcript(), by_pad, recipes }, batches, mine }
    }

    /// A step in which each sender states its accounts, and then what `round` calls for. Returns the whole statements too.
    /// This member stops here if an account of one of its own pieces is false.
    pub(super) async fn take_accounts(
        &mut self,
        Due { batches, terms, .. }: Due,
        round: Round,
        mine: Option<Vec<Fp>>,
    ) -> Result<(Accounts, Vec<Shares>), Halt> {
        let (senders, crew, by_pad) = (round.speakers.clone(), self.crew().len(), terms.by_pad);
        let len = 2 * crew * batches.len();
        let whole = self.state(Round { terms: Some(terms.digest()), len: len + round.len, ..round }, mine).await?;
        let stated = Vec::from_iter(whole.iter().map(|statement| Ext::from_pairs(&statement[..len])));

        for (batch, Batch { reshared, recipe, got, .. }) in batches.iter().enumerate() {
            let Some(rank) = self.rank() else { break };
            let stated = |from: usize| stated[from][batch * crew + rank];
            // Only their sum counts towards the balance.
            let [pads, _] = reshared.pads();
            if *got + pads * by_pad == (0..senders.len()).map(stated).sum() || self.connives() {
                continue;
            }
            let true_account =
                |from: usize| recipe.account(self.task().committee.t(), rank, &reshared.got[from], by_pad);
            let from = (0..senders.len()).find(|&from| true_account(from) != stated(from)).expect("accounts add up");
            let piece = reshared.got[from].clone();
            return Err(self.object(Objection { terms, batch, sender: senders[from], piece }));
        }
        Ok((Accounts { batches, by_pad, stated }, whole))
    }
}
