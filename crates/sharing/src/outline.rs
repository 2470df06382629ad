//! The weights that fold a [product](crate::Product)'s outputs. They follow from its outline and a challenge, so a stranger can draw them too.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::vector::ExtVec;
use crate::{Ext, Field, Prg};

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

    /// The weight of each output, as [`Product::fold`](crate::Product::fold) gives it.
    pub fn weights(&self, challenge: &mut Prg) -> ExtVec {
        self.by_output(self.draw(challenge))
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
            let is_mirrored = self.symmetric && i < j && j < self.left;
            by_left[i] * by_right[j] + if is_mirrored { by_left[j] * by_right[i] } else { Ext::ZERO }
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
