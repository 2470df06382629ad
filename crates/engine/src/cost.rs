//! What a pass costs, and so how large its chunks may be.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::{Add, Mul};

use ledgerline_committee::gadget::DIGITS;

use crate::ChunkLimit;
use crate::circuit::{Circuit, Gate};
use crate::pass::Pass;
use crate::prepare::Preparation;
use crate::rollup::Rollup;
use crate::tally::{Axis, Stretch, Tallies, Tally};
use crate::wire::{Source, Wire};

/// What one attempt may hold for its rows, and for its runs, in elements: 48 MB and 24 MB.
const ROW_BUDGET: usize = 6 << 20;
const RUN_BUDGET: usize = 3 << 20;
/// With masks an attempt has many steps, each with its signatures. It may hold 88 MB, to spread them over more rows.
pub(crate) const BUDGET_WITH_MASKS: usize = 11 << 20;
/// That of drivers whose trips are freed first. Five such attempts fit in the window, and so seven where crews go round.
const BUDGET_BY_TURNS: usize = 17 << 19;
/// Roughly what a king holds for an output while it is made: the pieces and the sums that it got, and the fold's weights.
pub(crate) const HELD_FOR_AN_OUTPUT: usize = 9;
/// Of that, what it holds until the proof: the result, and the pieces that it sent and got.
const UNPROVED_OF_AN_OUTPUT: usize = 4;
/// And what it holds until the attempt ends, in case a latecomer asks for what it sent.
const KEPT_OF_AN_OUTPUT: usize = 3;
/// A term's two sides wait for the proof in the extension field.
pub(crate) const HELD_FOR_A_TERM: usize = 4;
/// A mask has three products for each digit. Making a digit leaves six elements, and opening it takes nine. The
/// rest is for the slice that is being made.
pub(crate) const MASK: Load = Load { held: 20 * DIGITS, spared: 0, read: 0, products: 3 * DIGITS, masks: 1.0 };
/// Enough for rows to share masks with none left over.
const MANY_ROWS: usize = 960;
pub(crate) const PRODUCT: Load = Load { held: HELD_FOR_AN_OUTPUT, spared: 0, read: 0, products: 1, masks: 0.0 };

/// What a job costs if every cell is published and its quantiles lie in the usual range.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cost {
    /// Passes over the rows.
    pub rounds: usize,
    /// Products that need traffic, for each row, over all rounds. Those that go into masks are among them.
    pub products_per_row: usize,
    /// The same for each run of a logbook. What is done once for each driver is counted here too.
    pub products_per_run: usize,
    /// Masks that partitions make and spend, for each row.
    pub masks_per_row: f64,
    /// The same for each run.
    pub masks_per_run: f64,
    /// Sums that each chunk makes and each partition transfers, over all rounds.
    pub sums: usize,
    /// Masks that the home spends at least, on comparisons and carries.
    pub comparisons: usize,
}

/// What one row, run or driver takes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    /// Elements in memory.
    pub held: usize,
    /// Of those, the ones that a chunk of short drivers does without.
    pub spared: usize,
    /// And the ones that are held only while a row's are not, if it is a run or a driver, and the other way round.
    pub read: usize,
    pub products: usize,
    pub masks: f64,
}

fn held(elements: usize) -> Load {
    Load { held: elements, ..Load::default() }
}

impl Load {
    /// A short driver's, in a chunk that is cut for any.
    fn with_room_for(self, any: Self) -> Self {
        Self { held: any.held, spared: any.held.saturating_sub(self.held), ..self }
    }

    /// The same, after something that has held so many elements and freed them.
    fn after_freeing(self, elements: usize) -> Self {
        let [held, if_short] = [false, true].map(|is_short| self.held_by(is_short).max(elements));
        Self { held, spared: held - if_short, ..self }
    }

    pub fn held_by(self, short_drivers: bool) -> usize {
        self.held - if short_drivers { self.spared } else { 0 }
    }
}

impl Add for Load {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self {
            held: self.held + other.held,
            spared: self.spared + other.spared,
            read: self.read + other.read,
            products: self.products + other.products,
            masks: self.masks + other.masks,
        }
    }
}

impl Mul<usize> for Load {
    type Output = Self;
    fn mul(self, times: usize) -> Self {
        Self {
            held: self.held * times,
            spared: self.spared * times,
            read: self.read * times,
            products: self.products * times,
            masks: self.masks * times as f64,
        }
    }
}

