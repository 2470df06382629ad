//! A circuit on a chunk's shares, a layer a step. Nothing is opened here but values under fresh masks.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_committee::gadget::{Masks, Subtraction};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::PRESENT;
use ledgerline_sharing::{Factor, Field, Fp, Product, Runs, Shares, vector};

use crate::Chunk;
use crate::circuit::Circuit;
use crate::wire::{Part, Source, Wire};

pub(crate) type Column<'a> = Cow<'a, [Fp]>;

/// A chunk, with the columns that have been worked out for it.
#[derive(Clone, Copy)]
pub(crate) struct Rows<'a> {
    pub chunk: &'a Chunk,
    pub derived: &'a [Arc<Shares>],
    pub kept: &'a [Shares],
}

impl<'a> From<&'a Chunk> for Rows<'a> {
    fn from(chunk: &'a Chunk) -> Self {
        Self { chunk, derived: &[], kept: &[] }
    }
}

/// This member's shares of every source.
pub(crate) struct Values<'a> {
    rows: Rows<'a>,
    circuit: &'a Circuit,
    /// Of the runs.
    pub lengths: Vec<usize>,
    gates: Vec<Shares>,
    opened: BTreeMap<usize, Opened>,
}

/// A pack that has been opened.
struct Opened {
    subtraction: Subtraction,
    rough_shifts: Vec<Shares>,
}

impl Opened {
    fn column(&self, place: usize, part: Part) -> &[Fp] {
        let Subtraction { borrow, places } = &self.subtraction;
        match part {
            Part::Above => &self.rough_shifts[place],
            Part::Difference(value) => &places[place].differences[usize::from(value)],
            Part::Generates => &places[place].generates,
            Part::Borrow => borrow,
        }
    }
}

impl<'a> Values<'a> {
    /// Runs the circuit. Masks that are lacking are made first, all at once.
    pub async fn new(cx: &mut Context, circuit: &'a Circuit, rows: Rows<'a>, masks: &mut Masks) -> Result<Self, Halt> {
        let mut values = Self {
            rows,
            circuit,
            lengths: rows.chunk.runs.iter().map(|run| run.rows).collect(),
            gates: vec![Shares::default(); circuit.gates.len()],
            opened: BTreeMap::new(),
        };
        masks.top_up(cx, circuit.masks(rows.chunk.rows())).await?;
        let mut layers = BTreeMap::<_, [Vec<usize>; 2]>::new();
        circuit.gates.iter().enumerate().for_each(|(at, gate)| layers.entry(gate.layer).or_default()[0].push(at));
        circuit.packs.iter().enumerate().for_each(|(at, pack)| layers.entry(pack.layer).or_default()[1].push(at));
        for [gates, packs] in layers.into_values() {
            if packs.is_empty() { values.multiply(cx, gates).await? } else { values.open(cx, packs, masks).await? }
        }
        Ok(values)
    }

    async fn multiply(&mut self, cx: &mut Context, due: Vec<usize>) -> Result<(), Halt> {
        let (gates, families) = (&self.circuit.gates, self.circuit.families(due));
        let factor = |wire: &Wire| if wire.is_by_run() { self.of_each_run(wire).into() } else { self.wire(wire) };
        let sides = |family: &Vec<usize>| {
            let lefts = self.wires(gates[family[0]].terms.iter().map(|(a, _)| a));
            let rights = family.iter().flat_map(|&gate| &gates[gate].terms).map(|(_, b)| (factor(b), b.is_by_run()));
            (lefts, Vec::from_iter(rights))
        };
        let sides = Vec::from_iter(families.iter().map(sides));
        let products = Vec::from_iter(sides.iter().map(|(lefts, rights)| {
            if rights.len() > lefts.len() {
                return Product::new(vec![&lefts[0]], rights.iter().map(|(b, _)| &b[..]).collect(), Runs::Each);
            }
            Product::sum_each(lefts.iter().zip(rights).map(|(a, (b, by_run))| {
                (&a[..], if *by_run { Factor::ByRun(b, &self.lengths) } else { Factor::ByRow(b) })
            }))
        }));
        let made = cx.multiply(&products).await?;
        for (family, made) in families.into_iter().zip(made) {
            let each = if family.len() == 1 { vec![made] } else { made.pieces(family.len()) };
            family.into_iter().zip(each).for_each(|(gate, shares)| self.gates[gate] = shares);
        }
        Ok(())
    }

