//! Which rounds a chunk's crew sums alone, and what its followers then get.
//!
//! What only the crew holds is lost with any one of it. Where that took masks, working it out again would cost as much as the whole
//! job. So such columns are dealt to the followers with the sums, and a query's later rounds are ordinary ones.

use std::sync::Arc;

use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::Shares;

use crate::chunk::Left;
use crate::prepare::Preparation;
use crate::round::Home;
use crate::{Chunk, Round, Run, Summed};

/// Dealing a column to everybody takes what the crew saves on so many products.
const PRODUCTS_A_COLUMN: usize = 3;

impl Preparation {
    /// Whether it has columns for later rounds that are worth making among the crew, and then dealing to all.
    pub fn shares_columns(&self) -> bool {
        let cells = self.rollup.iter().filter(|rollup| rollup.sparse_rows > 0).map(|rollup| rollup.lanes.len());
        self.lasting > 0
            && !self.circuit.packs.is_empty()
            && PRODUCTS_A_COLUMN * (self.lasting + cells.sum::<usize>()) < self.circuit.load().products
    }
}

impl Round {
    /// Whether its chunks may be summed in crew-only attempts.
    pub fn suits_crew_only(&self) -> bool {
        let preparation = &self.pass.preparation;
        *self.suits_crew_only.get_or_init(|| match self.home {
            Home::Robust(_) => true,
            _ if !self.chunks_need_masks() => true,
            _ => !self.resumes() && (preparation.lasting == 0 || preparation.shares_columns()),
        })
    }

    /// Whether followers then get all that the next round goes on from.
    pub fn shares_columns(&self) -> bool {
        !self.resumes() && self.pass.preparation.shares_columns()
    }

    /// Ends a chunk's attempt, by dealing any followers their part of its result.
    pub async fn share(&self, cx: &mut Context, mut summed: Summed) -> Result<Summed, Halt> {
        if !self.shares_columns() || !cx.is_crew_only() {
            summed.sums = cx.share_result(summed.sums).await?;
            return Ok(summed);
        }
        let columns = summed.left.derived.iter().map(Arc::as_ref);
        let shared = cx.share_result(Shares::concat([&summed.sums].into_iter().chain(columns))).await?;
        Ok(self.summed_of(&shared, summed.left.derived.len()))
    }

    /// A follower's side of that, for a chunk of whole drivers with these runs.
    pub async fn follow(&self, cx: &mut Context, runs: &[Run]) -> Result<Summed, Halt> {
        if !self.shares_columns() {
            return Ok(Summed { sums: cx.await_result(self.sums()).await?, left: Left::default() });
        }
        let Preparation { rollup, lasting, .. } = &*self.pass.preparation;
        let trips = Chunk { runs: runs.to_vec(), ..Chunk::default() };
        let rows = rollup.as_ref().map_or(trips.rows(), |rollup| rollup.frame(&trips).rows());
        let columns = lasting + rollup.iter().filter(|it| it.is_sparse(&trips)).map(|it| it.lanes.len()).sum::<usize>();
        Ok(self.summed_of(&cx.await_result(self.sums() + columns * rows).await?, columns))
    }

    fn summed_of(&self, shared: &Shares, count: usize) -> Summed {
        let (sums, columns) = shared.split_at(self.sums());
        let derived = Shares::from(columns).pieces(count).into_iter().map(Arc::new).collect();
        Summed { sums: sums.into(), left: Left { derived, ..Left::default() } }
    }
}
