//! How much one member can give every node to fetch and check.
//!
//! Nodes without a seat cannot hold the log back, and nobody here can tell a careful liar's entries from honest ones. So each leader's
//! blocks have a ration, and the leader splits it evenly between the members' queues. No queue can use up another's part, so liars
//! hold back nobody's entries but their own. What goes [by name](crate::abridged) is not held to a leader's line, so that has a ration too.

use std::time::{Duration, Instant};

use crate::{MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES};

/// How long a leader saves for each unit of [cost].
const PRICE: Duration = Duration::from_millis(2);
/// What a queue can save up with one leader. Any entry fits.
const SAVINGS: usize = MAX_BLOCK_ENTRIES;
/// Divided by the number of seats, the bytes a second that go by name. A larger council has more nodes to pass its blocks on to.
const BULK_RATE: usize = 4 << 20;
/// Divided by the same, what each member can save up of those.
const BULK_SAVINGS: usize = 32 << 20;
/// How long blocks may have been held up on their way to a voter.
const SLACK: Duration = Duration::from_secs(8);

/// An entry's [weight](crate::Config::weigh), or as large a part of a block as its bytes take, if that is more.
pub fn cost(entry: &[u8], weight: usize) -> usize {
    weight.max(entry.len().div_ceil(MAX_BLOCK_BYTES / MAX_BLOCK_ENTRIES))
}

pub struct Allowance {
    price: Duration,
    savings: usize,
    /// When all that has been taken is paid for.
    paid: Option<Instant>,
}

impl Allowance {
    /// What a leader allows one queue.
    pub fn of_queue(seats: usize) -> Self {
        Self { price: PRICE * seats as u32, savings: SAVINGS, paid: None }
    }

    /// What a voter allows a leader: all its queues' parts, and eight seconds' worth for blocks that were held up on their way.
    pub fn of_leader(seats: usize) -> Self {
        Self { price: PRICE, savings: (seats + 1) * SAVINGS, paid: None }
    }

    /// So many bytes a second, and so many at once.
    pub fn of_bytes(rate: u32, savings: usize) -> Self {
        Self { price: Duration::from_secs(1) / rate.max(1), savings, paid: None }
    }

    /// One member's part of the bytes that go by name. The longest entry fits, and leaves room for short ones.
    pub fn of_bulk(seats: usize) -> Self {
        let seats = seats.max(4);
        Self::of_bytes((BULK_RATE / seats / seats) as u32, (BULK_SAVINGS / seats).max(MAX_ENTRY_BYTES * 3 / 2))
    }

    /// What a voter allows a leader that keeps to this.
    pub fn with_slack(self) -> Self {
        Self { savings: self.savings + (SLACK.as_nanos() / self.price.as_nanos()) as usize, ..self }
    }

    pub fn left(&self, now: Instant) -> usize {
        let owed = self.paid.map_or(Duration::ZERO, |paid| paid.saturating_duration_since(now));
        self.savings.saturating_sub(owed.as_nanos().div_ceil(self.price.as_nanos()) as usize)
    }

    /// Takes `cost`, if so much is left.
    pub fn take(&mut self, cost: usize, now: Instant) -> bool {
        let affords = cost <= self.left(now);
        if affords {
            self.paid = Some(self.paid.unwrap_or(now).max(now) + self.price * cost as u32);
        }
        affords
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every queue is always full, and each block reaches the voter up to eight seconds late, in order.
    #[test]
    fn a_voter_allows_all_that_an_honest_leader_can_propose() {
        for seats in [1, 4, 13, 31] {
            let mut queues = Vec::from_iter((0..seats).map(|_| Allowance::of_queue(seats)));
            let (mut voter, began, mut total) = (Allowance::of_leader(seats), Instant::now(), 0);
            for tenths in 0..6000u32 {
                let at = |tenths: u32| began + Duration::from_millis(100) * tenths;
                let mut block = 0;
                for (queue, cost) in queues.iter_mut().zip([1, 9, 128, 2048].into_iter().cycle()) {
                    while queue.take(cost, at(tenths)) {
                        block += cost;
                    }
                }
                assert!(voter.take(block, at(tenths.next_multiple_of(80).max(80))), "{seats} seats, block {tenths}");
                total += block;
            }
            assert!(total >= 600 * 500, "{seats} seats got {total} through");
        }
    }
}
