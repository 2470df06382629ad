//! Exact division, and logarithms. `journal/general-path.md` has the options and the error bounds.
//!
//! Masks are dear and gates are cheap. So a secret divisor is brought into [1, 2) by its leading digit, its reciprocal is
//! read off a table, and each estimate finds 17 digits of the quotient for two masks. One comparison makes it exact.

use std::f64::consts::LN_2;

use ledgerline_query::{Bounds, LOG_FRACTION_BITS, LOG_REST_BITS};
use ledgerline_sharing::Fp;

use crate::binary::{Binary, two_to, width};
use crate::circuit::{Circuit, Number};
use crate::wire::{Wire, element};

/// A table has an entry for each value of so many digits after the leading one.
const TABLE_BITS: u32 = 6;
/// A reciprocal comes out times 2^this.
const SCALE: u32 = 40;
/// How many digits of the distance from an entry go into the linear term, and into the quadratic one.
const DISTANCE_BITS: [u32; 2] = [22, 14];
/// The reciprocal is right to within one part in 2^this.
const PRECISION: u32 = 19;
/// An estimate is off by under 2^(1 - PRECISION) of the quotient's bound, and by its rounding.
const GAIN: u32 = PRECISION - 2;
/// The last estimate is rounded by so many of its digits. With its own error that keeps it less than 1 from the truth.
const ROUNDING_DEPTH: u32 = 8;

/// A logarithm is `ln(m + h + l)`, where `m` is the middle of its table's entry, `h` is a whole number of 2^-this, and `l` is
/// no more than one of those. Both are known to far more places than their product with a coefficient has room for.
const STEP_BITS: u32 = 14;
/// The terms of its series are added up times 2^this. Their sum is under 2^-7.
const SERIES_SCALE: u32 = 66;
/// For each term, the power of `h`, that of `l`, and the binary places of `l`. All that is rounded or left out is under 2^-35.
const SERIES: [[u32; 3]; 10] = [
    [1, 0, 0],
    [2, 0, 0],
    [3, 0, 0],
    [4, 0, 0],
    [0, 1, 38],
    [1, 1, 32],
    [2, 1, 26],
    [3, 1, 20],
    [0, 2, 26],
    [1, 2, 20],
];

/// A number that is not negative, seen from its leading digit.
struct Normal {
    digits: Binary,
    bits: Vec<Wire>,
    /// For each place, whether it is the leading one.
    leading: Vec<Wire>,
}

fn within(magnitude: i128) -> Bounds {
    Bounds::new(-magnitude, magnitude)
}

impl Circuit {
    /// `above / below`, rounded towards zero, given the bounds of the two and of the result. It is NULL for a divisor of zero.
    pub fn quotient(&mut self, above: &Wire, below: &Wire, [top, bottom, result]: [Bounds; 3]) -> Number {
        if bottom.low < 0 {
            let sign = self.sign(below, bottom);
            let (above, below) = (self.times(&sign, above), self.times(&sign, below));
            let least = if bottom.high < 0 { bottom.high.saturating_neg() } else { 0 };
            return self.quotient(
                &above,
                &below,
                [within(top.magnitude()), Bounds::new(least, bottom.magnitude()), result],
            );
        }
        // Bounds say nothing of NULL, whose wire is the constant zero.
        let by_constant = (bottom.low == bottom.high && bottom.low > 0 && *below == Wire::constant(bottom.low))
            .then(|| self.by_constant(above, top, bottom.low));
        match by_constant.flatten() {
            Some(value) => Number { value, known: Wire::present() },
            None => self.long_division(above, below, [top, bottom, result]),
        }
    }

    /// Each digit's weight is divided in the clear, which leaves only the sum of the remainders to divide in secret.
    fn by_constant(&mut self, above: &Wire, bounds: Bounds, divisor: i128) -> Option<Wire> {
        if bounds.low >= 0
            && let Some(reciprocal) = Reciprocal::new(bounds.high, divisor)
        {
            return Some(reciprocal.divide(self, above));
        }
        let reciprocal = Reciprocal::new(divisor.checked_mul(i128::from(width(bounds.magnitude()) + 2))?, divisor)?;
        let digits = self.binary(above, bounds);
        let (bits, negative) = (self.bits(&digits), self.negative(&digits));
        // Rounding a negative number towards zero is rounding down, once the divisor less one has been added.
        let weights = (0..bits.len()).map(|place| 1 << place).chain([divisor - 1 - (1 << bits.len())]);
        let (mut whole, mut rest) = (Wire::ZERO, Wire::ZERO);
        for (bit, weight) in bits.iter().chain([&negative]).zip(weights) {
            whole = whole.plus(element(weight.div_euclid(divisor)), bit);
            rest = rest.plus(element(weight.rem_euclid(divisor)), bit);
        }
        Some(whole + &reciprocal.divide(self, &rest))
    }

