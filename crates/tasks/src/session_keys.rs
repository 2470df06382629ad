//! The keys with which this node seals pouches.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::EpochKey;
use ledgerline_committee::pouch::SessionKey;
use ledgerline_node_core::NodeError;
use ledgerline_sharing::Seed;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::lock;

/// Whoever takes this node can open what it has sent in so long, and nothing older.
const LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct SessionKeys {
    keys: Mutex<HashMap<EpochKey, Arc<SessionKey>>>,
    made: Notify,
}

impl SessionKeys {
    /// The key for a recipient, unless its epoch key is degenerate.
    pub fn to(&self, recipient: &EpochKey) -> Option<Arc<SessionKey>> {
        let mut keys = lock(&self.keys);
        if !keys.contains_key(recipient) {
            keys.insert(*recipient, SessionKey::new(recipient, &Seed::fresh())?.into());
            self.made.notify_one();
        }
        keys.get(recipient).cloned()
    }

    /// Wipes every key within its lifetime, whether or not it is still in use.
    pub async fn expire(self: Arc<Self>) -> Result<(), NodeError> {
        loop {
            self.wipe_after(LIFETIME).await;
        }
    }

    async fn wipe_after(&self, lifetime: Duration) {
        self.made.notified().await;
        sleep(lifetime).await;
        lock(&self.keys).clear();
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::EpochSecret;

    use super::*;

    #[tokio::test]
    async fn a_key_serves_many_pouches_and_is_gone_after_its_lifetime() {
        let (keys, recipient) = (SessionKeys::default(), EpochSecret::new(&Seed([1; 32])).public());
        for _ in 0..2 {
            let first = Arc::downgrade(&keys.to(&recipient).unwrap());
            assert!(first.ptr_eq(&Arc::downgrade(&keys.to(&recipient).unwrap())));
            keys.wipe_after(Duration::ZERO).await;
            assert!(first.upgrade().is_none());
        }
    }
}
