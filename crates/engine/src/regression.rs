//! A regression, in one round, and one or two more for robust errors. Without a filter the first makes no product a row:
//! indicators and numbers are the two sides of one matrix product, and cities of another.

use ledgerline_committee::gadget::{Blinded, Factors, Masks, power_sums_needed};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::budget::Memo;
use ledgerline_query::{Outputs, Regression, StandardErrors};
use ledgerline_sharing::{Field, Fp, Shares};

use crate::circuit::{Circuit, Number, Subject};
use crate::enough::{have_enough, zero_if_thin};
use crate::exact::triangle;
use crate::groups::{ByCell, Groups};
use crate::pass::Pass;
use crate::prepare::Preparation;
use crate::products::Products;
use crate::reading::fits;
use crate::tally::{Axis, Tallies};
use crate::wire::Wire;
use crate::within::Levels;
use crate::{Conclusion, Progress, Terms};

/// Where the home finds a regression's sums.
pub(crate) struct RegressionRound {
    /// The cells that are tested: those of all groupings, one after another. An audited regression has none.
    drivers: ByCell,
    /// Where their counts of trips lie. The power sums leave old trips out, and so cannot tell.
    counts: Vec<usize>,
    /// Their sums.
    sums: ByCell,
    products: Products,
    /// For fixed effects whose levels stay secret, or will if any is thin.
    levels: Option<Levels>,
}

/// What the tests of a regression's cells come to. A cell is *thin* if it has trips, and too few drivers with new ones.
enum Tested {
    /// These are thin, and would have to be published.
    Refused(Vec<u32>),
    /// Only cells that can stay secret may be thin.
    Passed { is_any_thin: bool },
}

/// What follows a round that has opened some more sums. `is_within` says whether levels have stayed secret.
pub(crate) fn after(regression: &Regression, progress: &Progress, more: Vec<u128>, is_within: bool) -> Conclusion {
    let mut progress = Progress { round: progress.round + 1, ..progress.clone() };
    progress.cells.push(Some(more.into_iter().map(u128::cast_signed).collect()));
    let sums = sums_so_far(&progress);
    if regression.next_pass(&sums).is_some() {
        return Conclusion::Next { progress, kept: Shares::default() };
    }
    Conclusion::Done(match regression.audit {
        Some(_) => Outputs::AuditedSums { fat: progress.fat, sums: Some(sums) },
        None if is_within || regression.absorbs_drivers => Outputs::Within(sums),
        None => Outputs::CrossProducts(sums),
    })
}

/// Each pass's are one cell of the progress.
pub(crate) fn sums_so_far(progress: &Progress) -> Vec<u128> {
    progress.cells.iter().flatten().flatten().map(|sum| sum.cast_unsigned()).collect()
}

/// A grouping's cells, if numbers are summed in them and they are not cities. It then has one key at most.
fn summed_levels(groups: &Groups, summed: usize) -> Option<&[Wire]> {
    if let (Axis::Wires(levels), 1..) = (&groups.axis, summed) { Some(levels) } else { None }
}

/// Driver effects read the trips with two circuits, and robust errors in two rounds. So the filter and the numbers, which may take masks,
/// are worked out first, once. Gives that, and a way to make circuits that have them.
pub(crate) fn prepared(trips: Subject, regression: &Regression) -> (Preparation, impl Fn() -> Circuit + use<>) {
    let mut preparation = Preparation::new(trips.clone(), None);
    let (mut filters, mut numbers) = (Memo::default(), Memo::default());
    let is_robust = regression.errors != StandardErrors::Classical;
    if regression.absorbs_drivers || is_robust {
        let chosen = preparation.circuit.filter(&regression.filter);
        filters.insert(regression.filter.clone(), preparation.export(&chosen));
        for (level, rows) in regression.groupings.iter().flat_map(|grouping| preparation.levels(grouping)) {
            filters.insert(level, rows);
        }
        for of in regression.unshifted() {
            let Number { value, known } = preparation.circuit.number(of);
            numbers.insert(of.clone(), Number { value: preparation.export(&value), known: preparation.export(&known) });
        }
        preparation.lasting = if is_robust { preparation.columns.len() } else { 0 };
    }
    let circuit = move || {
        let mut circuit = Circuit::new(trips.clone());
        (circuit.filters, circuit.numbers) = (filters.clone(), numbers.clone());
        circuit
    };
    (preparation, circuit)
}

impl RegressionRound {
    pub fn first(trips: Subject, regression: &Regression, terms: Terms) -> (Pass, Self) {
        Self::first_from(trips, regression, terms, false).expect("any regression can be scanned")
    }

    /// A pass with the same sums as the first, for rows whose products are stored.
    pub fn by_stored_products(trips: Subject, regression: &Regression, terms: Terms) -> Option<Pass> {
        regression.numbers.iter().all(|number| trips.format.product(number, number).is_some()).then_some(())?;
        Some(Self::first_from(trips, regression, terms, true)?.0)
    }

