//! Getting one round's totals from the partitions that send to this member's committee.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_committee::{Committee, Place};
use ledgerline_ledger::PartitionId;
use ledgerline_messages::rounds::Order;
use ledgerline_messages::wire::Message;
use ledgerline_sharing::Shares;
use ledgerline_tasks::Pace;
use ledgerline_tasks::spill::Stowed;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::REPEAT;
use super::cover::ReceiveTotal;
use super::slot::Slot;
use super::tree::Tree;
use super::work::{Duty, Leg, Work};

pub(super) struct Collector {
    pub(crate) work: Arc<Work>,
    pub(crate) tree: Tree,
    pub(crate) committee: Committee,
    pub(crate) place: Place,
    pub(crate) leg: Arc<Leg>,
    pub(crate) order: Order,
    pub(crate) pace: Pace,
    /// While this is false it asks for no total, and only joins those who do.
    pub(crate) is_needed: watch::Receiver<bool>,
}

impl Collector {
    /// Sets about it, and returns where each partition's total will be.
    pub(crate) fn start(self, partitions: Vec<PartitionId>, tasks: &mut JoinSet<()>) -> Vec<Arc<Slot<Stowed<Shares>>>> {
        let collector = Arc::new(self);
        let start = |partition| {
            let (collector, total) = (collector.clone(), Slot::new());
            tasks.spawn(collector.collect(partition, total.clone()));
            total
        };
        partitions.into_iter().map(start).collect()
    }

    /// Takes a partition's total from whichever committee it has.
    async fn collect(self: Arc<Self>, partition: PartitionId, total: Arc<Slot<Stowed<Shares>>>) {
        let from = |senders| self.collect_from(partition, senders, &total);
        self.work.whenever(|current| Work::committee(current, partition), from).await;
    }

    async fn collect_from(&self, partition: PartitionId, senders: Committee, total: &Slot<Stowed<Shares>>) {
        let task =
            self.work.task(&self.leg, Duty::Transfer(partition, self.tree.digest()), &self.committee, Some(&senders));
        let (len, children) = (self.leg.round.sums(), self.tree.children(partition).len());
        let program = ReceiveTotal { len, children, spill_store: self.work.spill_store.clone() };
        let running = self.work.tasks.stand_by(task, self.place, program);
        let mut is_needed = self.is_needed.clone();
        let is_put_off = !*is_needed.borrow();
        if total.is_empty() && !is_put_off {
            running.coordinate_at(self.pace);
        }
        let ask = async {
            if is_put_off && is_needed.wait_for(|&it| it).await.is_ok() && total.is_empty() {
                drop(total.refill());
            }
            self.keep_ordering(&senders, total).await;
        };
        let again = || self.send(&senders, 0..senders.n(), Order { again: true, ..self.order.clone() });
        tokio::join!(total.fill(&self.work, running, self.pace, again), ask);
    }

    /// Tells t+1 members at a time, so that each hears from an honest one at once, and from this one before long.
    async fn keep_ordering(&self, senders: &Committee, total: &Slot<Stowed<Shares>>) {
        if self.order.after.is_none() && self.order.round == self.work.last_logged() {
            // Partitions see the log's last round for themselves.
            sleep(REPEAT).await;
        }
        for first in (self.place..).step_by(senders.t() + 1).take_while(|_| total.is_empty()) {
            self.send(senders, first..first + senders.t() + 1, self.order.clone());
            sleep(REPEAT).await;
        }
    }

    fn send(&self, senders: &Committee, seats: Range<usize>, order: Order) {
        let message = Message::Order(order);
        seats.for_each(|seat| self.work.node.send(&senders.members[seat % senders.n()].id, &message));
    }
}

/// Waits until each of some partitions says that it has summed a round, and that those below it have. Or else until its total is here.
pub(super) async fn until_summed(
    work: &Work,
    round: u32,
    partitions: &[PartitionId],
    totals: &[Arc<Slot<Stowed<Shares>>>],
) {
    for (&partition, total) in partitions.iter().zip(totals) {
        let committee = Work::committee(&work.node.replica().current(), partition);
        tokio::select! {
            biased;
            _ = total.first() => {}
            () = work.readiness.until_ready(partition, &committee, round) => {}
        }
    }
}
