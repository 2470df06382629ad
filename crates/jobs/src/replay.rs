//! Which of the log's earlier rounds a member of the home asks for again, and when.
//!
//! It asks for one at a time. They can only be concluded so, each is then summed from what the one before left, and a job is
//! budgeted as one round. Whatever it asks for, it joins any fellow who asks.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

use super::work::Work;

/// How long the log may gain no round before a member goes for the rounds whose ranks it was handed.
const STANDSTILL: Duration = Duration::from_secs(20);

/// The rounds that the log had when the member took the job up.
pub(super) struct Replay(Vec<Past>);

#[derive(Default)]
struct Past {
    is_needed: watch::Sender<bool>,
    is_over: watch::Sender<bool>,
}

impl Replay {
    pub(crate) fn new(rounds: u32) -> Arc<Self> {
        Arc::new(Self((0..rounds).map(|_| Past::default()).collect()))
    }

    pub(crate) fn is_needed(&self, round: u32) -> watch::Receiver<bool> {
        self.0.get(round as usize).map_or_else(|| watch::channel(true).1, |past| past.is_needed.subscribe())
    }

    /// Notes that the member has a round's totals, and its conclusion.
    pub(crate) fn end(&self, round: u32) {
        if let Some(past) = self.0.get(round as usize) {
            past.is_over.send_replace(true);
        }
    }

    /// `spared` are the rounds that lead to the ranks which the member has. Nothing depends on those before.
    pub(crate) async fn run(self: Arc<Self>, work: Arc<Work>, spared: Range<u32>) {
        let lacking = spared.end..self.0.len() as u32;
        // Too few may hold those ranks, and the others may be unable to get theirs without this member.
        let after_all = async {
            while timeout(STANDSTILL, work.until_logged(work.last_logged() + 1)).await.is_ok() {}
            self.go_through(&work, spared).await;
        };
        tokio::join!(self.go_through(&work, lacking), after_all);
    }

    async fn go_through(&self, work: &Arc<Work>, rounds: Range<u32>) {
        for (round, past) in (0..).zip(&self.0).filter(|it| rounds.contains(&it.0)) {
            past.is_needed.send_replace(true);
            work.clone().while_needed(round, async { _ = past.is_over.subscribe().wait_for(|&it| it).await }).await;
        }
    }
}
