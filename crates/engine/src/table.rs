//! A query. The first round tests the cells, and opens counts, sums and each quantile's leading digit. Any later ones
//! find the other digits.

use ledgerline_committee::gadget::Masks;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Format, Measure, Outputs, Table};
use ledgerline_sharing::{Fp, Shares};

use crate::circuit::{Circuit, Wire};
use crate::descent::{Descent, Probing, Search, open_digits};
use crate::groups::{ByCell, Groups, have_enough};
use crate::tally::Tallies;
use crate::{Conclusion, ForeignProgress, Progress};

type Cells = Vec<Option<Vec<u64>>>;

/// Where the home finds a query's sums in one round.
pub(crate) struct TableRound {
    progress: Progress,
    /// These three are empty after the first round. `summed` lists the measures whose sums are in `sums`.
    drivers: ByCell,
    sums: ByCell,
    summed: Vec<usize>,
    searches: Vec<Search>,
    /// The table's cells, and its measures.
    shape: (usize, usize),
}

fn descents<'a>(format: &'a Format, table: &'a Table) -> impl Iterator<Item = (usize, Descent<'a>)> {
    table.measures.iter().enumerate().filter_map(|(i, measure)| match *measure {
        Measure::Quantile(quantile) => Some((i, Descent::new(format, i, quantile))),
        _ => None,
    })
}

fn published(cells: &Cells, measure: usize) -> impl Iterator<Item = (usize, u64)> {
    cells.iter().enumerate().filter_map(move |(cell, measures)| Some((cell, measures.as_ref()?[measure])))
}

/// Whether a later round has a digit to find. `None` if the progress cannot be this table's.
pub(crate) fn goes_on(format: &Format, table: &Table, Progress { round, cells }: &Progress) -> Option<bool> {
    if cells.len() != table.grouping.cells() || cells.iter().flatten().any(|cell| cell.len() != table.measures.len()) {
        return None;
    }
    descents(format, table).try_fold(false, |any, (measure, descent)| {
        published(cells, measure).try_fold(any, |any, (_, floor)| Some(any | descent.goes_on(floor, *round)?))
    })
}

impl TableRound {
    pub fn new(
        tallies: &mut Tallies,
        format: &Format,
        table: &Table,
        progress: &Progress,
    ) -> Result<Self, ForeignProgress> {
        let is_first = *progress == Progress::default();
        if !is_first && (progress.round == 0 || goes_on(format, table, progress) != Some(true)) {
            return Err(ForeignProgress);
        }
        let groups = Groups::new(tallies, format, &table.grouping);
        let (drivers, sums, summed, searches) = Default::default();
        let shape = (table.grouping.cells(), table.measures.len());
        let mut round = Self { progress: progress.clone(), drivers, sums, summed, searches, shape };
        if is_first {
            round.begin(tallies, format, table, &groups);
        } else {
            round.resume(tallies, format, table, &groups);
        }
        Ok(round)
    }

    /// Keeps the chosen rows, if there is a filter and will be another round.
    fn begin(&mut self, tallies: &mut Tallies, format: &Format, table: &Table, groups: &Groups) {
        let chosen = tallies.circuit.filter(format, &table.filter);
        let feeding = tallies.circuit.filter(format, &table.feeding());
        self.drivers = groups.drivers(tallies, &feeding);
        let values = table.measures.iter().enumerate().filter_map(|(i, measure)| match *measure {
            Measure::Count(None) => Some((i, Wire::present())),
            Measure::Count(Some(attribute)) => Some((i, Wire::from(&format.column(attribute).known))),
            Measure::Sum(attribute) => Some((i, Wire::from(&format.column(attribute).value))),
            Measure::Quantile(_) => None,
        });
        let (summed, values): (_, Vec<_>) = values.unzip();
        (self.summed, self.sums) = (summed, groups.sums(tallies, &chosen, &values));
        self.searches =
            descents(format, table).flat_map(|(_, descent)| descent.begin(tallies, groups, &chosen)).collect();
        tallies.keeps.extend((!self.searches.is_empty() && !chosen.is_present()).then_some(chosen));
    }

