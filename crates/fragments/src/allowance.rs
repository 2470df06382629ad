//! What a member may still spend on [repairs](crate::repairing).

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_archive::repair::READS_AT_ONCE;
use tokio::sync::Semaphore;

/// It can be overdrawn by one repair, and what is earned next pays that off first.
pub(crate) struct Allowance {
    bytes: AtomicI64,
    reading: Semaphore,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { bytes: 0.into(), reading: Semaphore::new(READS_AT_ONCE) }
    }
}

impl Allowance {
    /// Adds some bytes, but saves up no more than `most`.
    pub fn earn(&self, bytes: u64, most: u64) {
        let most = i64::try_from(most).unwrap_or(i64::MAX);
        _ = self.bytes.fetch_update(Relaxed, Relaxed, |left| Some(left.saturating_add_unsigned(bytes).min(most)));
    }

    pub fn is_left(&self) -> bool {
        self.bytes.load(Relaxed) > 0
    }

    /// Makes a read if any is left once those before it have been charged. One that fails costs nothing.
    pub async fn spend<T, E>(&self, cost: u64, read: impl Future<Output = Result<T, E>>) -> Option<Result<T, E>> {
        let _reading = self.reading.acquire().await;
        self.bytes
            .fetch_update(Relaxed, Relaxed, |left| (left > 0).then(|| left.saturating_sub_unsigned(cost)))
            .ok()?;
        Some(read.await.inspect_err(|_| self.earn(cost, u64::MAX)))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use ledgerline_archive::repair::AT_ONCE;
    use tokio::task::yield_now;
    use tokio::time::{Duration, Instant, sleep};

    use super::*;

    /// How many are made of those that begin together. Each costs 100.
    async fn repairs(allowance: &Allowance) -> usize {
        join_all((0..AT_ONCE).map(|_| allowance.spend(100, yield_now().map(Ok::<_, ()>))))
            .await
            .into_iter()
            .flatten()
            .count()
    }

    #[tokio::test]
    async fn repairs_that_begin_together_overdraw_it_by_one_at_most() {
        let allowance = Allowance::default();
        allowance.earn(1000, 150);
        assert_eq!(repairs(&allowance).await, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_reads_overlap_and_one_that_fails_costs_nothing() {
        let (allowance, began) = (Allowance::default(), Instant::now());
        allowance.earn(1000, 1000);
        let read = || allowance.spend(300, async { sleep(Duration::from_secs(18)).map(Err::<(), _>).await });
        let made = join_all((0..2 * READS_AT_ONCE).map(|_| read())).await.into_iter().flatten().count();
        assert_eq!((made, began.elapsed().as_secs()), (2 * READS_AT_ONCE, 36));
    }

    /// Liars can have a census taken every few seconds.
    #[tokio::test]
    async fn frequent_censuses_buy_no_more_repairs_than_their_time_has_earned() {
        let (allowance, mut made) = (Allowance::default(), 0);
        for _ in 0..50 {
            allowance.earn(10, 1000);
            made += repairs(&allowance).await;
        }
        assert_eq!(made, 5);
    }
}
