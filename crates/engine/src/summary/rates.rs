//! The counts of a quantile of drivers' net rates, from the pages that count drivers by city. Each is a scan's very element.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_query::{Filter, Measure, Rate, Scale, Schema, SummaryPage};
use ledgerline_sharing::{Field, Fp};

use super::counts::{add_counts, among, cities_of_keys, weights};
use super::drivers::Part;
use super::{Read, Reads};
use crate::circuit::Circuit;
use crate::enough::{Drivers, Tests};
use crate::probing::Search;
use crate::table::TableRound;

/// Those of a round that figures serve, by page. `None` if a quantile lies where drivers are not counted by the cent.
pub(super) fn reads(round: &TableRound, schema: &Schema) -> Option<Reads> {
    let (table, leading, width) = (&round.query.table, schema.summary_pages().len(), schema.rate_pages()[1].width);
    let ((mut choosing, cells), mut reads, mut known) = (Choosing::new(round, schema)?, Reads::new(), BTreeMap::new());
    for Search { cell, measure, counts, floors, block, .. } in &round.searches {
        let Measure::Quantile(quantile) = &table.measures[*measure] else { return None };
        let rows = choosing.among(&cells[*cell], &quantile.among)?;
        // Some of the digit's values, which begin at some column of a page, and have so many columns each.
        let mut read = |page, (first, unit): (usize, usize), values: std::ops::Range<usize>| {
            let own = known.entry((floors.len(), *block, values.start, values.end)).or_insert_with(|| {
                let of_these = |sum: Vec<(usize, Fp)>| {
                    sum.into_iter().filter(|it| values.contains(&it.0)).map(|it| (it.0 - values.start, it.1)).collect()
                };
                Arc::new(weights(round.query.counting(), floors.len(), *block).into_iter().map(of_these).collect())
            });
            let (rows, columns) = (rows.clone(), first..first + unit * values.len());
            let read = Read { rows, columns, unit, weights: Arc::clone(own), places: counts.clone() };
            reads.entry(page).or_default().push(read);
        };
        if round.first.is_some() {
            (floors.len() == SummaryPage::LEADING_RATES).then(|| read(leading, (0, 1), 0..floors.len()))?;
            continue;
        }
        let (first, unit) = (usize::try_from(floors[0] - 1).ok()?, (floors.get(1)? - floors[0]) as usize);
        (first + unit * floors.len() <= SummaryPage::MOST_RATE && width.is_multiple_of(unit)).then_some(())?;
        for value in (0..floors.len()).step_by(width / unit) {
            let cent = first + value * unit;
            read(leading + 1 + cent / width, (cent % width, unit), value..floors.len().min(value + width / unit));
        }
    }
    add_counts(round, &cells, (leading, SummaryPage::LEADING_RATES), &mut reads).map(|()| reads)
}

/// What each city's drivers add to its tests. A driver has a rate in a city just if it has a trip there.
pub(super) fn drivers(round: &TableRound, schema: &Schema) -> Option<Vec<Part>> {
    let table = &round.query.table;
    let (Tests { drivers: Drivers::OfCells(of_cells, of_tests), .. }, _) = round.first.as_ref()? else { return None };
    let (mut choosing, cells) = Choosing::new(round, schema).filter(|_| table.small_cities == Default::default())?;
    let mut tests = vec![(&table.guard, of_cells)];
    for (test, sums) in of_tests {
        let Measure::Enough(rows) = &table.measures[*test] else { return None };
        tests.push((rows, sums));
    }
    let by_cell = tests.into_iter().flat_map(|(rows, sums)| cells.iter().zip(sums).map(move |it| (rows, it)));
    by_cell.map(|(rows, (cities, sums))| Some((choosing.among(cities, rows)?, Fp::ONE, sums.start))).collect()
}

/// Tells which cities' drivers a table's filters choose, if they ask nothing else of a figure than that there is one.
struct Choosing<'a> {
    circuit: Circuit,
    schema: &'a Schema,
}

impl<'a> Choosing<'a> {
    /// With each cell's cities.
    fn new(round: &TableRound, schema: &'a Schema) -> Option<(Self, Vec<Vec<usize>>)> {
        let (table, subject) = (&round.query.table, round.query.reading.preparation.circuit.subject.clone());
        let ranked =
            table.measures.iter().filter_map(|it| if let Measure::Quantile(it) = it { Some(&it.of) } else { None });
        let mut own = Self { circuit: Circuit::on_figures(subject, Rate::Net, ranked), schema };
        let cells =
            cities_of_keys(table, schema)?.iter().map(|it| own.among(it, &table.filter)).collect::<Option<_>>()?;
        Some((own, cells))
    }

    fn among(&mut self, cities: &[usize], filter: &Filter) -> Option<Vec<usize>> {
        match filter {
            Filter::All(all) => all.iter().try_fold(cities.to_vec(), |cities, it| self.among(&cities, it)),
            Filter::Within(Scale::City, _) => among(cities, filter, self.schema),
            _ => (self.circuit.filter(filter).is_present() && !self.circuit.is_too_wide).then(|| cities.into()),
        }
    }
}
