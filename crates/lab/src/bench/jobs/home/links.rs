//! When each packet arrives, and which are dropped. It touches no socket or clock.
//!
//! A packet waits for its sender's uplink, travels for half the round trip, and waits for its receiver's downlink. Each
//! direction of a link sends in order at its rate, and drops a packet that would wait longer than its queue allows.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// One host's link. The default has no cap and no delay.
#[derive(Clone, Copy, Default)]
pub struct Link {
    /// Each way.
    pub bytes_a_second: Option<f64>,
    pub round_trip: Duration,
    pub queue: Duration,
}

impl Link {
    /// A volunteer's: 50 Mbit/s.
    pub const HOME: Self =
        Self { bytes_a_second: Some(6.25e6), round_trip: Duration::from_millis(60), queue: Duration::from_millis(100) };
}

/// What one direction of a link has carried and dropped.
#[derive(Clone, Copy, Default)]
pub struct Direction {
    pub bytes: u64,
    pub dropped_bytes: u64,
    busy_until: Duration,
}

impl Direction {
    /// When the last byte of a packet has crossed, unless it is dropped.
    fn cross(&mut self, link: Link, now: Duration, bytes: u64) -> Option<Duration> {
        if self.busy_until > now + link.queue && link.bytes_a_second.is_some() {
            self.dropped_bytes += bytes;
            return None;
        }
        let sending = Duration::from_secs_f64(link.bytes_a_second.map_or(0.0, |rate| bytes as f64 / rate));
        self.busy_until = self.busy_until.max(now) + sending;
        self.bytes += bytes;
        Some(self.busy_until)
    }
}

#[derive(Default)]
struct Host {
    link: Link,
    up: Direction,
    down: Direction,
    /// Packets on their way here, with their sizes on the wire, by when they reach the downlink and then by number.
    travelling: BTreeMap<(Duration, u64), (u64, Vec<u8>)>,
    numbered: u64,
    /// Those in the downlink's queue, with when they leave it.
    queued: VecDeque<(Duration, Vec<u8>)>,
}

/// The links of all hosts. Times count from any one moment.
pub struct Links(Vec<Mutex<Host>>);

impl Links {
    pub fn new(hosts: usize) -> Self {
        Self((0..hosts).map(|_| Mutex::default()).collect())
    }

    pub fn set(&self, host: usize, link: Link) {
        self.host(host).link = link;
    }

    /// Takes a packet that is `bytes` long on the wire.
    pub fn send(&self, now: Duration, from: usize, to: usize, bytes: u64, packet: Vec<u8>) {
        let mut sender = self.host(from);
        let link = sender.link;
        let Some(sent) = sender.up.cross(link, now, bytes) else { return };
        drop(sender);
        let receiver = &mut *self.host(to);
        receiver.numbered += 1;
        receiver.travelling.insert((sent + link.round_trip / 2, receiver.numbered), (bytes, packet));
    }

    /// The next packet that has reached a host by `now`, and when it did.
    pub fn receive(&self, now: Duration, host: usize) -> Option<(Duration, Vec<u8>)> {
        let host = &mut *self.host(host);
        while let Some(first) = host.travelling.first_entry().filter(|first| first.key().0 <= now) {
            let ((reached, _), (bytes, packet)) = first.remove_entry();
            host.queued.extend(host.down.cross(host.link, reached, bytes).map(|due| (due, packet)));
        }
        host.queued.pop_front_if(|(due, _)| *due <= now)
    }

    /// A host's uplink and downlink.
    pub fn traffic(&self, host: usize) -> [Direction; 2] {
        let host = self.host(host);
        [host.up, host.down]
    }

    fn host(&self, host: usize) -> MutexGuard<'_, Host> {
        self.0[host].lock().expect("nothing panics while it holds a link")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    /// A packet of these tests takes it a millisecond.
    const LINK: Link =
        Link { bytes_a_second: Some(1e6), round_trip: Duration::from_millis(60), queue: Duration::from_millis(100) };

    fn three_hosts() -> Links {
        let links = Links::new(3);
        (0..3).for_each(|host| links.set(host, LINK));
        links
    }

    fn burst(links: &Links, at_ms: u32, from: usize, to: usize, packets: u8) {
        (0..packets).for_each(|number| links.send(at_ms * MS, from, to, 1000, vec![number]));
    }

    fn arrivals_ms(links: &Links, host: usize) -> Vec<u128> {
        std::iter::from_fn(|| links.receive(100_000 * MS, host)).map(|(due, _)| due.as_millis()).collect()
    }

    #[test]
    fn a_packet_takes_both_links_and_half_the_round_trip() {
        let links = three_hosts();
        burst(&links, 0, 0, 1, 1);
        assert_eq!(links.receive(31 * MS, 1), None);
        assert_eq!(links.receive(32 * MS, 2), None);
        assert_eq!(links.receive(32 * MS, 1), Some((32 * MS, vec![0])));
    }

    #[test]
    fn an_uplink_keeps_its_rate_after_a_rest_and_drops_what_its_queue_cannot_hold() {
        let links = three_hosts();
        burst(&links, 5000, 0, 1, 50);
        burst(&links, 5000, 0, 2, 150);
        assert_eq!(arrivals_ms(&links, 1), Vec::from_iter(5032..5082));
        assert_eq!(arrivals_ms(&links, 2), Vec::from_iter(5082..5133));
        let [up, down] = links.traffic(0);
        assert_eq!((up.bytes, up.dropped_bytes, down.bytes), (101_000, 99_000, 0));
    }

    #[test]
    fn senders_share_a_downlink_and_leave_its_uplink_free() {
        let links = three_hosts();
        for (from, to) in [(0, 2), (1, 2), (2, 0)] {
            burst(&links, 0, from, to, 10);
        }
        assert_eq!(arrivals_ms(&links, 2), Vec::from_iter(32..52));
        assert_eq!(arrivals_ms(&links, 0), Vec::from_iter(32..42));
    }

    #[test]
    fn a_slow_link_holds_back_only_its_own_packets() {
        let links = three_hosts();
        links.set(0, Link { bytes_a_second: Some(1e4), ..LINK });
        burst(&links, 0, 0, 2, 1);
        burst(&links, 1, 1, 2, 1);
        assert_eq!(arrivals_ms(&links, 2), [33, 131]);
        burst(&links, 0, 2, 0, 5);
        assert_eq!(arrivals_ms(&links, 0), [131, 231]);
        assert_eq!(links.traffic(0)[1].dropped_bytes, 3000);
    }

    #[test]
    fn with_no_cap_everything_arrives_at_once_and_in_order() {
        let links = Links::new(2);
        burst(&links, 1, 0, 1, 200);
        (0..200).for_each(|number| assert_eq!(links.receive(MS, 1), Some((MS, vec![number]))));
    }
}
