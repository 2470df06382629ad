//! The sums test: whether every cell of a question has gained enough since an earlier version. `docs/privacy.md` proves
//! what follows from it. With k drivers needed, a cell passes if it is empty, or if
//!
//! 1. every column that the question reads, and every product of two that it sums, is above its least value in new trips of k
//!    drivers, unless such a column is at its least throughout the cell; and
//! 2. it has 20k new trips, counting no more than 20 of any one driver's.
//!
//! More new trips never undo a pass but by filling an empty cell or column, so no large upload can hold a question up.

use std::ops::Range;

use ledgerline_committee::gadget::{Masks, WIDEST_SPLIT, is_negative, open_is_zero, power_sums_needed};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Attribute, Expr, Filter, Grouping, Outputs, Products, Sums};
use ledgerline_sharing::{Digest, Fp, Shares, vector};

use crate::Chunk;
use crate::circuit::{Circuit, Subject};
use crate::enough::{are_all_zero, have_too_few};
use crate::evaluate::sum_rows;
use crate::groups::{ByCell, Groups};
use crate::pass::Pass;
use crate::prepare::Preparation;
use crate::tally::Tallies;
use crate::wire::Wire;

/// A question that would take more checks of rule 1 fails, and so goes to review.
const MAX_CHECKS: usize = 8192;
/// Rule 2 is applied to buckets of drivers, of which there are this many for each driver needed. That takes a comparison for each
/// bucket, and not for each driver. Two drivers in one bucket count as one, which errs on the safe side.
const BUCKETS_A_DRIVER: usize = 6;
/// How many buckets are compared at once, which bounds the home's memory.
const BUCKETS_AT_ONCE: usize = 2048;

/// Where the home finds a sums test's sums.
pub(crate) struct GainRound {
    /// The first tallies, which are all that old rows add to.
    of_old: Tallies,
    checks: Vec<Check>,
    /// For each cell, where its count of all trips lies, and those of new trips by bucket.
    cells: Vec<(usize, Range<usize>)>,
    drivers: usize,
    /// Of any count.
    bits: u32,
    may_pass: bool,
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
    /// By cell, and then with no key.
    groupings: [(Groups, ByCell); 2],
}

impl Totals {
    fn new(tallies: &mut Tallies, sums: &Sums, cells: &Grouping) -> Self {
        let chosen = tallies.circuit.filter(&sums.filter);
        let excess = |&column: &Attribute| {
            let (least, most) = column.range().into_inner();
            tallies.circuit.number(&Expr::Column(column, most)).value - &Wire::constant(least.into())
        };
        let factors = Vec::from_iter([Wire::present()].into_iter().chain(sums.columns.iter().map(excess)));
        let groupings = [cells, &Grouping::default()].map(|grouping| {
            let groups = Groups::new(tallies, grouping);
            let totals = groups.sums(tallies, &chosen, &factors);
            (groups, totals)
        });
        Self { chosen, factors, groupings }
    }
}

/// The pairs of factors that are checked in each cell, and those that are checked over all cells together.
fn pairs(sums: &Sums) -> [Vec<[usize; 2]>; 2] {
    let factors = 1 + sums.columns.len();
    let columns = (0..factors).map(|factor| [0, factor]);
    let products = (1..factors).flat_map(|first| (first + 1..factors).map(move |second| [first, second]));
    match sums.products {
        Products::Nowhere => [columns.collect(), Vec::new()],
        Products::Overall => [columns.collect(), products.collect()],
        Products::ByCell => [columns.chain(products).collect(), Vec::new()],
    }
}

fn is_testable(sums: &Sums) -> bool {
    let cells = sums.cells().keys().iter().fold(1, |cells: usize, key| cells.saturating_mul(key.levels.len()));
    cells.saturating_mul(pairs(sums)[0].len()) <= MAX_CHECKS
}

