//! Unpacking in two stages, so that what the dear one gives can be kept for any later question.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Gates, PackFormat};
use crate::Form;

/// A circuit on the bits of packed rows, cut where the *fields* lie: the bits that gates read, and each number that is stored whole.
#[derive(Clone, Debug)]
pub struct Staged {
    /// From the bits to the fields. It has no gates.
    pub fields: Gates,
    /// The fields of each element.
    pub elements: Vec<Range<usize>>,
    /// From the fields to the outputs.
    pub rest: Gates,
}

impl Staged {
    pub(super) fn new(circuit: &Gates, elements: usize) -> Self {
        let element_of = |form: &Form| {
            let mut all = form.terms().map(|(wire, _)| wire / PackFormat::STRIDE);
            all.next().filter(|&first| first < elements && all.all(|other| other == first))
        };
        let is_whole = |form: &&Form| form.terms().count() > 1 && element_of(form).is_some();
        let others = circuit.gates.iter().flatten().chain(circuit.outputs.iter().filter(|it| !is_whole(it)));
        let bits = others.flat_map(Form::terms).filter(|term| term.0 < circuit.inputs).map(|it| Form::element(it.0));
        let mut fields = Vec::<Form>::new();
        for field in bits.chain(circuit.outputs.iter().filter(is_whole).cloned()) {
            if !fields.contains(&field) {
                fields.push(field);
            }
        }
        fields.sort_by_key(element_of);

        let field = |form: &Form| fields.iter().position(|it| it == form).map(Form::element);
        let bits = (0..elements * PackFormat::STRIDE).filter_map(|bit| Some((bit, field(&Form::element(bit))?)));
        let gates = (0..circuit.gates.len()).map(|gate| (circuit.inputs + gate, Form::element(fields.len() + gate)));
        let wires = BTreeMap::from_iter(bits.chain(gates));
        let renumbered = |form: &Form| field(form).unwrap_or_else(|| form.substitute(|wire| &wires[&wire]));
        let rest = Gates {
            inputs: fields.len(),
            gates: circuit.gates.iter().map(|sides| sides.each_ref().map(renumbered)).collect(),
            outputs: circuit.outputs.iter().map(renumbered).collect(),
        };
        let before = |element| fields.partition_point(|it| element_of(it) < Some(element));
        let elements = (0..elements).map(|element| before(element)..before(element + 1)).collect();
        Self { fields: Gates { inputs: circuit.inputs, gates: Vec::new(), outputs: fields }, elements, rest }
    }
}
