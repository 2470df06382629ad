//! The entries of recent blocks, so that a copy which is still on its way is not ordered again.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use ledgerline_sharing::Digest;

/// How long a name is remembered.
pub const MEMORY: Duration = Duration::from_secs(60);
const MAX_NAMES: usize = 1 << 16;

#[derive(Default)]
pub struct Settled {
    times: HashMap<Digest, Instant>,
    order: VecDeque<(Instant, Digest)>,
}

impl Settled {
    pub fn note(&mut self, names: &[Digest], now: Instant) {
        self.times.extend(names.iter().map(|name| (*name, now)));
        self.order.extend(names.iter().map(|name| (now, *name)));
        while let Some(&(at, name)) = self.order.front()
            && (self.order.len() > MAX_NAMES || at + MEMORY < now)
        {
            self.order.pop_front();
            if self.times.get(&name) == Some(&at) {
                self.times.remove(&name);
            }
        }
    }

    /// When a block last had the entry.
    pub fn time(&self, name: &Digest) -> Option<Instant> {
        self.times.get(name).copied()
    }
}
