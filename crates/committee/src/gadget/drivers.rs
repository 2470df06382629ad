//! Whether at least k distinct drivers feed a cell, from 2k-1 sums that add up across partitions.
//!
//! Give each driver d a public random point x_d, and let n_d be the driver's rows in the cell. The power sums
//! `s_e = Σ n_d · x_d^e` fill the k by k Hankel matrix `s_{i+j}`, whose rank is the number of drivers with a row, up to k.

use std::collections::HashMap;

use ledgerline_sharing::{Factor, Field, Fp, Product, Shares};

use super::{Layered, open_is_zero, side_by_side};
use crate::{Context, Halt};

/// While the cells times k³ are no more than this, a third fewer steps are worth a quarter more products.
const FEW: usize = 1 << 20;

/// How many power sums the test for `k` drivers takes: those with exponents from 0.
pub fn power_sums_needed(k: usize) -> usize {
    2 * k.max(1) - 1
}

/// Opens, for each cell, whether at least k drivers feed it, and nothing else. `sums[e]` holds every cell's s_e.
///
/// A cell with too few never passes. One with enough fails only if a leading minor vanishes by accident, with
/// probability below k³/p over the points, which must therefore be drawn after the data is fixed.
pub async fn enough_drivers(cx: &mut Context, sums: &[Shares]) -> Result<Vec<bool>, Halt> {
    let determinant = Determinant::new(sums.to_vec()).finish(cx).await?;
    Ok(open_is_zero(cx, &determinant).await?.into_iter().map(|singular| !singular).collect())
}

/// Shares, for each cell, of a number that is zero just if it fails that test. Nothing else of it may be opened.
///
/// This is Chiò's condensation. With b rows eliminated, each entry is the minor of those and its own row and column. By Sylvester's
/// identity, what is left is singular just if the matrix or its leading minor is. One row takes a layer, and three rows take two.
pub struct Determinant {
    entries: Vec<Shares>,
    negated: Vec<Shares>,
    /// The last comes first.
    layers: Vec<Layer>,
}

/// Sums of the products of pairs of entries, of which every other is subtracted. They are the next layer's entries.
#[derive(Default)]
struct Layer {
    sums: Vec<Vec<[usize; 2]>>,
    places: HashMap<Vec<[usize; 2]>, usize>,
}

impl Layer {
    /// Returns the place of a sum. Equal ones are made once.
    fn add<const N: usize>(&mut self, terms: [[usize; 2]; N]) -> usize {
        *self.places.entry(terms.map(|[a, b]| [a.min(b), a.max(b)]).into()).or_insert_with_key(|terms| {
            self.sums.push(terms.clone());
            self.sums.len() - 1
        })
    }
}

/// The symmetric matrix that is left of `size` rows when the first few are eliminated.
fn condensed(eliminated: usize, size: usize, mut entry: impl FnMut(usize, usize) -> usize) -> Vec<Vec<usize>> {
    (eliminated..size).map(|i| (eliminated..size).map(|j| entry(i.min(j), i.max(j))).collect()).collect()
}

impl Determinant {
    /// `sums[e]` holds every cell's s_e.
    pub fn new(sums: Vec<Shares>) -> Self {
        let k = sums.len().div_ceil(2);
        assert_eq!(sums.len(), power_sums_needed(k));
        let (mut matrix, mut layers) = (condensed(0, k, |i, j| i + j), Vec::new());
        while matrix.len() > 1 {
            let (mut of_two, mut of_four) = (Layer::default(), Layer::default());
            let mut minor = |rows: [usize; 2], [left, right]: [usize; 2]| {
                let [upper, lower] = rows.map(|row| &matrix[row]);
                of_two.add([[upper[left], lower[right]], [upper[right], lower[left]]])
            };
            matrix = if matrix.len() > 3 && sums[0].len() * k.pow(3) <= FEW {
                // Laplace's expansion by the first two rows. Each of these orders of the columns is one exchange from the last.
                let orders = |j| [[0, 1, 2, j], [0, 2, 1, j], [0, j, 1, 2], [1, j, 0, 2], [1, 2, 0, j], [j, 2, 0, 1]];
                condensed(3, matrix.len(), |i, j| {
                    of_four.add(orders(j).map(|[a, b, c, d]| [minor([0, 1], [a, b]), minor([2, i], [c, d])]))
                })
            } else {
                condensed(1, matrix.len(), |i, j| minor([0, i], [0, j]))
            };
            layers.extend([of_two, of_four].into_iter().filter(|layer| !layer.sums.is_empty()));
        }
        layers.reverse();
        Self { negated: negated(&sums), entries: sums, layers }
    }

    /// Makes any layers that are left, and returns the number.
    pub async fn finish(mut self, cx: &mut Context) -> Result<Shares, Halt> {
        side_by_side(cx, &mut [&mut self]).await?;
        Ok(self.entries.remove(0))
    }
}

fn negated(entries: &[Shares]) -> Vec<Shares> {
    entries.iter().map(|entry| Shares::combine(&[-Fp::ONE], &[entry])).collect()
}

impl Layered for Determinant {
    fn products(&self) -> Vec<Product<'_>> {
        let product = |terms: &Vec<[usize; 2]>| {
            let signed = terms.iter().zip([&self.entries, &self.negated].into_iter().cycle());
            Product::sum_each(signed.map(|(&[a, b], lefts)| (&lefts[a][..], Factor::ByRow(&self.entries[b]))))
        };
        self.layers.last().map(|layer| layer.sums.iter().map(product).collect()).unwrap_or_default()
    }

    fn advance(&mut self, made: Vec<Shares>) {
        self.layers.pop();
        (self.negated, self.entries) = (negated(&made), made);
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::{Prg, Seed};

    use super::*;

    /// Works it out in the clear, for cells with none to k + 1 drivers. Gives which pass, and the count of layers.
    fn passing(k: usize, copies: usize) -> (Vec<bool>, usize) {
        let points = Prg::new(&Seed([1; 32])).elements(k + 1);
        let sum =
            |exponent, drivers: usize| (1..).zip(&points[..drivers]).map(|(n, x)| Fp::new(n) * x.pow(exponent)).sum();
        let sums = |exponent| Vec::from_iter((0..k + 2).map(|drivers| sum(exponent, drivers))).repeat(copies).into();
        let mut determinant = Determinant::new((0..power_sums_needed(k) as u64).map(sums).collect());
        let layers = determinant.layers.len();
        (0..layers)
            .for_each(|_| determinant.advance(determinant.products().iter().map(|it| it.evaluate().into()).collect()));
        (determinant.entries[0][..k + 2].iter().map(|&it| it != Fp::ZERO).collect(), layers)
    }

    #[test]
    fn a_cell_passes_from_k_drivers_however_many_rows_are_eliminated_at_once() {
        for k in (1..=13).chain([25]) {
            let expected = Vec::from_iter((0..k + 2).map(|drivers| drivers >= k));
            assert_eq!(passing(k, 1).0, expected);
            assert_eq!(passing(k, FEW / k.max(4).pow(4)).0, expected);
        }
        assert_eq!([1, 100].map(|copies| passing(10, copies).1), [6, 9]);
    }
}
