//! Running the jobs that the log has begun.
//!
//! A job is a sequence of rounds. In each, every partition [sums its chunks](partition) and sends the total up a
//! [tree](tree) to the job's [home](home), which opens what the round publishes and orders the next.
//!
//! Nothing here outlives the process but [what a node has begun](wariness) or [been short of memory in](pressure), and nothing is agreed beyond what the log says. Every task of a job stays open until
//! the job ends, and each member keeps at a task until it has a result of its own. What was opened goes in the log, and
//! what was summed is passed to each new committee as a [partial sum](partial_sum), and so are the home's [ranks](ranks). Where that is lost too, it is worked out again.

mod ballot;
mod chunks;
mod collector;
mod cover;
mod crews;
mod deferral;
mod demand;
mod derived;
mod disk_mask_pool;
mod excuses;
mod figures;
mod home;
mod masks;
mod memo;
mod offer;
mod partial_sum;
mod partition;
mod pieces;
mod post;
mod pressure;
mod ranks;
mod readiness;
mod replay;
mod restoring;
mod shelf;
mod slicer;
mod slices;
mod slot;
mod stock;
mod stopwatch;
mod summary;
mod summing;
mod totals;
mod tree;
mod wariness;
mod work;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use ledgerline_client::{blocking, lock};
use ledgerline_committee::PublicKey;
use ledgerline_committee::budget::Use;
use ledgerline_ledger::{Custody, Entry, Hindrance, Inability, JobId, Partition, PartitionId, Signed, Snapshot};
use ledgerline_messages::rounds::{News, Order, Ready, Vote, Watch};
use ledgerline_messages::wire::{Inventory, Stocked};
use ledgerline_node_core::{Node, NodeError, memory};
use ledgerline_seat::Seating;
use ledgerline_tasks::spill::SpillStore;
use ledgerline_tasks::{Pace, Tasks};
use tokio::sync::{Notify, mpsc};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

use self::ballot::Ballot;
use self::post::Post;
use self::pressure::Suspects;
use self::stock::Stocks;
use self::stopwatch::Stopwatch;
use self::tree::has_rows;
pub use self::tree::neighbours;
use self::wariness::Wariness;
use self::work::Work;

/// How often something that may have been lost is said again.
const REPEAT: Duration = Duration::from_secs(2);
const ORDERS: usize = 64;

/// The node's part in all running jobs.
pub struct Jobs {
    node: Arc<Node>,
    tasks: Arc<Tasks>,
    seating: Arc<Seating>,
    stocks: Arc<Stocks>,
    /// How many bytes the node may have.
    memory: u64,
    spill_store: Arc<SpillStore>,
    restored: Arc<restoring::Shelf>,
    /// Told when the node has a part in some job, and when it gives one up.
    begun: Notify,
    given_up: Arc<Notify>,
    works: Mutex<BTreeMap<JobId, Arc<Work>>>,
    roles: Mutex<BTreeMap<RoleKey, Role>>,
}

/// A job, a part in it, and the partition and tenure of the committee that the node plays it in.
type RoleKey = (JobId, Part, PartitionId, u64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Home,
    Partition,
    /// Telling the log that it has given the job up.
    Unable(Hindrance),
}

struct Role {
    mailbox: Mailbox,
    playing: AbortHandle,
    stopwatch: Arc<Stopwatch>,
}

enum Mailbox {
    Home(Arc<Ballot>),
    Partition(Arc<Post>, mpsc::Sender<Order>),
    None,
}

impl Jobs {
    /// It has a part in no job until it [runs](Self::run).
    pub fn new(node: Arc<Node>, tasks: Arc<Tasks>, seating: Arc<Seating>) -> Arc<Self> {
        let (stocks, begun, given_up, works, roles) = Default::default();
        let memory = node.config.limits.memory_bytes().min(memory::allowed().unwrap_or(u64::MAX));
        let spill_store = SpillStore::at(&node, Use::Results);
        let restored = restoring::Shelf::new(&node);
        Arc::new(Self { node, tasks, seating, stocks, memory, spill_store, restored, begun, given_up, works, roles })
    }

