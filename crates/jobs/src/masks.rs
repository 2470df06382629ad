//! The masks for one round's conclusion: from the stock if they are there, and else made while the partitions sum.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_committee::{Committee, Context, Halt, Place, Program};
use ledgerline_engine::ROWS_A_MASK;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;

use super::shelf::{MakeMaskBatch, Shelf};
use super::stock::Stock;
use super::work::{Duty, Leg, Work};
use ledgerline_tasks::Report;

/// The most that are made ahead, for a mask batch stays in memory. The conclusion makes any others as it goes.
const MOST: usize = 4096;
/// How long a conclusion waits for a mask batch that is being made.
const PATIENCE: Duration = Duration::from_secs(5);

/// Where a round's masks are, or will be.
#[derive(Default)]
pub(super) struct Supply {
    pub(crate) shelf: Arc<Shelf>,
    has_begun: Arc<AtomicBool>,
    making: Option<AbortHandle>,
}

impl Supply {
    /// A member that is not `on_time` for the round asks for none, since its fellows are past wanting them.
    pub(crate) fn new(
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
        let shelf = stock.shelf(leg.number, count).filter(|_| work.is_first_at_home()).unwrap_or_default();
        // Even a member that has stock joins in, for a mask batch is of use only if all hold it.
        let (task, has_begun) = (work.task(leg, Duty::Masks, committee, None), Arc::<AtomicBool>::default());
        let mut running =
            work.tasks.stand_by(task, place, Make { mask_batch: MakeMaskBatch(count), has_begun: has_begun.clone() });
        // The first round needs no masks for cells that turn out to be withheld, and in a small pool most are.
        if shelf.is_empty() && on_time && (leg.number > 0 || work.version.extent.rows >= ROWS_A_MASK * count as u64) {
            running.coordinate();
        }
        let destination = shelf.clone();
        let making = tasks.spawn(async move {
            loop {
                if let Report::Done { name, output, .. } = running.next().await {
                    return destination.put(name, output);
                }
            }
        });
        Self { shelf, has_begun, making: Some(making) }
    }

    /// Waits for a mask batch that is being made, which takes no longer than making the masks on the spot.
    pub(crate) async fn ready(&self) {
        if self.has_begun.load(Relaxed) {
            _ = timeout(PATIENCE, self.shelf.stocked()).await;
        }
    }

    /// The round is concluded. If its mask batch was passed over, not all members hold that, and it should be made again.
    pub(crate) fn clear(&self) {
        self.making.iter().for_each(AbortHandle::abort);
        self.shelf.clear();
    }
}

/// Makes a mask batch, and says when it has begun to. Only then is it worth waiting for.
struct Make {
    mask_batch: MakeMaskBatch,
    has_begun: Arc<AtomicBool>,
}

impl Program for Make {
    type Output = <MakeMaskBatch as Program>::Output;

    fn memory(&self) -> usize {
        self.mask_batch.memory()
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        self.has_begun.store(true, Relaxed);
        self.mask_batch.run(cx).await
    }
}
