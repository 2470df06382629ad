//! The masks for one round's conclusion: from the stock if enough members have that, and else made while the partitions sum.
//!
//! No member knows what the others have in stock. So a roll is called as the round begins, and its plan says which it is to be.

use std::cmp::Reverse;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_committee::gadget;
use ledgerline_committee::{Committee, Context, Halt, Input, Place, Program};
use ledgerline_engine::ROWS_A_MASK;
use ledgerline_sharing::Digest;
use ledgerline_tasks::Report;
use tokio::task::{AbortHandle, JoinSet};

use super::shelf::{Attempts, MASK_BATCHES_A_SHELF, MakeMaskBatch, Shelf, UnderWay};
use super::stock::Stock;
use super::work::{Duty, Leg, Work};

/// The most that are made ahead, for a mask batch stays in memory. The conclusion makes any others as it goes.
const MOST: usize = 4096;
/// How long a conclusion waits for a mask batch that is being made.
const PATIENCE: Duration = Duration::from_secs(5);
/// No sharing, but a plan's word that the stock will do. All offer it, so that those who lack the stock hear that too.
const STOCK_WILL_DO: Input = Input { slot: 1, name: Digest([0; 32]) };

/// Where a round's masks are, or will be.
#[derive(Default)]
pub(super) struct Supply {
    stocked: Arc<Shelf>,
    /// Those that were made for this round.
    own: Shelf,
    /// Whether the conclusion can spare members who lack them, since no later round is likely to need those.
    spares_members: bool,
    attempts: Attempts,
    /// It is set once some have been.
    is_made: OnceLock<()>,
    making: OnceLock<AbortHandle>,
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
    ) -> Arc<Self> {
        let count = leg.round.masks().min(MOST);
        if count == 0 || work.last_logged() > leg.number {
            return Arc::default();
        }
        let stocked = stock.shelf(leg.number, count).filter(|_| work.is_first_at_home()).unwrap_or_default();
        let supply = Arc::new(Self { stocked, spares_members: !leg.round.may_keep(), ..Self::default() });
        let make = Make { mask_batch: MakeMaskBatch(count, supply.attempts.clone()), supply: supply.clone() };
        let mut running = work.tasks.stand_by(work.task(leg, Duty::Masks, committee, None), place, make);
        // Masks that were made without a member who is only pausing may be of no use.
        running.stake(work.began);
        // The first round needs no masks for cells that turn out to be withheld, and in a small pool most are.
        if on_time && (leg.number > 0 || work.version.extent.rows >= ROWS_A_MASK * count as u64) {
            running.coordinate();
        }
        let destination = supply.clone();
        let making = tasks.spawn(async move {
            loop {
                if let Report::Done { name, output: Some((masks, _under_way)), .. } = running.next().await {
                    _ = destination.is_made.set(());
                    return destination.own.put(name, masks);
                }
            }
        });
        _ = supply.making.set(making);
        supply
    }

    /// Waits for a mask batch that is being made, which takes no longer than making the masks on the spot. None is begun after that.
    pub(crate) async fn ready(&self) {
        self.attempts.ended(PATIENCE).await;
        self.making.get().into_iter().for_each(AbortHandle::abort);
    }

    pub(crate) fn offers(&self, slot: usize) -> Vec<Input> {
        [self.own.offers(slot), self.stocked.offers(slot)].concat()
    }

    /// The mask batch in some slot that most offer, if those are enough.
    ///
    /// One member that has restarted, or was late once, must not make it useless to all. But half of those beyond a quorum stay as a
    /// margin, since some who offer it may be slow, or lie.
    pub(crate) fn widely_held(&self, slot: usize, offers: &[&[Input]], quorum: usize) -> Option<Input> {
        let enough = if self.spares_members { (quorum + offers.len()) / 2 } else { offers.len() };
        let holders = |mask_batch: &Input| offers.iter().filter(|offer| offer.contains(mask_batch)).count();
        let offered =
            offers.iter().flat_map(|it| it.iter().filter(|it| it.slot == slot).take(2 * MASK_BATCHES_A_SHELF));
        offered.copied().filter(|it| holders(it) >= enough.max(quorum)).min_by_key(|it| Reverse(holders(it)))
    }

    /// Gives up a mask batch, which is then spent whatever becomes of the attempt.
    pub(crate) fn take(&self, name: &Digest) -> Option<gadget::Stock> {
        self.own.take(name).or_else(|| self.stocked.take(name))
    }

    /// The round is concluded. Stock that it has passed over has too few holders, and should be made again. But what has come
    /// since the round made its own is for the next job.
    pub(crate) fn clear(&self) {
        self.own.clear();
        if self.is_made.get().is_none() {
            self.stocked.clear();
        }
    }
}

/// Makes a mask batch, unless the stock will do.
struct Make {
    mask_batch: MakeMaskBatch,
    supply: Arc<Supply>,
}

impl Program for Make {
    type Output = Option<(gadget::Stock, UnderWay)>;

    fn holdings(&self) -> Vec<Input> {
        [self.supply.stocked.offers(0), vec![STOCK_WILL_DO]].concat()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        Some(Vec::from_iter(self.supply.widely_held(0, offers, quorum).map(|_| STOCK_WILL_DO)))
    }

    fn memory(&self) -> usize {
        self.mask_batch.memory()
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        if !cx.inputs().is_empty() {
            return Ok(None);
        }
        self.supply.stocked.clear();
        self.mask_batch.run(cx).await.map(Some)
    }
}