    /// Takes up and lays down roles as the log begins and finishes jobs. `pooled_bytes` is the memory that uploads take.
    pub async fn run(self: Arc<Self>, pooled_bytes: impl Fn() -> u64 + Send + 'static) -> Result<(), NodeError> {
        let (mut states, mut playing) = (self.node.replica().watch(), JoinSet::new());
        let mut current = self.node.caught_up().await;
        let mut wariness = Wariness::recall(self.node.folder().data_dir()?).await;
        let suspects = Suspects::recall(self.node.folder().data_dir()?).await;
        let mut fatal = suspects.jobs();
        playing.spawn(pressure::watch(self.clone(), pooled_bytes, suspects));
        // The first jobs may be far along by now.
        let mut pace = Pace::Behind;
        loop {
            // A job that was postponed gets another chance.
            fatal.retain(|id| current.state.jobs().under_way().any(|(job, ..)| job.id == *id));
            self.cast(&current, (pace, &wariness), &fatal, &mut playing);
            self.restored.tidy(&current.state);
            let has_seat = current.state.custodies_of(self.node.id()).next().is_some();
            let under_way = current.state.jobs().under_way().filter(|_| has_seat);
            wariness.note(under_way.map(|(job, ..)| (job.id, job.milestones as usize)).collect()).await;
            tokio::select! {
                _ = states.changed() => (current, pace) = (states.borrow_and_update().clone(), Pace::InTurn),
                () = wariness.a_pause_ends() => {}
                () = self.given_up.notified() => {}
                Some(Err(error)) = playing.join_next() => if error.is_panic() {
                    return Err(NodeError::Panicked);
                },
            }
        }
    }

    /// Keeps each of the node's committees in stock.
    pub async fn stock(self: Arc<Self>) -> Result<(), NodeError> {
        self.seating.each_held(|seat| self.stocks.keep(self.tasks.clone(), seat)).await
    }

    /// What the node has in stock for a partition's sitting committee.
    pub async fn inventory(&self, Inventory(partition): Inventory) -> Stocked {
        let seat = self.seating.get(partition).await;
        seat.map(|seat| self.stocks.of(&seat.committee).level(&seat)).unwrap_or_default()
    }

    /// Takes a fellow home member's signature.
    pub fn take_vote(&self, from: &PublicKey, vote: &Vote) {
        for (_, role) in lock(&self.roles).iter().filter(|(key, _)| key.0 == vote.job) {
            if let Mailbox::Home(ballot) = &role.mailbox {
                ballot.take(from, vote);
            }
        }
    }

    /// Takes an order for a round.
    pub fn take_order(&self, from: &PublicKey, order: &Order) {
        for (_, role) in lock(&self.roles).iter().filter(|(key, _)| key.0 == order.job) {
            if let Mailbox::Partition(post, orders) = &role.mailbox
                && post.obeys(from)
            {
                _ = orders.try_send(order.clone());
            }
        }
    }

    /// Takes a member's word that it has its partition's total.
    pub fn take_ready(&self, from: &PublicKey, ready: Ready) {
        lock(&self.works).get(&ready.job).inspect(|work| work.take_ready(from, ready));
    }

    /// Says how far a job has come.
    pub async fn news(&self, Watch(id): Watch) -> News {
        sleep(Watch::WAIT).await;
        News { thousandths: lock(&self.works).get(&id).map_or(0, |work| work.gauge.thousandths()) }
    }

