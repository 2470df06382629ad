//! Multiplication after Gennaro, Rabin and Rabin (1998): the crew multiply their own shares, which gives points on polynomials
//! of degree 2t, and deal the results; everybody interpolates the dealings. Long batches go [through kings](super::kings).

use ledgerline_sharing::packing::Packing;
use ledgerline_sharing::polynomial::{Point, lagrange};
use ledgerline_sharing::vector::ExtVec;
use ledgerline_sharing::{Ext, Fp, Outline, Prg, Product, Shares};

use super::WORTH_KINGS;
use crate::exchange::Round;
use crate::fold::{Fold, MOST_WEIGHTS, Recipe};
use crate::note::Purpose;
use crate::workings::{Batch, Reshared};
use crate::{Context, Halt};

/// Shows a batch of products, in order, some at a time. It is called once to make them and once to fold them for their proof, so that their
/// factors need not be held in between. **A member whose factors differ the second time is named.**
pub type Lender<'a> = dyn FnMut(Borrower) -> Result<(), Halt> + Send + 'a;
/// What it shows them to.
pub type Borrower<'a> = &'a mut dyn FnMut(&[Product]);

/// Lends products whose factors are held anyway.
pub(super) fn lending(products: &[Product]) -> impl FnMut(Borrower) -> Result<(), Halt> {
    move |take| {
        take(products);
        Ok(())
    }
}

/// A batch of products, before anything is sent.
struct Local {
    outlines: Vec<Outline>,
    /// The products of this member's own shares, end to end, if it is in the crew.
    points: Option<Shares>,
}

