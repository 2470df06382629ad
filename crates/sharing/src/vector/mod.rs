//! Arithmetic on long vectors, which is where the time goes.

#[cfg(target_arch = "x86_64")]
mod ifma;
mod kernels;
mod runs;

pub use kernels::{add, add_scaled, dot, dots, subtract};
pub(crate) use kernels::{add_products, combine_into, multiply, multiply_ext, square};
pub(crate) use runs::add_dots_by_run;

use crate::{Ext, Field, Fp, Prg};

/// Elements at a time, where several passes go over the same ones, so that only the first waits for memory.
pub const CACHED: usize = 2048;

/// The product of two vectors of one length, element by element.
pub fn times(a: &[Fp], b: &[Fp]) -> Vec<Fp> {
    let mut products = a.to_vec();
    multiply(&mut products, b);
    products
}

/// The sum of one or more vectors of one length, under `weights`.
pub fn combine(weights: &[Fp], vectors: &[&[Fp]]) -> Vec<Fp> {
    if weights.len() == vectors.len() && weights.iter().all(|&weight| weight == Fp::ONE || weight == -Fp::ONE) {
        return signed_sum(weights, vectors);
    }
    let mut sum = Vec::with_capacity(vectors[0].len());
    combine_into(&[weights.to_vec()], vectors, |_, part| sum.extend_from_slice(part));
    sum
}

/// Most sums of stored digits need no product at all.
fn signed_sum(signs: &[Fp], vectors: &[&[Fp]]) -> Vec<Fp> {
    let len = vectors[0].len();
    assert!(vectors.iter().all(|vector| vector.len() == len));
    let mut sum = Vec::with_capacity(len);
    for start in (0..len).step_by(CACHED) {
        sum.resize(len.min(start + CACHED), Fp::ZERO);
        let block = &mut sum[start..];
        for (&sign, vector) in signs.iter().zip(vectors) {
            let terms = &vector[start..][..block.len()];
            if sign == Fp::ONE { add(block, terms) } else { subtract(block, terms) }
        }
    }
    sum
}

/// Each run's value, once for each of its rows.
pub fn spread(by_run: &[Fp], lengths: &[usize]) -> Vec<Fp> {
    let mut by_row = Vec::with_capacity(lengths.iter().sum());
    by_run.iter().zip(lengths).for_each(|(&value, &rows)| by_row.resize(by_row.len() + rows, value));
    by_row
}

/// Adds to each sum its row's element times its run's factor.
pub(crate) fn add_products_by_run(sums: &mut [Fp], by_row: &[Fp], by_run: &[Fp], lengths: &[usize]) {
    let (mut factors, mut done) = (Vec::with_capacity(2 * CACHED), 0);
    for (run, (&factor, &rows)) in by_run.iter().zip(lengths).enumerate() {
        factors.resize(factors.len() + rows, factor);
        if factors.len() >= CACHED || run + 1 == lengths.len() {
            let block = done..done + factors.len();
            done = block.end;
            add_products(&mut sums[block.clone()], &by_row[block], &factors);
            factors.clear();
        }
    }
}

/// The sum of each run of rows.
pub fn sum_runs(mut by_row: &[Fp], lengths: &[usize]) -> Vec<Fp> {
    let sum = |&rows: &usize| {
        let run;
        (run, by_row) = by_row.split_at(rows);
        let wide = run.iter().fold(0u128, |sum, element| sum.wrapping_add(element.value().into()));
        Fp::reduce(wide as u64, (wide >> 64) as u64)
    };
    lengths.iter().map(sum).collect()
}

/// A vector over the extension, kept as two base vectors so that the same kernels serve both fields.
#[derive(Clone, Default)]
pub struct ExtVec {
    /// The coefficients of 1.
    pub re: Vec<Fp>,
    /// The coefficients of X.
    pub im: Vec<Fp>,
}

impl ExtVec {
    /// A uniform vector.
    pub fn random(len: usize, prg: &mut Prg) -> Self {
        Self { re: prg.elements(len), im: prg.elements(len) }
    }

    /// The sum of base vectors of one length, under `weights`.
    pub fn combine(weights: &[Ext], vectors: &[&[Fp]]) -> Self {
        let mut sum = Self::default();
        sum.append_combined(weights, vectors);
        sum
    }

    /// Puts the sum of base vectors of one length, under `weights`, onto the end.
    pub(crate) fn append_combined(&mut self, weights: &[Ext], vectors: &[&[Fp]]) {
        let (re, im): (Vec<_>, Vec<_>) = weights.iter().map(|weight| (weight.re, weight.im)).unzip();
        self.reserve(vectors[0].len());
        let parts = [&mut self.re, &mut self.im];
        combine_into(&[re, im], vectors, |part, sums| parts[part].extend_from_slice(sums));
    }

