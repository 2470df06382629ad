//! Comparing a number's binary digits with constants.

use ledgerline_query::Ranges;

use crate::binary::Binary;
use crate::circuit::Circuit;
use crate::wire::Wire;

impl Circuit {
    /// The digits of a number's distance from the least that they can spell, and that least.
    fn lifted_bits(&mut self, number: &Binary) -> (Vec<Wire>, i128) {
        let mut bits = self.bits(number);
        bits.extend(number.is_signed.then(|| self.negative(number).not()));
        (bits, if number.is_signed { -(1 << number.width) } else { 0 })
    }

    /// Whether the number is at least each of some constants.
    pub fn at_least(&mut self, number: &Binary, constants: &[i128]) -> Vec<Wire> {
        let (bits, least) = self.lifted_bits(number);
        constants.iter().map(|constant| self.spells_at_least(&bits, constant.saturating_sub(least))).collect()
    }

    /// Whether the number, less `low`, is in a set.
    pub fn spells_one_of(&mut self, number: &Binary, low: i128, set: &Ranges) -> Wire {
        let ((bits, least), mut inside) = (self.lifted_bits(number), Wire::ZERO);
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
