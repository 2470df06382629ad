//! The sums that a round takes over rows, and where each lies in the vector that goes to the home.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::BorshSerialize;
use ledgerline_query::budget::spend;

use crate::circuit::Circuit;
use crate::exact::CrossProducts;
use crate::holdout::BothSides;
use crate::wire::{Basis, Wire};

/// A one-hot vector that sorts rows into entries.
#[derive(Clone, BorshSerialize)]
pub(crate) enum Axis {
    /// These cities, or sets of them. Rows are summed by logbook first, so the wide vector is paid for once a run.
    Cities(Vec<Vec<usize>>),
    Wires(Vec<Wire>),
}

impl Axis {
    pub fn len(&self) -> usize {
        match self {
            Self::Cities(cities) => cities.len(),
            Self::Wires(wires) => wires.len(),
        }
    }

    /// Some of its entries.
    pub fn only(&self, entries: impl Iterator<Item = usize>) -> Self {
        match self {
            Self::Cities(cities) => Self::Cities(entries.map(|entry| cities[entry].clone()).collect()),
            Self::Wires(wires) => Self::Wires(entries.map(|entry| wires[entry].clone()).collect()),
        }
    }

    /// 1 on the rows that are in any entry.
    pub fn any(self, circuit: &mut Circuit) -> Wire {
        match self {
            Self::Cities(cities) => circuit.in_cities(cities.concat()),
            Self::Wires(wires) => wires.iter().sum(),
        }
    }
}

/// Some sums over a chunk. They come out entry by entry.
#[derive(BorshSerialize)]
pub(crate) enum Tally {
    /// Each of `left` times each of `right`.
    Matrix { left: Vec<Wire>, right: Vec<Wire> },
    /// The same, where the sums could wrap. They are taken over so many rows at a time, and cut in two. All low halves come first.
    /// It must be the last tally, and no other may have stripes.
    Halves { left: Vec<Wire>, right: Vec<Wire>, rows: usize },
    /// For each city, `weight` times each of `values`.
    ByCity { cities: Vec<Vec<usize>>, weight: Wire, values: Vec<Wire> },
    /// For each entry, `weight` times each power of the driver's point.
    Drivers { axis: Axis, weight: Wire },
    /// The same for each city, where the weight is a product. That is then made once a run, and not once a row.
    DriversOfBoth { cities: Vec<Vec<usize>>, both: [Wire; 2] },
    /// For each entry, `weight` over the new rows of the drivers who hash to each of so many buckets.
    Buckets { entries: Vec<Wire>, weight: Wire, count: usize },
    /// The products of some limbs with each other, regrouped so that they can be added up without wrapping; and then
    /// each of `levels` times each number that the limbs spell.
    Cross { limbs: Vec<Wire>, levels: Basis, shape: Arc<CrossProducts> },
    /// Those of the products that must be summed a stripe at a time.
    Stripes { limbs: Vec<Wire>, shape: Arc<CrossProducts> },
    /// Either of those two, as `weight` times each of some [stored products](crate::stored_products).
    StoredCross { weight: Wire, products: Vec<Wire>, shape: Arc<CrossProducts>, is_striped: bool },
    /// The power sums by which a study is audited. It must be the only tally.
    BothSides(BothSides),
}

impl Tally {
    pub fn wires(&self) -> Vec<&Wire> {
        match self {
            Self::Matrix { left, right }
            | Self::Halves { left, right, .. }
            | Self::Cross { limbs: left, levels: Basis { wires: right, .. }, .. } => left.iter().chain(right).collect(),
            Self::ByCity { weight, values: wires, .. }
            | Self::StoredCross { products: wires, weight, .. }
            | Self::Buckets { entries: wires, weight, .. }
            | Self::Drivers { axis: Axis::Wires(wires), weight } => wires.iter().chain([weight]).collect(),
            Self::Drivers { axis: Axis::Cities(_), weight } => vec![weight],
            Self::DriversOfBoth { both, .. } => both.iter().collect(),
            Self::Stripes { limbs, .. } => limbs.iter().collect(),
            Self::BothSides(tally) => tally.wires(),
        }
    }

    pub fn cities(&self) -> &[Vec<usize>] {
        match self {
            Self::ByCity { cities, .. }
            | Self::BothSides(BothSides { cities, .. })
            | Self::DriversOfBoth { cities, .. }
            | Self::Drivers { axis: Axis::Cities(cities), .. } => cities,
            _ => &[],
        }
    }

    /// How many cells the home tests by it for enough drivers.
    pub fn cells_tested(&self) -> usize {
        match self {
            Self::Drivers { axis, .. } => axis.len(),
            Self::DriversOfBoth { cities, .. } => cities.len(),
            Self::BothSides(tally) => tally.cells(),
            _ => 0,
        }
    }

    /// Whether summing its rows takes a product.
    pub fn multiplies_rows(&self) -> bool {
        match self {
            Self::Drivers { axis: Axis::Cities(_), .. } => false,
            Self::Drivers { weight, .. } | Self::ByCity { weight, .. } => !weight.is_present(),
            _ => true,
        }
    }

    /// How many products it makes for each run.
    pub fn products_per_run(&self) -> usize {
        match self {
            Self::ByCity { weight, values, .. } if !weight.is_present() => {
                values.iter().filter(|value| !value.is_present()).count()
            }
            Self::DriversOfBoth { .. } => 1,
            Self::BothSides(tally) => tally.products_per_run(),
            _ => 0,
        }
    }
}

/// Where a tally's sums lie among the round's.
#[derive(Clone, Copy)]
pub(crate) struct Block {
    start: usize,
    width: usize,
}

