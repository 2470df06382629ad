//! Summing by driver where a driver has fewer trips than there are cells, as by week. `journal/sparse-rollups.md` has the gain.
//!
//! Most of such a driver's cells are empty, and nobody may learn which. So the result has a row for each *trip*, and not for each cell.
//! The first trip in each cell gets that cell's sums, and the others get zeros. Which cell a row stands for is then a secret.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_committee::{Context, Halt};
use ledgerline_query::PRESENT;
use ledgerline_sharing::{Field, Fp, Product, Runs, Shares};

use crate::cost::{BUDGET_WITH_MASKS, HELD_FOR_A_TERM, HELD_FOR_AN_OUTPUT, Load, Loads, PRODUCT};
use crate::gather::{SHORT, drivers_rows};
use crate::prepare::Preparation;
use crate::rollup::{Rollup, first_of_each};
use crate::values::Rows;
use crate::{Chunk, Portion, Run};

/// If only drivers with fewer rows would gain, none is given chunks of another kind.
const FEWEST_ROWS: usize = 16;

impl Preparation {
    /// Has its rollup take each driver in whichever way makes fewer products, as far as one attempt has room for that.
    pub fn choose_sparse_rows(&mut self) {
        let after = self.load(true);
        let Some(rollup) = self.rollup.as_mut().filter(|rollup| !rollup.by_city) else { return };
        let dense = rollup.lanes.len() * (after.products + rollup.width());
        let pays = |&rows: &usize| {
            let own = rollup.load_of_a_trip(rows) + after;
            rows * own.products <= dense && rows * (own + rollup.row_load()).held_by(true) <= BUDGET_WITH_MASKS
        };
        rollup.sparse_rows = (FEWEST_ROWS..=SHORT).take_while(pays).last().unwrap_or(0);
    }
}

impl Rollup {
    /// Whether it takes some whole drivers a trip at a time.
    pub fn are_sparse(&self, runs: &[Run]) -> bool {
        !runs.is_empty() && drivers_rows(runs).all(|rows| (1..=self.sparse_rows).contains(&rows))
    }

    pub fn is_sparse(&self, chunk: &Chunk) -> bool {
        chunk.portion == Portion::Whole && self.are_sparse(&chunk.runs)
    }

    /// What finding the first in its cell takes for each trip of a driver with so many.
    fn load_of_a_trip(&self, rows: usize) -> Load {
        let (pairs, lanes) = (3 * rows.div_ceil(2), self.lanes.len());
        let held = pairs * (HELD_FOR_AN_OUTPUT + HELD_FOR_A_TERM) + 2 * lanes;
        Load { held, products: pairs, ..Load::default() } + PRODUCT * self.width()
    }

    /// Its loads on such drivers, with those of what is done to its result. One that `prepares` nothing only has the cells again.
    pub fn sparse_loads(&self, after: Loads, prepares: bool) -> Loads {
        let cells = Load { held: self.lanes.len(), ..Load::default() };
        let own = if prepares { self.row_load() + self.load_of_a_trip(self.sparse_rows) } else { cells };
        Loads { row: own + after.row, ..after }
    }

    /// The result without its sums and its cells.
    pub fn sparse_frame(&self, chunk: &Chunk) -> Chunk {
        let drivers = chunk.runs.chunk_by(|a, b| a.driver == b.driver).zip(drivers_rows(&chunk.runs));
        Chunk {
            runs: drivers.map(|(own, rows)| Run { rows, is_old: false, ..own[0] }).collect(),
            first: chunk.first,
            columns: BTreeMap::from([(PRESENT, Shares::constant(Fp::ONE, chunk.rows()))]),
            ..Chunk::default()
        }
    }

    pub async fn run_sparse(&self, cx: &mut Context, rows: Rows<'_>) -> Result<Chunk, Halt> {
        let values = self.values(cx, rows).await?;
        let (mut lanes, sums) = (values.columns(&self.lanes)?, values.columns(&self.sums)?);
        drop(values);
        let ends = drivers_rows(&rows.chunk.runs).scan(0, |end, rows| Some(std::mem::replace(end, *end + rows)..*end));
        let drivers = Vec::from_iter(ends);
        // A trip that is not chosen is in no cell, and so takes no trip, not even itself.
        let cell = |row: usize| Shares::from_iter(lanes.iter().map(|lane| lane[row]));
        let taken =
            first_of_each(cx, &Vec::from_iter(drivers.iter().map(|own| own.clone().map(cell).collect()))).await?;
        let products = drivers.iter().zip(&taken).map(|(own, taken)| {
            let sums = sums.iter().map(|sum| &sum[own.clone()]).collect();
            Product::new(sums, taken.iter().map(AsRef::as_ref).collect(), Runs::Whole)
        });
        let made = cx.multiply(&Vec::from_iter(products)).await?;

        let mut result = self.sparse_frame(rows.chunk);
        for sum in 0..sums.len() {
            let parts = drivers.iter().zip(&made).map(|(own, made)| &made[sum * own.len()..][..own.len()]);
            result.columns.insert(1 + sum, Shares::concat(parts));
        }
        // Circuits count on every row's being in one cell.
        lanes[0] = Shares::sum(&lanes[1..]).complement();
        result.secret_cells = lanes.into_iter().map(Arc::new).collect();
        Ok(result)
    }
}
