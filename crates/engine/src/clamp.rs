//! Quotients that are only ranked, or compared with constants.
//!
//! A quantile of pay or of a rate is nearly always a small positive number. So at first a quotient is *clamped*: it is exact for
//! [`SPAN`] values, and of any other it is only known on which side of those it lies. That takes a reciprocal of 15 bits where
//! a whole quotient's has 33, and neither the dividend's sign nor, if it is narrow, its digits. If a quantile turns out to lie outside,
//! the [job](crate::Job) begins again with whole quotients.
//!
//! Outside the span the estimate depends on the masks. So nothing may leave here but the side, and digits that count only inside it.

use ledgerline_query::{Bounds, DerivedColumn, Expr, Op, Ranges};

use crate::binary::two_to;
use crate::circuit::{Circuit, Number};
use crate::digits::{Clamped, Distance};
use crate::divide::Multiple;
use crate::normal::{Normal, four_to, reciprocal};
use crate::wire::Wire;

/// The digits that are exact.
pub(crate) const DIGITS: u32 = 7;
pub(crate) const SPAN: i128 = 1 << (2 * DIGITS);
/// How far an estimate may be off in the span, besides a sixteenth for the dividend's last digits and 33/64 for its rounding.
const TOLERANCE: f64 = 0.42;
/// The same, as a part of any quotient.
const PRECISION: f64 = TOLERANCE / (SPAN + 2) as f64;
/// A reciprocal is scaled to at least the one, which leaves room for the roundings of its series, and gains little beyond the other.
const SCALES: [f64; 2] = [(7 << 21) as f64, (1 << 28) as f64];
/// How far below zero and above it an opened number may be.
const ROOM: [f64; 2] = [0.99 * (1u64 << 62) as f64, 1.49 * (1u64 << 62) as f64];

const _: () = assert!(DerivedColumn::OF_DIGITS == 3 + 3 * DIGITS as usize, "stored digits have this span");

impl Circuit {
    /// `None` unless it is a quotient by a secret that is not negative, and is wider than the span.
    pub fn clamp(&mut self, of: &Expr) -> Option<Clamped> {
        self.clamp_from(of, 0)
    }

    /// The same, with a span that starts no lower than at `least`, which is 0 or 1.
    pub fn clamp_from(&mut self, of: &Expr, least: i128) -> Option<Clamped> {
        if let Some(known) = self.clamped.get(of) {
            return Some(known.clone());
        }
        let (Expr::Binary(Op::Divide, sides), result) = (of, self.bounds(of)) else { return None };
        let [top, bottom] = sides.each_ref().map(|side| self.bounds(side));
        (0 <= bottom.low && bottom.low < bottom.high && result.high > SPAN && result.magnitude() >> 60 == 0)
            .then_some(())?;
        let least = least.max((top.low < 0).into());
        let clamped = self.stored_clamp(of).unwrap_or_else(|| self.opened_clamp(of, sides, least));
        self.clamped.insert(of.clone(), clamped.clone());
        Some(clamped)
    }

    fn opened_clamp(&mut self, of: &Expr, sides: &[Expr; 2], least: i128) -> Clamped {
        let result = self.tight_bounds(of);
        let estimate = if self.is_at_hand(of) { None } else { self.estimate_in_span(sides, result) };
        let Number { value, known } = estimate.unwrap_or_else(|| self.number(of));

        let [low, high] = [result.low.min(0), result.high].map(|end| end + end / SPAN);
        let number = self.binary(&(value - &Wire::constant(least)), Bounds::new(low - 5 * least, high.max(SPAN) + 3));
        self.ripple(&number, DIGITS);
        let (under, inside) = (self.negative(&number), self.spells(&number, DIGITS, number.lift / SPAN));
        Clamped { least, number: Distance::Opened(number), under, inside, known, buckets: Vec::new() }
    }

    pub fn stored_clamp(&self, of: &Expr) -> Option<Clamped> {
        let (columns, least) = self.reads_derived.then(|| self.subject.format.derived().digits(of))??;
        let [known, under, inside, digits @ ..] = columns.each_ref().map(Wire::from);
        Some(Clamped { least, number: Distance::stored(&digits), under, inside, known, buckets: Vec::new() })
    }

    /// The columns that are stored of a clamped quotient.
    pub fn columns_of(&mut self, Clamped { number, under, inside, known, .. }: Clamped) -> Vec<Wire> {
        let digits = self.one_hots(&number).into_iter().flat_map(|one_hot| one_hot.into_iter().skip(1));
        [known, under, inside].into_iter().chain(digits).collect()
    }

    /// Those of a clamped quotient's digits, lowest first.
    pub fn one_hots(&mut self, number: &Distance) -> Vec<Vec<Wire>> {
        match number {
            Distance::Opened(number) => (0..DIGITS).map(|place| self.one_hot(number, place).to_vec()).collect(),
            Distance::Stored(digits) => digits.clone(),
        }
    }

    /// Whether they spell at least a constant that is no more than the span.
    fn reaches(&mut self, number: &Distance, constant: i128) -> Wire {
        match number {
            Distance::Opened(number) => self.reach(number, 0..DIGITS, constant),
            Distance::Stored(_) if constant == SPAN => Wire::ZERO,
            Distance::Stored(digits) => digits.iter().enumerate().fold(Wire::present(), |below, (place, one_hot)| {
                let tie = (constant >> (2 * place) & 3) as usize;
                self.times(&one_hot[tie], &below) + &one_hot[tie + 1..].iter().sum()
            }),
        }
    }

