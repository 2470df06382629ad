//! Finding a quantile in one round, if it is near the last answer to the same question. `journal/starting-from-the-last-answer.md`
//! has the gain.
//!
//! A *block* is the values that share all but their last digit. Beside its leading digits, the first round counts each value of a
//! *window* of three blocks around each cell's guess, and the rows on either side. The home opens which of those five parts has the
//! quantile. If that is within the window in every published cell it opens the last digit, and otherwise the descent begins as usual.
//! What is opened follows from the answer and the guess, so any public guess is as safe as any other.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::circuit::Circuit;
use crate::conjunction::Terms;
use crate::groups::Groups;
use crate::ladder::Ladder;
use crate::probing::{Counting, Search, block_of};
use crate::tally::{Axis, Tallies};
use crate::wire::Wire;

/// In a window.
const BLOCKS: usize = 3;

/// The searches for one quantile of one cell near its guess.
pub(crate) struct Window {
    /// Among the rows below it, each of its blocks, and the rows above.
    pub parts: Search,
    /// Within each block.
    pub blocks: Vec<Search>,
}

impl Window {
    /// The search that follows if the quantile is in some part, unless that is outside.
    pub fn within(&self, part: usize) -> Option<&Search> {
        self.blocks.get(part.checked_sub(1)?)
    }
}

/// A window for each of a quantile's `leading` searches, given each cell's guess. `None` unless every guess is in a first tier of three digits.
pub(crate) fn windows(
    (tallies, groups): (&mut Tallies, &Groups),
    (among, ladder, counting): (&Wire, &Ladder, Counting),
    leading: &[Search],
    guess: impl Fn(usize) -> Option<i128>,
) -> Option<Vec<Window>> {
    let ((tier, digits), [lane]) = (ladder.tiers.first()?, &groups.lanes[..]) else { return None };
    let [middle, last] = &digits[..] else { return None };
    let blocks = tier.buckets as usize * middle.len();
    let first_block = |search: &Search| {
        // A cell that was withheld has no guess. It misses if it is published now.
        let block = usize::try_from(guess(search.cell).unwrap_or(ladder.least) - ladder.least).ok()? / last.len();
        (block < blocks).then_some(block.saturating_sub(BLOCKS / 2).min(blocks.checked_sub(BLOCKS + 1)?))
    };
    let firsts = leading.iter().map(first_block).collect::<Option<Vec<_>>>()?;
    let entry = |search: &Search| groups.cells[search.cell].1;

    let nth = |later: usize| {
        let blocks = leading.iter().map(entry).zip(firsts.iter().map(|first| first + later));
        Blocks { axis: &groups.axis, lead: &ladder.lead, middle, by_entry: blocks.collect() }
    };
    let inside = Vec::from_iter((0..BLOCKS).map(|later| nth(later).within(&mut tallies.circuit)));
    let above = nth(BLOCKS).at_least(&mut tallies.circuit);
    let below = (above.clone() + &inside.iter().sum()).not();
    let chosen = tallies.circuit.times(among, lane);
    let by_part = tallies.sums(&groups.axis, &chosen, counting.above(&[&[below], &inside[..], &[above]].concat()));
    let by_value = Vec::from_iter(inside.iter().map(|block| {
        let weight = tallies.circuit.times(&chosen, block);
        tallies.sums(&groups.axis, &weight, counting.of_digit(last))
    }));

    let window = |(leading, first): (&Search, usize)| {
        let &Search { cell, measure, fraction, .. } = leading;
        let floor = |block: usize| ladder.least + ((first + block) * last.len()) as i128;
        let floors = [ladder.least].into_iter().chain((0..=BLOCKS).map(floor)).collect();
        let parts =
            Search { cell, measure, fraction, counts: by_part.entry(entry(leading)).collect(), floors, block: 1 };
        let block = |block: usize| {
            let (counts, floors) =
                (by_value[block].entry(entry(leading)).collect(), (floor(block)..floor(block + 1)).collect());
            Search { cell, measure, fraction, counts, floors, block: block_of(last.len()) }
        };
        Window { parts, blocks: (0..BLOCKS).map(block).collect() }
    };
    Some(leading.iter().zip(firsts).map(window).collect())
}

/// A block for each entry of the axis. A row is compared with that of its own entry, which is secret.
struct Blocks<'a> {
    axis: &'a Axis,
    lead: &'a [Wire],
    /// On a row of another tier these are bits, of which any number may be set.
    middle: &'a [Wire],
    by_entry: Vec<(usize, usize)>,
}

impl Blocks<'_> {
    /// 1 on the rows that are in their block. It takes two gates.
    fn within(&self, circuit: &mut Circuit) -> Wire {
        let matches = [self.by_lead(circuit, |at| at..at + 1), self.by_middle(circuit, |at| at..at + 1)];
        let both = circuit.and(matches);
        circuit.dot(both)
    }

    /// 1 on those that are in it or beyond. It takes three.
    fn at_least(&self, circuit: &mut Circuit) -> Wire {
        let is_higher = self.by_lead(circuit, |at| at + 1..self.lead.len());
        let both = [self.by_lead(circuit, |at| at..at + 1), self.by_middle(circuit, |at| at..self.middle.len())];
        let [is_level, reaches] = both.map(|terms| circuit.dot(terms));
        circuit.dot(is_higher.into_iter().chain([(is_level, reaches)]))
    }

    /// Whether a row's leading digit is among some `values`, given its block's.
    fn by_lead(&self, circuit: &mut Circuit, values: impl Fn(usize) -> Range<usize>) -> Terms {
        self.pick(circuit, |block| block / self.middle.len(), |at| self.lead[values(at)].iter().sum())
    }

    /// The same for its middle digit.
    fn by_middle(&self, circuit: &mut Circuit, values: impl Fn(usize) -> Range<usize>) -> Terms {
        self.pick(circuit, |block| block % self.middle.len(), |at| self.middle[values(at)].iter().sum())
    }

    fn pick(&self, circuit: &mut Circuit, digit: impl Fn(usize) -> usize, rows: impl Fn(usize) -> Wire) -> Terms {
        let mut entries = BTreeMap::<_, Vec<_>>::new();
        self.by_entry.iter().for_each(|&(entry, block)| entries.entry(digit(block)).or_default().push(entry));
        entries.into_iter().map(|(digit, own)| (rows(digit), self.axis.only(own.into_iter()).any(circuit))).collect()
    }
}
