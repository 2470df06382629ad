//! Polynomials, and the points at which members hold them.

use std::sync::LazyLock;

use crate::{Field, Fp, vector};

/// The largest committee.
pub const MOST_SEATS: usize = 127;

/// Where a polynomial is evaluated: at the secret, or at a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point(usize);

impl Point {
    /// Where the secret lies.
    pub const SECRET: Self = Self(0);

    /// Where the share of `seat` lies.
    pub fn seat(seat: usize) -> Self {
        assert!(seat < MOST_SEATS);
        Self(seat + 1)
    }

    /// The point as a field element.
    pub fn x(self) -> Fp {
        Fp::new(self.0 as u64)
    }

    /// One over `self - other`, which must not be zero.
    fn inverse_distance(self, other: Self) -> Fp {
        static INVERSES: LazyLock<Vec<Fp>> = LazyLock::new(|| {
            let distances: Vec<_> = (1..=MOST_SEATS as u64).map(Fp::new).collect();
            vector::inverses(&distances).expect("no distance is zero")
        });
        let inverse = INVERSES[self.0.abs_diff(other.0) - 1];
        if self.0 > other.0 { inverse } else { -inverse }
    }
}

/// The weights that turn a polynomial's values at distinct `points` into its value at `at`.
pub fn lagrange(points: &[Point], at: Point) -> Vec<Fp> {
    let weight =
        |&i: &Point| points.iter().filter(|&&j| j != i).map(|&j| (at.x() - j.x()) * i.inverse_distance(j)).product();
    points.iter().map(weight).collect()
}

/// Evaluates at `at` the polynomials on which some seats' vectors lie, one polynomial for each element.
pub fn interpolate(vectors: &[(usize, impl AsRef<[Fp]>)], at: Point) -> Vec<Fp> {
    let (points, vectors): (Vec<_>, Vec<_>) = vectors.iter().map(|(seat, v)| (Point::seat(*seat), v.as_ref())).unzip();
    vector::combine(&lagrange(&points, at), &vectors)
}

/// Coefficients, lowest first, with no zero at the top.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Polynomial<F>(Vec<F>);

impl<F: Field> Polynomial<F> {
    /// The polynomial with these coefficients, lowest first.
    pub fn new(mut coefficients: Vec<F>) -> Self {
        while coefficients.pop_if(|top| *top == F::ZERO).is_some() {}
        Self(coefficients)
    }

    /// The polynomial of least degree through values at distinct points, by Newton's divided differences.
    pub fn through(values: &[(Point, F)]) -> Self {
        let (points, mut differences): (Vec<_>, Vec<_>) = values.iter().copied().unzip();
        for order in 1..points.len() {
            for k in (order..points.len()).rev() {
                differences[k] = (differences[k] - differences[k - 1]) * points[k].inverse_distance(points[k - order]);
            }
        }
        let terms = points.into_iter().zip(differences).rev();
        terms.fold(Self(Vec::new()), |inner, (point, difference)| inner.times_root_plus(point, difference))
    }

    /// The monic polynomial whose roots are `points`.
    pub(crate) fn vanishing(points: impl Iterator<Item = Point>) -> Self {
        points.fold(Self(vec![F::ONE]), |product, point| product.times_root_plus(point, F::ZERO))
    }

    /// The coefficients, lowest first. Zero has none.
    pub fn coefficients(&self) -> &[F] {
        &self.0
    }

    /// The value at `point`.
    pub fn at(&self, point: Point) -> F {
        self.0.iter().rev().fold(F::ZERO, |value, &coefficient| value * point.x() + coefficient)
    }

    /// `self · (X - root) + constant`.
    fn times_root_plus(mut self, root: Point, constant: F) -> Self {
        self.0.insert(0, constant);
        for k in 1..self.0.len() {
            let lower = self.0[k] * root.x();
            self.0[k - 1] -= lower;
        }
        Self::new(self.0)
    }

    /// `self - a · b`.
    pub(crate) fn minus_product(mut self, a: &Self, b: &Self) -> Self {
        self.0.resize(self.0.len().max(a.0.len() + b.0.len()), F::ZERO);
        for (i, &a) in a.0.iter().enumerate() {
            b.0.iter().enumerate().for_each(|(j, &b)| self.0[i + j] -= a * b);
        }
        Self::new(self.0)
    }

    /// The quotient and remainder, unless `divisor` is zero.
    pub(crate) fn divide(mut self, divisor: &Self) -> Option<(Self, Self)> {
        let inverse = divisor.0.last()?.inverse()?;
        let mut quotient = vec![F::ZERO; (self.0.len() + 1).saturating_sub(divisor.0.len())];
        for k in (0..quotient.len()).rev() {
            quotient[k] = self.0[k + divisor.0.len() - 1] * inverse;
            divisor.0.iter().enumerate().for_each(|(j, &d)| self.0[k + j] -= quotient[k] * d);
        }
        Some((Self::new(quotient), Self::new(self.0)))
    }
}
