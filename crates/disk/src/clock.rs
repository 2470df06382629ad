//! How long each thread has spent in calls to the disk.

use std::cell::Cell;
use std::time::{Duration, Instant};

thread_local! {
    static TAKEN: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// This thread's total. It includes copying from the kernel's cache.
pub fn time_taken() -> Duration {
    TAKEN.get()
}

pub(crate) fn timed<T>(call: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let done = call();
    TAKEN.set(TAKEN.get() + began.elapsed());
    done
}
