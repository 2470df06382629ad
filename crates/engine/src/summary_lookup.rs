//! A round's sums, from a summary in place of the rows that it counts.
//!
//! Each of a quantile's counts is a public linear function of the summary's, so a member works out its share alone. It is the very
//! element that a scan of those rows would add up to. So the home cannot tell the two apart, and its bounds hold as they are.
//!
//! The tests for enough drivers depend on the job's own seed, and are in no summary. They take a pass of their own over the new rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_query::{Attribute, Expr, Filter, Measure, Scale, SummaryPage, Table};
use ledgerline_sharing::{Field, Fp, Shares};

use crate::probing::{Counting, Search, block_of};
use crate::round::Home;
use crate::table::TableRound;
use crate::wire::{Source, Wire};
use crate::{Job, Round};

/// How one round reads a summary.
pub struct Lookup {
    pages: Vec<SummaryPage>,
    /// By page.
    reads: BTreeMap<usize, Vec<Read>>,
    /// The round cut down to its tests, if it has any, and where their sums lie among all.
    tests: Option<(Arc<Round>, Vec<usize>)>,
    len: usize,
}

/// Some sums of one cell.
struct Read {
    cities: Vec<usize>,
    columns: Range<usize>,
    /// So many columns side by side make one value of the digit that is counted.
    unit: usize,
    /// For each sum, the values that it counts, with their weights.
    weights: Arc<Vec<Vec<(usize, Fp)>>>,
    /// Where each sum lies among the round's.
    places: Vec<usize>,
}

impl Lookup {
    /// `None` unless the summary and the tests give every one of the round's sums.
    pub(crate) fn new(round: &Round) -> Option<Self> {
        let pages = round.job.format.schema().summary_pages();
        let Home::Table(table) = &round.home else { return None };
        let reads = reads(table, &pages).filter(|_| !round.job.plan().sums_by_driver())?;
        let tallies = round.pass.tallies.list.iter().zip(&round.pass.tallies.places);
        let tested = Vec::from_iter(tallies.filter(|it| it.0.cells_tested() > 0).flat_map(|it| it.1.clone()));

        let mut given = Vec::from_iter(reads.values().flatten().flat_map(|read| &read.places).chain(&tested).copied());
        given.sort_unstable();
        given.into_iter().eq(0..round.sums()).then_some(())?;
        let tests = (!tested.is_empty()).then(|| (only_tests(round, tested.len()).into(), tested));
        Some(Self { pages, reads, tests, len: round.sums() })
    }

    /// The pages that it reads.
    pub fn pages(&self) -> impl Iterator<Item = usize> {
        self.reads.keys().copied()
    }

    /// What the summary's rows would sum to if all were old. It takes each of [those](Self::pages) in turn.
    pub fn sums<E>(&self, pages: impl Iterator<Item = Result<Shares, E>>) -> Result<Shares, E> {
        let mut sums = Shares::zeros(self.len);
        for ((&number, reads), page) in self.reads.iter().zip(pages) {
            let (counts, rows) = (page?, self.pages[number].rows);
            for Read { cities, columns, unit, weights, places } in reads {
                let column = |column: usize| cities.iter().map(|city| counts[column * rows + city]).sum::<Fp>();
                let value = |first: usize| (first..first + unit).map(column).sum();
                let values = Shares::from_iter(columns.clone().step_by(*unit).map(value));
                for (&place, weights) in places.iter().zip(weights.iter()) {
                    sums[place] = weights.iter().map(|&(value, weight)| values[value] * weight).sum();
                }
            }
        }
        Ok(sums)
    }

    /// The pass that those of the summary's rows take which are new. It reads little more than their logbooks' cities.
    pub fn tests(&self) -> Option<&Arc<Round>> {
        self.tests.as_ref().map(|tests| &tests.0)
    }

    /// Puts that pass's sums in their places among the round's.
    pub fn place_tests(&self, tested: &[Fp]) -> Shares {
        let mut sums = Shares::zeros(self.len);
        self.tests.iter().flat_map(|tests| &tests.1).zip(tested).for_each(|(&place, &sum)| sums[place] = sum);
        sums
    }
}

