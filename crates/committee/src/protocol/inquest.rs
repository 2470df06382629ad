//! Fault localisation, as in dispute control (Beerliová-Trubíniová and Hirt, 2006): finding who lied to a king or as one.
//!
//! A check compares the fold of a [reshared](super::kings) vector with that of its senders' points. Before it is opened, both
//! ends of each piece deal what that adds to the fold, so a liar that then falls silent stops nothing. A gap lies within a sender's
//! account, within a receiver's, or between the two ends of a piece, which either of them shows. Nothing else is shown: all that
//! is opened is zero among the honest, or known to a liar.

use std::collections::BTreeSet;

use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Ext, Field, Fp, Shares};

use super::Judgement;
use crate::note::Purpose;
use crate::workings::Batch;
use crate::{Context, Halt, Place, Plan};

/// This member's shares of what has been said of the fold of some batches, which all have the same senders.
pub(super) struct Accounts<'a> {
    batches: &'a [Batch],
    /// The fold of each sender's points.
    pub points: Vec<Ext>,
    /// What each piece adds, as its sender has it, and by sender first.
    sent: Vec<Vec<Ext>>,
    /// The same as its receiver has it, and by receiver first.
    got: Vec<Vec<Ext>>,
}

impl<'a> Accounts<'a> {
    /// Each sender's dealing starts with the fold of its points and [what it sent](Context::account_of_sent). Each of the
    /// crew's starts with [what it got](Context::account_of_got).
    pub fn new<'b>(batches: &'a [Batch], of_senders: &[Shares], of_crew: impl Iterator<Item = &'b [Fp]>) -> Self {
        let (senders, crew) = (batches[0].reshared.senders.len(), batches[0].reshared.packing.receivers());
        let of_senders = of_senders[..senders].iter().map(|dealt| Ext::from_pairs(&dealt[..2 * (1 + crew)]));
        let (points, sent) = of_senders.map(|account| (account[0], account[1..].to_vec())).unzip();
        Self { batches, points, sent, got: of_crew.map(|dealt| Ext::from_pairs(&dealt[..2 * senders])).collect() }
    }

    /// How far the fold of the result is from what the senders' points make it.
    pub fn gap(&self, result: Ext) -> Ext {
        let weighted = self.points.iter().zip(&self.batches[0].reshared.weights).map(|(&fold, &weight)| fold * weight);
        weighted.sum::<Ext>() - result
    }

    /// What is amiss with each sender's account, then with each receiver's, then between the ends of each of the `pieces`.
    fn discrepancies(&self, pieces: &[(usize, usize)]) -> Vec<Fp> {
        let total = |account: &[Ext]| account.iter().copied().sum::<Ext>();
        let weights = self.batches[0].reshared.weights.iter().enumerate();
        let of_senders = weights.map(|(from, &weight)| total(&self.sent[from]) - self.points[from] * weight);
        let of_receivers = self.got.iter().enumerate().map(|(rank, got)| {
            let dealt: Ext = self.batches.iter().map(|batch| batch.sum(rank, &batch.reshared.sums[rank])).sum();
            dealt - total(got)
        });
        let of_pieces = pieces.iter().map(|&(from, to)| self.sent[from][to] - self.got[to][from]);
        Ext::to_pairs(of_senders.chain(of_receivers).chain(of_pieces))
    }
}

impl Context {
    /// What this member's piece for each of the crew adds to the fold of some batches, of which it is a sender.
    pub(super) fn account_of_sent(&self, batches: &[Batch]) -> Vec<Fp> {
        let to = |rank: usize| {
            batches.iter().filter_map(|batch| Some(batch.piece(rank, &batch.reshared.sent.as_ref()?[rank]))).sum()
        };
        self.uttered(Purpose::Accounts, Ext::to_pairs((0..self.crew().len()).map(to)))
    }

    /// What each sender's piece for this member adds to it, if this member is in the crew.
    pub(super) fn account_of_got(&self, batches: &[Batch]) -> Vec<Fp> {
        let Some(rank) = self.rank() else { return Vec::new() };
        let from = |sender: usize| batches.iter().map(|batch| batch.piece(rank, &batch.reshared.got[sender])).sum();
        self.uttered(Purpose::Accounts, Ext::to_pairs((0..batches[0].reshared.senders.len()).map(from)))
    }

    /// Names at least one liar, since the gap is not zero.
    pub(super) async fn inquire(&mut self, accounts: &Accounts<'_>) -> Halt {
        let liars = match self.find_liars(accounts).await {
            Ok(liars) => Vec::from_iter(liars.into_iter().map(|liar| Fp::new(liar as u64))),
            Err(halt) => return halt,
        };
        self.reveal(Purpose::Finding, liars).await.err().unwrap_or(Halt::Spoilt)
    }

    async fn find_liars(&mut self, accounts: &Accounts<'_>) -> Result<BTreeSet<Place>, Halt> {
        let (crew, senders) = (self.crew(), &accounts.batches[0].reshared.senders);
        let pieces = Vec::from_iter((0..senders.len()).flat_map(|from| (0..crew.len()).map(move |to| (from, to))));
        let opened = Ext::from_pairs(&self.reveal(Purpose::Discrepancies, accounts.discrepancies(&pieces)).await?);

        let (of_members, of_pieces) = opened.split_at(senders.len() + crew.len());
        let amiss = senders.iter().chain(&crew).zip(of_members).filter(|(_, error)| **error != Ext::ZERO);
        let disputed = pieces.into_iter().zip(of_pieces).filter(|(_, error)| **error != Ext::ZERO);
        let disputed = Vec::from_iter(disputed.map(|(piece, _)| piece));
        // A node that differs with itself need not be asked for the piece, and would not show it.
        let node = |place| self.task().member(place).map(|member| member.id);
        let own = disputed.iter().filter(|&&(from, to)| node(senders[from]) == node(crew[to]));
        let liars = BTreeSet::from_iter(amiss.map(|(&member, _)| member).chain(own.map(|&(_, to)| crew[to])));
        if !liars.is_empty() {
            return Ok(liars);
        }
        // Were there none, the gap would have been zero.
        let &(from, to) = disputed.first().ok_or(Halt::Spoilt)?;
        Ok([self.settle_dispute(accounts, from, to).await?].into())
    }

    /// Has a piece shown, and holds its sender's account against it.
    async fn settle_dispute(&mut self, accounts: &Accounts<'_>, from: usize, to: usize) -> Result<Place, Halt> {
        let (sender, receiver) = (accounts.batches[0].reshared.senders[from], self.crew()[to]);
        let mut error = accounts.sent[from][to];
        for batch @ Batch { reshared, .. } in accounts.batches {
            let got =
                (self.place() == receiver).then(|| self.uttered(Purpose::Disclosure, reshared.got[from].to_vec()));
            error -= batch.piece(to, &self.disclose(reshared.scattered, [sender, receiver], got).await);
        }
        let error = self.reveal(Purpose::Discrepancies, Ext::to_pairs([error])).await?;
        Ok(if error == [Fp::ZERO; 2] { receiver } else { sender })
    }
}

/// A finding is the places that 2t+1 members give.
pub(super) fn judge(plan: &Plan, shares: &[(Place, impl AsRef<[Fp]>)]) -> Option<Judgement> {
    let found = interpolate(shares, Point::SECRET);
    let culprits = plan.everybody().filter(|&place| found.contains(&Fp::new(place as u64))).collect();
    Some(Judgement { culprits, spoilt: true })
}
