//! The weights that fold a [product](crate::Product)'s outputs. They follow from its outline and a challenge, so a stranger can draw them too.

use std::iter::{from_fn, once, repeat};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::prg::Stretch;
use crate::vector::ExtVec;
use crate::{Ext, Field, Fp, Prg, Seed};

/// How a product's outputs are laid out.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    /// How many left columns there are.
    pub left: usize,
    /// How many right columns there are.
    pub right: usize,
    /// Whether the left side begins with the right side's columns, so that of those only the pairs with i ≤ j are made.
    pub symmetric: bool,
    /// How many outputs each pair has.
    pub each: usize,
}

/// A challenge for each left column, each right column and each of a pair's outputs.
pub(crate) struct Draw {
    pub by_left: Vec<Ext>,
    pub by_right: Vec<Ext>,
    pub by_run: ExtVec,
}

impl Outline {
    /// The number of outputs.
    pub fn outputs(&self) -> usize {
        self.pairs().count() * self.each
    }

    /// About how many weights are drawn, whatever the outline. Ask this first of a stranger's.
    pub fn bulk(&self) -> usize {
        let (left, right) = (self.left.max(1), self.right.max(1));
        let both = if self.symmetric { left.min(right) } else { 0 };
        let pairs = left.checked_mul(right).map_or(usize::MAX, |all| all - both * both.saturating_sub(1) / 2);
        pairs.saturating_mul(self.each.max(1))
    }

    /// Folds some products' outputs under the weights that [`Product::fold`](crate::Product::fold) draws for one after another. It
    /// holds only a block of those.
    pub fn fold_all(products: &[Self], seed: &Seed, mut outputs: impl Iterator<Item = Fp>) -> Ext {
        let mut challenge = Prg::new(seed);
        products.iter().map(|product| product.fold(seed, &mut challenge, &mut outputs)).sum()
    }

    fn fold(&self, seed: &Seed, challenge: &mut Prg, outputs: &mut impl Iterator<Item = Fp>) -> Ext {
        let [left, right] = [self.left, self.right].map(|len| challenge.set_aside(seed, 2 * len.saturating_sub(1)));
        let [re, im] = [self.each; 2].map(|len| challenge.set_aside(seed, len));
        let mut fold = Ext::ZERO;
        for (i, by_left) in side(&left).take(self.left).enumerate() {
            let mirror = self.symmetric.then(|| side(&right).nth(i)).flatten().unwrap_or(Ext::ZERO);
            let partners = side(&right).take(self.right).zip(side(&left).chain(repeat(Ext::ZERO))).enumerate();
            for (j, (by_right, as_left)) in partners.skip(self.first_partner(i)) {
                let by_run = re.iter().zip(im.iter()).map(|(re, im)| Ext { re, im });
                let runs: Ext = by_run.zip(&mut *outputs).map(|(weight, output)| weight * output).sum();
                fold += runs * (by_left * by_right + if i < j { as_left * mirror } else { Ext::ZERO });
            }
        }
        fold
    }

    pub(crate) fn draw(&self, challenge: &mut Prg) -> Draw {
        // The first weight of each side may be one, because a run's weight multiplies everything.
        let mut side = |len| (0..len).map(|k| if k == 0 { Ext::ONE } else { challenge.ext() }).collect::<Vec<_>>();
        let (by_left, by_right) = (side(self.left), side(self.right));
        Draw { by_left, by_right, by_run: ExtVec::random(self.each, challenge) }
    }

    pub(crate) fn by_output(&self, Draw { by_left, by_right, by_run }: Draw) -> ExtVec {
        if self.pairs().count() == 1 {
            return by_run;
        }
        let by_pair = self.pairs().map(|(i, j)| {
            by_left[i] * by_right[j] + if self.symmetric && i < j { by_left[j] * by_right[i] } else { Ext::ZERO }
        });
        if by_run.len() == 1 {
            return by_pair.map(|weight| weight * by_run.at(0)).collect();
        }
        let mut weights = ExtVec::default();
        weights.reserve(self.outputs());
        by_pair.for_each(|weight| weights.append_combined(&[weight, weight * Ext::X], &[&by_run.re, &by_run.im]));
        weights
    }

    pub(crate) fn pairs(self) -> impl Iterator<Item = (usize, usize)> {
        (0..self.left).flat_map(move |i| (self.first_partner(i)..self.right).map(move |j| (i, j)))
    }

    /// The first right column that a left one meets.
    pub(crate) fn first_partner(&self, left: usize) -> usize {
        if self.symmetric && left < self.right { left } else { 0 }
    }
}

/// The weights of one side's columns.
fn side(drawn: &Stretch) -> impl Iterator<Item = Ext> {
    let mut elements = drawn.iter();
    once(Ext::ONE).chain(from_fn(move || Some(Ext { re: elements.next()?, im: elements.next()? })))
}
