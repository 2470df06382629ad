//! Keeps one class's bulk on one link from building a queue. It touches no socket or clock.
//!
//! A sender's [rate](crate::rate) spares its own uplink, but many senders meet at one downlink. There every short frame waits
//! behind their bulk, or is lost with it. So a window follows the one-way delay that the receiver reports, as in LEDBAT (RFC 6817),
//! and shrinks in proportion to the excess, as in Swift (Kumar and others, 2020). A class that bears less delay gives way to one that
//! bears more. A peer can slow its own link by it, and no other. See journal/repairs-that-give-way.md.
//!
//! Only a *standing* queue counts, as in CoDel (RFC 8289): the least delay of over a window's chunks. A busy core or Wi-Fi delays
//! some chunks of every window, and sending less would not change that. See journal/standing-queues.md.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_committee::{Class, USUAL_RATE};

use crate::frame::{Ack, SHORTEST_CHUNK};
use crate::rate::chunk_at;

/// A window is sent in so many chunks, so that acknowledgements come all through a round trip.
const CHUNKS: usize = 3;
const LEAST: f64 = (CHUNKS * SHORTEST_CHUNK) as f64;
/// The bytes that a full window gains in every round trip, for each unit of its class's weight. That evens out those that share a line.
const STEP: f64 = 250.0;
/// The round trip that is assumed until one is known.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(60);
/// The assured rate holds for round trips of up to this, with their queues.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);

/// Times are those of the stamps.
pub(crate) struct Window {
    /// The queue that it bears.
    target: Duration,
    step: f64,
    /// The bytes a second that it sends whatever the delay. That may be of Wi-Fi, a busy receiver or a household's downloads.
    assured: f64,
    /// The part of that which this end's line can stand.
    narrowness: f64,
    size: f64,
    /// The bytes of the latest chunks, and the seconds that each was queued for.
    latest: VecDeque<(usize, f64)>,
    on_its_way: usize,
}

impl Window {
    /// For one of the links to so many fellows. Drivers wait for uploads, so those have none, and filler is there to find the queue.
    pub fn of(class: Class, fellows: usize) -> Option<Self> {
        // The assured parts of a usual line come to less than all of it, or a queue would feed itself.
        let (target_ms, share) = match class {
            Class::Control | Class::Intake | Class::Filler => return None,
            Class::TopUp | Class::Rescue => (40, 0.4),
            Class::Job => (25, 0.5),
            Class::Repair => (7, class.share_beside(Class::Job)),
            Class::Background => (4, 0.05),
        };
        let assured = share * USUAL_RATE as f64 / fellows.max(1) as f64;
        let step = STEP * f64::from(class.weight());
        // A job's step has its bulk on two links in three at most, and may be over before a window could grow.
        let at_first = if class == Class::Job { 1.5 * USUAL_RATE as f64 / fellows.max(1) as f64 } else { assured };
        let (size, target) = (LEAST.max(at_first * USUAL_ROUND_TRIP.as_secs_f64()), Duration::from_millis(target_ms));
        Some(Self { target, step, assured, narrowness: 1.0, size, latest: VecDeque::new(), on_its_way: 0 })
    }

    /// Learns the bytes a second of this end's line.
    pub fn fit(&mut self, line: f64) {
        self.narrowness = (line / USUAL_RATE as f64).min(1.0);
    }

    /// The longest chunk that may leave.
    pub fn room(&self) -> usize {
        let chunk = self.size as usize / CHUNKS;
        if self.on_its_way + chunk / 2 <= self.size as usize { chunk } else { 0 }
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.on_its_way += bytes;
    }

    /// Notes that a chunk has arrived.
    pub fn acknowledge(&mut self, now: Duration, ack: Ack, bytes: usize) {
        let was_full = self.on_its_way as f64 >= 0.75 * self.size;
        self.on_its_way -= bytes;
        let round_trip = now.saturating_sub(ack.stamp).max(Duration::from_micros(1));
        // A chunk's own time on two lines is no queue.
        let crossing = 2.0 * bytes.min(chunk_at(USUAL_RATE as f64)) as f64 / USUAL_RATE as f64;
        let queue = (ack.delay.min(round_trip).as_secs_f64() - crossing).max(0.0);
        let excess = (self.standing(bytes, queue) - self.target.as_secs_f64()) / round_trip.as_secs_f64();
        // Each chunk makes its part of a round trip's change.
        let mut change = if was_full { self.step / self.size } else { 0.0 };
        if excess > 0.0 {
            change -= excess.min(0.5);
        } else if was_full {
            change += (-excess).min(1.0);
        }
        let least = LEAST.max(self.assured * self.narrowness * round_trip.min(LONGEST_ROUND_TRIP).as_secs_f64());
        self.size = least.max(self.size + change * bytes as f64);
    }

    /// The queue that has outlasted a window. A pause at either end delays only what is on its way, however long it is.
    fn standing(&mut self, bytes: usize, queue: f64) -> f64 {
        self.latest.push_front((bytes, queue));
        let mut newer = 0;
        self.latest.retain(|(bytes, _)| {
            newer += bytes;
            newer - bytes <= self.size as usize
        });
        self.latest.iter().map(|&(_, queue)| queue).fold(queue, f64::min)
    }
}
