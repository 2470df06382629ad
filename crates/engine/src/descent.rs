//! Quantiles, found a digit at a time, for all cells together. `journal/quantile-descent.md` counts the cost.
//!
//! This is radix selection. A row is *in play* while its digits match those opened for its cell. Partitions count the rows in
//! play that have each value of the next digit. The home [compares](crate::probing) the counts with the rank, and opens only
//! the digit. It keeps, still shared, what is *spare*: `(denominator - numerator) * rows`, less `denominator` times the rows
//! that are known to lie above the quantile.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_query::Quantile;

use crate::groups::Groups;
use crate::ladder::Ladder;
use crate::probing::{Counting, Search, block_of};
use crate::tally::Tallies;
use crate::wire::Wire;

/// Narrow digits are taken together up to this radix, for fewer rounds.
const JOINT_RADIX: usize = 8;

/// How one quantile is found.
pub(crate) struct Descent<'a> {
    measure: usize,
    fraction: [u64; 2],
    index: &'a Ladder,
    counting: Counting,
}

/// Where a value lies in an index.
struct Path {
    tier: usize,
    /// The leading digit, and then the tier's.
    digits: Vec<usize>,
}

/// In its lowest terms, so that more rows fit a pair of counts.
pub(crate) fn fraction(&Quantile { numerator, denominator, .. }: &Quantile) -> [u64; 2] {
    let (mut divisor, mut rest) = (denominator, numerator);
    while rest > 0 {
        (divisor, rest) = (rest, divisor % rest);
    }
    [numerator / divisor, denominator / divisor]
}

impl<'a> Descent<'a> {
    pub fn new(measure: usize, quantile: &Quantile, index: &'a Ladder, counting: Counting) -> Self {
        Self { measure, fraction: fraction(quantile), index, counting }
    }

    /// Each bucket's tier and least value.
    fn buckets(&self) -> impl Iterator<Item = (usize, i128)> {
        let tiers = self.index.tiers.iter().enumerate();
        let widths = tiers.flat_map(|(i, (tier, _))| (0..tier.buckets).map(move |_| (i, tier.bucket_width())));
        widths.scan(self.index.least, |next, (tier, width)| {
            Some((tier, std::mem::replace(next, *next + i128::from(width))))
        })
    }

    /// `None` if the index cannot spell the value.
    fn path(&self, value: i128) -> Option<Path> {
        let (bucket, (tier, floor)) =
            self.buckets().enumerate().take_while(|(_, (_, floor))| *floor <= value).last()?;
        let (mut rest, mut digits) = (value.checked_sub(floor)?, Vec::new());
        for radix in self.index.tiers[tier].1.iter().rev().map(|digit| digit.len() as i128) {
            digits.insert(0, (rest % radix) as usize);
            rest /= radix;
        }
        digits.insert(0, bucket);
        (rest == 0).then_some(Path { tier, digits })
    }

    /// Which of a tier's digits a later round finds. `None` if they have all been found.
    fn step(&self, tier: usize, round: u32) -> Option<Range<usize>> {
        let (digits, mut step) = (&self.index.tiers[tier].1, 0..0);
        for _ in 0..round {
            let mut radix = digits.get(step.end)?.len();
            let joined = digits[step.end + 1..].iter().take_while(|digit| {
                radix *= digit.len();
                radix <= JOINT_RADIX
            });
            step = step.end..step.end + 1 + joined.count();
        }
        Some(step)
    }

    /// Whether a quantile that is at least `floor` has a digit to be found in this round. `None` if it cannot be that.
    pub fn goes_on(&self, floor: i128, round: u32) -> Option<bool> {
        Some(self.step(self.path(floor)?.tier, round).is_some())
    }

    /// The least that a quantile was known to be after so many rounds, given what a later one has found.
    pub fn floor_after(&self, later: i128, rounds: u32) -> Option<i128> {
        let Path { tier, digits } = self.path(later)?;
        let radices = self.index.tiers[tier].1.iter().map(|digit| digit.len() as i128);
        let found = self.step(tier, rounds.checked_sub(1)?).map_or(radices.len(), |step| step.end);
        let since = radices.zip(&digits[1..]).skip(found).fold(0, |sum, (radix, &digit)| sum * radix + digit as i128);
        Some(later - since)
    }

