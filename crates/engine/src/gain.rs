//! The sums test: whether each platform and service that a question reads has gained enough in an edition. `docs/design/privacy.md` proves
//! what follows from it. With k drivers needed, a cell passes if it is empty, or if
//!
//! 1. every column that the question reads, and every product of two that it sums, is above its least value in new trips of k
//!    drivers, unless such a column is at its least throughout the cell; and
//! 2. it has 20k new trips, counting no more than 20 of any one driver's.
//!
//! More new trips never undo a pass but by filling an empty cell or column, so no large upload can hold a question up.

use std::ops::Range;

use ledgerline_committee::gadget::{Masks, is_negative, is_zero, masks_for_signs, open_is_zero, power_sums_needed};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Attribute, Expr, Outputs, Sums};
use ledgerline_sharing::{Digest, Field, Fp, Shares, vector};

use crate::circuit::{Circuit, Subject};
use crate::enough::have_too_few;
use crate::evaluate::sum_rows;
use crate::groups::{ByCell, Groups};
use crate::pass::Pass;
use crate::prepare::Preparation;
use crate::tally::Tallies;
use crate::values::Rows;
use crate::wire::Wire;

/// Rule 2 is applied to buckets of drivers, of which there are this many for each driver needed. That takes a comparison for each
/// bucket, and not for each driver. Two drivers in one bucket count as one, which errs on the safe side.
const BUCKETS_A_DRIVER: usize = 6;
/// How many buckets are compared at once, which bounds the home's memory.
const BUCKETS_AT_ONCE: usize = 2048;

/// Where the home finds a sums test's sums.
pub(crate) struct GainRound {
    /// The first tallies, which are all that old rows add to.
    of_old: Tallies,
    cells: Vec<Cell>,
    drivers: usize,
    /// Of any count.
    bits: u32,
}

struct Cell {
    /// Where its count of all trips lies.
    count: usize,
    /// Where those of new trips by bucket do.
    buckets: Range<usize>,
    checks: Vec<Check>,
}

/// Rule 1, for one cell and one product of two factors. The first factor of all is 1, so columns and trips are such products.
struct Check {
    /// Where the factors' totals lie.
    totals: [usize; 2],
    /// The power sums of the new drivers, each weighted by its sum of the product.
    drivers: Range<usize>,
}

/// A question's rows, and the totals of each factor over all of them, old and new.
struct Totals {
    chosen: Wire,
    /// 1, and then how far each column is above its least value.
    factors: Vec<Wire>,
    groups: Groups,
    by_cell: ByCell,
}

impl Totals {
    fn new(tallies: &mut Tallies, sums: &Sums) -> Self {
        let (chosen, cells) =
            (tallies.circuit.filter(&sums.filter), Sums::cells(tallies.circuit.subject.format.schema()));
        let excess = |&column: &Attribute| {
            let (least, most) = column.range().into_inner();
            tallies.circuit.number(&Expr::Column(column, most)).value - &Wire::constant(least.into())
        };
        let factors = Vec::from_iter([Wire::present()].into_iter().chain(sums.columns.iter().map(excess)));
        let groups = Groups::new(tallies, &cells);
        Self { by_cell: groups.sums(tallies, &chosen, &factors), chosen, factors, groups }
    }
}

/// The pairs of factors that are checked in each cell.
fn pairs(sums: &Sums) -> impl Iterator<Item = [usize; 2]> {
    let factors = 1 + sums.columns.len();
    let products = (1..factors).flat_map(move |first| (first + 1..factors).map(move |second| [first, second]));
    (0..factors).map(|factor| [0, factor]).chain(products.filter(|_| sums.has_products))
}

impl GainRound {
    pub fn new(trips: Subject, sums: &Sums, drivers: usize, rows: u64) -> (Pass, Self) {
        let [mut of_old, mut tallies] =
            [(); 2].map(|()| Tallies::new(Circuit::new(trips.clone()), power_sums_needed(drivers)));
        Totals::new(&mut of_old, sums);
        let Totals { chosen, factors, groups, by_cell } = Totals::new(&mut tallies, sums);
        let buckets = groups.buckets(&mut tallies, &chosen, BUCKETS_A_DRIVER * drivers);
        let cell = |(totals, buckets): (&Range<usize>, _)| Cell { count: totals.start, buckets, checks: Vec::new() };
        let mut cells = Vec::from_iter(by_cell.iter().zip(buckets).map(cell));
        for pair @ [first, second] in pairs(sums) {
            let product = tallies.circuit.times(&chosen, &factors[first]);
            let product = tallies.circuit.times(&product, &factors[second]);
            for (cell, drivers) in cells.iter_mut().zip(groups.drivers(&mut tallies, &product)) {
                cell.checks.push(Check { totals: pair.map(|factor| cell.count + factor), drivers });
            }
        }
        let bits = rows.max(Sums::TRIPS_A_DRIVER * (BUCKETS_A_DRIVER * drivers) as u64).ilog2() + 1;
        (Pass::new(Preparation::new(trips, None).into(), tallies), Self { of_old, cells, drivers, bits })
    }

