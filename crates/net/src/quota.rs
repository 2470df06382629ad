//! Counts what peers are using of a resource, by key and by standing.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::PublicKey;
use tokio::sync::Notify;

use crate::{Cap, Standing, lock};

#[derive(Default)]
pub(crate) struct Quota {
    usage: Mutex<Usage>,
    released: Notify,
}

#[derive(Default)]
struct Usage {
    by_key: HashMap<PublicKey, usize>,
    by_standing: [usize; 3],
}

/// A part of a quota, which is given back when dropped.
pub(crate) struct Claim {
    quota: Arc<Quota>,
    key: PublicKey,
    standing: Standing,
    cap: Cap,
    amount: usize,
}

impl Quota {
    /// An empty claim, to be grown.
    pub fn claim(self: &Arc<Self>, key: PublicKey, standing: Standing, cap: Cap) -> Claim {
        Claim { quota: self.clone(), key, standing, cap, amount: 0 }
    }
}

impl Claim {
    /// Takes `more`, unless the cap is already reached. So one thing larger than the cap can pass, alone.
    pub fn try_grow(&mut self, more: usize) -> bool {
        if more == 0 {
            return true;
        }
        let mut usage = lock(&self.quota.usage);
        let own = usage.by_key.get(&self.key).copied().unwrap_or(0);
        if own >= self.cap.each || usage.by_standing[self.standing as usize] >= self.cap.all {
            return false;
        }
        usage.by_key.insert(self.key, own + more);
        usage.by_standing[self.standing as usize] += more;
        self.amount += more;
        true
    }

    /// Waits for `more`, but not for ever: unfinished frames could be waiting for each other's memory.
    pub async fn grow(&mut self, more: usize, patience: Duration) -> bool {
        if self.try_grow(more) {
            return true;
        }
        let quota = self.quota.clone();
        let wait = async {
            loop {
                let released = pin!(quota.released.notified());
                if self.try_grow(more) {
                    return;
                }
                released.await;
            }
        };
        tokio::time::timeout(patience, wait).await.is_ok()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.amount == 0 {
            return;
        }
        let mut usage = lock(&self.quota.usage);
        usage.by_standing[self.standing as usize] -= self.amount;
        if let Some(own) = usage.by_key.remove(&self.key).filter(|&own| own > self.amount) {
            usage.by_key.insert(self.key, own - self.amount);
        }
        drop(usage);
        self.quota.released.notify_waiters();
    }
}
