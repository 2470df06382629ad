//! Running the jobs that the log admits.
//!
//! A job is a sequence of rounds. In each, every partition [sums its chunks](partition) and transfers the total to the
//! job's [home](home), which opens what the round publishes and orders the next.
//!
//! Nothing here is written to disk, and nothing is agreed beyond what the log says. Every task of a job stays open until
//! the job ends, and each member keeps at a task until it has a result of its own. So a member that restarts or is left out
//! just works through the job again, the others serve it, and what was opened comes out the same.

mod ballot;
mod chunks;
mod home;
mod partition;
mod slot;
mod stock;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::rounds::{Order, Vote};
use ledgerline_committee::{Committee, PublicKey, Task};
use ledgerline_engine::{Job, Progress, Terms};
use ledgerline_ledger::{self as ledger, JobId, Partition, PartitionId, Snapshot, Span, Stage, Version};
use ledgerline_query::{Format, Plan, Question, Refusal};
use ledgerline_sharing::Digest;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};

use self::ballot::Ballot;
use self::stock::Stocks;
use crate::seat::Seating;
use crate::tasks::{Pace, Tasks};
use crate::{Node, NodeError, blocking, lock};

/// How many jobs run at once. The oldest go first, so that all nodes pick the same.
const AT_ONCE: usize = 4;
/// How often something that may have been lost is said again.
const REPEAT: Duration = Duration::from_secs(2);
const ORDERS: usize = 64;

/// The node's part in all running jobs.
pub(crate) struct Jobs {
    node: Arc<Node>,
    tasks: Arc<Tasks>,
    seating: Arc<Seating>,
    format: Arc<Format>,
    stocks: Stocks,
    roles: Mutex<BTreeMap<RoleKey, Role>>,
}

/// A job, a part in it, and the hash of the committee that the node plays it in and of the ranges that the job sums. A new
/// committee starts afresh, and at a split everybody does.
type RoleKey = (JobId, Part, Digest);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Home,
    Partition(PartitionId),
}

struct Role {
    work: Arc<Work>,
    mailbox: Mailbox,
    playing: AbortHandle,
}

enum Mailbox {
    Home(Arc<Ballot>),
    Partition(mpsc::Sender<Order>),
}

/// An admitted job, as this node sees it.
struct Work {
    node: Arc<Node>,
    tasks: Arc<Tasks>,
    format: Arc<Format>,
    id: JobId,
    question: Question,
    version: Version,
    home: PartitionId,
    /// The partitions that may have rows in the version. Every task's name commits to these, so that a total from before a
    /// split is never added to one from after it.
    ranges: Vec<(PartitionId, Span)>,
    /// Behind, if the job was under way before this node started.
    pace: Pace,
}

impl Jobs {
    pub fn new(node: Arc<Node>, tasks: Arc<Tasks>, seating: Arc<Seating>) -> Arc<Self> {
        let format = Arc::new(Format::new(&node.network().charter().schema));
        Arc::new(Self { node, tasks, seating, format, stocks: Stocks::default(), roles: Mutex::default() })
    }

    /// Takes up and lays down roles as the log admits and finishes jobs.
    pub async fn run(self: Arc<Self>) -> Result<(), NodeError> {
        let (mut states, mut playing) = (self.node.replica().watch(), JoinSet::new());
        let mut current = self.node.caught_up().await;
        // These may be far along by now, so their partitions wait to be told which round is needed.
        let under_way: BTreeSet<_> = running(&current).map(|job| job.0.id).collect();
        loop {
            self.cast(&current, &under_way, &mut playing);
            tokio::select! {
                _ = states.changed() => current = states.borrow_and_update().clone(),
                Some(Err(error)) = playing.join_next() => if error.is_panic() {
                    return Err(NodeError::Panicked);
                },
            }
        }
    }

    /// Keeps each of the node's committees in stock.
    pub async fn stock(self: Arc<Self>) -> Result<(), NodeError> {
        self.seating.each(|seat| self.stocks.keep(self.tasks.clone(), seat)).await
    }

    /// Takes a fellow home member's signature.
    pub fn take_vote(&self, from: &PublicKey, vote: &Vote) {
        for role in lock(&self.roles).values().filter(|role| role.work.id == vote.job) {
            if let Mailbox::Home(ballot) = &role.mailbox {
                ballot.take(from, vote);
            }
        }
    }

    /// Takes a home member's order for a round.
    pub fn take_order(&self, from: &PublicKey, order: &Order) {
        for role in lock(&self.roles).values().filter(|role| role.work.id == order.job) {
            if let Mailbox::Partition(orders) = &role.mailbox
                && role.work.committee(role.work.home).seat_of(from).is_some()
            {
                _ = orders.try_send(order.clone());
            }
        }
    }

