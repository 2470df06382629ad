//! A proof that a shared number is the inner product of two vectors that its dealer knows and the committee has shares
//! of, after Boyle, Gilboa, Ishai and Nof.
//!
//! Each round halves the vectors. With `u = (u₀, u₁)` and `v = (v₀, v₁)`, the dealer states `⟨u₀, v₁⟩` and `⟨u₁, v₀⟩`;
//! then for a challenge r
//!
//! ```text
//! ⟨u₀ + r·u₁, r·v₀ + v₁⟩ = ⟨u₀, v₁⟩ + r·⟨u, v⟩ + r²·⟨u₁, v₀⟩.
//! ```
//!
//! When one element of each is left, a last round adds a pair of blinds, so that both can be opened:
//!
//! ```text
//! (a + r·u)(b + r·v) = ab + r·(av + ub) + r²·uv.
//! ```
//!
//! Every left side is linear in the vectors and every right side in the claim and the statements, so the committee can
//! follow on shares. A false claim survives a round with probability at most 2/p². Padding the statements and deriving
//! the challenges are the caller's business.

use crate::vector::{CACHED, ExtVec, Scaled, dots, mix};
use crate::{Ext, Field, Fp};

/// What the dealer states in one round.
pub type Statement = [Ext; 2];

/// Two vectors of one length, whose inner product is claimed.
#[derive(Clone, Default)]
pub struct Claimed {
    /// The vector u.
    pub left: ExtVec,
    /// The vector v.
    pub right: ExtVec,
}

impl Claimed {
    /// Adds one more term to the inner product.
    pub fn push(&mut self, left: Ext, right: Ext) {
        self.left.append(ExtVec::from_iter([left]));
        self.right.append(ExtVec::from_iter([right]));
    }

    /// How many halvings leave one element.
    pub fn halvings(&self) -> usize {
        self.left.len().next_power_of_two().ilog2() as usize
    }

    /// The statement for the next halving.
    pub fn statement(&self) -> Statement {
        let (u, v) = (Halves::of(&self.left), Halves::of(&self.right));
        [inner(u.low, v.high), inner(u.high, v.low)]
    }

    /// The vectors after a halving with challenge `r`.
    pub fn halved(mut self, r: Ext) -> Self {
        halve(&mut self.left, r, Scaled::Second);
        halve(&mut self.right, r, Scaled::First);
        self
    }

    /// The statement for the last round.
    pub fn blinding_statement(&self, [a, b]: [Ext; 2]) -> Statement {
        let [u, v] = self.last();
        [a * b, a * v + u * b]
    }

    /// The two values to be opened, after a last round with challenge `r`.
    pub fn blinded(&self, [a, b]: [Ext; 2], r: Ext) -> [Ext; 2] {
        let [u, v] = self.last();
        [a + r * u, b + r * v]
    }

    fn last(&self) -> [Ext; 2] {
        assert_eq!(self.halvings(), 0);
        [&self.left, &self.right].map(|vector| if vector.is_empty() { Ext::ZERO } else { vector.at(0) })
    }
}

/// The claim after a halving.
pub fn halved_claim(claim: Ext, [low, high]: Statement, r: Ext) -> Ext {
    low + r * (claim + r * high)
}

/// The claim after the last round.
pub fn blinded_claim(claim: Ext, [blinds, cross]: Statement, r: Ext) -> Ext {
    blinds + r * (cross + r * claim)
}

/// A stretch of an [`ExtVec`].
type Part<'a> = [&'a [Fp]; 2];

/// The high half of a vector of odd length is one short, and is read as ending in zero.
struct Halves<'a> {
    low: Part<'a>,
    high: Part<'a>,
}

impl<'a> Halves<'a> {
    fn of(vector: &'a ExtVec) -> Self {
        let half = vector.len().div_ceil(2);
        Self { low: [&vector.re[..half], &vector.im[..half]], high: [&vector.re[half..], &vector.im[half..]] }
    }
}

/// Adds the high half to the low half where it lies, one of them times `r`.
fn halve(vector: &mut ExtVec, r: Ext, scaled: Scaled) {
    let (half, pairs) = (vector.len().div_ceil(2), vector.len() / 2);
    let ((re, high_re), (im, high_im)) = (vector.re.split_at_mut(half), vector.im.split_at_mut(half));
    let zeros = &[Fp::ZERO][..half - pairs];
    mix(&mut re[..pairs], &mut im[..pairs], high_re, high_im, r, scaled);
    mix(&mut re[pairs..], &mut im[pairs..], zeros, zeros, r, scaled);
    vector.re.truncate(half);
    vector.im.truncate(half);
}

fn inner(a: Part, b: Part) -> Ext {
    let len = a[0].len().min(b[0].len());
    let of_block = |start: usize| {
        let [a, b] = [a, b].map(|vector| vector.map(|part| &part[start..len.min(start + CACHED)]));
        let [first, second] = a.map(|a| dots(a, b)).map(|[re, im]| Ext { re, im });
        first + second * Ext::X
    };
    (0..len).step_by(CACHED).map(of_block).sum()
}
