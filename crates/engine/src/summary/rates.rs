//! The counts of a quantile of drivers' net rates, from the pages that count drivers by city. Each is a scan's very element.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_query::{Clauses, Filter, Measure, Quantile, Rate, Scale, Schema, SummaryPage};
use ledgerline_sharing::Fp;

use super::counts::{add_counts, among, cities_of_keys, weights};
use super::{Read, Reads};
use crate::circuit::Circuit;
use crate::probing::Search;
use crate::reading::ranked;
use crate::table::TableRound;

/// Those of a round that figures serve, by page. `None` if a quantile lies where drivers are not counted by the cent.
pub(super) fn reads(round: &TableRound, schema: &Schema) -> Option<Reads> {
    let (table, leading, width) = (&round.query.table, schema.summary_pages().len(), schema.rate_pages()[1].width);
    let ((mut choosing, cells), mut reads, mut known) = (Choosing::new(round, schema)?, Reads::new(), BTreeMap::new());
    for Search { cell, measure, counts, floors, block, .. } in &round.searches {
        let Measure::Quantile(Quantile { among, of: _, numerator: _, denominator: _ }) = &table.measures[*measure]
        else {
            return None;
        };
        let rows = choosing.among(&cells[*cell], among)?;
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

/// Tells which cities' drivers a table's filters choose, if they ask nothing else of a figure than that there is one.
struct Choosing<'a> {
    circuit: Circuit,
    schema: &'a Schema,
}

impl<'a> Choosing<'a> {
    /// With each cell's cities.
    fn new(round: &TableRound, schema: &'a Schema) -> Option<(Self, Vec<Vec<usize>>)> {
        // Figures serve the round, which vouches for the subquery and for what is ranked. Only the tests read the last three.
        let Clauses { filter, grouping, measures: _, subquery: _, guard: _, small_cities: _, audit: _ } =
            round.query.table.clauses();
        let subject = round.query.reading.preparation.circuit.subject.clone();
        let mut own = Self { circuit: Circuit::on_figures(subject, Rate::Net, ranked(&round.query.table)), schema };
        let cells = cities_of_keys(grouping, schema)?.iter().map(|it| own.among(it, filter)).collect::<Option<_>>()?;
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
