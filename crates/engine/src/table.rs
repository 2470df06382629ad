//! A query. The first round tests the cells, and opens counts, sums and each quantile's leading digit. Any later ones
//! find the other digits.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::gadget::{Layered, Masks, power_sums_needed};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Expr, Measure, Outputs, Table, cell_bytes};
use ledgerline_sharing::{Fp, Shares};

use crate::circuit::Circuit;
use crate::descent::{Descent, fraction};
use crate::enough::{Atoms, Drivers, Tests};
use crate::groups::{ByCell, Groups};
use crate::guess::{Window, windows};
use crate::ladder::Ladder;
use crate::measures::{Measures, Summand};
use crate::pass::Pass;
use crate::probing::{Begun, Counting, Search};
use crate::reading::{Places, Read, Reading};
use crate::rollup::Rollup;
use crate::tally::Tallies;
use crate::wire::Wire;
use crate::{Conclusion, ForeignProgress, Progress, Terms};

pub(crate) type Cells = Vec<Option<Vec<i128>>>;

/// A query, as the engine runs it.
pub(crate) struct Query {
    pub table: Arc<Table>,
    pub reading: Reading,
    pub terms: Terms,
    /// An earlier answer, [near which](crate::guess) its quantiles are sought first.
    pub guess: Option<Cells>,
    /// A cell with a quantile from here on, or one that its ladder does not tell, is [left at its leading digit](crate::Job::within_summary).
    pub ceiling: Option<i128>,
}

/// Where the home finds a query's sums in one round.
pub(crate) struct TableRound {
    pub query: Arc<Query>,
    progress: Progress,
    /// Only the first round has these.
    pub first: Option<(Tests, Measures)>,
    pub searches: Vec<Search>,
    /// One for each of those, in a first round that has a guess.
    pub windows: Vec<Window>,
    /// The table's cells, and its measures.
    shape: (usize, usize),
}

/// What to take for the leading digits of quantiles that are not known yet.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Leading {
    /// As they are as a rule.
    Low,
    /// Of every value, which takes the most rounds.
    Scattered,
}

/// The cells in which a measure is opened, each with its value so far.
fn published(table: &Table, cells: &Cells, measure: usize) -> impl Iterator<Item = (usize, i128)> {
    let cells = cells.iter().enumerate().filter_map(|(cell, measures)| Some((cell, measures.as_ref()?)));
    cells
        .filter(move |(_, measures)| table.passes(measure, measures))
        .map(move |(cell, measures)| (cell, measures[measure]))
}

/// Those of them in which its next digit is sought.
fn sought(table: &Table, progress: &Progress, measure: usize) -> impl Iterator<Item = (usize, i128)> {
    published(table, &progress.cells, measure).filter(|&(cell, _)| !progress.beyond.contains(&(cell as u32)))
}

/// For each cell, where one of some sums lies.
fn place(sums: &ByCell, at: usize) -> Vec<usize> {
    sums.iter().map(|sums| sums.start + at).collect()
}

impl Query {
    /// Each quantile's number among the measures, the rows that it ranks, and its descent.
    fn descents(&self) -> impl Iterator<Item = (usize, &Wire, Descent<'_>)> {
        self.table.measures.iter().zip(&self.reading.measures).enumerate().filter_map(|(i, measure)| match measure {
            (Measure::Quantile(quantile), Read::Quantile(among, ladder)) => {
                Some((i, among, Descent::new(i, quantile, ladder, self.counting())))
            }
            _ => None,
        })
    }

    /// Its first pass, for rows that all have their derived columns.
    pub fn with_derived(&self) -> Option<Pass> {
        let reading = self.reading.with_derived(&self.table, self.terms.rows)?;
        let query = Arc::new(Self { table: self.table.clone(), reading, guess: self.guess.clone(), ..*self });
        Some(TableRound::new(&query, &Progress::default()).ok()?.0)
    }