    fn cast(
        &self,
        current: &Snapshot,
        (pace, wariness): (Pace, &Wariness),
        fatal: &BTreeSet<JobId>,
        playing: &mut JoinSet<()>,
    ) {
        let mut roles = lock(&self.roles);
        let (mut old, mut works) = (std::mem::take(&mut *roles), BTreeMap::new());
        for (job, version, home) in current.state.jobs().under_way() {
            let known =
                lock(&self.works).get(&job.id).filter(|it| (it.began_ms, it.home) == (job.began_ms, home)).cloned();
            if known.is_none() {
                // A node that jumps in the log may go straight from one try of a postponed job to the next.
                old.extract_if(.., |key, _| key.0 == job.id).for_each(|(_, role)| role.playing.abort());
            }
            let work = known.unwrap_or_else(|| Work::new(self, current, job, version, home));
            if fatal.contains(&job.id) {
                work.give_up(Hindrance::Memory);
            }
            for (partition, custody, _) in current.state.custodies_of(self.node.id()) {
                let is_home = partition.id == home;
                let parts = [is_home.then_some(Part::Home), has_rows(partition, version).then_some(Part::Partition)];
                for part in parts.into_iter().flatten() {
                    let part = work.hindrance().map_or(part, Part::Unable);
                    let key = (job.id, part, partition.id, custody.tenure);
                    if roles.contains_key(&key) {
                        continue;
                    }
                    // A committee that waits for its release can only pass on what it already has.
                    let may_begin = partition.receives(custody.tenure);
                    let from = wariness.stays_out(&(job.id, job.milestones as usize));
                    let begin =
                        || may_begin.then(|| self.take_up(&work, part, (partition, custody), (pace, from), playing));
                    roles.extend(old.remove(&key).or_else(begin).map(|role| (key, role)));
                }
            }
            works.insert(job.id, work);
        }
        for ((job, ..), role) in old {
            role.playing.abort();
            if !works.contains_key(&job) {
                role.stopwatch.stop();
            }
        }
        *lock(&self.works) = works;
        if !roles.is_empty() {
            self.begun.notify_one();
        }
    }

    fn take_up(
        &self,
        work: &Arc<Work>,
        part: Part,
        (partition, custody): (&Partition, &Custody),
        (pace, from): (Pace, Option<Instant>),
        playing: &mut JoinSet<()>,
    ) -> Role {
        let stopwatch = Stopwatch::new(work.clone(), partition.id, part == Part::Home);
        let post = || Post::new(work.clone(), partition, custody, stopwatch.clone());
        let (mailbox, playing) = match part {
            Part::Home => {
                let stock = self.stocks.of(&custody.committee);
                let ballot = Arc::new(Ballot::new(work.node.clone(), work.id, custody.committee.clone()));
                let role = home::play(post(), ballot.clone(), stock, pace);
                (Mailbox::Home(ballot), playing.spawn(contained(work.clone(), from, role)))
            }
            Part::Partition => {
                let (post, (orders, inbox)) = (post(), mpsc::channel(ORDERS));
                let playing =
                    playing.spawn(contained(work.clone(), from, post.clone().play(self.seating.clone(), inbox, pace)));
                (Mailbox::Partition(post, orders), playing)
            }
            Part::Unable(hindrance) => {
                let inability = Inability { job: work.id, partition: partition.id, tenure: custody.tenure, hindrance };
                (Mailbox::None, playing.spawn(declare(work.node.clone(), inability)))
            }
        };
        Role { mailbox, playing, stopwatch }
    }
}

/// Plays a role, but not before a time. A panic ends only the node's part in the job, which would cause it again after any restart.
async fn contained(work: Arc<Work>, from: Option<Instant>, role: impl Future<Output = ()>) {
    if let Some(from) = from {
        tracing::warn!(job = %work.id, "the node has died in this job more than once, and stays out of it for a while");
        sleep_until(from).await;
    }
    if AssertUnwindSafe(role).catch_unwind().await.is_err() {
        work.give_up(Hindrance::Bug);
    }
}

/// Tells the log that the node has given a job up, once the committee sits.
async fn declare(node: Arc<Node>, inability: Inability) {
    let tenure = |current: &Snapshot| current.state.partition(inability.partition).map(|it| it.tenure);
    node.replica().until(|current| (tenure(current) == Ok(inability.tenure)).then_some(())).await;
    _ = node.submit(&Entry::Inability(Signed::new(node.network(), &node.keys().signing, inability))).await;
}
