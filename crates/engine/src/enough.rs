//! The home's tests that a cell has enough drivers.

use std::ops::Range;

use ledgerline_committee::gadget::{Masks, drivers_determinant, enough_drivers, is_negative, is_zero, open_is_zero};
use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::{Fp, Shares};

use crate::groups::ByCell;

/// How many products one step of the test may make.
const TEST_STEP: usize = 1 << 18;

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
    let mut enough = Vec::new();
    for batch in batches(total, cells) {
        enough.extend(enough_drivers(cx, &batch).await?);
    }
    Ok(enough)
}

/// The power sum that is zero just if every driver's weight is, though weights may cancel in their plain sum.
pub(crate) fn witness(total: &[Fp], sums: &Range<usize>) -> Fp {
    total[sums.end - 1]
}

/// All that each cell of a table must pass.
#[derive(Default)]
pub(crate) struct Tests {
    /// The power sums of sets that must have enough drivers. There is at least one.
    pub needed: Vec<ByCell>,
    /// The same for sets that may also be empty.
    pub unless_empty: Vec<ByCell>,
    /// Where a count lies for each cell, and the least that it may be.
    pub counts: Vec<(Vec<usize>, u64)>,
}

impl Tests {
    /// How many masks they spend.
    pub fn masks(&self) -> usize {
        self.unless_empty.iter().map(Vec::len).chain(self.counts.iter().map(|(cells, _)| cells.len())).sum()
    }

    /// Opens whether each cell passes them all, and not which it fails.
    pub async fn open(&self, cx: &mut Context, total: &[Fp], rows: u64, masks: &mut Masks) -> Result<Vec<bool>, Halt> {
        if let ([only], 0) = (&self.needed[..], self.masks()) {
            return have_enough(cx, total, only).await;
        }
        masks.top_up(cx, self.masks()).await?;
        // Each factor is zero just for the cells that fail one test.
        let (cells, optional, mut factors) = (self.needed[0].len(), self.unless_empty.concat(), Vec::new());
        for batch in batches(total, &[&optional[..], &self.needed.concat()].concat()) {
            factors.push(drivers_determinant(cx, &batch).await?);
            cx.prove().await?;
        }
        let mut factors = Shares::concat(factors);
        if !optional.is_empty() {
            let empty =
                is_zero(cx, &Shares::from_iter(optional.iter().map(|sums| witness(total, sums))), masks).await?;
            factors.iter_mut().zip(empty.iter()).for_each(|(factor, &is_empty)| *factor += is_empty);
        }
        if let Some(most) = self.counts.iter().map(|(_, least)| rows.max(*least)).max() {
            let spare = self.counts.iter().flat_map(|(at, least)| at.iter().map(|&at| total[at] - Fp::new(*least)));
            let short = is_negative(cx, &Shares::from_iter(spare), most.ilog2() + 1, masks).await?;
            factors = Shares::concat([factors, short.complement()]);
        }
        while factors.len() > cells {
            let half = factors.len() / cells / 2 * cells;
            factors = Shares::concat([
                &cx.times(&factors[..half], &factors[half..2 * half]).await?[..],
                &factors[2 * half..],
            ]);
        }
        Ok(open_is_zero(cx, &factors).await?.into_iter().map(|fails| !fails).collect())
    }
}
