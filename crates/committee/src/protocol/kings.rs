//! Resharing through kings who deal again, after ATLAS (Goyal, Li, Ostrovsky, Polychroniadou and Song, 2021).
//!
//! Some senders hold points of a vector of polynomials: the crew, of its products, or t+1 of another committee, of their
//! data. Each [packs](ledgerline_sharing::packing) its weighted points for the crew. Each of the crew deals the sum of its
//! pieces, and members unpack their shares of those sums. In a committee of 13 that sends 22.4 elements for a product and
//! 19.4 in a transfer, where dealing the points themselves sends 72 and 45.
//!
//! ATLAS hides what a king sees under random sharings that were made beforehand. Here each sender hides its own pieces, so
//! nothing is made beforehand, and they stay hidden whatever anybody else sends or has been told.
//!
//! Nothing is checked here. The caller draws a random linear function of the result, and takes everybody's
//! [accounts](super::accounts) of it.

use std::sync::Arc;

use ledgerline_sharing::Shares;
use ledgerline_sharing::packing::{Packing, SEED};
use ledgerline_sharing::polynomial::{Point, lagrange};

use crate::exchange::Round;
use crate::note::Purpose;
use crate::workings::Reshared;
use crate::{Context, Halt, Place};

/// From this many elements, kings save more than their second step costs.
pub const WORTH_KINGS: usize = 1 << 12;

impl Context {
    /// Shares the `len` values at zero of the polynomials on which the senders have points. A sender passes its own.
    ///
    /// `sums` is [`Purpose::Sums`], or [`Purpose::PublicSums`] if the crew are to state theirs, and so open the values.
    /// Senders of another committee leave after the first step, unless both are `overheard`.
    pub(super) async fn reshare(
        &mut self,
        senders: &[Place],
        len: usize,
        points: Option<Shares>,
        sums: Purpose,
        overheard: bool,
    ) -> Result<(Shares, Reshared), Halt> {
        let packing = Packing::new(self.task().committee.t(), len);
        let seats = senders.iter().map(|&sender| Point::seat(self.task().sender_seat(sender).unwrap_or(sender)));
        let weights = lagrange(&Vec::from_iter(seats), Point::SECRET);
        let own_weight = senders.iter().position(|&sender| sender == self.place()).map(|index| weights[index]);
        let sent = own_weight.zip(points).map(|(weight, points)| {
            let seeds = self.coins.elements(SEED * packing.receivers());
            let seeds = Shares::from(self.uttered(Purpose::Seeds, seeds));
            Arc::from(packing.pack(weight, self.uttered(Purpose::Pieces, points.into_vec()).into(), &seeds))
        });

        let round = Round { overheard, ..Round::new(Purpose::Pieces, senders, packing.slice()) };
        let (got, scattered) = self.scatter(round, sent.clone()).await;
        let sum = self.rank().map(|rank| self.uttered(sums, packing.sum(rank, &got).into_vec()));
        let round = Round { overheard, ..Round::new(sums, &self.crew(), packing.slice()) };
        let sums = if sums.deals() { self.deal(round, sum).await? } else { self.state(round, sum).await? };

        let values = if self.task().computes(self.place()) { packing.unpack(&sums) } else { Shares::default() };
        Ok((values, Reshared { senders: senders.to_vec(), weights, scattered, sent, got, sums }))
    }
}
