//! Cells.
//!
//! One key is the *axis*: the city if it is a key, and otherwise the one with the most levels. It is one side of a
//! matrix product, so its width costs nothing a row. Each combination of the other keys is a *lane*, a tally of its own.

use std::collections::BTreeSet;
use std::ops::Range;

use ledgerline_query::{Filter, Grouping, Key};

use crate::circuit::Circuit;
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
        Self::of(&mut tallies.circuit, grouping.keys(), (0..grouping.cells()).map(|cell| grouping.coordinates(cell)))
    }

    /// The same, but right only on the rows that a filter chooses. Calendar months then take a gate for each year, and none for each month.
    pub fn among(tallies: &mut Tallies, grouping: &Grouping, filter: &Filter) -> Self {
        let keys = grouping.keys();
        let is_alone = keys.iter().filter(|key| key.cities().is_none()).count() == 1;
        let found = (0..keys.len()).find_map(|at| Some((at, keys[at].by_twelve_months(filter)?)));
        // Years would multiply the lanes of any other key.
        let Some((at, both)) = found.filter(|(_, [years, _])| is_alone || years.levels.len() == 1) else {
            return Self::new(tallies, grouping);
        };
        let cells = (0..grouping.cells()).map(|cell| {
            let (own, parts) = (grouping.coordinates(cell), both[1].levels.len());
            [&own[..at], &[own[at] / parts, own[at] % parts], &own[at + 1..]].concat()
        });
        Self::of(&mut tallies.circuit, &[&keys[..at], &both, &keys[at + 1..]].concat(), cells)
    }

    /// Each cell is given by its level of each key. Lanes and entries that no cell has are left out.
    fn of(circuit: &mut Circuit, keys: &[Key], cells: impl Iterator<Item = Vec<usize>>) -> Self {
        let widest = (0..keys.len()).max_by_key(|&i| (keys[i].cities().is_some(), keys[i].levels.len()));
        let axis = match widest.map(|i| &keys[i]) {
            None => Axis::Wires(vec![Wire::present()]),
            Some(key) => key.cities().map_or_else(|| Axis::Wires(circuit.levels(key)), Axis::Cities),
        };
        let others = || keys.iter().enumerate().filter(|&(i, _)| Some(i) != widest);
        let one_hots: Vec<_> = others().map(|(_, key)| circuit.levels(key)).collect();
        let cells = cells.map(|at| {
            (others().fold(0, |lane, (i, key)| lane * key.levels.len() + at[i]), widest.map_or(0, |i| at[i]))
        });
        let (cells, all) = (Vec::from_iter(cells), circuit.joint(one_hots));
        let (lanes, entries): (BTreeSet<_>, BTreeSet<_>) = cells.iter().copied().unzip();
        let [lanes, entries] = [lanes, entries].map(Vec::from_iter);
        let place = |used: &[usize], own| used.partition_point(|&it| it < own);
        Self {
            cells: cells.into_iter().map(|(lane, entry)| (place(&lanes, lane), place(&entries, entry))).collect(),
            axis: axis.only(entries.into_iter()),
            lanes: lanes.into_iter().map(|lane| all[lane].clone()).collect(),
        }
    }

    /// Sums each value over each cell's chosen rows.
    pub fn sums(&self, tallies: &mut Tallies, chosen: &Wire, values: &[Wire]) -> ByCell {
        if self.by_logbook(tallies, chosen).is_some() && values.len() < self.lanes.len() {
            let values = Vec::from_iter(values.iter().map(|value| tallies.circuit.times(chosen, value)));
            return self.sums(tallies, &Wire::present(), &values);
        }
        self.by_lane(tallies, chosen, |tallies, weight| tallies.sums(&self.axis, weight, values.to_vec()))
    }

    /// Takes the power sums of the drivers of each cell's chosen rows that are new.
    pub fn drivers(&self, tallies: &mut Tallies, chosen: &Wire) -> ByCell {
        if let Some(cities) = self.by_logbook(tallies, chosen) {
            return self.by_lane(tallies, &Wire::present(), |tallies, lane| {
                tallies.drivers_of_both(cities, [chosen.clone(), lane.clone()])
            });
        }
        self.by_lane(tallies, chosen, |tallies, weight| tallies.drivers(&self.axis, weight))
    }

    /// Counts each cell's chosen new rows, in so many buckets of drivers.
    pub fn buckets(&self, tallies: &mut Tallies, chosen: &Wire, count: usize) -> ByCell {
        self.by_lane(tallies, chosen, |tallies, weight| tallies.buckets(&self.axis, weight, count))
    }

    /// The cities, if a lane and a filter had better be the two sides of each logbook's inner product than be multiplied on each trip.
    fn by_logbook(&self, tallies: &Tallies, chosen: &Wire) -> Option<&[Vec<usize>]> {
        let pays = tallies.circuit.subject.cells.is_none() && self.lanes.len() > 1 && !chosen.is_present();
        if let (Axis::Cities(cities), true) = (&self.axis, pays) { Some(cities) } else { None }
    }

    fn by_lane(&self, tallies: &mut Tallies, chosen: &Wire, tally: impl Fn(&mut Tallies, &Wire) -> Block) -> ByCell {
        let blocks = Vec::from_iter(self.lanes.iter().map(|lane| {
            let weight = tallies.circuit.times(chosen, lane);
            tally(tallies, &weight)
        }));
        self.cells.iter().map(|&(lane, entry)| blocks[lane].entry(entry)).collect()
    }
}