    fn cast(&self, current: &Snapshot, under_way: &BTreeSet<JobId>, playing: &mut JoinSet<()>) {
        let mut roles = lock(&self.roles);
        let mut old = std::mem::take(&mut *roles);
        for (job, version, home) in running(current) {
            let with_rows = current.state.partitions().filter(|partition| has_rows(partition, version));
            let ranges = Vec::from_iter(with_rows.map(|partition| (partition.id, partition.range)));
            for (partition, _) in current.state.seats_of(self.node.id()) {
                let as_home = (partition.id == home).then_some(Part::Home);
                for part in
                    as_home.into_iter().chain(has_rows(partition, version).then_some(Part::Partition(partition.id)))
                {
                    let key = (job.id, part, Digest::of("role", &(&partition.committee, &ranges)));
                    let role = old.remove(&key).unwrap_or_else(|| {
                        let (node, tasks, format) = (self.node.clone(), self.tasks.clone(), self.format.clone());
                        let work = Work {
                            node,
                            tasks,
                            format,
                            id: job.id,
                            question: job.request.question.clone(),
                            version,
                            home,
                            ranges: ranges.clone(),
                            pace: if under_way.contains(&job.id) { Pace::Behind } else { Pace::InTurn },
                        };
                        self.take_up(Arc::new(work), part, &partition.committee, playing)
                    });
                    roles.insert(key, role);
                }
            }
        }
        old.into_values().for_each(|role| role.playing.abort());
    }

    fn take_up(&self, work: Arc<Work>, part: Part, committee: &Committee, playing: &mut JoinSet<()>) -> Role {
        match part {
            Part::Home => {
                let ballot = Arc::new(Ballot::new(work.node.clone(), work.id, committee.clone()));
                let playing = playing.spawn(home::play(work.clone(), ballot.clone(), self.stocks.of(committee)));
                Role { work, mailbox: Mailbox::Home(ballot), playing }
            }
            Part::Partition(id) => {
                let (orders, inbox) = mpsc::channel(ORDERS);
                if work.pace == Pace::InTurn {
                    _ = orders.try_send(Order { job: work.id, after: None, again: false });
                }
                let playing = playing.spawn(partition::play(work.clone(), self.seating.clone(), id, inbox));
                Role { work, mailbox: Mailbox::Partition(orders), playing }
            }
        }
    }
}

/// The jobs that are to be worked on now.
fn running(current: &Snapshot) -> impl Iterator<Item = (&ledger::Job, Version, PartitionId)> {
    let admitted = current.state.jobs().open().iter().filter_map(|job| match job.stage {
        Stage::Running { version, home } => Some((job, version, home)),
        Stage::Waiting => None,
    });
    admitted.take(AT_ONCE)
}

fn has_rows(partition: &Partition, version: Version) -> bool {
    partition.first_saved.is_some_and(|first| first <= version.position)
}

impl Work {
    /// Plans the question. Every member comes to the same plan, or the same refusal.
    async fn plan(self: &Arc<Self>) -> Result<Job, Refusal> {
        let work = self.clone();
        blocking(move || {
            let terms = Terms {
                min_drivers: work.node.network().parameters().min_drivers as usize,
                rows: work.version.extent.rows,
                seed: Digest::of("drivers' points", &(work.id, work.version)),
            };
            Job::new(work.format.clone(), Plan::new(work.format.schema(), &work.question)?, terms)
        })
        .await
    }

    /// Whether no older job is running at this one's home. Only then may it use the stock, so that two never want one lot.
    fn is_first_at_home(&self) -> bool {
        running(&self.node.replica().current()).find(|job| job.2 == self.home).is_some_and(|job| job.0.id == self.id)
    }

    /// A partition's committee, as the log has it now.
    fn committee(&self, partition: PartitionId) -> Committee {
        let current = self.node.replica().current();
        current.state.partition(partition).expect("partitions never go away").committee.clone()
    }

    /// Waits until a partition has another committee than `known`.
    async fn reseated(&self, partition: PartitionId, known: &Committee) {
        let changed = |current: &Arc<Snapshot>| {
            current.state.partition(partition).ok().filter(|it| it.committee != *known).map(drop)
        };
        self.node.replica().until(changed).await;
    }

    /// One of the tasks of the round that follows `progress`.
    fn task(&self, progress: &Progress, duty: Duty, committee: &Committee, senders: Option<&Committee>) -> Arc<Task> {
        let work = Digest::of("work of a job", &(self.id, self.version, &self.ranges, progress, duty));
        Arc::new(Task {
            network: self.node.network().id(),
            work,
            committee: committee.clone(),
            senders: senders.cloned(),
        })
    }
}

/// The tasks of one round.
#[derive(Clone, Copy, borsh::BorshSerialize)]
enum Duty {
    Chunk(PartitionId, usize),
    Transfer(PartitionId),
    Conclude,
}

/// Waits for ever, unless one of a role's own tasks panics.
async fn supervise(tasks: &mut JoinSet<()>) {
    while let Some(ended) = tasks.join_next().await {
        if let Err(Ok(panic)) = ended.map_err(tokio::task::JoinError::try_into_panic) {
            std::panic::resume_unwind(panic);
        }
    }
    std::future::pending().await
}
