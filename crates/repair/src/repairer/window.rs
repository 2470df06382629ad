//! How many parts a leader has under way.
//!
//! A part uses a few members' links at a time, and spends round trips on its checks, and seconds on any member that pauses. Meanwhile
//! the others must keep the links busy. So the window is as wide as a member's memory allows, however long parts take.
//! It is narrower only on narrow lines, where one failure would waste many minutes. See journal/mending-a-storm.md.

use std::time::Duration;

use ledgerline_committee::budget::Use;
use ledgerline_committee::{Class, USUAL_RATE};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout};

/// The memory for parts at each member. That is 24 whole ones, which keep a usual line busy for 12 s.
const MEMORY: usize = Use::Work(Class::Repair).share().room;
/// Senders and kings wait for each other, so with one part every link would be idle for half the time.
const FEWEST: usize = 2;
/// It opens in this time, slowly at first. Parts that set out together would end together, and a slow line is known only once it has been used.
const OPENING: Duration = Duration::from_secs(6);
/// How often a part that waits looks whether it has.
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

    /// Waits for a place for a part that takes so much memory, on lines of some `rate` in bytes a second.
    pub(crate) async fn enter(&self, memory: usize, rate: impl Fn() -> u64) -> Slot<'_> {
        let (_turn, mut parts) = (self.turnstile.lock().await, self.parts.subscribe());
        let has_room = |parts: &Vec<usize>| {
            let open =
                self.began.elapsed().div_duration_f64(OPENING).powi(2).min(rate() as f64 / USUAL_RATE as f64).min(1.0);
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
    async fn parts(megabytes: usize, mbit_s: u64, seconds: u64) -> usize {
        let (window, mut slots) = (Window::new(), Vec::new());
        let fill = async {
            loop {
                slots.push(window.enter(megabytes << 20, || mbit_s * 125_000).await);
            }
        };
        _ = timeout(Duration::from_secs(seconds) + LOOK / 2, fill).await;
        slots.len()
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_opens_though_no_part_ends_and_as_far_as_memory_and_the_lines_allow() {
        assert_eq!([parts(12, 50, 0).await, parts(12, 50, 3).await, parts(12, 50, 60).await], [FEWEST, 6, 24]);
        assert_eq!([parts(12, 1000, 60).await, parts(48, 50, 60).await], [24, 6]);
        assert_eq!([parts(12, 25, 60).await, parts(12, 1, 60).await], [12, FEWEST]);
    }
}
