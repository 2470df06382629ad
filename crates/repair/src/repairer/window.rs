//! How many parts a leader has under way.
//!
//! A part uses a few members' links at a time, and spends round trips on its checks, and seconds on any member that pauses. Meanwhile
//! the others must keep the links busy. So the window is as wide as a member's memory allows, however long parts take.
//! It is narrower on narrow lines, and while links have long queues. Jobs would wait in those, and one failure would waste many minutes.
//! See journal/mending-a-storm.md.

use std::time::Duration;

use ledgerline_committee::budget::Use;
use ledgerline_committee::{Class, USUAL_RATE};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout};

/// The memory for parts at each member. That is 24 whole ones, which keep a usual line busy for 12 s.
const MEMORY: usize = Use::Work(Class::Repair).share().room;
/// Senders and kings wait for each other, so with one part every link would be idle for half the time.
const FEWEST: usize = 2;
/// Beyond this lag it narrows in proportion. A pause makes no lag, so it stays wide while links stand idle.
const FULL: Duration = Duration::from_secs(6);
/// It opens in this time, slowly at first, or parts would set out together and end together. A lag is known only as it grows, so the time
/// that it accounts for does not count.
const OPENING: Duration = Duration::from_secs(5);
/// How often a part that waits looks whether it has widened.
const LOOK: Duration = Duration::from_millis(250);

pub struct Window {
    began: Instant,
    /// Those who have waited longest go first.
    turnstile: Mutex<()>,
    /// The memory of each part that is under way.
    parts: watch::Sender<Vec<usize>>,
}

/// One part's place in the window, which is free again once dropped.
pub struct Slot<'a> {
    window: &'a Window,
    memory: usize,
}

impl Window {
    pub(crate) fn new() -> Self {
        Self { began: Instant::now(), turnstile: Mutex::default(), parts: watch::Sender::default() }
    }

    /// Waits for a place for a part that takes so much memory, on `lines` that have some lag, and send so many bytes a second.
    pub(crate) async fn enter(&self, memory: usize, lines: impl Fn() -> (Duration, u64)) -> Slot<'_> {
        let (_turn, mut parts) = (self.turnstile.lock().await, self.parts.subscribe());
        let has_room = |parts: &Vec<usize>| {
            let (lag, rate) = lines();
            let opened = self.began.elapsed().saturating_sub(lag * 3 / 2).div_duration_f64(OPENING).powi(2);
            let open = opened.min(FULL.div_duration_f64(lag.max(FULL))).min(rate as f64 / USUAL_RATE as f64);
            parts.len() < FEWEST || (parts.iter().sum::<usize>() + memory) as f64 <= open * MEMORY as f64
        };
        while timeout(LOOK, parts.wait_for(has_room)).await.is_err() {}
        self.parts.send_modify(|parts| parts.push(memory));
        Slot { window: self, memory }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.window.parts.send_modify(|parts| {
            parts.iter().position(|&memory| memory == self.memory).map(|at| parts.swap_remove(at));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many parts of so many MB set out within some seconds, if none ends.
    async fn parts(megabytes: usize, lag: fn(Duration) -> Duration, seconds: u64) -> usize {
        parts_at(USUAL_RATE, megabytes, lag, seconds).await
    }

    async fn parts_at(rate: u64, megabytes: usize, lag: fn(Duration) -> Duration, seconds: u64) -> usize {
        let (window, mut slots) = (Window::new(), Vec::new());
        let fill = async {
            loop {
                slots.push(window.enter(megabytes << 20, || (lag(window.began.elapsed()), rate)).await);
            }
        };
        _ = timeout(Duration::from_secs(seconds) + LOOK / 2, fill).await;
        slots.len()
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_opens_though_no_part_ends_and_as_far_as_memory_and_the_lines_allow() {
        let none = |_| Duration::ZERO;
        assert_eq!([parts(12, none, 0).await, parts(12, none, 3).await, parts(12, none, 60).await], [FEWEST, 8, 24]);
        assert_eq!([parts(12, |_| FULL, 60).await, parts(48, none, 60).await], [24, 6]);
        assert_eq!([parts(12, |_| 2 * FULL, 60).await, parts(12, |since| since, 60).await], [12, FEWEST]);
        assert_eq!([parts_at(USUAL_RATE / 2, 12, none, 60).await, parts_at(0, 12, none, 60).await], [12, FEWEST]);
    }
}
