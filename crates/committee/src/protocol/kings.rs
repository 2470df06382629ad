//! Multiplication through kings, after Damgård and Nielsen: 20 elements an output in a committee of 13, and one random
//! sharing r.
//!
//! Each of the crew is king of a ninth of the outputs, say. Each sends it a *tribute*: its own product plus its share of
//! r, weighted, under *veils* that it has in common with each of the others and that cancel in the sum. The king states
//! that sum, which is xy + r, and members subtract their shares of r.
//!
//! Nothing is checked until the next proof. There each of the crew deals the fold of its products and its shares of r, and
//! proves that. If the proved folds do not add up to the fold of the sums, there is an [inquest](super::inquest).

use ledgerline_sharing::vector;
use ledgerline_sharing::{Digest, Ext, Field, Fp, Prg, Product, Shares};

use super::Randoms;
use super::multiply::{evaluate, outputs};
use crate::note::Purpose;
use crate::workings::{Batch, Veils};
use crate::{Context, Halt};

/// The elements of a veil's seed.
pub(super) const SEED: usize = 4;

/// The stream that hides one pair's tributes in one batch.
pub(super) fn veil(seed: &[Fp], batch: &Digest) -> Prg {
    Prg::new(&Digest::of("veil", &(seed, batch)).into())
}

impl Context {
    /// Adds random sharings from the stock to the supplies. The attempt's inputs must name the lot.
    pub fn supply(&mut self, lot: Randoms) {
        self.supplies.add(lot.into_shares());
    }

    /// Makes what the supplies lack for so many outputs.
    pub(super) async fn top_up(&mut self, outputs: usize) -> Result<(), Halt> {
        if self.supplies.len() < outputs {
            let more = self.random(outputs - self.supplies.len()).await?;
            self.supplies.add(more);
        }
        Ok(())
    }

    /// Makes a batch in two steps, after any that it takes to make its supplies.
    pub async fn multiply_through_kings(&mut self, products: &[Product<'_>]) -> Result<Vec<Shares>, Halt> {
        let count = outputs(products);
        self.top_up(count).await?;
        let randoms = self.supplies.take(count);
        let (stated, mut start) = (self.pay_tribute(products, &randoms).await?, 0);
        let unmasked = |product: &Product| {
            let range = start..start + product.outputs();
            start = range.end;
            Shares::from(&stated[range.clone()]) - &randoms[range]
        };
        Ok(products.iter().map(unmasked).collect())
    }

    /// Shares `count` uniform elements, and has the kings state their squares, which takes an eighth of the bytes of an
    /// opening. No r need hide those: they are to be opened, and depend on nothing else, not even on another's lie.
    pub async fn random_with_squares(&mut self, count: usize) -> Result<(Shares, Vec<Fp>), Halt> {
        self.top_up(count).await?;
        let roots = self.supplies.take(count);
        let stated = self.pay_tribute(&[Product::each(&roots, &roots)], &Shares::zeros(count)).await?;
        self.prove().await?;
        Ok((roots, stated[..count].to_vec()))
    }

    /// Returns what the kings state, which is to be each output plus its r, and then some padding.
    async fn pay_tribute(&mut self, products: &[Product<'_>], randoms: &[Fp]) -> Result<Shares, Halt> {
        self.agree_on_veils().await;
        let realm = randoms.len().div_ceil(self.crew().len()).max(1);
        let name = Digest(self.challenge().bytes());
        let own = self.rank().map(|rank| (rank, Shares::from(evaluate(products)) + randoms));
        let own_tribute = own.as_ref().map(|(rank, own)| self.tribute(*rank, own, &name, realm));

        let (pieces, tributes) = self.scatter(Purpose::Tributes, realm, own_tribute.clone()).await;
        let sum = own.is_some().then(|| self.uttered(Purpose::Sums, Shares::sum(&pieces).into_vec()));
        let sums = self.state(Purpose::Sums, realm, sum).await?;

        let (mut challenge, stated) = (self.challenge(), Shares::concat(&sums));
        let unproved = self.unproved.get_or_insert_default();
        let by_output = products.iter().map(|product| product.fold(&mut challenge, &mut unproved.claimed)).collect();
        let (batch, reign) =
            (Batch { name, tributes, own_tribute, sums, by_output }, unproved.reign.get_or_insert_default());
        reign.stated += batch.fold(&stated);
        reign.randoms += batch.fold(randoms);
        reign.own += own.map_or(Ext::ZERO, |(_, own)| batch.fold(&own));
        reign.batches.push(batch);
        Ok(stated)
    }

    async fn agree_on_veils(&mut self) {
        if self.supplies.veils.is_some() {
            return;
        }
        let (rank, crew) = (self.rank(), self.crew().len());
        let picked = rank.map(|_| self.coins.elements(SEED * crew)).map(|seeds| self.uttered(Purpose::Seeds, seeds));
        let (mut seeds, scattered) = self.scatter(Purpose::Seeds, SEED, picked.clone()).await;
        if let Some((rank, picked)) = rank.zip(picked.map(Shares::from)) {
            seeds.splice(rank.., picked.pieces(crew).split_off(rank));
        }
        self.supplies.veils = Some(Veils { seeds, scattered });
    }

    /// All that this member sends the kings, each of whom has a `realm` of so many outputs.
    fn tribute(&self, rank: usize, own: &[Fp], batch: &Digest, realm: usize) -> Vec<Fp> {
        let seeds = self.supplies.veils.iter().flat_map(|veils| &veils.seeds);
        let mut veils = Vec::from_iter(seeds.map(|seed| veil(seed, batch)).enumerate().filter(|veil| veil.0 != rank));
        let mut tribute = vector::combine(&[self.crew_weights()[rank]], &[own]);
        for block in tribute.chunks_mut(vector::CACHED) {
            for (other, veil) in &mut veils {
                let apply = if rank < *other { vector::add } else { vector::subtract };
                apply(block, &veil.elements(block.len()));
            }
        }
        tribute.resize(realm * self.crew().len(), Fp::ZERO);
        self.uttered(Purpose::Tributes, tribute)
    }
}
