//! Whose request is answered next.
//!
//! Nodes take turns at a few threads. Anybody else may be a flood, so all of those together have one thread and a tenth of the link.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::lock;
use ledgerline_committee::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

const THREADS: usize = 16;
const THREADS_OF_A_NODE: usize = 4;
/// How far ahead of their rate outsiders may be.
const BURST: Duration = Duration::from_secs(2);

pub(crate) struct Callers {
    threads: Arc<Semaphore>,
    /// Of the callers that have requests under way. Each queues here first, so that many requests win nobody more turns.
    own: Mutex<BTreeMap<PublicKey, Arc<Semaphore>>>,
    outsiders: Arc<Semaphore>,
    /// When outsiders will have paid for all that they have had.
    paid: Mutex<Option<Instant>>,
}

/// The right to a thread. It goes to that thread, so a caller that gives up frees nothing until the work has ended.
pub(crate) struct Turn {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Default for Callers {
    fn default() -> Self {
        let (threads, outsiders) = (Semaphore::new(THREADS).into(), Semaphore::new(1).into());
        Self { threads, own: Mutex::default(), outsiders, paid: Mutex::default() }
    }
}

impl Callers {
    pub async fn turn(&self, caller: PublicKey, is_node: bool) -> Turn {
        let own = {
            let mut own = lock(&self.own);
            own.retain(|_, it| Arc::strong_count(it) > 1);
            own.entry(caller)
                .or_insert_with(|| Semaphore::new(if is_node { THREADS_OF_A_NODE } else { 1 }).into())
                .clone()
        };
        let own = acquire(own).await;
        let shared = acquire(if is_node { &self.threads } else { &self.outsiders }.clone()).await;
        let due = lock(&self.paid).filter(|_| !is_node).and_then(|paid| paid.checked_sub(BURST));
        if let Some(due) = due.filter(|&due| due > Instant::now()) {
            sleep_until(due).await;
        }
        Turn { _permits: [own, shared] }
    }

    /// Has outsiders wait for as long as some bytes take on their part of a link, which carries so many a second.
    pub fn charge_outsiders(&self, bytes: usize, rate: u64) {
        let (mut paid, now) = (lock(&self.paid), Instant::now());
        *paid = Some(paid.map_or(now, |paid| paid.max(now)) + Duration::from_micros(10_000_000 * bytes as u64 / rate));
    }
}

async fn acquire(semaphore: Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.acquire_owned().await.expect("none is ever closed")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    const RATE: u64 = 1_000_000;

    #[tokio::test(start_paused = true)]
    async fn a_flood_has_a_tenth_of_the_link_and_keeps_neither_a_node_nor_another_outsider_waiting_long() {
        let (callers, began) = (Callers::default(), Instant::now());
        let ask = async |key: u8, is_node: bool| {
            let _turn = callers.turn(PublicKey([key; 32]), is_node).await;
            (!is_node).then(|| callers.charge_outsiders(RATE as usize / 10, RATE));
            began.elapsed().as_secs()
        };
        let (flood, outsider, node) =
            tokio::join!(join_all((0..60).map(|_| ask(0, false))), ask(1, false), ask(2, true));
        assert_eq!((flood.last(), node), (Some(&58), 0));
        assert!(outsider <= 2);
    }

    #[tokio::test]
    async fn one_node_has_a_quarter_of_the_threads() {
        let callers = Callers::default();
        let take = |key: u8| callers.turn(PublicKey([key; 32]), true).now_or_never();
        let taken = Vec::from_iter((0..THREADS).filter_map(|_| take(0)));
        assert!(taken.len() == THREADS / 4 && take(1).is_some());
    }
}
