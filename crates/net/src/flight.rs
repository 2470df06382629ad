//! Bounds the bulk that one link has on its way. It touches no socket or clock.
//!
//! The [rate](crate::rate) is a guess until the line has been filled, and knows nothing of a queue that few peers see, such as
//! at a downlink. What is written cannot be overtaken, and on a narrow line the kernel's buffers alone hold most of a minute.
//! So a link has no more on its way than its peer has lately acknowledged, and to begin with a little, or what it has carried with ease. That doubles in each
//! round trip, as in TCP's slow start, until the queue is [`QUEUE`] long. A peer can slow its own link by it, and no other.
//!
//! Within that bound, the less urgent classes each have a [`Window`].

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_committee::Class;

use crate::frame::{Ack, Lane};
use crate::window::Window;

/// Acknowledged bytes fade, and count on average for this long and the round trip that they would have had without a queue.
const QUEUE: Duration = Duration::from_secs(1);
/// The bytes that a link may always have on their way. Four times as many still jam a line of 150 kbit/s.
const LEAST: usize = 4 << 10;
/// A link that has had more on its way with no queue to speak of may always have as much again, up to this.
const MOST_PROVEN: usize = 64 << 10;
const NO_QUEUE: Duration = Duration::from_millis(30);
/// A queue as long as this shows that the line is no longer what it was.
const LONG_QUEUE: Duration = Duration::from_millis(250);

/// Times are those of the stamps.
pub(crate) struct Flight {
    /// All bytes, of which short frames are acknowledged only now and then.
    written: u64,
    arrived: u64,
    /// The bulk that is on its way.
    chunks: VecDeque<Chunk>,
    bulk: usize,
    windows: [Option<Window>; Class::ALL.len()],
    /// Since when some bulk has been on its way, with no acknowledgement.
    since: Duration,
    /// The bulk that had arrived of late, as of the last acknowledgement.
    credit: usize,
    acknowledged: Duration,
    round_trip: Duration,
    proven: usize,
}

struct Chunk {
    /// What had been written, up to its end.
    end: u64,
    bytes: usize,
    class: Class,
    /// The bulk that was on its way with it.
    among: usize,
}

impl Flight {
    /// For one of the links to so many fellows.
    pub fn new(fellows: usize) -> Self {
        Self {
            written: 0,
            arrived: 0,
            chunks: VecDeque::new(),
            bulk: 0,
            windows: Class::ALL.map(|class| Window::of(class, fellows)),
            since: Duration::ZERO,
            credit: 0,
            acknowledged: Duration::ZERO,
            round_trip: Duration::ZERO,
            proven: 0,
        }
    }

    /// How many more bytes of each class's bulk may leave.
    pub fn room(&self, now: Duration) -> [usize; Class::ALL.len()] {
        let room = (self.proven.clamp(LEAST, MOST_PROVEN) + self.credit_at(now)).saturating_sub(self.bulk);
        self.windows.each_ref().map(|window| window.as_ref().map_or(room, |window| room.min(window.room())))
    }

    /// On a narrow line, what repairs are assured of on a usual one would leave jobs nothing.
    pub fn fit(&mut self, line: f64) {
        self.windows[Class::Repair as usize..].iter_mut().flatten().for_each(|window| window.fit(line));
    }

    fn credit_at(&self, now: Duration) -> usize {
        let age = now.saturating_sub(self.acknowledged).div_duration_f64(QUEUE + self.round_trip);
        (self.credit as f64 * (-age).exp()) as usize
    }

    pub fn note_written(&mut self, now: Duration, bytes: usize, lane: Lane) {
        if self.bulk == 0 {
            self.since = now;
        }
        self.written += bytes as u64;
        if lane.is_bulk() {
            self.bulk += bytes;
            self.chunks.push_back(Chunk { end: self.written, bytes, class: lane.class, among: self.bulk });
            self.windows[lane.class as usize].iter_mut().for_each(|window| window.note_written(bytes));
        }
    }