impl Block {
    pub fn entry(self, entry: usize) -> std::ops::Range<usize> {
        self.start + entry * self.width..self.start + (entry + 1) * self.width
    }
}

/// The number of a tally, and some of its cities.
pub(crate) type Stretch<'a> = (usize, &'a [Vec<usize>]);

/// So many cities take about as much memory as the rest of what a run needs.
const CITIES_AT_ONCE: usize = 128;

/// All that partitions do in a round.
#[derive(BorshSerialize)]
pub(crate) struct Tallies {
    pub circuit: Circuit,
    pub list: Vec<Tally>,
    /// Where the sums of each of those lie.
    #[borsh(skip)]
    pub places: Vec<std::ops::Range<usize>>,
    /// The columns that are left for the next round.
    pub keeps: Vec<Wire>,
    /// How many power sums the enough-drivers test takes.
    pub powers: usize,
    /// How many sums there are in all.
    pub len: usize,
}

impl Tallies {
    pub fn new(circuit: Circuit, powers: usize) -> Self {
        Self { circuit, list: Vec::new(), places: Vec::new(), keeps: Vec::new(), powers, len: 0 }
    }

    pub fn reserve(&mut self, entries: usize, width: usize) -> Block {
        // Each entry's place is listed, and perhaps searched.
        spend(8 * entries);
        self.len += entries * width;
        Block { start: self.len - entries * width, width }
    }

    pub fn push(&mut self, tally: Tally, entries: usize, width: usize) -> Block {
        if entries * width > 0 {
            self.list.push(tally);
            self.places.push(self.len..self.len + entries * width);
        }
        self.reserve(entries, width)
    }

    /// For each entry of the axis, the sum of `weight` times each value.
    pub fn sums(&mut self, axis: &Axis, weight: &Wire, values: Vec<Wire>) -> Block {
        let width = values.len();
        let tally = match axis {
            Axis::Cities(cities) => Tally::ByCity { cities: cities.clone(), weight: weight.clone(), values },
            Axis::Wires(entries) => {
                // A product has two sides and there are three factors, so the weight goes into the narrower side.
                let gates = |side: &[Wire]| side.iter().filter(|wire| !wire.is_present()).count();
                let (mut left, mut right) = (entries.clone(), values);
                let narrower = if gates(&left) <= gates(&right) { &mut left } else { &mut right };
                narrower.iter_mut().for_each(|wire| *wire = self.circuit.times(weight, wire));
                Tally::Matrix { left, right }
            }
        };
        self.push(tally, axis.len(), width)
    }

    /// The low halves of the sums of each of `left` times each of `right`, and then the high ones. So many rows' sums must have room.
    pub fn halves(&mut self, left: Vec<Wire>, right: Vec<Wire>, rows: usize) -> Block {
        let (entries, width) = (2 * left.len(), right.len());
        self.push(Tally::Halves { left, right, rows }, entries, width)
    }

    /// For each entry of the axis, the power sums of the drivers of the rows on which `weight` is 1.
    pub fn drivers(&mut self, axis: &Axis, weight: &Wire) -> Block {
        let tally = match axis {
            Axis::Wires(entries) if entries[..] == [Wire::present()] => {
                Tally::Drivers { axis: Axis::Wires(vec![weight.clone()]), weight: Wire::present() }
            }
            _ => Tally::Drivers { axis: axis.clone(), weight: weight.clone() },
        };
        self.push(tally, axis.len(), self.powers)
    }

    /// The same for each of some cities, on the rows where both of two wires are 1.
    pub fn drivers_of_both(&mut self, cities: &[Vec<usize>], both: [Wire; 2]) -> Block {
        self.push(Tally::DriversOfBoth { cities: cities.to_vec(), both }, cities.len(), self.powers)
    }

    /// For each entry of an axis that is not the cities, how many new rows of weight 1 are in each bucket of drivers.
    pub fn buckets(&mut self, axis: &Axis, weight: &Wire, count: usize) -> Block {
        let Axis::Wires(entries) = axis.clone() else { unreachable!("no standard question sums by city") };
        self.push(Tally::Buckets { entries, weight: weight.clone(), count }, axis.len(), count)
    }

    /// The sums of the products of some numbers, given as their limbs; those of each level with each number; and those
    /// of the stripes.
    pub fn cross(&mut self, limbs: Vec<Wire>, levels: Vec<Wire>, shape: &Arc<CrossProducts>) -> [Block; 3] {
        let (striped, count) = (shape.striped_limbs().into_iter().map(|at| limbs[at].clone()).collect(), levels.len());
        let cross = self.push(Tally::Cross { limbs, levels: Basis::new(levels), shape: shape.clone() }, 1, shape.len());
        let by_level = self.reserve(count, shape.numbers());
        [cross, by_level, self.push(Tally::Stripes { limbs: striped, shape: shape.clone() }, 1, shape.splits())]
    }

    /// The tallies' cities in order, in the stretches that are read together. That is all at once, if each would else be read over twice.
    pub fn stretches_of_cities(&self) -> Vec<Vec<Stretch<'_>>> {
        let whole = self.list.iter().map(Tally::cities).enumerate().filter(|(_, cities)| !cities.is_empty());
        let sets = whole.clone().flat_map(|(_, cities)| cities);
        if sets.clone().count() > 2 * BTreeSet::from_iter(sets).len() {
            return vec![whole.collect()];
        }
        whole.flat_map(|(tally, cities)| cities.chunks(CITIES_AT_ONCE).map(move |some| vec![(tally, some)])).collect()
    }

    /// The wires that are summed or kept.
    pub fn wires(&self) -> impl Iterator<Item = &Wire> {
        self.list.iter().flat_map(Tally::wires).chain(&self.keeps)
    }
}