    pub fn counting(&self) -> Counting {
        let fractions = self.table.measures.iter().filter_map(|measure| match measure {
            Measure::Quantile(quantile) => Some(fraction(quantile)),
            _ => None,
        });
        Counting::new(fractions, self.terms.rows)
    }

    /// See [`Job::earlier`](crate::Job::earlier).
    pub fn earlier(&self, later: &Progress, round: u32) -> Option<Progress> {
        let mut cells = self.goes_on(later).map(|_| later.cells.clone())?;
        for (measure, _, descent) in self.descents() {
            for (cell, floor) in published(&self.table, &later.cells, measure) {
                cells[cell].as_mut()?[measure] = descent.floor_after(floor, round)?;
            }
        }
        Some(Progress { round, cells, abandoned: None, study: None, ..later.clone() })
    }

    /// Whether any quantile lies where its ladder does not tell values apart.
    fn has_missed(&self, cells: &Cells) -> bool {
        self.ceiling.is_none() && self.floors(cells).any(|(_, floor, ladder)| !ladder.exact.contains(&floor))
    }

    /// If it has a ceiling, the cells that have such a quantile, or one at that or above.
    fn beyond(&self, cells: &Cells) -> impl Iterator<Item = u32> {
        let is_beyond =
            |floor, ladder: &Ladder| self.ceiling.is_some_and(|it| !(ladder.exact.start..it).contains(&floor));
        self.floors(cells).filter(move |&(_, floor, ladder)| is_beyond(floor, ladder)).map(|(cell, ..)| cell as u32)
    }

    /// The cell of each quantile that is opened, its value so far, and its ladder.
    fn floors(&self, cells: &Cells) -> impl Iterator<Item = (usize, i128, &Ladder)> {
        let ladders = self.reading.measures.iter().enumerate().filter_map(|(measure, read)| match read {
            Read::Quantile(_, ladder) => Some((measure, ladder)),
            _ => None,
        });
        ladders.flat_map(|(measure, it)| {
            published(&self.table, cells, measure).map(move |(cell, floor)| (cell, floor, it))
        })
    }

    /// Whether a later round has a digit to find. `None` if the progress cannot be this table's.
    fn goes_on(&self, progress @ Progress { round, cells, .. }: &Progress) -> Option<bool> {
        let Table { grouping, measures, .. } = &*self.table;
        if cells.len() != grouping.cells() || cells.iter().flatten().any(|cell| cell.len() != measures.len()) {
            return None;
        }
        self.descents().try_fold(false, |any, (measure, _, descent)| {
            sought(&self.table, progress, measure)
                .try_fold(any, |any, (_, floor)| Some(any | descent.goes_on(floor, *round)?))
        })
    }

    fn drivers(&self, tallies: &mut Tallies, groups: &Groups) -> Drivers {
        let Reading { chosen, guards, totals, measures, .. } = &self.reading;
        if let Some(audit) = &self.table.audit {
            let totals = if totals.is_empty() { Vec::new() } else { groups.sums(tallies, chosen, totals) };
            let groups = Groups::among(tallies, &audit.grid.groupings()[1], &self.table.filter);
            return Drivers::OfAtoms(Atoms::new(tallies, &audit.tested(), &groups, guards), totals);
        }
        let of_cells = groups.drivers(tallies, &guards[0]);
        let of_tests = measures.iter().enumerate().filter_map(|(test, read)| match read {
            Read::Enough(rows) => Some((test, groups.drivers(tallies, rows))),
            _ => None,
        });
        Drivers::OfCells(of_cells, of_tests.collect())
    }

    /// The sums of the measures that are sums.
    fn sums(&self, tallies: &mut Tallies, groups: &Groups) -> Vec<Summand> {
        let sums = self.reading.measures.iter().enumerate().filter_map(|(measure, read)| match read {
            Read::Sum(places) => Some((measure, places)),
            _ => None,
        });
        let values = Vec::from_iter(sums.clone().flat_map(|(_, places)| &places.wires).cloned());
        let (by_cell, mut next) = (groups.sums(tallies, &self.reading.chosen, &values), 0..);
        let summand = |(measure, places): (_, &Places)| Summand {
            measure,
            places: next.by_ref().take(places.wires.len()).map(|at| place(&by_cell, at)).collect(),
            bits: places.bits,
            is_signed: places.is_signed,
        };
        sums.map(summand).collect()
    }