impl GainRound {
    pub fn new(trips: Subject, sums: Option<&Sums>, drivers: usize, rows: u64) -> (Pass, Self) {
        let nothing =
            Sums { filter: Filter::EVERYTHING, groupings: Vec::new(), columns: [].into(), products: Products::Nowhere };
        let testable = sums.filter(|sums| is_testable(sums));
        let sums = testable.unwrap_or(&nothing);
        let grouping = sums.cells();

        let [mut of_old, mut tallies] =
            [(); 2].map(|()| Tallies::new(Circuit::new(trips.clone()), power_sums_needed(drivers)));
        Totals::new(&mut of_old, sums, &grouping);
        let Totals { chosen, factors, groupings } = Totals::new(&mut tallies, sums, &grouping);
        let mut checks = Vec::new();
        for ((groups, totals), pairs) in groupings.iter().zip(pairs(sums)) {
            for pair @ [first, second] in pairs {
                let product = tallies.circuit.times(&chosen, &factors[first]);
                let product = tallies.circuit.times(&product, &factors[second]);
                let cells = groups.drivers(&mut tallies, &product).into_iter().zip(totals);
                checks.extend(cells.map(|(drivers, all)| Check { totals: pair.map(|it| all.start + it), drivers }));
            }
        }
        let (groups, totals) = &groupings[0];
        let buckets = groups.buckets(&mut tallies, &chosen, BUCKETS_A_DRIVER * drivers);
        let cells = totals.iter().map(|totals| totals.start).zip(buckets).collect();
        let bits = rows.max(Sums::TRIPS_A_DRIVER * (BUCKETS_A_DRIVER * drivers) as u64).ilog2() + 1;
        let round = Self { of_old, checks, cells, drivers, bits, may_pass: testable.is_some() };
        (Pass::new(Preparation::new(trips, None).into(), tallies), round)
    }

    pub fn masks(&self) -> usize {
        self.checks.len()
    }

    /// A partition's part, on a chunk that has no new row.
    pub async fn sum_old(&self, cx: &mut Context, chunk: &Chunk, sums: usize) -> Result<Shares, Halt> {
        let (totals, _) = sum_rows(cx, &self.of_old, Digest::default(), chunk.into()).await?;
        Ok(Shares::concat([totals, Shares::zeros(sums - self.of_old.len)]))
    }

    /// Opens whether rule 1 holds everywhere. Only then does it open which cells are empty, and whether rule 2 holds in the rest.
    pub async fn conclude(&self, cx: &mut Context, total: &[Fp], masks: &mut Masks) -> Result<Outputs, Halt> {
        if !(self.may_pass && self.have_new_drivers(cx, total, masks).await?) {
            return Ok(Outputs::Gain { is_enough: false, occupied: Vec::new() });
        }
        let empty = open_is_zero(cx, &Shares::from_iter(self.cells.iter().map(|(count, _)| total[*count]))).await?;
        let occupied = Vec::from_iter((0..).zip(empty).filter(|(_, empty)| !empty).map(|(cell, _)| cell));
        let mut short = Shares::zeros(1);
        for cells in occupied.chunks(BUCKETS_AT_ONCE.div_ceil(BUCKETS_A_DRIVER * self.drivers)) {
            let buckets = Shares::concat(cells.iter().map(|&cell: &u32| &total[self.cells[cell as usize].1.clone()]));
            let lacking = self.lack_new_trips(cx, buckets, masks).await?;
            short = short + &Shares::from(vector::sum_runs(&lacking, &[cells.len()]));
        }
        Ok(Outputs::Gain { is_enough: open_is_zero(cx, &short).await?[0], occupied })
    }

    /// A check fails if its determinant is zero and neither of its totals is. One random sum shows whether any has.
    async fn have_new_drivers(&self, cx: &mut Context, total: &[Fp], masks: &mut Masks) -> Result<bool, Halt> {
        let drivers = Vec::from_iter(self.checks.iter().map(|check| check.drivers.clone()));
        let too_few = have_too_few(cx, total, &drivers, masks).await?;
        let [first, second] = [0, 1].map(|side| Shares::from_iter(self.checks.iter().map(|it| total[it.totals[side]])));
        let at_stake = cx.times(&first, &second).await?;
        let failures = cx.times(&at_stake, &too_few).await?;
        are_all_zero(cx, &failures).await
    }

    /// Shares of whether each of some cells fails rule 2, given all their buckets.
    async fn lack_new_trips(&self, cx: &mut Context, buckets: Shares, masks: &mut Masks) -> Result<Shares, Halt> {
        let (width, cap) = (BUCKETS_A_DRIVER * self.drivers, Sums::TRIPS_A_DRIVER);
        let cells = buckets.len() / width;
        masks.top_up(cx, (buckets.len() + cells) * self.bits.div_ceil(WIDEST_SPLIT) as usize).await?;
        let excess = Shares::constant(-Fp::new(cap), buckets.len()) + &buckets;
        let is_below = is_negative(cx, &excess, self.bits, masks).await?;
        // A bucket counts for the cap, and its excess if that is negative.
        let shortfalls = Shares::from(vector::sum_runs(&cx.times(&is_below, &excess).await?, &vec![width; cells]));
        let spare = Shares::constant(Fp::new(cap * (width - self.drivers) as u64), cells) + &shortfalls;
        is_negative(cx, &spare, self.bits, masks).await
    }
}
