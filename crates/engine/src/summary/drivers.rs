//! The tests for enough drivers, from the page of power sums.
//!
//! Where no row is old, those sums are over all of a cell's trips, and can be kept as counts are. Their points must then be the same
//! for every job. No choice of points lets a cell with too few drivers pass.
//!
//! Which trips a test takes is read off the very wires that a scan would sum, so nothing here knows of a question's clauses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use ledgerline_query::{PRESENT, PageKind, SummaryPage};
use ledgerline_sharing::{Digest, Field, Fp};

use super::{Read, moments};
use crate::Round;
use crate::circuit::Circuit;
use crate::pass::Pass;
use crate::tally::{Axis, Tally};
use crate::wire::{Source, Wire};

/// The [seed](crate::Terms::seed) of a summary's points. A job that is given it must have no old row.
pub static STANDING_SEED: LazyLock<Digest> = LazyLock::new(|| Digest::of("points of a summary", &()));

/// Some rows of the page, the weight that they have in one cell, and where its first power sum lies among the round's.
pub(super) type Part = (Vec<usize>, Fp, usize);

/// The page and its reads, if they give all the sums that are `tested`. The round's rows must be trips.
pub(super) fn reads(round: &Round, pages: &[SummaryPage], tested: &[usize]) -> Option<(usize, Vec<Read>)> {
    let (places, powers) = (round.job.format.schema().places(), round.pass.tallies.powers);
    let page = pages.iter().position(|page| page.kind == PageKind::Drivers && powers <= page.width)?;
    (round.job.terms.seed == *STANDING_SEED && !tested.is_empty()).then_some(())?;
    let parts = by_city(&round.pass, places).or_else(|| moments::drivers(&round.pass, places))?;
    let given = BTreeSet::from_iter(parts.iter().flat_map(|part| part.2..part.2 + powers));
    given.iter().eq(tested).then_some(())?;
    let read = |(rows, weight, first): Part| {
        let weights = Arc::new((0..powers).map(|power| vec![(power, weight)]).collect());
        Read { rows, columns: 0..powers, unit: 1, weights, places: (first..first + powers).collect() }
    };
    Some((page, parts.into_iter().filter(|part| part.1 != Fp::ZERO).map(read).collect()))
}

/// What each city's drivers add to a pass's tests, if those tell trips apart by nothing else.
fn by_city(pass: &Pass, places: usize) -> Option<Vec<Part>> {
    let (sources, tallies, mut parts) = (ByCity::in_pass(pass, places), &pass.tallies, Vec::new());
    let chosen = |cities: &[usize], [a, b]: &[Vec<Fp>; 2]| {
        let weights = cities.iter().map(|&city| (city, a[city] * b[city])).filter(|it| it.1 != Fp::ZERO);
        weights.map(|(city, weight)| (weight == Fp::ONE).then_some(city)).collect::<Option<Vec<_>>>()
    };
    for (tally, sums) in tallies.list.iter().zip(&tallies.places) {
        let of_cities = |entries: &[Vec<usize>], [a, b]: [&Wire; 2]| {
            let both = [sources.wire(a)?, sources.wire(b)?];
            entries.iter().map(|cities| chosen(cities, &both)).collect::<Option<Vec<_>>>()
        };
        let cells = match tally {
            Tally::Drivers { axis: Axis::Cities(entries), weight } => of_cities(entries, [weight, &Wire::present()])?,
            Tally::DriversOfBoth { cities, both } => of_cities(cities, both.each_ref())?,
            Tally::Drivers { axis: Axis::Wires(entries), weight } => {
                let everywhere = [Vec::from_iter(0..places)];
                entries.iter().map(|entry| of_cities(&everywhere, [entry, weight])?.pop()).collect::<Option<_>>()?
            }
            _ => continue,
        };
        parts.extend(cells.into_iter().zip(sums.clone().step_by(tallies.powers)).map(|it| (it.0, Fp::ONE, it.1)));
    }
    Some(parts)
}

/// The sources that depend on nothing but a trip's city, each with its value in every place.
#[derive(Clone)]
struct ByCity {
    values: BTreeMap<Source, Vec<Fp>>,
    places: usize,
}

impl ByCity {
    /// Those that a pass's tallies may read.
    fn in_pass(pass: &Pass, places: usize) -> Self {
        let mut own = Self { values: [(Source::Stored(PRESENT), vec![Fp::ONE; places])].into(), places };
        let prepared = own.clone().with(&pass.preparation.circuit);
        let columns = pass.preparation.columns.iter().enumerate();
        own.values.extend(columns.filter_map(|(at, wire)| Some((Source::Derived(at), prepared.wire(wire)?))));
        own.with(&pass.tallies.circuit)
    }

    fn with(mut self, circuit: &Circuit) -> Self {
        for (at, cities) in circuit.city_sets.iter().enumerate() {
            let mut is_in = vec![Fp::ZERO; self.places];
            cities.iter().for_each(|&city| is_in[city] += Fp::ONE);
            self.values.insert(Source::Cities(at), is_in);
        }
        for (at, gate) in circuit.gates.iter().enumerate() {
            let add = |sum: Vec<Fp>, (a, b): &_| {
                let products = self.wire(a)?.into_iter().zip(self.wire(b)?).map(|(a, b)| a * b);
                Some(products.zip(sum).map(|(product, sum)| sum + product).collect())
            };
            let value = gate.terms.iter().try_fold(vec![Fp::ZERO; self.places], add);
            self.values.extend(value.map(|value| (Source::Gate(at), value)));
        }
        self
    }

    fn wire(&self, wire: &Wire) -> Option<Vec<Fp>> {
        let terms = wire.terms().map(|(source, weight)| Some((self.values.get(&source)?, weight)));
        let terms: Vec<_> = terms.collect::<Option<_>>()?;
        Some((0..self.places).map(|place| terms.iter().map(|(values, weight)| values[place] * *weight).sum()).collect())
    }
}
