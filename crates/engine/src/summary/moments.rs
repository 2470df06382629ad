//! Sums and cross-products, from the page of moments.
//!
//! On the trips of one platform and service, a wire that reads only those and the page's numbers is a polynomial in the numbers.
//! If its degree is at most two, its sum is that polynomial with a moment in place of each monomial. So this runs a round's circuit on
//! polynomials, and needs to know nothing of the question.

use std::array::from_fn;
use std::collections::BTreeMap;

use ledgerline_query::{Form, Format, LIMB_BITS, PRESENT, PageKind, SummaryPage, in_triangle};
use ledgerline_sharing::{Field, Fp};

use super::drivers::Part;
use super::{Read, Reads};
use crate::circuit::Circuit;
use crate::pass::Pass;
use crate::tally::{Axis, Tally};
use crate::wire::{Source, Wire};

const MOMENTS: usize = SummaryPage::MOMENTS;
/// 1 and the numbers. They are also the first monomials.
const FACTORS: usize = 1 + SummaryPage::NUMBERS.len();
/// Each part of each update adds up to 2^16 to a low place, in each of 64 rows at most. With weights of no more than this in all,
/// a place stays within what the home [lends](crate::exact) it for 2^24 parts, which is a century of intake.
const MOST_WEIGHT: u64 = 1 << 12;

/// The weight of each monomial.
#[derive(Clone, Copy)]
struct Polynomial([Fp; MOMENTS]);

impl Polynomial {
    const ZERO: Self = Self([Fp::ZERO; MOMENTS]);

    fn factor(factor: usize) -> Self {
        Self(from_fn(|at| Fp::from(at == factor)))
    }

    fn plus(self, scale: Fp, other: Self) -> Self {
        Self(from_fn(|at| self.0[at] + scale * other.0[at]))
    }

    fn degree(self) -> usize {
        let last = self.0.iter().rposition(|&weight| weight != Fp::ZERO).unwrap_or(0);
        usize::from(last > 0) + usize::from(last >= FACTORS)
    }

    fn times(self, other: Self) -> Option<Self> {
        match [self.degree(), other.degree()] {
            [0, _] => Some(Self::ZERO.plus(self.0[0], other)),
            [_, 0] => other.times(self),
            [1, 1] => {
                let mut product = Self::ZERO;
                for (a, b) in (0..FACTORS).flat_map(|a| (0..FACTORS).map(move |b| (a, b))) {
                    product.0[in_triangle(FACTORS, [a, b])] += self.0[a] * other.0[b];
                }
                Some(product)
            }
            _ => None,
        }
    }
}

/// The sources that are polynomials, on the trips of one row of the page.
#[derive(Clone)]
struct Sources(BTreeMap<Source, Polynomial>);

impl Sources {
    /// The stored columns, for each row.
    fn of_rows(format: &Format) -> Vec<Self> {
        let mut numbers = Self([(Source::Stored(PRESENT), Polynomial::factor(0))].into());
        for (factor, number) in (1..).zip(SummaryPage::NUMBERS) {
            numbers.learn(&format.column(number).value, Polynomial::factor(factor));
        }
        SummaryPage::KEYS.into_iter().fold(vec![numbers], |rows, key| {
            let levels = Vec::from_iter(format.column(key).index.iter().flat_map(|index| &index.lead));
            let at_level = |mut row: Self, own: usize| {
                for (level, form) in levels.iter().enumerate() {
                    row.learn(form, if level == own { Polynomial::factor(0) } else { Polynomial::ZERO });
                }
                row
            };
            rows.iter().flat_map(|row| (0..levels.len()).map(|own| at_level(row.clone(), own))).collect()
        })
    }

    /// Takes note of a form's value, if it is one column and a constant.
    fn learn(&mut self, form: &Form, value: Polynomial) {
        let (constant, columns): (Vec<_>, Vec<_>) = form.terms().partition(|term| term.0 == PRESENT);
        if let [(column, Fp::ONE)] = columns[..] {
            let constant: Fp = constant.iter().map(|term| term.1).sum();
            self.0.insert(Source::Stored(column), value.plus(-constant, Polynomial::factor(0)));
        }
    }

    fn wire(&self, wire: &Wire) -> Option<Polynomial> {
        wire.terms().try_fold(Polynomial::ZERO, |sum, (source, weight)| Some(sum.plus(weight, *self.0.get(&source)?)))
    }

    fn wires(&self, wires: &[Wire]) -> Option<Vec<Polynomial>> {
        wires.iter().map(|wire| self.wire(wire)).collect()
    }

    fn with_gates(mut self, circuit: &Circuit) -> Self {
        for (at, gate) in circuit.gates.iter().enumerate() {
            let add = |sum: Polynomial, (a, b): &_| Some(sum.plus(Fp::ONE, self.wire(a)?.times(self.wire(b)?)?));
            let value = gate.terms.iter().try_fold(Polynomial::ZERO, add);
            self.0.extend(value.map(|value| (Source::Gate(at), value)));
        }
        self
    }

    /// With all that a pass's tallies may read.
    fn in_pass(mut self, pass: &Pass) -> Self {
        let prepared = self.clone().with_gates(&pass.preparation.circuit);
        let columns = pass.preparation.columns.iter().enumerate();
        self.0.extend(columns.filter_map(|(at, wire)| Some((Source::Derived(at), prepared.wire(wire)?))));
        self.with_gates(&pass.tallies.circuit)
    }
}

