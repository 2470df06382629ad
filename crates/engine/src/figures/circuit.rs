//! Working out some logbooks' figures, to be stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshSerialize;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Expr, Format, Grouping, MAX_DRIVER_ROWS, PRESENT, Rate};
use ledgerline_sharing::{Digest, Field, Fp, Shares};

use super::{BUCKETS, Figured, Logbooks, Running, least};
use crate::circuit::{Circuit, Subject};
use crate::cost::BUDGET_WITH_MASKS;
use crate::gather::SHORT;
use crate::prepare::Preparation;
use crate::wire::Wire;
use crate::{Chunk, Run};

/// How one rate's figures are worked out.
#[derive(BorshSerialize)]
pub struct FigureCircuit {
    /// Of the trips, the dividend and the divisor.
    pub running: Running,
    /// From those last two of a figure to its other columns: for any driver, and for a short one.
    divisions: [Preparation; 2],
    /// The elements that each division holds for a figure.
    #[borsh(skip)]
    held: [usize; 2],
}

impl FigureCircuit {
    /// The most elements that one attempt may hold.
    pub const BUDGET: usize = BUDGET_WITH_MASKS;

    /// It must be of the format in which the trips are stored, and of a rate that [can be](Rate::can_be_stored).
    pub fn new(format: &Arc<Format>, rate: Rate) -> Self {
        let [pay, seconds] = rate.sums(format.schema());
        let mut trips = Circuit::new(Subject { format: format.clone(), cells: None });
        let sums = [&Expr::ONE, &pay, &seconds].map(|of| trips.number(of).value).into();
        let total = |(at, of): (usize, &Expr)| Expr::Total(at, [of.bounds(1).low, of.bounds(1).high]);
        let quotient = rate.of([(0, &pay), (1, &seconds)].map(total));
        let divisions = [false, true].map(|is_short| {
            let cells = Some((Grouping::default().into(), MAX_DRIVER_ROWS));
            let mut division = Preparation::new(Subject { format: format.clone(), cells }, None);
            division.circuit.is_short = is_short;
            division.columns = division.circuit.figure(&quotient, rate);
            assert!(!division.circuit.is_too_wide, "a rate that can be stored fits the field");
            division
        });
        let held = divisions.each_ref().map(|division| division.load(false).held + 2 * Rate::COLUMNS);
        Self { running: Running { sums, places: format.headers().stored_width() }, divisions, held }
    }

    /// Whether a figure of so many rows has the cheaper circuit. An attempt has it only if all its figures do.
    pub fn is_short(rows: usize) -> bool {
        rows <= SHORT
    }

    /// The elements that an attempt holds to divide for one figure.
    pub fn held(&self, is_short: bool) -> usize {
        self.held[usize::from(is_short)]
    }

    /// Gives one column after another, each with an element for each wanted logbook: those of the figure after it, and then before.
    pub async fn run(&self, cx: &mut Context, read: &Logbooks, wanted: &[Figured]) -> Result<Shares, Halt> {
        let before = self.running.before(cx, read, wanted).await?;
        let own = |sum: usize| Shares::from_iter(wanted.iter().map(|it| read.sums[sum][it.logbook]));
        let returning = Vec::from_iter((0..wanted.len()).filter(|&at| !wanted[at].earlier.is_empty()));
        let both = |sum: usize| {
            Shares::concat([own(sum) + &before[sum], returning.iter().map(|&at| before[sum][at]).collect()])
        };
        let length = |it: &Figured| it.earlier.iter().chain([&it.logbook]).map(|&at| read.lengths[at]).sum();
        let made = self.divide(cx, [1, 2].map(both), wanted.iter().map(length).all(Self::is_short)).await?;

        let after = |column: &Arc<Shares>| Shares::from(&column[..wanted.len()]);
        let before = |column: &Arc<Shares>| {
            let mut all = Shares::zeros(wanted.len());
            returning.iter().zip(&column[wanted.len()..]).for_each(|(&at, &element)| all[at] = element);
            all
        };
        let after = [after(&made[0]), own(0)].into_iter().chain(made[1..].iter().map(after));
        let before = [before(&made[0]), Shares::zeros(wanted.len())].into_iter().chain(made[1..].iter().map(before));
        Ok(Shares::concat(after.chain(before)))
    }

    /// The columns of some figures, but for their trips.
    pub(super) async fn divide(
        &self,
        cx: &mut Context,
        [pay, seconds]: [Shares; 2],
        is_short: bool,
    ) -> Result<Vec<Arc<Shares>>, Halt> {
        let runs = vec![Run { rows: pay.len(), driver: Digest::default(), is_old: false, saved: 0 }];
        let columns = BTreeMap::from([(PRESENT, Shares::constant(Fp::ONE, pay.len())), (1, pay), (2, seconds)]);
        let chunk = Chunk { runs, columns, ..Chunk::default() };
        Ok(self.divisions[usize::from(is_short)].run(cx, (&chunk).into()).await?.1)
    }

    /// How many masks that spends on so many, of any drivers.
    pub(super) fn masks(&self, figures: usize) -> usize {
        self.divisions[0].circuit.masks(figures)
    }
}

impl Circuit {
    /// The columns of a figure, but for its trips.
    fn figure(&mut self, quotient: &Expr, rate: Rate) -> Vec<Wire> {
        let clamped = self.clamp_from(quotient, least(rate)).expect("a rate is a wide quotient");
        let lead = self.ladder(quotient).lead;
        let [known, under, _, one_hots @ ..] = &self.columns_of(clamped)[..] else { unreachable!("it has those") };
        let others = [under].into_iter().chain(one_hots).chain(&lead[least(rate) as usize..][..BUCKETS.len()]);
        [known.clone()].into_iter().chain(others.map(|column| self.times(known, column))).collect()
    }
}
