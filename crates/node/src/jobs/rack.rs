//! Masks for a partition's chunks. They take hundreds of megabytes, so they are [spilt](super::spill) to disk.
//!
//! One attempt fills a *bay* with lots. Chunks that run side by side must not go for the same lots, and members cannot agree on
//! more than a plan. So the rack is lent to one round at a time, whose chunks own its positions by turns. A member offers a chunk
//! what it has in those, and the conductor takes what all offer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use ledgerline_committee::Input;
use ledgerline_committee::gadget::Stock;
use ledgerline_disk::{Dir, File};
use ledgerline_sharing::Digest;
use tokio::sync::watch;

use super::spill::Spilt;
use crate::lock;

/// The masks of a lot. A chunk wastes half of one.
const LOT: usize = 256;
const LOTS_A_BAY: usize = 16;
pub(super) const MASKS_A_BAY: usize = LOT * LOTS_A_BAY;
/// Its place among a chunk's inputs, far from any other's.
const SLOT: usize = 1 << 30;

#[derive(Default)]
pub(super) struct Rack {
    file: OnceLock<File>,
    /// By position.
    lots: watch::Sender<BTreeMap<usize, Lot>>,
    /// The rounds that want it. The least has it.
    borrowers: Mutex<Vec<Borrower>>,
    was_lent: AtomicBool,
}

/// When a job began, and a name for its part at one partition.
pub(super) type Borrower = (u64, Digest);

struct Lot {
    name: Digest,
    spilt: Spilt,
}

/// A round's claim, which ends when this is dropped.
pub(super) struct Loan(Arc<Rack>, Borrower);

/// The positions that one chunk owns: the same few in each period.
#[derive(Clone)]
pub(super) struct Allotment {
    rack: Arc<Rack>,
    borrower: Borrower,
    own: Range<usize>,
    period: usize,
}

fn positions(bays: Range<usize>) -> Range<usize> {
    bays.start * LOTS_A_BAY..bays.end * LOTS_A_BAY
}

impl Rack {
    pub fn masks(&self) -> usize {
        self.lots.borrow().len() * LOT
    }

    pub fn was_lent(&self) -> bool {
        self.was_lent.load(Relaxed)
    }

    /// Waits until no lot of some bays is missing.
    pub async fn full(&self, bays: Range<usize>) {
        let wanted = positions(bays);
        _ = self.lots.subscribe().wait_for(|lots| lots.range(wanted.clone()).count() == wanted.len()).await;
    }

    pub fn is_full(&self, bay: usize) -> bool {
        self.lots.borrow().range(positions(bay..bay + 1)).count() == LOTS_A_BAY
    }

    /// Puts an attempt's masks in a bay, in place of any that are there: they were made for somebody who lacks those. It blocks.
    pub fn put(&self, folder: &Dir, bay: usize, made_by: Digest, masks: Stock) -> ledgerline_disk::Result<()> {
        let own = positions(bay..bay + 1);
        self.lots.send_modify(|lots| lots.retain(|position, _| !own.contains(position)));
        let file = match self.file.get() {
            Some(file) => file,
            None => folder.nameless_file().map(|made| self.file.get_or_init(|| made))?,
        };
        let write = |(position, shares)| {
            let spilt = Spilt::write(file, (position * LOT * Stock::BYTES_A_MASK) as u64, &[&shares])?;
            Ok((position, Lot { name: Digest::of("lot of a bay", &(made_by, position)), spilt }))
        };
        let written: Vec<_> = own.zip(masks.into_lots(LOT)).map(write).collect::<ledgerline_disk::Result<_>>()?;
        self.lots.send_modify(|lots| lots.extend(written));
        Ok(())
    }

