//! Masks for one round at a job's home. They are few, and stay in memory.

use ledgerline_committee::gadget::Stock;
use ledgerline_committee::{Class, Context, Halt, Input, Program};
use ledgerline_sharing::Digest;
use tokio::sync::watch;

/// Two conductors may each make a lot for one shelf, and members need not get them in the same order.
const LOTS_A_SHELF: usize = 2;

/// Lots, each under the name of the attempt that made it.
#[derive(Default)]
pub(super) struct Shelf(watch::Sender<Vec<(Digest, Stock)>>);

impl Shelf {
    pub fn offers(&self, slot: usize) -> Vec<Input> {
        self.0.borrow().iter().map(|lot| Input { slot, name: lot.0 }).collect()
    }

    /// Gives up a lot, which is then spent whatever becomes of the attempt.
    pub fn take(&self, name: &Digest) -> Option<Stock> {
        let mut taken = None;
        self.0.send_modify(|lots| taken = lots.extract_if(.., |lot| lot.0 == *name).next());
        taken.map(|lot| lot.1).inspect(|_| tracing::info!(lot = %name, "masks are spent"))
    }

    pub fn clear(&self) {
        self.0.send_modify(Vec::clear);
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub fn put(&self, name: Digest, lot: Stock) {
        self.0.send_modify(|lots| {
            lots.insert(0, (name, lot));
            lots.truncate(LOTS_A_SHELF);
        });
    }

    pub async fn stocked(&self) {
        _ = self.0.subscribe().wait_for(|lots| !lots.is_empty()).await;
    }
}

/// Makes so many masks.
pub(super) struct MakeLot(pub usize);

/// About how many bytes an attempt holds for each mask that it makes or spends.
pub(super) const HELD_FOR_A_MASK: usize = 9 << 10;

impl Program for MakeLot {
    type Output = Stock;

    fn class(&self) -> Class {
        Class::Background
    }

    fn memory(&self) -> usize {
        self.0 * HELD_FOR_A_MASK
    }

    fn wants_everybody(&self) -> bool {
        true
    }

    async fn run(&self, cx: &mut Context) -> Result<Stock, Halt> {
        Stock::new(cx, self.0).await
    }
}
