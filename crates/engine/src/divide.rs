//! Exact division. `journal/ratios.md` has the options and their costs.
//!
//! Masks are dear and gates are cheap. So a secret divisor's reciprocal is a [series](crate::normal), as precise as the quotient
//! needs. The dividend is moved by as many places as the divisor was, and cut into limbs, which is all but free once it is opened.
//! Each limb meets a reciprocal of its own scale, so that one estimate has room for a quotient of 32 bits. It is rounded under a
//! mask, and the remainder's sign makes it exact.

use ledgerline_query::{Bounds, Expr, Op};
use ledgerline_sharing::{Field, Fp};

use crate::binary::{two_to, width};
use crate::circuit::{Circuit, Number};
use crate::digits::Binary;
use crate::gather::SHORT;
use crate::normal::{Normal, four_to, reciprocal};
use crate::wire::{Wire, element};

/// A quotient with more bits than this is first narrowed by a coarse estimate, which is a whole number and so takes no rounding.
const WIDEST_ESTIMATE: u32 = 32;
/// That finds so many of its bits, and leaves at least as many.
const COARSE_BITS: u32 = 24;
/// The digits in a limb of the dividend.
const LIMB: i32 = 4;
/// How far the last estimate may be off before it is rounded, which is done by so many of its bits. That keeps it less than 1 from the truth.
const TOLERANCE: f64 = 0.48;
const ROUNDING_DEPTH: u32 = 6;

/// A number, as a constant times a narrower one.
#[derive(Clone)]
pub(crate) struct Multiple {
    pub factor: i128,
    pub of: Wire,
    pub bounds: Bounds,
}

impl Multiple {
    /// `factor` must be positive, and divide the value on every row.
    pub fn new(value: &Wire, bounds: Bounds, factor: i128) -> Self {
        let of = value * element(factor).inverse().expect("a factor is less than the modulus");
        Self { factor, of, bounds: Bounds::new(bounds.low / factor, bounds.high / factor) }
    }

    pub fn value(&self) -> Wire {
        &self.of * element(self.factor)
    }

    pub fn magnitude(&self) -> i128 {
        self.bounds.magnitude().saturating_mul(self.factor)
    }
}

/// An estimate of a number over a divisor, both without their factors, and times a scale.
struct Estimate<'a> {
    dividend: Binary,
    divisor: &'a Normal,
    scale: f64,
    /// The furthest that the true value can be from zero, and the estimate from that.
    most: f64,
    tolerance: f64,
    /// Whether the dividend's borrows are left out. Otherwise the estimate is also off by no more than the true value.
    is_rough: bool,
}

fn within(magnitude: i128) -> Bounds {
    Bounds::new(-magnitude, magnitude)
}

impl Circuit {
    /// Bounds that may be narrower for short drivers. So no layout of columns or sums may depend on them.
    pub fn tight_bounds(&self, of: &Expr) -> Bounds {
        if self.is_short { of.bounds(SHORT as u64) } else { self.bounds(of) }
    }

    /// An expression with its constant factor taken out.
    pub fn multiple(&mut self, of: &Expr) -> Multiple {
        Multiple::new(&self.number(of).value, self.tight_bounds(of), of.factor().max(1).into())
    }

    /// Both sides of a division, less any factor that they share. So scaling both never makes it too wide.
    pub fn in_lowest_terms(&mut self, sides: [&Expr; 2]) -> [Multiple; 2] {
        let (both, shared) = (sides.map(|side| self.multiple(side)), i128::from(sides[0].factor_with(sides[1])));
        both.map(|side| Multiple { factor: side.factor / shared, ..side })
    }

