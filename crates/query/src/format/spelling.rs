//! Where an attribute's bits lie in an upload row, and how a value sets them.

use ledgerline_sharing::{Field, Fp};
use serde::Serialize;

use crate::{Form, Tier};

/// Bits that spell exactly the numbers from 0 to `max`: powers of two, but for a last weight that tops them up.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Bits {
    pub start: usize,
    pub max: u64,
}

impl Bits {
    pub fn count(self) -> usize {
        (u64::BITS - self.max.leading_zeros()) as usize
    }

    fn weights(self) -> impl DoubleEndedIterator<Item = (usize, u64)> {
        (0..self.count()).map(move |i| (self.start + i, (1 << i).min(self.max + 1 - (1 << i))))
    }

    pub fn value(self) -> Form {
        self.weights().fold(Form::default(), |sum, (at, weight)| sum.plus(weight as i64, &Form::element(at)))
    }

    fn write(self, mut value: u64, row: &mut [Fp]) {
        for (at, weight) in self.weights().rev() {
            let needed = value >> (at - self.start) != 0;
            row[at] = needed.into();
            value -= u64::from(needed) * weight;
        }
    }
}

/// One digit: a single bit if its radix is two, and otherwise one-hot.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Place {
    pub start: usize,
    pub radix: u32,
}

impl Place {
    pub fn count(radix: u32) -> usize {
        if radix == 2 { 1 } else { radix as usize }
    }

    pub fn bits(self) -> Vec<Form> {
        (self.start..self.start + Self::count(self.radix)).map(Form::element).collect()
    }

    /// A form for each value, given the form that is 1 where the digit is in use.
    pub fn one_hot(self, in_use: &Form) -> Vec<Form> {
        let mut forms = self.bits();
        if self.radix == 2 {
            forms.insert(0, in_use.clone().plus(-1, &forms[0]));
        }
        forms
    }

    fn write(self, digit: u64, row: &mut [Fp]) {
        match self.radix {
            2 => row[self.start] = Fp::new(digit),
            _ => row[self.start + digit as usize] = Fp::ONE,
        }
    }
}

/// All the bits of one attribute.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Spelling {
    Plain {
        known: Option<usize>,
        bits: Bits,
    },
    Indexed {
        lead: Place,
        tiers: Vec<(Tier, Vec<Place>)>,
        /// The distance to the largest value, where the digits could spell a larger one.
        slack: Option<Bits>,
    },
}

impl Spelling {
    /// Spells a value, given as its distance from the smallest, into a row of zeros.
    pub fn write(&self, value: u64, row: &mut [Fp]) {
        match self {
            Self::Plain { known, bits } => {
                known.iter().for_each(|&at| row[at] = Fp::ONE);
                bits.write(value, row);
            }
            Self::Indexed { lead, tiers, slack } => {
                slack.iter().for_each(|slack| slack.write(slack.max - value, row));
                let (mut rest, mut bucket) = (value, 0);
                for (tier, places) in tiers {
                    if rest < tier.capacity() {
                        for place in places.iter().rev() {
                            place.write(rest % u64::from(place.radix), row);
                            rest /= u64::from(place.radix);
                        }
                        return lead.write(bucket + rest, row);
                    }
                    (rest, bucket) = (rest - tier.capacity(), bucket + u64::from(tier.buckets));
                }
            }
        }
    }
}