    fn first_from(trips: Subject, regression: &Regression, terms: Terms, has_products: bool) -> Option<(Pass, Self)> {
        let (preparation, circuits) = prepared(trips, regression);
        let mut tallies = Tallies::new(circuits(), power_sums_needed(terms.min_drivers));
        let chosen = tallies.circuit.filter(&regression.filter);
        let groups = Vec::from_iter(
            regression
                .groupings
                .iter()
                .map(|grouping| (Groups::new(&mut tallies, grouping), regression.summed_by(grouping))),
        );
        let levels: Vec<_> =
            groups.iter().flat_map(|(groups, summed)| summed_levels(groups, *summed)).flatten().cloned().collect();
        let all = (&regression.numbers[..], &triangle(regression.numbers.len())[..]);
        // A scan's numbers are zero on the other rows already.
        let ((products, numbers, by_level), weight) = match has_products {
            true => (Products::stored(&mut tallies, &chosen, all, &levels, terms.rows)?, chosen.clone()),
            false => (Products::new(&mut tallies, &chosen, all, levels, terms.rows), Wire::present()),
        };
        let mut round = Self { drivers: Vec::new(), counts: Vec::new(), sums: Vec::new(), products, levels: None };
        let circuit = &mut tallies.circuit;
        circuit.is_too_wide |= !regression.numbers.iter().all(|number| fits(circuit.bounds(number).summed(terms.rows)));
        let mut by_level = (0..).map(|level| by_level.entry(level));
        for (groups, summed) in groups {
            if regression.audit.is_none() {
                round.drivers.extend(groups.drivers(&mut tallies, &chosen));
            }
            round.counts.extend(groups.sums(&mut tallies, &chosen, &[Wire::present()]).iter().map(|count| count.start));
            match summed_levels(&groups, summed) {
                Some(levels) => round.sums.extend(by_level.by_ref().take(levels.len())),
                None => round.sums.extend(groups.sums(&mut tallies, &weight, &numbers[..summed])),
            }
        }
        let mut pass = Pass::new(preparation.into(), tallies);
        let place = |(cell, number): (usize, Option<usize>)| {
            number.map_or(round.counts[cell], |at| round.sums[cell].start + at)
        };
        // An audit leaves no thin level to keep secret.
        if regression.audit.is_none() || regression.absorbs_drivers {
            round.levels = Levels::new(&mut pass, circuits(), regression, place, terms.rows);
        }
        Some((pass, round))
    }

    pub fn masks(&self) -> usize {
        let tests = if self.drivers.len() > 1 { self.drivers.len() } else { 0 };
        tests + self.products.shape.masks() + self.levels.as_ref().map_or(0, Levels::masks)
    }

    pub async fn conclude(
        &self,
        cx: &mut Context,
        (regression, progress): (&Regression, &Progress),
        total: &[Fp],
        masks: &mut Masks,
    ) -> Result<Conclusion, Halt> {
        let absorbed = regression.absorbed_cells();
        let may_be_secret = |cell: usize| self.levels.is_some() && absorbed[cell];
        let is_any_thin = match self.test_cells(cx, total, may_be_secret, masks).await? {
            Tested::Refused(cells) => return Ok(Conclusion::Done(Outputs::Thin(cells))),
            Tested::Passed { is_any_thin } => is_any_thin,
        };
        let levels = self.levels.as_ref().filter(|_| regression.absorbs_drivers || is_any_thin);
        let is_secret = |cell: usize| levels.is_some() && absorbed[cell];
        let shown = (0..self.sums.len()).filter(|&cell| !is_secret(cell));
        let plain = shown.flat_map(|cell| [self.counts[cell]].into_iter().chain(self.sums[cell].clone()));
        let plain: Shares = plain.map(|at| total[at]).collect();
        let cross = self.products.carried(cx, total, masks).await?;
        let between = match levels {
            Some(levels) => levels.between(cx, total, masks).await?,
            None => Shares::default(),
        };
        let opened = cx.open(&Shares::concat([&plain, &cross, &between])).await?;
        let (plain, rest) = opened.split_at(plain.len());
        let (cross, between) = rest.split_at(cross.len());
        let mut sums =
            Vec::from_iter(plain.iter().map(|sum| u128::from(sum.value())).chain(self.products.shape.read(cross)));
        sums.extend(levels.into_iter().flat_map(|levels| levels.products.shape.read(between)));
        Ok(after(regression, progress, sums, levels.is_some()))
    }

    /// Opens no more than the outputs will say: not whether a cell that passes is empty, nor which secret cells are thin.
    async fn test_cells(
        &self,
        cx: &mut Context,
        total: &[Fp],
        may_be_secret: impl Fn(usize) -> bool,
        masks: &mut Masks,
    ) -> Result<Tested, Halt> {
        if self.drivers.len() <= 1 {
            let passes = !have_enough(cx, total, &self.drivers).await?.contains(&false);
            return Ok(if passes { Tested::Passed { is_any_thin: false } } else { Tested::Refused(vec![0]) });
        }
        // The first cell is the whole selection, which fails even if it is empty.
        let counts = Shares::from_iter([Fp::ONE].into_iter().chain(self.counts[1..].iter().map(|&at| total[at])));
        let numbers = zero_if_thin(cx, total, (&self.drivers, &counts), masks).await?;
        let (secret, named): (Vec<_>, Vec<_>) = (1..numbers.len()).partition(|&cell| may_be_secret(cell));
        let secret = Factors(secret.iter().map(|&cell| numbers[cell..=cell].into()).collect()).finish(cx).await?;
        let of_named = Shares::from_iter(named.iter().map(|&cell| numbers[cell]));
        let all = Shares::concat([numbers[..1].into(), of_named].into_iter().chain(secret));
        let blinded = Blinded::new(cx, &all).await?;
        if blinded.open(cx, 0..1).await?[0] {
            return Ok(Tested::Refused(vec![0]));
        }
        let are_thin = blinded.open(cx, 1..1 + named.len()).await?;
        let refused = Vec::from_iter(named.iter().zip(are_thin).filter(|it| it.1).map(|it| *it.0 as u32));
        if !refused.is_empty() {
            return Ok(Tested::Refused(refused));
        }
        Ok(Tested::Passed { is_any_thin: blinded.open(cx, 1 + named.len()..all.len()).await?.contains(&true) })
    }
}
