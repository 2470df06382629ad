//! Paces the peers of one standing: so much a second for all together, shared evenly among those who wait.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::lock;
use crate::party::Owner;

/// How much of the time that went unused can be made up at once.
const BURST: Duration = Duration::from_millis(250);
/// A frame counts once, and once more for each so many bytes.
const BYTES: usize = 16 << 10;

type Queue = tokio::sync::Mutex<()>;

pub(crate) struct Turnstile {
    interval: Option<Duration>,
    /// An owner's links wait in its own queue, and only the first of each at the gate.
    queues: Mutex<HashMap<Owner, Weak<Queue>>>,
    /// The time up to which all is paid for.
    gate: tokio::sync::Mutex<Instant>,
}

impl Turnstile {
    pub fn new(per_second: Option<u32>) -> Self {
        let interval = per_second.map(|frames| Duration::from_secs(1) / frames);
        Self { interval, queues: Mutex::default(), gate: (Instant::now() - BURST).into() }
    }

    /// Waits for the turn of a frame of `length`.
    pub async fn pass(&self, owner: Owner, length: usize) {
        let Some(interval) = self.interval else { return };
        let queue = self.queue(owner);
        let _first = queue.lock().await;
        let (mut paid, now) = (self.gate.lock().await, Instant::now());
        *paid = (*paid).max(now - BURST) + interval * (1 + length / BYTES) as u32;
        if *paid > now {
            sleep_until(*paid).await;
        }
    }

    fn queue(&self, owner: Owner) -> Arc<Queue> {
        let mut queues = lock(&self.queues);
        queues.get(&owner).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(owner, Arc::downgrade(&queue));
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[tokio::test]
    async fn a_newcomer_waits_for_one_frame_of_a_flood_and_not_for_all() {
        let (turnstile, passed) = (Arc::new(Turnstile::new(Some(100))), Arc::new(AtomicUsize::new(0)));
        let [flooder, newcomer] = [1, 2].map(|host| Owner::at([10, 0, 0, host].into()));
        for _ in 0..100 {
            let (turnstile, passed) = (turnstile.clone(), passed.clone());
            tokio::spawn(async move { (turnstile.pass(flooder, 50 * BYTES).await, passed.fetch_add(1, Relaxed)) });
        }
        tokio::task::yield_now().await;
        turnstile.pass(newcomer, 0).await;
        assert!((1..=3).contains(&passed.load(Relaxed)), "{passed:?}");
    }
}
