//! Packing rows and unpacking them, on shares. The circuits are the [`PackFormat`]'s.
//!
//! To unpack, each element is opened under a mask, and the subtraction that undoes the mask gives its bits. Only the elements, bits and
//! gates that the wanted columns depend on are worked out.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;

use ledgerline_committee::gadget::{DIGITS, Masks, Place, open_is_zero};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Form, Gates, PackFormat};
use ledgerline_sharing::{Fp, Product, Shares, vector};

use crate::cost::{Load, Loads, MASK, PRODUCT};
use crate::{ChunkLimit, Run};

/// A wrong pack passes each random sum of differences with chance 1/p.
const COMPARISONS: usize = 3;
/// About how many it takes to make masks, and to open something under them.
const STEPS_TO_OPEN: usize = 30;

/// Some stored columns, or other wires, by number.
pub type Unpacked = BTreeMap<usize, Shares>;

/// The part of a circuit that some of its outputs depend on.
struct Pruned<'a> {
    circuit: &'a Gates,
    outputs: Vec<usize>,
    inputs: BTreeSet<usize>,
    /// The gates' wires. Each layer reads only earlier ones.
    layers: Vec<Vec<usize>>,
}

impl<'a> Pruned<'a> {
    fn new(circuit: &'a Gates, outputs: impl IntoIterator<Item = usize>) -> Self {
        let read = |forms: &[Form]| Vec::from_iter(forms.iter().flat_map(Form::terms).map(|term| term.0));
        let outputs = Vec::from_iter(outputs);
        let mut inputs = BTreeSet::from_iter(outputs.iter().flat_map(|&at| read(&circuit.outputs[at..=at])));
        for (gate, sides) in circuit.gates.iter().enumerate().rev() {
            if inputs.contains(&(circuit.inputs + gate)) {
                inputs.extend(read(sides));
            }
        }
        let (mut layers, mut depths) = (Vec::new(), BTreeMap::new());
        for wire in inputs.split_off(&circuit.inputs) {
            let sides = read(&circuit.gates[wire - circuit.inputs]);
            let layer = sides.iter().filter_map(|it| depths.get(it)).copied().max().unwrap_or(0);
            depths.insert(wire, layer + 1);
            layers.resize(layers.len().max(layer + 1), Vec::new());
            layers[layer].push(wire);
        }
        Self { circuit, outputs, inputs, layers }
    }

    fn whole(circuit: &'a Gates) -> Self {
        Self::new(circuit, 0..circuit.outputs.len())
    }

    async fn run(&self, cx: &mut Context, rows: usize, mut wires: Unpacked) -> Result<Unpacked, Halt> {
        for layer in &self.layers {
            let gates = layer.iter().map(|wire| &self.circuit.gates[wire - self.circuit.inputs]);
            let [left, right] =
                [0, 1].map(|side| Shares::concat(gates.clone().map(|it| apply(&it[side], rows, &wires))));
            wires.extend(layer.iter().copied().zip(cx.times(&left, &right).await?.pieces(layer.len())));
        }
        Ok(self.outputs.iter().map(|&at| (at, apply(&self.circuit.outputs[at], rows, &wires))).collect())
    }

    /// For each element that it reads bits of, how many places of two bits reach the highest.
    fn places(&self) -> BTreeMap<usize, usize> {
        self.inputs.iter().map(|bit| (bit / PackFormat::STRIDE, bit % PackFormat::STRIDE / 2 + 1)).collect()
    }

    /// Runs it on the bits of packed rows.
    async fn unpack(&self, cx: &mut Context, elements: &[Shares]) -> Result<Unpacked, Halt> {
        let (rows, places) = (elements[0].len(), self.places());
        if rows == 0 || places.is_empty() {
            return Ok(self.outputs.iter().map(|&at| (at, Shares::zeros(rows))).collect());
        }
        let hidden = Vec::from_iter(places.keys().map(|&element| (&elements[element][..], DIGITS)));
        let mut subtractions = Masks::from_stock(cx, None).decompose(cx, &hidden).await?;
        let mut bits = Unpacked::new();
        for at in 0..places.values().copied().max().unwrap_or(0) {
            let reaching = Vec::from_iter(places.iter().zip(&mut subtractions).filter(|((_, count), _)| at < **count));
            let products = Vec::from_iter(reaching.iter().flat_map(|(_, it)| {
                [0, 2].map(|difference| Product::each(&it.borrow, &it.places[at].differences[difference]))
            }));
            let borrowed = cx.multiply(&products).await?;
            for (((element, _), subtraction), borrowed) in reaching.into_iter().zip(borrowed.as_chunks().0) {
                let [low, high, borrow] = settle(&subtraction.places[at], &subtraction.borrow, borrowed);
                bits.extend((element * PackFormat::STRIDE + 2 * at..).zip([low, high]));
                subtraction.borrow = borrow;
            }
        }
        drop(subtractions);
        self.run(cx, rows, bits).await
    }

    fn steps(&self) -> usize {
        self.places().into_values().max().map_or(0, |places| STEPS_TO_OPEN + 2 * (places + self.layers.len()))
    }

    /// What [`Self::unpack`] takes for each row.
    fn load(&self) -> Load {
        let (places, gates) = (self.places(), self.layers.iter().map(Vec::len).sum::<usize>());
        MASK * places.len() + PRODUCT * (2 * places.values().sum::<usize>() + gates)
    }
}