    /// Distinct drivers are counted by summing their rows, and counting the sums that are not zero.
    fn distinct(&self, pass: &mut Pass) -> Vec<Summand> {
        let counts = self.reading.measures.iter().enumerate();
        let (measures, rows): (Vec<_>, Vec<_>) = counts
            .filter_map(|(i, read)| if let Read::Drivers(rows) = read { Some((i, rows.clone())) } else { None })
            .unzip();
        if measures.is_empty() {
            return Vec::new();
        }
        let (by_city, others, grouping) = self.table.grouping.by_driver();
        let rollup = Rollup::new(self.reading.circuit(), &self.reading.chosen, by_city, others, rows);
        let mut tallies = Tallies::new(Circuit::new(rollup.subject.clone()), 0);
        let has_rows =
            Vec::from_iter((0..measures.len()).map(|sum| tallies.circuit.filter(&Expr::Total(sum, [0, 1]).positive())));
        let by_cell = Groups::new(&mut tallies, &grouping).sums(&mut tallies, &Wire::present(), &has_rows);
        pass.distinct = Some((rollup, tallies));
        let summand = |(at, measure)| Summand {
            measure,
            places: vec![place(&by_cell, pass.tallies.len + at)],
            bits: 0,
            is_signed: false,
        };
        measures.into_iter().enumerate().map(summand).collect()
    }
}

impl TableRound {
    pub fn new(query: &Arc<Query>, progress: &Progress) -> Result<(Pass, Self), ForeignProgress> {
        let (Query { table, reading, terms, .. }, is_first) = (&**query, *progress == Progress::default());
        if !is_first && (progress.round == 0 || query.goes_on(progress) != Some(true)) {
            return Err(ForeignProgress);
        }
        let tallies = Tallies::new(reading.circuit(), power_sums_needed(terms.min_drivers));
        let mut pass = Pass::new(reading.preparation.clone(), tallies);
        let (groups, shape) = (
            Groups::among(&mut pass.tallies, &table.grouping, &table.filter),
            (table.grouping.cells(), table.measures.len()),
        );
        let (first, searches, windows) = Default::default();
        let mut round = Self { query: query.clone(), progress: progress.clone(), first, searches, windows, shape };
        if is_first {
            round.begin(&mut pass, &groups);
            round.windows = round.guess(&mut pass.tallies, &groups).unwrap_or_default();
        } else {
            round.resume(&mut pass.tallies, &groups);
        }
        Ok((pass, round))
    }

    fn begin(&mut self, pass: &mut Pass, groups: &Groups) {
        let Query { table, terms, .. } = &*self.query;
        let mut tests = Tests { drivers: self.query.drivers(&mut pass.tallies, groups), counts: Vec::new() };
        for (measure, among, descent) in self.query.descents() {
            let searches = descent.begin(&mut pass.tallies, groups, among);
            if let Measure::Quantile(quantile) = &table.measures[measure]
                && let fewest = quantile.fewest_rows(terms.min_drivers)
                && fewest > terms.min_drivers.max(1) as u64
                && let Some(test) = table.measures.iter().position(|it| *it == Measure::Tails(measure))
            {
                tests.counts.push((test, searches.iter().map(Search::all_rows).collect(), fewest));
            }
            self.searches.extend(searches);
        }
        let mut summands = self.query.sums(&mut pass.tallies, groups);
        summands.extend(self.query.distinct(pass));
        self.first = Some((tests, Measures::new(&pass.tallies.circuit.subject.format, table, terms.rows, summands)));
    }

