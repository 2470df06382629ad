//! New drivers, each contributing once through the real client.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use ledgerline_cli::{Loaded, Loader};
use ledgerline_client::lock;
use ledgerline_sharing::{Prg, Seed};
use ledgerline_trips::{Driver, Run};

/// The drivers that wait for a receipt, and since when.
#[derive(Default)]
pub(super) struct Crowd {
    waiting: Mutex<HashMap<u64, Instant>>,
    served: Condvar,
    closed: AtomicBool,
}

impl Crowd {
    /// Lets no more drivers come.
    pub fn close(&self) {
        self.closed.store(true, Relaxed);
    }

    /// Has drivers come at random moments, so many an hour, or else flat out, with no more than `at_once` waiting. Each is
    /// reported with its number in place of a row's, and with when it was due.
    pub async fn contribute(
        self: &Arc<Self>,
        loader: &Loader,
        drivers: impl Iterator<Item = Driver> + Send + 'static,
        hourly: Option<f64>,
        at_once: usize,
        mut report: impl FnMut(Loaded, Instant),
    ) {
        let (crowd, mut due, mut coins) = (self.clone(), Instant::now(), Prg::new(&Seed::fresh()));
        let arrivals = (0..).zip(drivers).map_while(move |(number, Driver { id, trips })| {
            drop(crowd.served.wait_while(lock(&crowd.waiting), |waiting| waiting.len() >= at_once));
            due =
                hourly.map_or_else(Instant::now, |rate| due + gap(Duration::from_secs_f64(3600.0 / rate), &mut coins));
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            (!crowd.closed.load(Relaxed)).then(|| {
                lock(&crowd.waiting).insert(number, due);
                Run {
                    driver_id: id,
                    first_row: number,
                    rows: trips.len() as u64,
                    trips: Ok(trips),
                    origin: Default::default(),
                }
            })
        });
        let serve = |loaded: Loaded| {
            let due = lock(&self.waiting).remove(&loaded.first_row).expect("it was waiting");
            self.served.notify_one();
            report(loaded, due);
        };
        loader.load(arrivals, serve).await;
    }
}

/// The time until the next of some events that come at random.
pub(super) fn gap(mean: Duration, coins: &mut Prg) -> Duration {
    mean.mul_f64(-((1 + coins.below(1 << 32)) as f64 / (1u64 << 32) as f64).ln())
}
