//! A number's digits in radix 4. Once it has been opened under a mask, all that costs anything is the [borrow](crate::borrow) into
//! a place of the subtraction that undoes the mask, and one gate for whatever else is asked of that digit.

use ledgerline_committee::gadget::{DIGITS, capacity};
use ledgerline_query::Bounds;
use ledgerline_sharing::Fp;

use crate::circuit::Circuit;
use crate::digits::Binary;
use crate::wire::{Part, Source, Wire};

/// How many binary digits a number has.
pub(crate) fn width(number: i128) -> u32 {
    number.checked_ilog2().map_or(0, |top| top + 1)
}

pub(crate) fn two_to(exponent: u32) -> Fp {
    Fp::new(2).pow(exponent.into())
}

impl Circuit {
    /// A wire that is within some bounds, or zero. That must hold **on every row:** on padding, where it stands for NULL and
    /// where a filter leaves it out. Rows share masks, so one that is out of bounds spoils others.
    pub fn binary(&mut self, of: &Wire, bounds: Bounds) -> Binary {
        let is_signed = bounds.low < 0;
        let lift = |digits: u32| i128::from(is_signed) << (2 * digits - 2);
        let fits = |&digits: &u32| {
            bounds.low >= -lift(digits) && bounds.high < i128::from(capacity(digits as usize)) - lift(digits)
        };
        let digits = (1..=DIGITS as u32).find(fits);
        self.is_too_wide |= digits.is_none();
        let digits = digits.unwrap_or(DIGITS as u32);
        let width = width(bounds.high.max(!bounds.low)).min(2 * digits - u32::from(is_signed));
        Binary { of: of.clone(), width, is_signed, digits, lift: lift(digits) }
    }

    /// The number over 2^places, rounded down. A negative count multiplies. An odd one takes a gate.
    pub fn shifted(&mut self, number: &Binary, places: i32) -> Wire {
        self.roughly_shifted(number, places, u32::MAX)
    }

    /// The same, but looking at only so many of the bits that are dropped. If those are all ones it may be one too large. So it
    /// depends on the mask, and is not zero on padding.
    pub fn roughly_shifted(&mut self, number: &Binary, places: i32, depth: u32) -> Wire {
        let Ok(places @ 1..) = u32::try_from(places) else { return &number.of * two_to(places.unsigned_abs()) };
        let top = number.digits - 1;
        if let Some(constant) = number.constant(|lifted| (lifted - number.lift) >> places.min(number.width)) {
            return constant;
        }
        let places = match number.is_signed {
            false if places >= number.width => return Wire::ZERO,
            true if places > 2 * top && number.width > 2 * top => {
                return self.digit_at_least(number, top, 1) - &Wire::present();
            }
            true if places >= number.width => 2 * top,
            _ => places,
        };
        let (pack, place) = (self.pack(number), places / 2);
        let borrow = match depth.div_ceil(2) {
            depth if depth < place => self.generates(pack, place - depth..place),
            _ => self.borrow(pack, place),
        };
        let mut above = Part::Above.at(pack, place) - &borrow;
        if places % 2 == 1 {
            let [zero, two] = [0, 2].map(|value| Part::Difference(value).at(pack, place));
            let is_even = zero + &two;
            let flipped = self.times(&borrow, &(&is_even * Fp::new(2) - &Wire::one()));
            above = &(above - &Wire::one() + &is_even - &flipped) * Fp::HALF;
        }
        above - &Wire::constant(number.lift >> places)
    }

    pub fn negative(&mut self, number: &Binary) -> Wire {
        if number.is_signed { Wire::ZERO - &self.shifted(number, number.width as i32) } else { Wire::ZERO }
    }

    pub fn is_negative(&mut self, of: &Wire, bounds: Bounds) -> Wire {
        let digits = self.binary(of, bounds);
        self.negative(&digits)
    }

    /// Whether a digit is at least 1, 2 or 3. Either of the first two takes a gate, and all of them three.
    pub fn digit_at_least(&mut self, number: &Binary, place: u32, value: u8) -> Wire {
        if let Some(constant) = number.constant(|lifted| (lifted >> (2 * place) & 3 >= value.into()).into()) {
            return constant;
        }
        let most = number.lift + (1 << number.width) - 1;
        if place + 1 == number.digits && i128::from(value) > (most >> (2 * place)).min(2) {
            return Wire::ZERO;
        }
        let pack = self.pack(number);
        let borrow = self.borrow(pack, place);
        let differences = [0, 1, 2].map(|value| Part::Difference(value).at(pack, place));
        // A borrow takes 0 to 3, and any other difference one down.
        let mut change = |value: usize| self.times(&borrow, &(differences[0].clone() - &differences[value]));
        let change = match value {
            1 | 2 => change(value.into()),
            _ => {
                let others = change(1) + &change(2) + &borrow;
                &self.passed_on(pack, place) * Fp::new(4) - &others
            }
        };
        Wire::one() - &differences[..value.into()].iter().sum() + &change
    }

    /// Whether a digit is 0, 1, 2 and 3. That takes three gates, and gives the next borrow too.
    pub fn one_hot(&mut self, number: &Binary, place: u32) -> [Wire; 4] {
        let [one, two, three] = [1, 2, 3].map(|value| self.digit_at_least(number, place, value));
        if number.of.as_constant().is_none() {
            let pack = self.pack(number);
            self.ripple_through(pack, place);
        }
        [one.not(), one - &two, two - &three, three]
    }

    /// Lowest first, without the sign.
    pub fn bits(&mut self, number: &Binary) -> Vec<Wire> {
        self.look_ahead(number);
        let mut bits = Vec::new();
        for place in 0..number.width.div_ceil(2) {
            let [from, above] = [place, place + 1].map(|place| self.shifted(number, 2 * place as i32));
            let is_whole = 2 * place + 1 < number.width;
            let high = if is_whole { self.digit_at_least(number, place, 2) } else { self.negative(number) };
            bits.push(from.plus(-Fp::new(4), &above).plus(-Fp::new(2), &high));
            bits.extend(is_whole.then_some(high));
        }
        bits
    }

    /// Whether the digits from `start` up spell a constant. If those below a place do, the borrow into it is known, so one gate
    /// counts the digits that match.
    pub fn spells(&mut self, number: &Binary, start: u32, constant: i128) -> Wire {
        let count = number.digits - start;
        if let Some(constant) = number.constant(|lifted| (lifted >> (2 * start) == constant).into()) {
            return constant;
        } else if constant >> (2 * count) != 0 {
            return Wire::ZERO;
        }
        let pack = self.pack(number);
        let (mut borrow, mut matches, mut terms) = (self.borrow(pack, start), Wire::ZERO, Vec::new());
        for place in start..number.digits {
            let value = (constant >> (2 * (place - start))) as usize & 3;
            let [zero, one, two] = [0, 1, 2].map(|value| Part::Difference(value).at(pack, place));
            let three = Wire::one() - &zero - &one - &two;
            let has = [&zero, &one, &two, &three, &zero];
            matches = matches + has[value];
            terms.push((borrow, has[value + 1].clone() - has[value]));
            borrow = Part::Generates.at(pack, place).plus(Fp::from(value == 3), &zero);
        }
        let matches = matches + &self.dot(terms);
        let all = self.all_counted_with(&Wire::one(), &matches, count.into());
        // The digits of padding are zeros.
        if constant == 0 { all - &Wire::one() + &Wire::present() } else { all }
    }
}

impl Part {
    pub fn at(self, pack: usize, place: u32) -> Wire {
        Wire::of(Source::Masked(pack, place, self))
    }
}
