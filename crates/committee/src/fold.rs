//! The random linear function by which a resharing through kings is checked, in a form that a stranger can draw again.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::packing::{self, Packing};
use ledgerline_sharing::vector::{ExtVec, Fingerprint};
use ledgerline_sharing::{Digest, Ext, Field, Fp, Outline, Prg, Seed};

/// The most outputs that go through kings at once. A judge holds a weight for each.
pub(crate) const MOST_WEIGHTS: usize = 1 << 22;

/// What the senders' accounts are to be of. The view that they are signed under is the hash of this.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// The hash of all that came before.
    pub before: Digest,
    /// The weight of each piece's pad.
    pub by_pad: Ext,
    /// One for each batch.
    pub recipes: Vec<Recipe>,
}

impl Terms {
    /// What stands for them in the [`Shape`](crate::note::Shape) of the accounts' step.
    pub fn digest(&self) -> Digest {
        Digest::of("terms of the accounts", self)
    }
}

/// All that one batch's fold follows from.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Recipe {
    /// The step in which its pieces were sent.
    pub scattered: usize,
    /// How many elements it has.
    pub len: usize,
    /// Drawn once the result was fixed.
    pub challenge: Seed,
    /// The products that it is made of. A transfer has none.
    pub products: Vec<Outline>,
}

impl Recipe {
    /// How many weights there are to hold, where the batch is of products.
    pub(crate) fn bulk(&self) -> usize {
        self.products.iter().map(Outline::bulk).fold(0, usize::saturating_add)
    }
}

pub(crate) struct Fold {
    packing: Packing,
    weights: Weights,
}

enum Weights {
    /// One for each output, in a stretch for each product.
    Outputs(Vec<ExtVec>),
    /// A fingerprint for each slice of the packing.
    Slices(Vec<Fingerprint>),
}

impl Fold {
    /// Follows a recipe, for a committee with `t` liars.
    pub fn new(t: usize, recipe: &Recipe) -> Self {
        let (packing, mut challenge) = (Packing::new(t, recipe.len), Prg::new(&recipe.challenge));
        let weights = match &recipe.products[..] {
            [] => Weights::Slices((0..=t).map(|_| Fingerprint::new(packing.slice(), &mut challenge)).collect()),
            products => Weights::Outputs(products.iter().map(|product| product.weights(&mut challenge)).collect()),
        };
        Self { packing, weights }
    }

    /// The same, where the products' weights have been drawn already.
    pub fn of_products(t: usize, weights: Vec<ExtVec>) -> Self {
        Self { packing: Packing::new(t, weights.iter().map(ExtVec::len).sum()), weights: Weights::Outputs(weights) }
    }

    /// The fold of a whole vector.
    pub fn of(&self, vector: &[Fp]) -> Ext {
        let slices = vector.chunks(self.packing.slice().max(1));
        slices.enumerate().map(|(slice, values)| self.of_slice(slice, values)).sum()
    }

    /// What the sum of one of the crew adds to the fold.
    pub fn of_sum(&self, rank: usize, sum: &[Fp]) -> Ext {
        self.packing.part(rank, sum, |slice, values| self.of_slice(slice, values))
    }

    /// What some pieces for one of the crew add to it, hidden under their pads.
    pub fn account(&self, rank: usize, pieces: &[impl AsRef<[Fp]>], by_pad: Ext) -> Ext {
        let pads: Ext = pieces.iter().map(|piece| packing::pad(piece.as_ref())).sum();
        self.of_sum(rank, &self.packing.sum(rank, pieces)) + pads * by_pad
    }

    fn of_slice(&self, slice: usize, mut values: &[Fp]) -> Ext {
        let stretches = match &self.weights {
            Weights::Slices(fingerprints) => return fingerprints[slice].of_start(values),
            Weights::Outputs(stretches) => stretches,
        };
        let (mut fold, mut start) = (Ext::ZERO, slice * self.packing.slice());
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
