//! A queue for each caller. In front of a shared one, it has callers served by turns however much each of them asks.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A lane exists only while somebody is in it.
pub struct Lanes<K> {
    width: usize,
    length: usize,
    lanes: Mutex<BTreeMap<K, Weak<Semaphore>>>,
}

impl<K: Ord> Lanes<K> {
    /// Each lane has up to `length` requests, of which the first `width` are under way.
    pub const fn new(width: usize, length: usize) -> Self {
        Self { width, length, lanes: Mutex::new(BTreeMap::new()) }
    }

    /// Waits until a request may go ahead, unless its lane is full.
    pub async fn enter(&self, key: K) -> Option<OwnedSemaphorePermit> {
        self.join(key)?.acquire_owned().await.ok()
    }

    fn join(&self, key: K) -> Option<Arc<Semaphore>> {
        let mut lanes = self.lanes.lock().unwrap_or_else(PoisonError::into_inner);
        lanes.retain(|_, lane| lane.strong_count() > 0);
        let lane = lanes.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| Semaphore::new(self.width).into());
        lanes.insert(key, Arc::downgrade(&lane));
        (Arc::strong_count(&lane) <= self.length).then_some(lane)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_full_lane_holds_up_no_other_and_is_free_again_once_its_requests_are_dropped() {
        let lanes = Lanes::new(1, 2);
        let (first, mut second) = (lanes.enter('a').await.unwrap(), lanes.enter('a').boxed());
        assert!((&mut second).now_or_never().is_none());
        assert!(lanes.enter('a').await.is_none() && lanes.enter('b').await.is_some());
        drop(first);
        assert!(second.await.is_some());
        assert!(lanes.enter('a').await.is_some());
    }
}