    async fn open(&mut self, cx: &mut Context, due: Vec<usize>, masks: &mut Masks) -> Result<(), Halt> {
        let packs = || due.iter().map(|&pack| &self.circuit.packs[pack]);
        let numbers = self.wires(packs().map(|pack| &pack.of));
        let columns = Vec::from_iter(numbers.iter().zip(packs()).map(|(of, pack)| (&of[..], pack.digits)));
        let subtractions = masks.decompose(cx, &columns).await?;
        for (pack, subtraction) in due.into_iter().zip(subtractions) {
            self.opened.insert(pack, Opened { rough_shifts: subtraction.rough_shifts(), subtraction });
        }
        Ok(())
    }

    pub fn wire(&self, wire: &Wire) -> Column<'_> {
        let Rows { chunk, derived, kept } = self.rows;
        if let Some(combined) = chunk.combined.get(wire) {
            return Column::Borrowed(combined);
        }
        let source = |source| match source {
            Source::Stored(column) => Column::Borrowed(&chunk.columns[&column]),
            Source::Gate(gate) => Column::Borrowed(&self.gates[gate]),
            Source::Masked(pack, place, part) => Column::Borrowed(self.opened[&pack].column(place as usize, part)),
            Source::One => vec![Fp::ONE; chunk.rows()].into(),
            Source::Derived(column) => Column::Borrowed(&derived[column]),
            Source::Kept(column) => Column::Borrowed(&kept[column]),
            Source::Cells(set) => chunk.cells.iter().map(|&cell| Fp::from(self.circuit.cell_sets[set][cell])).collect(),
            Source::Cities(set) => self.spread(&self.in_set(set)).into(),
            Source::New | Source::NewAfter(_) => {
                let is_early = |saved| matches!(source, Source::NewAfter(position) if saved <= position);
                let is_new = Vec::from_iter(chunk.runs.iter().map(|run| Fp::from(!run.is_old && !is_early(run.saved))));
                vector::times(&chunk.columns[&PRESENT], &self.spread(&is_new)).into()
            }
        };
        let (mut columns, weights): (Vec<_>, Vec<_>) = wire.terms().map(|(of, weight)| (source(of), weight)).unzip();
        match weights[..] {
            [] => vec![Fp::ZERO; chunk.rows()].into(),
            [Fp::ONE] => columns.remove(0),
            _ => Shares::combine(&weights, &columns).into_vec().into(),
        }
    }

    /// A wire that reads only the city, with an element for each run.
    fn of_each_run(&self, wire: &Wire) -> Vec<Fp> {
        let sets =
            wire.terms().filter_map(
                |(of, weight)| if let Source::Cities(set) = of { Some(self.in_set(set) * weight) } else { None },
            );
        sets.fold(Shares::zeros(self.lengths.len()), |sum, set| sum + &set).into_vec()
    }

    /// For each run, whether its city is in one of the circuit's sets.
    fn in_set(&self, set: usize) -> Shares {
        self.in_any(&self.circuit.city_sets[set])
    }

    pub fn wires<'w>(&self, wires: impl IntoIterator<Item = &'w Wire>) -> Vec<Column<'_>> {
        wires.into_iter().map(|wire| self.wire(wire)).collect()
    }

    /// For each set of cities, whether each run is in it.
    pub fn cities(&self, sets: &[Vec<usize>]) -> Vec<Column<'_>> {
        let column = |set: &Vec<usize>| match set[..] {
            [city] => Column::Borrowed(&self.rows.chunk.cities[&city]),
            _ => self.in_any(set).into_vec().into(),
        };
        sets.iter().map(column).collect()
    }

    fn in_any(&self, cities: &[usize]) -> Shares {
        Shares::sum(&Vec::from_iter(cities.iter().map(|city| Column::Borrowed(&self.rows.chunk.cities[city]))))
    }

    /// Gives each row its run's element.
    pub fn spread(&self, by_run: &[Fp]) -> Vec<Fp> {
        vector::spread(by_run, &self.lengths)
    }

    pub fn by_run(&self, wire: &Wire) -> Shares {
        vector::sum_runs(&self.wire(wire), &self.lengths).into()
    }
}