    /// `None` if those bytes were never written.
    pub fn acknowledge(&mut self, now: Duration, ack: Ack) -> Option<()> {
        self.arrived = self.arrived.checked_add(ack.bytes).filter(|&arrived| arrived <= self.written)?;
        (self.credit, self.acknowledged, self.since) = (self.credit_at(now), now, now);
        while let Some(Chunk { bytes, class, among, .. }) = self.chunks.pop_front_if(|chunk| chunk.end <= self.arrived)
        {
            self.bulk -= bytes;
            self.credit += bytes;
            if ack.delay <= NO_QUEUE {
                self.proven = self.proven.max(among);
            } else if ack.delay >= LONG_QUEUE {
                self.proven = 0;
            }
            self.windows[class as usize].iter_mut().for_each(|window| window.acknowledge(now, ack, bytes));
        }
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
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const BULK: Lane = Lane { band: 1, class: Class::Intake };
    const SHORT: Lane = Lane { band: 0, ..BULK };
    const INTAKE: usize = Class::Intake as usize;

    /// Sends all that it may for a minute, over a line of so many bytes a second. Gives the part of the line that it used, and the
    /// longest wait in its queue.
    fn fill(flight: &mut Flight, line: f64, round_trip: Duration) -> (f64, Duration) {
        let mut acks = VecDeque::<(Duration, Ack)>::new();
        let (mut free, mut sent, mut longest) = (Duration::ZERO, 0, Duration::ZERO);
        for now in (0..60_000).map(|ms| ms * MS) {
            while let Some((_, ack)) = acks.pop_front_if(|(due, _)| *due <= now) {
                flight.acknowledge(now, ack).unwrap();
            }
            while let bytes @ 1.. = flight.room(now)[INTAKE].min(16 << 10) {
                flight.note_written(now, bytes, BULK);
                free = free.max(now) + Duration::from_secs_f64(bytes as f64 / line);
                acks.push_back((free + round_trip, Ack { bytes: bytes as u64, stamp: now, delay: free - now }));
                (sent, longest) = (sent + bytes, longest.max(free - now));
            }
        }
        (sent as f64 / line / 60.0, longest)
    }

    #[test]
    fn one_link_fills_a_line_of_any_rate_and_length_and_never_queues_for_long() {
        for (line, round_trip) in [(7500.0, 60), (30e3, 2), (1e6, 700), (6e6, 60)] {
            let (used, wait) = fill(&mut Flight::new(21), line, round_trip * MS);
            assert!(used > 0.9 && wait < 3000 * MS, "{line}: {used}, {wait:?}");
        }
    }

    #[test]
    fn a_link_that_has_rested_begins_with_what_it_has_carried_without_a_queue() {
        let mut flight = Flight::new(21);
        let bursts = [(30_000, 100, LEAST), (20_000, 5, 20_000), (1 << 20, 5, MOST_PROVEN), (1 << 20, 300, LEAST)];
        for (minute, (bytes, delay_ms, then)) in (0..).zip(bursts) {
            let (stamp, delay) = (minute * 60_000 * MS, delay_ms * MS);
            flight.note_written(stamp, bytes, BULK);
            flight.acknowledge(stamp + 60 * MS + delay, Ack { bytes: bytes as u64, stamp, delay }).unwrap();
            assert!(flight.room(stamp + 400 * MS)[INTAKE] > bytes / 2);
            assert_eq!(flight.room(stamp + 20_000 * MS)[INTAKE], then);
        }
    }

    #[test]
    fn a_peer_that_has_acknowledged_all_the_bulk_owes_nothing_for_short_frames_behind_it() {
        let mut flight = Flight::new(21);
        flight.note_written(MS, 5000, BULK);
        flight.note_written(MS, 100, SHORT);
        flight.acknowledge(60 * MS, Ack { bytes: 5000, stamp: MS, delay: MS }).unwrap();
        assert_eq!(flight.silence(60_000 * MS), Duration::ZERO);
    }

    #[test]
    fn short_frames_take_no_room_and_what_was_never_written_is_not_acknowledged() {
        let mut flight = Flight::new(21);
        flight.note_written(MS, 100_000, SHORT);
        assert_eq!((flight.room(MS), flight.silence(9000 * MS)), (Flight::new(21).room(MS), Duration::ZERO));
        assert_eq!(flight.acknowledge(MS, Ack { bytes: 100_001, stamp: MS, delay: MS }), None);
    }

    #[test]
    fn one_class_on_its_way_takes_nothing_from_the_window_of_another() {
        let mut flight = Flight::new(21);
        flight.note_written(MS, 1 << 20, BULK);
        flight.acknowledge(60 * MS, Ack { bytes: 1 << 20, stamp: MS, delay: Duration::ZERO }).unwrap();
        let has_room = |flight: &Flight| [Class::Job, Class::Repair].map(|it| flight.room(61 * MS)[it as usize] > 0);
        flight.note_written(60 * MS, 60_000, Lane { class: Class::Job, ..BULK });
        assert_eq!(has_room(&flight), [false, true]);
        flight.note_written(60 * MS, 60_000, Lane { class: Class::Repair, ..BULK });
        flight.acknowledge(61 * MS, Ack { bytes: 60_000, stamp: 60 * MS, delay: Duration::ZERO }).unwrap();
        assert_eq!(has_room(&flight), [true, false]);
    }
}
