//! The packed form of a row: every digit of the stored form in binary, side by side in a few elements, with its logbook's city.
//!
//! Packing is linear, but for a product by each tier, since tiers share their stored elements. Unpacking goes from the elements' bits
//! to an upload row, of which the stored form is linear as ever. A row of zeros packs to zeros, and comes back so.
//!
//! Stored packs get their meaning from this, so it can never change.

mod staged;

use std::collections::BTreeMap;

use ledgerline_sharing::Fp;

pub use self::staged::Staged;
use super::spelling::{Bits, Place, Spelling};
use super::{Column, Format};
use crate::{Attribute, Form, PRESENT, Tier};

/// The most bits in an element. It can then be opened under one mask.
const BITS: usize = 62;
/// What a dated median reads comes first, and so lies in one element.
const FIRST: [Attribute; 7] = {
    use Attribute::*;
    [HourlyPay, Year, Month, Day, Platform, Service, Duration]
};

/// An arithmetic circuit. Its wires are its inputs, and then the product of each gate.
#[derive(Clone, Debug, Default)]
pub struct Gates {
    /// The number of the first gate's wire.
    pub inputs: usize,
    /// Each multiplies two forms of earlier wires.
    pub gates: Vec<[Form; 2]>,
    /// Forms of any wires.
    pub outputs: Vec<Form>,
}

impl Gates {
    fn product(&mut self, left: &Form, right: &Form) -> Form {
        self.gates.push([left.clone(), right.clone()]);
        Form::element(self.inputs + self.gates.len() - 1)
    }

    /// A form for each value below `radix` that some bits spell, lowest bit first. All are zero unless `in_use` is one.
    fn one_hot(&mut self, in_use: Form, bits: &[Form], radix: usize) -> Vec<Form> {
        let Some((top, lower)) = bits[..bits_for(radix)].split_last() else { return vec![in_use] };
        let (high, half) = (self.product(&in_use, top), 1 << lower.len());
        [self.one_hot(in_use.plus(-1, &high), lower, half), self.one_hot(high, lower, radix - half)].concat()
    }

    /// Its outputs, in the clear.
    pub fn apply(&self, inputs: impl IntoIterator<Item = Fp>) -> Vec<Fp> {
        let mut wires = Vec::from_iter(inputs);
        wires.resize(self.inputs, Fp::default());
        for [left, right] in &self.gates {
            wires.push(left.apply(&wires) * right.apply(&wires));
        }
        self.outputs.iter().map(|output| output.apply(&wires)).collect()
    }
}

/// How rows are packed and unpacked under one [`Format`].
#[derive(Clone, Debug)]
pub struct PackFormat {
    /// How many bits each element of a packed row has.
    pub bits: Vec<usize>,
    /// The form of a stored header that goes into each of its rows.
    pub city: Form,
    /// From a stored trip, followed by that, to the elements.
    pub pack: Gates,
    /// From the elements' bits to the stored trip.
    pub trips: Gates,
    /// From the same to the stored header.
    pub headers: Gates,
    /// Those two, each in stages.
    pub staged: [Staged; 2],
}

impl PackFormat {
    /// Bit `i` of element `e` is input `e * STRIDE + i`.
    pub const STRIDE: usize = 64;
    /// So many trips of one run share a seal. Every [padded length](crate::padded_rows) is a multiple of it.
    pub const TRIPS_A_SEAL: usize = 4;

    pub(super) fn new(format: &Format) -> Self {
        // No attribute has more bits than fill two elements.
        let unpack = Gates { inputs: 2 * (format.columns.len() + 1) * Self::STRIDE, ..Gates::default() };
        let (width, places) = (format.trips.stored_width(), format.headers.stored_width());
        let pack = Gates { inputs: width + 1, ..Gates::default() };
        let mut headers = unpack.clone();
        let mut packer = Packer { bits: Vec::new(), pack, unpack, upload: BTreeMap::new() };

        let present = packer.field(&Form::element(PRESENT), 1).remove(0);
        packer.upload.insert(PRESENT, present);
        let mut columns = Vec::from_iter(&format.columns);
        columns.sort_by_key(|(column, _)| FIRST.iter().position(|it| *it == column.attribute).unwrap_or(FIRST.len()));
        for (column, spelling) in columns {
            match spelling {
                Spelling::Plain { known, bits } => packer.plain(column, *known, *bits),
                Spelling::Indexed { lead, tiers, .. } => packer.indexed(column, *lead, tiers),
            }
        }

        // An erased header has no city, which the lowest bit says.
        let cities = Vec::from_iter((0..places).map(Form::element));
        let city = Form::sum(&cities).plus(2, &value_of(&cities));
        let city_bits = packer.field(&Form::element(width), 1 + bits_for(places));
        headers.outputs = headers.one_hot(city_bits[0].clone(), &city_bits[1..], places);

        let Packer { bits, pack, unpack: mut trips, upload } = packer;
        trips.outputs = format.trips.stored.iter().map(|(_, form)| form.substitute(|at| &upload[&at])).collect();
        let staged = [&trips, &headers].map(|circuit| Staged::new(circuit, bits.len()));
        Self { bits, city, pack, trips, headers, staged }
    }

