//! What a member may still spend on [repairs](crate::repairing).

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::Mutex;

/// It can be overdrawn by one repair, and what is earned next pays that off first.
#[derive(Default)]
pub(crate) struct Allowance {
    bytes: AtomicI64,
    /// Only one object at a time is whole in memory.
    reading: Mutex<()>,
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

    /// Makes a read if any is left once those before it have been charged.
    pub async fn spend<T>(&self, read: impl Future<Output = T>, cost: impl FnOnce(&T) -> u64) -> Option<T> {
        let _reading = self.reading.lock().await;
        self.is_left().then_some(())?;
        let outcome = read.await;
        let cost = cost(&outcome);
        _ = self.bytes.fetch_update(Relaxed, Relaxed, |left| Some(left.saturating_sub_unsigned(cost)));
        Some(outcome)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use ledgerline_archive::repair::AT_ONCE;
    use tokio::task::yield_now;

    use super::*;

    /// How many are made of those that begin together. Each costs 100.
    async fn repairs(allowance: &Allowance) -> usize {
        join_all((0..AT_ONCE).map(|_| allowance.spend(yield_now(), |()| 100))).await.into_iter().flatten().count()
    }

    #[tokio::test]
    async fn repairs_that_begin_together_overdraw_it_by_one_at_most() {
        let allowance = Allowance::default();
        allowance.earn(1000, 150);
        assert_eq!(repairs(&allowance).await, 2);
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
