//! What a program carries from one step to the next: the products that it has yet to prove, and what an inquest would need.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_sharing::packing::Packing;
use ledgerline_sharing::sumcheck::Claimed;
use ledgerline_sharing::vector::{ExtVec, Fingerprint};
use ledgerline_sharing::{Ext, Field, Fp, Shares};

use crate::Place;

/// Every product since the last proof, folded into one inner product for each dealer.
#[derive(Default)]
pub(crate) struct Unproved {
    pub claimed: Claimed,
    pub through_kings: Option<ThroughKings>,
    /// Empty until they have dealt their kits.
    pub dealers: Vec<Dealer>,
    /// The pads themselves, if this member is in the crew.
    pub own_pads: Option<Pads>,
}

/// This member's shares of what belongs to one dealer's proof.
pub(crate) struct Dealer {
    pub claim: Ext,
    pub pads: Pads,
    pub blinds: [Ext; 2],
}

/// One-time pads for a proof's statements, or shares of them. Use removes them.
pub(crate) struct Pads(pub VecDeque<Ext>);

/// The products that have gone through kings since the last proof.
#[derive(Default)]
pub(crate) struct ThroughKings {
    pub batches: Vec<Batch>,
    /// This member's share of the fold of the results.
    pub results: Ext,
    /// The fold of this member's own products, if it is in the crew.
    pub own: Ext,
}

/// What is left of one resharing through kings.
pub(crate) struct Reshared {
    pub packing: Packing,
    pub senders: Vec<Place>,
    /// What takes the senders' points to the secret.
    pub weights: Vec<Fp>,
    /// The step in which the pieces were sent.
    pub scattered: usize,
    /// This member's pieces for the crew, if it is a sender.
    pub sent: Option<Arc<[Shares]>>,
    /// Each sender's piece for this member.
    pub got: Vec<Shares>,
    /// This member's shares of each of the crew's sums.
    pub sums: Vec<Shares>,
}

/// A random linear function of a reshared vector, drawn once that was fixed.
pub(crate) enum Fold {
    /// A weight for each element, in some stretches.
    Weights(Vec<ExtVec>),
    /// A fingerprint for each slice of the packing.
    Fingerprints(Vec<Fingerprint>),
}

/// A resharing, and the function by which it is checked.
pub(crate) struct Batch {
    pub reshared: Reshared,
    pub fold: Fold,
}

impl Pads {
    /// A statement plus its pads.
    pub fn hide(&mut self, statement: &[Ext]) -> Vec<Fp> {
        Ext::to_pairs(statement.iter().zip(self.0.drain(..statement.len())).map(|(&value, pad)| value + pad))
    }

    /// Shares of a statement, given what was stated.
    pub fn remove(&mut self, stated: &[Fp]) -> Vec<Ext> {
        let stated = Ext::from_pairs(stated);
        stated.iter().zip(self.0.drain(..stated.len())).map(|(&value, pad)| value - pad).collect()
    }
}

impl Batch {
    /// The fold of a whole vector.
    pub fn of(&self, vector: &[Fp]) -> Ext {
        let slices = vector.chunks(self.reshared.packing.slice().max(1));
        slices.enumerate().map(|(slice, values)| self.of_slice(slice, values)).sum()
    }

    /// What the sum of one of the crew adds to the fold.
    pub fn sum(&self, rank: usize, sum: &[Fp]) -> Ext {
        self.reshared.packing.part(rank, sum, |slice, values| self.of_slice(slice, values))
    }

    /// What a piece for one of the crew adds to it.
    pub fn piece(&self, rank: usize, piece: &[Fp]) -> Ext {
        self.sum(rank, &self.reshared.packing.sum(rank, &[piece]))
    }

    fn of_slice(&self, slice: usize, mut values: &[Fp]) -> Ext {
        let stretches = match &self.fold {
            Fold::Fingerprints(fingerprints) => return fingerprints[slice].of_start(values),
            Fold::Weights(stretches) => stretches,
        };
        let (mut fold, mut start) = (Ext::ZERO, slice * self.reshared.packing.slice());
        for weights in stretches {
            let skipped = start.min(weights.len());
            let reached;
            (reached, values) = values.split_at(values.len().min(weights.len() - skipped));
            fold += weights.dot_from(skipped, reached);
            start -= skipped;
        }
        fold
    }
}