    /// Lends it to a round whose chunks need so many masks. One that needs over four times what is there would hardly gain, and
    /// leaves it for the next.
    pub fn lend(self: &Arc<Self>, borrower: Borrower, needs: &[usize]) -> (Option<Loan>, Vec<Allotment>) {
        let lots = |masks: usize| if masks < LOT / 4 { 0 } else { masks.div_ceil(LOT) };
        let period = needs.iter().copied().map(lots).sum();
        let loan = (1..=4 * self.lots.borrow().len()).contains(&period).then(|| {
            self.was_lent.store(true, Relaxed);
            lock(&self.borrowers).push(borrower);
            Loan(self.clone(), borrower)
        });
        let mut end = 0;
        let allot = |&masks: &usize| {
            let start = end;
            end += if loan.is_some() { lots(masks) } else { 0 };
            Allotment { rack: self.clone(), borrower, own: start..end, period }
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
    /// Its first lots, with some to spare in case others lack those.
    pub fn offers(&self) -> Vec<Input> {
        self.offered().into_iter().map(|(_, name)| Input { slot: SLOT, name }).collect()
    }

    fn offered(&self) -> Vec<(usize, Digest)> {
        let is_its_turn = lock(&self.rack.borrowers).iter().min() == Some(&self.borrower);
        let lots = self.rack.lots.borrow();
        let own = lots.iter().filter(|(position, _)| is_its_turn && self.owns(**position));
        own.map(|(&position, lot)| (position, lot.name)).take(2 * self.own.len() + LOTS_A_BAY).collect()
    }

    fn owns(&self, position: usize) -> bool {
        position.checked_rem(self.period).is_some_and(|at| self.own.contains(&at))
    }

    /// Adds lots to a conductor's choice. They are no reason to leave anybody out, so all who hold the rest must offer them.
    pub fn choose(&self, mut inputs: Vec<Input>, offers: &[&[Input]]) -> Vec<Input> {
        inputs.retain(|input| input.slot != SLOT);
        let holders = Vec::from_iter(offers.iter().filter(|offer| inputs.iter().all(|input| offer.contains(input))));
        let common = self.offers().into_iter().filter(|lot| holders.iter().all(|offer| offer.contains(lot)));
        inputs.extend(common.take(self.own.len()));
        inputs
    }

    /// The same for a crew-only attempt. Whoever lacks the lots can follow that, so a quorum of holders is enough.
    pub fn choose_for_crew(&self, mut inputs: Vec<Input>, offers: &[&[Input]], quorum: usize) -> Vec<Input> {
        inputs.retain(|input| input.slot != SLOT);
        let with_own = Vec::from_iter(inputs.iter().copied().chain(self.offers().into_iter().take(self.own.len())));
        let holders = offers.iter().filter(|offer| with_own.iter().all(|input| offer.contains(input)));
        if holders.count() >= quorum { with_own } else { self.choose(inputs, offers) }
    }

    /// Takes the lots out of a plan's inputs, and out of the rack: they are spent whatever becomes of the attempt. `None` unless
    /// it had them all. It blocks.
    pub fn take(&self, inputs: &mut Vec<Input>) -> Option<Stock> {
        let lots = self.remove(inputs)?;
        if !lots.is_empty() {
            tracing::info!(masks = lots.len() * LOT, "a chunk draws on the stock");
        }
        lots.into_iter().map(|lot| lot.spilt.read(self.rack.file.get()?)?.pop()).collect()
    }

    /// Drops the lots that a crew spends without this member.
    pub fn discard(&self, inputs: &[Input]) {
        self.remove(&mut inputs.to_vec());
    }

    /// Lots that were passed over go too. Not all members hold those, so they should be made again.
    fn remove(&self, inputs: &mut Vec<Input>) -> Option<Vec<Lot>> {
        let named = Vec::from_iter(inputs.extract_if(.., |input| input.slot == SLOT));
        let (due, mut taken) = (self.offered(), Vec::new());
        if named.len() > self.own.len() {
            return None;
        }
        self.rack.lots.send_modify(|lots| {
            for Input { name, .. } in &named {
                taken.push(lots.extract_if(.., |&position, lot| lot.name == *name && self.owns(position)).next());
            }
            due.iter().take(self.own.len()).for_each(|(position, _)| drop(lots.remove(position)));
        });
        taken.into_iter().map(|taken| Some(taken?.1)).collect()
    }
}

#[cfg(test)]
mod tests;
