//! Unpacking rows on shares. The circuits are the [`PackFormat`]'s.
//!
//! Each element is opened under a mask, and the subtraction that undoes the mask gives its bits. Only the elements, bits and
//! gates that the wanted columns depend on are worked out. The masks are nearly all of the cost, so rows that are read again are
//! [split](split) once into their fields, from which each reader [spells](spell) its own columns.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_committee::gadget::{DIGITS, Masks, Place};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Form, Gates, PackFormat, Staged};
use ledgerline_sharing::{Fp, Product, Shares};

use crate::cost::{Load, MASK, PRODUCT};

/// About how many it takes to make masks, and to open something under them.
const STEPS_TO_OPEN: usize = 30;

/// Some stored columns, or other wires, by number.
pub type Unpacked = BTreeMap<usize, Shares>;

/// The part of a circuit that some of its outputs depend on.
pub(crate) struct Pruned<'a> {
    circuit: &'a Gates,
    outputs: Vec<usize>,
    inputs: BTreeSet<usize>,
    /// The gates' wires. Each layer reads only earlier ones.
    layers: Vec<Vec<usize>>,
}

impl<'a> Pruned<'a> {
    pub fn new(circuit: &'a Gates, outputs: impl IntoIterator<Item = usize>) -> Self {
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

    pub fn whole(circuit: &'a Gates) -> Self {
        Self::new(circuit, 0..circuit.outputs.len())
    }

    pub async fn run(&self, cx: &mut Context, rows: usize, mut wires: Unpacked) -> Result<Unpacked, Halt> {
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

    /// The places, by their low bits, whose two bits are told apart. Any other is read only as a digit, which takes one product for two.
    fn parted(&self) -> BTreeSet<usize> {
        let gates = self.layers.iter().flatten().flat_map(|wire| &self.circuit.gates[wire - self.circuit.inputs]);
        let parts = |form: &Form| {
            let weights = BTreeMap::from_iter(form.terms().filter(|term| term.0 < self.circuit.inputs));
            let weight = |bit| weights.get(&bit).copied().unwrap_or_default();
            Vec::from_iter(
                weights.keys().map(|bit| bit & !1).filter(|&low| weight(low + 1) != weight(low) * Fp::new(2)),
            )
        };
        gates.chain(self.outputs.iter().map(|&at| &self.circuit.outputs[at])).flat_map(parts).collect()
    }

    /// Runs it on the bits of packed rows. It reads only the elements that it needs, but for the first one's length.
    pub async fn unpack(&self, cx: &mut Context, elements: &[Shares]) -> Result<Unpacked, Halt> {
        let (rows, places) = (elements[0].len(), self.places());
        if rows == 0 || places.is_empty() {
            return Ok(self.outputs.iter().map(|&at| (at, Shares::zeros(rows))).collect());
        }
        let hidden = Vec::from_iter(places.keys().map(|&element| (&elements[element][..], DIGITS)));
        let mut subtractions = Masks::from_stock(cx, None).decompose(cx, &hidden).await?;
        let (mut bits, parted) = (Unpacked::new(), self.parted());
        for at in 0..places.values().copied().max().unwrap_or(0) {
            let reaching = places.iter().zip(&mut subtractions).filter(|((_, count), _)| at < **count);
            let reaching =
                Vec::from_iter(reaching.map(|((element, _), it)| (element * PackFormat::STRIDE + 2 * at, it)));
            let products = Vec::from_iter(reaching.iter().flat_map(|(low, it)| {
                let differences = if parted.contains(low) { &[0, 2][..] } else { &[0] };
                differences.iter().map(|&difference| Product::each(&it.borrow, &it.places[at].differences[difference]))
            }));
            let mut borrowed = cx.multiply(&products).await?.into_iter();
            for (low, subtraction) in reaching {
                let mut next = || borrowed.next().expect("each product has its outputs");
                // The second cancels in the digit.
                let borrowed = [next(), if parted.contains(&low) { next() } else { Shares::zeros(rows) }];
                let place = Place { differences: Default::default(), generates: Shares::default() };
                let place = std::mem::replace(&mut subtraction.places[at], place);
                let [low_bit, high_bit, borrow] = settle(&place, &subtraction.borrow, &borrowed);
                bits.extend((low..).zip([low_bit, high_bit]));
                subtraction.borrow = borrow;
            }
        }
        drop(subtractions);
        self.run(cx, rows, bits).await
    }

    pub fn steps(&self) -> usize {
        self.places().into_values().max().map_or(0, |places| STEPS_TO_OPEN + 2 * (places + self.layers.len()))
    }

    /// What [`Self::unpack`] takes for each row.
    pub fn load(&self) -> Load {
        let places = self.places();
        MASK * places.len() + PRODUCT * (places.values().sum::<usize>() + self.parted().len()) + self.load_of_gates()
    }

    /// What [`Self::run`] takes.
    pub fn load_of_gates(&self) -> Load {
        let gates = PRODUCT * self.layers.iter().map(Vec::len).sum();
        gates + Load { held: self.inputs.len() + self.outputs.len(), ..Load::default() }
    }

    pub fn steps_of_gates(&self) -> usize {
        2 * self.layers.len()
    }
}

pub(crate) fn apply(form: &Form, rows: usize, wires: &Unpacked) -> Shares {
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

/// The elements whose fields some columns are spelt from.
pub fn elements_of(staged: &Staged, wanted: &BTreeSet<usize>) -> Vec<usize> {
    let read = Pruned::new(&staged.rest, wanted.iter().copied()).inputs;
    (0..staged.elements.len()).filter(|&at| read.range(staged.elements[at].clone()).next().is_some()).collect()
}

/// The fields of one element of some packed rows, one field after another.
pub async fn split(cx: &mut Context, staged: &Staged, element: usize, packed: Shares) -> Result<Shares, Halt> {
    let mut elements = vec![Shares::zeros(packed.len()); element];
    elements.push(packed);
    let fields = Pruned::new(&staged.fields, staged.elements[element].clone()).unpack(cx, &elements).await?;
    Ok(Shares::concat(fields.into_values()))
}

/// Roughly how many bytes that holds for each row.
pub fn memory_to_split(staged: &Staged, element: usize) -> usize {
    Pruned::new(&staged.fields, staged.elements[element].clone()).load().held * size_of::<Fp>()
}

/// Some stored columns of so many rows, given the `fields` of [their elements](elements_of) by number.
pub async fn spell(
    cx: &mut Context,
    staged: &Staged,
    wanted: BTreeSet<usize>,
    (rows, mut fields): (usize, Unpacked),
) -> Result<Unpacked, Halt> {
    if rows == 0 {
        return Ok(wanted.into_iter().map(|at| (at, Shares::default())).collect());
    }
    let circuit = Pruned::new(&staged.rest, wanted);
    fields.retain(|field, _| circuit.inputs.contains(field));
    circuit.run(cx, rows, fields).await
}