    /// The first round: every chosen row is in play.
    pub fn begin(&self, tallies: &mut Tallies, groups: &Groups, chosen: &Wire) -> Vec<Search> {
        let floors: Vec<_> = self.buckets().map(|(_, floor)| floor).collect();
        let by_cell =
            groups.sums(tallies, chosen, &[self.counting.of_digit(&self.index.lead), vec![Wire::present()]].concat());
        by_cell.into_iter().enumerate().map(|(cell, counts)| self.search(cell, counts, floors.clone())).collect()
    }

    /// A later round, for the published cells, given the least that each one's quantile can be, and the rows that were in
    /// play in the round before. Also returns those that are in play now.
    pub fn resume(
        &self,
        tallies: &mut Tallies,
        groups: &Groups,
        before: &Wire,
        round: u32,
        floors: impl Iterator<Item = (usize, i128)>,
    ) -> (Vec<Search>, Wire) {
        let mut parties = BTreeMap::<_, Vec<_>>::new();
        for (cell, floor, path) in floors.filter_map(|(cell, floor)| Some((cell, floor, self.path(floor)?))) {
            parties.entry((groups.cells[cell].0, path.tier)).or_default().push((cell, floor, path));
        }
        let (mut searches, mut all_in_play) = (Vec::new(), Wire::ZERO);
        for ((lane, tier), cells) in parties {
            let (Some(step), digits) = (self.step(tier, round), &self.index.tiers[tier].1) else { continue };
            let paths = Vec::from_iter(cells.iter().map(|(cell, _, path)| (groups.cells[*cell].1, path)));
            // Only what the last round opened is still to be matched. In the first, that was the leading digit.
            let first = self.step(tier, round - 1).filter(|_| round > 1).map_or(0, |last| 1 + last.start);
            let opened = [&self.index.lead].into_iter().chain(&digits[..step.start]).enumerate().skip(first);
            let in_play = in_play(tallies, groups, [before, &groups.lanes[lane]], &Vec::from_iter(opened), &paths);
            all_in_play = all_in_play + &in_play;

            let next = tallies.circuit.joint(digits[step.clone()].iter().cloned());
            let (radix, unit) =
                (next.len() as i128, digits[step.end..].iter().map(|d| d.len() as i128).product::<i128>());
            let axis = groups.axis.only(paths.iter().map(|(entry, _)| *entry));
            let block = tallies.sums(&axis, &in_play, self.counting.of_digit(&next));
            searches.extend(cells.iter().enumerate().map(|(i, &(cell, floor, _))| {
                self.search(cell, block.entry(i), (0..radix).map(|digit| floor + digit * unit).collect())
            }));
        }
        (searches, all_in_play)
    }

    fn search(&self, cell: usize, counts: Range<usize>, floors: Vec<i128>) -> Search {
        Search {
            cell,
            measure: self.measure,
            fraction: self.fraction,
            counts: counts.collect(),
            block: block_of(floors.len()),
            floors,
        }
    }
}

/// 1 on the rows that meet the conditions and whose `opened` digits, each with its place, follow the path of their entry of the axis.
///
/// The digits wanted of a row are linear in its secret entry, so the number that match is a single gate.
fn in_play(
    tallies: &mut Tallies,
    groups: &Groups,
    conditions: [&Wire; 2],
    opened: &[(usize, &Vec<Wire>)],
    paths: &[(usize, &Path)],
) -> Wire {
    let mut terms = Vec::new();
    for &(place, digit) in opened {
        for (value, has_it) in digit.iter().cloned().enumerate() {
            let wanting = paths.iter().filter(|(_, path)| path.digits[place] == value).map(|(entry, _)| *entry);
            terms.push((has_it, groups.axis.only(wanting).any(&mut tallies.circuit)));
        }
    }
    let conditions = Vec::from_iter(conditions.into_iter().filter(|condition| !condition.is_present()));
    let met = tallies.circuit.dot(terms) + &conditions.iter().copied().sum();
    tallies.circuit.all_counted(&met, (opened.len() + conditions.len()) as u64)
}
