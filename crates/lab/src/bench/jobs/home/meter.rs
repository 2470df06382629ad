//! What the members use: bytes by their links' count, and CPU and memory by the kernel's.

use std::time::{Duration, Instant};

use serde::Serialize;

use super::links::{Direction, Links};
use crate::counters::{cpu_ticks, forget_peak, peak_memory};

/// A member that sends less than this in a second, and computes for less than this, is taken to be idle.
const IDLE_BYTES: f64 = 100e3;
const IDLE_CPU_SECONDS: f64 = 0.2;
/// A committee pauses for two before it makes masks for its chunks.
const IDLE_SECONDS: u32 = 4;

pub struct Meter<'a> {
    pub links: &'a Links,
    /// The nodes of each member's host.
    pub pids: Vec<Vec<u64>>,
}

pub struct Reading {
    at: Instant,
    traffic: Vec<[Direction; 2]>,
    /// Of each host's nodes. One that has gone has none.
    ticks: Vec<Vec<Option<u64>>>,
    /// Since the reading before.
    most_memory_bytes: u64,
}

/// What was used between two readings. Bytes include the headers of TLS, TCP and IP, and what TCP sent again.
#[derive(Clone, Copy, Serialize)]
pub struct Cost {
    pub seconds: f64,
    pub sent_bytes: PerMember,
    pub received_bytes: PerMember,
    pub dropped_bytes: PerMember,
    pub cpu_seconds: PerMember,
    /// The most that any one node held at once.
    pub most_memory_bytes: u64,
}

#[derive(Clone, Copy, Serialize)]
pub struct PerMember {
    pub mean: f64,
    pub most: f64,
    /// The first member's, which may have a slower link.
    pub first: f64,
}

impl Meter<'_> {
    pub fn read(&self) -> Reading {
        let all = || self.pids.iter().flatten();
        let most_memory_bytes = all().filter_map(|pid| peak_memory(pid).ok()).max().unwrap_or_default();
        all().for_each(|pid| _ = forget_peak(pid));
        Reading {
            at: Instant::now(),
            traffic: (0..self.pids.len()).map(|host| self.links.traffic(host)).collect(),
            ticks: self.pids.iter().map(|pids| pids.iter().map(cpu_ticks).collect()).collect(),
            most_memory_bytes,
        }
    }

    /// Does something, which every node must live through.
    pub fn watch<T>(&self, work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<(T, Cost)> {
        let before = self.read();
        let done = work()?;
        let cost = self.read().since(&before);
        self.pids.iter().flatten().try_for_each(|pid| peak_memory(pid).map(drop))?;
        Ok((done, cost))
    }

    /// Waits for some idle seconds in a row, or for `limit`. Returns what was used until then, as in making masks again.
    pub fn until_quiet(&self, limit: Duration) -> Cost {
        let first = self.read();
        let (mut last, mut idle) = (self.read(), 0);
        let mut used = last.since(&first);
        while first.at.elapsed() < limit && idle < IDLE_SECONDS {
            std::thread::sleep(Duration::from_secs(1));
            let next = self.read();
            let second = next.since(&last);
            last = Reading { most_memory_bytes: next.most_memory_bytes.max(last.most_memory_bytes), ..next };
            if second.sent_bytes.mean < IDLE_BYTES && second.cpu_seconds.mean < IDLE_CPU_SECONDS {
                idle += 1;
            } else {
                (idle, used) = (0, last.since(&first));
            }
        }
        used
    }
}

impl Reading {
    pub fn since(&self, earlier: &Self) -> Cost {
        let members = self.traffic.len();
        let per_member = |of: &dyn Fn(usize) -> f64| PerMember {
            mean: (0..members).map(of).sum::<f64>() / members as f64,
            most: (0..members).map(of).fold(0.0, f64::max),
            first: of(0),
        };
        let bytes = |of: fn([Direction; 2]) -> u64| {
            per_member(&|host| (of(self.traffic[host]) - of(earlier.traffic[host])) as f64)
        };
        let cpu_seconds = per_member(&|host| {
            let pairs = self.ticks[host].iter().zip(&earlier.ticks[host]);
            let ticks: u64 = pairs.filter_map(|(&now, &before)| now?.checked_sub(before?)).sum();
            ticks as f64 / rustix::param::clock_ticks_per_second() as f64
        });
        Cost {
            seconds: (self.at - earlier.at).as_secs_f64(),
            sent_bytes: bytes(|[up, _]| up.bytes),
            received_bytes: bytes(|[_, down]| down.bytes),
            dropped_bytes: bytes(|[up, down]| up.dropped_bytes + down.dropped_bytes),
            cpu_seconds,
            most_memory_bytes: self.most_memory_bytes,
        }
    }
}
