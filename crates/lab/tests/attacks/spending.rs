//! A program that spends a mask batch of stock, if its plan names one.

use std::sync::Mutex;

use ledgerline_committee::{Context, Halt, Input, Place, Program, one_of_each_and_extra};
use ledgerline_sharing::{Digest, Shares};

pub const VALUES: Input = Input { slot: 0, name: Digest([1; 32]) };
pub const MASK_BATCH: Input = Input { slot: 1, name: Digest([2; 32]) };

/// What one member computes, and with what kind of mask batch.
pub trait Work: Send + Sync + 'static {
    type MaskBatch: Send + 'static;

    fn run(
        &self,
        cx: &mut Context,
        mask_batch: Option<Self::MaskBatch>,
    ) -> impl Future<Output = Result<Shares, Halt>> + Send;
}

pub struct Spending<W: Work> {
    pub work: W,
    /// An honest member has one copy of the mask batch at most.
    pub copies: Mutex<Vec<W::MaskBatch>>,
    pub coordinator: Option<Place>,
}

impl<W: Work> Program for Spending<W> {
    type Output = Shares;

    fn holdings(&self) -> Vec<Input> {
        [VALUES].into_iter().chain(self.copies.lock().unwrap().first().map(|_| MASK_BATCH)).collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each_and_extra(1, offers, quorum)
    }

    fn sole_coordinator(&self) -> Option<Place> {
        self.coordinator
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        let mask_batch = match cx.inputs() {
            [VALUES] => None,
            [VALUES, MASK_BATCH] => Some(self.copies.lock().unwrap().pop().ok_or(Halt::Abstained)?),
            _ => return Err(Halt::Abstained),
        };
        self.work.run(cx, mask_batch).await
    }
}
