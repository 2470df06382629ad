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

use ledgerline_sharing::packing::{Packing, SEED};
use ledgerline_sharing::polynomial::{Point, lagrange};
use ledgerline_sharing::{Fp, Shares};

use crate::exchange::Round;
use crate::note::Purpose;
use crate::workings::Reshared;
use crate::{Context, Place};

/// From this many products, kings save more bytes than their second step costs. That is about the same from 7 seats to 31.
pub const WORTH_KINGS: usize = 384;

impl Context {
    /// The first step: the senders pack their points for the crew. A sender passes its own.
    /// Returns what the second step needs too: this member's sum, if it is in the crew.
    ///
    /// `sums` is the purpose of that step. Senders of another committee hear this one.
    pub(super) async fn send_pieces(
        &mut self,
        senders: &[Place],
        packing: &Packing,
        points: Option<Shares>,
        sums: Purpose,
    ) -> (Reshared, Option<Vec<Fp>>) {
        let seats = senders.iter().map(|&sender| Point::seat(self.task().sender_seat(sender).unwrap_or(sender)));
        let weights = lagrange(&Vec::from_iter(seats), Point::SECRET);
        let own_weight = senders.iter().position(|&sender| sender == self.place()).map(|index| weights[index]);
        let sent = own_weight.zip(points).map(|(weight, points)| {
            let seeds = self.coins.elements(SEED * packing.receivers());
            let seeds = Shares::from(self.uttered(Purpose::Seeds, seeds));
            Arc::from(packing.pack(weight, self.uttered(Purpose::Pieces, points.into_vec()).into(), &seeds))
        });

        let overheard = !self.task().computes(senders[0]);
        let round = Round { overheard, ..Round::new(Purpose::Pieces, senders, packing.slice()) };
        let (got, scattered) = self.scatter(round, sent.clone()).await;
        let sum = self.rank().map(|rank| self.uttered(sums, packing.sum(rank, &got).into_vec()));
        (Reshared { weights, scattered, sent, got }, sum)
    }
}
