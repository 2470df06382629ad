//! The counts of a quantile of drivers' net rates, from the pages that count drivers by city. Each is a scan's very element.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_query::{Filter, Measure, Schema, SummaryPage, Table};
use ledgerline_sharing::{Field, Fp};

use super::counts::{add_counts, among, cities_of_cells, weights};
use super::drivers::Part;
use super::{Read, Reads};
use crate::enough::{Drivers, Tests};
use crate::probing::Search;
use crate::table::TableRound;

/// Those of a round that figures serve, by page. `None` if a quantile lies where drivers are not counted by the cent.
pub(super) fn reads(round: &TableRound, schema: &Schema) -> Option<Reads> {
    let (table, leading, width) = (&round.query.table, schema.summary_pages().len(), schema.rate_pages()[1].width);
    let (cells, mut reads, mut known) = (cities_of_cells(table, schema)?, Reads::new(), BTreeMap::new());
    for Search { cell, measure, counts, floors, block, .. } in &round.searches {
        let Measure::Quantile(quantile) = &table.measures[*measure] else { return None };
        let rows = with_a_rate(table, &cells[*cell], &quantile.among, schema)?;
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
    let cells = Some(cities_of_cells(table, schema)?).filter(|_| table.small_cities == Default::default())?;
    let mut tests = vec![(&table.guard, of_cells)];
    for (test, sums) in of_tests {
        let Measure::Enough(rows) = &table.measures[*test] else { return None };
        tests.push((rows, sums));
    }
    let by_cell = tests.into_iter().flat_map(|(rows, sums)| cells.iter().zip(sums).map(move |it| (rows, it)));
    by_cell
        .map(|(rows, (cities, sums))| Some((with_a_rate(table, cities, rows, schema)?, Fp::ONE, sums.start)))
        .collect()
}

/// Those of some cities that a filter chooses, if besides it asks only that a ranked rate is not NULL. No figure's is.
fn with_a_rate(table: &Table, cities: &[usize], filter: &Filter, schema: &Schema) -> Option<Vec<usize>> {
    let is_known = |measure: &Measure| matches!(measure, Measure::Quantile(it) if it.of.known() == *filter);
    match filter {
        _ if table.measures.iter().any(is_known) => Some(cities.into()),
        Filter::All(all) => all.iter().try_fold(cities.to_vec(), |cities, it| with_a_rate(table, &cities, it, schema)),
        _ => among(cities, filter, schema),
    }
}
