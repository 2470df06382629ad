//! Circuits that share their steps. On a home link a step takes far longer than a few products do.

use ledgerline_sharing::{Product, Shares};

use crate::{Context, Halt};

/// A computation that makes one layer of products after another, and opens nothing.
pub trait Layered: Send + Sync {
    /// The next layer. It is empty at the end.
    fn products(&self) -> Vec<Product<'_>>;

    /// Takes that layer's outputs.
    fn advance(&mut self, made: Vec<Shares>);
}

/// Runs them all to their ends, in as many steps as the deepest takes.
pub async fn side_by_side(cx: &mut Context, circuits: &mut [&mut dyn Layered]) -> Result<(), Halt> {
    loop {
        let layers = Vec::from_iter(circuits.iter().map(|circuit| circuit.products()));
        let counts = Vec::from_iter(layers.iter().map(Vec::len));
        if counts.iter().all(|&count| count == 0) {
            return Ok(());
        }
        let products = Vec::from_iter(layers.into_iter().flatten());
        let mut made = cx.multiply(&products).await?.into_iter();
        for (circuit, count) in circuits.iter_mut().zip(counts).filter(|(_, count)| *count > 0) {
            circuit.advance(made.by_ref().take(count).collect());
        }
    }
}

/// The product of some vectors of one length, element by element. Each layer halves their number.
pub struct Factors(pub Vec<Shares>);

impl Factors {
    /// The product, unless there is no factor.
    pub async fn finish(mut self, cx: &mut Context) -> Result<Option<Shares>, Halt> {
        side_by_side(cx, &mut [&mut self]).await?;
        Ok(self.0.pop())
    }
}

impl Layered for Factors {
    fn products(&self) -> Vec<Product<'_>> {
        self.0.as_chunks().0.iter().map(|[left, right]| Product::each(left, right)).collect()
    }

    fn advance(&mut self, made: Vec<Shares>) {
        self.0.splice(..2 * made.len(), made);
    }
}
