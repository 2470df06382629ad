//! How long frames take to cross a link that is backed up.
//!
//! The sender foresees it from the bytes that are waiting and the rate that they get. But the narrow place may be further on,
//! where only the receiver can tell. So each message says when it was queued, and its *lag* is how much later it arrives than
//! the quickest did. The receiver tells the sender. A peer can make its own link's lag whatever it likes, and no other's.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use ledgerline_committee::{Class, PublicKey};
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
/// The quickest chunk counts for between one and two of these.
const WINDOW: Duration = Duration::from_secs(60);

/// The worst lag of late, and when that was.
#[derive(Clone, Copy)]
struct Peak(Duration, Instant);

impl Peak {
    fn at(self, now: Instant) -> Duration {
        self.0.mul_f64(0.5f64.powf((now - self.1).div_duration_f64(HALF_LIFE + 2 * self.0)))
    }
}

/// The lags of an endpoint's links, in either direction.
#[derive(Default)]
pub(crate) struct Lags(Mutex<BTreeMap<PublicKey, Lagging>>, Notify);

#[derive(Default)]
struct Lagging {
    peaks: BTreeMap<Class, Peak>,
    /// When bytes were last known to move.
    moved: Option<Instant>,
}

impl Lagging {
    /// A class must expect to wait as long as a more urgent one does just now. Those that nobody waits for lose nothing by
    /// going by the worst of late.
    fn of(&self, class: Class, now: Instant) -> Duration {
        let counts = |other: Class, peak: &Peak| other == class || class > Class::Job || now - peak.1 < HALF_LIFE;
        let peaks = self.peaks.range(..=class).filter(|(other, peak)| counts(**other, peak));
        peaks.map(|(_, peak)| peak.at(now)).max().unwrap_or_default()
    }
}

impl Lags {
    /// Notes a lag that has been measured.
    pub fn note(&self, peer: PublicKey, class: Class, lag: Duration) {
        self.raise(peer, class, lag, Some(Instant::now()));
    }

    /// Notes how long the bytes that are waiting will take at the rate that they are getting.
    pub fn foresee(&self, peer: PublicKey, class: Class, lag: Duration) {
        if lag >= LEAST {
            self.raise(peer, class, lag, None);
        }
    }

    fn raise(&self, peer: PublicKey, class: Class, lag: Duration, moved: Option<Instant>) {
        let (mut peers, now) = (lock(&self.0), Instant::now());
        if !peers.contains_key(&peer) {
            peers.retain(|_, lagging| lagging.of(Class::Background, now) >= LEAST);
        }
        let (lagging, lag) = (peers.entry(peer).or_default(), lag.min(LONGEST_LAG));
        let known = lagging.peaks.get(&class).map(|peak| peak.at(now)).unwrap_or_default();
        // A trifle does not make an old peak new.
        if 2 * lag >= known {
            lagging.peaks.insert(class, Peak(lag.max(known), now));
        }
        lagging.moved = lagging.moved.max(moved);
        self.1.notify_waiters();
    }

    pub async fn any(&self) {
        let noted = self.1.notified();
        if self.all(Class::Background).is_empty() {
            noted.await;
        }
    }

    pub fn all(&self, class: Class) -> BTreeMap<PublicKey, Duration> {
        let (mut peers, now) = (lock(&self.0), Instant::now());
        peers.retain(|_, lagging| lagging.of(Class::Background, now) >= LEAST);
        peers.iter().map(|(&peer, lagging)| (peer, lagging.of(class, now))).filter(|&(_, lag)| lag >= LEAST).collect()
    }

    pub fn noted(&self, peer: &PublicKey) -> Option<Instant> {
        lock(&self.0).get(peer)?.moved
    }
}

/// A chunk's stamp, and when it arrived.
#[derive(Clone, Copy)]
struct Crossing(Duration, Instant);

impl Crossing {
    /// How much longer it took than an earlier one.
    fn beyond(self, Self(stamp, came): Self) -> Duration {
        (stamp + (self.1 - came) - (self.1 - came) / DRIFT).saturating_sub(self.0)
    }
}

/// The quickest chunk of late on one connection, as with LEDBAT's base delay. An old one says nothing, since the sender's clock may
/// have stood still meanwhile.
#[derive(Default)]
pub(crate) struct Quickest {
    /// Since the last window began, and since the present one did.
    crossings: [Option<Crossing>; 2],
    window_ends: Option<Instant>,
}

impl Quickest {
    /// How much longer a chunk has taken.
    pub fn delay(&mut self, stamp: Duration, now: Instant) -> Duration {
        if self.window_ends <= Some(now) {
            *self = Self { crossings: [self.crossings[1], None], window_ends: Some(now + WINDOW) };
        }
        let crossing = Crossing(stamp, now);
        let [delay, _] = self.crossings.each_mut().map(|quickest| {
            quickest.take_if(|it| crossing.beyond(*it).is_zero());
            crossing.beyond(*quickest.get_or_insert(crossing))
        });
        delay
    }
}

/// Measures what arrives of one class on one connection.
#[derive(Clone, Copy)]
pub(crate) struct Gauge {
    peak: Peak,
    heard: Instant,
    told: Instant,
}

impl Gauge {
    pub fn new(now: Instant) -> Self {
        Self { peak: Peak(Duration::ZERO, now), heard: now, told: now }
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
        let (mut gauge, mut quickest) = (Gauge::new(start), Quickest::default());
        let told = messages.into_iter().filter_map(|(queued, came)| {
            let now = start + SECOND * came;
            let waited = quickest.delay(SECOND * (7000 + queued), now);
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
    fn a_rescues_lag_holds_for_jobs_only_while_it_lasts_and_never_for_uploads() {
        let start = Instant::now();
        let lagging = Lagging { peaks: [(Class::Rescue, Peak(100 * SECOND, start))].into(), moved: None };
        let lags = |now| Class::ALL.map(|class| !lagging.of(class, now).is_zero());
        assert_eq!(lags(start), [false, false, false, true, true, true, true, true]);
        assert_eq!(lags(start + HALF_LIFE), [false, false, false, true, false, true, true, true]);
    }

    #[test]
    fn a_clock_that_has_stood_still_is_forgotten_within_two_minutes_and_a_queue_then_shows_again() {
        for (at, stood) in [(1, 2), (59, 10), (60, 10), (500, 29)] {
            let (start, mut quickest) = (Instant::now(), Quickest::default());
            let mut delay = |stamp, came| quickest.delay(SECOND * stamp, start + SECOND * came);
            assert!((0..at).all(|second| delay(second, second).is_zero()));
            let last_late = (at..1000).filter(|&second| !delay(second, second + stood).is_zero()).max();
            assert!(last_late < Some(at + 120), "{last_late:?}");
            assert!(delay(1000, 1003 + stood) > 2 * SECOND);
        }
    }

    #[test]
    fn a_slow_clock_is_no_lag() {
        let start = Instant::now();
        let mut quickest = Quickest::default();
        assert!(
            (0..100_000).all(|second| quickest.delay(SECOND * second * 9999 / 10_000, start + SECOND * second) < LEAST)
        );
    }
}
