//! Noticing that a node has fallen silent, while jobs depend on it.
//!
//! An attempt cannot tell a silent member from one that computes for long, so it waits four timeouts, and every conductor
//! learns for itself. But a node that is computing still answers a probe at once. One that does not is treated as if its
//! link had broken. Like the bench, this decides whom to wait for, never what is true.
//!
//! Any message is as good as an answer, so only the silent are probed. Probes were else most of a job's packets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::wire::{self, Probe};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{PartitionId, Snapshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::tree::Tree;
use crate::Node;
use crate::tasks::Tasks;

/// Time is counted in these, so that a pause of this node's own counts for little.
const TICK: Duration = Duration::from_millis(100);
/// For how many ticks a fellow member may be silent. The committees above and below have many more, and matter less often.
const FELLOWS: u32 = 4;
const NEIGHBOURS: u32 = 40;
/// An answer may take thrice as long as of late, and at least this long.
const LEAST_PATIENCE: Duration = Duration::from_millis(800);
/// When a probe is sent anew. A node that takes longer is as good as gone.
const EXPIRY: Duration = Duration::from_secs(64);

/// Probes, whenever the node has a part in a running job.
pub(super) async fn keep(node: Arc<Node>, tasks: Arc<Tasks>) {
    let has_part =
        |current: &Snapshot| current.state.jobs().under_way().count() * current.state.seats_of(node.id()).count() > 0;
    let (waiting, probes, usual, slow, lags) = Default::default();
    let mut pulse = Pulse { node: node.clone(), tasks, waiting, probes, usual, slow, lags };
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
    /// For how many ticks each node has been silent since it was probed.
    waiting: BTreeMap<PublicKey, u32>,
    probes: JoinSet<(PublicKey, Option<Duration>)>,
    /// How long answers have taken of late, the slowest of each tick aside: one node must not make all seem slow.
    usual: Duration,
    /// The same for each node that is slow by itself, so that it is not given up on again and again.
    slow: BTreeMap<PublicKey, Duration>,
    /// A node whose long messages are arriving is not silent, though none of them is whole.
    lags: BTreeMap<PublicKey, Duration>,
}

impl Pulse {
    fn beat(&mut self, tick: u32) {
        self.lags = self.tasks.lags.all();
        self.take_answers();
        self.waiting.iter_mut().for_each(|(&id, ticks)| *ticks = if self.tasks.listen(id) { *ticks + 1 } else { 0 });
        for (&id, &ticks) in self.waiting.iter().filter(|&(id, &ticks)| self.is_overdue(id, ticks)) {
            // It is said again now and then, since a last message may have been on its way.
            if !self.is_overdue(&id, ticks - 1) || ticks.is_multiple_of(FELLOWS) {
                self.tasks.suspect(id);
            }
        }
        self.due(tick).into_iter().for_each(|id| self.probe(id));
    }

    fn is_overdue(&self, id: &PublicKey, ticks: u32) -> bool {
        let own = self.slow.get(id).max(self.lags.get(id)).copied().unwrap_or_default();
        TICK * ticks >= LEAST_PATIENCE.max(3 * self.usual.max(own))
    }

    fn take_answers(&mut self) {
        let mut times = Vec::new();
        while let Some(Ok((id, took))) = self.probes.try_join_next() {
            let (Some(ticks), Some(took)) = (self.waiting.remove(&id), took) else { continue };
            self.tasks.hear(&id);
            // One that is absent for any other reason may well answer probes, and still not be worth waiting for.
            if self.is_overdue(&id, ticks) {
                tracing::info!(node = ?id, ?took, "a node that was given up on has answered");
                self.tasks.bench().hear(&id);
            }
            let own = took.max(self.slow.remove(&id).unwrap_or_default() / 2);
            self.slow.extend((3 * own > LEAST_PATIENCE).then_some((id, own)));
            times.push(took);
        }
        times.sort();
        self.usual = times.iter().rev().nth(1).copied().unwrap_or_default().max(self.usual * 63 / 64);
    }

    /// The first probes also open the links on which the totals will go up.
    fn due(&self, tick: u32) -> BTreeSet<PublicKey> {
        let (current, mut due) = (self.node.replica().current(), Vec::<PartitionId>::new());
        for (own, _) in current.state.seats_of(self.node.id()) {
            due.extend(tick.is_multiple_of(FELLOWS).then_some(own.id));
            for (_, version, home) in current.state.jobs().under_way().filter(|_| tick.is_multiple_of(NEIGHBOURS)) {
                let tree = Tree::new(&current.state, version, home);
                let branches = if own.id == home { tree.branches() } else { Vec::new() };
                due.extend(tree.children(own.id).into_iter().chain(branches).filter(|_| tick > 0));
                due.push(tree.parent(own.id));
            }
        }
        let members = due.into_iter().flat_map(|id| current.state.partition(id)).flat_map(|it| &it.committee.members);
        let mut due = BTreeSet::from_iter(members.map(|member| member.id));
        due.retain(|id| {
            *id != self.node.id() && !self.waiting.contains_key(id) && (self.tasks.listen(*id) || tick == 0)
        });
        due
    }

    fn probe(&mut self, id: PublicKey) {
        let Some(peer) = self.node.follower().peer(&id) else { return };
        let (node, began) = (self.node.clone(), Instant::now());
        self.waiting.insert(id, 0);
        self.probes.spawn(async move {
            let answer = wire::call(node.follower().endpoint(), peer, Probe, EXPIRY).await;
            (id, answer.ok().map(|_| began.elapsed()))
        });
    }
}
