//! Decides whose chunk leaves next, and when, for all of an endpoint's links.
//!
//! Chunks leave at the [rate](crate::rate) of the uplink, so what has to wait does so here, where it can be overtaken, and not in
//! the kernel or the modem. Turns go by start-time fair queueing (Goyal, Vin and Cheng, 1996): first among classes, by weight,
//! then evenly among a class's bands of length, and then to each peer in turn. A class or band that sends little waits for one
//! chunk. Replies count as three more classes, by the caller's standing, so no caller can take more than that share.
//! The bulk of repairs and background work keeps its class even in a reply. No turn is withheld while the line is free:
//! see journal/lines-that-never-idle.md.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use ledgerline_committee::{Class, PublicKey, USUAL_RATE};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::frame::{Ack, BANDS, LONGEST_CHUNK, Lane};
use crate::lag::Lags;
use crate::outlet::Outlet;
use crate::rate::{Estimator, ROUND, chunk_at};
use crate::{Config, lock};

/// Of replies to nodes, clients and strangers.
const REPLY_WEIGHTS: [u32; 3] = [8, 8, 4];
const SHARES: usize = Class::ALL.len() + REPLY_WEIGHTS.len();
/// How much unused time may be made up for. Timers are late, and short messages should go at once on a quiet line.
const BURST: Duration = Duration::from_millis(12);

pub(crate) struct Sender {
    /// The volunteer's limit, in bytes a second.
    cap: Option<f64>,
    lags: Arc<Lags>,
    line: Mutex<Line>,
    held_back: Notify,
}

struct Line {
    estimator: Option<Estimator>,
    /// When all that has had its turn will have left.
    free: Instant,
    /// Since when it has had no rest.
    busy_since: Instant,
    waiting: Turns<(Weak<Outlet>, Lane)>,
    /// When the turns that wait will next be looked at.
    alarm: Option<Instant>,
}

impl Sender {
    pub fn new(config: &Config, lags: Arc<Lags>) -> Self {
        let now = Instant::now();
        let line = Line {
            estimator: config.liars.map(Estimator::new),
            free: now,
            busy_since: now,
            waiting: Turns::default(),
            alarm: None,
        };
        Self { cap: config.upload.map(|cap| cap.get() as f64), lags, line: line.into(), held_back: Notify::new() }
    }

    /// Asks for one turn for each of some lanes. They get it before this returns, if the line is free.
    pub fn ask(&self, outlet: &Arc<Outlet>, lanes: Vec<Lane>) {
        if lanes.is_empty() || (outlet.peer.is_local() && self.cap.is_none()) {
            return lanes.into_iter().for_each(|lane| _ = outlet.outbox.take_turn(lane, LONGEST_CHUNK));
        }
        let mut line = lock(&self.line);
        for lane in lanes {
            let caller = outlet.caller.filter(|_| !lane.yields());
            let share = caller.map_or(lane.class as usize, |standing| Class::ALL.len() + standing as usize);
            line.waiting.queues[share][lane.band].push_back((Arc::downgrade(outlet), lane));
        }
        if self.give_turns(&mut line).is_some_and(|next| line.alarm.is_none_or(|alarm| next < alarm)) {
            self.held_back.notify_one();
        }
    }

    /// Gives the turns that had to wait.
    pub async fn run(&self) {
        loop {
            let alarm = {
                let line = &mut *lock(&self.line);
                line.alarm = self.give_turns(line);
                line.alarm
            };
            match alarm {
                Some(alarm) => _ = timeout_at(alarm, self.held_back.notified()).await,
                None => self.held_back.notified().await,
            }
        }
    }

    pub fn acknowledge(&self, now: Duration, peer: PublicKey, ack: Ack) {
        if let Some(estimator) = &mut lock(&self.line).estimator {
            // No queue is longer than the whole round trip. Such a delay comes of a clock that stood still, as in a suspend.
            let delay = if ack.delay > now.saturating_sub(ack.stamp) { Duration::ZERO } else { ack.delay };
            estimator.acknowledge(now, peer, Ack { delay, ..ack });
        }
    }

    pub fn set_sounding(&self, is_sounding: bool) {
        lock(&self.line).estimator.iter_mut().for_each(|estimator| estimator.is_sounding = is_sounding);
    }

    /// In bytes a second, if it keeps to any.
    pub fn capacity(&self) -> Option<f64> {
        lock(&self.line).estimator.iter().map(Estimator::capacity).chain(self.cap).reduce(f64::min)
    }

    fn rate_of(&self, line: &Line) -> Option<f64> {
        line.estimator.iter().map(Estimator::rate).chain(self.cap).reduce(f64::min)
    }