/// The load of a row, of a run and of a driver.
#[derive(Clone, Copy, Default)]
pub(crate) struct Loads {
    pub row: Load,
    pub run: Load,
    pub driver: Load,
}

impl Add for Loads {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { row: self.row + other.row, run: self.run + other.run, driver: self.driver + other.driver }
    }
}

impl Circuit {
    pub fn load(&self) -> Load {
        let families = self.families((0..self.gates.len()).collect());
        let terms = families
            .iter()
            .flat_map(|family| &self.gates[family[0]].terms)
            .filter(|(_, factor)| !factor.is_by_run())
            .count();
        // Each opening brings a proof, which frees what has waited for one.
        let phases = BTreeSet::from_iter(self.packs.iter().map(|pack| pack.layer)).len().max(1);
        let passing = self.gates.len() * (HELD_FOR_AN_OUTPUT - KEPT_OF_AN_OUTPUT) + terms * (HELD_FOR_A_TERM + 1);
        let masks = self.masks(MANY_ROWS) as f64 / MANY_ROWS as f64;
        let [held_for_masks, products] = [MASK.held, MASK.products].map(|it| (it as f64 * masks).ceil() as usize);
        Load { held: KEPT_OF_AN_OUTPUT, ..PRODUCT } * self.gates.len()
            + held(passing / phases)
            + Load { held: held_for_masks, products, masks, ..Load::default() }
    }

    /// If it has no packs, and its columns are read late: what waits for the proof, and the most that one layer takes besides.
    fn held_if_read_late(&self) -> [usize; 2] {
        let (mut waiting, mut layers) = (0, BTreeMap::<_, usize>::new());
        for family in self.families((0..self.gates.len()).collect()) {
            let Gate { terms, layer } = &self.gates[family[0]];
            let by_row = terms.iter().filter(|(_, factor)| !factor.is_by_run()).count();
            waiting += family.len() * UNPROVED_OF_AN_OUTPUT + by_row * HELD_FOR_A_TERM;
            *layers.entry(layer).or_default() +=
                terms.len() + family.len() * (by_row + HELD_FOR_AN_OUTPUT - UNPROVED_OF_AN_OUTPUT);
        }
        [waiting, layers.into_values().max().unwrap_or(0)]
    }

    /// How many of the columns that the round before kept it reads.
    fn restored(&self) -> usize {
        let sources = self.gates.iter().flat_map(|gate| &gate.terms).flat_map(|(a, b)| a.terms().chain(b.terms()));
        sources.map(|(of, _)| if let Source::Kept(at) = of { at + 1 } else { 0 }).max().unwrap_or(0)
    }
}

impl Tallies {
    pub fn loads(&self) -> Loads {
        let worked_out = |tally: &Tally| tally.wires().into_iter().filter(|wire| !wire.is_a_column()).count();
        let for_tally = |tally: &Tally| match tally {
            Tally::Drivers { axis: Axis::Wires(_), weight } if weight.is_present() => 0,
            _ => worked_out(tally) + HELD_FOR_A_TERM * usize::from(tally.multiplies_rows()),
        };
        let restored = self.circuit.restored();
        let for_tallies: usize = self.list.iter().map(for_tally).sum();
        let row = self.circuit.load()
            + held(1 + self.circuit.columns(self.wires()).len() + restored + self.keeps.len() + for_tallies);
        let run = PRODUCT * self.list.iter().map(Tally::products_per_run).sum();
        Loads {
            row,
            run: run + held(self.cities().len() + self.powers * (1 + self.list.len())),
            driver: Load::default(),
        }
    }
}

impl Rollup {
    /// The most subtotals that a piece leaves.
    fn subtotals_len(&self) -> usize {
        self.subtotals_of(usize::MAX)
    }

    /// How many it leaves of a driver with so many runs.
    pub fn subtotals_of(&self, runs: usize) -> usize {
        let slots = if self.by_city { runs.min(self.subject.format.schema().cities().len()) } else { 1 };
        slots * self.lanes.len() * self.width()
    }

    /// What each row takes before it is summed.
    pub fn row_load(&self) -> Load {
        self.circuit.load() + held(self.columns().len() + self.lanes.len() + self.sums.len() + HELD_FOR_A_TERM)
    }

