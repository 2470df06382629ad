//! The figures of logbooks that have none stored, where their drivers have many others that do.
//!
//! Such a logbook is divided twice, for the figure after it and the one before, and the others are not divided at all.

use std::sync::Arc;

use ledgerline_query::{Expr, Table};
use ledgerline_sharing::Shares;

use super::{FigureCircuit, Running};
use crate::reading::{Reading, ranked};
use crate::table::Query;
use crate::wire::Wire;
use crate::{Chunk, ChunkLimit, Job, Round};

/// How one round works them out.
pub struct Recent {
    /// It has the same sums as the round itself. Each run of its chunks is a figure, so none of a driver's may outnumber the cities.
    pub round: Arc<Round>,
    /// Of what its chunks [carry](Chunk::carrying).
    pub running: Running,
    limit: ChunkLimit,
}

/// What a chunk's runs have from their drivers' earlier logbooks.
#[derive(Clone)]
pub(crate) struct Carried {
    sums: Vec<Shares>,
    is_before: bool,
}

impl Recent {
    pub(super) fn new(round: Round) -> Self {
        let sums = round.pass.preparation.rollup.iter().flat_map(|rollup| &rollup.sums);
        // Those after the subquery's own count new trips, for which each logbook answers by itself.
        let own = round.job.query.iter().flat_map(|query| &query.table.subquery).flat_map(|it| &it.sums).count();
        let sums = sums.enumerate().map(|(at, sum)| if at < own { sum.clone() } else { Wire::ZERO }).collect();
        let running = Running { sums, places: round.job.format.headers().stored_width() };
        Self { limit: round.limit(), round: round.into(), running }
    }

    /// The part of an attempt's [budget](FigureCircuit::BUDGET) that a logbook of so many rows takes.
    pub fn held(&self, rows: usize) -> usize {
        FigureCircuit::BUDGET / self.limit.runs + FigureCircuit::BUDGET * rows / self.limit.rows
    }
}

impl Job {
    /// The same job with no circuit for short drivers, since a chunk's runs then do not tell how long their drivers are.
    /// It sums only the trips, and what the rate is made of. Figures would not serve if it read more.
    pub(super) fn on_recent_logbooks(&self) -> Option<Self> {
        let query @ Query { table, terms, .. } = &**self.query.as_ref()?;
        let (read, mut narrowed) = (Vec::from_iter(ranked(table).flat_map(Expr::totals)), Table::clone(table));
        let unread = narrowed.subquery.as_mut()?.sums.iter_mut().enumerate().skip(1).filter(|it| !read.contains(&it.0));
        unread.for_each(|(_, sum)| *sum = Expr::integer(0));
        let reading = Reading::for_any_driver(self.trips(), &narrowed, terms.rows, true);
        Some(self.with_query(query.read_by(reading)))
    }
}

impl Chunk {
    /// Has each run stand for the figure after it, or before it, given the [sums](Running::before) before each.
    #[must_use]
    pub fn carrying(self, sums: Vec<Shares>, is_before: bool) -> Self {
        Self { carried: Some(Carried { sums, is_before }), ..self }
    }
}

impl Carried {
    /// The figures' sums, given the runs' own.
    pub fn onto(&self, own: Vec<Shares>) -> Vec<Shares> {
        if self.is_before {
            self.sums.clone()
        } else {
            own.into_iter().zip(&self.sums).map(|(own, more)| own + more).collect()
        }
    }
}