    /// Returns when to go on, if some are left waiting.
    fn give_turns(&self, line: &mut Line) -> Option<Instant> {
        let (now, rate) = (Instant::now(), self.rate_of(line));
        loop {
            let (share, band) = line.waiting.next()?;
            if line.free > now {
                // Their windows keep the queue too short for the estimator to see, so their bursts would raise the rate without end.
                let wants_more = !yields(share, band) || now - line.busy_since >= ROUND;
                if let Some(estimator) = line.estimator.as_mut().filter(|_| rate != self.cap && wants_more) {
                    estimator.note_held_back();
                }
                return Some(line.free);
            }
            let fraction = line.waiting.fraction_of_one(share);
            let bytes = line.waiting.serve(share, band, |(outlet, lane)| {
                let Some(outlet) = outlet.upgrade() else { return 0 };
                let enough = chunk_at(rate.unwrap_or(USUAL_RATE as f64)).min(outlet.longest_turn(lane));
                let (bytes, left) = outlet.outbox.take_turn(lane, enough);
                outlet.outbox.wake();
                if let (Some(rate), None) = (rate, outlet.caller)
                    && lane.class != Class::Filler
                {
                    let wait = Duration::from_secs_f64(left as f64 / (rate * fraction));
                    self.lags.foresee(outlet.peer.key, lane.class, wait);
                }
                bytes
            });
            if let Some(rate) = rate {
                if line.free < now - BURST {
                    line.busy_since = now;
                }
                line.free = line.free.max(now - BURST) + Duration::from_secs_f64(bytes as f64 / rate);
            }
        }
    }
}

fn yields(share: usize, band: usize) -> bool {
    Class::ALL.get(share).is_some_and(|&class| Lane { band, class }.yields())
}

fn weight(share: usize) -> u32 {
    Class::ALL.get(share).map_or_else(|| REPLY_WEIGHTS[share - Class::ALL.len()], |class| class.weight())
}

/// Those who wait, by share and band.
struct Turns<T> {
    queues: [[VecDeque<T>; BANDS]; SHARES],
    shares: Tags<SHARES>,
    bands: [Tags<BANDS>; SHARES],
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self { queues: Default::default(), shares: Tags::EVEN, bands: [Tags::EVEN; SHARES] }
    }
}

impl<T> Turns<T> {
    fn next(&self) -> Option<(usize, usize)> {
        let is_ready = |share: usize, band: usize| !self.queues[share][band].is_empty();
        let share = self.shares.next(|share| (0..BANDS).any(|band| is_ready(share, band)))?;
        Some((share, self.bands[share].next(|band| is_ready(share, band))?))
    }

    /// Gives the first of a queue its turn, and charges for the bytes that it sends.
    fn serve(&mut self, share: usize, band: usize, send: impl FnOnce(T) -> usize) -> usize {
        let bytes = self.queues[share][band].pop_front().map_or(0, send);
        self.shares.charge(share, (bytes as u64).div_ceil(weight(share).into()));
        self.bands[share].charge(band, bytes as u64);
        bytes
    }

    fn count(&self, share: usize) -> usize {
        self.queues[share].iter().map(VecDeque::len).sum()
    }

    /// About how much of the line one of those who wait in a share is getting.
    fn fraction_of_one(&self, share: usize) -> f64 {
        let all: u32 = (0..SHARES).filter(|&share| self.count(share) > 0).map(weight).sum();
        f64::from(weight(share)) / f64::from(all) / self.count(share) as f64
    }
}

/// The virtual time at which each of N queues may next start.
#[derive(Clone, Copy)]
struct Tags<const N: usize> {
    starts: [u64; N],
    now: u64,
}

impl<const N: usize> Tags<N> {
    const EVEN: Self = Self { starts: [0; N], now: 0 };

    fn next(&self, is_waiting: impl Fn(usize) -> bool) -> Option<usize> {
        (0..N).filter(|&queue| is_waiting(queue)).min_by_key(|&queue| self.starts[queue].max(self.now))
    }

    fn charge(&mut self, queue: usize, cost: u64) {
        self.now = self.now.max(self.starts[queue]);
        self.starts[queue] = self.now + cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOB: usize = Class::Job as usize;

    /// Gives turns to those who always want another, and counts them by share.
    fn saturate(turns: &mut Turns<()>, count: u32) -> [u32; SHARES] {
        let mut served = [0; SHARES];
        for _ in 0..count {
            let (share, band) = turns.next().unwrap();
            turns.serve(share, band, |()| 16 << 10);
            turns.queues[share][band].push_back(());
            served[share] += 1;
        }
        served
    }

    #[test]
    fn each_class_gets_its_weight_however_many_links_another_has() {
        let (mut turns, weights) = (Turns::default(), std::array::from_fn(weight));
        (0..SHARES).for_each(|share| turns.queues[share][3].push_back(()));
        (0..BANDS).for_each(|band| turns.queues[SHARES - 1][band].extend([(); 500]));
        assert_eq!(saturate(&mut turns, weights.iter().sum()), weights);
    }

    #[test]
    fn a_short_frame_goes_next_and_a_class_saves_nothing_up_by_resting() {
        let mut turns = Turns::default();
        turns.queues[JOB][2].extend([(); 21]);
        for share in 0..SHARES {
            saturate(&mut turns, 100);
            turns.queues[share][0].push_back(());
            assert_eq!(turns.next(), Some((share, 0)));
            turns.serve(share, 0, |()| 100);
        }
        turns.queues[Class::Repair as usize][2].push_back(());
        assert_eq!(saturate(&mut turns, 30)[JOB], 20);
    }

    #[test]
    fn delays_that_are_longer_than_their_round_trips_do_not_slow_the_sender() {
        let sender = Sender::new(&Config { liars: Some(0), ..Config::default() }, Arc::default());
        let (before, round_trip) = (sender.capacity(), Duration::from_millis(60));
        for stamp in (0..1000).map(|turn| round_trip * turn) {
            let ack = Ack { bytes: 300, stamp, delay: Duration::from_secs(10) };
            sender.acknowledge(stamp + round_trip, PublicKey([0; 32]), ack);
        }
        assert_eq!(sender.capacity(), before);
    }
}