    /// The same as [`Self::loads`], where nothing else reads its rows. If what follows opens anything, they are freed before most of that.
    fn first_loads(&self, mut after: Loads) -> Loads {
        let cities = if self.by_city { self.subject.format.schema().cities().len() } else { 0 };
        // Its result shares the headers.
        after.run.held = after.run.held.saturating_sub(cities).max(after.run.spared);
        let Loads { mut row, mut run, mut driver } = self.loads(after);
        if after.row.masks > 0.0 {
            row.read = row.held - KEPT_OF_AN_OUTPUT * self.circuit.gates.len();
            let slot = if self.by_city { &mut run } else { &mut driver };
            slot.read = slot.held_by(true) - cities - (MASK.held as f64 * slot.masks / 2.0) as usize;
        }
        Loads { row, run, driver }
    }

    /// Its own loads, with those of what is done to its result.
    fn loads(&self, after: Loads) -> Loads {
        let (lanes, sums, row) = (self.lanes.len(), self.width(), self.row_load());
        let own = PRODUCT * (lanes * sums * usize::from(self.multiplies())) + held(lanes * sums);
        let (slot, cities) = (own + after.row * lanes + after.run, self.subject.format.schema().cities().len());
        if self.by_city {
            // Any opening brings a proof, which frees what comparing the runs' cities took.
            let merging = (1 + HELD_FOR_A_TERM) * cities;
            let run = if slot.masks > 0.0 { slot.after_freeing(merging) } else { slot + held(merging) };
            Loads { row, run: run + held(cities), ..after }
        } else {
            Loads {
                row,
                run: held(1 + self.circuit.city_sets.iter().map(Vec::len).sum::<usize>()),
                driver: slot + after.driver,
            }
        }
    }
}

impl Preparation {
    /// That of a row, after any rollup.
    pub fn load(&self, is_short: bool) -> Load {
        let any = self.circuit.load();
        let own = self.for_short.as_ref().filter(|_| is_short).map_or(any, |(circuit, _)| circuit.load());
        own.with_room_for(any) + held(self.circuit.columns(self.columns.iter()).len() + self.columns.len())
    }
}

impl Pass {
    /// Its loads, with the preparation or without, and for short drivers or any. Where a partition has many, most are short.
    /// Every row is taken to have its derived columns.
    pub fn loads(&self, prepares: bool, is_short: bool) -> Loads {
        let loads = self.loads_of_prepared(prepares, is_short);
        match &self.preparation.rollup {
            Some(rollup) if prepares => rollup.first_loads(loads),
            Some(rollup) => Loads { run: loads.row * rollup.lanes.len() + loads.run, ..Loads::default() },
            None => loads,
        }
    }

    /// The same for drivers who are taken [a trip at a time](crate::sparse), if any are.
    pub fn sparse_loads(&self, prepares: bool) -> Option<Loads> {
        Some(self.sparse()?.sparse_loads(self.loads_of_prepared(prepares, true), prepares))
    }

    /// What a pool takes at most, whichever of those two its drivers are. The others' cells are then spread over many rows.
    pub fn loads_of_any(&self, prepares: bool) -> Loads {
        let dense = self.loads(prepares, true);
        let Some((sparse, rollup)) = self.sparse_loads(prepares).zip(self.sparse()) else { return dense };
        let spread = dense.row.products + (dense.run + dense.driver).products / rollup.sparse_rows;
        Loads { row: Load { products: sparse.row.products.max(spread), ..sparse.row }, ..sparse }
    }

    /// Those of its rows after any rollup.
    fn loads_of_prepared(&self, prepares: bool, is_short: bool) -> Loads {
        let (preparation, mut loads) = (&self.preparation, self.tallies.loads());
        if let Some((rollup, tallies)) = &self.distinct {
            loads = loads + rollup.loads(tallies.loads());
        }
        if prepares {
            loads.row = loads.row + preparation.load(is_short);
        }
        if self.reads_late() { self.read_late(loads, prepares) } else { loads }
    }

