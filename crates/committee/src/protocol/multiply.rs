//! Multiplication after Gennaro, Rabin and Rabin: the crew multiply their own shares, which gives points on polynomials
//! of degree 2t, and deal the results; everybody interpolates the dealings.

use ledgerline_sharing::polynomial::{Point, lagrange};
use ledgerline_sharing::{Fp, Product, Shares};

use super::Unproved;
use crate::context::Round;
use crate::note::Purpose;
use crate::{Context, Halt};

impl Context {
    /// Makes a batch of products in one step, and returns each one's outputs.
    ///
    /// They can be used at once. They are proved before the next opening, or else before the attempt gives its result.
    pub async fn multiply(&mut self, products: &[Product<'_>]) -> Result<Vec<Shares>, Halt> {
        let crew = self.crew();
        let outputs: usize = products.iter().map(Product::outputs).sum();
        // The first dealing since the last proof also carries the pads and blinds for the next.
        let kit = if self.unproved.is_none() { Unproved::kit_len(crew.len()) } else { 0 };
        let mine = crew.contains(&self.place()).then(|| {
            let mut values = Vec::with_capacity(outputs + kit);
            products.iter().for_each(|product| values.extend(product.evaluate()));
            let mut values = self.uttered(Purpose::Products, values);
            let kit = self.coins.elements(kit);
            values.extend(self.uttered(Purpose::Randoms, kit));
            values
        });
        let own_kit = mine.as_ref().map(|values| values[outputs..].to_vec());
        let dealings = self.deal(Round::new(Purpose::Products, &crew, outputs + kit), mine).await?;

        let mut challenge = self.challenge();
        let unproved = self.unproved.get_or_insert_with(|| {
            Unproved::new(&Vec::from_iter(dealings.iter().map(|d| &d[outputs..])), own_kit.as_deref())
        });
        let weights = lagrange(&Vec::from_iter(crew.into_iter().map(Point::seat)), Point::SECRET);
        let mut start = 0;
        let combine = |product: &Product| {
            let range = start..start + product.outputs();
            let dealt: Vec<_> = dealings.iter().map(|dealing| &dealing[range.clone()]).collect();
            start = range.end;
            unproved.add(product, &dealt, &mut challenge);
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
}
