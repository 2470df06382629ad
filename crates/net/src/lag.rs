//! How long frames take to cross a link that is backed up.
//!
//! Only the receiver can tell, since much of a queue is in the sender's kernel or modem. So each message says when it was
//! queued, by its sender's clock, and its *lag* is how much later it arrives than the quickest did, as in LEDBAT (RFC 6817).
//! The receiver tells the sender. A peer can make its own link's lag whatever it likes, and no other's.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use ledgerline_committee::PublicKey;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::lock;

/// Less is no lag.
const LEAST: Duration = Duration::from_millis(250);
/// No link lags by more.
pub const LONGEST_LAG: Duration = Duration::from_secs(300);
/// The most that a silence adds to a link's lag, besides doubling it. A pause or an outage makes no link narrow.
const SILENCE: Duration = Duration::from_millis(400);
/// A lag is half forgotten after this long, and twice its own length. It must last from one bulky step to the next.
const HALF_LIFE: Duration = Duration::from_secs(5);
/// What is yet to come of a frame counts for at most this many times the lag that has been seen.
const FORESIGHT: u32 = 8;
/// Two clocks part by less than one in so many.
const DRIFT: u32 = 2000;

/// The worst lag of late, and when that was.
#[derive(Clone, Copy)]
struct Peak(Duration, Instant);

impl Peak {
    fn at(self, now: Instant) -> Duration {
        self.0.mul_f64(0.5f64.powf((now - self.1).div_duration_f64(HALF_LIFE + 2 * self.0)))
    }
}

/// The lags of an endpoint's links, in either direction, each with when its bytes were last known to move.
#[derive(Default)]
pub(crate) struct Lags(Mutex<BTreeMap<PublicKey, Peak>>, Notify);

impl Lags {
    pub fn note(&self, peer: PublicKey, lag: Duration) {
        let (mut peaks, now) = (lock(&self.0), Instant::now());
        let known = peaks.get(&peer).map(|peak| peak.at(now));
        if known.is_none() {
            peaks.retain(|_, peak| peak.at(now) >= LEAST);
        }
        peaks.insert(peer, Peak(lag.min(LONGEST_LAG).max(known.unwrap_or_default()), now));
        self.1.notify_waiters();
    }

    pub async fn any(&self) {
        let noted = self.1.notified();
        if self.all().is_empty() {
            noted.await;
        }
    }

    pub fn all(&self) -> BTreeMap<PublicKey, Duration> {
        let (mut peaks, now) = (lock(&self.0), Instant::now());
        peaks.retain(|_, peak| peak.at(now) >= LEAST);
        peaks.iter().map(|(&peer, peak)| (peer, peak.at(now))).collect()
    }

    pub fn noted(&self, peer: &PublicKey) -> Option<Instant> {
        lock(&self.0).get(peer).map(|peak| peak.1)
    }
}

/// Measures what arrives on one connection.
pub(crate) struct Gauge {
    /// The stamp of the message that was quickest, and when that began to arrive.
    quickest: Option<(u64, Instant)>,
    peak: Peak,
    heard: Instant,
    told: Instant,
}

impl Gauge {
    pub fn new(now: Instant) -> Self {
        Self { quickest: None, peak: Peak(Duration::ZERO, now), heard: now, told: now }
    }

    /// How long a message that begins to arrive has been kept waiting. Its stamp is in milliseconds.
    pub fn waited(&mut self, stamp: u64, now: Instant) -> Duration {
        let waited = self.quickest.map_or(Duration::ZERO, |(first, came)| {
            let apart = Duration::from_millis(stamp.abs_diff(first).min(u32::MAX.into()));
            let since = now - came - (now - came) / DRIFT;
            if stamp < first { since + apart } else { since.saturating_sub(apart) }
        });
        if waited.is_zero() {
            self.quickest = Some((stamp, now));
        }
        waited
    }

    /// Notes that bytes have come which were so long on their way, and that the rest of their frame will take about so long.
    /// Now and then it returns the lag, if there is one.
    pub fn note(&mut self, took: Duration, rest: Duration, now: Instant) -> Option<Duration> {
        let silence = now - std::mem::replace(&mut self.heard, now);
        if took < LEAST {
            return None;
        }
        let known = self.peak.at(now);
        let lag = took.min(known + silence.min(SILENCE + known)).min(LONGEST_LAG);
        self.peak = Peak(lag.max(known), now);
        (lag >= LEAST && now - self.told >= LEAST).then(|| {
            self.told = now;
            lag + rest.min(FORESIGHT * known)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The worst lag that is told of messages that were queued, and came, at these seconds.
    fn lag(messages: impl IntoIterator<Item = (u32, u32)>) -> u64 {
        let start = Instant::now();
        let mut gauge = Gauge::new(start);
        let told = messages.into_iter().filter_map(|(queued, came)| {
            let now = start + SECOND * came;
            let waited = gauge.waited(7_000_000 + 1000 * u64::from(queued), now);
            gauge.note(waited, Duration::ZERO, now)
        });
        told.max().unwrap_or_default().as_secs_f64().round() as u64
    }

    #[test]
    fn a_link_lags_while_its_queue_drains_and_not_for_being_busy_or_for_a_pause() {
        assert!((25..=40).contains(&lag((0..=40).map(|came| (0, came)))));
        assert_eq!(lag((0..10_000).map(|second| (second, second))), 0);
        assert_eq!(lag((0..100).map(|queued| (queued, if queued < 10 { queued } else { 100 }))), 0);
    }

    #[test]
    fn a_slow_clock_is_no_lag() {
        let start = Instant::now();
        let mut gauge = Gauge::new(start);
        assert!(
            (0..100_000).all(|second| gauge.waited(u64::from(second) * 9999 / 10, start + SECOND * second) < LEAST)
        );
    }
}
