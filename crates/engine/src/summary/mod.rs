//! Summaries: [working one out](circuit), and a round's sums from one in place of the rows that it counts.
//!
//! Each such sum is a public linear function of the summary, so a member works out its share alone. So are the tests for enough
//! [drivers], if no row is old. Otherwise they take a pass of their own over the new rows.

mod circuit;
mod counts;
mod drivers;
mod moments;
mod rates;

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_committee::gadget::Masks;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::SummaryPage;
use ledgerline_sharing::{Fp, Shares};

pub use self::circuit::{SummaryCircuit, SummaryRows};
pub use self::drivers::STANDING_SEED;
use crate::pass::Pass;
use crate::round::Home;
use crate::tally::Tally;
use crate::wire::{Source, Wire};
use crate::{Job, Round};

/// How one round reads a summary.
pub struct Lookup {
    pages: Vec<SummaryPage>,
    reads: Reads,
    /// The round cut down to its tests, if it has any, and where their sums lie among all.
    tests: Option<(Arc<Round>, Vec<usize>)>,
    /// Whether the summary has those sums too.
    has_tests: bool,
    len: usize,
}

/// By page.
type Reads = BTreeMap<usize, Vec<Read>>;

/// What some rows of a page add to some sums.
struct Read {
    rows: Vec<usize>,
    columns: std::ops::Range<usize>,
    /// So many columns side by side add up to one value.
    unit: usize,
    /// For each sum, the values that it takes, with their weights.
    weights: Arc<Vec<Vec<(usize, Fp)>>>,
    /// Where each sum lies among the round's.
    places: Vec<usize>,
}

impl Lookup {
    /// `None` unless the summary and the tests give every one of the round's sums.
    pub(crate) fn new(round: &Round) -> Option<Self> {
        let pages = Some(round.job.format.schema().summary_pages()).filter(|_| !round.job.plan().sums_by_driver())?;
        let Pass { preparation, distinct: None, tallies: _, derived: _ } = &round.pass else { return None };
        preparation.rollup.is_none().then_some(())?;
        let reads = match &round.home {
            Home::Table(table) if !table.searches.is_empty() => {
                counts::reads(table, round.job.format.schema(), &pages)?
            }
            _ => moments::reads(&round.pass, &pages)?,
        };
        Self::with_tests([round; 2], pages, reads)
    }

    /// The same for a round that figures serve. `on_trips` has the same tests, and reads trips for them.
    pub(crate) fn of_drivers(round: &Round, on_trips: &Round) -> Option<Self> {
        let (Home::Table(table), schema) = (&round.home, round.job.format.schema()) else { return None };
        let pages = Some(schema.summary_pages()).filter(|pages| !pages.is_empty())?;
        (on_trips.pass.tallies.places == round.pass.tallies.places).then_some(())?;
        Self::with_tests([round, on_trips], [pages, schema.rate_pages()].concat(), rates::reads(table, schema)?)
    }

    fn with_tests([round, on_trips]: [&Round; 2], pages: Vec<SummaryPage>, mut reads: Reads) -> Option<Self> {
        let tallies = round.pass.tallies.list.iter().zip(&round.pass.tallies.places);
        let tested = Vec::from_iter(tallies.filter(|it| it.0.is_a_test()).flat_map(|it| it.1.clone()));

        let mut is_given = vec![false; round.sums()];
        reads.values().flatten().flat_map(|read| &read.places).chain(&tested).for_each(|&it| is_given[it] = true);
        (!reads.is_empty() && !is_given.contains(&false)).then_some(())?;
        let of_tests = drivers::reads(on_trips, &pages, &tested);
        let has_tests = of_tests.is_some();
        reads.extend(of_tests);
        let is_needed = !tested.is_empty() && (!has_tests || round.job.plan().sums_by_driver());
        let tests = is_needed.then(|| (on_trips.only_tests(tested.len()).into(), tested));
        Some(Self { pages, reads, tests, has_tests, len: round.sums() })
    }

