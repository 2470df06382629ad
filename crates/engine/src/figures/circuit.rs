//! Working out some logbooks' figures.
//!
//! A logbook's sums are free. Those before it are the sums of its driver's earlier logbooks, each times whether it is in the same
//! city. A city is spelt in two one-hot digits for that, so a logbook takes 46 elements where its header has 512.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use borsh::BorshSerialize;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Expr, Format, Grouping, MAX_DRIVER_ROWS, PRESENT, Rate};
use ledgerline_sharing::{Digest, Field, Fp, Product, Runs, Shares, vector};

use super::{BUCKETS, least};
use crate::circuit::{Circuit, Subject};
use crate::cost::{BUDGET_WITH_MASKS, HELD_FOR_A_TERM, HELD_FOR_AN_OUTPUT};
use crate::gather::SHORT;
use crate::prepare::Preparation;
use crate::wire::{Source, Wire};
use crate::{Chunk, Run};

/// How one rate's figures are worked out.
#[derive(BorshSerialize)]
pub struct FigureCircuit {
    /// Of a trip: whether it is present, and what it adds to the dividend and to the divisor.
    sums: [Wire; 3],
    /// From those last two of a figure to its other columns: for any driver, and for a short one.
    divisions: [Preparation; 2],
    /// The columns of a header.
    places: usize,
    /// The elements that each division holds for a figure.
    #[borsh(skip)]
    held: [usize; 2],
}

/// A logbook whose figures are wanted. Logbooks go by their places among those that are read.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Figured {
    /// Which it is.
    pub logbook: usize,
    /// Its driver's earlier ones, which count in its figures.
    pub earlier: Vec<usize>,
}

/// One member's shares of what the circuit reads of some logbooks.
pub struct FigureRows {
    lengths: Vec<usize>,
    sums: [Shares; 3],
    /// For each logbook, both digits of its city. There are none if no two are compared.
    cities: Shares,
}

impl FigureCircuit {
    /// The most elements that one attempt may hold.
    pub const BUDGET: usize = BUDGET_WITH_MASKS;

    /// It must be of the format in which the trips are stored.
    pub fn new(format: &Arc<Format>, rate: Rate) -> Self {
        let [pay, seconds] = rate.sums(format.schema());
        let mut trips = Circuit::new(Subject { format: format.clone(), cells: None });
        let sums = [&Expr::ONE, &pay, &seconds].map(|of| trips.number(of).value);
        let total = |(at, of): (usize, &Expr)| Expr::Total(at, [of.bounds(1).low, of.bounds(1).high]);
        let quotient = rate.of([(0, &pay), (1, &seconds)].map(total));
        let divisions = [false, true].map(|is_short| {
            let cells = Some((Grouping::default().into(), MAX_DRIVER_ROWS));
            let mut division = Preparation::new(Subject { format: format.clone(), cells }, None);
            division.circuit.is_short = is_short;
            division.columns = division.circuit.figure(&quotient, rate);
            division
        });
        let held = divisions.each_ref().map(|division| division.load(false).held + 2 * Rate::COLUMNS);
        Self { sums, divisions, places: format.headers().stored_width(), held }
    }

    /// Whether a figure of so many rows has the cheaper circuit. An attempt has it only if all its figures do.
    pub fn is_short(rows: usize) -> bool {
        rows <= SHORT
    }

    /// The elements that an attempt holds for a logbook of so many rows that it reads.
    pub fn held_to_read(&self, rows: usize) -> usize {
        3 * rows + 2 * self.radix()
    }

    /// And for one whose figures it works out, after so many others.
    pub fn held_to_figure(&self, earlier: usize, is_short: bool) -> usize {
        let figures = 1 + earlier.min(1);
        let compared = earlier.min(1) * 2 * self.radix() * HELD_FOR_A_TERM;
        figures * self.held[usize::from(is_short)] + compared + earlier * 3 * (HELD_FOR_AN_OUTPUT + HELD_FOR_A_TERM)
    }

    fn radix(&self) -> usize {
        self.places.saturating_sub(1).isqrt() + 1
    }

    /// Loads what it reads of logbooks of these lengths: `column` gives a stored column of their trips, and `city` one of their headers.
    pub fn load<E>(
        &self,
        lengths: Vec<usize>,
        wanted: &[Figured],
        mut column: impl FnMut(usize) -> Result<Shares, E>,
        mut city: impl FnMut(usize) -> Result<Shares, E>,
    ) -> Result<FigureRows, E> {
        let (mut sums, mut by_logbook) = ([(); 3].map(|()| Shares::zeros(lengths.len())), BTreeMap::new());
        for (sum, wire) in sums.iter_mut().zip(&self.sums).filter(|_| lengths.iter().any(|&rows| rows > 0)) {
            for (source, weight) in wire.terms() {
                let Source::Stored(at) = source else { unreachable!("a rate's sums are linear in a trip") };
                if let Entry::Vacant(place) = by_logbook.entry(at) {
                    place.insert(Shares::from(vector::sum_runs(&column(at)?, &lengths)));
                }
                vector::add_scaled(sum, &by_logbook[&at], weight);
            }
        }
        let (radix, compares) = (self.radix(), wanted.iter().any(|it| !it.earlier.is_empty()));
        let mut cities = Shares::zeros(if compares { 2 * radix * lengths.len() } else { 0 });
        for place in (0..self.places).filter(|_| compares) {
            for (digits, &is_there) in cities.chunks_mut(2 * radix).zip(city(place)?.iter()) {
                digits[place / radix] += is_there;
                digits[radix + place % radix] += is_there;
            }
        }
        Ok(FigureRows { lengths, sums, cities })
    }