    /// The same loads, with the memory that they take if no column is held for longer than a step is computed.
    fn read_late(&self, Loads { row, run, driver }: Loads, prepares: bool) -> Loads {
        let (Self { preparation, tallies, .. }, list) = (self, &self.tallies.list);
        let circuits = || [&tallies.circuit].into_iter().chain(prepares.then_some(&preparation.circuit));
        let [waiting, layer] =
            circuits().map(Circuit::held_if_read_late).fold([0, 0], |all, own| [all[0] + own[0], all[1].max(own[1])]);
        let columns = preparation.columns.len() + tallies.circuit.restored() + tallies.keeps.len();
        let terms = HELD_FOR_A_TERM * list.iter().filter(|tally| tally.multiplies_rows()).count();
        let wires = HashSet::<&Wire>::from_iter(list.iter().flat_map(Tally::wires));
        let mixed = wires.iter().filter(|wire| wire.terms().any(|(source, _)| !matches!(source, Source::Stored(_))));
        let beside = BTreeSet::from_iter(mixed.flat_map(|wire| wire.terms()).filter_map(|(source, _)| source.column()));
        let of_a_row = layer.saturating_sub(terms).max(1 + wires.len() + beside.len());

        let cities = |together: Vec<Stretch>| BTreeSet::from_iter(together.into_iter().flat_map(|it| it.1)).len();
        let of_a_run = tallies.stretches_of_cities().into_iter().map(cities).max().unwrap_or(0);
        let sets: usize = circuits().map(|circuit| circuit.city_sets.len()).sum();
        Loads {
            row: Load { held: waiting + columns + terms + of_a_row, read: of_a_row, ..row },
            run: Load { held: run.held - tallies.cities().len() + sets + of_a_run, read: of_a_run, ..run },
            driver,
        }
    }

    /// The products that sort one driver's sums by city, at most. No cut makes them fewer.
    pub fn products_to_sort(&self) -> usize {
        let of = |rollup: &Rollup| 2 * rollup.subtotals_len();
        self.rollups().filter(|rollup| rollup.by_city).map(of).sum()
    }

    /// The elements that a member is left with until the job ends, if its partition has so many rows and runs.
    pub fn kept(&self, prepares: bool, limit: ChunkLimit, rows: usize, runs: usize) -> usize {
        let sums = limit.most_chunks(rows, runs) * self.len();
        let columns = self.tallies.keeps.len() + if prepares { self.preparation.lasting } else { 0 };
        let prepared = self.preparation.rollup.as_ref().map_or(rows, |rollup| runs * rollup.lanes.len());
        let subtotals = self.rollups().next().map_or(0, |rollup| {
            // A piece that ends for its runs has no more slots than runs.
            let (whole, slot) = (rollup.subtotals_len(), rollup.lanes.len() * rollup.width());
            2 * (rows / limit.rows * whole + (runs / limit.runs * whole).min(runs * slot))
        });
        let prepared = self.sparse().map_or(columns * prepared, |Rollup { lanes, sparse_rows, .. }| {
            let cells = if prepares && self.preparation.lasting > 0 { lanes.len() } else { 0 };
            let of_a_driver = (columns * lanes.len()).max((columns + cells) * sparse_rows);
            of_a_driver * runs.min(rows.div_ceil(*sparse_rows))
        });
        sums + prepared + subtotals + if prepares { rows * self.derived().width() } else { 0 }
    }
}

impl Loads {
    /// How many rows a chunk may have, if these are those of sparse drivers. Each has a few at least.
    pub fn most_sparse_rows(self) -> usize {
        let held = self.row.held_by(true) + (self.run + self.driver).held_by(true) / 4;
        (BUDGET_WITH_MASKS / held.max(1)).max(1)
    }

    pub fn limit(self, by_driver: bool, cities: usize) -> ChunkLimit {
        let takes_turns = by_driver && self.row.read > 0;
        let with_masks = if takes_turns { BUDGET_BY_TURNS } else { BUDGET_WITH_MASKS };
        let fit = |load: Load, budget, is_short| {
            ((if load.masks > 0.0 { with_masks } else { budget }) / load.held_by(is_short).max(1)).max(1)
        };
        ChunkLimit {
            rows: fit(self.row, ROW_BUDGET, false),
            runs: fit(self.run, RUN_BUDGET, false),
            drivers: by_driver.then(|| fit(self.driver, RUN_BUDGET, false)),
            short_runs: fit(self.run, RUN_BUDGET, true),
            short_drivers: fit(self.driver, RUN_BUDGET, true),
            sparse_rows: [0; 2],
            cities,
            closes_in_parts: false,
            stretch: 1,
        }
    }
}