/// Each of some polynomials times each of some others.
fn products(left: &[Polynomial], right: &[Polynomial]) -> Option<Vec<Polynomial>> {
    left.iter().flat_map(|a| right.iter().map(|&b| a.times(b))).collect()
}

/// A linear map of some polynomials.
fn mapped(polynomials: &[Polynomial], map: impl Fn(&[Fp]) -> Vec<Fp>) -> Vec<Polynomial> {
    let images: [_; MOMENTS] = from_fn(|monomial| map(&Vec::from_iter(polynomials.iter().map(|it| it.0[monomial]))));
    (0..images[0].len()).map(|at| Polynomial(from_fn(|monomial| images[monomial][at]))).collect()
}

/// The sums of a round, each with its weights of one row's columns.
#[derive(Default)]
struct Sums {
    places: Vec<usize>,
    weights: Vec<Vec<(usize, Fp)>>,
}

impl Sums {
    /// Has one take a polynomial of the low places and of the high ones, each times its scale.
    fn add(&mut self, place: usize, polynomial: Polynomial, scales: [u64; 2]) {
        let weights = scales.into_iter().flat_map(|scale| polynomial.0.map(|weight| weight * Fp::new(scale)));
        self.weights.push(weights.enumerate().filter(|it| it.1 != Fp::ZERO).collect());
        self.places.push(place);
    }

    fn add_whole(&mut self, first: usize, polynomials: Vec<Polynomial>) {
        (first..).zip(polynomials).for_each(|(place, polynomial)| self.add(place, polynomial, [1, 1 << LIMB_BITS]));
    }

    /// Adds those of a tally, which begin at `first`. What a scan would put in stripes goes straight into their two places.
    fn add_tally(&mut self, sources: &Sources, tally: &Tally, first: usize) -> Option<()> {
        match tally {
            Tally::Matrix { left, right } => {
                self.add_whole(first, products(&sources.wires(left)?, &sources.wires(right)?)?)
            }
            Tally::Cross { limbs, levels, shape } => {
                let limbs = sources.wires(limbs)?;
                let triangle = (0..limbs.len()).map(|at| products(&limbs[at..=at], &limbs[at..]));
                let border = products(&sources.wires(&levels.wires)?, &limbs);
                let all = triangle.chain([border]).collect::<Option<Vec<_>>>()?.concat();
                let regroup = |products: &[Fp]| {
                    let [cross, by_level] = shape.regroup(products);
                    [&cross[..], &levels.expand(by_level)].concat()
                };
                shape.can_do_without_stripes().then_some(())?;
                self.add_whole(first, mapped(&all, regroup));
                for (place, sum) in shape.striped_places().zip(mapped(&all, |it| shape.sums_to_stripe(it))) {
                    let weight = sum.0.iter().fold(0, |all: u64, it| all.saturating_add(it.centred().unsigned_abs()));
                    (weight <= MOST_WEIGHT).then_some(())?;
                    self.add(first + place, sum, [1, 0]);
                    self.add(first + place + 1, sum, [0, 1]);
                }
            }
            Tally::Stripes { shape, .. } => self.add_whole(first, vec![Polynomial::ZERO; shape.splits()]),
            _ => tally.is_a_test().then_some(())?,
        }
        Some(())
    }
}

/// Those of all a pass's tallies but its tests. `None` unless each is a sum of such polynomials.
pub(super) fn reads(pass: &Pass, pages: &[SummaryPage]) -> Option<Reads> {
    let (page, tallies) = (pages.iter().position(|page| page.kind == PageKind::Moments)?, &pass.tallies);
    (!tallies.list.iter().all(Tally::is_a_test)).then_some(())?;
    let read = |(row, stored): (usize, Sources)| {
        let (sources, mut sums) = (stored.in_pass(pass), Sums::default());
        for (tally, places) in tallies.list.iter().zip(&tallies.places) {
            sums.add_tally(&sources, tally, places.start)?;
        }
        Some(Read {
            rows: vec![row],
            columns: 0..2 * MOMENTS,
            unit: 1,
            weights: sums.weights.into(),
            places: sums.places,
        })
    };
    let rows = Sources::of_rows(&tallies.circuit.subject.format).into_iter().enumerate();
    Some([(page, rows.map(read).collect::<Option<_>>()?)].into())
}

/// What the drivers of each platform and service add to a pass's tests, if those tell trips apart by nothing else. Their rows of the
/// page begin at `first_row`.
pub(super) fn drivers(pass: &Pass, first_row: usize) -> Option<Vec<Part>> {
    let (tallies, mut parts) = (&pass.tallies, Vec::new());
    for (row, stored) in (first_row..).zip(Sources::of_rows(&tallies.circuit.subject.format)) {
        let sources = stored.in_pass(pass);
        for (tally, places) in tallies.list.iter().zip(&tallies.places) {
            let Tally::Drivers { axis: Axis::Wires(entries), weight } = tally else { continue };
            let weights = products(&[sources.wire(weight)?], &sources.wires(entries)?)?;
            for (weight, first) in weights.into_iter().zip(places.clone().step_by(tallies.powers)) {
                parts.push((weight.degree() == 0).then(|| (vec![row], weight.0[0], first))?);
            }
        }
    }
    Some(parts)
}
