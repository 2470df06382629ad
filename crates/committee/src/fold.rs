//! The random linear function by which a resharing through kings is checked, in a form that a stranger can draw again.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::packing::{self, Packing};
use ledgerline_sharing::vector::{ExtVec, Fingerprint};
use ledgerline_sharing::{Digest, Ext, Field, Fp, Outline, Prg, Seed};

/// The most elements that go through kings at once. A judge draws a weight for each, on the word of a seed.
pub(crate) const MOST_WEIGHTS: usize = 1 << 22;

/// What the senders' accounts are to be of. The transcript that they are signed under is the hash of this.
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
    /// About how many weights a judge has to draw.
    pub(crate) fn bulk(&self) -> usize {
        self.products.iter().map(Outline::bulk).fold(0, usize::saturating_add).max(self.len)
    }

    /// What one piece adds to the fold, hidden under its pad. This is worked out in little memory.
    pub(crate) fn account(&self, t: usize, rank: usize, piece: &[Fp], by_pad: Ext) -> Ext {
        let packing = Packing::new(t, self.len);
        let mut spread = packing.spread(rank, piece);
        let fold: Ext = match &self.products[..] {
            [] => {
                let of_slice = |fingerprint: Fingerprint| {
                    let weights = fingerprint.weights().take(packing.slice());
                    weights.zip(&mut spread).map(|(weight, element)| weight * element).sum::<Ext>()
                };
                fingerprints(t, &packing, Prg::new(&self.challenge)).map(of_slice).sum()
            }
            products => Outline::fold_all(products, &self.challenge, spread),
        };
        fold + packing::pad(piece) * by_pad
    }
}

fn fingerprints(t: usize, packing: &Packing, mut challenge: Prg) -> impl Iterator<Item = Fingerprint> {
    (0..=t).map(move |_| Fingerprint::new(packing.slice(), &mut challenge))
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
    /// Follows a transfer's recipe, for a committee with `t` liars.
    pub fn of_transfer(t: usize, recipe: &Recipe) -> Self {
        let packing = Packing::new(t, recipe.len);
        Self { weights: Weights::Slices(fingerprints(t, &packing, Prg::new(&recipe.challenge)).collect()), packing }
    }

    /// Takes the weights that some products have drawn.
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

    /// What some pieces for one of the crew add to it.
    pub fn of_pieces(&self, rank: usize, pieces: &[impl AsRef<[Fp]>]) -> Ext {
        self.of_sum(rank, &self.packing.sum(rank, pieces))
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

#[cfg(test)]
mod tests {
    use ledgerline_sharing::sumcheck::Claimed;
    use ledgerline_sharing::{Product, Runs};

    use super::*;

    /// Where they differed, any receiver could have an honest sender named.
    #[test]
    fn a_judge_makes_of_every_piece_what_its_sender_does() {
        let (challenge, mut coins) = (Seed([4; 32]), Prg::new(&Seed([5; 32])));
        let (long, weights) = (coins.elements(2500), [coins.elements(2), coins.elements(2), coins.elements(2)]);
        let columns = |count: usize| Vec::from_iter(long.chunks(2).take(count));
        let products = [
            Product::each(&long, &long),
            Product::each(&[], &[]),
            Product::inner(&long, &long),
            Product::cross(columns(5), Runs::Ragged(&[1, 1])).bordered(columns(2)),
            Product::new(columns(3), columns(2), Runs::Weighted(&[1, 1], &weights)),
            Product::new(columns(1100), columns(1), Runs::Whole),
            Product::new(columns(2), columns(600), Runs::Each),
        ];
        let all = (0..products.len()).map(|first| &products[first..]);
        for (t, products) in [1, 2, 4].into_iter().flat_map(|t| all.clone().map(move |it| (t, it))) {
            let (len, mut stream) = (products.iter().map(Product::outputs).sum(), Prg::new(&challenge));
            let drawn = products.iter().map(|product| product.fold(&mut stream, &mut Claimed::default())).collect();
            let transfer = Recipe { scattered: 0, len, challenge: challenge.clone(), products: Vec::new() };
            let recipe = Recipe { products: products.iter().map(Product::outline).collect(), ..transfer.clone() };
            let seeds = coins.elements(packing::SEED * (2 * t + 1));
            let (pieces, by_pad) =
                (Packing::new(t, len).pack(Fp::ONE, coins.elements(len).into(), &seeds), coins.ext());
            for (fold, recipe) in [(Fold::of_products(t, drawn), recipe), (Fold::of_transfer(t, &transfer), transfer)] {
                for (rank, piece) in pieces.iter().enumerate() {
                    let stated = fold.of_pieces(rank, &[piece]) + packing::pad(piece) * by_pad;
                    assert!(recipe.account(t, rank, piece, by_pad) == stated);
                }
            }
        }
    }
}