fn apply(form: &Form, rows: usize, wires: &Unpacked) -> Shares {
    let (wires, weights): (Vec<_>, Vec<_>) = form.terms().map(|(wire, weight)| (&wires[&wire], weight)).unzip();
    if wires.is_empty() { Shares::zeros(rows) } else { Shares::combine(&weights, &wires) }
}

/// A place's two bits and the borrow out of it, given the borrow into it, and that times whether the difference is 0 and 2.
fn settle(place: &Place, borrow: &Shares, [from_zero, from_two]: &[Shares; 2]) -> [Shares; 3] {
    let [zero, one, two] = &place.differences;
    let is_even = Shares::combine(&[1, 1, 1, -2, -2].map(Fp::signed), &[zero, two, borrow, from_zero, from_two]);
    let is_small = Shares::combine(&[1, 1, -1, 1].map(Fp::signed), &[zero, one, from_zero, from_two]);
    [is_even.complement(), is_small.complement(), place.generates.clone() + from_zero]
}

/// Some stored columns of packed rows, or of their headers, as the `circuit` is [`PackFormat::trips`] or [`PackFormat::headers`].
/// `elements` has a column for each element of a packed row.
pub async fn unpack(
    cx: &mut Context,
    circuit: &Gates,
    wanted: BTreeSet<usize>,
    elements: &[Shares],
) -> Result<Unpacked, Halt> {
    Pruned::new(circuit, wanted).unpack(cx, elements).await
}

/// Packs runs of some lengths, given all their stored columns and all their headers'. Returns a column for each element.
///
/// The result is unpacked again in full. All that is opened of that is whether it equals what was given, and if not this is `None`.
pub async fn pack(
    cx: &mut Context,
    format: &PackFormat,
    runs: &[usize],
    (trips, headers): (Unpacked, Unpacked),
) -> Result<Option<Vec<Shares>>, Halt> {
    let (cities, rows) = (apply(&format.city, runs.len(), &headers), runs.iter().sum());
    let city_of_each = cities.iter().zip(runs).flat_map(|(&city, &rows)| repeat_n(city, rows)).collect();
    let inputs = trips.clone().into_iter().chain([(trips.len(), city_of_each)]).collect();
    let elements = Vec::from_iter(Pruned::whole(&format.pack).run(cx, rows, inputs).await?.into_values());

    let starts = Vec::from_iter(runs.iter().scan(0, |next, rows| Some(std::mem::replace(next, *next + rows))));
    let firsts = Vec::from_iter(elements.iter().map(|column| starts.iter().map(|&row| column[row]).collect()));
    let trips_again = Pruned::whole(&format.trips).unpack(cx, &elements).await?;
    let headers_again = Pruned::whole(&format.headers).unpack(cx, &firsts).await?;

    let pairs = trips_again.into_values().zip(trips.values()).chain(headers_again.into_values().zip(headers.values()));
    let (differences, mut coins) = (Shares::concat(pairs.map(|(again, given)| again - given)), cx.challenge());
    let sums =
        Shares::from_iter((0..COMPARISONS).map(|_| vector::dot(&differences, &coins.elements(differences.len()))));
    Ok(open_is_zero(cx, &sums).await?.into_iter().all(|is_zero| is_zero).then_some(elements))
}

/// What it takes to unpack some columns of each row and some cities of each run, and about how many steps.
pub(crate) fn unpacking(
    format: &PackFormat,
    columns: impl IntoIterator<Item = usize>,
    cities: impl IntoIterator<Item = usize>,
) -> (Loads, usize) {
    let (trips, headers) = (Pruned::new(&format.trips, columns), Pruned::new(&format.headers, cities));
    (Loads { row: trips.load(), run: headers.load(), ..Loads::default() }, trips.steps() + headers.steps())
}

/// How much one attempt may pack or unpack, whichever columns it wants.
#[derive(Clone, Copy)]
pub struct PackLimit(Loads);

impl PackLimit {
    /// That of a format.
    pub fn new(format: &PackFormat) -> Self {
        Self(unpacking(format, 0..format.trips.outputs.len(), 0..format.headers.outputs.len()).0)
    }

    /// The limit for chunks that are only packed. The runs get a quarter of the memory.
    pub fn chunks(self) -> ChunkLimit {
        let either = self.0.limit(false, 1);
        let (rows, runs) = (either.rows - either.rows / 4, either.runs.div_ceil(4));
        ChunkLimit { rows, runs, short_runs: runs, ..either }
    }

    /// A job's limit, for chunks that may have to be unpacked.
    pub fn narrow(self, limit: ChunkLimit) -> ChunkLimit {
        let ChunkLimit { rows, runs, .. } = self.chunks();
        limit.min(ChunkLimit { rows, runs, short_runs: runs, ..limit })
    }

    /// Roughly how many bytes an attempt holds for some runs.
    pub fn memory(self, runs: &[Run]) -> usize {
        self.memory_of(runs.iter().map(|run| run.rows).sum(), runs.len())
    }

    /// The same for so many rows and headers.
    pub fn memory_of(self, rows: usize, headers: usize) -> usize {
        (rows * self.0.row.held + headers * self.0.run.held) * size_of::<u64>()
    }
}
