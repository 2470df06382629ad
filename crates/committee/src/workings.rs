//! What a program carries from one step to the next: the products that it has yet to prove, and what its kings must account for.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_sharing::sumcheck::Claimed;
use ledgerline_sharing::{Ext, Field, Fp, Shares};

use crate::fold::{Fold, Recipe};

/// Every product since the last proof, folded into one inner product for each dealer.
#[derive(Default)]
pub(crate) struct Unproved {
    pub claimed: Claimed,
    /// Those of them that have gone through kings.
    pub batches: Vec<Batch>,
    /// Of how many of those the crew have dealt the pads.
    pub padded: usize,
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
    /// The sum of the pads of the pieces that it has got.
    pub got: Ext,
    /// The same of those that it has sent.
    pub sent: Ext,
}

/// One-time pads for a proof's statements, or shares of them. Use removes them.
pub(crate) struct Pads(pub VecDeque<Ext>);

/// What is left of one resharing through kings.
pub(crate) struct Reshared {
    /// What takes the senders' points to the secret.
    pub weights: Vec<Fp>,
    /// The step in which the pieces were sent.
    pub scattered: usize,
    /// This member's pieces for the crew, if it is a sender.
    pub sent: Option<Arc<[Shares]>>,
    /// Each sender's piece for this member.
    pub got: Vec<Shares>,
}

/// A resharing, and what the function by which it is checked makes of it. The weights and the sums need not then be kept.
pub(crate) struct Batch {
    pub reshared: Reshared,
    pub recipe: Recipe,
    /// What each piece that this member has sent adds to the fold.
    pub sent: Vec<Ext>,
    /// What all those that it has got add.
    pub got: Ext,
    /// Its share of what the sum of each of the crew adds.
    pub dealt: Vec<Ext>,
}

impl Batch {
    /// `sums` are this member's shares of the crew's, and `rank` is where it stands among them.
    pub fn new(reshared: Reshared, sums: &[Shares], rank: Option<usize>, recipe: Recipe, fold: &Fold) -> Self {
        let pieces = reshared.sent.as_deref().unwrap_or_default().iter().enumerate();
        Self {
            sent: pieces.map(|(rank, piece)| fold.of_pieces(rank, &[piece])).collect(),
            got: rank.map_or(Ext::ZERO, |rank| fold.of_pieces(rank, &reshared.got)),
            dealt: sums.iter().enumerate().map(|(rank, sum)| fold.of_sum(rank, sum)).collect(),
            reshared,
            recipe,
        }
    }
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
