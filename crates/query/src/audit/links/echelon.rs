//! Gaussian elimination on vectors of the field.

use ledgerline_sharing::{Field, Fp, vector};

/// A basis of some vectors. For each place, it may have a row that begins there with a 1.
pub(super) struct Echelon(Vec<Option<Vec<Fp>>>);

impl Echelon {
    pub fn new(len: usize) -> Self {
        Self(vec![None; len])
    }

    /// Adds a vector, and says whether it lay outside the span.
    pub fn insert(&mut self, mut rest: Vec<Fp>) -> bool {
        for (at, row) in self.0.iter_mut().enumerate() {
            let times = rest[at];
            match row {
                _ if times == Fp::ZERO => {}
                Some(row) => rest[at..].iter_mut().zip(row).for_each(|(own, weight)| *own -= times * *weight),
                None => {
                    let scale = times.inverse().expect("it is not zero");
                    *row = Some(rest[at..].iter().map(|own| *own * scale).collect());
                    return true;
                }
            }
        }
        false
    }

    /// The vector that is orthogonal to them all, and has some values in the places where no row begins.
    pub fn orthogonal(&self, free: impl Fn(usize) -> Fp) -> Vec<Fp> {
        let mut found = vec![Fp::ZERO; self.0.len()];
        for (at, row) in self.0.iter().enumerate().rev() {
            found[at] = row.as_ref().map_or_else(|| free(at), |row| -vector::dot(row, &found[at..]));
        }
        found
    }
}
