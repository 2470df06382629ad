//! Quantiles, found a digit at a time, for all cells together. `journal/quantile-descent.md` counts the cost.
//!
//! This is radix selection. A row is *in play* while its digits match those opened for its cell. Partitions count the rows in
//! play by their next digit. The home [compares](crate::probing) the counts with the rank, and opens only
//! the digit. It keeps, still shared, what is *spare*: `(denominator - numerator) * rows`, less `denominator` times the rows
//! that are known to lie above the quantile.
//!
//! A tally takes only the rows of the cells that it is for. So on the rows of any other cell of their lane, the wires here may be
//! anything, and cells that have gone different ways can share gates.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeFrom;

use ledgerline_query::Quantile;
use ledgerline_query::budget::spend;

use crate::circuit::Circuit;
use crate::conjunction::{Terms, linear};
use crate::groups::Groups;
use crate::ladder::Ladder;
use crate::probing::{Counting, Search, block_of};
use crate::steps::{Choice, Step};
use crate::tally::{Axis, Tallies};
use crate::wire::Wire;

/// How one quantile is found.
pub(crate) struct Descent<'a> {
    measure: usize,
    fraction: [u64; 2],
    index: &'a Ladder,
    counting: Counting,
}

/// How a round sorts the rows in play. Each of its outcomes is a block, and a value within that.
struct Sorting {
    /// The rows in play in each block. After a step that skips, the last has those beyond the others.
    blocks: Vec<Wire>,
    /// One-hot, on all rows.
    values: Vec<Wire>,
}

/// The same in the round after, as the digits of an outcome. The first is zero on the rows that were not in play.
struct Sorted(Vec<Vec<Wire>>);

/// A cell that has a digit to find in this round.
struct Cell {
    number: usize,
    /// Its entry of the axis.
    entry: usize,
    /// The step of the round before, unless that was the first, and its outcome.
    last: (Option<Step>, usize),
    next: Choice,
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

    /// Whether a quantile that is at least `floor` has a digit to be found in this round. `None` if it cannot be that.
    pub fn goes_on(&self, floor: i128, round: u32) -> Option<bool> {
        Some(round as usize <= self.index.path(floor)?.choices.len())
    }

    /// The least that a quantile was known to be after so many rounds, given what a later one has found.
    pub fn floor_after(&self, later: i128, rounds: u32) -> Option<i128> {
        Some(self.index.path(later)?.floor_after(rounds.checked_sub(1)? as usize))
    }

    /// The first round: every chosen row is in play.
    pub fn begin(&self, tallies: &mut Tallies, groups: &Groups, chosen: &Wire) -> Vec<Search> {
        let floors: Vec<_> = self.index.buckets().map(|(_, floor)| floor).collect();
        let counted = [self.counting.of_digit(&self.index.lead), vec![Wire::present()]].concat();
        let by_cell = groups.sums(tallies, chosen, &counted).into_iter().enumerate();
        by_cell
            .map(|(cell, counts)| self.search(cell, counts.collect(), floors.clone(), block_of(floors.len())))
            .collect()
    }

    /// A later round, for the published cells, given the least that each one's quantile can be. `kept` numbers the columns that the
    /// round before left, from this quantile's first.
    pub fn resume(
        &self,
        tallies: &mut Tallies,
        groups: &Groups,
        (chosen, kept): (&Wire, &mut RangeFrom<usize>),
        round: usize,
        floors: impl Iterator<Item = (usize, i128)>,
    ) -> Vec<Search> {
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for (number, path) in floors.filter_map(|(cell, floor)| Some((cell, self.index.path(floor)?))) {
            let Some((&next, earlier)) = path.choices.get(..round).and_then(<[_]>::split_last) else { continue };
            let last = earlier.last().map_or((None, path.bucket), |last| (Some(last.step), last.outcome));
            let (lane, entry) = groups.cells[number];
            lanes.entry(lane).or_default().push(Cell { number, entry, last, next });
        }
        let before = self.restore(lanes.values().flatten().map(|cell| cell.last.0).collect(), chosen, kept);

        let (mut searches, mut all_blocks) = (Vec::new(), BTreeMap::<Step, Vec<Wire>>::new());
        let mut all_in_play = Wire::ZERO;
        for (lane, mut cells) in lanes {
            let in_play = in_play(&mut tallies.circuit, &groups.axis, &before, &cells);
            let in_play = tallies.circuit.times(&in_play, &groups.lanes[lane]);
            all_in_play = all_in_play + &in_play;
            cells.sort_by_key(|cell| cell.next.step);
            for cells in cells.chunk_by(|a, b| a.next.step == b.next.step) {
                let step = cells[0].next.step;
                let sorting = self.sort(&mut tallies.circuit, step, &in_play);
                searches.extend(self.count(tallies, &groups.axis, &sorting, cells));
                let all = all_blocks.entry(step).or_insert_with(|| vec![Wire::ZERO; sorting.blocks.len()]);
                all.iter_mut().zip(sorting.blocks).for_each(|(all, own)| *all = std::mem::take(all) + &own);
            }
        }
        self.keep(tallies, all_in_play, all_blocks);
        searches
    }

