//! A circuit on a chunk's shares, a layer a step. Nothing is opened here but values under fresh masks.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_committee::gadget::{Masks, Subtraction};
use ledgerline_committee::{Context, Halt, Lender};
use ledgerline_query::PRESENT;
use ledgerline_sharing::{Factor, Field, Fp, Product, Runs, Shares, vector};

use crate::circuit::Circuit;
use crate::wire::{Part, Source, Wire};
use crate::{Chunk, Fetched, Reader, Wanted};

pub(crate) type Column<'a> = Cow<'a, [Fp]>;

/// A chunk, with the columns that have been worked out for it.
#[derive(Clone, Copy)]
pub(crate) struct Rows<'a> {
    pub chunk: &'a Chunk,
    pub reader: Reader<'a>,
    pub derived: &'a [Arc<Shares>],
    pub kept: &'a [Shares],
}

impl<'a> From<&'a Chunk> for Rows<'a> {
    fn from(chunk: &'a Chunk) -> Self {
        Self { chunk, reader: &|_| unreachable!("the chunk holds all that is read"), derived: &[], kept: &[] }
    }
}

/// This member's shares of every source, but for the stored columns that are still to be [read](Self::reading).
pub(crate) struct Values<'a> {
    rows: Rows<'a>,
    circuit: &'a Circuit,
    /// Of the runs.
    pub lengths: Vec<usize>,
    made: Arc<Made>,
    read: Fetched,
}

#[derive(Default)]
struct Made {
    /// For each of the circuit's sets, whether each run's city is in it.
    in_sets: Vec<Shares>,
    /// Stored columns that the chunk does not hold, and these values do.
    held: BTreeMap<usize, Shares>,
    gates: Vec<Shares>,
    opened: BTreeMap<usize, Opened>,
}

