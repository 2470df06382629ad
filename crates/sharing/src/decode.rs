//! Decoding with errors: finding the polynomial that 2t+1 shares lie on, by Gao's algorithm for Reed-Solomon codes.

use crate::Field;
use crate::polynomial::{Point, Polynomial};

/// A polynomial of degree at most t that at least 2t+1 seats agree on. At most t of those lie, so it is the true one.
#[derive(Clone, Debug)]
pub struct Decoded<F> {
    /// The polynomial.
    pub polynomial: Polynomial<F>,
    /// The seats whose shares are on it, in the order given.
    pub on: Vec<usize>,
    /// The seats whose shares are not.
    pub off: Vec<usize>,
}

/// Decodes the shares of up to 3t+1 distinct seats. `None` means that no 2t+1 of them agree: wait, never guess.
pub fn decode<F: Field>(shares: &[(usize, F)], t: usize) -> Option<Decoded<F>> {
    if shares.len() <= 2 * t {
        return None;
    }
    let values: Vec<_> = shares.iter().map(|&(seat, share)| (Point::seat(seat), share)).collect();
    let confirm = |polynomial: Polynomial<F>| {
        let (mut on, mut off) = (Vec::new(), Vec::new());
        for &(seat, share) in shares {
            if polynomial.at(Point::seat(seat)) == share { on.push(seat) } else { off.push(seat) }
        }
        (polynomial.coefficients().len() <= t + 1 && on.len() > 2 * t).then_some(Decoded { polynomial, on, off })
    };
    confirm(Polynomial::through(&values[..=t])).or_else(|| confirm(nearest(&values, t)?))
}

/// The polynomial of degree at most t within the unique decoding radius, if there is one; otherwise anything.
fn nearest<F: Field>(values: &[(Point, F)], t: usize) -> Option<Polynomial<F>> {
    // Euclid's algorithm, stopped half way. The multiplier then vanishes at the errors.
    let mut before = (Polynomial::vanishing(values.iter().map(|value| value.0)), Polynomial::new(Vec::new()));
    let (mut remainder, mut multiplier) = (Polynomial::through(values), Polynomial::new(vec![F::ONE]));
    while 2 * remainder.coefficients().len() > values.len() + t + 2 {
        let (quotient, next) = before.0.divide(&remainder)?;
        let next_multiplier = before.1.minus_product(&quotient, &multiplier);
        before = (remainder, multiplier);
        (remainder, multiplier) = (next, next_multiplier);
    }
    Some(remainder.divide(&multiplier)?.0)
}