    fn digits(&self, step: Step) -> &[Vec<Wire>] {
        &self.index.tiers[step.tier].1
    }

    fn sort(&self, circuit: &mut Circuit, step: Step, in_play: &Wire) -> Sorting {
        let digits = self.digits(step);
        let is_small = circuit.all_of_many(digits[step.skipped()].iter().map(|bit| bit[0].clone()).collect());
        let small = circuit.times(in_play, &is_small);
        let beyond = step.skips.then(|| in_play.clone() - &small);
        let mut blocks = vec![small];
        for digit in &digits[step.high()] {
            blocks = blocks.into_iter().flat_map(|block| split(circuit, block, digit)).collect();
        }
        blocks.extend(beyond);
        Sorting { blocks, values: self.values(step, |high, low| circuit.times(high, low)) }
    }

    /// The one-hot of a step's low digits, given a way to the product of two bits.
    fn values(&self, step: Step, product: impl FnOnce(&Wire, &Wire) -> Wire) -> Vec<Wire> {
        let digits = &self.digits(step)[step.low()];
        let [high, low] = digits else { return digits[0].clone() };
        let both = product(&high[1], &low[1]);
        let only_low = low[1].clone() - &both;
        vec![high[0].clone() - &only_low, only_low, high[1].clone() - &both, both]
    }

    /// Keeps the rows in play, if another round follows, and the gates of some steps. The blocks are those of all lanes together.
    fn keep(&self, tallies: &mut Tallies, in_play: Wire, mut blocks: BTreeMap<Step, Vec<Wire>>) {
        blocks.retain(|&step, _| step.low().end < self.digits(step).len());
        tallies.keeps.extend((!blocks.is_empty()).then_some(in_play));
        for step in worth_keeping(blocks.keys().copied()) {
            tallies.keeps.extend_from_slice(&blocks[&step][1..]);
            if let [high, low] = &self.digits(step)[step.low()] {
                tallies.keeps.push(tallies.circuit.times(&high[1], &low[1]));
            }
        }
    }

    /// How each step of the round before sorted the rows, from what that kept.
    fn restore(
        &self,
        steps: BTreeSet<Option<Step>>,
        chosen: &Wire,
        kept: &mut RangeFrom<usize>,
    ) -> BTreeMap<Option<Step>, Sorted> {
        let mut next = || Wire::kept(kept.next().expect("the range has no end"));
        if steps.iter().all(Option::is_none) {
            return [(None, Sorted(vec![vec![chosen.clone()], self.index.lead.clone()]))].into();
        }
        let (in_play, with_gates) = (next(), worth_keeping(steps.iter().copied().flatten()));
        let mut sorted = |step: Step| {
            let (high, low) = (&self.digits(step)[step.high()], &self.digits(step)[step.low()]);
            if !with_gates.contains(&step) {
                return Sorted([&[vec![in_play.clone()]], high, low].concat());
            }
            let count = high.iter().map(Vec::len).product::<usize>() + usize::from(step.skips);
            let blocks = with_rest(in_play.clone(), (1..count).map(|_| next()).collect());
            Sorted(vec![blocks, self.values(step, |_, _| next())])
        };
        steps.into_iter().flatten().map(|step| (Some(step), sorted(step))).collect()
    }

