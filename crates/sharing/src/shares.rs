//! One member's part of a shared vector.

use std::ops::{Add, Deref, DerefMut, Mul, Sub};

use crate::{Field, Fp, vector};

/// One member's shares of a vector. They never print, and are wiped when dropped.
///
/// Everything here is local and free. A public number is its own share, so constants need no special form.
#[derive(Clone, Default)]
pub struct Shares(Vec<Fp>);

impl Shares {
    /// Shares of `len` copies of a public number.
    pub fn constant(value: Fp, len: usize) -> Self {
        Self(vec![value; len])
    }

    /// Shares of `len` zeros.
    pub fn zeros(len: usize) -> Self {
        Self::constant(Fp::ZERO, len)
    }

    /// The sum of one or more vectors of one length, under public weights.
    pub fn combine(weights: &[Fp], vectors: &[impl AsRef<[Fp]>]) -> Self {
        Self(vector::combine(weights, &vectors.iter().map(AsRef::as_ref).collect::<Vec<_>>()))
    }

    /// The same under each row of weights, end to end, reading the vectors only once.
    pub fn combine_each(weights: &[Vec<Fp>], vectors: &[Self]) -> Self {
        let (mut all, len) = (Self::zeros(weights.len() * vectors[0].len()), vectors[0].len());
        let mut ends = Vec::from_iter((0..weights.len()).map(|row| row * len));
        vector::combine_into(weights, &Vec::from_iter(vectors.iter().map(Self::as_ref)), |row, part| {
            all[ends[row]..][..part.len()].copy_from_slice(part);
            ends[row] += part.len();
        });
        all
    }

    /// The sum of one or more vectors of one length.
    pub fn sum(vectors: &[impl AsRef<[Fp]>]) -> Self {
        Self::combine(&vec![Fp::ONE; vectors.len()], vectors)
    }

    /// The first `len` elements, with shares of zero for any that there are not.
    #[must_use]
    pub fn resized(mut self, len: usize) -> Self {
        if len > self.0.capacity() {
            return Self::concat([&self[..], &vec![Fp::ZERO; len - self.len()]]);
        }
        let kept = len.min(self.len());
        self[kept..].fill(Fp::ZERO);
        std::hint::black_box(&self.0);
        self.0.resize(len, Fp::ZERO);
        self
    }

    /// Vectors laid end to end.
    pub fn concat(vectors: impl IntoIterator<Item = impl AsRef<[Fp]>>) -> Self {
        let vectors = Vec::from_iter(vectors);
        let mut all = Vec::with_capacity(vectors.iter().map(|vector| vector.as_ref().len()).sum());
        vectors.into_iter().for_each(|vector| all.extend_from_slice(vector.as_ref()));
        Self(all)
    }

    /// Cuts this vector into `count` pieces of one length.
    pub fn pieces(&self, count: usize) -> Vec<Self> {
        let len = self.len().checked_div(count).unwrap_or(0);
        assert_eq!(len * count, self.len());
        (0..count).map(|k| self[k * len..][..len].into()).collect()
    }

    /// The product with a public vector, element by element.
    pub fn times(&self, public: &[Fp]) -> Self {
        Self(vector::times(self, public))
    }

    /// Shares of one minus each element.
    pub fn complement(&self) -> Self {
        self.iter().map(|&bit| Fp::ONE - bit).collect()
    }

    /// The elements, for storing.
    pub fn into_vec(mut self) -> Vec<Fp> {
        std::mem::take(&mut self.0)
    }
}

impl Drop for Shares {
    fn drop(&mut self) {
        // One `memset` that the optimiser may not remove. Volatile writes, an element at a time, do not vectorise.
        self.0.fill(Fp::ZERO);
        std::hint::black_box(&self.0);
    }
}

impl Deref for Shares {
    type Target = [Fp];
    fn deref(&self) -> &[Fp] {
        &self.0
    }
}

impl DerefMut for Shares {
    fn deref_mut(&mut self) -> &mut [Fp] {
        &mut self.0
    }
}

impl AsRef<[Fp]> for Shares {
    fn as_ref(&self) -> &[Fp] {
        self
    }
}

impl From<Vec<Fp>> for Shares {
    fn from(elements: Vec<Fp>) -> Self {
        Self(elements)
    }
}

impl From<&[Fp]> for Shares {
    fn from(elements: &[Fp]) -> Self {
        Self(elements.to_vec())
    }
}

impl FromIterator<Fp> for Shares {
    fn from_iter<I: IntoIterator<Item = Fp>>(elements: I) -> Self {
        Self(Vec::from_iter(elements))
    }
}

impl<V: AsRef<[Fp]> + ?Sized> Add<&V> for Shares {
    type Output = Self;
    fn add(mut self, other: &V) -> Self {
        vector::add(&mut self, other.as_ref());
        self
    }
}

impl<V: AsRef<[Fp]> + ?Sized> Sub<&V> for Shares {
    type Output = Self;
    fn sub(mut self, other: &V) -> Self {
        vector::subtract(&mut self, other.as_ref());
        self
    }
}

impl Mul<Fp> for Shares {
    type Output = Self;
    fn mul(self, scale: Fp) -> Self {
        Self::combine(&[scale], &[self])
    }
}
