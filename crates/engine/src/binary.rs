//! A number as binary digits, and what can be read off them.

use ledgerline_query::{Bounds, Ranges};
use ledgerline_sharing::Fp;

use crate::circuit::Circuit;
use crate::wire::Wire;

/// Two's complement.
#[derive(Clone)]
pub(crate) struct Binary {
    /// Lowest first.
    pub bits: Vec<Wire>,
    /// The bit of weight `-2^bits.len()`.
    pub negative: Wire,
}

/// How many binary digits a number has.
pub(crate) fn width(number: i128) -> u32 {
    number.checked_ilog2().map_or(0, |top| top + 1)
}

pub(crate) fn two_to(exponent: u32) -> Fp {
    Fp::new(2).pow(exponent.into())
}

impl Binary {
    /// The number over 2^places, rounded down. A negative count multiplies.
    pub fn shifted(&self, places: i32) -> Wire {
        let weight = |place: usize| two_to((place as i32 - places).max(0) as u32);
        let kept = self.bits.iter().enumerate().skip(places.max(0) as usize);
        kept.fold(Wire::ZERO.plus(-weight(self.bits.len()), &self.negative), |sum, (place, bit)| {
            sum.plus(weight(place), bit)
        })
    }

    /// The digits of its distance from the least number that they can spell, and that number.
    fn lifted(&self) -> (Vec<Wire>, i128) {
        if self.negative == Wire::ZERO {
            return (self.bits.clone(), 0);
        }
        ([&self.bits[..], &[self.negative.not()]].concat(), -(1 << self.bits.len()))
    }
}

impl Circuit {
    /// The digits of a wire that is within some bounds, or zero.
    pub fn digits(&mut self, of: &Wire, bounds: Bounds) -> Binary {
        let width = width(bounds.high.max(!bounds.low)).min(100);
        if bounds.low >= 0 {
            return Binary { bits: self.split(of, width), negative: Wire::ZERO };
        }
        let mut bits = self.split(&(Wire::constant(1 << width) + of), width + 1);
        let negative = bits.pop().expect("there is a place for the sign").not();
        Binary { bits, negative }
    }

    /// Whether the number is at least a constant.
    pub fn at_least(&mut self, number: &Binary, constant: i128) -> Wire {
        let (bits, least) = number.lifted();
        self.spells_at_least(&bits, constant.saturating_sub(least))
    }

    /// Whether the number, less `low`, is in a set.
    pub fn spells_one_of(&mut self, number: &Binary, low: i128, set: &Ranges) -> Wire {
        let ((bits, least), mut inside) = (number.lifted(), Wire::ZERO);
        for stretch in set.flips().chunks(2) {
            let [start, end] =
                [0, 1].map(|at| stretch.get(at).map(|&flip| low.saturating_add(flip.into()).saturating_sub(least)));
            let start = start.expect("no stretch is empty");
            inside = match end {
                Some(end) if end - start == 1 => inside + &self.spells(&bits, start),
                Some(end) => inside + &self.spells_at_least(&bits, start) - &self.spells_at_least(&bits, end),
                None => inside + &self.spells_at_least(&bits, start),
            };
        }
        inside
    }

    /// For each place, whether it has the highest digit that is set.
    pub fn leading(&mut self, bits: &[Wire]) -> Vec<Wire> {
        let reaches = Vec::from_iter((0..=bits.len()).map(|place| self.spells_at_least(bits, 1 << place)));
        reaches.windows(2).map(|pair| pair[0].clone() - &pair[1]).collect()
    }

    /// Both of these halve the digits, so that they are shallow, and all constants share most of their gates.
    fn spells_at_least(&mut self, bits: &[Wire], constant: i128) -> Wire {
        let (low, high) = bits.split_at(bits.len() / 2);
        let (above, below) = (constant >> low.len(), constant & ((1 << low.len()) - 1));
        match constant {
            ..=0 => Wire::present(),
            _ if constant >> bits.len() != 0 => Wire::ZERO,
            1 => self.spells(bits, 0).not(),
            _ if below == 0 => self.spells_at_least(high, above),
            _ => {
                let (tied, decided) = (self.spells(high, above), self.spells_at_least(low, below));
                self.times(&tied, &decided) + &self.spells_at_least(high, above + 1)
            }
        }
    }

    fn spells(&mut self, bits: &[Wire], constant: i128) -> Wire {
        let (low, high) = bits.split_at(bits.len() / 2);
        match bits {
            [] => Wire::present(),
            [bit] if constant & 1 == 1 => bit.clone(),
            [bit] => bit.not(),
            _ => {
                let (high, low) = (self.spells(high, constant >> low.len()), self.spells(low, constant));
                self.times(&high, &low)
            }
        }
    }
}
