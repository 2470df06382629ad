//! A regression, in one round. Without a filter it makes no product a row: indicators and numbers are the two sides of
//! matrix products.

use std::ops::Range;

use ledgerline_committee::gadget::{Masks, open_is_zero};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Format, LIMB_BITS, Outputs, Regression};
use ledgerline_sharing::{Fp, Shares};

use crate::circuit::Wire;
use crate::exact::CrossProducts;
use crate::groups::{ByCell, Groups, have_enough};
use crate::tally::Tallies;

/// Where the home finds a regression's sums.
pub(crate) struct RegressionRound {
    /// The cells of all groupings, one after another.
    drivers: ByCell,
    sums: ByCell,
    cross: Range<usize>,
    shape: CrossProducts,
}

impl RegressionRound {
    pub fn new(tallies: &mut Tallies, format: &Format, regression: &Regression, rows: u64) -> Self {
        let chosen = tallies.circuit.filter(format, &regression.filter);
        let (mut limbs, mut numbers, mut bounds) = (Vec::new(), Vec::new(), Vec::new());
        for column in regression.numbers.iter().map(|&number| format.column(number)) {
            let own =
                Vec::from_iter(column.limbs.iter().map(|limb| tallies.circuit.times(&chosen, &(&limb.form).into())));
            numbers.push(own.iter().rev().fold(Wire::ZERO, |sum, limb| &sum * Fp::new(1 << LIMB_BITS) + limb));
            bounds.push(column.limbs.iter().map(|limb| limb.max).collect());
            limbs.extend(own);
        }
        let (mut drivers, mut sums) = (Vec::new(), Vec::new());
        for grouping in &regression.groupings {
            let groups = Groups::new(tallies, format, grouping);
            drivers.extend(groups.drivers(tallies, &chosen));
            // The numbers are zero on the other rows already.
            sums.extend(groups.sums(tallies, &Wire::present(), &numbers[..regression.summed_by(grouping).len()]));
        }
        let shape = CrossProducts::new(&bounds, rows);
        Self { drivers, sums, cross: tallies.cross(limbs, shape.clone()).entry(0), shape }
    }

    pub fn masks(&self) -> usize {
        self.shape.carries()
    }

    pub async fn conclude(&self, cx: &mut Context, total: &[Fp], masks: &mut Masks) -> Result<Outputs, Halt> {
        let thin = self.thin_cells(cx, total).await?;
        if !thin.is_empty() {
            return Ok(Outputs::Thin(thin));
        }
        let by_cell = self.drivers.iter().zip(&self.sums);
        let plain = by_cell.flat_map(|(powers, sums)| [powers.start].into_iter().chain(sums.clone()));
        let plain: Shares = plain.map(|at| total[at]).collect();
        let cross = self.shape.carry(cx, &total[self.cross.clone()], masks).await?;
        let opened = cx.open(&Shares::concat([&plain, &cross])).await?;
        let (plain, cross) = opened.split_at(plain.len());
        Ok(Outputs::CrossProducts(plain.iter().map(|sum| sum.value().into()).chain(self.shape.read(cross)).collect()))
    }

    async fn thin_cells(&self, cx: &mut Context, total: &[Fp]) -> Result<Vec<u32>, Halt> {
        let enough = have_enough(cx, total, &self.drivers).await?;
        if !enough[0] {
            return Ok(vec![0]);
        }
        let doubtful: Vec<_> = (0..enough.len()).filter(|&cell| !enough[cell]).collect();
        if doubtful.is_empty() {
            return Ok(Vec::new());
        }
        let empty =
            open_is_zero(cx, &Shares::from_iter(doubtful.iter().map(|&cell| total[self.drivers[cell].start]))).await?;
        Ok(doubtful.into_iter().zip(empty).filter(|(_, empty)| !empty).map(|(cell, _)| cell as u32).collect())
    }
}
