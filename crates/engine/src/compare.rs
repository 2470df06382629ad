//! Comparing a number's digits with constants.

use std::ops::Range;

use ledgerline_query::{Bounds, Ranges};

use crate::circuit::Circuit;
use crate::digits::Binary;
use crate::wire::Wire;

/// Up to this many lone values of a set are each tested by itself. More share the gates of every digit.
const FEW: usize = 4;

impl Circuit {
    #[cfg_attr(not(test), expect(dead_code))]
    pub fn is_zero(&mut self, of: &Wire, bounds: Bounds) -> Wire {
        let number = self.binary(of, bounds);
        self.spells(&number, 0, number.lift)
    }

    /// Whether the number is at least each of some constants.
    pub fn at_least(&mut self, number: &Binary, constants: &[i128]) -> Vec<Wire> {
        self.look_ahead(number);
        let reaches = |constant: &i128| self.reach(number, 0..number.digits, constant.saturating_add(number.lift));
        constants.iter().map(reaches).collect()
    }

    /// Whether the number, less `low`, is in a set. It is at least `low`, wherever the result matters.
    pub fn spells_one_of(&mut self, number: &Binary, low: i128, set: &Ranges) -> Wire {
        let (flips, mut inside) = (set.flips(), Wire::ZERO);
        let is_few = flips.len() <= 2 * FEW;
        let value = |flip: u64| low.saturating_add(flip.into());
        let mut lone = |flip: u64| self.spells(number, 0, value(flip).saturating_add(number.lift));
        // Two flips in a row are one value that is in the set, or one that is not.
        let (mut at, mut edges) = (0, Vec::new());
        while at < flips.len() {
            let is_lone = is_few && flips.get(at + 1).is_some_and(|next| next - flips[at] == 1);
            let change = match flips[at] {
                flip if is_lone => lone(flip),
                0 => Wire::present(),
                1 if is_few => lone(0).not(),
                _ => {
                    edges.push(at);
                    Wire::ZERO
                }
            };
            inside = if at % 2 == 0 { inside + &change } else { inside - &change };
            at += 1 + usize::from(is_lone);
        }
        for at in edges {
            let change = self.at_least(number, &[value(flips[at])]).remove(0);
            inside = if at % 2 == 0 { inside + &change } else { inside - &change };
        }
        inside
    }

    /// Whether some digits spell at least a constant. This and the next halve the digits, so that they are shallow, and all
    /// constants share most of their gates.
    pub fn reach(&mut self, number: &Binary, places: Range<u32>, constant: i128) -> Wire {
        let [(low, below), (high, above)] = halves(&places, constant);
        match constant {
            ..=0 => Wire::present(),
            _ if constant >> (2 * places.len()) != 0 => Wire::ZERO,
            _ if places.len() == 1 => self.digit_at_least(number, places.start, constant as u8),
            1 => self.equal(number, places, 0).not(),
            _ if below == 0 => self.reach(number, high, above),
            _ => {
                let (tied, decided) = (self.equal(number, high.clone(), above), self.reach(number, low, below));
                self.times(&tied, &decided) + &self.reach(number, high, above + 1)
            }
        }
    }

    fn equal(&mut self, number: &Binary, places: Range<u32>, constant: i128) -> Wire {
        if places.len() == 1 {
            return self.reach(number, places.clone(), constant) - &self.reach(number, places, constant + 1);
        }
        let [low, high] = halves(&places, constant).map(|(half, part)| self.equal(number, half, part));
        self.times(&high, &low)
    }
}

/// The low half of some places and the high one, each with its part of a constant.
fn halves(&Range { start, end }: &Range<u32>, constant: i128) -> [(Range<u32>, i128); 2] {
    let half = (end - start) / 2;
    [(start..start + half, constant & ((1 << (2 * half)) - 1)), (start + half..end, constant >> (2 * half))]
}
