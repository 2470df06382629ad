//! Arithmetic with square roots, which are cut off.
//!
//! Where roots cancel, the true value may be just zero or just a half, and what was cut off must not decide a division or a rounding.
//! So all is worked out twice, with longer roots and shorter. A value that is no further from such a point than the two are from each other is that point.

use dashu_base::{Abs, SquareRoot};
use dashu_ratio::RBig;

use crate::least_squares::times;
use crate::tree::Sign;

const FINE_BITS: usize = 256;
const COARSE_BITS: usize = 192;

pub struct Real {
    fine: RBig,
    /// `None` if it is exact.
    coarse: Option<RBig>,
}

impl Real {
    pub fn exact(fine: RBig) -> Self {
        Self { fine, coarse: None }
    }

    fn near(fine: RBig, coarse: RBig) -> Self {
        let near = Self { coarse: (coarse != fine).then_some(coarse), fine };
        if near.is(&RBig::ZERO) { Self::exact(RBig::ZERO) } else { near }
    }

    pub fn value(self) -> RBig {
        self.fine
    }

    fn coarse(&self) -> &RBig {
        self.coarse.as_ref().unwrap_or(&self.fine)
    }

    fn is(&self, point: &RBig) -> bool {
        (&self.fine - point).abs() <= (&self.fine - self.coarse()).abs()
    }

    /// `None` for a division by zero.
    pub fn with(&self, sign: Sign, other: &Self) -> Option<Self> {
        let fine = arithmetic(sign, &self.fine, &other.fine)?;
        if self.coarse.is_none() && other.coarse.is_none() {
            return Some(Self::exact(fine));
        }
        Some(Self::near(fine, arithmetic(sign, self.coarse(), other.coarse())?))
    }

    /// `None` for a negative number.
    pub fn root(&self) -> Option<Self> {
        Some(Self::near(root(&self.fine, FINE_BITS)?, root(self.coarse(), COARSE_BITS)?))
    }

    /// To so many decimals, with halves away from zero.
    pub fn rounded(&self, digits: i32) -> Self {
        let unit = RBig::from(10).pow(digits as isize);
        let units = &self.fine * &unit;
        let half = RBig::from(units.floor()) + RBig::ONE / RBig::from(2);
        let units = if self.is(&(&half / &unit)) { half } else { units };
        Self::exact(RBig::from(units.round()) / unit)
    }
}

/// Exact if it is a fraction, and otherwise to so many bits.
fn root(of: &RBig, bits: usize) -> Option<RBig> {
    let below = RBig::from(of.denominator().clone() << bits);
    let square = times(of, &below.sqr()).trunc();
    (*of >= RBig::ZERO).then(|| RBig::from(square.sqrt()) / below)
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
