//! How many parts a leader has under way.
//!
//! A part uses a few members' links at a time, and spends round trips on its checks. So it takes about a dozen to keep all links
//! busy, and any more only wait in queues. The window is what the committee gets through in [`DELAY`], by Little's law.

use std::sync::Mutex;
use std::time::Duration;

use ledgerline_messages::repair_sessions::RepairSession;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::lock;

/// How long a part should take. That is four times what one takes alone, on volunteers' lines.
const DELAY: Duration = Duration::from_secs(8);
/// Parts differ by half as much again, by the queues that they happen to meet. Only one that takes longer closes the window.
const LONGEST_DELAY: Duration = Duration::from_secs(12);
/// Senders and kings wait for each other, so with one part every link would be idle for half the time.
const LEAST: usize = 2;
const MOST: usize = RepairSession::LANES * RepairSession::PARTS;

pub struct Window {
    free: Semaphore,
    size: Mutex<usize>,
}

/// One part's place in the window, which is free again once dropped.
pub struct Slot<'a> {
    window: &'a Window,
    permit: SemaphorePermit<'a>,
    /// The window's size when it was taken.
    among: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self { free: Semaphore::new(LEAST), size: Mutex::new(LEAST) }
    }
}

impl Window {
    /// Waits for a place. Those who have waited longest go first.
    pub(crate) async fn enter(&self) -> Slot<'_> {
        let permit = self.free.acquire().await.expect("it is never closed");
        Slot { window: self, permit, among: *lock(&self.size) }
    }
}

impl Slot<'_> {
    /// Leaves the window, and sizes that by how long the part took.
    pub(crate) fn leave(self, took: Duration) {
        let wanted = ((self.among as f64 * DELAY.div_duration_f64(took)) as usize).clamp(LEAST, MOST);
        let mut size = lock(&self.window.size);
        if wanted >= *size {
            self.window.free.add_permits(wanted - *size);
            *size = wanted;
        } else if took > LONGEST_DELAY {
            self.permit.forget();
            *size -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// How many parts are under way in each of four turns, if each adds so much to the time that all take.
    fn sizes(window: &Window, each: Duration) -> [usize; 4] {
        [(); 4].map(|()| {
            let slots = Vec::from_iter(std::iter::from_fn(|| window.enter().now_or_never()));
            let count = slots.len();
            slots.into_iter().for_each(|slot| slot.leave(each * count as u32));
            count
        })
    }

    #[test]
    fn the_window_opens_at_once_on_fast_links_and_closes_when_they_narrow() {
        let window = Window::default();
        assert_eq!(sizes(&window, Duration::ZERO), [LEAST, MOST, MOST, MOST]);
        assert_eq!(sizes(&window, DELAY * 4 / 3 / MOST as u32), [MOST; 4]);
        assert_eq!(sizes(&window, DELAY / 8), [MOST, 8, 8, 8]);
        assert_eq!(sizes(&window, DELAY * 8), [8, LEAST, LEAST, LEAST]);
    }
}