    /// The pages that it reads.
    pub fn pages(&self) -> impl Iterator<Item = usize> {
        self.reads.keys().copied()
    }

    /// What the summary's rows add to the total, but for [those tests](Self::tests). It takes each of [those](Self::pages) in turn.
    pub fn sums<E>(&self, pages: impl Iterator<Item = Result<Shares, E>>) -> Result<Shares, E> {
        let mut sums = Shares::zeros(self.len);
        for ((&number, reads), page) in self.reads.iter().zip(pages) {
            let (page, height) = (page?, self.pages[number].rows);
            for Read { rows, columns, unit, weights, places } in reads {
                let column = |column: usize| rows.iter().map(|row| page[column * height + row]).sum::<Fp>();
                let value = |first: usize| (first..first + unit).map(column).sum();
                let values = Shares::from_iter(columns.clone().step_by(*unit).map(value));
                for (&place, weights) in places.iter().zip(weights.iter()) {
                    sums[place] += weights.iter().map(|&(value, weight)| values[value] * weight).sum::<Fp>();
                }
            }
        }
        Ok(sums)
    }

    /// The pass that those of the summary's rows take which are new, unless it has their tests too. For a quantile it reads little more than their logbooks' cities.
    pub fn tests(&self) -> Option<&Arc<Round>> {
        self.tests_of_any_rows().filter(|_| !self.has_tests)
    }

    /// The same pass, even if it has their tests. No figure counts in a test, so the rows that changes are made of take this too.
    pub fn tests_of_any_rows(&self) -> Option<&Arc<Round>> {
        self.tests.as_ref().map(|tests| &tests.0)
    }

    /// Puts that pass's sums in their places among the round's.
    pub fn place_tests(&self, tested: &[Fp]) -> Shares {
        let mut sums = Shares::zeros(self.len);
        self.tests.iter().flat_map(|tests| &tests.1).zip(tested).for_each(|(&place, &sum)| sums[place] = sum);
        sums
    }
}

impl Tally {
    /// Whether it tells drivers apart, and so reads only new rows.
    fn is_a_test(&self) -> bool {
        self.cells_tested() > 0 || matches!(self, Self::Buckets { .. })
    }
}

impl Job {
    /// Whether it is likely to have a round that reads a summary. The second may, even if the first also has sums to scan for.
    pub fn reads_summary(&self) -> bool {
        self.plausible_rounds().take(2).any(|round| round.lookup().is_some())
    }
}

impl Round {
    fn only_tests(&self, len: usize) -> Self {
        let Self { mut pass, home, progress, .. } =
            self.job.round(&self.progress).expect("that progress gave this round");
        let tallies = &mut pass.tallies;
        tallies.list.retain(Tally::is_a_test);
        (tallies.len, tallies.keeps, tallies.places) = (len, Vec::new(), Vec::new());
        // No gate reads a later one.
        let after = |(source, _)| if let Source::Gate(gate) = source { gate + 1 } else { 0 };
        let needed = tallies.wires().flat_map(Wire::terms).map(after).max().unwrap_or(0);
        if tallies.circuit.packs.is_empty() {
            tallies.circuit.gates.truncate(needed);
        }
        Self::new(self.job.clone(), pass, home, progress)
    }

    /// Readies a chunk's sums for being subtracted from a summary's. A stripe must not go negative, so it is moved into its places.
    pub async fn without_stripes(&self, cx: &mut Context, mut sums: Shares) -> Result<Shares, Halt> {
        let (tallies, masks) = (&self.pass.tallies, &mut Masks::from_stock(cx, None));
        for (tally, places) in tallies.list.iter().skip(1).zip(tallies.places.windows(2)) {
            if let (Tally::Stripes { shape, .. }, [cross, stripes]) = (tally, places) {
                let merged = shape.add_stripes(cx, &sums[cross.clone()], &sums[stripes.clone()], masks).await?;
                sums[cross.clone()].copy_from_slice(&merged);
                sums[stripes.clone()].fill(Fp::default());
            }
        }
        Ok(sums)
    }
}