    /// Keeps the rows in play for each quantile, if there will be another round.
    fn resume(&mut self, tallies: &mut Tallies, format: &Format, table: &Table, groups: &Groups) {
        let Progress { round, cells } = &self.progress;
        for (quantile, (measure, descent)) in descents(format, table).enumerate() {
            let before = match round {
                1 if Circuit::default().filter(format, &table.filter).is_present() => Wire::present(),
                1 => Wire::kept(0),
                _ => Wire::kept(quantile),
            };
            let (searches, in_play) = descent.resume(tallies, groups, &before, *round, published(cells, measure));
            self.searches.extend(searches);
            tallies.keeps.push(in_play);
        }
        if goes_on(format, table, &Progress { round: round + 1, cells: cells.clone() }) != Some(true) {
            tallies.keeps.clear();
        }
    }

    /// How many elements the home brings from the round before: what is wanted, for each measure of each cell.
    pub fn kept(&self) -> usize {
        self.progress.cells.len() * self.shape.1
    }

    /// The fewest masks that the home spends, if no cell is withheld.
    pub fn masks(&self, rows: u64) -> usize {
        Probing::new(self.searches.iter(), rows).masks
    }

    /// Progress that this round could make: every cell published, leading digits that are low, and others of every value.
    pub fn plausible_progress(&self) -> Progress {
        let (mut cells, (count, width)) = (self.progress.cells.clone(), self.shape);
        cells.resize(count, Some(vec![0; width]));
        for search in &self.searches {
            let floor = search.floors
                [search.cell % if self.progress.round == 0 { 2 } else { usize::MAX } % search.floors.len()];
            cells[search.cell].iter_mut().for_each(|measures| measures[search.measure] = floor);
        }
        Progress { round: self.progress.round + 1, cells }
    }

    pub async fn conclude(
        &self,
        cx: &mut Context,
        (format, table, rows): (&Format, &Table, u64),
        total: &[Fp],
        kept: &[Fp],
        masks: &mut Masks,
    ) -> Result<Conclusion, Halt> {
        let (is_first, width) = (self.progress.round == 0, table.measures.len());
        let mut cells = if is_first { self.open_cells(cx, total, width).await? } else { self.progress.cells.clone() };
        let slot = |search: &Search| search.cell * width + search.measure;
        let wanted = |search: &Search| if is_first { search.first_wanted(total) } else { kept[slot(search)] };
        let searches = self.searches.iter().filter(|search| cells[search.cell].is_some());
        let searches: Vec<_> = searches.map(|search| (search, wanted(search))).collect();

        let digits = open_digits(cx, total, &searches, rows, masks).await?;
        let mut kept = Shares::zeros(cells.len() * width);
        for ((search, wanted), digit) in searches.into_iter().zip(digits) {
            kept[slot(search)] = search.still_wanted(total, wanted, digit);
            cells[search.cell].iter_mut().for_each(|measures| measures[search.measure] = search.floors[digit]);
        }
        let progress = Progress { round: self.progress.round + 1, cells };
        Ok(match goes_on(format, table, &progress) {
            Some(true) => Conclusion::Next { progress, kept },
            _ => Conclusion::Done(Outputs::Cells(progress.cells)),
        })
    }

    /// What is still wanted, given the digits that this round is known to open.
    pub fn recall(&self, total: &[Fp], kept: &[Fp], next: &Progress) -> Option<Shares> {
        let (cells, width) = self.shape;
        let mut still = Shares::zeros(cells * width);
        for search in &self.searches {
            let (Some(measures), slot) = (next.cells.get(search.cell)?, search.cell * width + search.measure) else {
                continue;
            };
            let digit = search.floors.iter().position(|floor| Some(floor) == measures.get(search.measure))?;
            let wanted = if self.progress.round == 0 { search.first_wanted(total) } else { kept[slot] };
            still[slot] = search.still_wanted(total, wanted, digit);
        }
        Some(still)
    }

    /// Opens which cells have enough drivers, and only then, and only of those, the counts and sums.
    async fn open_cells(&self, cx: &mut Context, total: &[Fp], width: usize) -> Result<Cells, Halt> {
        let enough = have_enough(cx, total, &self.drivers).await?;
        let allowed = self.sums.iter().zip(&enough).filter(|(_, enough)| **enough);
        let sums = Shares::concat(allowed.map(|(sums, _)| &total[sums.clone()]));
        let mut opened = if sums.is_empty() { Vec::new() } else { cx.open(&sums).await? }.into_iter();
        let mut measures = || {
            let mut measures = vec![0; width];
            self.summed.iter().zip(opened.by_ref()).for_each(|(&measure, sum)| measures[measure] = sum.value());
            measures
        };
        Ok(enough.into_iter().map(|enough| enough.then(&mut measures)).collect())
    }
}
