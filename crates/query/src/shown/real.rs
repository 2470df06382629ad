//! Arithmetic with square roots, which are cut off.
//!
//! Where roots cancel, the true value may be just zero or just a half, and what was cut off must not decide a division or a rounding.
//! So each value is an interval that surely holds it. One that holds such a point is that point.

use dashu_base::SquareRoot;
use dashu_ratio::RBig;

use crate::least_squares::times;
use crate::tree::Sign;

const ROOT_BITS: usize = 256;

pub struct Real {
    low: RBig,
    high: RBig,
}

impl Real {
    pub fn exact(value: RBig) -> Self {
        Self { low: value.clone(), high: value }
    }

    fn between(low: RBig, high: RBig) -> Self {
        let between = Self { low, high };
        if between.holds(&RBig::ZERO) { Self::exact(RBig::ZERO) } else { between }
    }

    pub fn value(self) -> RBig {
        self.low
    }

    fn holds(&self, point: &RBig) -> bool {
        self.low <= *point && *point <= self.high
    }

    /// One, if it is exact.
    fn ends(&self) -> impl Iterator<Item = &RBig> {
        [&self.low].into_iter().chain((self.high != self.low).then_some(&self.high))
    }

    /// `None` for a division by zero.
    pub fn with(&self, sign: Sign, other: &Self) -> Option<Self> {
        let corners = self.ends().flat_map(|a| other.ends().map(move |b| arithmetic(sign, a, b)));
        let corners = corners.collect::<Option<Vec<_>>>()?;
        Some(Self::between(corners.iter().min()?.clone(), corners.into_iter().max()?))
    }

    /// `None` for a negative number.
    pub fn root(&self) -> Option<Self> {
        let roots = self.ends().map(root).collect::<Option<Vec<_>>>()?;
        Some(Self::between(roots.first()?.low.clone(), roots.last()?.high.clone()))
    }

    /// To so many decimals, with halves away from zero.
    pub fn rounded(&self, digits: i32) -> Self {
        let unit = RBig::from(10).pow(digits as isize);
        let units = &self.low * &unit;
        let half = RBig::from(units.floor()) + RBig::ONE / RBig::from(2);
        let units = if self.holds(&(&half / &unit)) { half } else { units };
        Self::exact(RBig::from(units.round()) / unit)
    }
}

/// Exact if it is a fraction.
fn root(of: &RBig) -> Option<Real> {
    let below = RBig::from(of.denominator().clone() << ROOT_BITS);
    let square = times(of, &below.sqr());
    let low = (*of >= RBig::ZERO).then(|| RBig::from(square.trunc().sqrt()))?;
    let high = if low.sqr() == square { low.clone() } else { &low + RBig::ONE };
    Some(Real { low: low / &below, high: high / below })
}

fn arithmetic(sign: Sign, a: &RBig, b: &RBig) -> Option<RBig> {
    // Whatever the sign, this pays for the length of the two.
    let product = times(a, b);
    match sign {
        Sign::Plus => Some(a + b),
        Sign::Minus => Some(a - b),
        Sign::Times => Some(product),
        _ => (!b.is_zero()).then(|| a / b),
    }
}