impl Context {
    /// Makes a batch of products in whichever way is cheaper, and returns each one's outputs.
    ///
    /// They can be used at once. They are proved before the next opening, or else before the attempt gives its result.
    pub async fn multiply(&mut self, products: &[Product<'_>]) -> Result<Vec<Shares>, Halt> {
        self.multiply_lent(&mut lending(products)).await
    }

    /// The same, without holding their factors while it waits. No products take no step.
    pub async fn multiply_lent(&mut self, lender: &mut Lender<'_>) -> Result<Vec<Shares>, Halt> {
        let local = self.evaluate(lender)?;
        match self.is_for_kings(&local.outlines) {
            _ if local.outlines.is_empty() => Ok(Vec::new()),
            true => self.reshare_products(local, lender, Purpose::Sums).await,
            false => self.deal_products(local, lender).await,
        }
    }

    /// Makes a batch in two steps.
    pub async fn multiply_through_kings(&mut self, products: &[Product<'_>]) -> Result<Vec<Shares>, Halt> {
        let lender = &mut lending(products);
        self.reshare_products(self.evaluate(lender)?, lender, Purpose::Sums).await
    }

    /// Makes a product and opens it. The crew state a long one, which takes a sixth of the bytes or less.
    ///
    /// So members see it before it is proved, and it must be harmless to see even if it is wrong, or the products before it are:
    /// it may tell only of randomness that a failed attempt never uses. The program sees it after the proof.
    pub async fn open_harmless(&mut self, product: Product<'_>) -> Result<Vec<Fp>, Halt> {
        let products = [product];
        if !self.is_for_kings(&[products[0].outline()]) {
            let made = self.multiply_by_dealing(&products).await?;
            return self.open(&made[0]).await;
        }
        self.open_products(&products).await
    }

    /// The same for a batch of any length, which is always stated.
    pub async fn open_products(&mut self, products: &[Product<'_>]) -> Result<Vec<Fp>, Halt> {
        let lender = &mut lending(products);
        let stated = self.reshare_products(self.evaluate(lender)?, lender, Purpose::PublicSums).await?;
        self.prove().await?;
        Ok(Shares::concat(stated).into_vec())
    }

    fn evaluate(&self, lender: &mut Lender) -> Result<Local, Halt> {
        let (mut outlines, mut points) = (Vec::new(), self.rank().map(|_| Vec::new()));
        lender(&mut |products| {
            outlines.extend(products.iter().map(Product::outline));
            points.iter_mut().for_each(|points| points.extend(products.iter().map(|it| Shares::from(it.evaluate()))));
        })?;
        let joined = |mut each: Vec<Shares>| if each.len() == 1 { each.remove(0) } else { Shares::concat(each) };
        Ok(Local { outlines, points: points.map(joined) })
    }

    /// Returns each product's outputs, and keeps what their proof needs.
    async fn reshare_products(
        &mut self,
        Local { outlines, points }: Local,
        lender: &mut Lender<'_>,
        purpose: Purpose,
    ) -> Result<Vec<Shares>, Halt> {
        let (crew, t, len) = (self.crew(), self.task().committee.t(), outputs(&outlines));
        let packing = Packing::new(t, len);
        let (reshared, sum) = self.send_pieces(&crew, &packing, points, purpose).await;
        let round = Round::new(purpose, &crew, packing.slice());
        let sums = match purpose.deals() {
            true => self.deal_with_pads(round, sum, Some(&reshared)).await?,
            false => self.state(round, sum).await?,
        };
        let recipe =
            Recipe { scattered: reshared.scattered, len, challenge: self.challenge_seed(), products: outlines };
        let fold = Fold::of_products(t, self.fold(lender, Prg::new(&recipe.challenge))?);
        let made = parted(packing.unpack(&sums), &recipe.products);
        let batch = Batch::new(reshared, &sums, self.rank(), recipe, &fold);
        self.unproved.get_or_insert_default().batches.push(batch);
        Ok(made)
    }

    /// Makes a batch in one step. In a committee of 13 that sends 72 elements an output.
    pub async fn multiply_by_dealing(&mut self, products: &[Product<'_>]) -> Result<Vec<Shares>, Halt> {
        let lender = &mut lending(products);
        self.deal_products(self.evaluate(lender)?, lender).await
    }

    async fn deal_products(&mut self, local: Local, lender: &mut Lender<'_>) -> Result<Vec<Shares>, Halt> {
        let mine = local.points.map(|points| self.uttered(Purpose::Products, points.into_vec()));
        let round = Round::new(Purpose::Products, &self.crew(), outputs(&local.outlines));
        let dealings = self.deal_with_kit(round, mine).await?;
        let (weights, challenge) = (self.crew_weights(), self.challenge());
        let folds = self.fold(lender, challenge)?;
        let (unproved, mut start) = (self.unproved.get_or_insert_default(), 0);
        let combine = |by_output: ExtVec| {
            let range = start..start + by_output.len();
            let dealt: Vec<_> = dealings.iter().map(|dealing| &dealing[range.clone()]).collect();
            start = range.end;
            unproved.claim(dealt.iter().map(|outputs| by_output.dot(outputs)));
            Shares::combine(&weights, &dealt)
        };
        Ok(folds.into_iter().map(combine).collect())
    }

    /// Adds the products to what is claimed, and returns the weights of each one's outputs.
    fn fold(&mut self, lender: &mut Lender, mut challenge: Prg) -> Result<Vec<ExtVec>, Halt> {
        let (claimed, mut weights) = (&mut self.unproved.get_or_insert_default().claimed, Vec::new());
        lender(&mut |products| weights.extend(products.iter().map(|product| product.fold(&mut challenge, claimed))))?;
        Ok(weights)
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

    fn is_for_kings(&self, products: &[Outline]) -> bool {
        let bulk: usize = products.iter().map(Outline::bulk).sum();
        self.is_worth_steps(outputs(products), WORTH_KINGS) && bulk <= MOST_WEIGHTS
    }

    /// What takes the crew's points on a polynomial of degree 2t to its secret.
    pub(super) fn crew_weights(&self) -> Vec<Fp> {
        lagrange(&Vec::from_iter(self.crew().into_iter().map(Point::seat)), Point::SECRET)
    }
}

fn outputs(products: &[Outline]) -> usize {
    products.iter().map(Outline::outputs).sum()
}

/// Each product's outputs, from all of them end to end.
fn parted(all: Shares, products: &[Outline]) -> Vec<Shares> {
    if products.len() == 1 {
        return vec![all];
    }
    let mut rest = &all[..];
    products.iter().map(|product| rest.split_off(..product.outputs()).expect("each has its outputs").into()).collect()
}
