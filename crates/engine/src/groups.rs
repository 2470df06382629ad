//! Cells.
//!
//! One key is the *axis*: the city if it is a key, and otherwise the one with the most levels. It is one side of a
//! matrix product, so its width costs nothing a row. Each combination of the other keys is a *lane*, a tally of its own.

use std::ops::Range;

use ledgerline_query::Grouping;

use crate::tally::{Axis, Block, Tallies};
use crate::wire::Wire;

/// For each cell, where some sums of it lie.
pub(crate) type ByCell = Vec<Range<usize>>;

pub(crate) struct Groups {
    pub axis: Axis,
    pub lanes: Vec<Wire>,
    /// Each cell's lane, and its entry of the axis.
    pub cells: Vec<(usize, usize)>,
}

impl Groups {
    pub fn new(tallies: &mut Tallies, grouping: &Grouping) -> Self {
        let (keys, circuit) = (grouping.keys(), &mut tallies.circuit);
        let widest = (0..keys.len()).max_by_key(|&i| (keys[i].cities().is_some(), keys[i].levels.len()));
        let axis = match widest.map(|i| &keys[i]) {
            None => Axis::Wires(vec![Wire::present()]),
            Some(key) => key.cities().map_or_else(|| Axis::Wires(circuit.levels(key)), Axis::Cities),
        };
        let others = || keys.iter().enumerate().filter(|&(i, _)| Some(i) != widest);
        let one_hots: Vec<_> = others().map(|(_, key)| circuit.levels(key)).collect();
        let cells = (0..grouping.cells()).map(|cell| {
            let at = grouping.coordinates(cell);
            (others().fold(0, |lane, (i, key)| lane * key.levels.len() + at[i]), widest.map_or(0, |i| at[i]))
        });
        Self { axis, lanes: circuit.joint(one_hots), cells: cells.collect() }
    }

    /// Sums each value over each cell's chosen rows.
    pub fn sums(&self, tallies: &mut Tallies, chosen: &Wire, values: &[Wire]) -> ByCell {
        self.by_lane(tallies, chosen, |tallies, weight| tallies.sums(&self.axis, weight, values.to_vec()))
    }

    /// Takes the power sums of the drivers of each cell's chosen rows that are new.
    pub fn drivers(&self, tallies: &mut Tallies, chosen: &Wire) -> ByCell {
        self.by_lane(tallies, chosen, |tallies, weight| tallies.drivers(&self.axis, weight))
    }

    /// Counts each cell's chosen new rows, in so many buckets of drivers.
    pub fn buckets(&self, tallies: &mut Tallies, chosen: &Wire, count: usize) -> ByCell {
        self.by_lane(tallies, chosen, |tallies, weight| tallies.buckets(&self.axis, weight, count))
    }

    fn by_lane(&self, tallies: &mut Tallies, chosen: &Wire, tally: impl Fn(&mut Tallies, &Wire) -> Block) -> ByCell {
        let blocks = Vec::from_iter(self.lanes.iter().map(|lane| {
            let weight = tallies.circuit.times(chosen, lane);
            tally(tallies, &weight)
        }));
        self.cells.iter().map(|&(lane, entry)| blocks[lane].entry(entry)).collect()
    }
}
