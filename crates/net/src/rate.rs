//! Finds the rate of the uplink that all of a node's links share. It touches no socket or clock.
//!
//! TCP keeps each link from overrunning its path, but twenty links together overflow the modem's queue. So receivers
//! acknowledge chunks with their one-way delay, as in LEDBAT (RFC 6817). While most peers report a queue, bytes are acknowledged
//! as fast as the line carries them. As in BBR, the best such rate of late is taken for the line's, and the sender goes a little
//! under it, and then creeps up until a queue shows again. Delay alone lowers nothing, since a busy receiver causes it too.
//!
//! Nothing here waits for an acknowledgement. Liars who withhold theirs can lower the measure by their part of the traffic, and
//! false ones can at worst leave the queue to TCP. See journal/one-sender.md.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_committee::{PublicKey, USUAL_RATE};

use crate::frame::{Ack, LONGEST_CHUNK, SHORTEST_CHUNK};

/// A longer delay, beyond a chunk's own time on two lines, is a queue.
const TARGET: Duration = Duration::from_millis(12);
/// While the line is [sounded](crate::sounding), only a queue counts that is longer than any [window](crate::window) keeps at a downlink.
const SOUNDING_TARGET: Duration = Duration::from_millis(60);
/// How long a chunk should keep the line, and so how long an urgent frame waits for its turn.
const CHUNK_TIME: Duration = Duration::from_micros(2700);
/// The least time over which acknowledgements are counted.
pub(crate) const ROUND: Duration = Duration::from_millis(80);
/// For how many rounds a measure counts.
const MEMORY: usize = 12;
/// For how long it counts as more than the usual line. Twenty links that overrun a line by far spend seconds on their losses.
const FAST_MEMORY: Duration = Duration::from_secs(2);
/// Only a line that has become slower has such a queue, so earlier measures no longer count.
const LONG_QUEUE: Duration = Duration::from_millis(250);
/// The part of the line's rate at which a queue is drained.
const DRAINING: f64 = 0.9;
/// Rates that differ by less than this part are taken for the same.
const TOLERANCE: f64 = 0.03;
/// By what part the rate first grows in a round, and how that grows while there is no sign of a queue, up to doubling.
const FIRST_STEP: f64 = 0.03;
const ACCELERATION: f64 = 1.4;
/// In bytes a second. It starts under the usual line's rate, because TCP takes seconds to recover from one overflow.
pub(crate) const FIRST_RATE: f64 = DRAINING * USUAL_RATE as f64;
const LEAST_RATE: f64 = 4096.0;

/// The length of a chunk at a rate.
pub(crate) fn chunk_at(rate: f64) -> usize {
    ((rate * CHUNK_TIME.as_secs_f64()) as usize).clamp(SHORTEST_CHUNK, LONGEST_CHUNK)
}

/// Times are those of the stamps. Rates are in bytes a second.
pub(crate) struct Estimator {
    pub is_sounding: bool,
    liars: usize,
    rate: f64,
    step: f64,
    /// What was written before this says nothing of the present rate.
    changed: Duration,
    was_held_back: bool,
    round: Option<Round>,
    /// The rates at which the latest rounds were acknowledged, and when those ended.
    measures: VecDeque<(f64, Duration)>,
}

struct Round {
    began: Duration,
    latest: Duration,
    bytes: u64,
    /// Each peer's last word.
    delays: BTreeMap<PublicKey, Duration>,
}

impl Estimator {
    pub fn new(liars: usize) -> Self {
        let (is_sounding, changed, was_held_back, round, measures) = Default::default();
        Self { is_sounding, liars, rate: FIRST_RATE, step: FIRST_STEP, changed, was_held_back, round, measures }
    }

    /// How fast to send.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// What the line is thought to carry.
    pub fn capacity(&self) -> f64 {
        self.rate.max(self.best_measure())
    }

    /// Notes that a chunk had to wait for the rate. Only then is a higher one worth trying.
    pub fn note_held_back(&mut self) {
        self.was_held_back = true;
    }

