//! The operating system of the simulator's thread. Each function declines on any other.

use std::cell::{Cell, RefCell};
use std::fs;
use std::future::poll_fn;
use std::os::fd::RawFd;
use std::path::Path;
use std::task::{Poll, Waker};
use std::time::{Duration, SystemTime};

use ledgerline_sharing::{Prg, Seed};
use tokio::runtime::Runtime;

use super::kernel;

/// Every simulation starts on 1 January 2027, on machines that have been up for an hour.
const START: Duration = Duration::from_secs(1_798_761_600);
const UPTIME: Duration = Duration::from_secs(3600);
/// A runtime that has looked up from its tasks this often is spinning. Time must go on, or that would never end.
const SPIN: u32 = 1000;

thread_local! {
    static NOW: Cell<Option<Duration>> = const { Cell::new(None) };
    /// How far the running machine's clock is ahead.
    pub(super) static LEAD: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// How far every clock has leapt.
    pub(super) static LEAP: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static COINS: RefCell<Option<Prg>> = const { RefCell::new(None) };
    static TURN: RefCell<Turn> = const { RefCell::new(Turn::Over(None)) };
}

/// One runtime's turn on the thread.
enum Turn {
    Running {
        driver: Waker,
        glances: u32,
    },
    /// With the time until its next timer.
    Over(Option<Duration>),
}

/// Makes this thread the simulator's. It must be a new one, whose hash tables have not been seeded.
pub(super) fn take_over(seed: &Seed) {
    NOW.set(Some(Duration::ZERO));
    COINS.set(Some(Prg::new(seed)));
    let is_in_place = Seed::fresh() == Prg::new(seed).seed() && SystemTime::now() == SystemTime::UNIX_EPOCH + START;
    assert!(is_in_place, "only ledgerline-lab can simulate whole nodes");
}

/// The virtual time since the start.
pub(super) fn now() -> Duration {
    NOW.get().unwrap_or_default()
}

pub(super) fn advance(to: Duration) {
    NOW.set(Some(to.max(now())));
}

/// Runs a runtime's tasks until none can go on, which takes no time. Returns the time until its next timer.
pub(super) fn run_until_idle(runtime: &Runtime) -> Option<Duration> {
    let mut has_begun = false;
    runtime.block_on(poll_fn(|context| {
        TURN.with_borrow_mut(|turn| match (std::mem::replace(&mut has_begun, true), &*turn) {
            (true, Turn::Over(timer)) => Poll::Ready(*timer),
            (true, Turn::Running { .. }) => Poll::Pending,
            (false, _) => {
                *turn = Turn::Running { driver: context.waker().clone(), glances: 0 };
                Poll::Pending
            }
        })
    }))
}

/// Whether this is the simulator's thread.
pub fn is_simulated() -> bool {
    NOW.get().is_some()
}

/// The time of day in Unix time, or else the monotonic clock.
pub fn clock(of_day: bool) -> Option<Duration> {
    NOW.get().map(|now| now + if of_day { START + LEAD.get() + LEAP.get() } else { UPTIME })
}

/// The seed's next bytes.
pub fn random_bytes(length: usize) -> Option<Vec<u8>> {
    let mut bytes = is_simulated().then(|| vec![0; length])?;
    COINS.with_borrow_mut(|coins| coins.as_mut().map(|coins| coins.xor(&mut bytes)))?;
    Some(bytes)
}

/// Ends the turn of a runtime that would wait for so long, or for ever if that is negative.
pub fn idle(timeout_ms: i32) -> bool {
    if is_simulated() {
        TURN.with_borrow_mut(|turn| match turn {
            Turn::Running { glances, .. } if timeout_ms == 0 && *glances < SPIN => *glances += 1,
            Turn::Running { driver, .. } => {
                driver.wake_by_ref();
                *turn = Turn::Over(u64::try_from(timeout_ms).ok().map(|ms| Duration::from_millis(ms.max(1))));
            }
            Turn::Over(_) => {}
        });
    }
    is_simulated()
}

/// Whether a file is one that a full disk has no room for.
pub fn lacks_room(file: RawFd) -> bool {
    const KEY_FILE: u64 = 64;
    let is_in = |path: &Path, folders: &[String]| folders.iter().any(|it| path.iter().any(|part| part == it.as_str()));
    let link = format!("/proc/self/fd/{file}");
    is_simulated()
        && kernel::with(|it| {
            it.running.is_some_and(|machine| it.machines[machine].is_full)
                || !it.full.is_empty() && fs::read_link(&link).is_ok_and(|path| is_in(&path, &it.full))
        })
        && fs::metadata(&link).is_ok_and(|it| it.is_file() && it.len() > KEY_FILE)
}

/// Makes a file or a folder durable on the running machine's disk.
pub fn sync(file: RawFd) -> bool {
    if is_simulated() {
        kernel::with(|kernel| kernel.sync(file));
    }
    is_simulated()
}