    /// Puts the product of two vectors, element by element, onto the end.
    pub(crate) fn append_times(&mut self, a: &Self, b: &[Fp]) {
        assert_eq!(a.len(), b.len());
        self.reserve(a.len());
        for (whole, a) in [(&mut self.re, &a.re), (&mut self.im, &a.im)] {
            for (a, b) in a.chunks(CACHED).zip(b.chunks(CACHED)) {
                let start = whole.len();
                whole.extend_from_slice(a);
                multiply(&mut whole[start..], b);
            }
        }
    }

    /// Puts the inner product of two vectors within each run of rows onto the end.
    pub(crate) fn append_dots_by_run(&mut self, a: &Self, b: &[Fp], lengths: &[usize]) {
        let mut dots = vec![Fp::ZERO; 2 * lengths.len()];
        add_dots_by_run(&mut dots, &[(&a.re, b), (&a.im, b)], lengths);
        self.re.extend_from_slice(&dots[..lengths.len()]);
        self.im.extend_from_slice(&dots[lengths.len()..]);
    }

    /// Makes room for `more` elements.
    pub(crate) fn reserve(&mut self, more: usize) {
        self.re.reserve(more);
        self.im.reserve(more);
    }

    /// The number of elements.
    pub fn len(&self) -> usize {
        self.re.len()
    }

    /// Whether there are no elements.
    pub fn is_empty(&self) -> bool {
        self.re.is_empty()
    }

    /// The element at `index`.
    pub fn at(&self, index: usize) -> Ext {
        Ext { re: self.re[index], im: self.im[index] }
    }

    /// Moves `other` onto the end.
    pub fn append(&mut self, other: Self) {
        if self.is_empty() {
            *self = other;
        } else {
            self.re.extend(other.re);
            self.im.extend(other.im);
        }
    }

    /// The inner product with a base vector, which may be shorter.
    pub fn dot(&self, other: &[Fp]) -> Ext {
        self.dot_from(0, other)
    }

    /// The same, for the elements from `start` on.
    pub fn dot_from(&self, start: usize, other: &[Fp]) -> Ext {
        let [re, im] = dots(other, [&self.re, &self.im].map(|part| &part[start..][..other.len()]));
        Ext { re, im }
    }

    /// The product with a base vector, element by element.
    pub fn times(&self, other: &[Fp]) -> Self {
        Self { re: times(&self.re, other), im: times(&self.im, other) }
    }
}

impl FromIterator<Ext> for ExtVec {
    fn from_iter<I: IntoIterator<Item = Ext>>(elements: I) -> Self {
        let (re, im) = elements.into_iter().map(|element| (element.re, element.im)).unzip();
        Self { re, im }
    }
}

/// A random linear map from vectors to one extension element. Two different vectors collide with probability 2/p².
///
/// The weights are the tensor product of two short random vectors, so they stay in cache however long the input is.
pub struct Fingerprint {
    within: ExtVec,
    between: Vec<Ext>,
}

impl Fingerprint {
    const BLOCK: usize = 1024;

    /// Draws a map for vectors of `len` elements.
    pub fn new(len: usize, prg: &mut Prg) -> Self {
        let between = Ext::from_pairs(&prg.elements(2 * len.div_ceil(Self::BLOCK)));
        Self { within: ExtVec::random(len.min(Self::BLOCK), prg), between }
    }

    /// Applies the map.
    pub fn of(&self, vector: &[Fp]) -> Ext {
        assert_eq!(vector.len().div_ceil(Self::BLOCK), self.between.len(), "the map was drawn for another length");
        self.of_start(vector)
    }

    /// Applies the map to a vector that begins so, and ends in zeros.
    pub fn of_start(&self, vector: &[Fp]) -> Ext {
        assert!(vector.len() <= Self::BLOCK * self.between.len(), "the map was drawn for a shorter vector");
        vector.chunks(Self::BLOCK).zip(&self.between).map(|(block, &weight)| self.within.dot(block) * weight).sum()
    }

    /// The weight of each element in turn.
    pub fn weights(&self) -> impl Iterator<Item = Ext> {
        self.between.iter().flat_map(move |&weight| (0..self.within.len()).map(move |at| self.within.at(at) * weight))
    }

    /// Applies the map to the next `len` elements of a stream, a block at a time.
    pub(crate) fn of_next(&self, len: usize, stream: &mut Prg) -> Ext {
        let blocks = (0..len).step_by(Self::BLOCK).map(|start| stream.elements(Self::BLOCK.min(len - start)));
        blocks.zip(&self.between).map(|(block, &weight)| self.within.dot(&block) * weight).sum()
    }
}

/// Inverts every element at the cost of one inversion, unless one of them is zero.
pub fn inverses<F: Field>(elements: &[F]) -> Option<Vec<F>> {
    let mut running = F::ONE;
    let mut result = Vec::with_capacity(elements.len());
    for &element in elements {
        result.push(running);
        running *= element;
    }
    let mut inverse = running.inverse()?;
    for (slot, &element) in result.iter_mut().zip(elements).rev() {
        *slot *= inverse;
        inverse *= element;
    }
    Some(result)
}