    /// Whether a quotient that has been clamped, less `low`, is in a set. `None` if that changes outside the span.
    pub fn clamped_among(&mut self, of: &Expr, low: i128, set: &Ranges) -> Option<Wire> {
        let clamped = self.clamped.get(of)?.clone();
        self.among_digits(clamped, low, set)
    }

    pub fn among_digits(&mut self, clamped: Clamped, low: i128, set: &Ranges) -> Option<Wire> {
        let Clamped { least, number, under, inside, known, .. } = clamped;
        let edges = set.flips().iter().filter(|&&flip| flip > 0).map(|&flip| low + i128::from(flip) - least);
        edges.clone().all(|edge| (0..=SPAN).contains(&edge)).then_some(())?;
        // Going backwards, each edge turns over what the later ones left.
        let turned = edges.rfold(Wire::ZERO, |later, edge| {
            let is_short = self.reaches(&number, edge).not();
            under.not() - &self.times(&inside, &is_short) - &later
        });
        Some(self.times(&known, &if set.contains(0) { turned.not() } else { turned }))
    }

    /// The quotient, rounded down, if it is no further from zero than the span reaches. Any other is off by less than
    /// [`PRECISION`] of it, and two. `None` if the field has no room for that.
    fn estimate_in_span(&mut self, sides: &[Expr; 2], result: Bounds) -> Option<Number> {
        let [above, below] = self.in_lowest_terms(sides.each_ref());
        let divisor = self.normal(&below.of, below.bounds.high);
        let factor = above.factor as f64 / below.factor as f64;
        let direct = |circuit: &mut Self| {
            let ends = [above.bounds.low.min(0), above.bounds.high].map(|end| end as f64);
            circuit.over(&above.of, ends, &divisor, factor, &divisor.leading)
        };
        let estimate = direct(self).or_else(|| self.by_moving(&above, &divisor, factor, result))?;

        let known = self.is_a_divisor(&sides[1], &divisor);
        let rest = self.dot([(above.value(), known.clone()), (Wire::ZERO - &estimate, below.value())]);
        let most = below.magnitude().saturating_add(above.magnitude() / (2 * SPAN));
        let overshot = self.is_negative(&rest, Bounds::new(-most, most));
        let above = self.number(&sides[0]).known;
        Some(Number { value: estimate - &overshot, known: self.all(vec![above, known]) })
    }

    /// A dividend that is too wide to be multiplied is first moved by as many places as the divisor was.
    fn by_moving(&mut self, above: &Multiple, divisor: &Normal, factor: f64, result: Bounds) -> Option<Wire> {
        let place = libm::ilogb(1.0 / 16.5 / factor).div_euclid(2);
        let factor = factor * four_to(place);
        let ends = [result.low.min(0) - 2, result.high + 2].map(|end| 4.0 * end as f64 / factor);
        point(ends, factor, 1)?;
        let dividend = self.binary(&above.of, above.bounds);
        let moved = self.moved(&dividend, divisor, place, true);
        self.over(&moved, ends, divisor, factor, &[divisor.known()])
    }

    /// `factor * dividend` over a divisor in [1, 4), and over the power of four that `places` picks. It is rounded to the nearest
    /// by the three digits after the point. `ends` are the dividend's.
    fn over(
        &mut self,
        dividend: &Wire,
        ends: [f64; 2],
        divisor: &Normal,
        factor: f64,
        places: &[Wire],
    ) -> Option<Wire> {
        let point = point(ends, factor, places.len() as u32)?;
        let (scale, places) = (factor * four_to(point as i32), Vec::from_iter(places.iter().zip(point..)));
        let reciprocal = self.series(divisor, reciprocal(scale), PRECISION * scale / 4.0);
        let half = places.iter().fold(Wire::ZERO, |sum, (is, place)| sum.plus(two_to(2 * place - 1), is));
        let unit = 1 << (2 * places[places.len() - 1].1);
        let [low, high] = ends.map(|end| (end * scale * (1.0 + PRECISION)) as i128);
        let product = self.times(dividend, &reciprocal) + &half;
        let product = self.binary(&product, Bounds::new(low, (high + unit / 2).max(unit)));

        let mut after = |digits: u32| {
            let rough = places.iter().map(|&(is, place)| (is, self.rough(&product, place - digits)));
            let (generates, propagates): (Vec<_>, Vec<_>) =
                rough.map(|(is, it)| ((is.clone(), it.generate), (is.clone(), it.propagate))).unzip();
            (self.dot(generates), if digits < 3 { self.dot(propagates) } else { Wire::ZERO })
        };
        let borrow = [3, 2, 1].map(&mut after).into_iter();
        let borrow = borrow.fold(Wire::ZERO, |below, (generate, propagate)| self.times(&propagate, &below) + &generate);
        let above = |&(is, place): &(&Wire, u32)| {
            (is.clone(), self.rough(&product, place).above - &Wire::constant(product.lift >> (2 * place)))
        };
        let above = Vec::from_iter(places.iter().map(above));
        Some(self.dot(above) - &borrow)
    }
}

/// How many digits after the point a reciprocal has room for, if the product is to be cut at any of so many places from there.
fn point([low, high]: [f64; 2], factor: f64, places: u32) -> Option<u32> {
    let fits = |point: &u32| {
        let (scale, half) = (factor * four_to(*point as i32), four_to((point + places) as i32) / 8.0);
        (SCALES[0]..=SCALES[1]).contains(&scale) && -low * scale < ROOM[0] && high * scale + half < ROOM[1]
    };
    (3..=32u32.checked_sub(places)?).rev().find(fits)
}
