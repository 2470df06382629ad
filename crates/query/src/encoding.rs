//! The two forms of a row. A driver deals the *upload form*, which is all bits and so is cheap to test. The committee
//! keeps the *stored form*, which each member computes from its own shares.

use std::collections::BTreeMap;

use ledgerline_sharing::{Field, Fp};

/// Where `present` lies: first in every upload row, and first in a stored trip.
pub const PRESENT: usize = 0;

/// A weighted sum of a row's elements.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Form(BTreeMap<usize, i64>);

impl Form {
    /// One element, as it is.
    pub fn element(at: usize) -> Self {
        Self([(at, 1)].into())
    }

    /// This plus a multiple of another.
    #[must_use]
    pub fn plus(mut self, scale: i64, other: &Self) -> Self {
        for (&at, weight) in &other.0 {
            *self.0.entry(at).or_default() += scale * weight;
        }
        self.0.retain(|_, weight| *weight != 0);
        self
    }

    /// The sum of some forms.
    pub fn sum<'a>(forms: impl IntoIterator<Item = &'a Self>) -> Self {
        forms.into_iter().fold(Self::default(), |sum, form| sum.plus(1, form))
    }

    /// The positions and their weights.
    pub fn terms(&self) -> impl Iterator<Item = (usize, Fp)> + '_ {
        self.0.iter().map(|(&at, &weight)| (at, Fp::signed(weight)))
    }

    /// Its value on one row, of values or of shares.
    pub fn apply(&self, row: &[Fp]) -> Fp {
        self.terms().map(|(at, weight)| weight * row[at]).sum()
    }

    /// The same with a form in the place of each element.
    pub(crate) fn substitute<'a>(&self, form: impl Fn(usize) -> &'a Self) -> Self {
        self.0.iter().fold(Self::default(), |sum, (&at, &weight)| sum.plus(weight, form(at)))
    }

    pub(crate) fn map_weights(&self, change: impl Fn(i64) -> i64) -> Self {
        Self::default().plus(1, &Self(self.0.iter().map(|(&at, &weight)| (at, change(weight))).collect()))
    }
}

/// What makes an upload row valid, and what is stored of it.
///
/// A row is valid when `present` is a bit, every other element is 0 or `present`, all of [`zeros`](Self::zeros) vanish,
/// and each of [`products`](Self::products) holds. A row of zeros is valid: that is padding.
#[derive(Clone, Debug)]
pub struct Encoding {
    pub(crate) width: usize,
    pub(crate) zeros: Vec<Form>,
    pub(crate) products: Vec<[Form; 3]>,
    /// Each stored element is a constant plus a form. Adding a constant to every share adds it to the secret.
    pub(crate) stored: Vec<(Fp, Form)>,
}

impl Encoding {
    /// The elements of an upload row.
    pub fn upload_width(&self) -> usize {
        self.width
    }

    /// The elements of a stored row, without its seal.
    pub fn stored_width(&self) -> usize {
        self.stored.len()
    }

    /// Forms of an upload row that must be zero.
    pub fn zeros(&self) -> &[Form] {
        &self.zeros
    }

    /// Rank-one constraints on an upload row: the first form times the second must be the third.
    pub fn products(&self) -> &[[Form; 3]] {
        &self.products
    }

    /// The committee's test, in the clear.
    pub fn is_valid(&self, row: &[Fp]) -> bool {
        row.len() == self.width
            && row.iter().all(|&bit| bit == Fp::ZERO || (bit == Fp::ONE && row[PRESENT] == Fp::ONE))
            && self.zeros.iter().all(|form| form.apply(row) == Fp::ZERO)
            && self.products.iter().all(|[a, b, c]| a.apply(row) * b.apply(row) == c.apply(row))
    }

    /// Turns upload rows, laid one after another, into stored columns. It works alike on values and on shares.
    pub fn store(&self, upload: &[Fp]) -> Vec<Vec<Fp>> {
        let forms: Vec<(Fp, Vec<_>)> = self.stored.iter().map(|(base, form)| (*base, form.terms().collect())).collect();
        let mut columns: Vec<_> = forms.iter().map(|_| Vec::with_capacity(upload.len() / self.width)).collect();
        for row in upload.chunks_exact(self.width) {
            for (column, (base, terms)) in columns.iter_mut().zip(&forms) {
                column.push(terms.iter().fold(*base, |sum, &(at, weight)| sum + weight * row[at]));
            }
        }
        columns
    }

    /// Like [`store`](Self::store), but writes each stored row at the start of the next of `rows`.
    pub fn store_rows<'a>(&self, upload: &[Fp], rows: impl Iterator<Item = &'a mut [Fp]>) {
        let terms: Vec<_> =
            (0..).zip(&self.stored).flat_map(|(to, it)| it.1.terms().map(move |term| (to, term))).collect();
        for (row, stored) in upload.chunks_exact(self.width).zip(rows) {
            stored.iter_mut().zip(&self.stored).for_each(|(element, (base, _))| *element = *base);
            terms.iter().for_each(|&(to, (from, weight))| stored[to] += weight * row[from]);
        }
    }
}

/// The public length of a run of `trips` trips: a multiple of four with at most three significant bits. Every padding
/// row costs a job as much as a trip does, so from 16 trips on they are under a fifth of the run.
pub fn padded_rows(trips: usize) -> usize {
    let step = (1 << trips.max(1).ilog2() >> 2).max(4);
    trips.max(1).next_multiple_of(step)
}
