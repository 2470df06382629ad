//! Members on overbooked machines, which lose a third of their time, and now and then pause for seconds.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use ledgerline_sharing::{Prg, Seed};
use rustix::process::{Pid, Signal, kill_process};

use crate::bench::jobs::crowd::gap;
use crate::bench::jobs::home::traffic::join;

/// A member stops for so long, and then runs for twice that.
const STOLEN: Duration = Duration::from_millis(30);
/// The mean time from the end of one of its pauses to the next.
const BETWEEN_PAUSES: Duration = Duration::from_secs(15);
const SHORTEST_PAUSE_MS: u64 = 1000;
const LONGEST_PAUSE_MS: u64 = 4000;

/// Does something while some processes are slow. The `seed` decides their pauses.
pub fn beside<T>(slow: &[Pid], seed: &Seed, work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let over = &AtomicBool::new(false);
    thread::scope(|scope| {
        let start = |(number, &pid)| scope.spawn(move || hamper(pid, Prg::new(&seed.derive(&number)), over));
        let threads = Vec::from_iter(slow.iter().enumerate().map(start));
        let done = work();
        over.store(true, Relaxed);
        threads.into_iter().try_for_each(join).and(done)
    })
}

fn hamper(pid: Pid, mut coins: Prg, over: &AtomicBool) -> anyhow::Result<()> {
    let stop_for = |time| {
        kill_process(pid, Signal::STOP)?;
        sleep(time);
        kill_process(pid, Signal::CONT)
    };
    let mut pause_at = Instant::now() + gap(BETWEEN_PAUSES, &mut coins);
    while !over.load(Relaxed) {
        if Instant::now() < pause_at {
            stop_for(STOLEN)?;
        } else {
            stop_for(Duration::from_millis(SHORTEST_PAUSE_MS + coins.below(LONGEST_PAUSE_MS - SHORTEST_PAUSE_MS)))?;
            pause_at = Instant::now() + gap(BETWEEN_PAUSES, &mut coins);
        }
        sleep(2 * STOLEN);
    }
    Ok(())
}
