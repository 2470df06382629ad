//! Multiplication after Gennaro, Rabin and Rabin (1998): the crew multiply their own shares, which gives points on polynomials
//! of degree 2t, and deal the results; everybody interpolates the dealings. Long batches go [through kings](super::kings).

use ledgerline_sharing::packing::Packing;
use ledgerline_sharing::polynomial::{Point, lagrange};
use ledgerline_sharing::{Ext, Fp, Prg, Product, Shares};

use super::WORTH_KINGS;
use crate::exchange::Round;
use crate::fold::{Fold, MOST_WEIGHTS, Recipe};
use crate::note::Purpose;
use crate::workings::{Batch, Reshared};
use crate::{Context, Halt};

impl Context {
    /// Makes a batch of products in whichever way is cheaper, and returns each one's outputs.
    ///
    /// They can be used at once. They are proved before the next opening, or else before the attempt gives its result.
    pub async fn multiply(&mut self, products: &[Product<'_>]) -> Result<Vec<Shares>, Halt> {
        match self.is_for_kings(products) {
            true => self.multiply_through_kings(products).await,
            false => self.multiply_by_dealing(products).await,
        }
    }

    /// Makes a batch in two steps.
    pub async fn multiply_through_kings(&mut self, products: &[Product<'_>]) -> Result<Vec<Shares>, Halt> {
        let all = self.reshare_products(products, Purpose::Sums).await?;
        if products.len() == 1 {
            return Ok(vec![all]);
        }
        let mut rest = &all[..];
        let own = |product: &Product| rest.split_off(..product.outputs()).expect("each has its outputs").into();
        Ok(products.iter().map(own).collect())
    }

    /// Makes a product and opens it. The crew state a long one, which takes a sixth of the bytes or less.
    ///
    /// So members see it before it is proved, and it must be harmless to see even if it is wrong, or the products before it are:
    /// it may tell only of randomness that a failed attempt never uses. The program sees it after the proof.
    pub async fn open_harmless(&mut self, product: Product<'_>) -> Result<Vec<Fp>, Halt> {
        let products = [product];
        if !self.is_for_kings(&products) {
            let made = self.multiply_by_dealing(&products).await?;
            return self.open(&made[0]).await;
        }
        self.open_products(&products).await
    }

    /// The same for a batch of any length, which is always stated.
    pub async fn open_products(&mut self, products: &[Product<'_>]) -> Result<Vec<Fp>, Halt> {
        let stated = self.reshare_products(products, Purpose::PublicSums).await?;
        self.prove().await?;
        Ok(stated.into_vec())
    }

    /// Returns all the outputs, end to end, and keeps what their proof needs.
    async fn reshare_products(&mut self, products: &[Product<'_>], sums: Purpose) -> Result<Shares, Halt> {
        let own = self.rank().map(|_| Shares::from(evaluate(products)));
        let (crew, packing) = (self.crew(), Packing::new(self.task().committee.t(), outputs(products)));
        let (mut reshared, sum) = self.send_pieces(&crew, &packing, own, sums).await;
        let round = Round::new(sums, &crew, packing.slice());
        reshared.sums = match sums.deals() {
            true => self.deal_with_pads(round, sum, Some(&reshared)).await?,
            false => self.state(round, sum).await?,
        };
        let results = packing.unpack(&reshared.sums);
        let recipe = Recipe {
            scattered: reshared.scattered,
            len: results.len(),
            challenge: self.challenge_seed(),
            products: products.iter().map(Product::outline).collect(),
        };
        let (t, mut challenge) = (self.task().committee.t(), Prg::new(&recipe.challenge));
        let unproved = self.unproved.get_or_insert_default();
        let weights = products.iter().map(|product| product.fold(&mut challenge, &mut unproved.claimed));
        let fold = Fold::of_products(t, weights.collect());
        unproved.batches.push(Batch { reshared, recipe, fold });
        Ok(results)
    }

    /// Makes a batch in one step. In a committee of 13 that sends 72 elements an output.
    pub async fn multiply_by_dealing(&mut self, products: &[Product<'_>]) -> Result<Vec<Shares>, Halt> {
        let mine = self.rank().map(|_| self.uttered(Purpose::Products, evaluate(products)));
        let dealings = self.deal_with_kit(Round::new(Purpose::Products, &self.crew(), outputs(products)), mine).await?;
        let (weights, mut challenge) = (self.crew_weights(), self.challenge());
        let (unproved, mut start) = (self.unproved.get_or_insert_default(), 0);
        let combine = |product: &Product| {
            let range = start..start + product.outputs();
            let dealt: Vec<_> = dealings.iter().map(|dealing| &dealing[range.clone()]).collect();
            start = range.end;
            let by_output = product.fold(&mut challenge, &mut unproved.claimed);
            unproved.claim(dealt.iter().map(|outputs| by_output.dot(outputs)));
            Shares::combine(&weights, &dealt)
        };
        Ok(products.iter().map(combine).collect())
    }

    /// Makes one product.
    pub async fn product(&mut self, product: Product<'_>) -> Result<Shares, Halt> {
        Ok(self.multiply(&[product]).await?.remove(0))
    }

    /// Multiplies two vectors, element by element.
    pub async fn times(&mut self, left: &[Fp], right: &[Fp]) -> Result<Shares, Halt> {
        self.product(Product::each(left, right)).await
    }

    /// The crew deal some values, and after those the pads of the pieces that they have got and sent since they last did so.
    pub(super) async fn deal_with_pads(
        &mut self,
        round: Round,
        mut mine: Option<Vec<Fp>>,
        latest: Option<&Reshared>,
    ) -> Result<Vec<Shares>, Halt> {
        let (unproved, len) = (self.unproved.get_or_insert_default(), round.len);
        let due = unproved.batches[unproved.padded..].iter().map(|batch| &batch.reshared).chain(latest);
        let pads = Vec::from_iter(due.map(Reshared::pads));
        unproved.padded += pads.len();
        if let Some(values) = &mut mine {
            let sums = [0, 1].map(|end| pads.iter().map(|pads| pads[end]).sum());
            values.extend(self.uttered(Purpose::Pads, Ext::to_pairs(sums)));
        }
        let dealings = self.deal_with_kit(Round { len: len + 4, ..round }, mine).await?;
        for (dealer, dealing) in self.unproved.get_or_insert_default().dealers.iter_mut().zip(&dealings) {
            let pads = Ext::from_pairs(&dealing[len..][..4]);
            dealer.got += pads[0];
            dealer.sent += pads[1];
        }
        Ok(dealings)
    }

    /// The crew deal values that they will have to prove. The first such dealing since the last proof also carries
    /// the pads and blinds for the next, after the values.
    async fn deal_with_kit(&mut self, round: Round, mine: Option<Vec<Fp>>) -> Result<Vec<Shares>, Halt> {
        let (len, kit) = (round.len, self.unproved.get_or_insert_default().kit_wanted(round.speakers.len()));
        let own_kit = mine.is_some().then(|| self.coins.elements(kit)).map(|it| self.uttered(Purpose::Randoms, it));
        let mine = mine.zip(own_kit.as_ref()).map(|(mut values, kit)| {
            values.extend(kit);
            values
        });
        let dealings = self.deal(Round { len: len + kit, ..round }, mine).await?;
        if kit > 0 {
            let kits = Vec::from_iter(dealings.iter().map(|dealing| &dealing[len..]));
            self.unproved.get_or_insert_default().equip(&kits, own_kit.as_deref());
        }
        Ok(dealings)
    }

    fn is_for_kings(&self, products: &[Product]) -> bool {
        let bulk: usize = products.iter().map(|product| product.outline().bulk()).sum();
        self.is_worth_steps(outputs(products), WORTH_KINGS) && bulk <= MOST_WEIGHTS
    }

    /// What takes the crew's points on a polynomial of degree 2t to its secret.
    pub(super) fn crew_weights(&self) -> Vec<Fp> {
        lagrange(&Vec::from_iter(self.crew().into_iter().map(Point::seat)), Point::SECRET)
    }
}

fn outputs(products: &[Product]) -> usize {
    products.iter().map(Product::outputs).sum()
}

/// This member's products of its own shares, end to end.
fn evaluate(products: &[Product]) -> Vec<Fp> {
    let mut each = products.iter().map(Product::evaluate);
    let mut all = each.next().unwrap_or_default();
    each.for_each(|outputs| all.extend(outputs));
    all
}
