//! The digits by which a quantile is found. An indexed column has them stored. Any other number gets them under a
//! mask: it leads with its order of magnitude, so that the rounds depend on the answer's size and not on the bounds'.

use std::ops::Range;

use ledgerline_query::{Expr, Tier};

use crate::circuit::Circuit;
use crate::clamp::SPAN;
use crate::digits::{Clamped, Distance};
use crate::indexes::wires;
use crate::wire::Wire;

/// Numbers from zero that have no more digits than this lead with the highest two, and those with one more with that.
const EVEN: usize = 6;
/// How many buckets a clamped number leads with inside its span: those of two digits, and then the higher values of the last.
pub(crate) const INSIDE: usize = 16 + 3;
const ALL: Range<i128> = i128::MIN..i128::MAX;

/// One-hot digits of a number's distance from `least`. It is laid out as an [`Index`](ledgerline_query::Index) is.
pub(crate) struct Ladder {
    pub least: i128,
    pub lead: Vec<Wire>,
    pub tiers: Vec<(Tier, Vec<Vec<Wire>>)>,
    /// The values that it tells apart. If the number is [clamped](crate::clamp), the one at either end of those stands for all beyond.
    pub exact: Range<i128>,
}

impl Ladder {
    /// Adds a tier, unless it has no buckets. Its digits are given lowest first.
    fn push(&mut self, buckets: Vec<Wire>, digits: &[Vec<Wire>]) {
        let tier =
            Tier { buckets: buckets.len() as u32, radices: digits.iter().rev().map(|it| it.len() as u32).collect() };
        self.tiers.extend((tier.buckets > 0).then(|| (tier, digits.iter().rev().cloned().collect())));
        self.lead.extend(buckets);
    }

    /// The same, with other wires for the same values.
    pub fn map(self, mut change: impl FnMut(&Wire) -> Wire) -> Self {
        let mut digit = |digit: &Vec<Wire>| {
            // The first value is what the others leave.
            let others = Vec::from_iter(digit[1..].iter().map(&mut change));
            let is_implied = digit.iter().sum::<Wire>().is_present();
            let first = if is_implied { others.iter().sum::<Wire>().not() } else { change(&digit[0]) };
            [first].into_iter().chain(others).collect()
        };
        let lead = digit(&self.lead);
        let tiers =
            self.tiers.into_iter().map(|(tier, digits)| (tier, digits.iter().map(&mut digit).collect())).collect();
        Self { lead, tiers, ..self }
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
                exact: ALL,
            };
        }
        if let Some(Clamped { least, number, under, inside, buckets, .. }) = self.clamped.get(of).cloned() {
            let digits = self.one_hots(&number);
            let mut ladder = Ladder { least: 0, lead: Vec::new(), tiers: Vec::new(), exact: least..least + SPAN };
            ladder.push(vec![under.clone(); least as usize], &[]);
            // A second leading digit takes twelve gates. Beside stored digits that is more than a round does.
            let leading = if let Distance::Stored(_) = number { 1 } else { 2 };
            if let Some((even, higher)) = buckets.split_at_checked(16) {
                ladder.push(even.into(), &digits[..EVEN - 2]);
                ladder.push(higher.into(), &digits[..EVEN]);
            } else {
                self.climb(&mut ladder, &digits, leading, std::slice::from_ref(&inside));
            }
            ladder.push(vec![(under + &inside).not()], &[]);
            return ladder;
        }
        let (value, bounds) = (self.number(of).value, self.bounds(of));
        let number = self.binary(&value, bounds);
        let mut digits = Vec::from_iter((0..number.digits).map(|place| self.one_hot(&number, place).to_vec()));
        let top = digits.last_mut().expect("every number has a digit");
        let negative = number.is_signed.then(|| top.remove(0));
        top.truncate(1 + top.iter().rposition(|value| *value != Wire::ZERO).unwrap_or(0));

        let mut ladder = Ladder { least: -number.lift, lead: Vec::new(), tiers: Vec::new(), exact: ALL };
        // Negative answers are rare, so they are one bucket, and take the most rounds.
        ladder.push(Vec::from_iter(negative), &digits[..digits.len() - 1]);
        self.climb(&mut ladder, &digits, 2, &[]);
        ladder
    }

    /// Adds the tiers of the numbers that some digits spell, lowest first, on the rows that meet some conditions.
    /// The first tier leads with so many digits.
    fn climb(&mut self, ladder: &mut Ladder, digits: &[Vec<Wire>], leading: usize, conditions: &[Wire]) {
        let zeros = digits.iter().skip(EVEN).map(|digit| &digit[0]).chain(conditions);
        let zero_from = self.all_from(&Vec::from_iter(zeros.cloned()));
        let even = EVEN.min(digits.len());
        let (lower, leading) = digits[..even].split_at(even.saturating_sub(leading));
        let mut buckets = vec![zero_from[0].clone()];
        for digit in leading.iter().rev() {
            buckets = buckets.iter().flat_map(|bucket| self.divided_among(bucket, digit)).collect();
        }
        ladder.push(buckets, lower);
        for (place, pair) in (EVEN..digits.len()).zip(zero_from.windows(2)) {
            let (values, lower) = (&digits[place][1..], &digits[..place]);
            if place == EVEN || values.len() < 2 {
                ladder.push(values.iter().map(|value| self.times(&pair[1], value)).collect(), lower);
            } else {
                let first = [&[values[1..].iter().sum::<Wire>().not()], &values[1..]].concat();
                ladder.push(vec![pair[1].clone() - &pair[0]], &[lower, &[first]].concat());
            }
        }
    }

    /// Some rows, sorted by a digit.
    fn divided_among(&mut self, rows: &Wire, digit: &[Wire]) -> Vec<Wire> {
        let others = Vec::from_iter(digit[1..].iter().map(|value| self.times(rows, value)));
        let first = self.times(rows, &digit.iter().sum()) - &others.iter().sum();
        [first].into_iter().chain(others).collect()
    }
}
