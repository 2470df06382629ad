//! A partition's part in a job: while its committee sits, sum each round that is called for.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_engine::Progress;
use ledgerline_ledger::{Snapshot, Summary};
use ledgerline_messages::rounds::Order;
use ledgerline_seat::Seating;
use ledgerline_tasks::Pace;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;

use super::deferral::defer;
use super::demand::demand;
use super::figures::HeldFigures;
use super::partial_sum;
use super::post::Post;
use super::stopwatch::Phase;
use super::summing::Summing;
use super::tree::Tree;
use super::work::{Work, supervise};

/// What a round is cut around, and whom its total goes to.
type View = (Tree, Option<Summary>, HeldFigures);

impl Post {
    pub(crate) async fn play(self: Arc<Self>, seating: Arc<Seating>, orders: mpsc::Receiver<Order>, pace: Pace) {
        let Ok(job) = self.work.plan().await.cloned() else { return };
        let archives = self.work.node.replica().current().state.partitions().any(|it| it.archive().has_begun());
        let is_large = archives || self.work.node.network().summarises(self.work.version.extent.rows);
        let (looks_up, rates) = self
            .work
            .compute(move || ([is_large && job.reads_summary(), job.reads_totals()], job.reads_figures()))
            .await;
        let (post, seating, orders) = (&self, &seating, &tokio::sync::Mutex::new(orders));
        let sit = |view: Option<(u64, View)>| async move {
            if let Some((boundary, view)) = view {
                post.find_rows(seating, boundary).await;
                post.stopwatch.end(0, Phase::Start);
                post.sit(view, looks_up.contains(&true), &mut *orders.lock().await, pace).await;
            }
        };
        let view = |current: &Snapshot| {
            let summary = self.summary(current, looks_up);
            // A retirement by force moves the boundary under a running job.
            self.sits(current)
                .then(|| (self.boundary(current), (self.work.tree(current), summary, self.figures(current, &rates))))
        };
        tokio::join!(self.work.whenever(view, sit), partial_sum::relay(&self));
    }

    /// Sums the log's last round, and any other that it is ordered to.
    async fn sit(
        self: &Arc<Self>,
        (tree, summary, figures): View,
        looks_up: bool,
        orders: &mut mpsc::Receiver<Order>,
        pace: Pace,
    ) {
        let (mut rounds, mut tasks) = (BTreeMap::<u32, Arc<Notify>>::new(), JoinSet::new());
        let first = self.work.last_logged();
        let mut unseen = first;
        loop {
            let order = tokio::select! {
                biased;
                () = supervise(&mut tasks) => return,
                (round, _) = self.work.next_logged(unseen) => {
                    unseen = round + 1;
                    self.forget_before(self.work.first_needed());
                    Order { job: self.work.id, round, after: None, again: false }
                }
                Some(order) = orders.recv() => order,
            };
            if let Some(again) = rounds.get(&order.round) {
                order.again.then(|| again.notify_one());
            } else if order.round >= self.work.first_needed()
                && let Some(progress) = self.ordered(&order)
            {
                // The others begin any later round together with this member.
                let pace = match order.round.cmp(&first) {
                    Ordering::Less => Pace::Behind,
                    Ordering::Equal => pace,
                    Ordering::Greater => Pace::InTurn,
                };
                self.stopwatch.end(order.round, Phase::Order);
                let leg = self.work.leg(order.round, progress).await;
                if leg.fits.is_err() {
                    continue;
                }
                tasks.spawn(demand(self.clone(), leg.clone()));
                let rows = self.rows(&leg, summary.clone(), figures.clone()).await;
                let summing = Summing::new(self.clone(), &rows, leg, pace);
                tasks.spawn(self.work.clone().while_needed(order.round, defer(self.clone(), rows, looks_up)));
                self.stopwatch.end(order.round, Phase::Cut);
                let again = rounds.entry(order.round).or_default().clone();
                let (round, part) = (order.round, summing.run(tree.clone(), Order { again: false, ..order }, again));
                tasks.spawn(self.work.clone().while_needed(round, part));
            }
        }
    }

    /// The progress that an order follows, if the home really opened it. Summing under any other would answer another question.
    fn ordered(&self, order: &Order) -> Option<Progress> {
        let Work { node, id, .. } = &*self.work;
        self.work.logged(order.round).or_else(|| {
            let after =
                order.after.as_ref().filter(|it| (it.statement.job, it.statement.round) == (*id, order.round - 1))?;
            node.replica().current().state.check_at_home(node.network(), id, after).ok()?;
            borsh::from_slice(&after.statement.progress).ok()
        })
    }
}
