//! Noticing that a node has fallen silent, while jobs depend on it.
//!
//! An attempt cannot tell a silent member from one that computes for long, so it waits four timeouts, and every conductor
//! learns for itself. But a node that is computing still answers a probe at once. One that does not is treated as if its
//! link had broken. Like the bench, this decides whom to wait for, never what is true.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::wire::{self, Probe};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{PartitionId, Snapshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::running;
use super::tree::Tree;
use crate::Node;
use crate::tasks::Tasks;

/// Time is counted in these, so that a pause of this node's own counts for little.
const TICK: Duration = Duration::from_millis(100);
/// How many ticks apart fellow members are probed. The committees above and below have many more, and matter less often.
const FELLOWS: u32 = 3;
const NEIGHBOURS: u32 = 10;
/// How long an answer may take: thrice the slowest of late, within these bounds. Beyond them attempts give up anyway.
const LEAST_PATIENCE: Duration = Duration::from_millis(800);
const MOST_PATIENCE: Duration = Duration::from_secs(4);

/// Probes, whenever the node has a part in a running job.
pub(super) async fn keep(node: Arc<Node>, tasks: Arc<Tasks>) {
    let has_part = |current: &Snapshot| running(current).count() * current.state.seats_of(node.id()).count() > 0;
    let (waiting, probes, slowest) = Default::default();
    let mut pulse = Pulse { node: node.clone(), tasks, waiting, probes, slowest };
    loop {
        node.replica().until(|current| has_part(current).then_some(())).await;
        for tick in (0..).take_while(|_| has_part(&node.replica().current())) {
            pulse.beat(tick);
            sleep(TICK).await;
        }
    }
}

struct Pulse {
    node: Arc<Node>,
    tasks: Arc<Tasks>,
    /// For how many ticks each probe has gone unanswered, or `None` once the workers have been told.
    waiting: BTreeMap<PublicKey, Option<u32>>,
    probes: JoinSet<(PublicKey, Option<Duration>)>,
    slowest: Duration,
}

impl Pulse {
    fn beat(&mut self, tick: u32) {
        self.slowest = self.slowest * 63 / 64;
        while let Some(Ok((id, took))) = self.probes.try_join_next() {
            self.waiting.remove(&id);
            self.slowest = self.slowest.max(took.unwrap_or_default());
        }
        let patience = (self.slowest * 3).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        for (&id, waited) in &mut self.waiting {
            *waited = waited.map(|ticks| ticks + 1);
            if waited.take_if(|ticks| TICK * *ticks >= patience).is_some() {
                tracing::info!(node = ?id, ?patience, "a member has fallen silent");
                self.tasks.give_up_on(id);
            }
        }
        self.due(tick).into_iter().for_each(|id| self.probe(id));
    }

    /// The first probes also open the links on which the totals will go up.
    fn due(&self, tick: u32) -> BTreeSet<PublicKey> {
        let (current, mut due) = (self.node.replica().current(), Vec::<PartitionId>::new());
        for (own, _) in current.state.seats_of(self.node.id()) {
            due.extend(tick.is_multiple_of(FELLOWS).then_some(own.id));
            for (_, version, home) in running(&current).filter(|_| tick.is_multiple_of(NEIGHBOURS)) {
                let tree = Tree::new(&current.state, version, home);
                let branches = if own.id == home { tree.branches() } else { Vec::new() };
                due.extend(tree.children(own.id).into_iter().chain(branches).filter(|_| tick > 0));
                due.push(tree.parent(own.id));
            }
        }
        let members = due.into_iter().flat_map(|id| current.state.partition(id)).flat_map(|it| &it.committee.members);
        members.map(|member| member.id).filter(|id| *id != self.node.id() && !self.waiting.contains_key(id)).collect()
    }

    fn probe(&mut self, id: PublicKey) {
        let Some(peer) = self.node.follower().peer(&id) else { return };
        let (node, tasks, began) = (self.node.clone(), self.tasks.clone(), Instant::now());
        self.waiting.insert(id, Some(0));
        self.probes.spawn(async move {
            let answer = wire::call(node.follower().endpoint(), peer, Probe, MOST_PATIENCE).await;
            (id, answer.ok().inspect(|_| tasks.bench().hear(&id)).map(|_| began.elapsed()))
        });
    }
}
