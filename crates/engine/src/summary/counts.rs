//! A quantile's counts, from the pages that count trips by city and hourly pay.
//!
//! Each is the very element that a scan of those rows would add up to, paired or not. So whatever is added or subtracted on the way,
//! the home gets the total of a scan, and its bounds hold as they are.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_query::{
    Attribute, Clauses, Expr, Filter, Grouping, Key, Measure, PageKind, Quantile, Scale, Schema, SummaryPage,
};
use ledgerline_sharing::{Field, Fp};

use super::{Read, Reads};
use crate::probing::{Counting, Search, block_of};
use crate::table::TableRound;
use crate::wire::{Source, Wire};

/// Those of a round's quantiles and of its counts of trips, by page. `None` if it has another quantile, or one in a higher tier.
pub(super) fn reads(round: &TableRound, schema: &Schema, pages: &[SummaryPage]) -> Option<Reads> {
    // Only the tests read the guard, the small cities and the audit. Any other sum of theirs has no read, so the round scans.
    let clauses = round.query.table.clauses();
    let Clauses { subquery: None, filter, grouping, measures, guard: _, small_cities: _, audit: _ } = clauses else {
        return None;
    };
    let [leading, by_cent, ..] = pages else { return None };
    let cells = cities_of_keys(grouping, schema)?.into_iter().map(|cities| among(&cities, filter, schema));
    let cells: Vec<_> = cells.collect::<Option<_>>()?;
    let ranked = |cell: usize, measure: usize| match &measures[measure] {
        Measure::Quantile(Quantile {
            of: Expr::Column(Attribute::HourlyPay, _),
            among: rows,
            numerator: _,
            denominator: _,
        }) => among(&cells[cell], rows, schema),
        _ => None,
    };
    let (mut reads, mut by_radix) = (Reads::new(), BTreeMap::new());
    let leading_digits = round.searches.iter().map(|search| (search, round.first.is_some()));
    let in_windows = round.windows.iter().flat_map(|window| &window.blocks).map(|search| (search, false));
    for (Search { cell, measure, counts, floors, block, .. }, is_leading) in leading_digits.chain(in_windows) {
        let cities = ranked(*cell, *measure)?;
        let (page, first, unit) = match is_leading {
            true => (0, 0, 1),
            false => {
                let floor = usize::try_from(floors[0]).ok()?;
                let page = pages.iter().position(|page| page.kind == PageKind::Cents(floor / by_cent.width))?;
                (page, floor % by_cent.width, (floors[1] - floors[0]) as usize)
            }
        };
        let weights = by_radix
            .entry(floors.len())
            .or_insert_with(|| Arc::new(weights(round.query.counting(), floors.len(), *block)));
        // A round that finds two narrow digits lays its counts out otherwise.
        (*block == block_of(floors.len())).then_some(())?;
        let columns = first..first + unit * floors.len();
        let read = Read { rows: cities, columns, unit, weights: weights.clone(), places: counts.clone() };
        reads.entry(page).or_default().push(read);
    }

    for Search { cell, measure, counts, floors, .. } in round.windows.iter().map(|window| &window.parts) {
        let cities = ranked(*cell, *measure)?;
        for (above, &floor) in floors[1..].iter().enumerate() {
            let (element, weight) = round.query.counting().place(above);
            let (digit, cent) = (floor as usize / by_cent.width, floor as usize % by_cent.width);
            let page = pages.iter().position(|page| page.kind == PageKind::Cents(digit))?;
            for (page, columns) in [(0, digit + 1..leading.width), (page, cent..by_cent.width)] {
                let (rows, unit, weights) = (cities.clone(), columns.len(), Arc::new(vec![vec![(0, weight)]]));
                reads.entry(page).or_default().push(Read {
                    rows,
                    columns,
                    unit,
                    weights,
                    places: vec![counts[element]],
                });
            }
        }
    }

    add_counts(round, &cells, (0, leading.width), &mut reads).map(|()| reads)
}

/// Adds those of a round's counts of all rows, from a page of some width. `None` if it has another sum.
pub(super) fn add_counts(
    round: &TableRound,
    cells: &[Vec<usize>],
    (page, unit): (usize, usize),
    reads: &mut Reads,
) -> Option<()> {
    let (table, all) = (&round.query.table, Arc::new(vec![vec![(0, Fp::ONE)]]));
    for summand in round.first.iter().flat_map(|(_, measures)| &measures.summands) {
        let ([places], Measure::Sum(of)) = (&summand.places[..], &table.measures[summand.measure]) else { return None };
        (*of == Expr::ONE).then_some(())?;
        for (cities, &place) in cells.iter().cloned().zip(places) {
            reads.entry(page).or_default().push(Read {
                rows: cities,
                columns: 0..unit,
                unit,
                weights: all.clone(),
                places: vec![place],
            });
        }
    }
    Some(())
}

/// What a search counts of a digit with so many values, and last the count of all rows.
pub(super) fn weights(counting: Counting, radix: usize, block: usize) -> Vec<Vec<(usize, Fp)>> {
    let values = Vec::from_iter((0..radix).map(Wire::kept));
    let term = |(source, weight)| if let Source::Kept(value) = source { Some((value, weight)) } else { None };
    let counted = counting.in_blocks(&values, block).into_iter().chain([values.iter().sum()]);
    counted.map(|wire| wire.terms().filter_map(term).collect()).collect()
}

/// Each cell's cities, if a grouping tells trips apart by nothing else.
pub(super) fn cities_of_keys(grouping: &Grouping, schema: &Schema) -> Option<Vec<Vec<usize>>> {
    // A key that has one value tells nothing apart. The only city is such a one.
    let is_constant = |key: &Key| matches!(&key.levels[..], [only] if only.rows == Filter::EVERYTHING);
    let keys = Vec::from_iter(grouping.keys().iter().filter(|key| !is_constant(key)));
    match &keys[..] {
        [] => Some(vec![Vec::from_iter(0..schema.places())]),
        [key] => key.cities(),
        _ => None,
    }
}

/// Those of some cities that a filter chooses, if it reads nothing else.
///
/// A summary may count a city that was added after the job's version. No scan's filter chooses that, so nothing would subtract it.
pub(super) fn among(cities: &[usize], filter: &Filter, schema: &Schema) -> Option<Vec<usize>> {
    match filter {
        Filter::All(conditions) if conditions.is_empty() => Some(cities.into()),
        Filter::Within(Scale::City, set) => {
            Some(cities.iter().copied().filter(|&it| it < schema.cities().len() && set.contains(it as u64)).collect())
        }
        _ => None,
    }
}
