//! What a program carries from one step to the next: the products that it has yet to prove, and what its kings must account for.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_sharing::sumcheck::Claimed;
use ledgerline_sharing::{Ext, Fp, Shares};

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
    /// This member's shares of each of the crew's sums.
    pub sums: Vec<Shares>,
}

/// A resharing, and the function by which it is checked.
pub(crate) struct Batch {
    pub reshared: Reshared,
    pub recipe: Recipe,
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
