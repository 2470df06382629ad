//! What a program carries from one step to the next: supplies for its kings, and products that it has yet to prove.

use ledgerline_sharing::sumcheck::{Claimed, Statement};
use ledgerline_sharing::vector::ExtVec;
use ledgerline_sharing::{Digest, Ext, Fp, Shares};

use crate::exchange::Scattered;

/// Every product since the last proof, folded into one inner product for each dealer.
#[derive(Default)]
pub(crate) struct Unproved {
    pub claimed: Claimed,
    pub reign: Option<Reign>,
    /// Empty until they have dealt their kits.
    pub dealers: Vec<Dealer>,
    /// The pads themselves, if this member is in the crew.
    pub own_pads: Option<Vec<Statement>>,
}

/// This member's shares of what belongs to one dealer's proof.
pub(crate) struct Dealer {
    pub claim: Ext,
    pub pads: Vec<Statement>,
    pub blinds: [Ext; 2],
}

/// What an attempt has in hand for its kings.
#[derive(Default)]
pub(crate) struct Supplies {
    /// Each is removed when it is used.
    randoms: Vec<Shares>,
    pub veils: Option<Veils>,
}

/// Of each pair of the crew, the one that comes first picks the seed, and adds the veil. The other subtracts it.
pub(crate) struct Veils {
    /// By the other's rank, if this member is in the crew.
    pub seeds: Vec<Shares>,
    pub scattered: Scattered,
}

/// The batches that have gone through kings since the last proof.
#[derive(Default)]
pub(crate) struct Reign {
    pub batches: Vec<Batch>,
    /// The fold of the sums that the kings stated.
    pub stated: Ext,
    /// This member's share of the fold of the r.
    pub randoms: Ext,
    /// The fold of this member's own products and shares of r, if it is in the crew.
    pub own: Ext,
}

/// What an inquest would need of one batch.
pub(crate) struct Batch {
    /// Labels its veils. It is drawn from the view, so members with different views have none in common.
    pub name: Digest,
    pub tributes: Scattered,
    pub own_tribute: Option<Vec<Fp>>,
    pub sums: Vec<Shares>,
    /// The weights of the fold, for each product.
    pub by_output: Vec<ExtVec>,
}

impl Supplies {
    /// How many outputs they suffice for.
    pub fn len(&self) -> usize {
        self.randoms.iter().map(|lot| lot.len()).sum()
    }

    pub fn add(&mut self, lot: Shares) {
        self.randoms.push(lot);
    }

    pub fn take(&mut self, count: usize) -> Shares {
        let mut taken = Vec::with_capacity(count);
        while taken.len() < count {
            let mut lot = self.randoms.pop().expect("supplies were topped up");
            lot.drain_into(count - taken.len(), &mut taken);
            self.randoms.extend((!lot.is_empty()).then_some(lot));
        }
        taken.into()
    }
}

impl Batch {
    /// Folds a vector with an element for each output.
    pub fn fold(&self, mut vector: &[Fp]) -> Ext {
        let fold = |weights: &ExtVec| weights.dot(vector.split_off(..weights.len()).expect("it is long enough"));
        self.by_output.iter().map(fold).sum()
    }
}
