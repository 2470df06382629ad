//! The home's tests that a cell has enough drivers.

use std::ops::Range;

use ledgerline_committee::gadget::{
    Determinant, Layered, Masks, digit_matches, is_negative, is_zero, open_is_zero, side_by_side,
};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Measure, Table, Verdict};
use ledgerline_sharing::{Field, Fp, Product, Runs, Shares};

use crate::groups::{ByCell, Groups};
use crate::tally::Tallies;
use crate::wire::Wire;

/// How many products one step of the test may make.
const TEST_STEP: usize = 1 << 18;
/// The most that are made in one batch.
pub(crate) const MOST_MASKS: usize = 4096;

/// The power sums of some cells, in batches: for each exponent, every cell's.
fn batches(total: &[Fp], cells: &[Range<usize>]) -> Vec<Vec<Shares>> {
    let powers = cells.first().map_or(1, Range::len);
    let batch = |batch: &[Range<usize>]| {
        (0..powers).map(|exponent| batch.iter().map(|sums| total[sums.start + exponent]).collect()).collect()
    };
    cells.chunks((8 * TEST_STEP).div_ceil(powers * powers)).map(batch).collect()
}

/// Opens whether each cell has enough drivers, from the total of [`Groups::drivers`](crate::groups::Groups::drivers).
pub(crate) async fn have_enough(cx: &mut Context, total: &[Fp], cells: &[Range<usize>]) -> Result<Vec<bool>, Halt> {
    have_enough_beside(cx, total, cells, None).await
}

/// The same, with another circuit in its steps and under its proof.
async fn have_enough_beside(
    cx: &mut Context,
    total: &[Fp],
    cells: &[Range<usize>],
    mut beside: Option<&mut dyn Layered>,
) -> Result<Vec<bool>, Halt> {
    let mut enough = Vec::new();
    for batch in batches(total, cells) {
        let mut determinant = Determinant::new(batch);
        if let Some(other) = beside.take() {
            side_by_side(cx, &mut [&mut determinant, other]).await?;
        }
        let determinant = determinant.finish(cx).await?;
        enough.extend(open_is_zero(cx, &determinant).await?.into_iter().map(|singular| !singular));
    }
    Ok(enough)
}

/// Shares, for each cell, of a number that is zero just if it has rows, and too few drivers. Nothing else of it may be opened.
/// `counts` are those of their rows. Spends a mask a cell.
pub(crate) async fn zero_if_thin(
    cx: &mut Context,
    total: &[Fp],
    (cells, mut counts): (&[Range<usize>], &[Fp]),
    masks: &mut Masks,
) -> Result<Shares, Halt> {
    let mut numbers = Vec::new();
    for batch in Vec::from_iter(cells.chunks(MOST_MASKS).flat_map(|cells| batches(total, cells))) {
        let own = counts.split_off(..batch[0].len()).expect("each cell has a count");
        let (mut is_empty, mut determinant) = (digit_matches(cx, own, masks).await?, Determinant::new(batch));
        side_by_side(cx, &mut [&mut determinant, &mut is_empty]).await?;
        // An empty cell's determinant is zero.
        numbers.push(determinant.finish(cx).await? + &is_empty.0[0]);
    }
    Ok(Shares::concat(numbers))
}

/// Shares of whether each cell has too few drivers. Spends a mask a cell.
pub(crate) async fn have_too_few(
    cx: &mut Context,
    total: &[Fp],
    cells: &[Range<usize>],
    masks: &mut Masks,
) -> Result<Shares, Halt> {
    let mut too_few = Vec::new();
    for batch in batches(total, cells) {
        for determinants in Determinant::new(batch).finish(cx).await?.chunks(MOST_MASKS) {
            too_few.push(is_zero(cx, determinants, masks).await?);
        }
    }
    Ok(Shares::concat(too_few))
}

/// Opens whether some values are all zero, and not which are. One random sum of them shows that.
pub(crate) async fn are_all_zero(cx: &mut Context, values: &[Fp]) -> Result<bool, Halt> {
    if values.is_empty() {
        return Ok(true);
    }
    let weights = cx.random(values.len()).await?;
    let any = cx.product(Product::new(vec![values], vec![&weights], Runs::Whole)).await?;
    Ok(open_is_zero(cx, &any).await?[0])
}

/// Where the home finds what a table's tests read.
pub(crate) struct Tests {
    pub drivers: Drivers,
    /// Those that test a quantile's tails, each with where a cell's count lies, and the least that it may be.
    pub counts: Vec<(usize, Vec<usize>, u64)>,
}

/// The power sums by which a table's drivers are tested.
pub(crate) enum Drivers {
    /// Each cell's; and each measure that tests for enough drivers, with its own.
    OfCells(ByCell, Vec<(usize, ByCell)>),
    /// Those of the atoms that its audit reads; and each cell's totals that a verdict may ask about.
    OfAtoms(Atoms, ByCell),
}

impl Tests {
    /// How many masks they spend.
    pub fn masks(&self) -> usize {
        self.counts.iter().map(|(_, cells, _)| cells.len()).sum()
    }

