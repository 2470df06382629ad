//! A partition's part in a job: for each round that the home orders, sum the chunks and send it the total.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use futures::{StreamExt, stream};
use ledgerline_client::rounds::Order;
use ledgerline_committee::{Context, Halt, Input, Program, transfer};
use ledgerline_engine::{Job, Progress, Summed};
use ledgerline_ledger::PartitionId;
use ledgerline_sharing::{Digest, Shares};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;

use super::chunks::{Cut, SumChunk, cut};
use super::slot::{Backoff, Slot};
use super::{Duty, REPEAT, Work, supervise};
use crate::blocking;
use crate::seat::{Seat, Seating};
use crate::tasks::Pace;

/// How many chunks a member works towards at once. With two, one computes while the other waits for the network.
const CHUNKS_AT_ONCE: usize = 2;

/// What one round has made of each chunk.
type Results = Arc<[Arc<Slot<Summed>>]>;

pub(super) async fn play(work: Arc<Work>, seating: Arc<Seating>, id: PartitionId, mut orders: mpsc::Receiver<Order>) {
    let Ok(job) = work.plan().await else { return };
    let seat = loop {
        match seating.get(id).await.filter(|seat| work.ranges.contains(&(id, seat.range))) {
            Some(seat) => break seat,
            None => tokio::time::sleep(REPEAT).await,
        }
    };
    let (version, planned) = (seat.version(work.version.position).await, job.clone());
    let cuts: Arc<[_]> = blocking(move || cut(&version, planned.limit()).into_iter().map(Arc::new).collect()).await;
    let (mut rounds, mut tasks) = (HashMap::<Vec<u8>, Arc<Notify>>::new(), JoinSet::new());
    let (mut results, mut pace) = (HashMap::<Option<u32>, Results>::new(), work.pace);
    loop {
        let order = tokio::select! {
            Some(order) = orders.recv() => order,
            () = supervise(&mut tasks) => return,
        };
        match rounds.entry(order.after.as_ref().map(|after| after.statement.progress.clone()).unwrap_or_default()) {
            Entry::Occupied(round) if order.again => round.get().notify_one(),
            Entry::Occupied(_) => {}
            Entry::Vacant(round) => {
                let Some(progress) = ordered(&work, &order) else { continue };
                let [before, slots] =
                    [progress.rounds_done().checked_sub(1), Some(progress.rounds_done())].map(|round| {
                        results.entry(round).or_insert_with(|| cuts.iter().map(|_| Slot::new()).collect()).clone()
                    });
                let summing = Summing { work: work.clone(), seat: seat.clone(), progress, pace, before, slots };
                // The others begin any later round together with this member.
                pace = Pace::InTurn;
                tasks.spawn(summing.run(job.clone(), cuts.clone(), round.insert(Arc::default()).clone()));
            }
        }
    }
}

/// The progress that an order follows, if the home really opened it. Summing under any other would answer another question.
fn ordered(work: &Work, order: &Order) -> Option<Progress> {
    let Some(after) = &order.after else { return Some(Progress::default()) };
    let home = work.committee(work.home);
    after.verify(work.node.network(), &home, home.t() + 1).ok().filter(|_| after.statement.job == work.id)?;
    borsh::from_slice(&after.statement.progress).ok()
}

/// One round at one partition.
struct Summing {
    work: Arc<Work>,
    seat: Arc<Seat>,
    progress: Progress,
    pace: Pace,
    before: Results,
    slots: Results,
}

impl Summing {
    async fn run(self, job: Job, cuts: Arc<[Arc<Cut>]>, again: Arc<Notify>) {
        let (progress, slots) = (self.progress.clone(), &self.slots);
        let Ok(round) = blocking(move || job.round(&progress).map(Arc::new)).await else { return };
        let chunk = |(cut, before)| SumChunk { seat: self.seat.clone(), round: round.clone(), cut, before };
        let chunks: Vec<_> = cuts.iter().cloned().zip(self.before.iter().cloned()).map(chunk).collect();

        // Every chunk is open from the start, so that a member that misses one can still join the next.
        let mut tasks = JoinSet::new();
        for (index, (chunk, slot)) in chunks.iter().zip(slots.iter().cloned()).enumerate() {
            let duty = Duty::Chunk(self.seat.tenure.partition, index);
            let task = self.work.task(&self.progress, duty, &self.seat.committee, None);
            let running = self.work.tasks.stand_by(task, self.seat.place, chunk.clone());
            let pace = self.pace;
            tasks.spawn(async move { slot.fill(running, pace, || ()).await });
        }
        sum_each(&chunks, slots, |slot| slot.is_empty()).await;

        let repeat = async {
            let mut backoff = Backoff::default();
            loop {
                again.notified().await;
                if backoff.is_due() {
                    sum_each(&chunks, slots, |_| true).await;
                }
            }
        };
        tokio::join!(self.send(SendTotal { len: round.sums(), chunks: slots.clone() }), repeat, supervise(&mut tasks));
    }

    /// Offers the total to whichever committee is the home.
    async fn send(&self, total: SendTotal) {
        let Self { work, seat, progress, .. } = self;
        loop {
            let home = work.committee(work.home);
            let task = work.task(progress, Duty::Transfer(seat.tenure.partition), &home, Some(&seat.committee));
            let _sending = work.tasks.start(task, home.n() + seat.place, total.clone());
            work.reseated(work.home, &home).await;
        }
    }
}

/// Works through the chunks that are `wanted`, in order. It does not wait for one whose batches this member lacks.
async fn sum_each(chunks: &[SumChunk], slots: &[Arc<Slot<Summed>>], wanted: fn(&Slot<Summed>) -> bool) {
    let sum = |index: usize| async move {
        if wanted(&slots[index]) {
            let (refilled, chunk) = (slots[index].refill(), chunks[index].clone());
            if blocking(move || chunk.has_rows()).await {
                refilled.await;
            }
        }
    };
    stream::iter(0..chunks.len()).for_each_concurrent(CHUNKS_AT_ONCE, sum).await;
}

/// A sender's side of the transfer to the home. Its inputs are exactly one result for each chunk.
#[derive(Clone)]
struct SendTotal {
    len: usize,
    chunks: Results,
}

impl Program for SendTotal {
    type Output = ();

    fn holdings(&self) -> Vec<Input> {
        if self.chunks.is_empty() {
            // Half of a split may have no rows in a version, which the state cannot tell. Its total is zeros.
            return vec![Input { slot: 0, name: Digest::default() }];
        }
        let complete = self.chunks.iter().all(|chunk| !chunk.is_empty());
        self.chunks.iter().enumerate().filter(|_| complete).flat_map(|(slot, chunk)| chunk.offers(slot)).collect()
    }

    async fn run(&self, cx: &mut Context) -> Result<(), Halt> {
        let mut total = Shares::zeros(self.len);
        for (slot, chunk) in self.chunks.iter().enumerate() {
            let input = cx.inputs().get(slot).filter(|_| cx.inputs().len() == self.chunks.len());
            total = total + &input.and_then(|input| chunk.chosen(slot, input)).ok_or(Halt::Abstained)?.sums;
        }
        transfer(cx, self.len, Some(&total)).await.map(drop)
    }
}