    /// Counts the rows of some cells that take one step.
    fn count(&self, tallies: &mut Tallies, axis: &Axis, sorting: &Sorting, cells: &[Cell]) -> Vec<Search> {
        let (Sorting { blocks, values }, counting) = (sorting, self.counting);
        let axis = axis.only(cells.iter().map(|cell| cell.entry));
        let (sums, block) = if let [in_play] = &blocks[..] {
            (vec![tallies.sums(&axis, in_play, counting.of_digit(values))], block_of(values.len()))
        } else {
            let mut sums = vec![tallies.sums(&axis, &Wire::present(), counting.above(blocks))];
            let with_values = &blocks[..blocks.len() - usize::from(cells[0].next.step.skips)];
            sums.extend(with_values.iter().map(|block| tallies.sums(&axis, block, counting.above(values))));
            (sums, values.len())
        };
        let search = |(at, cell): (usize, &Cell)| {
            let counts = sums.iter().flat_map(|sums| sums.entry(at)).collect();
            self.search(cell.number, counts, cell.next.floors().collect(), block)
        };
        cells.iter().enumerate().map(search).collect()
    }

    fn search(&self, cell: usize, counts: Vec<usize>, floors: Vec<i128>, block: usize) -> Search {
        spend(floors.len() / 2);
        Search { cell, measure: self.measure, fraction: self.fraction, counts, floors, block }
    }
}

impl Sorted {
    /// The value of one digit in an outcome, unless any will do.
    fn wanted(&self, outcome: usize, place: usize, skips: bool) -> Option<usize> {
        let unit = |place: usize| self.0[place + 1..].iter().map(Vec::len).product::<usize>();
        let is_beyond = skips && outcome / unit(0) + 1 == self.0[0].len();
        let digit = self.0.get(place).filter(|_| place == 0 || !is_beyond)?;
        Some(outcome / unit(place) % digit.len())
    }
}

/// Those of a round's steps whose gates are kept. One that skips has to be. Any other saves a gate, if it is the only one that has any.
fn worth_keeping(steps: impl Iterator<Item = Step>) -> Vec<Step> {
    let with_gates = Vec::from_iter(steps.filter(|step| !step.high().is_empty()));
    with_gates.iter().copied().filter(|step| step.skips || with_gates.len() == 1).collect()
}

/// The rows of a block that have each value of a digit. The first takes no gate.
fn split(circuit: &mut Circuit, block: Wire, digit: &[Wire]) -> Vec<Wire> {
    let others = digit[1..].iter().map(|value| circuit.times(&block, value)).collect();
    with_rest(block, others)
}

/// Some parts of some rows, after the rest of those rows.
fn with_rest(all: Wire, mut parts: Vec<Wire>) -> Vec<Wire> {
    parts.insert(0, all - &parts.iter().sum());
    parts
}

/// Of the rows of some cells of one lane, 1 on those that have the outcome that the round before opened for their cell.
///
/// What is wanted of a row is linear in its secret entry of the axis. So each match is a sum of products, or free if all want the same.
fn in_play(circuit: &mut Circuit, axis: &Axis, before: &BTreeMap<Option<Step>, Sorted>, cells: &[Cell]) -> Wire {
    let (places, present) = (before.values().map(|sorted| sorted.0.len()).max().unwrap_or(0), Wire::present());
    let matches = Vec::from_iter((0..places).map(|place| -> Terms {
        let mut wanting = BTreeMap::<_, (&Wire, Vec<_>)>::new();
        for &Cell { entry, last: (step, outcome), .. } in cells {
            let value = before[&step].wanted(outcome, place, step.is_some_and(|step| step.skips));
            let has_it = value.map_or(&present, |value| &before[&step].0[place][value]);
            wanting.entry((value.and(step), value)).or_insert((has_it, Vec::new())).1.push(entry);
        }
        let wanting = Vec::from_iter(wanting.into_values());
        if wanting.iter().all(|(has_it, _)| *has_it == wanting[0].0) {
            return linear(wanting[0].0.clone());
        }
        let term = |(has_it, entries): (&Wire, Vec<_>)| (has_it.clone(), axis.only(entries.into_iter()).any(circuit));
        wanting.into_iter().map(term).collect()
    }));
    let all = circuit.and(matches);
    circuit.dot(all)
}
