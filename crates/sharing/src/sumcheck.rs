//! A proof that a shared number is the inner product of two vectors that its dealer knows and the committee has shares
//! of: the distributed zero-knowledge proof of Boyle, Gilboa, Ishai and Nof (2020), with compression factor eight.
//!
//! Each round cuts the vectors into k parts, and folds them under a challenge r:
//!
//! ```text
//! ⟨Σ rⁱ·uᵢ, Σ rᵏ⁻¹⁻ʲ·vⱼ⟩ = Σ rᵏ⁻¹⁺ᵈ · Σᵢ₋ⱼ₌ₔ ⟨uᵢ, vⱼ⟩.
//! ```
//!
//! The middle coefficient of that polynomial is the claim, and the dealer states the other 2k-2 before it learns r. When
//! one element of each vector is left, a last round adds a pair of blinds, so that both can be opened:
//!
//! ```text
//! (a + r·u)(b + r·v) = ab + r·(av + ub) + r²·uv.
//! ```
//!
//! Every left side is linear in the vectors and every right side in the claim and the statements, so the committee can
//! follow on shares. A false claim survives a round with probability at most 14/p². Padding the statements and deriving
//! the challenges are the caller's business.

use crate::vector::{ExtVec, dots};
use crate::{Ext, Field, Fp};

/// The most parts in a round. The dealer's work grows with it, and the steps that the committee waits for shrink.
pub const RADIX: usize = 8;
/// Elements of each part at a time, so that all the parts of both vectors stay in cache.
const BLOCK: usize = 1024;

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

    /// The length of each vector.
    pub fn terms(&self) -> usize {
        self.left.len()
    }

    /// How many coefficients are stated in each of the rounds that leave one element.
    pub fn statement_lens(&self) -> impl Iterator<Item = usize> + use<> {
        let lens = std::iter::successors(Some(self.terms()), |len| Some(len.div_ceil(RADIX)));
        lens.take_while(|&len| len > 1).map(|len| 2 * len.min(RADIX) - 2)
    }

    /// The next round's polynomial, lowest coefficient first, without the middle one.
    pub fn statement(&self) -> Vec<Ext> {
        let (u, v) = (self.parts(&self.left), self.parts(&self.right));
        let mut coefficients = vec![Ext::ZERO; 2 * u.len() - 1];
        for start in (0..u[0][0].len()).step_by(BLOCK) {
            let pairs = (0..u.len()).flat_map(|i| (0..v.len()).map(move |j| (i, j)));
            for (i, j) in pairs.filter(|(i, j)| i != j) {
                coefficients[u.len() - 1 + i - j] += inner(u[i], v[j], start);
            }
        }
        coefficients.remove(u.len() - 1);
        coefficients
    }

    /// The vectors after a round with challenge `r`.
    pub fn folded(&self, r: Ext) -> Self {
        let (u, v) = (self.parts(&self.left), self.parts(&self.right));
        let mut powers = Vec::from_iter(std::iter::successors(Some(Ext::ONE), |&power| Some(power * r)).take(u.len()));
        let left = weighed(&powers, &u);
        powers.reverse();
        Self { left, right: weighed(&powers, &v) }
    }

    /// The statement for the last round.
    pub fn blinding_statement(&self, [a, b]: [Ext; 2]) -> [Ext; 2] {
        let [u, v] = self.last();
        [a * b, a * v + u * b]
    }

    /// The two values to be opened, after a last round with challenge `r`.
    pub fn blinded(&self, [a, b]: [Ext; 2], r: Ext) -> [Ext; 2] {
        let [u, v] = self.last();
        [a + r * u, b + r * v]
    }

    fn last(&self) -> [Ext; 2] {
        assert!(self.terms() <= 1);
        [&self.left, &self.right].map(|vector| if vector.is_empty() { Ext::ZERO } else { vector.at(0) })
    }

    /// The last ones may be short, or empty, and are read as ending in zeros.
    fn parts<'a>(&self, vector: &'a ExtVec) -> Vec<Part<'a>> {
        let (len, each) = (self.terms(), self.terms().div_ceil(RADIX));
        let range = |part: usize| len.min(part * each)..len.min((part + 1) * each);
        (0..len.min(RADIX)).map(|part| [&vector.re[range(part)], &vector.im[range(part)]]).collect()
    }
}

/// The claim after a round.
pub fn folded_claim(claim: Ext, statement: &[Ext], r: Ext) -> Ext {
    let (low, high) = statement.split_at(statement.len() / 2);
    low.iter().chain([&claim]).chain(high).rfold(Ext::ZERO, |value, &coefficient| value * r + coefficient)
}

/// The claim after the last round.
pub fn blinded_claim(claim: Ext, [blinds, cross]: [Ext; 2], r: Ext) -> Ext {
    blinds + r * (cross + r * claim)
}

/// A stretch of an [`ExtVec`].
type Part<'a> = [&'a [Fp]; 2];

/// The sum of some parts under `weights`. It is made in stretches, each of which the same parts reach the end of.
fn weighed(weights: &[Ext], mut parts: &[Part]) -> ExtVec {
    let weights = Vec::from_iter(weights.iter().flat_map(|&weight| [weight, weight * Ext::X]));
    let mut sum = ExtVec::default();
    sum.reserve(parts[0][0].len());
    while let Some((shortest, longer)) = parts.split_last() {
        let stretch = sum.len()..shortest[0].len();
        if !stretch.is_empty() {
            let vectors = Vec::from_iter(parts.as_flattened().iter().map(|vector| &vector[stretch.clone()]));
            sum.append_combined(&weights[..vectors.len()], &vectors);
        }
        parts = longer;
    }
    sum
}

/// The inner product of the block of two parts that begins at `start`.
fn inner(a: Part, b: Part, start: usize) -> Ext {
    let end = a[0].len().min(b[0].len()).min(start + BLOCK);
    let [a, b] = [a, b].map(|part| part.map(|vector| &vector[start.min(end)..end]));
    let [first, second] = a.map(|a| dots(a, b)).map(|[re, im]| Ext { re, im });
    first + second * Ext::X
}
