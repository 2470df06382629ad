//! A regression, in one round, and a second for robust errors. Without a filter the first makes no product a row:
//! indicators and numbers are the two sides of one matrix product, and cities of another.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_committee::gadget::{Masks, open_is_zero, power_sums_needed};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Expr, LIMB_BITS, Outputs, Regression, Scores};
use ledgerline_sharing::{Fp, Shares};

use crate::circuit::{Circuit, Subject};
use crate::enough::{have_enough, witness};
use crate::exact::CrossProducts;
use crate::groups::{ByCell, Groups};
use crate::pass::Pass;
use crate::prepare::Preparation;
use crate::reading::fits;
use crate::tally::{Axis, Block, Tallies};
use crate::wire::Wire;
use crate::{Conclusion, Progress, Terms};

/// Where the home finds a regression's sums.
pub(crate) struct RegressionRound {
    /// The cells that are tested: those of all groupings, one after another.
    drivers: ByCell,
    /// Their sums.
    sums: ByCell,
    cross: Range<usize>,
    stripes: Range<usize>,
    shape: Arc<CrossProducts>,
}

/// The sums of the first round, which are all the progress that a regression makes.
pub(crate) fn first_sums(progress: &Progress) -> Vec<u128> {
    progress.cells.iter().flatten().flatten().map(|sum| sum.cast_unsigned()).collect()
}

/// A grouping's cells, if numbers are summed in them and they are not cities. It then has one key at most.
fn summed_levels(groups: &Groups, summed: usize) -> Option<&[Wire]> {
    if let (Axis::Wires(levels), 1..) = (&groups.axis, summed) { Some(levels) } else { None }
}

impl RegressionRound {
    pub fn first(trips: Subject, regression: &Regression, terms: Terms) -> (Pass, Self) {
        let mut tallies = Tallies::new(Circuit::new(trips.clone()), power_sums_needed(terms.min_drivers));
        let chosen = tallies.circuit.filter(&regression.filter);
        let groups = Vec::from_iter(
            regression
                .groupings
                .iter()
                .map(|grouping| (Groups::new(&mut tallies, grouping), regression.summed_by(grouping))),
        );
        let levels =
            groups.iter().flat_map(|(groups, summed)| summed_levels(groups, *summed)).flatten().cloned().collect();
        let (mut round, numbers, by_level) =
            Self::of_products(&mut tallies, &chosen, &regression.numbers, levels, terms.rows);
        let circuit = &mut tallies.circuit;
        circuit.is_too_wide |= !regression.numbers.iter().all(|number| fits(circuit.bounds(number).summed(terms.rows)));
        let mut by_level = (0..).map(|level| by_level.entry(level));
        for (groups, summed) in groups {
            round.drivers.extend(groups.drivers(&mut tallies, &chosen));
            // The numbers are zero on the other rows already.
            match summed_levels(&groups, summed) {
                Some(levels) => round.sums.extend(by_level.by_ref().take(levels.len())),
                None => round.sums.extend(groups.sums(&mut tallies, &Wire::present(), &numbers[..summed])),
            }
        }
        (Pass::new(Preparation::new(trips, None).into(), tallies), round)
    }

    pub fn second(trips: Subject, scores: &Scores, terms: Terms) -> (Pass, Self) {
        let preparation = Preparation::new(trips, scores.subquery.as_ref());
        let mut tallies = Tallies::new(Circuit::new(preparation.circuit.subject.clone()), 0);
        let chosen = tallies.circuit.filter(&scores.filter);
        let (round, ..) = Self::of_products(&mut tallies, &chosen, &scores.numbers, Vec::new(), terms.rows);
        (Pass::new(preparation.into(), tallies), round)
    }

    /// Takes the sums of products of some numbers. Also gives the numbers, as zero on the rows that are not chosen, and
    /// their sums in each of some levels.
    fn of_products(
        tallies: &mut Tallies,
        chosen: &Wire,
        of: &[Expr],
        levels: Vec<Wire>,
        rows: u64,
    ) -> (Self, Vec<Wire>, Block) {
        let (mut limbs, mut numbers, mut bounds) = (Vec::new(), Vec::new(), Vec::new());
        for number in of {
            let (own, most): (Vec<_>, Vec<_>) = tallies.circuit.limbs(number).into_iter().unzip();
            let own = Vec::from_iter(own.iter().map(|limb| tallies.circuit.times(chosen, limb)));
            numbers.push(own.iter().rev().fold(Wire::ZERO, |sum, limb| &sum * Fp::new(1 << LIMB_BITS) + limb));
            bounds.push(most);
            limbs.extend(own);
        }
        let shape = Arc::new(CrossProducts::new(&bounds, rows));
        let [cross, by_level, stripes] = tallies.cross(limbs, levels, &shape);
        let (cross, stripes) = (cross.entry(0), stripes.entry(0));
        (Self { drivers: Vec::new(), sums: Vec::new(), cross, stripes, shape }, numbers, by_level)
    }

    pub fn masks(&self) -> usize {
        self.shape.masks()
    }

    pub async fn conclude(
        &self,
        cx: &mut Context,
        (regression, progress): (&Regression, &Progress),
        total: &[Fp],
        masks: &mut Masks,
    ) -> Result<Conclusion, Halt> {
        let thin = self.thin_cells(cx, total).await?;
        if !thin.is_empty() {
            return Ok(Conclusion::Done(Outputs::Thin(thin)));
        }
        let by_cell = self.drivers.iter().zip(&self.sums);
        let plain = by_cell.flat_map(|(powers, sums)| [powers.start].into_iter().chain(sums.clone()));
        let plain: Shares = plain.map(|at| total[at]).collect();
        let cross = self.shape.carry(cx, &total[self.cross.clone()], &total[self.stripes.clone()], masks).await?;
        let opened = cx.open(&Shares::concat([&plain, &cross])).await?;
        let (plain, cross) = opened.split_at(plain.len());
        let mut sums = first_sums(progress);
        sums.extend(plain.iter().map(|sum| u128::from(sum.value())).chain(self.shape.read(cross)));
        if progress.round > 0 || regression.scores(&sums).is_none() {
            return Ok(Conclusion::Done(Outputs::CrossProducts(sums)));
        }
        let cells = vec![Some(sums.into_iter().map(u128::cast_signed).collect())];
        Ok(Conclusion::Next { progress: Progress { round: 1, cells }, kept: Shares::default() })
    }

    async fn thin_cells(&self, cx: &mut Context, total: &[Fp]) -> Result<Vec<u32>, Halt> {
        let enough = have_enough(cx, total, &self.drivers).await?;
        if enough.first() == Some(&false) {
            return Ok(vec![0]);
        }
        let doubtful: Vec<_> = (0..enough.len()).filter(|&cell| !enough[cell]).collect();
        if doubtful.is_empty() {
            return Ok(Vec::new());
        }
        let empty =
            open_is_zero(cx, &Shares::from_iter(doubtful.iter().map(|&cell| witness(total, &self.drivers[cell]))))
                .await?;
        Ok(doubtful.into_iter().zip(empty).filter(|(_, empty)| !empty).map(|(cell, _)| cell as u32).collect())
    }
}
