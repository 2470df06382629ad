//! Arithmetic that is done alike on every row. Sums are free. A *gate* is a sum of products, and costs one output a row
//! however many terms it has.
//!
//! `present` stands in for the constant 1, so every wire is zero on padding, unless it reads the logbook's city.

use std::collections::{BTreeMap, HashMap};
use std::iter::Sum;
use std::ops::{Add, Mul, Sub};

use ledgerline_query::{Form, PRESENT};
use ledgerline_sharing::{Field, Fp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Source {
    Stored(usize),
    Gate(usize),
    /// A column that the round before left.
    Kept(usize),
    /// 1 if the row's logbook is in one of [`Circuit::city_sets`].
    Cities(usize),
}

/// A value on each row: a weighted sum of sources.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Wire(BTreeMap<Source, Fp>);

impl Wire {
    pub const ZERO: Self = Self(BTreeMap::new());

    pub fn present() -> Self {
        Self::of(Source::Stored(PRESENT))
    }

    pub fn kept(column: usize) -> Self {
        Self::of(Source::Kept(column))
    }

    fn of(source: Source) -> Self {
        Self([(source, Fp::ONE)].into())
    }

    pub fn is_present(&self) -> bool {
        self.terms().eq([(Source::Stored(PRESENT), Fp::ONE)])
    }

    pub fn terms(&self) -> impl Iterator<Item = (Source, Fp)> {
        self.0.iter().map(|(&source, &weight)| (source, weight))
    }

    /// Whether it is the same on all the rows of a logbook.
    pub fn is_by_run(&self) -> bool {
        self.0.keys().all(|source| matches!(source, Source::Cities(_)))
    }

    fn reads_city(&self) -> bool {
        self.0.keys().any(|source| matches!(source, Source::Cities(_)))
    }

    fn plus(mut self, scale: Fp, other: &Self) -> Self {
        other.terms().for_each(|(source, weight)| *self.0.entry(source).or_default() += scale * weight);
        self.0.retain(|_, weight| *weight != Fp::ZERO);
        self
    }
}

impl From<&Form> for Wire {
    fn from(form: &Form) -> Self {
        Self(form.terms().map(|(column, weight)| (Source::Stored(column), weight)).collect())
    }
}

impl Add<&Wire> for Wire {
    type Output = Self;
    fn add(self, other: &Self) -> Self {
        self.plus(Fp::ONE, other)
    }
}

impl Sub<&Wire> for Wire {
    type Output = Self;
    fn sub(self, other: &Self) -> Self {
        self.plus(-Fp::ONE, other)
    }
}

impl Mul<Fp> for &Wire {
    type Output = Wire;
    fn mul(self, scale: Fp) -> Wire {
        Wire::ZERO.plus(scale, self)
    }
}

impl<'a> Sum<&'a Wire> for Wire {
    fn sum<I: Iterator<Item = &'a Wire>>(wires: I) -> Self {
        wires.fold(Self::ZERO, Add::add)
    }
}

pub(crate) struct Gate {
    pub terms: Vec<(Wire, Wire)>,
    /// How many steps must come before it.
    pub layer: usize,
}

/// Asking twice for the same gate gives one.
#[derive(Default)]
pub(crate) struct Circuit {
    pub gates: Vec<Gate>,
    pub city_sets: Vec<Vec<usize>>,
    known: HashMap<Vec<(Wire, Wire)>, usize>,
}

impl Circuit {
    /// 1 on the rows, padding too, of logbooks in these cities.
    pub fn in_cities(&mut self, cities: Vec<usize>) -> Wire {
        if cities.is_empty() {
            return Wire::ZERO;
        }
        let set = self.city_sets.iter().position(|set| *set == cities).unwrap_or_else(|| {
            self.city_sets.push(cities);
            self.city_sets.len() - 1
        });
        Wire::of(Source::Cities(set))
    }

