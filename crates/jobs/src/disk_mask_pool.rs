//! Masks for a partition's chunks. They take hundreds of megabytes, so they are [spilt](Spilt) to disk.
//!
//! One attempt fills a *bay* with mask batches. Chunks that run side by side must not go for the same mask batches, and members cannot agree on
//! more than a plan. So the disk mask pool is lent to one round at a time, whose chunks own its positions by turns. A member offers a chunk
//! what it has in those, and the coordinator takes what all offer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use ledgerline_committee::Input;
use ledgerline_committee::gadget::Stock;
use ledgerline_disk::{Dir, File};
use ledgerline_sharing::Digest;
use tokio::sync::watch;

use crate::lock;
use ledgerline_tasks::spill::Spilt;

/// The masks of a mask batch. A chunk wastes half of one.
const MASK_BATCH: usize = 256;
const MASK_BATCHES_A_BAY: usize = 16;
pub(super) const MASKS_A_BAY: usize = MASK_BATCH * MASK_BATCHES_A_BAY;
/// Its place among a chunk's inputs, far from any other's.
const SLOT: usize = 1 << 30;

#[derive(Default)]
pub(super) struct DiskMaskPool {
    file: OnceLock<File>,
    /// By position.
    mask_batches: watch::Sender<BTreeMap<usize, MaskBatch>>,
    /// The rounds that want it. The least has it.
    borrowers: Mutex<Vec<Borrower>>,
    was_lent: AtomicBool,
}

/// When a job began, and a name for its part at one partition.
pub(super) type Borrower = (u64, Digest);

struct MaskBatch {
    name: Digest,
    spilt: Spilt,
}

/// A round's claim, which ends when this is dropped.
pub(super) struct Loan(Arc<DiskMaskPool>, Borrower);

/// The positions that one chunk owns: the same few in each period.
#[derive(Clone)]
pub(super) struct Allotment {
    disk_mask_pool: Arc<DiskMaskPool>,
    borrower: Borrower,
    own: Range<usize>,
    period: usize,
}

fn positions(bays: Range<usize>) -> Range<usize> {
    bays.start * MASK_BATCHES_A_BAY..bays.end * MASK_BATCHES_A_BAY
}

impl DiskMaskPool {
    pub(crate) fn masks(&self) -> usize {
        self.mask_batches.borrow().len() * MASK_BATCH
    }

    pub(crate) fn was_lent(&self) -> bool {
        self.was_lent.load(Relaxed)
    }

    /// Waits until no mask batch of some bays is missing.
    pub(crate) async fn full(&self, bays: Range<usize>) {
        let wanted = positions(bays);
        _ = self
            .mask_batches
            .subscribe()
            .wait_for(|mask_batches| mask_batches.range(wanted.clone()).count() == wanted.len())
            .await;
    }

    pub(crate) fn is_full(&self, bay: usize) -> bool {
        self.mask_batches.borrow().range(positions(bay..bay + 1)).count() == MASK_BATCHES_A_BAY
    }

    /// Puts an attempt's masks in a bay, in place of any that are there: they were made for somebody who lacks those. It blocks.
    pub(crate) fn put(&self, folder: &Dir, bay: usize, made_by: Digest, masks: Stock) -> ledgerline_disk::Result<()> {
        let own = positions(bay..bay + 1);
        self.mask_batches.send_modify(|mask_batches| mask_batches.retain(|position, _| !own.contains(position)));
        let file = match self.file.get() {
            Some(file) => file,
            None => folder.nameless_file().map(|made| self.file.get_or_init(|| made))?,
        };
        let write = |(position, shares)| {
            let spilt = Spilt::write(file, (position * MASK_BATCH * Stock::BYTES_A_MASK) as u64, &[&shares])?;
            Ok((position, MaskBatch { name: Digest::of("lot of a bay", &(made_by, position)), spilt }))
        };
        let written: Vec<_> =
            own.zip(masks.into_mask_batches(MASK_BATCH)).map(write).collect::<ledgerline_disk::Result<_>>()?;
        self.mask_batches.send_modify(|mask_batches| mask_batches.extend(written));
        Ok(())
    }