    fn guess(&self, tallies: &mut Tallies, groups: &Groups) -> Option<Vec<Window>> {
        let (Query { table, reading, guess, .. }, mut all) = (&*self.query, Vec::new());
        let guess = guess.as_ref()?;
        for leading in self.searches.chunk_by(|one, next| one.measure == next.measure) {
            let measure = leading[0].measure;
            let Read::Quantile(among, ladder) = &reading.measures[measure] else { return None };
            let of_cell =
                |cell: usize| guess[cell].as_ref().filter(|it| table.passes(measure, it)).map(|it| it[measure]);
            all.extend(windows((tallies, groups), (among, ladder, self.query.counting()), leading, of_cell)?);
        }
        Some(all)
    }

    fn resume(&mut self, tallies: &mut Tallies, groups: &Groups) {
        let (Progress { round, .. }, mut kept) = (&self.progress, 0..);
        for (measure, among, descent) in self.query.descents() {
            let floors = sought(&self.query.table, &self.progress, measure);
            self.searches.extend(descent.resume(tallies, groups, (among, &mut kept), *round as usize, floors));
        }
    }

    /// How many elements the home brings from the round before: what is spare, for each measure of each cell.
    pub fn kept(&self) -> usize {
        self.progress.cells.len() * self.shape.1
    }

    /// About how many masks the home spends, if no cell is withheld.
    pub fn masks(&self) -> usize {
        let first = self.first.as_ref().map_or(0, |(tests, measures)| tests.masks() + measures.masks() * self.shape.0);
        let (counting, windows) = (self.query.counting(), self.windows.iter());
        let [by_part, by_value] =
            [counting.masks(windows.clone().map(|it| &it.parts)), counting.masks(windows.map(|it| &it.blocks[0]))];
        first + by_part + by_value.max(counting.masks(self.searches.iter()))
    }

    /// Whether another round is likely to follow. A quantile is as a rule in its window, if it has one.
    pub fn may_go_on(&self) -> bool {
        self.windows.is_empty() && self.query.goes_on(&self.plausible_progress(Leading::Low)) == Some(true)
    }

    /// Progress that this round could make: every cell published, and digits after the leading one of every value.
    pub fn plausible_progress(&self, leading: Leading) -> Progress {
        let mut cells = self.progress.cells.clone();
        cells.resize(self.shape.0, Some(self.query.table.measures.iter().map(|it| it.is_a_test().into()).collect()));
        for search in &self.searches {
            let usual = if self.progress.round == 0 && leading == Leading::Low {
                search.floors.partition_point(|&floor| floor < 0) + search.cell % 2
            } else if leading == Leading::Low {
                search.cell
            } else {
                // A round's work grows with the different digits among the cells of each lane.
                search.cell.wrapping_mul(2_654_435_761) >> 16
            };
            // From the top, since the largest values have the most digits.
            let from_top = self.progress.round == 0 && leading == Leading::Scattered;
            let at = usual % search.floors.len();
            let floor = search.floors[if from_top { search.floors.len() - 1 - at } else { at }];
            cells[search.cell].iter_mut().for_each(|measures| measures[search.measure] = floor);
        }
        Progress { round: self.progress.round + 1, cells, ..Progress::default() }
    }

