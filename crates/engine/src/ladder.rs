//! The digits by which a quantile is found. An indexed column has them stored. Any other number gets them from its binary
//! digits: it leads with its order of magnitude, so that the rounds depend on the answer's size and not on the bounds'.

use ledgerline_query::{Expr, Tier};

use crate::circuit::Circuit;
use crate::select::wires;
use crate::wire::Wire;

/// Numbers nearer to zero than 2^this lead with their three highest digits.
const EVEN_BITS: usize = 12;
const LEAD_BITS: usize = 3;

/// One-hot digits of a number's distance from `least`. It is laid out as an [`Index`](ledgerline_query::Index) is.
pub(crate) struct Ladder {
    pub least: i128,
    pub lead: Vec<Wire>,
    pub tiers: Vec<(Tier, Vec<Vec<Wire>>)>,
}

impl Ladder {
    /// The same, with other wires for the same values.
    pub fn map(self, mut change: impl FnMut(&Wire) -> Wire) -> Self {
        let mut digit = |digit: &Vec<Wire>| {
            // The first value of a bit is the opposite of the second.
            if let [zero, one] = &digit[..]
                && *zero == one.not()
            {
                let one = change(one);
                return vec![one.not(), one];
            }
            digit.iter().map(&mut change).collect()
        };
        let lead = digit(&self.lead);
        let tiers =
            self.tiers.into_iter().map(|(tier, digits)| (tier, digits.iter().map(&mut digit).collect())).collect();
        Self { least: self.least, lead, tiers }
    }
}

impl Circuit {
    pub fn ladder(&mut self, of: &Expr) -> Ladder {
        if let Expr::Column(attribute, _) = *of
            && let Some(index) = &self.subject.format.column(attribute).index
        {
            let tiers = index.tiers.iter().map(|(tier, digits)| (tier.clone(), digits.iter().map(wires).collect()));
            return Ladder {
                least: (*attribute.range().start()).into(),
                lead: wires(&index.lead),
                tiers: tiers.collect(),
            };
        }
        let (value, bounds) = (self.number(of).value, self.bounds(of));
        let digits = self.binary(&value, bounds);
        let (width, even) = (digits.width as usize, EVEN_BITS.min(digits.width as usize));
        let fine = even.saturating_sub(LEAD_BITS);
        // Each tier's buckets, and the digits under one. Negative numbers mirror the others.
        let upwards = [(1 << (even - fine), fine)].into_iter().chain((even..width).map(|bits| (1, bits)));
        let is_signed = digits.is_signed;
        let shapes = Vec::from_iter(upwards.clone().rev().filter(|_| is_signed).chain(upwards));
        let least = if is_signed { -(1 << width) } else { 0 };

        let widths = shapes.iter().flat_map(|&(buckets, bits)| (0..buckets).map(move |_| 1 << bits)).chain([0]);
        let floors =
            Vec::from_iter(widths.scan(least, |next, width: i128| Some(std::mem::replace(next, *next + width))));
        let lead = self.at_least(&digits, &floors).windows(2).map(|pair| pair[0].clone() - &pair[1]).collect();
        let all_bits = self.bits(&digits);
        let tier = |(buckets, bits): (u32, usize)| {
            let below = all_bits[..bits].iter().rev().map(|bit| vec![bit.not(), bit.clone()]);
            (Tier { buckets, radices: vec![2; bits] }, below.collect())
        };
        Ladder { least, lead, tiers: shapes.into_iter().map(tier).collect() }
    }
}
