//! Fault localisation, as in dispute control (Beerliová-Trubíniová and Hirt, 2006): finding who lied to a king or as one.
//!
//! A check has found that the fold of a [reshared](super::kings) vector is not that of its senders' points. Both ends of
//! each piece deal what it adds to that fold. Then the error lies within a sender's account, within a receiver's, or between
//! the two ends of a piece, which is shown. Nothing else is: all that is opened is zero among the honest, or known to a liar.

use ledgerline_sharing::packing::piece_len;
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Ext, Field, Fp};

use super::Judgement;
use crate::exchange::Round;
use crate::note::Purpose;
use crate::workings::Batch;
use crate::{Context, Halt, Place, Plan};

/// This member's shares of what a sender says of the fold.
pub(super) struct Account {
    /// The fold of its points, which a check has borne out.
    pub points: Ext,
    /// What each of its pieces adds, by the receiver's rank.
    pub pieces: Vec<Ext>,
}

impl Context {
    /// Names one liar. All the batches have the same senders, whose accounts cover them all.
    pub(super) async fn inquire(&mut self, batches: &[Batch], accounts: &[Account]) -> Halt {
        let liar = match self.find_liar(batches, accounts).await {
            Ok(liar) => liar,
            Err(halt) => return halt,
        };
        self.reveal(Purpose::Finding, vec![Fp::new(liar as u64)]).await.err().unwrap_or(Halt::Spoilt)
    }

    async fn find_liar(&mut self, batches: &[Batch], accounts: &[Account]) -> Result<Place, Halt> {
        let (crew, senders, weights) = (self.crew(), &batches[0].reshared.senders, &batches[0].reshared.weights);
        let own = self.rank().map(|rank| {
            let from = |sender: usize| batches.iter().map(|batch| batch.piece(rank, &batch.reshared.got[sender])).sum();
            self.uttered(Purpose::Fingerprints, Ext::to_pairs((0..senders.len()).map(from)))
        });
        let got = self.deal(Round::new(Purpose::Fingerprints, &crew, 2 * senders.len()), own).await?;
        let got = Vec::from_iter(got.iter().map(|dealt| Ext::from_pairs(dealt)));

        let of_senders = accounts.iter().zip(weights).map(|(account, &weight)| {
            let sent: Ext = account.pieces.iter().copied().sum();
            sent - account.points * weight
        });
        let of_receivers = got.iter().enumerate().map(|(rank, got)| {
            let dealt: Ext = batches.iter().map(|batch| batch.sum(rank, &batch.reshared.sums[rank])).sum();
            dealt - got.iter().copied().sum()
        });
        let pairs = Vec::from_iter((0..senders.len()).flat_map(|from| (0..crew.len()).map(move |to| (from, to))));
        let of_pairs = pairs.iter().map(|&(from, to)| accounts[from].pieces[to] - got[to][from]);
        let discrepancies = Ext::to_pairs(of_senders.chain(of_receivers).chain(of_pairs));
        let opened = Ext::from_pairs(&self.reveal(Purpose::Discrepancies, discrepancies).await?);

        // Were these all zero, the check would have passed.
        let first = opened.iter().position(|&discrepancy| discrepancy != Ext::ZERO).ok_or(Halt::Spoilt)?;
        if let Some(&alone) = senders.iter().chain(&crew).nth(first) {
            return Ok(alone);
        }
        let (from, to) = pairs[first - senders.len() - crew.len()];
        self.settle_dispute(batches, from, to, accounts[from].pieces[to]).await
    }

    /// A receiver shows what a sender gave it. `claimed` is this member's share of what the sender says that adds.
    async fn settle_dispute(&mut self, batches: &[Batch], from: usize, to: usize, claimed: Ext) -> Result<Place, Halt> {
        let (sender, receiver) = (batches[0].reshared.senders[from], self.crew()[to]);
        let mut error = claimed;
        for batch @ Batch { reshared, .. } in batches {
            let len = piece_len(self.task().committee.t(), reshared.packing.slice(), Some(to));
            let own =
                (self.place() == receiver).then(|| self.uttered(Purpose::Disclosure, reshared.got[from].to_vec()));
            let piece = self.state(Round::new(Purpose::Disclosure, &[receiver], len), own).await?.remove(0);
            if !reshared.scattered.has(sender, receiver, &piece) {
                return Ok(receiver);
            }
            error -= batch.piece(to, &piece);
        }
        let error = self.reveal(Purpose::Discrepancies, Ext::to_pairs([error])).await?;
        Ok(if error == [Fp::ZERO; 2] { receiver } else { sender })
    }
}

/// What a sender's pieces add to the fold of some batches, by the receiver's rank. `None` if this member is no sender.
pub(super) fn own_pieces(batches: &[Batch]) -> Option<Vec<Ext>> {
    let sent = batches.iter().map(|batch| batch.reshared.sent.as_deref()).collect::<Option<Vec<_>>>()?;
    let to = |rank: usize| batches.iter().zip(&sent).map(|(batch, sent)| batch.piece(rank, &sent[rank])).sum();
    Some((0..sent[0].len()).map(to).collect())
}

/// A finding is the place that 2t+1 members give.
pub(super) fn judge(plan: &Plan, shares: &[(Place, impl AsRef<[Fp]>)]) -> Option<Judgement> {
    let [found] = interpolate(shares, Point::SECRET)[..] else { return None };
    let liar = plan.everybody().find(|&place| place as u64 == found.value())?;
    Some(Judgement { culprits: vec![liar], spoilt: true })
}
