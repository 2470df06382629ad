//! A member's idea of the time, which a slow clock of its own must not hold back: with f members down, it could then vote only for
//! its own blocks, and no wait that needs f+1 leaders would ever end.

use std::collections::BTreeMap;
use std::sync::{LazyLock, Mutex};
use std::time::{Instant, SystemTime};

use crate::config::Peer;

/// The most that a member takes its own clock to be slow by.
const MAX_SLOW_MS: u64 = 10_000;

/// How far ahead of this member's clock each leader's was, at its last proposal.
pub struct Clocks {
    faults: usize,
    leads_ms: Mutex<BTreeMap<Peer, u64>>,
}

impl Clocks {
    pub fn new(members: usize) -> Self {
        Self { faults: (members - 1) / 3, leads_ms: Mutex::default() }
    }

    /// Learns from a proposal. One that is dated just after its parent may show only that a liar dated that ahead.
    pub fn hear(&self, leader: Peer, time_ms: u64, parent_ms: u64) {
        let lead = if time_ms > parent_ms.saturating_add(1) { time_ms.saturating_sub(own_ms()) } else { 0 };
        self.leads_ms.lock().expect("nothing panics while it holds the clocks").insert(leader, lead);
    }

    /// The latest time that f+1 leaders' clocks have reached, and so an honest one, unless this member's own is later.
    pub fn now_ms(&self) -> u64 {
        let mut leads =
            Vec::from_iter(self.leads_ms.lock().expect("nothing panics while it holds the clocks").values().copied());
        leads.sort();
        own_ms() + leads.into_iter().nth_back(self.faults).unwrap_or(0).min(MAX_SLOW_MS)
    }
}

/// This machine's clock. Proposals are dated by it alone, so that no error is passed round and grows.
pub fn own_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

/// A time that is never put back or forward. The engine's deadlines and rate limits are dates, and would else wait out any step back.
pub fn steady() -> SystemTime {
    static ORIGIN: LazyLock<(SystemTime, Instant)> = LazyLock::new(|| (SystemTime::now(), Instant::now()));
    ORIGIN.0 + ORIGIN.1.elapsed()
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer, ed25519};

    use super::*;

    #[test]
    fn a_slow_clock_is_put_right_by_more_leaders_than_may_lie_and_by_no_fewer() {
        let (clocks, day) = (Clocks::new(4), 86_400_000);
        let hear = |seed, after_parent| {
            let time = own_ms() + day;
            clocks.hear(ed25519::PrivateKey::from_seed(seed).public_key(), time, time - after_parent);
        };
        [(1, 1000), (1, 1000), (2, 1)].into_iter().for_each(|(seed, after_parent)| hear(seed, after_parent));
        assert!(clocks.now_ms() <= own_ms());
        hear(2, 1000);
        assert!(own_ms() + MAX_SLOW_MS <= clocks.now_ms() && clocks.now_ms() <= own_ms() + MAX_SLOW_MS);
    }
}
