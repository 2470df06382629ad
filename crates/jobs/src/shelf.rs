//! Masks for one round at a job's home. They are few, and stay in memory.

use std::time::Duration;

use ledgerline_committee::gadget::Stock;
use ledgerline_committee::{Class, Context, Halt, Input, Program};
use ledgerline_sharing::Digest;
use tokio::sync::watch;
use tokio::time::timeout;

/// Two coordinators may each make a mask batch for one shelf, and members need not get them in the same order.
pub(super) const MASK_BATCHES_A_SHELF: usize = 2;
/// How long after a failed attempt the next one is waited for.
const RETRY: Duration = Duration::from_secs(3);

/// Mask batches, each under the name of the attempt that made it.
#[derive(Default)]
pub(super) struct Shelf(watch::Sender<Vec<(Digest, Stock)>>);

impl Shelf {
    pub(crate) fn offers(&self, slot: usize) -> Vec<Input> {
        self.0.borrow().iter().map(|mask_batch| Input { slot, name: mask_batch.0 }).collect()
    }

    /// Gives up a mask batch, which is then spent whatever becomes of the attempt.
    pub(crate) fn take(&self, name: &Digest) -> Option<Stock> {
        let mut taken = None;
        self.0
            .send_modify(|mask_batches| taken = mask_batches.extract_if(.., |mask_batch| mask_batch.0 == *name).next());
        taken.map(|mask_batch| mask_batch.1).inspect(|_| tracing::info!(mask_batch = %name, "masks are spent"))
    }

    pub(crate) fn clear(&self) {
        self.0.send_modify(Vec::clear);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub(crate) fn put(&self, name: Digest, mask_batch: Stock) {
        self.0.send_modify(|mask_batches| {
            mask_batches.insert(0, (name, mask_batch));
            mask_batches.truncate(MASK_BATCHES_A_SHELF);
        });
    }

    pub(crate) async fn stocked(&self) {
        _ = self.0.subscribe().wait_for(|mask_batches| !mask_batches.is_empty()).await;
    }
}

/// The attempts at a mask batch that this member is in.
#[derive(Clone, Default)]
pub(super) struct Attempts {
    under_way: watch::Sender<()>,
    /// Whether one has begun since the last result.
    is_owed: watch::Sender<bool>,
}

/// One of those, until this is dropped.
pub(super) type UnderWay = watch::Receiver<()>;

impl Attempts {
    pub(crate) fn begin(&self) -> UnderWay {
        self.is_owed.send_replace(true);
        self.under_way.subscribe()
    }

    pub(crate) fn note_result(&self) {
        self.is_owed.send_replace(false);
    }

    /// Waits until there is none, and no other has followed one that failed. Or else for so long.
    ///
    /// A coordinator that gives its attempt up does not say so. If it left then, the others would be waiting in that attempt without it.
    pub(crate) async fn seen_through(&self, patience: Duration) {
        let mut is_owed = self.is_owed.subscribe();
        let through = async {
            loop {
                self.under_way.closed().await;
                _ = timeout(RETRY, is_owed.wait_for(|is_owed| !is_owed)).await;
                if self.under_way.is_closed() {
                    return;
                }
            }
        };
        _ = timeout(patience, through).await;
        self.note_result();
    }

    /// Waits until there is none, or for so long.
    pub(crate) async fn ended(&self, patience: Duration) {
        _ = timeout(patience, self.under_way.closed()).await;
    }
}

/// Makes so many masks. The attempt counts as under way until whoever is given them has put them away.
pub(super) struct MakeMaskBatch(pub usize, pub Attempts);

/// About how many bytes an attempt holds for each mask that it makes or spends.
pub(super) const HELD_FOR_A_MASK: usize = 9 << 10;

impl Program for MakeMaskBatch {
    type Output = (Stock, UnderWay);

    fn class(&self) -> Class {
        Class::Background
    }

    fn memory(&self) -> usize {
        self.0 * HELD_FOR_A_MASK
    }

    fn wants_everybody(&self) -> bool {
        true
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        let under_way = self.1.begin();
        Ok((Stock::new(cx, self.0).await?, under_way))
    }
}