    fn long_division(&mut self, above: &Wire, below: &Wire, [top, bottom, result]: [Bounds; 3]) -> Number {
        let divisor = self.normal(below, bottom.high);
        let known: Wire = divisor.leading.iter().sum();
        let reciprocal = self.reciprocal(&divisor);
        // What is left of the quotient is below 2^left.
        let (mut quotient, mut left, mut rest) = (Wire::ZERO, width(result.magnitude()), (above.clone(), top));
        self.is_too_wide |= left >= SCALE + PRECISION;
        loop {
            // A rough estimate may overshoot, which the remainder must have room for. Rough wires need a secret factor too,
            // or they would not be zero on padding.
            let next = bottom.high.saturating_mul(1 << left.saturating_sub(GAIN).min(64));
            let is_rough = next >> 61 == 0 && below.as_constant().is_none();
            let window = self.window(&rest, &divisor.leading, left as i32 - PRECISION as i32, is_rough);
            let point = (SCALE + PRECISION).saturating_sub(left).max(1);
            let half = if left > GAIN && is_rough { 0 } else { 1 << (point - 1) };
            let estimate = self.times(&window, &reciprocal) + &Wire::constant(half);
            let estimate = self.binary(&estimate, within((2 << (SCALE + PRECISION)) - 1));
            quotient =
                quotient + &self.roughly_shifted(&estimate, point as i32, if half == 0 { 0 } else { ROUNDING_DEPTH });
            let most = if is_rough { next } else { next.min(rest.1.magnitude().saturating_add(bottom.high)) };
            rest = (self.dot([(above.clone(), known.clone()), (Wire::ZERO - &quotient, below.clone())]), within(most));
            if left <= GAIN {
                break;
            }
            left -= GAIN;
        }
        let sign = self.sign(above, top);
        let signed_rest = self.times(&sign, &rest.0);
        let overshot = self.is_negative(&signed_rest, within(bottom.high));
        Number { value: self.dot([(quotient, known.clone()), (Wire::ZERO - &sign, overshot)]), known }
    }

    /// A number over 2^places and over the divisor's leading digit, to within one. Unless rough, it is rounded towards zero.
    fn window(&mut self, (of, bounds): &(Wire, Bounds), leading: &[Wire], places: i32, is_rough: bool) -> Wire {
        let digits = self.binary(of, *bounds);
        let (depth, up) = if is_rough { (0, Wire::ZERO) } else { (u32::MAX, self.negative(&digits)) };
        let shifts = (places..).map(|places| self.roughly_shifted(&digits, places, depth) + &up);
        let terms = Vec::from_iter(leading.iter().cloned().zip(shifts));
        self.dot(terms)
    }

    /// -1 or 1.
    fn sign(&mut self, of: &Wire, bounds: Bounds) -> Wire {
        Wire::present().plus(-Fp::new(2), &self.is_negative(of, bounds))
    }

    /// The natural logarithm in fixed point, and its rest. They are NULL unless the number is positive.
    pub fn logarithm(&mut self, of: &Wire, bounds: Bounds) -> [Number; 2] {
        let is_counted = self.is_negative(of, bounds).not();
        let of = self.times(of, &is_counted);
        let normal = self.normal(&of, bounds.high);
        let entries = self.entries(&normal);
        let [known, above_one] = [0, 1].map(|skipped| normal.leading.iter().skip(skipped).sum::<Wire>());

        // The logarithms of the leading digit and of `m` are too large for the series, which takes only their last digits.
        let point = SERIES_SCALE - LOG_FRACTION_BITS;
        let [whole, last] = [(f64::floor as fn(f64) -> f64, 0), (f64::fract, point)].map(|(part, bits)| {
            let part = |log: f64| part(log * f64::from(1 << LOG_FRACTION_BITS));
            let doubling = |sum: Wire, (is, place)| sum.plus(fixed(part(f64::from(place) * LN_2), bits), is);
            normal.leading.iter().zip(0..).fold(column(&entries, |middle| part(libm::log(middle)), bits), doubling)
        });
        let series = self.series(&normal, &entries) + &last;
        let (lift, dropped) = (1 << 60, point - LOG_REST_BITS);
        let lifted = self.times(&above_one, &series) + &Wire::constant(lift + (1 << (dropped - 1)));
        let digits = self.binary(&lifted, Bounds::new(0, 2 * lift - 1));
        let [coarse, fine] = [point, dropped].map(|places| self.shifted(&digits, places as i32));
        let log = self.times(&above_one, &whole) + &coarse - &Wire::constant(lift >> point);
        [log, fine.plus(-two_to(LOG_REST_BITS), &coarse)].map(|value| Number { value, known: known.clone() })
    }

