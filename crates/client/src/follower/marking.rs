//! Putting [marks](ledgerline_ledger::Trail) through the log.

use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_ledger::{Snapshot, Trail};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Mark;
use ledgerline_sharing::{Digest, Prg, Seed};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep_until};

use super::{Follower, shuffled};
use crate::{Backoff, Step, lock};

/// How long a mark may stay out of the log before two more of the council are asked. It doubles each time.
const PAUSE: Backoff = Backoff::from_millis(300, 2000);
/// How long one of them may take to answer.
const PATIENCE: Duration = Duration::from_secs(20);

type Slot<T> = OnceLock<(Trail, T)>;

/// Sends marks on as one root at a time, so that any number of callers cost the log as much as one.
pub struct Gatherer<T> {
    waiting: Mutex<Vec<(Digest, Weak<Slot<T>>)>>,
    turn: tokio::sync::Mutex<()>,
}

impl<T> Default for Gatherer<T> {
    fn default() -> Self {
        Self { waiting: Mutex::default(), turn: Default::default() }
    }
}

impl<T: Clone> Gatherer<T> {
    /// Returns a mark's trail to some root, and what came of sending that. A caller that goes away holds up no other.
    pub async fn add<F: Future<Output = T>>(&self, mark: Digest, send: impl FnOnce(Digest) -> F) -> (Trail, T) {
        let own = Arc::new(Slot::new());
        self.unsent().push((mark, Arc::downgrade(&own)));
        let _turn = self.turn.lock().await;
        if own.get().is_none() {
            let (marks, slots): (Vec<_>, Vec<_>) = self.unsent().iter().cloned().unzip();
            let (root, trails) = Trail::gather(&marks);
            let sent = send(root).await;
            for (slot, trail) in slots.iter().zip(trails) {
                slot.upgrade().inspect(|slot| _ = slot.set((trail, sent.clone())));
            }
        }
        own.get().cloned().expect("it was among those that were sent")
    }

    fn unsent(&self) -> std::sync::MutexGuard<'_, Vec<(Digest, Weak<Slot<T>>)>> {
        let mut waiting = lock(&self.waiting);
        waiting.retain(|(_, slot)| slot.upgrade().is_some_and(|slot| slot.get().is_none()));
        waiting
    }
}

impl Follower {
    /// Waits for a state that has all that was final when this was called, whatever any clock or any node says.
    pub async fn catch_up(&self) -> Arc<Snapshot> {
        let (_, step) = self.mark(Digest(Prg::new(&Seed::fresh()).bytes())).await;
        self.replica.until(|current| (current.tip.height >= step.reached.tip.height).then(|| current.clone())).await
    }

    /// Has an idle log make a block, and waits for that. The council then makes one a second for a while.
    pub async fn wake(&self) {
        let height = self.replica.current().tip.height;
        let awake = self.replica.until(|current| (!current.is_idle() || current.tip.height > height).then_some(()));
        tokio::select! {
            biased;
            () = awake => {}
            _ = self.catch_up() => {}
        }
    }

    /// Puts a mark in the log. Returns a step, and a trail from the mark to one of that step's.
    pub async fn mark(&self, mark: Digest) -> (Trail, Arc<Step>) {
        let (to_root, (from_root, step)) = self.marks.add(mark, |root| self.press(root)).await;
        (to_root.then(&from_root), step)
    }

    /// A block may come before the answer that explains it, so all that come meanwhile are kept, up to a point.
    async fn press(&self, mark: Digest) -> (Trail, Arc<Step>) {
        const KEPT: usize = 64;
        let (mut steps, mut calls) = (self.replica.subscribe(), FuturesUnordered::new());
        let (mut trails, mut marked) = (Vec::<(Trail, Digest)>::new(), Vec::<Arc<Step>>::new());
        let (mut next, mut pause) = (Instant::now(), PAUSE);
        loop {
            tokio::select! {
                biased;
                () = sleep_until(next) => {
                    let members = shuffled(self.council()).into_iter().take(2);
                    calls.extend(members.map(|peer| wire::call(&self.endpoint, peer, Mark(mark), PATIENCE)));
                    next = Instant::now() + pause.advance();
                }
                Some(reply) = calls.next() => {
                    let trail = reply.ok().flatten().filter(Trail::is_short);
                    trails.extend(trail.map(|trail| (trail.clone(), trail.follow(mark))));
                }
                step = steps.recv() => match step {
                    Ok(step) => marked.extend(Some(step).filter(|step| !step.marks.is_empty())),
                    Err(RecvError::Lagged(_)) => {}
                    Err(RecvError::Closed) => unreachable!("the replica holds the sender"),
                },
            }
            for (trail, end) in &trails {
                if let Some(step) = marked.iter().find(|step| step.marks.contains(end)) {
                    return (trail.clone(), step.clone());
                }
            }
            trails.drain(..trails.len().saturating_sub(KEPT));
            marked.drain(..marked.len().saturating_sub(KEPT));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn marks_that_wait_go_as_one_root_and_none_rides_on_an_earlier_or_an_abandoned_one() {
        let (gatherer, marks) = (Gatherer::default(), [1, 2, 3].map(|byte| Digest([byte; 32])));
        let send = |root| tokio::task::yield_now().map(move |()| root);
        assert!(gatherer.add(Digest::default(), |_| std::future::pending()).now_or_never().is_none());
        let sent = futures::future::join_all(marks.map(|mark| gatherer.add(mark, send))).await;
        assert!(sent.iter().zip(marks).all(|((trail, root), mark)| trail.follow(mark) == *root));
        assert!(sent[0].1 == marks[0] && sent[1].1 == sent[2].1);
    }
}