    /// Lends it to a round whose chunks need so many masks. One that needs over four times what is there would hardly gain, and
    /// leaves it for the next.
    pub(crate) fn lend(self: &Arc<Self>, borrower: Borrower, needs: &[usize]) -> (Option<Loan>, Vec<Allotment>) {
        let mask_batches = |masks: usize| if masks < MASK_BATCH / 4 { 0 } else { masks.div_ceil(MASK_BATCH) };
        let period = needs.iter().copied().map(mask_batches).sum();
        let loan = (1..=4 * self.mask_batches.borrow().len()).contains(&period).then(|| {
            self.was_lent.store(true, Relaxed);
            lock(&self.borrowers).push(borrower);
            Loan(self.clone(), borrower)
        });
        let mut end = 0;
        let allot = |&masks: &usize| {
            let start = end;
            end += if loan.is_some() { mask_batches(masks) } else { 0 };
            Allotment { disk_mask_pool: self.clone(), borrower, own: start..end, period }
        };
        let allotments = needs.iter().map(allot).collect();
        (loan, allotments)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        lock(&self.0.borrowers).extract_if(.., |borrower| *borrower == self.1).next();
    }
}

impl Allotment {
    /// Its first mask batches, with some to spare in case others lack those.
    pub(crate) fn offers(&self) -> Vec<Input> {
        self.offered().into_iter().map(|(_, name)| Input { slot: SLOT, name }).collect()
    }

    fn offered(&self) -> Vec<(usize, Digest)> {
        let is_its_turn = lock(&self.disk_mask_pool.borrowers).iter().min() == Some(&self.borrower);
        let mask_batches = self.disk_mask_pool.mask_batches.borrow();
        let own = mask_batches.iter().filter(|(position, _)| is_its_turn && self.owns(**position));
        own.map(|(&position, mask_batch)| (position, mask_batch.name))
            .take(2 * self.own.len() + MASK_BATCHES_A_BAY)
            .collect()
    }

    fn owns(&self, position: usize) -> bool {
        position.checked_rem(self.period).is_some_and(|at| self.own.contains(&at))
    }

    /// Adds mask batches to a coordinator's choice. They are no reason to leave anybody out, so all who hold the rest must offer them.
    pub(crate) fn choose(&self, mut inputs: Vec<Input>, offers: &[&[Input]]) -> Vec<Input> {
        inputs.retain(|input| input.slot != SLOT);
        let holders = Vec::from_iter(offers.iter().filter(|offer| inputs.iter().all(|input| offer.contains(input))));
        let common =
            self.offers().into_iter().filter(|mask_batch| holders.iter().all(|offer| offer.contains(mask_batch)));
        inputs.extend(common.take(self.own.len()));
        inputs
    }

    /// The same for a crew-only attempt. Whoever lacks the mask batches can follow that, so a quorum of holders is enough.
    pub(crate) fn choose_for_crew(&self, mut inputs: Vec<Input>, offers: &[&[Input]], quorum: usize) -> Vec<Input> {
        inputs.retain(|input| input.slot != SLOT);
        let with_own = Vec::from_iter(inputs.iter().copied().chain(self.offers().into_iter().take(self.own.len())));
        let holders = offers.iter().filter(|offer| with_own.iter().all(|input| offer.contains(input)));
        if holders.count() >= quorum { with_own } else { self.choose(inputs, offers) }
    }

    /// Takes the mask batches out of a plan's inputs, and out of the disk mask pool: they are spent whatever becomes of the attempt. `None` unless
    /// it had them all. It blocks.
    pub(crate) fn take(&self, inputs: &mut Vec<Input>) -> Option<Stock> {
        let mask_batches = self.remove(inputs)?;
        if !mask_batches.is_empty() {
            tracing::info!(masks = mask_batches.len() * MASK_BATCH, "a chunk draws on the stock");
        }
        mask_batches
            .into_iter()
            .map(|mask_batch| mask_batch.spilt.read(self.disk_mask_pool.file.get()?)?.pop())
            .collect()
    }

    /// Drops the mask batches that a crew spends without this member.
    pub(crate) fn discard(&self, inputs: &[Input]) {
        self.remove(&mut inputs.to_vec());
    }

    /// Mask batches that were passed over go too. Not all members hold those, so they should be made again.
    fn remove(&self, inputs: &mut Vec<Input>) -> Option<Vec<MaskBatch>> {
        let named = Vec::from_iter(inputs.extract_if(.., |input| input.slot == SLOT));
        let (due, mut taken) = (self.offered(), Vec::new());
        if named.len() > self.own.len() {
            return None;
        }
        self.disk_mask_pool.mask_batches.send_modify(|mask_batches| {
            for Input { name, .. } in &named {
                taken.push(
                    mask_batches
                        .extract_if(.., |&position, mask_batch| mask_batch.name == *name && self.owns(position))
                        .next(),
                );
            }
            due.iter().take(self.own.len()).for_each(|(position, _)| drop(mask_batches.remove(position)));
        });
        taken.into_iter().map(|taken| Some(taken?.1)).collect()
    }
}

#[cfg(test)]
mod tests;
