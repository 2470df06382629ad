//! Natural logarithms in fixed point: that of the leading digit's place, and a [series](crate::normal) for the rest.

use std::f64::consts::LN_2;

use ledgerline_query::{Bounds, LOG_FRACTION_BITS, LOG_REST_BITS};

use crate::binary::two_to;
use crate::circuit::{Circuit, Number};
use crate::wire::{Wire, element};

/// The series has so many more binary places than the result.
const GUARD_BITS: u32 = 24;
/// How far it may be off, in the result's last place. It is under a half, so the logarithm of 1 is exact.
const TOLERANCE: f64 = 0.38;

impl Circuit {
    /// The natural logarithm in fixed point, and its rest. They are NULL unless the number is positive.
    pub fn logarithm(&mut self, of: &Wire, bounds: Bounds) -> [Number; 2] {
        let is_counted = self.is_negative(of, bounds).not();
        let of = self.times(of, &is_counted);
        let normal = self.normal(&of, bounds.high);

        // The logarithms of the place and of the entry are too large to be opened with the series, which takes only their last digits.
        let point = LOG_REST_BITS + GUARD_BITS;
        let [coarse, fine] = [LOG_FRACTION_BITS, point].map(|bits| (1u64 << bits) as f64);
        let whole = |log: f64| (log * coarse).floor();
        let last = |log: f64| (log * coarse).fract() * fine;
        let [first_of_place, last_of_place] = [&whole as &dyn Fn(f64) -> f64, &last].map(|part| {
            let add = |sum: Wire, (is, place)| sum.plus(element(part(f64::from(2 * place) * LN_2) as i128), is);
            normal.leading.iter().zip(0..).fold(Wire::ZERO, add)
        });
        let coefficient = |power, middle: f64| match power {
            0 => last(libm::log(middle)),
            _ => (0..power).fold(-coarse * fine / f64::from(power), |it, _| it / -middle),
        };
        let series = self.series(&normal, coefficient, TOLERANCE * f64::from(1 << GUARD_BITS));
        let series = series + &last_of_place + &Wire::constant(1 << (GUARD_BITS - 1));
        // No number is further from the middle of its entry than 2^-7 of that.
        let most = ((1 << (LOG_FRACTION_BITS - 7)) + 3) << point;
        let lifted = self.binary(&(series + &Wire::constant(most)), Bounds::new(0, 2 * most));
        let [fine, coarse] = [GUARD_BITS, point].map(|places| self.shifted(&lifted, places as i32));
        let first = self.look_up(&normal, |middle| whole(libm::log(middle))) + &first_of_place;
        let log = first + &coarse - &Wire::constant(most >> point);
        [log, fine.plus(-two_to(LOG_REST_BITS), &coarse)].map(|value| Number { value, known: normal.known() })
    }
}