    /// The elements of a pack's sealed row: those of one trip after another.
    pub fn sealed_width(&self) -> usize {
        Self::TRIPS_A_SEAL * self.bits.len()
    }

    /// A packed row's stored trip and header, in the clear.
    pub fn unpack(&self, elements: &[Fp]) -> [Vec<Fp>; 2] {
        let bits = || elements.iter().flat_map(|it| (0..Self::STRIDE).map(|at| Fp::new(it.value() >> at & 1)));
        [self.trips.apply(bits()), self.headers.apply(bits())]
    }
}

/// Builds the circuits of both directions together.
struct Packer {
    bits: Vec<usize>,
    pack: Gates,
    unpack: Gates,
    /// The elements of an upload row that anything is stored of, as forms of the wires of `unpack`.
    upload: BTreeMap<usize, Form>,
}

impl Packer {
    /// Puts a number of so many bits in the first element that has room. Returns those bits, lowest first.
    fn field(&mut self, value: &Form, width: usize) -> Vec<Form> {
        let element = self.bits.iter().position(|taken| taken + width <= BITS).unwrap_or_else(|| {
            self.bits.push(0);
            self.pack.outputs.push(Form::default());
            self.bits.len() - 1
        });
        let (lowest, output) = (self.bits[element], &mut self.pack.outputs[element]);
        *output = std::mem::take(output).plus(1 << lowest, value);
        self.bits[element] += width;
        (lowest..lowest + width).map(|at| Form::element(element * PackFormat::STRIDE + at)).collect()
    }

    fn plain(&mut self, column: &Column, known: Option<usize>, spelling: Bits) {
        if let Some(at) = known {
            let flag = self.field(&column.known, 1).remove(0);
            self.upload.insert(at, flag);
        }
        let above_least = column.value.clone().plus(-(*column.attribute.range().start() as i64), &column.known);
        let mut bits = self.field(&above_least, spelling.count());
        // An upload's top bit may weigh less than its power of two. Only the sum is stored then, so the lowest makes up for it.
        let shortfall = (1 << bits.len()) - 1 - spelling.max as i64;
        bits[0] = bits[0].clone().plus(shortfall, &bits[bits.len() - 1]);
        self.upload.extend((spelling.start..).zip(bits));
    }

    fn indexed(&mut self, column: &Column, lead: Place, tiers: &[(Tier, Vec<Place>)]) {
        let index = column.index.as_ref().expect("it is spelt in digits");
        let lead_bits = self.field(&value_of(&index.lead), bits_for(index.lead.len()));
        let buckets = self.digit(lead, self.upload[&PRESENT].clone(), &lead_bits);

        let (mut rest, mut width, mut stored_buckets) = (Form::default(), 0, index.lead.iter());
        for (tier, digits) in &index.tiers {
            let (mut own, mut taken) = (Form::default(), 0);
            for digit in digits {
                own = own.plus(1 << taken, &value_of(digit));
                taken += bits_for(digit.len());
            }
            if tiers.len() > 1 {
                own = self.pack.product(&Form::sum(stored_buckets.by_ref().take(tier.buckets as usize)), &own);
            }
            (rest, width) = (rest.plus(1, &own), width.max(taken));
        }

        let (rest, mut buckets) = (self.field(&rest, width), buckets.iter());
        for (tier, places) in tiers {
            let (in_use, mut taken) = (Form::sum(buckets.by_ref().take(tier.buckets as usize)), 0);
            for &place in places {
                self.digit(place, in_use.clone(), &rest[taken..]);
                taken += bits_for(place.radix as usize);
            }
        }
    }

    /// Restores one digit of the upload row from the first of some bits, and returns a form for each of its values.
    fn digit(&mut self, place: Place, in_use: Form, bits: &[Form]) -> Vec<Form> {
        let values = self.unpack.one_hot(in_use, bits, place.radix as usize);
        let uploaded = &values[values.len() - Place::count(place.radix)..];
        self.upload.extend((place.start..).zip(uploaded.iter().cloned()));
        values
    }
}

fn bits_for(radix: usize) -> usize {
    radix.next_power_of_two().ilog2() as usize
}

/// The number that a one-hot digit stands for.
fn value_of(digit: &[Form]) -> Form {
    digit.iter().zip(0..).fold(Form::default(), |sum, (form, value)| sum.plus(value, form))
}

#[cfg(test)]
mod tests;
