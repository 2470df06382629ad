//! The masks for one round's conclusion: from the stock if they are there, and else made while the partitions sum.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::{Committee, Place};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::stock::{MakeLot, Shelf, Stock};
use super::work::{Duty, Leg, Work};
use crate::tasks::Report;

/// Fewer masks than this do not use up a lot of the stock.
const WORTH_A_LOT: usize = 64;
/// The most that are made ahead, for a lot stays in memory. The conclusion makes any others as it goes.
const MOST: usize = 4096;
/// The first round needs no masks for cells that turn out to be withheld. So it makes them ahead only if that costs little
/// beside the summing, which is when the version has this many rows for each.
const ROWS_A_MASK: u64 = 64;
/// How long a conclusion waits for a lot that is being made.
const PATIENCE: Duration = Duration::from_secs(10);

/// Where a round's masks are, or will be.
#[derive(Clone, Default)]
pub(super) struct Supply {
    pub shelf: Arc<Shelf>,
    is_coming: bool,
}

impl Supply {
    /// A member that is not `on_time` for the round asks for none, since its fellows are past wanting them.
    pub fn new(
        work: &Work,
        leg: &Leg,
        (committee, place): (&Committee, Place),
        stock: &Stock,
        on_time: bool,
        tasks: &mut JoinSet<()>,
    ) -> Self {
        let count = leg.round.masks().min(MOST);
        if count == 0 || work.last_logged() > leg.number {
            return Self::default();
        }
        let stocked =
            stock.shelf(leg.number).filter(|it| count >= WORTH_A_LOT && !it.is_empty() && work.is_first_at_home());
        let is_sure = leg.number > 0 || work.version.extent.rows >= ROWS_A_MASK * count as u64;
        let supply = Self { is_coming: stocked.is_none() && is_sure && on_time, shelf: stocked.unwrap_or_default() };
        // Even a member that has stock joins in, for a lot is of use only if all hold it.
        let task = work.task(leg, Duty::Masks, committee, None);
        let (mut running, shelf) = (work.tasks.stand_by(task, place, MakeLot(count)), supply.shelf.clone());
        if supply.is_coming {
            running.conduct();
        }
        tasks.spawn(async move {
            loop {
                if let Report::Done { name, output, .. } = running.next().await {
                    return shelf.put(name, output);
                }
            }
        });
        supply
    }

    /// Waits a while for a lot that is being made, which takes no longer than making the masks on the spot.
    pub async fn ready(&self) {
        if self.is_coming {
            _ = timeout(PATIENCE, self.shelf.stocked()).await;
        }
    }
}
