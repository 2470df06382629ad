//! Whether all of some bits are set, in few gates.
//!
//! A bit that is a sum of products needs no gate of its own to take part. The number of bits that are set is again such a sum, and so
//! one gate. The rest is a polynomial in that number.

use ledgerline_sharing::{Field, Fp};

use crate::circuit::Circuit;
use crate::wire::Wire;

/// A sum of products that has no gate yet.
pub(crate) type Terms = Vec<(Wire, Wire)>;

/// The most bits that [`Circuit::all_of_many`] takes.
pub(crate) const MANY: usize = 16;

pub(crate) fn linear(wire: Wire) -> Terms {
    vec![(wire, Wire::present())]
}

/// Whether it would take no gate.
fn is_linear(terms: &Terms) -> bool {
    let scales = |a: &Wire, b: &Wire| *a == Wire::ZERO || a.as_constant().is_some() && !b.reads_city();
    terms.iter().all(|(a, b)| scales(a, b) || scales(b, a))
}

/// Joins the terms that have the same left side. Each term is as long in the proof as a whole gate.
fn factored(terms: impl Iterator<Item = (Wire, Wire)>) -> Terms {
    let mut joined = Terms::new();
    for (left, right) in terms {
        match joined.iter_mut().find(|known| !right.is_by_run() && !known.1.is_by_run() && known.0 == left) {
            Some((_, sum)) => *sum = right + sum,
            None => joined.push((left, right)),
        }
    }
    joined
}

impl Circuit {
    /// Each must be 0 or 1 on every row that matters. Of two, the result's own gate is left to the caller.
    pub fn and(&mut self, bits: impl IntoIterator<Item = Terms>) -> Terms {
        let (plain, mut sums): (Vec<_>, Vec<_>) = bits.into_iter().partition(is_linear);
        let mut plain = Vec::from_iter(plain.into_iter().map(|terms| self.dot(terms)));
        plain.retain(|bit| !bit.is_present());
        if plain.contains(&Wire::ZERO) || sums.is_empty() && plain.len() != 2 {
            return linear(self.all(plain));
        }
        let product = |two: &[Wire]| vec![(two[0].clone(), two.get(1).cloned().unwrap_or_else(Wire::present))];
        sums.extend(plain.chunks(2).map(product));
        let count = sums.len() as u64;
        if count == 1 {
            return sums.remove(0);
        }
        let set = self.dot(factored(sums.into_iter().flatten()));
        match count {
            2 => vec![(&(set.clone() - &Wire::present()) * Fp::HALF, set)],
            _ => linear(self.all_counted(&set, count)),
        }
    }

    /// Takes four gates at most, for up to sixteen bits.
    ///
    /// With c of sixteen set, that is c choose 16. The factors c - i and c - 15 + i multiply to y + i(15 - i), for one gate y. Those eight
    /// constants fall into two halves of one sum, so the halves' products differ only by a quadratic in y.
    pub fn all_of_many(&mut self, bits: Vec<Wire>) -> Wire {
        if bits.len() <= MANY / 2 {
            return self.all(bits);
        }
        let set = Wire::constant((MANY - bits.len()) as i128) + &bits.iter().sum();
        let y = self.times(&set, &(set.clone() - &Wire::constant(15)));
        let square = self.times(&y, &y);
        let quadratic = |a, b, c| Wire::constant(c).plus(Fp::new(b), &y).plus(Fp::new(a), &square);
        // The constants 0, 36, 50 and 54; and then 14, 26, 44 and 56.
        let half = self.times(&quadratic(1, 36, 0), &quadratic(1, 104, 2700));
        let other = quadratic(384, 37_760, 896_896) + &half;
        let factorial: Fp = (1..=MANY as u64).map(Fp::new).product();
        &self.times(&half, &other) * factorial.inverse().expect("p is a larger prime")
    }
}
