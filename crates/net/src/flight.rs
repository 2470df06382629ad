//! Bounds the bulk that one link has on its way. It touches no socket or clock.
//!
//! The [rate](crate::rate) is a guess until the line has been filled, and knows nothing of a queue that few peers see, such as
//! at a downlink. What is written cannot be overtaken, and on a narrow line the kernel's buffers alone hold most of a minute.
//! So a link has no more on its way than its peer has lately acknowledged, and a little to begin with. That doubles in each
//! round trip, as in TCP's slow start, until the queue is [`QUEUE`] long. A peer can slow its own link by it, and no other.

use std::time::Duration;

use crate::frame::Ack;

/// Acknowledged bytes fade, and count on average for this long and the round trip that they would have had without a queue.
const QUEUE: Duration = Duration::from_secs(1);
/// The bytes that a link may always have on their way. Four times as many still jam a line of 150 kbit/s.
const LEAST: u64 = 4 << 10;

/// Times are those of the stamps.
#[derive(Default)]
pub(crate) struct Flight {
    unacknowledged: u64,
    /// How much of that is bulk, at most. Short frames are acknowledged only now and then.
    bulk: u64,
    /// What has been written since the last bulk.
    trailing: u64,
    /// Since when some bulk has been on its way, with no acknowledgement.
    since: Duration,
    /// The bulk that had arrived of late, as of the last acknowledgement.
    credit: u64,
    acknowledged: Duration,
    round_trip: Duration,
}

impl Flight {
    /// How many more bytes of bulk may leave.
    pub fn room(&self, now: Duration) -> usize {
        (LEAST + self.credit_at(now)).saturating_sub(self.bulk) as usize
    }

    fn credit_at(&self, now: Duration) -> u64 {
        let age = now.saturating_sub(self.acknowledged).div_duration_f64(QUEUE + self.round_trip);
        (self.credit as f64 * (-age).exp()) as u64
    }

    pub fn note_written(&mut self, now: Duration, bytes: u64, is_bulk: bool) {
        if self.bulk == 0 {
            self.since = now;
        }
        self.unacknowledged += bytes;
        (self.bulk, self.trailing) = if is_bulk { (self.bulk + bytes, 0) } else { (self.bulk, self.trailing + bytes) };
    }

    /// `None` if those bytes were never written.
    pub fn acknowledge(&mut self, now: Duration, ack: Ack) -> Option<()> {
        self.unacknowledged = self.unacknowledged.checked_sub(ack.bytes)?;
        let arrived = self.bulk.saturating_sub(self.unacknowledged.saturating_sub(self.trailing));
        (self.bulk, self.since) = (self.bulk - arrived, now);
        (self.credit, self.acknowledged) = (self.credit_at(now) + arrived, now);
        self.round_trip = QUEUE.min(now.saturating_sub(ack.stamp).saturating_sub(ack.delay));
        Some(())
    }

    /// For how long the peer has acknowledged nothing, though it should have.
    pub fn silence(&self, now: Duration) -> Duration {
        if self.bulk == 0 { Duration::ZERO } else { now.saturating_sub(self.since) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Sends all that it may for a minute, over a line of so many bytes a second. Gives the part of the line that it used, and the
    /// longest wait in its queue.
    fn fill(flight: &mut Flight, line: f64, round_trip: Duration) -> (f64, Duration) {
        let mut acks = VecDeque::<(Duration, Ack)>::new();
        let (mut free, mut sent, mut longest) = (Duration::ZERO, 0, Duration::ZERO);
        for now in (0..60_000).map(|ms| ms * MS) {
            while let Some((_, ack)) = acks.pop_front_if(|(due, _)| *due <= now) {
                flight.acknowledge(now, ack).unwrap();
            }
            while let bytes @ 1.. = flight.room(now).min(16 << 10) as u64 {
                flight.note_written(now, bytes, true);
                free = free.max(now) + Duration::from_secs_f64(bytes as f64 / line);
                acks.push_back((free + round_trip, Ack { bytes, stamp: now, delay: free - now }));
                (sent, longest) = (sent + bytes, longest.max(free - now));
            }
        }
        (sent as f64 / line / 60.0, longest)
    }

    #[test]
    fn one_link_fills_a_line_of_any_rate_and_length_and_never_queues_for_long() {
        for (line, round_trip) in [(7500.0, 60), (30e3, 2), (1e6, 700), (6e6, 60)] {
            let (used, wait) = fill(&mut Flight::default(), line, round_trip * MS);
            assert!(used > 0.9 && wait < 3000 * MS, "{line}: {used}, {wait:?}");
        }
    }

    #[test]
    fn a_link_that_has_rested_begins_anew() {
        let mut flight = Flight::default();
        flight.note_written(MS, 1 << 20, true);
        flight.acknowledge(60 * MS, Ack { bytes: 1 << 20, stamp: MS, delay: Duration::ZERO }).unwrap();
        assert!(flight.room(100 * MS) > 1 << 19);
        assert_eq!(flight.room(20_000 * MS), Flight::default().room(MS));
    }

    #[test]
    fn a_peer_that_has_acknowledged_all_the_bulk_owes_nothing_for_short_frames_behind_it() {
        let mut flight = Flight::default();
        flight.note_written(MS, 5000, true);
        flight.note_written(MS, 100, false);
        flight.acknowledge(60 * MS, Ack { bytes: 5000, stamp: MS, delay: MS }).unwrap();
        assert_eq!(flight.silence(60_000 * MS), Duration::ZERO);
    }

    #[test]
    fn short_frames_take_no_room_and_what_was_never_written_is_not_acknowledged() {
        let mut flight = Flight::default();
        flight.note_written(MS, 100_000, false);
        assert_eq!((flight.room(MS), flight.silence(9000 * MS)), (Flight::default().room(MS), Duration::ZERO));
        assert_eq!(flight.acknowledge(MS, Ack { bytes: 100_001, stamp: MS, delay: MS }), None);
    }
}
