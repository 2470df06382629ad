//! Logs where a role's time goes: a line for each phase of each round, which `ledgerline-lab bench phases` sums up over nodes.
//!
//! A phase lasts from the end of the role's last one. Its figures are the whole node's, so jobs that overlap share theirs.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_ledger::PartitionId;
use ledgerline_net::Spent;
use rustix::time::{ClockId, clock_gettime};

use super::work::Work;
use crate::lock;

/// In the order in which a role goes through those that it has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    /// Hearing of the job, and planning it.
    Start,
    /// At a partition: sending the last round's total, and being called on for this one.
    Order,
    Cut,
    Sum,
    /// Getting the totals of the partitions below.
    Gather,
    /// At the home: hearing that every partition has summed.
    Totals,
    Opening,
    Transfer,
    Masks,
    Conclude,
    Vote,
    /// Seeing the outcome in the log.
    Publish,
}

impl Phase {
    /// Its name, and what a node that is idle in it is waiting for.
    fn words(self, is_home: bool) -> (&'static str, &'static str) {
        match self {
            Self::Start => ("start", "log"),
            Self::Order => ("order", "home"),
            Self::Cut => ("cut", "log"),
            Self::Sum => ("sum", "peers"),
            Self::Gather => ("gather", "tree"),
            Self::Totals => ("totals", "tree"),
            Self::Opening => ("opening", "log"),
            Self::Transfer => ("transfer", "tree"),
            Self::Masks => ("masks", "masks"),
            Self::Conclude => ("conclude", "peers"),
            Self::Vote => ("vote", "peers"),
            Self::Publish => ("publish", if is_home { "log" } else { "home" }),
        }
    }
}

pub(super) struct Stopwatch {
    work: Arc<Work>,
    partition: PartitionId,
    is_home: bool,
    /// The last phase that has ended, and when.
    last: Mutex<(Option<(u32, Phase)>, Reading)>,
}

#[derive(Clone, Copy)]
struct Reading {
    /// Since the log began the job.
    at: Duration,
    spent: Spent,
    cpu: Duration,
    sent_bytes: u64,
}

impl Reading {
    fn now(work: &Work) -> Self {
        let endpoint = work.node.follower().endpoint();
        // A simulated run must log the same each time.
        let is_real = ledgerline_net::simulator::installed().is_none();
        let cpu = is_real.then(|| clock_gettime(ClockId::ProcessCPUTime).try_into().ok()).flatten().unwrap_or_default();
        let at = work.heard_after + work.began.elapsed();
        Self { at, spent: endpoint.activity().spent(), cpu, sent_bytes: endpoint.traffic().sent }
    }
}

impl Stopwatch {
    pub(crate) fn new(work: Arc<Work>, partition: PartitionId, is_home: bool) -> Arc<Self> {
        let last = Mutex::new((None, Reading { at: Duration::ZERO, ..Reading::now(&work) }));
        Arc::new(Self { work, partition, is_home, last })
    }

    /// Notes that a phase is over, unless a later one is.
    pub(crate) fn end(&self, round: u32, phase: Phase) {
        let (last, before) = &mut *lock(&self.last);
        if *last >= Some((round, phase)) {
            return;
        }
        let now = Reading::now(&self.work);
        let (busy, sending) = (now.spent.computing - before.spent.computing, now.spent.sending - before.spent.sending);
        let disk = busy.min(now.spent.disk - before.spent.disk);
        let (ms, (name, waits_for)) = (|time: Duration| time.as_millis() as u64, phase.words(self.is_home));
        tracing::info!(
            job = %self.work.id,
            node = ?self.work.node.id(),
            role = if self.is_home { "home" } else { "partition" },
            partition = self.partition.0,
            round,
            phase = name,
            ended_ms = ms(now.at),
            computing_ms = ms(busy - disk),
            disk_ms = ms(disk),
            sending_ms = ms(sending),
            waiting_ms = ms(now.at.saturating_sub(before.at + busy + sending)),
            waits_for,
            cpu_ms = ms(now.cpu.saturating_sub(before.cpu)),
            sent_bytes = now.sent_bytes - before.sent_bytes,
            "a phase is over"
        );
        (*last, *before) = (Some((round, phase)), now);
    }

    /// Notes that the log has ended the job. A committee that never sat has had no phases.
    pub(crate) fn stop(&self) {
        let Some((round, _)) = lock(&self.last).0 else { return };
        self.end(round, Phase::Publish);
    }
}
