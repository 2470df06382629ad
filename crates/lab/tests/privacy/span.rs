//! Gaussian elimination, a row at a time.

use ledgerline_sharing::{Field, Fp};

/// The span of some vectors of one length.
#[derive(Default)]
pub struct Span {
    /// Each row's first nonzero column, and the row from there on, scaled to begin with one.
    rows: Vec<(usize, Vec<Fp>)>,
}

impl Span {
    /// Adds a vector. Returns whether the span grew.
    pub fn add(&mut self, vector: Vec<Fp>) -> bool {
        let rest = self.reduce(vector);
        let Some((pivot, scale)) = rest.iter().enumerate().find_map(|(column, e)| Some((column, e.inverse()?))) else {
            return false;
        };
        self.rows.push((pivot, rest[pivot..].iter().map(|&element| element * scale).collect()));
        true
    }

    pub fn contains(&self, vector: Vec<Fp>) -> bool {
        self.reduce(vector).iter().all(|&element| element == Fp::ZERO)
    }

    /// Columns of which all the others are linear functions.
    pub fn pivots(&self) -> Vec<usize> {
        self.rows.iter().map(|row| row.0).collect()
    }

    fn reduce(&self, mut vector: Vec<Fp>) -> Vec<Fp> {
        for (pivot, row) in &self.rows {
            let scale = vector[*pivot];
            vector[*pivot..].iter_mut().zip(row).for_each(|(element, &basis)| *element -= basis * scale);
        }
        vector
    }
}