impl Job {
    /// Whether it is likely to have a round that reads a summary. The second may, even if the first also has sums to scan for.
    pub fn reads_summary(&self) -> bool {
        self.query.is_some() && self.plausible_rounds().take(2).any(|round| round.lookup().is_some())
    }
}

fn only_tests(whole: &Round, len: usize) -> Round {
    let mut round = whole.job.round(&whole.progress).expect("the same progress gave the whole round");
    let tallies = &mut round.pass.tallies;
    tallies.list.retain(|tally| tally.cells_tested() > 0);
    (tallies.len, tallies.keeps, tallies.places) = (len, Vec::new(), Vec::new());
    round
}

/// Those of a round's quantiles and of its counts of trips, by page. `None` if it has another quantile, or one in a higher tier.
fn reads(round: &TableRound, pages: &[SummaryPage]) -> Option<BTreeMap<usize, Vec<Read>>> {
    let (table, [leading, by_cent, ..]) = (&round.query.table, pages) else { return None };
    let cells = cities_of_cells(table, leading.rows)?;
    let (mut reads, mut by_radix) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for Search { cell, measure, counts, floors, block, .. } in &round.searches {
        let Measure::Quantile(quantile) = &table.measures[*measure] else { return None };
        matches!(quantile.of, Expr::Column(Attribute::HourlyPay, _)).then_some(())?;
        let (page, first, unit) = match round.first {
            Some(_) => (0, 0, 1),
            None => {
                let floor = usize::try_from(floors[0]).ok()?;
                (1 + floor / by_cent.width, floor % by_cent.width, (floors[1] - floors[0]) as usize)
            }
        };
        let weights = by_radix.entry(floors.len()).or_insert_with(|| weights(round.query.counting(), floors.len()));
        // A round that finds two narrow digits lays its counts out otherwise.
        (page < pages.len() && *block == block_of(floors.len())).then_some(())?;
        let (cities, columns) = (among(&cells[*cell], &quantile.among)?, first..first + unit * floors.len());
        let read = Read { cities, columns, unit, weights: weights.clone(), places: counts.clone() };
        reads.entry(page).or_default().push(read);
    }

    let all = Arc::new(vec![vec![(0, Fp::ONE)]]);
    for summand in round.first.iter().flat_map(|(_, measures)| &measures.summands) {
        let ([places], Measure::Sum(of)) = (&summand.places[..], &table.measures[summand.measure]) else { return None };
        (*of == Expr::ONE).then_some(())?;
        for (cities, &place) in cells.iter().cloned().zip(places) {
            let unit = leading.width;
            reads.entry(0).or_default().push(Read {
                cities,
                columns: 0..unit,
                unit,
                weights: all.clone(),
                places: vec![place],
            });
        }
    }
    // A count alone reads one column, and is no reason to keep a summary.
    (!round.searches.is_empty()).then_some(reads)
}

/// What a search counts of a digit with so many values, and last the count of all rows.
fn weights(counting: Counting, radix: usize) -> Arc<Vec<Vec<(usize, Fp)>>> {
    let values = Vec::from_iter((0..radix).map(Wire::kept));
    let term = |(source, weight)| if let Source::Kept(value) = source { Some((value, weight)) } else { None };
    let counted = counting.of_digit(&values).into_iter().chain([values.iter().sum()]);
    Arc::new(counted.map(|wire| wire.terms().filter_map(term).collect()).collect())
}

/// Each cell's cities, of so many, if a table tells trips apart by nothing else.
fn cities_of_cells(table: &Table, places: usize) -> Option<Vec<Vec<usize>>> {
    let cells = match (&table.subquery, table.grouping.keys()) {
        (None, []) => vec![Vec::from_iter(0..places)],
        (None, [key]) => key.cities()?,
        _ => return None,
    };
    cells.iter().map(|cities| among(cities, &table.filter)).collect()
}

/// Those of some cities that a filter chooses, if it reads nothing else.
fn among(cities: &[usize], filter: &Filter) -> Option<Vec<usize>> {
    match filter {
        Filter::All(conditions) if conditions.is_empty() => Some(cities.into()),
        Filter::Within(Scale::City, set) => {
            Some(cities.iter().copied().filter(|&it| set.contains(it as u64)).collect())
        }
        _ => None,
    }
}
