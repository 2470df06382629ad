//! The door to the general path: a masked opening, laid out as a subtraction whose digits a circuit can work on.
//!
//! With mask r and opened sum c, a value below 2^62 is `m - r - (1 - wrap)`, where the *minuend* m is `c + 1`, plus `p - 1`
//! if the sum wrapped. All that is not linear in the shares of r's digits is each place's borrow.

use std::ops::Range;

use ledgerline_sharing::{Fp, Shares};

use super::{Masked, WIDEST_SPLIT};

/// The most digits that a value may have.
pub const MOST_DIGITS: u32 = 62;

/// One binary place of the subtraction, for some values.
///
/// From [`WIDEST_SPLIT`] up the minuend's digit is secret. There `borrows` is the mask's digit, and with `both` for its
/// product with the minuend's, it must still lose `both`, and `passes` must gain it twice.
pub struct Place {
    /// The value's digits from here up, as a number, plus the borrow into this place.
    pub above: Shares,
    /// Whether it borrows on its own account.
    pub borrows: Shares,
    /// Whether it passes a borrow on.
    pub passes: Shares,
    /// The minuend's digit.
    pub minuend: Shares,
    /// In the lowest place, the borrow into it. In the others, nothing.
    pub unwrapped: Shares,
}

/// A number below 2^65, in the field.
fn reduced(number: u128) -> Fp {
    Fp::new(number as u64) + Fp::new((number >> 64) as u64 * u64::from(u32::MAX))
}

impl Masked {
    /// The lowest `count` places of some of the values, lowest first.
    pub fn places(&self, values: Range<usize>, count: u32) -> Vec<Place> {
        let (sums, wrap) = (&self.sums[values.clone()], self.wrap(values.clone()));
        // A function of the minuend is linear in whether the sum wrapped.
        let of_minuend = |part: &dyn Fn(u128) -> u128| {
            let either = |sum: u64| [1, Fp::MODULUS].map(|more| reduced(part(u128::from(sum) + u128::from(more))));
            Shares::from_iter(
                sums.iter()
                    .zip(wrap.iter())
                    .map(|(&sum, &wrap)| (either(sum), wrap))
                    .map(|([a, b], wrap)| a + wrap * (b - a)),
            )
        };
        let (mut mask_above, mut places) = (Shares::zeros(sums.len()), Vec::new());
        for (at, digits) in self.bits.iter().enumerate().rev() {
            let mask = Shares::from(&digits[values.clone()]);
            mask_above = mask_above * Fp::new(2) + &mask;
            if at < count as usize {
                let minuend = of_minuend(&|minuend| minuend >> at & 1);
                let both = if at < WIDEST_SPLIT as usize { mask.times(&minuend) } else { Shares::zeros(sums.len()) };
                let (above, passes) =
                    (of_minuend(&|minuend| minuend >> at) - &mask_above, minuend.complement() - &mask + &both + &both);
                let unwrapped = if at == 0 { wrap.complement() } else { Shares::default() };
                places.push(Place { above, borrows: mask - &both, passes, minuend, unwrapped });
            }
        }
        places.reverse();
        places
    }
}
