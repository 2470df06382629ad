//! A cap on how fast an endpoint sends, over all its links.

use std::num::NonZero;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::lock;

/// How much unused time may be made up for. It lets short messages go at once on a quiet line.
const BURST: Duration = Duration::from_millis(100);

pub(crate) struct Pace {
    bytes_a_second: NonZero<u64>,
    /// When all that has been let through so far is paid for.
    paid: Mutex<Instant>,
}

impl Pace {
    pub fn new(bytes_a_second: NonZero<u64>) -> Self {
        Self { bytes_a_second, paid: Mutex::new(Instant::now()) }
    }

    /// Waits until `bytes` may leave. Links are served in the order in which they ask, a chunk each.
    pub async fn admit(&self, bytes: usize) {
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_a_second.get() as f64);
        let paid = {
            let mut paid = lock(&self.paid);
            *paid = Instant::now().max(*paid) + cost;
            *paid
        };
        if let Some(wait) = paid.duration_since(Instant::now()).checked_sub(BURST) {
            sleep_until(Instant::now() + wait).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn links_that_send_at_once_share_one_rate() {
        let (pace, began) = (Pace::new(NonZero::new(1_000_000).unwrap()), Instant::now());
        tokio::join!(pace.admit(150_000), pace.admit(150_000), pace.admit(100_000));
        assert!(began.elapsed() >= Duration::from_millis(400) - BURST);
    }
}