    /// A sum of products: at most one gate.
    pub fn dot(&mut self, pairs: impl IntoIterator<Item = (Wire, Wire)>) -> Wire {
        let (mut linear, mut terms) = (Wire::ZERO, Vec::new());
        for (a, b) in pairs.into_iter().filter(|(a, b)| *a != Wire::ZERO && *b != Wire::ZERO) {
            match (a, b) {
                (one, other) | (other, one) if one.is_present() && !other.reads_city() => linear = linear + &other,
                pair => terms.push(pair),
            }
        }
        if terms.is_empty() {
            return linear;
        }
        let gate = *self.known.entry(terms).or_insert_with_key(|terms| {
            let sources = terms.iter().flat_map(|(a, b)| a.terms().chain(b.terms()));
            let after = |(source, _)| if let Source::Gate(gate) = source { self.gates[gate].layer + 1 } else { 0 };
            self.gates.push(Gate { terms: terms.clone(), layer: sources.map(after).max().unwrap_or(0) });
            self.gates.len() - 1
        });
        linear + &Wire::of(Source::Gate(gate))
    }

    pub fn times(&mut self, a: &Wire, b: &Wire) -> Wire {
        self.dot([(a.clone(), b.clone())])
    }

    /// Whether all of some bits are set.
    pub fn all(&mut self, mut bits: Vec<Wire>) -> Wire {
        bits.retain(|bit| !bit.is_present());
        if bits.contains(&Wire::ZERO) { Wire::ZERO } else { self.all_counted(&bits.iter().sum(), bits.len() as u64) }
    }

    /// Whether all of `k` bits are set, given only how many are. That is `count` choose `k`, and takes about `k / 2`
    /// gates: the factors `count - i` and `count - (k - 1 - i)` multiply to one shared product plus a constant.
    pub fn all_counted(&mut self, count: &Wire, k: u64) -> Wire {
        let constant = |value| &Wire::present() * Fp::new(value);
        let mut factors = Vec::new();
        if k >= 2 {
            let outermost = self.times(count, &(count.clone() - &constant(k - 1)));
            factors.extend((0..k / 2).map(|i| constant(i * (k - 1 - i)) + &outermost));
        }
        factors.extend((k % 2 == 1).then(|| count.clone() - &constant(k / 2)));
        while factors.len() > 1 {
            let pair = |pair: &[Wire]| if let [a, b] = pair { self.times(a, b) } else { pair[0].clone() };
            factors = factors.chunks(2).map(pair).collect();
        }
        let scale = (1..=k).map(Fp::new).product::<Fp>().inverse().expect("k is far below p");
        &factors.pop().unwrap_or_else(Wire::present) * scale
    }

    /// The one-hot vector of several one-hot vectors together, the last changing fastest.
    pub fn joint(&mut self, vectors: impl IntoIterator<Item = Vec<Wire>>) -> Vec<Wire> {
        vectors.into_iter().reduce(|a, b| self.outer(&a, &b)).unwrap_or_else(|| vec![Wire::present()])
    }

    /// The first row and column need no gates, since each row and column has a known sum.
    fn outer(&mut self, a: &[Wire], b: &[Wire]) -> Vec<Wire> {
        let mut rows = vec![b.to_vec()];
        for entry in &a[1..] {
            let mut row: Vec<_> = b[1..].iter().map(|other| self.times(entry, other)).collect();
            row.insert(0, entry.clone() - &row.iter().sum());
            rows[0] = rows[0].iter().zip(&row).map(|(rest, taken)| rest.clone() - taken).collect();
            rows.push(row);
        }
        rows.concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn evaluate(circuit: &Circuit, wire: &Wire, row: &[u64]) -> Fp {
        let value = |source| match source {
            Source::Stored(column) => Fp::new(row[column]),
            Source::Gate(gate) => {
                let terms = circuit.gates[gate].terms.iter();
                terms.map(|(a, b)| evaluate(circuit, a, row) * evaluate(circuit, b, row)).sum()
            }
            Source::Kept(_) | Source::Cities(_) => unreachable!(),
        };
        wire.terms().map(|(source, weight)| weight * value(source)).sum()
    }

    #[test]
    fn a_count_tells_whether_all_bits_are_set_in_half_as_many_gates() {
        for k in 0..=34 {
            let mut circuit = Circuit::default();
            let all = circuit.all_counted(&Wire::of(Source::Stored(1)), k);
            assert!((0..=k).all(|count| evaluate(&circuit, &all, &[1, count]) == (count == k).into()));
            assert_eq!(evaluate(&circuit, &all, &[0, 0]), Fp::ZERO);
            assert!(circuit.gates.len() as u64 <= k.div_ceil(2));
        }
    }
}