    pub async fn conclude(
        &self,
        cx: &mut Context,
        total: &[Fp],
        kept: &[Fp],
        masks: &mut Masks,
    ) -> Result<Conclusion, Halt> {
        let width = self.shape.1;
        let (counting, rows) = (self.query.counting(), self.query.terms.rows);
        let all = Vec::from_iter(self.searches.iter().map(|search| (search, self.spare(search, total, kept))));
        let by_part = Vec::from_iter(self.windows.iter().zip(&all).map(|(window, &(_, spare))| (&window.parts, spare)));
        let foremost = if by_part.is_empty() { &all } else { &by_part };
        let mut early = match &self.first {
            Some((Tests { drivers: Drivers::OfCells(..), .. }, _)) => {
                counting.begin_early(cx, (total, rows), foremost, masks).await?
            }
            _ => None,
        };
        let (mut cells, fat) = self.open_cells(cx, total, masks, early.as_mut().and_then(Begun::circuit)).await?;
        let slot = |search: &Search| search.cell * width + search.measure;
        let due = Vec::from_iter((0..all.len()).filter(|&at| self.is_due(all[at].0, &cells[all[at].0.cell])));
        let mut searches = Vec::from_iter(due.iter().map(|&at| foremost[at]));

        let mut found = match early {
            Some(begun) => counting.finish(cx, (total, &searches), begun.only(due.clone()), false, masks).await?,
            None => counting.open_digits(cx, total, &searches, masks).await?,
        };
        let (mut missed, mut has_hit) = (self.progress.missed.clone(), false);
        if !by_part.is_empty() {
            let within =
                due.iter().zip(&found).map(|(&at, &(part, spare))| Some((self.windows[at].within(part)?, spare)));
            let within = within.collect::<Option<Vec<_>>>();
            (missed, has_hit) = (found.iter().map(|&(part, _)| part as u8).collect(), within.is_some());
            searches = within.unwrap_or_else(|| due.iter().map(|&at| all[at]).collect());
            found = counting.open_digits(cx, total, &searches, masks).await?;
        }
        let mut kept = Shares::zeros(cells.len() * width);
        for ((search, _), (digit, spare)) in searches.into_iter().zip(found) {
            kept[slot(search)] = spare;
            cells[search.cell].iter_mut().for_each(|measures| measures[search.measure] = search.floors[digit]);
        }
        if self.query.has_missed(&cells) {
            let progress = Progress { abandoned: Some(Abandoned { cells, fat }), ..Progress::default() };
            return Ok(Conclusion::Next { progress, kept: Shares::default() });
        }
        let beyond = self.query.beyond(&cells).chain(self.progress.beyond.iter().copied()).collect();
        let progress = Progress { round: self.progress.round + 1, cells, fat, missed, beyond, ..Progress::default() };
        Ok(match self.query.goes_on(&progress) {
            Some(true) if !has_hit => Conclusion::Next { progress, kept },
            _ if self.query.table.audit.is_some() => {
                let cells = self.query.table.without_tests(&progress.cells);
                Conclusion::Done(match progress.beyond.is_empty() {
                    true => Outputs::AuditedCells { fat: progress.fat, cells },
                    false => Outputs::AuditedPartlyBeyond { fat: progress.fat, cells, beyond: progress.beyond },
                })
            }
            _ if progress.beyond.is_empty() => Conclusion::Done(Outputs::Cells(progress.cells)),
            _ => Conclusion::Done(Outputs::PartlyBeyond { cells: progress.cells, beyond: progress.beyond }),
        })
    }

    /// What a search has spare as the round begins.
    fn spare(&self, search: &Search, total: &[Fp], kept: &[Fp]) -> Fp {
        match self.progress.round {
            0 => search.first_spare(total),
            _ => kept[search.cell * self.shape.1 + search.measure],
        }
    }

    /// In the first round, opens which cells pass their tests, and only then, and only of those, the sums.
    async fn open_cells(
        &self,
        cx: &mut Context,
        total: &[Fp],
        masks: &mut Masks,
        beside: Option<&mut dyn Layered>,
    ) -> Result<(Cells, Vec<bool>), Halt> {
        let Some((tests, measures)) = &self.first else {
            return Ok((self.progress.cells.clone(), self.progress.fat.clone()));
        };
        let Query { table, terms, .. } = &*self.query;
        let (mut cells, fat) = tests.open(cx, (table, terms.rows), total, masks, beside).await?;
        measures.open(cx, (table, total), &mut cells, masks).await?;
        Ok((cells, fat))
    }

    /// Whether a search's cell is published, and has passed its quantile's tests.
    fn is_due(&self, search: &Search, cell: &Option<Vec<i128>>) -> bool {
        cell.as_ref().is_some_and(|measures| self.query.table.passes(search.measure, measures))
    }
}

/// What a clamped round has opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Abandoned {
    #[borsh(serialize_with = "cell_bytes::write", deserialize_with = "cell_bytes::read")]
    pub cells: Cells,
    pub fat: Vec<bool>,
}