    pub fn acknowledge(&mut self, now: Duration, peer: PublicKey, ack: Ack) {
        // A chunk that was written well after the one before it arrived shows that the line has rested.
        let rest = ack.delay + 2 * self.target();
        if let Some(round) = self.round.take_if(|round| now > round.latest + rest)
            && self.common_delay(&round).is_some_and(|delay| delay <= self.target())
        {
            self.grow(&round);
        }
        let Some(round) = &mut self.round else {
            let round = Round { began: now, latest: now, bytes: 0, delays: BTreeMap::new() };
            self.round = (ack.stamp >= self.changed).then_some(round);
            return;
        };
        round.latest = round.latest.max(now);
        round.bytes += ack.bytes;
        if ack.stamp >= self.changed {
            round.delays.insert(peer, ack.delay);
        }
        let enough = (3 * self.liars * chunk_at(self.rate)) as u64;
        // Behind a long queue, acknowledgements come in bunches.
        let length = ROUND.max(ack.delay);
        if let Some(round) = self.round.take_if(|round| round.latest - round.began >= length && round.bytes >= enough) {
            self.conclude(&round);
        }
    }

    fn conclude(&mut self, round: &Round) {
        let measure = round.bytes as f64 / (round.latest - round.began).as_secs_f64();
        // A round in which there was little to send says nothing of the line, and must not push out those that do.
        if self.common_delay(round) > Some(self.target()) || measure > DRAINING * self.rate.min(USUAL_RATE as f64) {
            self.remember(measure, round.latest);
        }
        let keeps_up = measure > self.rate * (1.0 - TOLERANCE);
        let Some(queue) = self.common_delay(round) else {
            if measure > self.rate * DRAINING {
                self.grow(round);
            }
            return;
        };
        if queue > self.target() && !keeps_up {
            // A line that was any slower would have a longer queue by now. But TCP may not have let much more than the usual out.
            let least = self.rate.min(USUAL_RATE as f64) * ROUND.div_duration_f64(ROUND + queue);
            if queue > LONG_QUEUE {
                self.measures.truncate(1);
            }
            self.step = FIRST_STEP;
            self.set(round.latest, (DRAINING * self.best_measure()).clamp(least, self.rate));
        } else if queue <= self.target() || measure < self.rate * (1.0 + TOLERANCE) {
            // A queue that neither grows nor drains is somebody else's.
            self.grow(round);
        }
    }

    fn remember(&mut self, measure: f64, now: Duration) {
        // After a loss, all that waited behind it is acknowledged at once.
        self.measures.push_front((measure.min(self.capacity()), now));
        self.measures.truncate(MEMORY);
        for (stale, _) in self.measures.iter_mut().filter(|(_, ended)| *ended + FAST_MEMORY < now) {
            *stale = stale.min(USUAL_RATE as f64);
        }
    }

    fn best_measure(&self) -> f64 {
        self.measures.iter().map(|(measure, _)| *measure).fold(0.0, f64::max)
    }

    fn target(&self) -> Duration {
        let queue = if self.is_sounding { SOUNDING_TARGET } else { TARGET };
        queue + Duration::from_secs_f64(2.0 * chunk_at(self.rate) as f64 / self.rate)
    }

    /// The delay that two thirds of the peers have had, and more than may lie. A few with narrow lines of their own are left to TCP.
    fn common_delay(&self, round: &Round) -> Option<Duration> {
        let mut delays = Vec::from_iter(round.delays.values().copied());
        delays.sort();
        delays.iter().copied().nth_back(self.liars.max(2 * delays.len().saturating_sub(1) / 3))
    }

    fn grow(&mut self, round: &Round) {
        if self.was_held_back {
            self.set(round.latest, self.rate * (1.0 + self.step));
            if self.common_delay(round) <= Some(self.target() / 2) {
                self.step = (self.step * ACCELERATION).min(1.0);
            }
        }
    }

    fn set(&mut self, now: Duration, rate: f64) {
        (self.rate, self.changed, self.was_held_back) = (rate.max(LEAST_RATE), now, false);
        tracing::trace!(rate = self.rate as u64, "pacing");
    }
}
