//! How much of a member's memory and time one driver may take up, whether or not anything comes of it.
//!
//! Each quota is a leaky bucket. They are a member's own, and are forgotten with its pool.

use std::collections::HashMap;
use std::time::Duration;

use ledgerline_committee::PublicKey;
use tokio::time::Instant;

/// A little more than the largest upload has, in elements.
const LARGEST: f64 = (1 << 26) as f64;

pub(super) struct Quota {
    /// How long the bucket takes to leak an upload of [`LARGEST`] size, and any upload at the least.
    largest: Duration,
    least: Duration,
    /// A driver must wait while its bucket holds more than this.
    depth: Duration,
    empty_at: HashMap<PublicKey, Instant>,
}

impl Quota {
    /// For all that enters the pool.
    /// Five times what a driver may ever save can come at once, for races and retries.
    pub(crate) fn pooled() -> Self {
        Self::new(Duration::from_mins(10), Duration::ZERO, Duration::from_mins(80))
    }

    /// For what fails the validity test, which the honest client's uploads never do: three small ones, or one large.
    pub(crate) fn invalid() -> Self {
        Self::new(Duration::from_hours(24), Duration::from_hours(1), Duration::from_hours(2))
    }

    fn new(largest: Duration, least: Duration, depth: Duration) -> Self {
        Self { largest, least, depth, empty_at: HashMap::new() }
    }

    pub(crate) fn is_exhausted(&self, driver: &PublicKey, now: Instant) -> bool {
        self.empty_at.get(driver).is_some_and(|&empty_at| empty_at > now + self.depth)
    }

    pub(crate) fn charge(&mut self, driver: PublicKey, elements: usize, now: Instant) {
        let empty_at = self.empty_at.entry(driver).or_insert(now);
        *empty_at = now.max(*empty_at) + self.largest.mul_f64(elements as f64 / LARGEST).max(self.least);
    }

    /// Forgets the drivers whose buckets are empty.
    pub(crate) fn prune(&mut self, now: Instant) {
        self.empty_at.retain(|_, empty_at| *empty_at > now);
    }
}