    /// Gives one column after another, each with an element for each wanted logbook: those of the figure after it, and then before.
    pub async fn run(&self, cx: &mut Context, rows: &FigureRows, wanted: &[Figured]) -> Result<Shares, Halt> {
        let returning = Vec::from_iter((0..wanted.len()).filter(|&at| !wanted[at].earlier.is_empty()));
        let before = self.sums_before(cx, rows, &Vec::from_iter(returning.iter().map(|&at| &wanted[at]))).await?;
        let mut columns = BTreeMap::from([(PRESENT, Shares::constant(Fp::ONE, wanted.len() + returning.len()))]);
        for (sum, before) in (1..).zip(&before) {
            let mut after = Shares::from_iter(wanted.iter().map(|it| rows.sums[sum][it.logbook]));
            returning.iter().zip(before.iter()).for_each(|(&at, &before)| after[at] += before);
            columns.insert(sum, Shares::concat([&after, before]));
        }
        let run = Run { rows: columns[&PRESENT].len(), driver: Digest::default(), is_old: false, saved: 0 };
        let chunk = Chunk { runs: vec![run], columns, ..Chunk::default() };
        let length = |it: &Figured| it.earlier.iter().chain([&it.logbook]).map(|&at| rows.lengths[at]).sum();
        let division = &self.divisions[usize::from(wanted.iter().map(length).all(Self::is_short))];
        let (_, made) = division.run(cx, (&chunk).into()).await?;

        let after = |column: &Arc<Shares>| Shares::from(&column[..wanted.len()]);
        let before = |column: &Arc<Shares>| {
            let mut all = Shares::zeros(wanted.len());
            returning.iter().zip(&column[wanted.len()..]).for_each(|(&at, &element)| all[at] = element);
            all
        };
        let trips = wanted.iter().map(|it| rows.sums[0][it.logbook]).collect();
        let after = [after(&made[0]), trips].into_iter().chain(made[1..].iter().map(after));
        let before = [before(&made[0]), Shares::zeros(wanted.len())].into_iter().chain(made[1..].iter().map(before));
        Ok(Shares::concat(after.chain(before)))
    }

    /// The dividend and the divisor before each of some logbooks, which all have earlier ones. It takes three products a pair.
    async fn sums_before(&self, cx: &mut Context, rows: &FigureRows, wanted: &[&Figured]) -> Result<[Shares; 2], Halt> {
        if wanted.is_empty() {
            return Ok(Default::default());
        }
        let digits = [self.radix(); 2];
        let city = |&logbook: &usize| &rows.cities[logbook * 2 * digits[0]..][..2 * digits[0]];
        let compared = wanted.iter().map(|it| {
            Product::new(vec![city(&it.logbook)], it.earlier.iter().map(city).collect(), Runs::Ragged(&digits))
        });
        let matches = Shares::concat(cx.multiply(&Vec::from_iter(compared)).await?);
        let [high, low] = [0, 1].map(|digit| Shares::from_iter(matches.iter().skip(digit).step_by(2).copied()));
        let same = cx.times(&high, &low).await?;

        let lengths = Vec::from_iter(wanted.iter().map(|it| it.earlier.len()));
        let earlier =
            [1, 2].map(|sum| Shares::from_iter(wanted.iter().flat_map(|it| &it.earlier).map(|&at| rows.sums[sum][at])));
        let sums = Product::new(vec![&same], earlier.iter().map(AsRef::as_ref).collect(), Runs::Ragged(&lengths));
        let sums = cx.product(sums).await?;
        Ok([&sums[..wanted.len()], &sums[wanted.len()..]].map(Shares::from))
    }
}

impl Circuit {
    /// The columns of a figure, but for its trips.
    fn figure(&mut self, quotient: &Expr, rate: Rate) -> Vec<Wire> {
        let clamped = self.clamp(quotient).filter(|it| it.least == least(rate)).expect("a rate is a wide quotient");
        let lead = self.ladder(quotient).lead;
        let [known, under, _, one_hots @ ..] = &self.columns_of(clamped)[..] else { unreachable!("it has those") };
        let others = [under].into_iter().chain(one_hots).chain(&lead[least(rate) as usize..][..BUCKETS.len()]);
        [known.clone()].into_iter().chain(others.map(|column| self.times(known, column))).collect()
    }
}