/// The left sides of the terms of a family of gates, and the right ones, each with whether it is by run.
type Sides<'a> = (Vec<Column<'a>>, Vec<(Column<'a>, bool)>);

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
        Self::holding(cx, circuit, (rows, BTreeSet::new()), masks).await
    }

    /// The same, with some stored columns read first, and held for as long as these values are.
    pub async fn holding(
        cx: &mut Context,
        circuit: &'a Circuit,
        (rows, columns): (Rows<'a>, BTreeSet<usize>),
        masks: &mut Masks,
    ) -> Result<Self, Halt> {
        let mut values = Self {
            rows,
            circuit,
            lengths: rows.chunk.runs.iter().map(|run| run.rows).collect(),
            made: Arc::default(),
            read: Fetched::default(),
        };
        let wires = Vec::from_iter(columns.iter().map(|&column| Wire::of(Source::Stored(column))));
        let mut first = values.reading(&values.wanted(&wires, &circuit.city_sets))?;
        let in_sets = first.cities(&circuit.city_sets).into_iter().map(|set| set.into_owned().into()).collect();
        let held =
            columns.into_iter().zip(&wires).filter_map(|(at, wire)| Some((at, first.read.of_trips.remove(wire)?)));
        let (held, gates) = (held.collect(), vec![Shares::default(); circuit.gates.len()]);
        drop(first);
        *values.made() = Made { in_sets, held, gates, opened: BTreeMap::new() };
        masks.top_up(cx, circuit.masks(rows.chunk.rows())).await?;
        let mut layers = BTreeMap::<_, [Vec<usize>; 2]>::new();
        circuit.gates.iter().enumerate().for_each(|(at, gate)| layers.entry(gate.layer).or_default()[0].push(at));
        circuit.packs.iter().enumerate().for_each(|(at, pack)| layers.entry(pack.layer).or_default()[1].push(at));
        for [gates, packs] in layers.into_values() {
            if packs.is_empty() { values.multiply(cx, gates).await? } else { values.open(cx, packs, masks).await? }
        }
        Ok(values)
    }

    fn made(&mut self) -> &mut Made {
        Arc::get_mut(&mut self.made).expect("what is read for a step is dropped within it")
    }

    fn held(&self, column: usize) -> Option<&Shares> {
        self.rows.chunk.columns.get(&column).or_else(|| self.made.held.get(&column))
    }

    /// What the chunk does not hold of some wires and some sets of cities.
    pub fn wanted<'w>(
        &self,
        wires: impl IntoIterator<Item = &'w Wire>,
        sets: impl IntoIterator<Item = &'w Vec<usize>>,
    ) -> Wanted {
        let (cities, mut wanted) = (&self.rows.chunk.cities, Wanted::default());
        let unheld = |source: Source| source.column().filter(|&column| self.held(column).is_none());
        for wire in wires {
            let term =
                |(source, weight)| Some((unheld(source).filter(|_| matches!(source, Source::Stored(_)))?, weight));
            let alone = |column| (Wire::of(Source::Stored(column)), vec![(column, Fp::ONE)]);
            match wire.terms().map(term).collect() {
                Some(sum) if *wire != Wire::ZERO => _ = wanted.of_trips.insert(wire.clone(), sum),
                _ => wanted.of_trips.extend(wire.terms().filter_map(|(source, _)| unheld(source)).map(alone)),
            }
        }
        let sets = sets.into_iter().filter(|set| set.iter().any(|city| !cities.contains_key(city)));
        wanted.of_headers.extend(sets.map(|set| (set.clone(), set.iter().map(|&city| (city, Fp::ONE)).collect())));
        wanted
    }

    /// The same values, and those too.
    pub fn reading(&self, wanted: &Wanted) -> Result<Self, Halt> {
        let read = if wanted.is_empty() { Fetched::default() } else { (self.rows.reader)(wanted)? };
        Ok(Self { lengths: self.lengths.clone(), made: self.made.clone(), read, ..*self })
    }

    fn sides(&self, families: &[Vec<usize>]) -> Vec<Sides<'_>> {
        let gates = &self.circuit.gates;
        let factor = |wire: &Wire| if wire.is_by_run() { self.of_each_run(wire).into() } else { self.wire(wire) };
        let sides = |family: &Vec<usize>| {
            let lefts = self.wires(gates[family[0]].terms.iter().map(|(a, _)| a));
            let rights = family.iter().flat_map(|&gate| &gates[gate].terms).map(|(_, b)| (factor(b), b.is_by_run()));
            (lefts, Vec::from_iter(rights))
        };
        families.iter().map(sides).collect()
    }

    fn products<'s>(&'s self, sides: &'s [Sides]) -> Vec<Product<'s>> {
        let product = |(lefts, rights): &'s Sides| {
            if rights.len() > lefts.len() {
                return Product::new(vec![&lefts[0]], rights.iter().map(|(b, _)| &b[..]).collect(), Runs::Each);
            }
            Product::sum_each(lefts.iter().zip(rights).map(|(a, (b, by_run))| {
                (&a[..], if *by_run { Factor::ByRun(b, &self.lengths) } else { Factor::ByRow(b) })
            }))
        };
        sides.iter().map(product).collect()
    }

    async fn multiply(&mut self, cx: &mut Context, due: Vec<usize>) -> Result<(), Halt> {
        let terms = due.iter().flat_map(|&gate| &self.circuit.gates[gate].terms);
        let (wanted, families) = (self.wanted(terms.flat_map(|(a, b)| [a, b]), []), self.circuit.families(due));
        let made = if wanted.is_empty() {
            cx.multiply(&self.products(&self.sides(&families))).await?
        } else {
            let lender: &mut Lender =
                &mut |take| self.reading(&wanted).map(|values| take(&self.products(&values.sides(&families))));
            cx.multiply_lent(lender).await?
        };
        for (family, made) in families.into_iter().zip(made) {
            let each = if family.len() == 1 { vec![made] } else { made.pieces(family.len()) };
            family.into_iter().zip(each).for_each(|(gate, shares)| self.made().gates[gate] = shares);
        }
        Ok(())
    }

    async fn open(&mut self, cx: &mut Context, due: Vec<usize>, masks: &mut Masks) -> Result<(), Halt> {
        let packs = || due.iter().map(|&pack| &self.circuit.packs[pack]);
        let numbers = self.columns(&Vec::from_iter(packs().map(|pack| pack.of.clone())))?;
        let columns = Vec::from_iter(numbers.iter().zip(packs()).map(|(of, pack)| (&of[..], pack.digits)));
        let subtractions = masks.decompose(cx, &columns).await?;
        for (pack, subtraction) in due.into_iter().zip(subtractions) {
            self.made().opened.insert(pack, Opened { rough_shifts: subtraction.rough_shifts(), subtraction });
        }
        Ok(())
    }

    pub fn wire(&self, wire: &Wire) -> Column<'_> {
        let Rows { chunk, derived, kept, .. } = self.rows;
        if let Some(read) = self.read.of_trips.get(wire) {
            return Column::Borrowed(read);
        }
        let stored =
            |column| self.held(column).unwrap_or_else(|| &self.read.of_trips[&Wire::of(Source::Stored(column))]);
        let source = |source| match source {
            Source::Stored(column) => Column::Borrowed(stored(column)),
            Source::Gate(gate) => Column::Borrowed(&self.made.gates[gate]),
            Source::Masked(pack, place, part) => Column::Borrowed(self.made.opened[&pack].column(place as usize, part)),
            Source::One => vec![Fp::ONE; chunk.rows()].into(),
            Source::Derived(column) => Column::Borrowed(&derived[column]),
            Source::Kept(column) => Column::Borrowed(&kept[column]),
            Source::Cells(set) if !chunk.secret_cells.is_empty() => {
                let cells = chunk.secret_cells.iter().zip(&self.circuit.cell_sets[set]).filter(|(_, is_in)| **is_in);
                Shares::sum(&Vec::from_iter(cells.map(|(cell, _)| &cell[..]))).into_vec().into()
            }
            Source::Cells(set) => chunk.cells.iter().map(|&cell| Fp::from(self.circuit.cell_sets[set][cell])).collect(),
            Source::Cities(set) => self.spread(&self.made.in_sets[set]).into(),
            Source::New | Source::NewAfter(_) => {
                let is_early = |saved| matches!(source, Source::NewAfter(position) if saved <= position);
                let is_new = Vec::from_iter(chunk.runs.iter().map(|run| Fp::from(!run.is_old && !is_early(run.saved))));
                vector::times(stored(PRESENT), &self.spread(&is_new)).into()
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
        let sets = wire.terms().filter_map(|(of, weight)| {
            if let Source::Cities(set) = of {
                Some(Shares::combine(&[weight], &[&self.made.in_sets[set]]))
            } else {
                None
            }
        });
        sets.fold(Shares::zeros(self.lengths.len()), |sum, set| sum + &set).into_vec()
    }

    pub fn wires<'w>(&self, wires: impl IntoIterator<Item = &'w Wire>) -> Vec<Column<'_>> {
        wires.into_iter().map(|wire| self.wire(wire)).collect()
    }

    /// Some wires, to be held.
    pub fn columns(&self, wires: &[Wire]) -> Result<Vec<Shares>, Halt> {
        let values = self.reading(&self.wanted(wires, []))?;
        Ok(wires.iter().map(|wire| values.wire(wire).into_owned().into()).collect())
    }

    /// For each set of cities, whether each run is in it.
    pub fn cities(&self, sets: &[Vec<usize>]) -> Vec<Column<'_>> {
        let column = |set: &Vec<usize>| match set[..] {
            _ if let Some(read) = self.read.of_headers.get(set) => Column::Borrowed(read),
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
