//! Multiplication after Gennaro, Rabin and Rabin: the crew multiply their own shares, which gives points on polynomials
//! of degree 2t, and deal the results; everybody interpolates the dealings. Long batches go [through kings](super::kings).

use ledgerline_sharing::polynomial::{Point, lagrange};
use ledgerline_sharing::{Fp, Product, Shares};

use crate::exchange::Round;
use crate::note::Purpose;
use crate::{Context, Halt};

/// Below this many outputs, the kings' second step costs more than they save.
const WORTH_A_STEP: usize = 1 << 12;
/// From this many outputs, kings are worth even making their supplies on the spot.
pub const WORTH_SUPPLIES: usize = 1 << 15;

impl Context {
    /// Makes a batch of products in whichever way is cheaper, and returns each one's outputs.
    ///
    /// They can be used at once. They are proved before the next opening, or else before the attempt gives its result.
    pub async fn multiply(&mut self, products: &[Product<'_>]) -> Result<Vec<Shares>, Halt> {
        let outputs = outputs(products);
        if outputs >= WORTH_SUPPLIES || (WORTH_A_STEP..=self.supplies.len()).contains(&outputs) {
            self.multiply_through_kings(products).await
        } else {
            self.multiply_by_dealing(products).await
        }
    }

    /// Says that about so many outputs are coming, in several batches, so that one step can make supplies for them all.
    pub async fn foresee(&mut self, outputs: usize) -> Result<(), Halt> {
        if outputs >= WORTH_SUPPLIES { self.top_up(outputs).await } else { Ok(()) }
    }

    /// Makes a batch in one step, with no supplies. In a committee of 13 that sends 72 elements an output.
    pub async fn multiply_by_dealing(&mut self, products: &[Product<'_>]) -> Result<Vec<Shares>, Halt> {
        let dealings = self.deal_products(outputs(products), self.rank().map(|_| evaluate(products))).await?;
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

    /// The crew deal `len` values that they will have to prove. The first such dealing since the last proof also carries
    /// the pads and blinds for the next, after the values.
    pub(super) async fn deal_products(&mut self, len: usize, mine: Option<Vec<Fp>>) -> Result<Vec<Shares>, Halt> {
        let crew = self.crew();
        let kit = self.unproved.get_or_insert_default().kit_wanted(crew.len());
        let own_kit = mine.is_some().then(|| self.coins.elements(kit));
        let (mine, own_kit) =
            (mine.map(|it| self.uttered(Purpose::Products, it)), own_kit.map(|it| self.uttered(Purpose::Randoms, it)));
        let mine = mine.zip(own_kit.as_ref()).map(|(mut values, kit)| {
            values.extend(kit);
            values
        });
        let dealings = self.deal(Round::new(Purpose::Products, &crew, len + kit), mine).await?;
        if kit > 0 {
            let kits = Vec::from_iter(dealings.iter().map(|dealing| &dealing[len..]));
            self.unproved.get_or_insert_default().equip(&kits, own_kit.as_deref());
        }
        Ok(dealings)
    }

    /// What takes the crew's points on a polynomial of degree 2t to its secret.
    pub(super) fn crew_weights(&self) -> Vec<Fp> {
        lagrange(&Vec::from_iter(self.crew().into_iter().map(Point::seat)), Point::SECRET)
    }
}

pub(super) fn outputs(products: &[Product]) -> usize {
    products.iter().map(Product::outputs).sum()
}

/// This member's products of its own shares, end to end.
pub(super) fn evaluate(products: &[Product]) -> Vec<Fp> {
    let mut each = products.iter().map(Product::evaluate);
    let mut all = each.next().unwrap_or_default();
    each.for_each(|outputs| all.extend(outputs));
    all
}
