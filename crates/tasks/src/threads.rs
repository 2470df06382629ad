//! The threads on which a node computes. There are only so many, and those of jobs give way to all others.
//!
//! Jobs take whatever processor time there is. On equal terms with them, the log and saving fall behind for as long as any is queued.

use std::sync::{Arc, LazyLock};

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;

use crate::blocking;

/// The most threads for all work that blocks, but for the chunks of jobs. The node's runtime must keep to it.
pub const BLOCKING_THREADS: usize = 48;
/// How many of those workers may have at once, so that the log and the disk never wait for them.
const WORKERS: usize = 24;
/// One for each large attempt that is [admitted](ledgerline_committee::Scheduler), so that a long step keeps no short one waiting.
const JOB_THREADS: usize = 16;
/// Linux then gives such a thread a third of the time of another.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;

/// Only its blocking threads are used.
static JOBS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = Builder::new_current_thread();
    runtime.max_blocking_threads(JOB_THREADS).thread_name("jobs");
    // Elsewhere it would be the whole process that gives way.
    #[cfg(target_os = "linux")]
    runtime.on_thread_start(|| _ = rustix::process::nice(NICENESS));
    runtime.build().expect("it has no driver that could fail")
});

pub(crate) struct Threads(Arc<Semaphore>);

impl Default for Threads {
    fn default() -> Self {
        Self(Semaphore::new(WORKERS).into())
    }
}

impl Threads {
    /// Runs a step of a worker.
    pub async fn compute<T: Send + 'static>(&self, gives_way: bool, work: impl FnOnce() -> T + Send + 'static) -> T {
        if !gives_way || ledgerline_net::simulator::installed().is_some() {
            // The work goes on if its caller gives up, and so must its turn.
            let turn = self.0.clone().acquire_owned().await;
            return blocking(move || {
                let _turn = turn;
                work()
            })
            .await;
        }
        let node = Handle::current();
        let done = JOBS.spawn_blocking(move || {
            let _spawns_there = node.enter();
            work()
        });
        done.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::thread;
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn work_keeps_its_turn_after_its_caller_has_given_up() {
        let (threads, (_finish, finished)) = (Threads::default(), std::sync::mpsc::channel::<()>());
        assert!(threads.compute(false, move || finished.recv()).now_or_never().is_none());
        assert_eq!(threads.0.available_permits(), WORKERS - 1);
    }

    #[tokio::test]
    async fn a_thousand_workers_that_wake_at_once_take_only_so_many_threads() {
        let (threads, busy) = (Threads::default(), std::sync::Arc::new(()));
        let step = |at: usize| {
            let busy = std::sync::Arc::downgrade(&busy);
            threads.compute(at.is_multiple_of(2), move || {
                let _mine = busy.upgrade();
                thread::sleep(Duration::from_millis(5));
                busy.strong_count() - 1
            })
        };
        let at_once: HashSet<_> = join_all((0..1000).map(step)).await.into_iter().collect();
        assert!(at_once.iter().all(|&count| count <= WORKERS + JOB_THREADS), "{at_once:?}");
    }
}