    /// Opens which cells have enough drivers, and gives each of those its measures: its tests, and zero for the rest. No
    /// test is made of a cell that has failed one that it needs. Also gives which atoms are fat, if there is an audit.
    pub async fn open(
        &self,
        cx: &mut Context,
        (table, rows): (&Table, u64),
        total: &[Fp],
        masks: &mut Masks,
        beside: Option<&mut dyn Layered>,
    ) -> Result<(Vec<Option<Vec<i128>>>, Vec<bool>), Halt> {
        let (mut cells, fat) = match &self.drivers {
            Drivers::OfCells(of_cells, of_tests) => {
                let published = have_enough_beside(cx, total, of_cells, beside).await?;
                let mut cells = Vec::from_iter(published.into_iter().map(|passes| passes.then(|| blank(table, &[]))));
                let due = due_tests(table, &mut cells, of_tests.iter().map(|(test, _)| *test));
                let sums = Vec::from_iter(due.iter().map(|&(at, cell, _)| of_tests[at].1[cell].clone()));
                record(&mut cells, &due, have_enough(cx, total, &sums).await?);
                (cells, Vec::new())
            }
            Drivers::OfAtoms(atoms, totals) => {
                let fat = atoms.open(cx, total).await?;
                let verdicts = Vec::from_iter(table.audit.iter().flat_map(|audit| audit.verdicts(&fat)));
                let verdicts = settle(cx, total, totals, &verdicts).await?.into_iter();
                (verdicts.map(|passes| passes.contains(&true).then(|| blank(table, &passes))).collect(), fat)
            }
        };

        let due = due_tests(table, &mut cells, self.counts.iter().map(|(test, ..)| *test));
        if let Some(most) = due.iter().map(|&(at, ..)| rows.max(self.counts[at].2)).max() {
            let spare = due.iter().map(|&(at, cell, _)| total[self.counts[at].1[cell]] - Fp::new(self.counts[at].2));
            let short = is_negative(cx, &Shares::from_iter(spare), most.ilog2() + 1, masks).await?;
            record(&mut cells, &due, cx.open(&short).await?.into_iter().map(|short| short == Fp::ZERO));
        }
        Ok((cells, fat))
    }
}

/// Whether each figure passes in each cell. Opens, of each total that a verdict asks about, only whether it is zero.
async fn settle(
    cx: &mut Context,
    total: &[Fp],
    totals: &ByCell,
    verdicts: &[Vec<Verdict>],
) -> Result<Vec<Vec<bool>>, Halt> {
    let asked = verdicts
        .iter()
        .zip(totals)
        .flat_map(|(cell, sums)| cell.iter().flatten().flatten().map(|at| total[sums.start + at]));
    let asked = Shares::from_iter(asked);
    let are_zero = if asked.is_empty() { Vec::new() } else { open_is_zero(cx, &asked).await? };
    let mut rest = &are_zero[..];
    let mut passes = |verdict: &Verdict| {
        verdict.as_ref().and_then(|own| rest.split_off(..own.len())).is_some_and(|own| !own.contains(&false))
    };
    Ok(verdicts.iter().map(|cell| cell.iter().map(&mut passes).collect()).collect())
}

/// A published cell's measures, given the audit's verdicts. Each other test stands as passed until it is made.
fn blank(table: &Table, verdicts: &[bool]) -> Vec<i128> {
    let is_set = |it: &Measure| if let Measure::Audit(figure) = it { verdicts[*figure] } else { it.is_a_test() };
    table.measures.iter().map(|measure| is_set(measure).into()).collect()
}

/// A test of one cell: its place in a list of tests, the cell, and its measure.
type Due = (usize, usize, usize);

/// Where some tests are to be made. Everywhere else they have failed.
fn due_tests(table: &Table, cells: &mut [Option<Vec<i128>>], tests: impl Iterator<Item = usize>) -> Vec<Due> {
    let mut due = Vec::new();
    for (at, test) in tests.enumerate() {
        for (cell, measures) in cells.iter_mut().enumerate().filter_map(|(cell, it)| Some((cell, it.as_mut()?))) {
            due.extend(table.passes(test, measures).then_some((at, cell, test)));
            measures[test] = 0;
        }
    }
    due
}

fn record(cells: &mut [Option<Vec<i128>>], due: &[Due], passed: impl IntoIterator<Item = bool>) {
    for (&(_, cell, test), passed) in due.iter().zip(passed) {
        cells[cell].iter_mut().for_each(|measures| measures[test] = passed.into());
    }
}

/// Which atoms of an audited question's grid are fat. Partitions take the power sums of each combination of its keys. Those add
/// up, so the home can make any atom's from them.
///
/// This has, for each atom or union of them, where the power sums of its combinations lie.
pub(crate) struct Atoms(Vec<ByCell>);

impl Atoms {
    /// `groups` are the second of the grid's [groupings](ledgerline_query::Grid::groupings), and `weights` has the rows of each
    /// cell of the first.
    pub fn new(tallies: &mut Tallies, atoms: &[impl AsRef<[usize]>], groups: &Groups, weights: &[Wire]) -> Self {
        let sums = Vec::from_iter(weights.iter().flat_map(|weight| groups.drivers(tallies, weight)));
        Self::of(atoms, &sums)
    }

    /// Given where each combination's power sums lie.
    pub fn of(atoms: &[impl AsRef<[usize]>], sums: &ByCell) -> Self {
        Self(
            atoms
                .iter()
                .map(|own| own.as_ref().iter().map(|&combination| sums[combination].clone()).collect())
                .collect(),
        )
    }

    /// Opens whether each has enough drivers. An empty one looks like any other that has not.
    pub async fn open(&self, cx: &mut Context, total: &[Fp]) -> Result<Vec<bool>, Halt> {
        let powers = self.0.first().map_or(0, |own| own[0].len());
        let added = |own: &ByCell| Shares::sum(&Vec::from_iter(own.iter().map(|sums| &total[sums.clone()])));
        let places = Vec::from_iter((0..self.0.len()).map(|atom| atom * powers..(atom + 1) * powers));
        have_enough(cx, &Shares::concat(self.0.iter().map(added)), &places).await
    }
}