    /// `ln(1 + (h + l) / m)`, times 2^[`SERIES_SCALE`]. The result means nothing if the number is zero.
    fn series(&mut self, normal: &Normal, entries: &[Wire]) -> Wire {
        let step = &self.top(normal, STEP_BITS - 1) * Fp::new(2) + &Wire::present();
        let h = step.clone() - &column(entries, |middle| middle, STEP_BITS);
        let term = |[i, j, places]: [u32; 3]| {
            let mut power = (0..i).fold(Wire::present(), |power, _| self.times(&power, &h));
            if j > 0 {
                let l = self.top(normal, places).plus(-two_to(places - STEP_BITS), &step);
                power = (0..j).fold(power, |power, _| self.times(&power, &l));
            }
            // The binomial coefficient, with the sign, over the degree.
            let weight = (1..=j).fold(-1.0, |it, k| it * f64::from(i + k) / f64::from(k)) / f64::from(i + j);
            let coefficient = |middle: f64| (0..i + j).fold(weight, |it, _| it / -middle);
            (power, column(entries, coefficient, SERIES_SCALE - i * STEP_BITS - j * places))
        };
        let terms = SERIES.map(term);
        self.dot(terms)
    }

    fn normal(&mut self, of: &Wire, most: i128) -> Normal {
        let digits = self.binary(of, Bounds::new(0, most.max(0)));
        let bits = self.bits(&digits);
        Normal { leading: self.leading(&digits), digits, bits }
    }

    /// For each entry of a table, whether the number has it, once that is brought into [1, 2).
    fn entries(&mut self, Normal { bits, leading, .. }: &Normal) -> Vec<Wire> {
        let bit = |after: usize| self.dot(leading.iter().skip(after).cloned().zip(bits.iter().cloned()));
        let index = Vec::from_iter((1..=TABLE_BITS as usize).map(bit));
        self.joint(index.into_iter().map(|bit| vec![bit.not(), bit]))
    }

    /// The number, brought into [1, 2), and rounded down to so many binary places.
    fn top(&mut self, Normal { digits, leading, .. }: &Normal, places: u32) -> Wire {
        let shifts = (0..).map(|leading| self.shifted(digits, leading - places as i32));
        let terms = Vec::from_iter(leading.iter().cloned().zip(shifts));
        self.dot(terms)
    }

    /// That of the number, once it is brought into [1, 2), from three terms of its series. It means nothing for zero.
    fn reciprocal(&mut self, normal: &Normal) -> Wire {
        let entries = self.entries(normal);
        let [fine, coarse] =
            DISTANCE_BITS.map(|bits| self.top(normal, bits) - &column(&entries, |middle| middle, bits));
        let square = self.times(&coarse, &coarse);
        let linear = column(&entries, |at| -1.0 / (at * at), SCALE - DISTANCE_BITS[0]);
        let quadratic = column(&entries, |at| 1.0 / (at * at * at), SCALE - 2 * DISTANCE_BITS[1]);
        self.dot([(fine, linear), (square, quadratic)]) + &column(&entries, |at| 1.0 / at, SCALE)
    }
}

/// A function of the middle of the entry that a number has, to so many binary places.
fn column(entries: &[Wire], of: impl Fn(f64) -> f64, bits: u32) -> Wire {
    let middle = |entry: u32| 1.0 + (f64::from(entry) + 0.5) / f64::from(1 << TABLE_BITS);
    entries.iter().zip(0..).fold(Wire::ZERO, |sum, (is, entry)| sum.plus(fixed(of(middle(entry)), bits), is))
}

/// Every machine rounds these alike: only division and `libm` come before.
fn fixed(number: f64, bits: u32) -> Fp {
    Fp::signed((number * two_to(bits).value() as f64).round() as i64)
}

/// Division by a constant, as a multiplication and a shift.
struct Reciprocal {
    multiplier: i128,
    shift: u32,
    /// The most that the product can be.
    most: i128,
}

impl Reciprocal {
    /// `None` if none is exact for all numbers up to `most`, and fits the field.
    fn new(most: i128, divisor: i128) -> Option<Self> {
        let multiplier = |shift: u32| ((1 << shift) - 1) / divisor + 1;
        let is_exact =
            |&shift: &u32| most.saturating_mul(multiplier(shift).saturating_mul(divisor) - (1 << shift)) < 1 << shift;
        let shift = (0..=62).find(is_exact)?;
        let most = most.checked_mul(multiplier(shift)).filter(|most| most >> 62 == 0)?;
        Some(Self { multiplier: multiplier(shift), shift, most })
    }

    fn divide(&self, circuit: &mut Circuit, of: &Wire) -> Wire {
        match self.shift {
            0 => of.clone(),
            shift if self.most >> shift == 0 => Wire::ZERO,
            shift => {
                let digits = circuit.binary(&(of * element(self.multiplier)), Bounds::new(0, self.most));
                circuit.shifted(&digits, shift as i32)
            }
        }
    }
}