    /// `left / right`, rounded towards zero, where NULL counts as zero. It is NULL for a divisor of zero.
    pub fn quotient(&mut self, left: &Expr, right: &Expr) -> Number {
        let [mut above, mut below] = self.in_lowest_terms([left, right]);
        let result = self.tight_bounds(&left.clone().with(Op::Divide, right.clone()));
        if below.bounds.low < 0 {
            let sign = Wire::present().plus(-Fp::new(2), &self.is_negative(&below.of, below.bounds));
            [above.of, below.of] = [&above.of, &below.of].map(|side| self.times(&sign, side));
            above.bounds = within(above.bounds.magnitude());
            below.bounds = Bounds::new(below.bounds.high.saturating_neg().max(0), below.bounds.magnitude());
        }
        // Bounds say nothing of NULL, whose wire is the constant zero.
        let Bounds { low, high, .. } = below.bounds;
        let by_constant = (low == high && low > 0 && below.of == Wire::constant(low)).then(|| {
            let [low, high] = [above.bounds.low, above.bounds.high].map(|end| end.saturating_mul(above.factor));
            self.by_constant(&above.value(), Bounds::new(low, high), below.magnitude())
        });
        if let Some(value) = by_constant.flatten() {
            return Number { value, known: Wire::present() };
        }
        let divisor = self.normal(&below.of, below.bounds.high);
        Number {
            value: self.long_division([&above, &below], &divisor, result),
            known: self.is_a_divisor(right, &divisor),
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

    fn long_division(&mut self, [above, below]: [&Multiple; 2], divisor: &Normal, result: Bounds) -> Wire {
        let (bottom, known) = (below.magnitude(), divisor.known());
        let remainder = |circuit: &mut Self, quotient: &Wire| {
            circuit.dot([(above.value(), known.clone()), (Wire::ZERO - quotient, below.value())])
        };
        // Rough wires need a secret factor, or they would not be zero on padding.
        let may_be_rough = below.of.as_constant().is_none();
        let dividend = self.binary(&above.of, above.bounds);
        self.is_too_wide |= width(result.magnitude()) > 61;

        // What is left of the quotient is less than `left` from zero.
        let mut left = result.magnitude().min(1 << 61) + 1;
        let (mut quotient, mut rest, mut factor) =
            (Wire::ZERO, dividend.clone(), above.factor as f64 / below.factor as f64);
        let mut furthest = above.magnitude();
        while width(left + 1) > WIDEST_ESTIMATE {
            let tolerance = (left >> COARSE_BITS).max(1 << COARSE_BITS);
            // A rough estimate may overshoot, which the remainder must have room for.
            let room = bottom.saturating_mul(tolerance);
            let is_rough = may_be_rough && room >> 62 == 0;
            let (most, tolerance) = (std::mem::replace(&mut left, tolerance) as f64, tolerance as f64);
            quotient = quotient
                + &self.estimate(Estimate { dividend: rest, divisor, scale: factor, most, tolerance, is_rough });
            furthest = if is_rough { room } else { room.min(furthest) };
            let value = remainder(self, &quotient);
            (rest, factor) = (self.binary(&value, within(furthest)), 1.0 / below.factor as f64);
        }

        let point = (width(left) + 6).clamp(18, 62 - width(left + 1)) & !1;
        let [scale, most, tolerance] = [factor, left as f64, TOLERANCE].map(|it| it * (1u64 << point) as f64);
        let fine = self.estimate(Estimate { dividend: rest, divisor, scale, most, tolerance, is_rough: may_be_rough });
        let lowest = if quotient == Wire::ZERO { result.low.clamp(-left, 0) - 1 } else { -left };
        let bounds = Bounds::new((lowest - 1) << point, (left + 1) << point);
        let fine = self.binary(&(fine + &Wire::constant(1 << (point - 1))), bounds);
        quotient = quotient + &self.roughly_shifted(&fine, point as i32, ROUNDING_DEPTH);

        // It is one of the two whole numbers around the truth, and which depends on the masks. The result does not.
        let negative = self.negative(&dividend);
        let rest = remainder(self, &quotient) - &negative;
        let overshot = self.is_negative(&rest, within(bottom.max(1)));
        quotient + &negative - &overshot
    }

    /// The dividend's digits that are dropped take a quarter of the tolerance at most. Its highest limb gets most of the rest.
    fn estimate(&mut self, Estimate { dividend, divisor, scale, most, tolerance, is_rough }: Estimate) -> Wire {
        let lowest = libm::ilogb(tolerance / 4.0 / scale).div_euclid(2);
        // The divisor is under 4 once it is moved, which bounds the dividend that is moved with it.
        let most_from = |place: i32| 4.0 * most / (scale * four_to(place)) + 1.0;
        let mut places = vec![lowest];
        let highest = (lowest..).find(|&place| most_from(place) <= four_to(LIMB) + 1.0).expect("it falls to one");
        places.splice(0..0, (lowest + 1..=highest).rev().step_by(LIMB as usize));
        let lower = places.windows(2).map(|pair| four_to(pair[0] - pair[1]) + 1.0);
        let limbs = Vec::from_iter(places.iter().copied().zip([most_from(highest)].into_iter().chain(lower)));
        let weight = |place| libm::ldexp(1.0, place).sqrt();
        let share = (tolerance - scale * four_to(lowest))
            / limbs.iter().map(|&(place, most)| weight(place) * most).sum::<f64>();

        let (mut higher, mut terms) = ((highest, Wire::ZERO), Vec::new());
        for place in places {
            let window = self.moved(&dividend, divisor, place, is_rough);
            let limb = window.clone().plus(-two_to(2 * (higher.0 - place) as u32), &higher.1);
            terms.push((limb, self.series(divisor, reciprocal(scale * four_to(place)), share * weight(place))));
            higher = (place, window);
        }
        self.dot(terms)
    }

    /// A number over 4^places and over the place of the divisor's leading digit, to within one. Unless rough, it is no further from zero than that.
    pub fn moved(&mut self, number: &Binary, divisor: &Normal, places: i32, is_rough: bool) -> Wire {
        let (depth, up) = if is_rough { (0, Wire::ZERO) } else { (u32::MAX, self.negative(number)) };
        let shifts = (places..).map(|places| self.roughly_shifted(number, 2 * places, depth) + &up);
        let terms = Vec::from_iter(divisor.leading.iter().cloned().zip(shifts));
        self.dot(terms)
    }

    /// Whether a divisor is not zero. That may also tell whether its cell has any row.
    pub fn is_a_divisor(&mut self, of: &Expr, normal: &Normal) -> Wire {
        if of.counts_rows() {
            self.has_rows.get_or_insert_with(|| normal.known());
        }
        normal.known()
    }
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