    /// If one cell has trips.
    pub fn masks(&self) -> usize {
        self.cells[0].checks.len()
    }

    /// A partition's part, on a chunk that has no new row.
    pub async fn sum_old(&self, cx: &mut Context, rows: Rows<'_>, sums: usize) -> Result<Shares, Halt> {
        let (totals, _) = sum_rows(cx, &self.of_old, Digest::default(), rows, false).await?;
        Ok(Shares::concat([totals, Shares::zeros(sums - self.of_old.len)]))
    }

    /// Opens which cells are empty, and which of the rest fall short, but not by which rule or in which column.
    pub async fn conclude(&self, cx: &mut Context, total: &[Fp], masks: &mut Masks) -> Result<Outputs, Halt> {
        let empty = open_is_zero(cx, &Shares::from_iter(self.cells.iter().map(|cell| total[cell.count]))).await?;
        let occupied = Vec::from_iter((0..).zip(&self.cells).zip(empty).filter(|(_, empty)| !empty).map(|it| it.0));
        let mut short = Vec::new();
        for some in occupied.chunks(BUCKETS_AT_ONCE.div_ceil(BUCKETS_A_DRIVER * self.drivers)) {
            let (numbers, cells): (Vec<u32>, Vec<&Cell>) = some.iter().copied().unzip();
            let buckets = Shares::concat(cells.iter().map(|cell| &total[cell.buckets.clone()]));
            let lacking = self.lack_new_trips(cx, buckets, masks).await?;
            let failures = lacking + &Self::failed_checks(cx, total, &cells, masks).await?;
            short.extend(numbers.into_iter().zip(open_is_zero(cx, &failures).await?).filter(|it| !it.1).map(|it| it.0));
        }
        Ok(Outputs::Short(short))
    }

    /// Shares of how many checks of rule 1 fail in each of some cells: those with too few drivers, and no total that is zero.
    async fn failed_checks(cx: &mut Context, total: &[Fp], cells: &[&Cell], masks: &mut Masks) -> Result<Shares, Halt> {
        let checks = || cells.iter().flat_map(|cell| &cell.checks);
        let drivers = Vec::from_iter(checks().map(|check| check.drivers.clone()));
        masks.top_up(cx, 2 * drivers.len()).await?;
        let too_few = have_too_few(cx, total, &drivers, masks).await?;
        let [first, second] = [0, 1].map(|side| Shares::from_iter(checks().map(|check| total[check.totals[side]])));
        let both = cx.times(&first, &second).await?;
        let at_stake = Shares::constant(Fp::ONE, both.len()) - &is_zero(cx, &both, masks).await?;
        let failures = cx.times(&at_stake, &too_few).await?;
        Ok(vector::sum_runs(&failures, &Vec::from_iter(cells.iter().map(|cell| cell.checks.len()))).into())
    }

    /// Shares of whether each of some cells fails rule 2, given all their buckets.
    async fn lack_new_trips(&self, cx: &mut Context, buckets: Shares, masks: &mut Masks) -> Result<Shares, Halt> {
        let (width, cap) = (BUCKETS_A_DRIVER * self.drivers, Sums::TRIPS_A_DRIVER);
        let cells = buckets.len() / width;
        masks.top_up(cx, masks_for_signs(buckets.len(), self.bits) + masks_for_signs(cells, self.bits)).await?;
        let excess = Shares::constant(-Fp::new(cap), buckets.len()) + &buckets;
        let is_below = is_negative(cx, &excess, self.bits, masks).await?;
        // A bucket counts for the cap, and its excess if that is negative.
        let shortfalls = Shares::from(vector::sum_runs(&cx.times(&is_below, &excess).await?, &vec![width; cells]));
        let spare = Shares::constant(Fp::new(cap * (width - self.drivers) as u64), cells) + &shortfalls;
        is_negative(cx, &spare, self.bits, masks).await
    }
}
