//! Passing on what has been summed, so that no chunk is summed twice.
//!
//! A *partial sum* is one round's sum over a partition's first chunks, with the subtotals of a long driver that they end in.
//! From its draw, an incoming committee keeps taking one for
//! each round from the sitting one, and takes a last one when it is seated. A member that has restarted gets one from its
//! fellows. Nothing waits for a partial sum, and nothing depends on it: without one, the chunks are summed again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::{Committee, Place};
use ledgerline_ledger::{Custody, Snapshot};
use ledgerline_sharing::Digest;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use super::cover::{PartialSum, ReceivePartialSum, SendSums, Sums};
use super::post::Post;
use super::slot::Slot;
use super::work::{Duty, Leg, supervise};
use ledgerline_tasks::{Pace, Report, Running};

/// The pause between partial sums grows by half each time, since a handoff that has lasted long will last longer.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
/// Most jobs end before a handoff does. So one takes no partial sum before Seat until it is this old, or an eighth of an epoch.
const YOUTH: Duration = Duration::from_secs(60);

/// Takes partial sums from the partition's earlier committees and gives them to its later ones, for as long as the post lasts.
pub(super) async fn relay(post: &Arc<Post>) {
    with_partners(post, |tenure, committee| each_round(post.clone(), tenure, committee)).await;
}

/// Keeps up an exchange with each committee that the post takes over from, or hands over to.
pub(super) async fn with_partners<F>(post: &Post, exchange: impl Fn(u64, Committee) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let (mut states, mut tasks) = (post.work.node.replica().watch(), JoinSet::new());
    let mut partners = BTreeMap::<u64, AbortHandle>::new();
    loop {
        let current = states.borrow_and_update().clone();
        let partition = current.state.partition(post.partition).expect("partitions never go away");
        partners.extract_if(.., |&tenure, _| partition.custody(tenure).is_none()).for_each(|(_, task)| task.abort());
        let is_partner = |other: &&Custody| {
            [other.tenure, post.tenure].contains(&partition.tenure)
                && (other.tenure > post.tenure || (other.tenure < post.tenure && post.is_heir))
        };
        for other in partition.custodies().filter(is_partner) {
            let begin = || tasks.spawn(exchange(other.tenure, other.committee.clone()));
            partners.entry(other.tenure).or_insert_with(begin);
        }
        tokio::select! {
            _ = states.changed() => {}
            () = supervise(&mut tasks) => {}
        }
    }
}

/// A home without its [ranks](super::ranks) needs every round's totals again, so every round has its partial sum.
async fn each_round(post: Arc<Post>, tenure: u64, committee: Committee) {
    let (mut tasks, mut unseen) = (JoinSet::new(), 0);
    loop {
        let (round, progress) = tokio::select! {
            next = post.work.next_logged(unseen) => next,
            () = supervise(&mut tasks) => return,
        };
        unseen = round + 1;
        let (post, leg, other) = (post.clone(), post.work.leg(round, progress).await, committee.clone());
        if leg.fits.is_err() {
            continue;
        }
        tasks.spawn(post.work.clone().while_needed(round, async move {
            if tenure < post.tenure {
                return inherit(&post, &*post.partial_sums(round), receive(&post, &leg, tenure, &other)).await;
            }
            // A round that reads a summary is soon summed again, so only a scan is passed on.
            let has_archive = post.boundary(&post.work.node.replica().current()) > 0;
            let rows =
                if has_archive { post.scanned(round).await } else { post.rows(&leg, None, Default::default()).await };
            let _giving = give(&post, &leg, post.sums(&rows, &leg), tenure, &other);
            std::future::pending().await
        }));
    }
}

/// Where an incoming committee's member puts what it is handed.
pub(super) trait Heir {
    type Legacy;

    /// Waits until there may be more to take than it has.
    async fn wants(&self);

    fn last_taken(&self) -> Option<Digest>;

    fn take(&self, name: Digest, coordinator: Place, legacy: Self::Legacy);
}

impl Heir for Slot<PartialSum> {
    type Legacy = PartialSum;

    async fn wants(&self) {
        if self.results().iter().any(|(_, partial_sum)| partial_sum.is_whole) {
            std::future::pending().await
        }
    }

    fn last_taken(&self) -> Option<Digest> {
        self.results().last().map(|last| last.0)
    }

    fn take(&self, name: Digest, coordinator: Place, partial_sum: PartialSum) {
        self.keep(name, coordinator, partial_sum);
    }
}

/// Takes one partial sum after another. Each member leaves it to those before it, in an order that the last partial sum picks.
pub(super) async fn inherit<H: Heir>(post: &Post, heir: &H, mut running: Running<H::Legacy>) {
    let (mut pause, mut is_seated) = (FIRST_PAUSE, false);
    let youth = YOUTH.min(Duration::from_millis(post.work.node.network().parameters().epoch_ms / 8));
    let sits = |current: &Arc<Snapshot>| post.sits(current).then_some(());
    loop {
        let due = async {
            heir.wants().await;
            tokio::select! {
                () = sleep(pause.max(youth.saturating_sub(post.work.began.elapsed()))) => {}
                () = post.work.node.replica().until(sits), if !is_seated => is_seated = true,
            }
            sleep(post.turn(&heir.last_taken().unwrap_or(post.work.id.0))).await;
        };
        let mut report = tokio::select! {
            () = due => None,
            report = running.next() => Some(report),
        };
        if report.is_none() {
            running.coordinate_at(Pace::Behind);
            report = Some(running.next().await);
        }
        if let Some(Report::Done { name, coordinator, output }) = report {
            heir.take(name, coordinator, output);
            pause = LONGEST_PAUSE.min(pause * 3 / 2);
        }
    }
}

/// Serves fellow members who lag, and gets a partial sum from them when the slot is to be refilled. It never ends.
pub(super) async fn share(post: &Post, leg: &Leg, sums: &Sums) {
    let _giving = give(post, leg, sums.clone(), post.tenure, &post.committee);
    let note = async {
        sums.partial_sums.find(|partial_sum| partial_sum.is_whole).await;
        tracing::info!(job = ?post.work.id.0, round = leg.number, "a partial sum stands for all chunks");
    };
    let running = receive(post, leg, post.tenure, &post.committee);
    tokio::join!(sums.partial_sums.fill(&post.work, running, Pace::Behind, || ()), note);
}

fn give(post: &Post, leg: &Leg, sums: Sums, to: u64, receivers: &Committee) -> Running<()> {
    let duty = Duty::PartialSum { partition: post.partition, from: post.tenure, to };
    let task = post.work.task(leg, duty, receivers, Some(&post.committee));
    let trusts_receivers = post.work.trust(post.partition, receivers);
    let program = SendSums { len: leg.round.sums(), sums, children: None, trusts_receivers };
    post.work.tasks.start(task, receivers.n() + post.place, program)
}

fn receive(post: &Post, leg: &Leg, from: u64, senders: &Committee) -> Running<PartialSum> {
    let duty = Duty::PartialSum { partition: post.partition, from, to: post.tenure };
    let task = post.work.task(leg, duty, &post.committee, Some(senders));
    let (len, most_room) = (leg.round.sums(), leg.round.subtotals(usize::MAX));
    post.work.tasks.stand_by(
        task,
        post.place,
        ReceivePartialSum { len, most_room, spill_store: post.work.spill_store.clone() },
    )
}
